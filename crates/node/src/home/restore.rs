//! A backup's folders, and the steps that make a restore all or nothing.

use std::{
    fs::{self, File},
    io::{self, Write},
    path::{Path, PathBuf},
};

use kestrel_chain::{NEWCOMER_FILE, durable::sync_folder};
use kestrel_consensus::BOOT_TOKEN;

use super::{
    Home, HomeError, RESTORED_FILE, create_durably, data_folders,
    folders::present,
    names::{list, own_entries},
    origin::begins,
    owner::named_key,
};

/// The folder in a backup that is an archive of blocks.
pub const BACKED_UP_BLOCKS: &str = "blocks";
/// The folder in a backup that has the pieces of the state.
pub const BACKED_UP_PIECES: &str = "pieces";
/// How the name of a backup's file begins that ends with the height which it restores.
pub const BACKED_UP_HEIGHT: &str = "height-";
/// While this file is in `data/`, a restore has not ended. Each folder that it writes to has one too, since
/// another disk may take that folder's place.
const RESTORING_FILE: &str = "restoring";
/// What the one in `data/` holds once all is written, and only the marks are left to remove.
const WRITTEN: &[u8] = b"written\n";

impl Home {
    /// Fails if the data is that of a restore or a move which has not ended, or the home has left its chain.
    pub fn ensure_no_restore(&self) -> Result<(), HomeError> {
        self.ensure_no_move()?;
        if self.has_ended(self.genesis.chain_id())? {
            return Err(HomeError::Ended { chain: *self.genesis.chain_id() });
        }
        let is_marked = has_mark(&self.data).map_err(HomeError::io(&self.data))?;
        match is_marked || self.restored_folders().iter().any(|it| matches!(has_mark(it), Ok(true)))
        {
            true => Err(HomeError::HalfRestored { path: self.data.clone() }),
            false => Ok(()),
        }
    }

    fn restored_folders(&self) -> [PathBuf; 3] {
        [self.state_dir(), self.chain_dir(), self.consensus_dir()]
    }

    /// Ends a restore that was cut short after it had written everything. False if there is none.
    pub fn end_written_restore(&self) -> Result<bool, HomeError> {
        let is_written = self.is_restore_written();
        if is_written {
            self.remove_marks().map_err(HomeError::io(&self.data))?;
        }
        Ok(is_written)
    }

    fn is_restore_written(&self) -> bool {
        fs::read(self.data.join(RESTORING_FILE)).is_ok_and(|it| it == WRITTEN)
    }

    fn remove_marks(&self) -> io::Result<()> {
        for folder in self.restored_folders() {
            present([folder.join(RESTORING_FILE)])?.iter().try_for_each(fs::remove_file)?;
            sync_folder(&folder)?;
        }
        fs::rename(self.data.join(RESTORING_FILE), self.data.join(RESTORED_FILE))?;
        sync_folder(&self.data)
    }

    /// Refuses a home that has any state, block or vote, but for those of a restore that was cut short.
    /// From now on no node starts in it.
    pub fn begin_restore(&self) -> Result<Restoring<'_>, HomeError> {
        self.ensure_no_move()?;
        let was_cut_short = has_mark(&self.data).map_err(HomeError::io(&self.data))?;
        self.ensure_no_data(|folder| was_cut_short && matches!(has_mark(folder), Ok(true)))?;
        let begin = || {
            mark(&self.data)?;
            self.clear_data()?;
            self.restored_folders()
                .iter()
                .try_for_each(|it| fs::create_dir_all(it).and_then(|()| mark(it)))
        };
        begin().map_err(HomeError::io(&self.data))?;
        Ok(Restoring { home: self, was_cut_short })
    }

    /// The marks in the folders stay with their files.
    pub(super) fn give_up_a_restore(&self) -> io::Result<()> {
        let marks = present([self.data.join(RESTORING_FILE)])?;
        marks.iter().try_for_each(|it| fs::rename(it, self.data.join(RESTORED_FILE)))
    }

    pub(super) fn ensure_no_data(
        &self,
        is_exempt: impl Fn(&Path) -> bool,
    ) -> Result<(), HomeError> {
        let is_mark =
            |file: &PathBuf| super::is_stamp(file) || file.metadata().is_ok_and(|it| it.len() == 0);
        for folder in data_folders(&self.data).skip(1).filter(|it| !is_exempt(it)) {
            if !files_in(&folder).map_err(HomeError::io(&folder))?.iter().all(is_mark) {
                return Err(HomeError::HasData { path: self.data.clone() });
            }
        }
        Ok(())
    }

    pub(super) fn clear_data(&self) -> io::Result<()> {
        // The mark of a newcomer stays, and so must the name of its key and the token of its mark in memory.
        let is_newcomer = self.chain_dir().join(NEWCOMER_FILE).try_exists()?;
        let stays = |file: &PathBuf| {
            let is_named = file.parent() == Some(&self.chain_dir()) && named_key(file).is_some();
            is_newcomer && (file.ends_with(NEWCOMER_FILE) || is_named || begins(file, BOOT_TOKEN))
        };
        for folder in present(data_folders(&self.data).skip(1))? {
            let mut files = files_in(&folder)?;
            files.retain(|file| !stays(file));
            files.sort_by_key(|file| file.ends_with(RESTORING_FILE));
            files.iter().try_for_each(fs::remove_file)?;
            sync_folder(&folder)?;
        }
        Ok(())
    }
}

fn has_mark(folder: &Path) -> io::Result<bool> {
    folder.join(RESTORING_FILE).try_exists()
}

fn mark(folder: &Path) -> io::Result<()> {
    File::create(folder.join(RESTORING_FILE)).and_then(|_| sync_folder(folder))
}

/// The node's own, also those in its subfolders.
fn files_in(folder: &Path) -> io::Result<Vec<PathBuf>> {
    let mut files = Vec::new();
    for folder in present([folder.into()])? {
        files.extend(own_entries(&folder)?);
    }
    for inner in ["voted", kestrel_consensus::MARKS_FOLDER].map(|it| folder.join(it)) {
        if files.contains(&inner) {
            files.extend(list(&inner)?);
        }
    }
    files.retain(|it| !it.is_dir());
    Ok(files)
}

/// A restore that is under way.
#[must_use]
pub struct Restoring<'a> {
    home: &'a Home,
    /// An earlier restore may have left files on a disk that is away now.
    was_cut_short: bool,
}

impl Restoring<'_> {
    /// Removes all that it has written. In any doubt the mark stays, on which no node starts.
    pub fn cancel(&self) -> io::Result<()> {
        let data = &self.home.data;
        if self.home.is_restore_written() {
            return Ok(());
        }
        if !has_mark(data)? {
            mark(data)?;
        }
        self.ensure_same_folders()?;
        self.home.clear_data()?;
        // A link or a mount point stays.
        data_folders(data).for_each(|folder| drop(fs::remove_dir(folder)));
        if self.was_cut_short { Ok(()) } else { fs::remove_file(data.join(RESTORING_FILE)) }
    }

    /// Lets the node start, as one that has lost its disk. The state and the blocks must be synced.
    pub fn end(&self) -> Result<(), HomeError> {
        let Home { path, data, .. } = self.home;
        create_durably(path, &self.home.chain_dir())?;
        let note = || {
            let mut mark = File::create(data.join(RESTORING_FILE))?;
            mark.write_all(WRITTEN).and_then(|()| mark.sync_all())
        };
        self.ensure_same_folders()
            .and_then(|()| note())
            .and_then(|()| self.home.remove_marks())
            .map_err(HomeError::io(data))
    }

    fn ensure_same_folders(&self) -> io::Result<()> {
        let is_same =
            self.home.restored_folders().iter().all(|it| matches!(has_mark(it), Ok(true)));
        is_same.then_some(()).ok_or_else(|| io::Error::other("a disk in it has gone away"))
    }
}
