//! Carries a node's [`Reliance`] over a restart, so that one which has lost nothing waits for no reading.
//!
//! The note is beside the blocks, and goes with them. A node that cannot read it has everything read again.

use std::{io::ErrorKind, sync::Arc, time::Duration};

use bytes::{Buf, BufMut, Bytes};
use kestrel_disk::Disk;
use kestrel_gates::{Parts, Reliance, Seen, StateOrigin, copies::Set};
use kestrel_ledger::{NodeKey, unix_ms};
use tokio::time::Instant;

use crate::{
    framing::{self, Malformed, Reader},
    signed::SignedFile,
    wire::Span,
};

const FILE: SignedFile = SignedFile { name: "readings-v1", namespace: b"kestrel/readings/v1" };
/// While nothing else changes, the note is written once in so many blocks.
const SEEN_STEP: u64 = 64;
/// These stand in the place of a height.
const NOTHING: u64 = u64::MAX;
const INHERITED: u64 = u64::MAX - 1;

/// The blocks that a start has found.
#[derive(Clone, Copy)]
pub(crate) struct Found {
    /// The newest, or 0.
    pub(crate) top: u64,
    /// Whether they were copied or restored.
    pub(crate) are_copied: bool,
}

/// Blocks on the disk.
pub(crate) fn read(disk: &dyn Disk, key: &NodeKey, found: Found, state: StateOrigin) -> Reliance {
    let (now, Found { top, are_copied }) = (Instant::now(), found);
    let noted = if top == 0 || are_copied {
        None
    } else if disk.open(FILE.name).is_err_and(|it| it.kind() == ErrorKind::NotFound) {
        Some(Reliance::inherited(now))
    } else {
        FILE.read(disk, key).and_then(|body| decode(body.into()).ok())
    };
    noted.map_or_else(|| Reliance::of_a_new_disk(top, state, now), |it| it.resumed(top, state))
}

pub(crate) struct Writer {
    disk: Arc<dyn Disk>,
    written: Option<Reliance>,
    has_warned: bool,
}

impl Writer {
    pub(crate) fn new(disk: Arc<dyn Disk>) -> Self {
        Self { disk, written: None, has_warned: false }
    }

    /// Blocks on the disk, if there is news.
    pub(crate) fn write(&mut self, key: &NodeKey, mut reliance: Reliance) {
        if let Seen::To(height) = &mut reliance.seen {
            *height -= *height % SEEN_STEP;
        }
        if self.written.as_ref() != Some(&reliance) {
            match FILE.write(&*self.disk, key, &encode(&reliance)) {
                Ok(()) => (self.written, self.has_warned) = (Some(reliance), false),
                Err(_) if self.has_warned => {}
                Err(error) => {
                    tracing::warn!(%error, "cannot note what has been read back: check the disk");
                    self.has_warned = true;
                }
            }
        }
    }
}

fn encode(reliance: &Reliance) -> Bytes {
    let mut out = framing::Writer::default();
    out.0.put_u64(match reliance.seen {
        Seen::Nothing => NOTHING,
        Seen::Inherited => INHERITED,
        Seen::To(height) => height,
    });
    for since in [reliance.state_since, reliance.history_since] {
        out.0.put_u64(unix_ms().saturating_sub(since.elapsed().as_millis() as u64));
    }
    for parts in [&reliance.copied, &reliance.settled, &reliance.awaited] {
        out.0.put_u8(parts.state.into());
        for set in [&parts.blocks, &parts.headers] {
            out.list(Vec::from_iter(set.iter().map(|it| Span::from(it.clone()).encode())).iter());
        }
    }
    out.finish()
}

fn decode(bytes: Bytes) -> Result<Reliance, Malformed> {
    let (mut reader, now) = (Reader::new(bytes), Instant::now());
    let seen = match reader.0.try_get_u64()? {
        NOTHING => Seen::Nothing,
        INHERITED => Seen::Inherited,
        height => Seen::To(height),
    };
    let mut since = || {
        let age = Duration::from_millis(unix_ms().saturating_sub(reader.0.try_get_u64()?));
        Ok::<_, Malformed>(now.checked_sub(age).unwrap_or(now))
    };
    let (state_since, history_since) = (since()?, since()?);
    let mut parts = || {
        let state = reader.0.try_get_u8()? == 1;
        let mut set = || -> Result<Set, Malformed> {
            reader.list(usize::MAX)?.into_iter().map(|it| Ok(Span::decode(it)?.heights())).collect()
        };
        Ok::<_, Malformed>(Parts { state, blocks: set()?, headers: set()? })
    };
    let (copied, settled, awaited) = (parts()?, parts()?, parts()?);
    let handed_over = Set::new();
    Ok(Reliance { seen, copied, settled, awaited, state_since, history_since, handed_over })
}

#[cfg(test)]
mod tests {
    use kestrel_disk::MemoryDisk;
    use kestrel_ledger::testing;

    use super::*;

    const KEPT: Found = Found { top: 70, are_copied: false };

    fn lacking(blocks: std::ops::RangeInclusive<u64>) -> Parts {
        Parts { blocks: Set::from([blocks]), ..Parts::default() }
    }

    #[test]
    fn a_state_that_was_copied_in_with_an_upgrade_is_still_a_copy_after_a_restart() {
        let (disk, key) = (Arc::new(MemoryDisk::new()), testing::node_key(0));
        Writer::new(disk.clone()).write(&key, read(&*disk, &key, KEPT, StateOrigin::Copied));
        let resumed = read(&*disk, &key, KEPT, StateOrigin::Kept);
        assert_eq!((resumed.seen, resumed.copied.state), (Seen::Inherited, true));
    }

    #[test]
    fn evidence_outlasts_a_restart_but_no_copy_no_other_key_and_no_damage() {
        let (disk, key) = (Arc::new(MemoryDisk::new()), testing::node_key(0));
        let start = |key, found| read(&*disk, key, found, StateOrigin::Kept);
        assert_eq!(start(&key, KEPT).seen, Seen::Inherited);

        let lost = Instant::now() - Duration::from_secs(100);
        let (settled, awaited) = (lacking(1..=9), lacking(20..=29));
        let noted = Reliance { seen: Seen::To(69), settled, awaited, ..Reliance::inherited(lost) };
        Writer::new(disk.clone()).write(&key, noted.clone());
        let resumed = start(&key, KEPT);
        assert_eq!((resumed.settled, resumed.awaited), (noted.settled, noted.awaited));
        assert_eq!(resumed.seen, Seen::To(70));
        assert!(resumed.history_since.elapsed() >= Duration::from_secs(99));

        let is_new = |it: Reliance| it.seen == Seen::Nothing && it.settled == Parts::default();
        assert!(is_new(start(&key, Found { top: 0, ..KEPT })));
        assert!(is_new(start(&key, Found { are_copied: true, ..KEPT })));
        let other = testing::node_key(1);
        assert!(is_new(start(&other, KEPT)));
        disk.open_to_write(FILE.name).unwrap().write(70, &[9]).unwrap();
        assert!(is_new(start(&key, KEPT)));
    }
}
