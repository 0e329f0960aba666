//! Setting aside the folders under `data/` whose list of names the disk has lost.
//!
//! No file in such a folder can be opened or made, so the node starts without it. Nothing is deleted,
//! and a check of the file system may still find the files.

use std::fs;
use std::io;
use std::os::unix::fs::{MetadataExt, symlink};
use std::path::{Path, PathBuf};
use std::thread;
use std::time::Duration;

use kestrel_chain::durable;
use kestrel_consensus::{MARKS_FOLDER, mark_damaged};

use super::{
    DATA_DIR, Home, HomeError, KEY_FILE, TRUST_DIR,
    data::OLD_STATE,
    data_folders,
    names::{is_stamp, list, own_entries},
};

/// A folder is lost only if so many tries in a row fail, this far apart.
pub(super) const TRIES: usize = 20;
pub(super) const TRY_AGAIN: Duration = Duration::from_millis(25);
/// How long a start waits for a command that has the data's lock, such as `validator vouch`.
const SHORT_COMMAND: Duration = Duration::from_secs(5);

impl Home {
    /// [`Self::open`] for a node, which begins with an empty disk if `data/` itself is lost.
    pub fn open_to_run(path: &Path) -> Result<Self, HomeError> {
        let (data, key_file) = (path.join(DATA_DIR), path.join(KEY_FILE));
        // The lock in a lost folder is out of reach, so a running node also holds the home itself.
        let running = fs::File::open(path).ok();
        let is_alone = running.as_ref().is_some_and(|it| it.try_lock().is_ok());
        data_folders(&data).filter(|_| is_alone).for_each(|it| finish_renewal(&it));
        if is_alone && key_file.exists() && is_lost(&data) {
            keep_marks(path)?;
            set_aside(&data)?;
        }
        let patience = if is_alone { SHORT_COMMAND } else { Duration::ZERO };
        Ok(Self { _running: running, ..Self::open_within(path, patience)? })
    }

    /// Call it before anything under `data/` is opened.
    pub(crate) fn set_lost_folders_aside(&self) -> Result<(), HomeError> {
        let (chain, consensus) = (self.chain_dir(), self.consensus_dir());
        if self.has_lost_its_blocks() {
            keep_marks(self.path())?;
        }
        for folder in [chain.join("voted"), chain, self.state_dir(), self.index_dir()] {
            if is_lost(&folder) {
                if folder == self.chain_dir() {
                    keep_marks(self.path())?;
                }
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

    /// Their folder is gone or has no data, as when its disk is not mounted. A wipe would have taken the
    /// state too, and also one that `db reset` has set aside.
    fn has_lost_its_blocks(&self) -> bool {
        let is_reset = |it: &PathBuf| {
            it.file_name().is_some_and(|it| it.to_string_lossy().starts_with(OLD_STATE))
        };
        let has_old_state = |folder: &Path| list(folder).is_ok_and(|it| it.iter().any(is_reset));
        let state = self.state_dir();
        !may_have_data(&self.chain_dir())
            && (may_have_data(&state) || has_old_state(&state) || has_old_state(&self.data))
    }
}

/// Whether one of the node's files there has any bytes. Stamps and subfolders do not count.
fn may_have_data(folder: &Path) -> bool {
    let has_bytes = |it: &PathBuf| it.metadata().is_ok_and(|it| it.is_file() && it.len() > 0);
    match own_entries(folder) {
        Ok(all) => all.iter().any(|it| !is_stamp(it) && has_bytes(it)),
        Err(error) => error.kind() != io::ErrorKind::NotFound,
    }
}

/// The mark of a safety violation must not go with a lost folder.
fn keep_marks(home: &Path) -> Result<(), HomeError> {
    let trust = home.join(TRUST_DIR);
    kestrel_chain::keep_marks_of_violations(&trust).map_err(HomeError::io(&trust))
}

/// The start of the name of a subfolder with data that an operator has set aside.
pub(super) const ASIDE: &str = "aside-";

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
    (0..TRIES).all(fails) && disk_works(folder).is_some() && fails(TRIES)
}

/// Only a write beside the folder shows that. So it stays unknown for the root of a disk, and
/// where the node may not write.
fn disk_works(folder: &Path) -> Option<()> {
    let folder = fs::canonicalize(folder).or_else(|_| std::path::absolute(folder)).ok()?;
    let (parent, device) = (folder.parent()?, |it: &Path| it.metadata().map(|it| it.dev()));
    let is_elsewhere = device(&folder).is_ok_and(|it| Some(it) != device(parent).ok());
    (!is_elsewhere && !folder.is_symlink()).then_some(())?;
    list(parent).and_then(|_| durable::check_device(parent)).ok()
}

fn set_aside(folder: &Path) -> Result<(), HomeError> {
    let aside = match folder.is_symlink() {
        true => renew_target(folder),
        false => rename_aside(folder).and_then(|aside| sync_parent(folder).map(|()| aside)),
    };
    let aside = aside.map_err(HomeError::io(folder))?;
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

/// The `link` stays, so that the new folder is on the same disk. Another leads to the old one.
fn renew_target(link: &Path) -> io::Result<PathBuf> {
    let (target, sign) = (fs::canonicalize(link)?, unused_name(link));
    // First, since it tells of lost votes.
    symlink(unused_name(&target), &sign)?;
    sync_parent(link)?;
    let aside = rename_aside(&target).inspect_err(|_| drop(fs::remove_file(sign)))?;
    fs::create_dir(&target).and_then(|()| sync_parent(&target)).map(|()| aside)
}

/// For a crash in [`renew_target`]. The link to the old folder shows that the disk is there.
fn finish_renewal(link: &Path) {
    let signs = (1..).map(|number| link.with_added_extension(format!("damaged{number}")));
    if matches!(link.try_exists(), Ok(false))
        && let Some(old) = signs.map_while(|it| fs::read_link(it).ok()).last()
        && old.is_dir()
        && old.extension().is_some_and(|it| it.as_encoded_bytes().starts_with(b"damaged"))
    {
        let _ = fs::create_dir(old.with_extension("")).and_then(|()| sync_parent(&old));
    }
}

/// It stays in the same parent, since ext4 must read a folder to move it to another.
fn rename_aside(folder: &Path) -> io::Result<PathBuf> {
    let aside = unused_name(folder);
    let rename = |_| fs::rename(folder, &aside).inspect_err(|_| thread::sleep(TRY_AGAIN));
    (1..TRIES).map(rename).find(Result::is_ok).unwrap_or_else(|| rename(TRIES))?;
    Ok(aside)
}

fn unused_name(folder: &Path) -> PathBuf {
    let mut names = (1..).map(|number| folder.with_added_extension(format!("damaged{number}")));
    names.find(|name| name.symlink_metadata().is_err()).expect("the names never end")
}

fn sync_parent(path: &Path) -> io::Result<()> {
    path.parent().map_or(Ok(()), durable::sync_folder)
}
