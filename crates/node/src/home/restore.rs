//! A backup's folders, and the steps that make a restore all or nothing.

use std::{
    fs::{self, File},
    io,
    path::{Path, PathBuf},
    sync::Arc,
};

use kestrel_chain::{NEWCOMER_FILE, durable::sync_folder};
use kestrel_ledger::Certificate;
use kestrel_store::Backup;

use super::{Home, HomeError, RESTORED_FILE, create_durably, data_folders, folders::list};

/// The folder in a backup that is an archive of blocks.
pub const BACKED_UP_BLOCKS: &str = "blocks";
/// The folder in a backup that has the pieces of the state.
pub const BACKED_UP_PIECES: &str = "pieces";
/// While this file is in `data/`, all else there is from a restore that has not ended.
const RESTORING_FILE: &str = "restoring";

impl Home {
    /// Has `chain` read the blocks of the configured backups, and gives what lists their pieces.
    pub(crate) fn open_backups(&self, chain: &kestrel_chain::Chain) -> kestrel_repair::Backups {
        let dirs = Vec::from_iter(self.config.chain.backups.iter().map(|it| self.path.join(it)));
        dirs.iter().for_each(|it| chain.read_backup(it.join(BACKED_UP_BLOCKS)));
        // A disk that is away must hold up no start.
        let expected = dirs.clone();
        tokio::task::spawn_blocking(move || {
            for dir in expected.iter().filter(|it| !it.join(BACKED_UP_PIECES).is_dir()) {
                tracing::warn!("{} has no backup: check `backups` in config.toml", dir.display());
            }
        });
        Arc::new(move || {
            let backups = dirs.iter().flat_map(|it| Backup::open(&it.join(BACKED_UP_PIECES)));
            backups.flat_map(|it| it.pieces()).collect()
        })
    }

    pub(crate) fn ensure_no_restore(&self) -> Result<(), HomeError> {
        match self.data.join(RESTORING_FILE).exists() {
            true => Err(HomeError::HalfRestored { path: self.data.clone() }),
            false => Ok(()),
        }
    }

    /// Refuses a home that has any state, block or vote. From now on no node starts in it.
    pub fn begin_restore(&self) -> Result<(), HomeError> {
        let is_mark =
            |file: &PathBuf| super::is_stamp(file) || file.metadata().is_ok_and(|it| it.len() == 0);
        let files = self.data_files().map_err(HomeError::io(&self.data))?;
        if self.ensure_no_restore().is_ok() && !files.iter().all(is_mark) {
            return Err(HomeError::HasData { path: self.data.clone() });
        }
        File::create(self.data.join(RESTORING_FILE))
            .and_then(|_| sync_folder(&self.data))
            .and_then(|()| self.clear_data())
            .map_err(HomeError::io(&self.data))
    }

    /// Removes all that the restore has written.
    pub fn cancel_restore(&self) -> io::Result<()> {
        self.clear_data()?;
        // A link or a mount point stays.
        data_folders(&self.data).for_each(|folder| drop(fs::remove_dir(folder)));
        fs::remove_file(self.data.join(RESTORING_FILE))
    }

    /// Lets the node start, as one that has lost its disk. The state and the blocks must be synced.
    pub fn end_restore(&self) -> Result<(), HomeError> {
        create_durably(&self.path, &self.chain_dir())?;
        fs::rename(self.data.join(RESTORING_FILE), self.data.join(RESTORED_FILE))
            .and_then(|()| sync_folder(&self.data))
            .map_err(HomeError::io(&self.data))
    }

    /// The same, as one that has lost nothing and has never voted beyond the `last` certificate.
    pub fn end_restore_as_whole_chain(&self, last: Option<&Certificate>) -> Result<(), HomeError> {
        let (chain, votes) = (self.chain_dir(), self.consensus_dir());
        create_durably(&self.path, &chain)?;
        let end = || {
            kestrel_consensus::mark_last_vote(&votes, last)?;
            self.stamp_anew();
            let _ = fs::remove_file(chain.join(NEWCOMER_FILE));
            let _ = fs::remove_file(self.data.join(RESTORED_FILE));
            [&chain, &votes, &self.data].into_iter().try_for_each(|it| sync_folder(it))?;
            fs::remove_file(self.data.join(RESTORING_FILE))?;
            sync_folder(&self.data)
        };
        end().map_err(HomeError::io(&self.data))
    }

    fn clear_data(&self) -> io::Result<()> {
        let mut files = self.data_files()?;
        files.retain(|file| !file.ends_with(NEWCOMER_FILE));
        files.iter().try_for_each(fs::remove_file)?;
        data_folders(&self.data).filter(|it| it.exists()).try_for_each(|it| sync_folder(&it))
    }

    /// Not those in a folder that was set aside.
    fn data_files(&self) -> io::Result<Vec<PathBuf>> {
        let inner = [
            self.chain_dir().join("voted"),
            self.consensus_dir().join(kestrel_consensus::MARKS_FOLDER),
        ];
        let mut files = Vec::new();
        for folder in data_folders(&self.data).skip(1).chain(inner).filter(|it| it.exists()) {
            files.extend(list(&folder)?.into_iter().filter(|it| !Path::is_dir(it)));
        }
        Ok(files)
    }
}
