//! Whether this node may have lost what it knew of the chain.
//!
//! A node that starts without blocks is *blank*, for all it can tell after a wipe. Blocks from peers
//! do not change that, as they may be old, and neither does a restart: a file says so until the
//! node has been current, which takes a poll. Nobody takes the chain to end where blank nodes say that it does.

use std::{
    fs::{self, File},
    io,
    path::{Path, PathBuf},
    sync::atomic::{AtomicBool, Ordering::Relaxed},
};

use crate::durable;

const MARK: &str = "blank";

pub(crate) struct Blank {
    dir: PathBuf,
    is_set: AtomicBool,
}

impl Blank {
    /// The mark is not synced here. The archive syncs the folder before its first block counts.
    pub(crate) fn open(dir: &Path, has_blocks: bool) -> io::Result<Self> {
        let mark = dir.join(MARK);
        if !has_blocks {
            File::create(&mark)?;
        }
        Ok(Self { dir: dir.into(), is_set: mark.try_exists()?.into() })
    }

    pub(crate) fn is_set(&self) -> bool {
        self.is_set.load(Relaxed)
    }

    /// Blocks on the disk. If that fails, the next start is blank again, which is safe.
    pub(crate) fn clear(&self) {
        if !self.is_set.swap(false, Relaxed) {
            return;
        }
        let removed = fs::remove_file(self.dir.join(MARK));
        if let Err(error) = removed.and_then(|()| durable::sync_folder(&self.dir)) {
            tracing::warn!(%error, "cannot remove the mark of a blank disk");
        }
    }
}
