//! Keeps from the engine the damage that comes after a start has checked its files.
//!
//! The engine would panic. Instead the call that met the damage never returns, so nothing that rests on it is
//! signed, and consensus is started again within the process. That start mends the file or sets it aside.

use std::{future::pending, sync::OnceLock, time::Instant};

use commonware_cryptography::Crc32;
use tokio::sync::watch;

/// A file that a call has failed on.
#[derive(Clone, Debug)]
pub(crate) struct Fault {
    pub partition: String,
    /// Whether the file holds wrong bytes. Otherwise a read has failed, which may pass.
    pub is_in_contents: bool,
}

#[derive(Default)]
pub(crate) struct Alarm {
    armed_from: OnceLock<Instant>,
    first: watch::Sender<Option<Fault>>,
}

impl Alarm {
    /// Until `from`, every result goes to its caller.
    pub fn arm(&self, from: Instant) {
        let _ = self.armed_from.set(from);
    }

    /// Returns only if the alarm is not armed.
    pub(super) async fn raise(&self, partition: &str, is_in_contents: bool) {
        if self.armed_from.get().is_some_and(|from| *from <= Instant::now()) {
            let fault = Fault { partition: partition.into(), is_in_contents };
            self.first.send_modify(|first| _ = first.get_or_insert(fault));
            pending().await
        }
    }

    /// Waits for the first fault.
    pub async fn raised(&self) -> Fault {
        let mut first = self.first.subscribe();
        loop {
            if let Some(fault) = first.borrow_and_update().clone() {
                return fault;
            }
            let _ = first.changed().await;
        }
    }
}

/// Whether the engine will refuse what one read of `partition` gave. It reads the blocks and certificates
/// of its store one at a time, each with a checksum at its end. All its other files it reads only at its start.
pub(super) fn fails_checksum(partition: &str, bytes: &[u8]) -> bool {
    partition.ends_with("-value")
        && (bytes.split_last_chunk())
            .is_some_and(|(entry, sum)| Crc32::checksum(entry).to_be_bytes() != *sum)
}
