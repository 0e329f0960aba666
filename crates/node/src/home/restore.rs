//! A backup's folders, and the steps that make a restore all or nothing.

use std::{
    fs::{self, File},
    io,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
};

use kestrel_chain::{NEWCOMER_FILE, durable::sync_folder};
use kestrel_ledger::Certificate;

use super::{
    Home, HomeError, RESTORED_FILE, create_durably, data_folders,
    folders::{list, present},
};

/// The folder in a backup that is an archive of blocks.
pub const BACKED_UP_BLOCKS: &str = "blocks";
/// The folder in a backup that has the pieces of the state.
pub const BACKED_UP_PIECES: &str = "pieces";
/// While this file is in `data/`, all else there is from a restore that has not ended.
const RESTORING_FILE: &str = "restoring";

impl Home {
    /// Fails if the data is that of a restore or a move which has not ended.
    pub fn ensure_no_restore(&self) -> Result<(), HomeError> {
        self.ensure_no_move()?;
        match self.is_half_restored().map_err(HomeError::io(&self.data))? {
            true => Err(HomeError::HalfRestored { path: self.data.clone() }),
            false => Ok(()),
        }
    }

    fn is_half_restored(&self) -> io::Result<bool> {
        self.data.join(RESTORING_FILE).try_exists()
    }

    /// Refuses a home that has any state, block or vote. From now on no node starts in it.
    pub fn begin_restore(&self) -> Result<Restoring<'_>, HomeError> {
        self.ensure_no_move()?;
        let look = || Ok((self.is_half_restored()?, self.places()?));
        let (was_cut_short, places) = look().map_err(HomeError::io(&self.data))?;
        if !was_cut_short {
            self.ensure_no_data()?;
        }
        self.mark_restoring()
            .and_then(|()| self.clear_data())
            .map_err(HomeError::io(&self.data))?;
        Ok(Restoring { home: self, places, was_cut_short })
    }

    /// The backup still has all of that.
    pub(super) fn drop_half_a_restore(&self) -> io::Result<()> {
        if self.is_half_restored()? {
            self.clear_data()?;
            // What may be left on a disk that is away must not pass for the node's own.
            fs::rename(self.data.join(RESTORING_FILE), self.data.join(RESTORED_FILE))?;
        }
        Ok(())
    }

    fn mark_restoring(&self) -> io::Result<()> {
        File::create(self.data.join(RESTORING_FILE)).and_then(|_| sync_folder(&self.data))
    }

    /// The device and the inode of each folder that is there.
    fn places(&self) -> io::Result<Vec<(u64, u64)>> {
        let folders = present(data_folders(&self.data))?.into_iter();
        folders.map(|it| it.metadata().map(|it| (it.dev(), it.ino()))).collect()
    }

    pub(super) fn ensure_no_data(&self) -> Result<(), HomeError> {
        let is_mark =
            |file: &PathBuf| super::is_stamp(file) || file.metadata().is_ok_and(|it| it.len() == 0);
        match self.data_files().map_err(HomeError::io(&self.data))?.iter().all(is_mark) {
            true => Ok(()),
            false => Err(HomeError::HasData { path: self.data.clone() }),
        }
    }

    pub(super) fn clear_data(&self) -> io::Result<()> {
        let mut files = self.data_files()?;
        files.retain(|file| !file.ends_with(NEWCOMER_FILE));
        files.iter().try_for_each(fs::remove_file)?;
        present(data_folders(&self.data))?.iter().try_for_each(|it| sync_folder(it))
    }

    /// Not those in a folder that was set aside.
    fn data_files(&self) -> io::Result<Vec<PathBuf>> {
        let inner = [
            self.chain_dir().join("voted"),
            self.consensus_dir().join(kestrel_consensus::MARKS_FOLDER),
        ];
        let mut files = Vec::new();
        for folder in present(data_folders(&self.data).skip(1).chain(inner))? {
            files.extend(list(&folder)?.into_iter().filter(|it| !Path::is_dir(it)));
        }
        Ok(files)
    }
}

/// A restore that is under way.
#[must_use]
pub struct Restoring<'a> {
    home: &'a Home,
    /// Those of the folders that it found, which may be links or mount points.
    places: Vec<(u64, u64)>,
    /// An earlier restore may have left files on a disk that is away now.
    was_cut_short: bool,
}

impl Restoring<'_> {
    /// Removes all that it has written. In any doubt the mark stays, on which no node starts.
    pub fn cancel(&self) -> io::Result<()> {
        let data = &self.home.data;
        if !self.home.is_half_restored()? {
            self.home.mark_restoring()?;
        }
        self.ensure_same_disks()?;
        self.home.clear_data()?;
        self.ensure_same_disks()?;
        // A link or a mount point stays.
        data_folders(data).for_each(|folder| drop(fs::remove_dir(folder)));
        if self.was_cut_short { Ok(()) } else { fs::remove_file(data.join(RESTORING_FILE)) }
    }

    /// Lets the node start, as one that has lost its disk. The state and the blocks must be synced.
    pub fn end(&self) -> Result<(), HomeError> {
        let Home { path, data, .. } = self.home;
        create_durably(path, &self.home.chain_dir())?;
        self.ensure_same_disks()
            .and_then(|()| fs::rename(data.join(RESTORING_FILE), data.join(RESTORED_FILE)))
            .and_then(|()| sync_folder(data))
            .map_err(HomeError::io(data))
    }

    /// The same, as one that has lost nothing and has never voted beyond the `last` certificate.
    pub fn end_as_whole_chain(&self, last: Option<&Certificate>) -> Result<(), HomeError> {
        let (home, data) = (self.home, &self.home.data);
        let (chain, votes) = (home.chain_dir(), home.consensus_dir());
        create_durably(&home.path, &chain)?;
        let end = || {
            kestrel_consensus::mark_last_vote(&votes, last)?;
            home.stamp_anew();
            let marks = present([chain.join(NEWCOMER_FILE), data.join(RESTORED_FILE)])?;
            marks.iter().try_for_each(fs::remove_file)?;
            [&chain, &votes, data].into_iter().try_for_each(|it| sync_folder(it))?;
            self.ensure_same_disks()?;
            fs::remove_file(data.join(RESTORING_FILE))?;
            sync_folder(data)
        };
        end().map_err(HomeError::io(data))
    }

    fn ensure_same_disks(&self) -> io::Result<()> {
        let now = self.home.places()?;
        let is_same = self.places.iter().all(|it| now.contains(it));
        is_same.then_some(()).ok_or_else(|| io::Error::other("a disk in it has gone away"))
    }
}
