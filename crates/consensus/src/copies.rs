//! A second copy of each file of votes, in a folder of its own.
//!
//! The engine takes a wrong byte in its journal for a write that a power cut has torn, and silently drops
//! the votes from there on. No reading of one file can tell the two apart. So every write and sync of a
//! journal goes to a copy as well, at the same time, and a vote leaves only when both are done. Each start
//! [mends](crate::damage::mend) one from the other.
//!
//! A copy has the same name and pages as the engine's file, and no header.

use std::{
    fs, io,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
    sync::Arc,
};

use commonware_runtime::Error;

use crate::naming::{self, PAGE};

/// How the partition of each epoch's journal begins.
pub(crate) const JOURNALS: &str = "votes-";
/// Comes before the name of the journal's folder.
pub(crate) const PREFIX: &str = "copy-of-";

pub(crate) fn partition(journal: &str) -> String {
    format!("{PREFIX}{journal}")
}

/// The copy of one view's file. It is open only during a call.
#[derive(Clone)]
pub(crate) struct VoteCopy(Arc<PathBuf>);

impl VoteCopy {
    /// `None` unless `journal` is a journal of votes.
    pub fn of(directory: &Path, journal: &str, name: &[u8]) -> Option<Self> {
        let path = || naming::path(directory, &partition(journal), name);
        journal.starts_with(JOURNALS).then(|| Self(Arc::new(path())))
    }

    /// Makes the file unless it exists. It gets an empty page at once, so that a device which runs out of
    /// room cannot leave both files of a view unreadable.
    pub async fn create(&self) -> Result<(), Error> {
        self.run(|path| naming::create(path, &[0; PAGE])).await
    }

    pub async fn write(&self, offset: u64, bytes: Vec<u8>, sync: bool) -> Result<(), Error> {
        self.run(move |path| {
            let file = open(path)?;
            file.write_all_at(&bytes, offset)?;
            if sync { file.sync_data() } else { Ok(()) }
        })
        .await
    }

    pub async fn resize(&self, length: u64) -> Result<(), Error> {
        self.run(move |path| open(path)?.set_len(length)).await
    }

    pub async fn sync(&self) -> Result<(), Error> {
        self.run(|path| open(path)?.sync_data()).await
    }

    /// A power cut may undo this, which only brings back the votes of an old view.
    pub async fn remove(&self) -> Result<(), Error> {
        self.run(naming::remove).await
    }

    async fn run(
        &self,
        call: impl FnOnce(&Path) -> io::Result<()> + Send + 'static,
    ) -> Result<(), Error> {
        let path = self.0.clone();
        naming::blocking(move || call(&path)).await
    }
}

fn open(path: &Path) -> io::Result<fs::File> {
    fs::File::options().write(true).open(path)
}
