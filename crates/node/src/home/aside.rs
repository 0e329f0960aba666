//! Setting all of a node's data aside, and putting it back.
//!
//! `data/` and each folder in it may be a mount point or a link, so none of them is renamed. The contents of
//! each go into its own subfolder `aside-NAME`, which is on the same disk and which the node never looks at.
//! That takes many steps, so a mark keeps the node from starting until the last.

use std::{
    fs::{self, File},
    io::{self, ErrorKind},
    path::{Path, PathBuf},
};

use kestrel_chain::durable::sync_folder;

use super::{
    Home, HomeError, RESTORED_FILE, data, data_folders,
    folders::{ASIDE, present},
    names::{list, own_entries},
};

/// Followed by the command that has yet to end, and its argument.
pub(super) const UNFINISHED: &str = "unfinished.";

impl Home {
    /// Leaves the node with an empty disk. False if it had one already.
    pub fn set_data_aside(&self, name: &str) -> Result<bool, HomeError> {
        let (mark, is_resumed) = self.mark_for("set-aside", name)?;
        if !is_resumed && let Some(path) = self.asides(name)?.pop() {
            return Err(HomeError::Exists { path });
        }
        self.under(&mark, |folder| {
            let (entries, aside) = (own_entries(folder)?, folder.join(format!("{ASIDE}{name}")));
            if !entries.is_empty() {
                fs::create_dir_all(&aside)?;
                move_all(&entries, &aside)?;
            }
            Ok(())
        })?;
        Ok(!self.asides(name)?.is_empty())
    }

    /// Makes that data the node's again, which must have no other. It counts as restored.
    pub fn put_data_back(&self, name: &str) -> Result<(), HomeError> {
        let (mark, is_resumed) = self.mark_for("put-back", name)?;
        if !is_resumed {
            if self.asides(name)?.is_empty() {
                let path = self.data.join(format!("*/{ASIDE}{name}"));
                return Err(HomeError::Io { path, error: ErrorKind::NotFound.into() });
            }
            let state = self.state_dir().join(format!("{ASIDE}{name}"));
            data::is_named(&state, self.genesis.chain_id())?;
            self.ensure_no_data(|_| false)?;
            self.clear_data().map_err(HomeError::io(&self.data))?;
        }
        File::create(self.data.join(RESTORED_FILE)).map_err(HomeError::io(&self.data))?;
        self.under(&mark, |folder| {
            for aside in present([folder.join(format!("{ASIDE}{name}"))])? {
                move_all(&list(&aside)?, folder)?;
                fs::remove_dir(aside)?;
            }
            Ok(())
        })
    }

    pub(super) fn ensure_no_move(&self) -> Result<(), HomeError> {
        let entries = list(&self.data).map_err(HomeError::io(&self.data))?;
        let command =
            entries.iter().find_map(|it| it.file_name()?.to_str()?.strip_prefix(UNFINISHED));
        command.map_or(Ok(()), |it| Err(HomeError::HalfMoved { command: it.replace('.', " ") }))
    }

    /// The mark of this command, and whether it is there. Fails if another's is.
    fn mark_for(&self, command: &str, name: &str) -> Result<(PathBuf, bool), HomeError> {
        let mark = self.data.join(format!("{UNFINISHED}{command}.{name}"));
        let is_there = mark.try_exists().map_err(HomeError::io(&mark))?;
        if !is_there {
            self.ensure_no_move()?;
        }
        Ok((mark, is_there))
    }

    /// Changes each folder durably while the `mark` is there.
    fn under(
        &self,
        mark: &Path,
        change: impl Fn(&Path) -> io::Result<()>,
    ) -> Result<(), HomeError> {
        let synced = |done: io::Result<()>| {
            done.and_then(|()| sync_folder(&self.data)).map_err(HomeError::io(mark))
        };
        synced(File::create(mark).map(drop))?;
        for folder in self.folders()? {
            change(&folder).and_then(|()| sync_folder(&folder)).map_err(HomeError::io(&folder))?;
        }
        synced(self.give_up_a_restore().and_then(|()| fs::remove_file(mark)))
    }

    fn folders(&self) -> Result<Vec<PathBuf>, HomeError> {
        present(data_folders(&self.data).skip(1)).map_err(HomeError::io(&self.data))
    }

    fn asides(&self, name: &str) -> Result<Vec<PathBuf>, HomeError> {
        let asides = self.folders()?.into_iter().map(|it| it.join(format!("{ASIDE}{name}")));
        present(asides).map_err(HomeError::io(&self.data))
    }
}

pub(super) fn move_all(entries: &[PathBuf], to: &Path) -> io::Result<()> {
    for entry in entries {
        fs::rename(entry, to.join(entry.file_name().expect("it was listed")))?;
    }
    sync_folder(to)
}
