//! Folders of backups, as a source of the blocks, headers and handovers that the archive lacks or has dropped.
//!
//! They are trusted no more than a peer: a block counts only if it has this node's proven header, and a
//! certificate only if it verifies.

mod listing;

use std::{path::PathBuf, sync::Arc};

use parking_lot::Mutex;
use rangemap::RangeInclusiveSet;

use self::listing::Backup;
use crate::archive::{Archive, Heights};

#[derive(Default)]
pub(crate) struct Backups(Mutex<Vec<Arc<Backup>>>);

impl Backups {
    pub(crate) fn add(&self, dir: PathBuf) -> Arc<Backup> {
        let backup = Arc::new(Backup::new(dir));
        self.0.lock().push(backup.clone());
        backup
    }

    pub(crate) fn all(&self) -> impl Iterator<Item = Arc<Backup>> + use<> {
        self.0.lock().clone().into_iter()
    }

    pub(crate) fn held(&self, within: Heights) -> RangeInclusiveSet<u64> {
        self.all().flat_map(|it| it.held(within.clone())).collect()
    }

    /// False only if every folder has been read, and lacks that block.
    pub(crate) fn may_have(&self, height: u64) -> bool {
        self.all().any(|it| it.may_have(height))
    }

    /// Those that are in reach. Nothing in them is verified.
    pub(crate) fn archives(&self) -> Vec<Arc<Archive>> {
        self.all().filter_map(|it| it.archive()).collect()
    }
}
