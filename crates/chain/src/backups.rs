//! Folders of backups, as a source of the old blocks that the archive lacks or has dropped.
//!
//! They are trusted no more than a peer: a block counts only if it has this node's proven header.

use std::{path::Path, sync::Arc, time::Duration};

use bytes::Bytes;
use kestrel_ledger::Header;
use parking_lot::Mutex;
use rangemap::RangeInclusiveSet;

use crate::{
    archive::{BlockFolder, Heights, set_of},
    record::Record,
};

pub(crate) const LIST_AGAIN: Duration = Duration::from_secs(10);

/// Its lock is never held while a disk is used.
#[derive(Default)]
pub(crate) struct Backups(Mutex<Vec<Backup>>);

#[derive(Clone, Default)]
struct Backup {
    folder: Option<Arc<BlockFolder>>,
    /// `None` until it has been listed.
    held: Option<RangeInclusiveSet<u64>>,
}

impl Backups {
    pub(crate) fn held(&self, within: Heights) -> RangeInclusiveSet<u64> {
        let all: RangeInclusiveSet<_> =
            self.0.lock().iter().flat_map(|it| it.held.clone()).flatten().collect();
        &all & &set_of(within)
    }

    pub(crate) fn may_have(&self, height: u64) -> bool {
        self.0.lock().iter().any(|it| it.held.as_ref().is_none_or(|held| held.contains(&height)))
    }

    /// Returns its index.
    pub(crate) fn add(&self) -> usize {
        let mut backups = self.0.lock();
        backups.push(Backup::default());
        backups.len() - 1
    }

    /// Reads the tables only of the files that had gaps. Blocks on the disk.
    pub(crate) fn list(&self, index: usize, dir: &Path) {
        let known = self.0.lock()[index].held.clone().unwrap_or_default();
        let (folder, mut held) = (BlockFolder::open(dir).ok().map(Arc::new), set_of(1..=u64::MAX));
        for unknown in known.gaps(&(1..=u64::MAX)) {
            let gaps = folder.as_ref().map_or(vec![unknown.clone()], |it| it.gaps(unknown));
            gaps.into_iter().for_each(|gap| held.remove(gap));
        }
        self.0.lock()[index] = Backup { folder, held: Some(held) };
    }

    /// The encoded record of the block with the `proven` header. Blocks on the disk.
    pub(crate) fn read(&self, height: u64, proven: impl Fn() -> Option<Header>) -> Option<Bytes> {
        let backups = self.0.lock().clone();
        backups.into_iter().enumerate().find_map(|(index, Backup { folder, held })| {
            let header = held?.contains(&height).then(&proven)??;
            let record = folder?.0.blocks.get(height).found();
            let record = record.filter(|it| Record::header_in(it) == Some(header));
            if let Some(held) = self.0.lock()[index].held.as_mut().filter(|_| record.is_none()) {
                held.remove(height..=height);
            }
            record
        })
    }
}
