//! Setting aside the folders under `data/` whose list of names the disk has lost.
//!
//! No file in such a folder can be opened or made, so the node starts without it. Nothing is deleted,
//! and a check of the file system may still find the files.

use std::fs;
use std::io;
use std::path::{Path, PathBuf};
use std::thread;
use std::time::Duration;

use kestrel_chain::durable;
use kestrel_consensus::{MARKS_FOLDER, mark_damaged};

use super::{Home, HomeError};

/// A folder is lost only if so many tries in a row fail, this far apart.
pub(super) const TRIES: usize = 20;
pub(super) const TRY_AGAIN: Duration = Duration::from_millis(25);

impl Home {
    /// Call it before anything under `data/` is opened.
    pub(crate) fn set_lost_folders_aside(&self) -> Result<(), HomeError> {
        let (chain, consensus) = (self.chain_dir(), self.consensus_dir());
        for folder in [chain.join("voted"), chain, self.state_dir(), self.index_dir()] {
            if is_lost(&folder) {
                set_aside(&folder)?;
            }
        }
        let marks = consensus.join(MARKS_FOLDER);
        if is_lost(&consensus) || is_lost(&marks) {
            set_aside(&consensus)?;
        }
        // Consensus then begins afresh, and must know that it is no newcomer. A crash may have come between.
        let exists = |path: &Path| path.try_exists().map_err(HomeError::io(path));
        if exists(&consensus.with_extension("damaged1")).unwrap_or(true) && !exists(&marks)? {
            mark_damaged(&consensus).map_err(HomeError::io(&consensus))?;
        }
        Ok(())
    }
}

/// The start of the name of a subfolder with data that an operator has set aside.
pub(super) const ASIDE: &str = "aside-";

pub(super) fn list(folder: &Path) -> io::Result<Vec<PathBuf>> {
    fs::read_dir(folder)?.map(|entry| Ok(entry?.path())).collect()
}

/// Those of the `paths` that are not known to be absent. A link that leads nowhere is among them.
pub(super) fn present(paths: impl IntoIterator<Item = PathBuf>) -> io::Result<Vec<PathBuf>> {
    let look = |path: PathBuf| match path.symlink_metadata() {
        Err(error) if error.kind() == io::ErrorKind::NotFound => None,
        found => Some(found.map(|_| path)),
    };
    paths.into_iter().filter_map(look).collect()
}

/// An error that passes is no loss, and nor is one that the rest of the disk has too.
fn is_lost(folder: &Path) -> bool {
    let fails = |_| {
        let fails = list(folder).is_err_and(|error| durable::is_lost(&error));
        if fails {
            thread::sleep(TRY_AGAIN);
        }
        fails
    };
    let disk_works = |parent: &Path| list(parent).is_ok() && durable::check_device(parent).is_ok();
    (0..TRIES).all(fails) && folder.parent().is_some_and(disk_works) && fails(TRIES)
}

/// It stays in the same parent, since ext4 must read a folder to move it to another.
fn set_aside(folder: &Path) -> Result<(), HomeError> {
    let mut names = (1..).map(|number| folder.with_extension(format!("damaged{number}")));
    let aside = names.find(|name| !name.exists()).expect("the names never end");
    fs::rename(folder, &aside)
        .and_then(|()| folder.parent().map_or(Ok(()), durable::sync_folder))
        .map_err(HomeError::io(folder))?;
    tracing::error!(kept = %aside.display(), "set a folder aside that cannot be read; check the disk");
    Ok(())
}

/// A folder that does not exist has no files.
pub(super) fn list_if_there(folder: &Path) -> io::Result<Vec<PathBuf>> {
    use io::ErrorKind::{NotADirectory, NotFound};
    match list(folder) {
        Err(error) if matches!(error.kind(), NotFound | NotADirectory) => Ok(Vec::new()),
        files => files,
    }
}
