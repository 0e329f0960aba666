//! Whose key the data's marks speak of.
//!
//! That a disk has lost no vote, or that its validator is a newcomer, is true of one key. So an empty file beside the
//! blocks and one beside the votes name it, and under any other key the disk counts as lost.

use std::{
    fs::{self, File},
    io,
    path::{Path, PathBuf},
};

use kestrel_ledger::MeshKey;

use super::folders::list_if_there;

const OWNER: &str = "key-";

/// A folder that names no key is believed, since earlier releases named none.
pub(super) fn is_anothers(folder: &Path, key: &MeshKey) -> io::Result<bool> {
    Ok(!others(folder, key)?.is_empty())
}

/// If the folder [is another's](is_anothers), it must be blank by now.
pub(super) fn name(folder: &Path, key: &MeshKey) -> io::Result<()> {
    let file = folder.join(format!("{OWNER}{key}"));
    if !file.try_exists()? {
        File::create(file)?;
    }
    others(folder, key)?.iter().try_for_each(|old| {
        put_votes_away(folder, &old.with_extension("votes"))?;
        fs::remove_file(old)
    })
}

/// The engine cannot start from another signer's.
fn put_votes_away(folder: &Path, away: &Path) -> io::Result<()> {
    let files = list_if_there(folder)?;
    let names = files.iter().filter_map(|it| it.file_name()?.to_str());
    names.filter(|name| name.starts_with("votes.")).try_for_each(|name| {
        fs::create_dir_all(away)?;
        fs::rename(folder.join(name), away.join(name))
    })
}

fn others(folder: &Path, own: &MeshKey) -> io::Result<Vec<PathBuf>> {
    let files = list_if_there(folder)?.into_iter();
    Ok(files.filter(|file| named_key(file).is_some_and(|it| it != *own)).collect())
}

pub(super) fn named_key(file: &Path) -> Option<MeshKey> {
    file.file_name()?.to_str()?.strip_prefix(OWNER)?.parse().ok()
}
