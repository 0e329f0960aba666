//! Folders of backups, as a source of the old blocks that the archive lacks or has dropped.
//!
//! They are trusted no more than a peer: a block counts only if it has this node's proven header.

use std::{path::PathBuf, sync::Arc, time::Duration};

use bytes::Bytes;
use parking_lot::Mutex;
use rangemap::RangeInclusiveSet;

use crate::{
    Chain,
    archive::{BlockFolder, Heights, set_of},
    record::Record,
    shared::Shared,
};

const LIST_AGAIN: Duration = Duration::from_secs(10);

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
}

impl Chain {
    /// From now on it also reads the archives in these folders, which a backup may be adding to.
    pub fn read_backups(&self, dirs: impl IntoIterator<Item = PathBuf>) {
        for dir in dirs {
            let (shared, mut backups) = (self.shared.clone(), self.shared.backups.0.lock());
            let index = backups.len();
            backups.push(Backup::default());
            self.spawn(async move {
                loop {
                    let dir = dir.clone();
                    shared.blocking(move |it| it.list_backup(index, dir)).await;
                    tokio::time::sleep(LIST_AGAIN).await;
                }
            });
        }
    }
}

impl Shared {
    /// Reads the tables only of the files that had gaps.
    fn list_backup(&self, index: usize, dir: PathBuf) {
        let known = self.backups.0.lock()[index].held.clone().unwrap_or_default();
        let (folder, mut held) = (BlockFolder::open(&dir).ok().map(Arc::new), set_of(1..=u64::MAX));
        for unknown in known.gaps(&(1..=u64::MAX)) {
            let gaps = folder.as_ref().map_or(vec![unknown.clone()], |it| it.gaps(unknown));
            gaps.into_iter().for_each(|gap| held.remove(gap));
        }
        self.backups.0.lock()[index] = Backup { folder, held: Some(held) };
    }

    /// A block's encoded record. Blocks on the disk.
    pub(crate) fn read_backed_up(&self, height: u64) -> Option<Bytes> {
        let backups = self.backups.0.lock().clone();
        backups.into_iter().enumerate().find_map(|(index, Backup { folder, held })| {
            let header = held?.contains(&height).then(|| self.proven_header(height))??;
            let record = folder?.0.blocks.get(height).found();
            let record = record.filter(|it| Record::header_in(it) == Some(header));
            if let Some(held) =
                self.backups.0.lock()[index].held.as_mut().filter(|_| record.is_none())
            {
                held.remove(height..=height);
            }
            record
        })
    }
}
