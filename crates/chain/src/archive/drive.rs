//! The archive's disk, read by one rule: what cannot be read is missing for now.

use std::{
    io::{self, ErrorKind},
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};

use kestrel_disk::Disk;

#[derive(Clone)]
pub(super) struct Drive {
    pub(super) disk: Arc<dyn Disk>,
    /// Whether a record with one flipped bit is given as it was. Its damage then goes unnoticed.
    pub(super) mends: bool,
    failed_reads: Arc<AtomicU64>,
}

impl Drive {
    pub(super) fn new(disk: Arc<dyn Disk>) -> Self {
        Self { disk, mends: false, failed_reads: Arc::default() }
    }

    /// Applies the rule to the outcome of a read, or of opening a file for one.
    pub(super) fn or_missing<T>(&self, outcome: io::Result<T>) -> Option<T> {
        if let Some(error) = outcome.as_ref().err().filter(|it| it.kind() != ErrorKind::NotFound) {
            let count = self.failed_reads.fetch_add(1, Relaxed) + 1;
            if count.is_power_of_two() {
                tracing::warn!(%error, count, "cannot read the block archive; check the disk");
            }
        }
        outcome.ok()
    }

    pub(super) fn failed_reads(&self) -> u64 {
        self.failed_reads.load(Relaxed)
    }
}
