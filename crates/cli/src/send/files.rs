//! Reading and writing the files that hold payments.

use std::{
    fs::{self, File},
    io::{self, BufRead, BufWriter},
    path::{self, Path, PathBuf},
    time::UNIX_EPOCH,
};

use anyhow::{Context, Result};
use kestrel_client::Run;
use serde::{Serialize, de::DeserializeOwned};
use tempfile::{NamedTempFile, PersistError};

/// The file that a link leads to. To replace the link would leave that file as it was.
pub fn resolve(path: PathBuf) -> Result<PathBuf> {
    if !path.is_symlink() {
        return Ok(path::absolute(path)?);
    }
    fs::canonicalize(&path).with_context(|| format!("cannot open {}", path.display()))
}

/// Makes a file's name durable. The command that wrote it may not have got so far.
pub fn sync_name(path: &Path) -> Result<()> {
    let synced = path.parent().map_or(Ok(()), kestrel_chain::durable::sync_folder);
    synced.with_context(|| format!("cannot sync the folder of {}", path.display()))
}

/// The payments in a file of `--once`, if there is such a file.
pub fn load(path: &Path) -> Result<Option<Run>> {
    let Some(saved) = read(path)? else { return Ok(None) };
    let notes = read(&path.with_added_extension("kestrel-notes"))?;
    Ok(Some(with_notes(saved, notes)))
}

/// `385e602` saved a bare payment, and what it knew of it apart, with the payment repeated.
pub fn with_notes(saved: Run, notes: Option<Run>) -> Run {
    let is_bare = saved.checkpoint.is_none() && saved.first.outcome().is_none();
    notes.filter(|it| is_bare && it.first.transfer == saved.first.transfer).unwrap_or(saved)
}

/// Makes a file. False if it exists, and is left as it is.
pub fn create(path: &Path, saved: &impl Serialize) -> Result<bool> {
    let exists = |it: &PersistError| it.error.kind() == io::ErrorKind::AlreadyExists;
    match write(path, saved, NamedTempFile::persist_noclobber) {
        Err(error) if error.downcast_ref().is_some_and(exists) => Ok(false),
        written => written.map(|()| true),
    }
}

/// Writes a file whole or not at all, and durably.
pub fn replace(path: &Path, contents: &impl Serialize) -> Result<()> {
    write(path, contents, NamedTempFile::persist)
}

/// Makes a folder if there is none. Its name is synced either way, since its maker may have been killed.
pub fn make_folder(path: &Path) -> Result<()> {
    refresh_name(path);
    match fs::create_dir(path) {
        Err(error) if !path.is_dir() => {
            Err(error).context(format!("cannot make {}", path.display()))
        }
        _ => sync_name(path),
    }
}

/// When a file was last written, in milliseconds since 1970.
pub fn written_ms(path: &Path) -> Option<u64> {
    let since = fs::metadata(path).ok()?.modified().ok()?.duration_since(UNIX_EPOCH).ok()?;
    since.as_millis().try_into().ok()
}

/// Has the next lookup of `path` see what other machines have written. NFS remembers for up to a minute that a name
/// did not exist, or which file it was, unless its folder is opened. It may have missed that folder too.
pub fn refresh_name(path: &Path) {
    let Some(folder) = path.parent() else { return };
    let open = || File::open(Path::new(".").join(folder));
    if open().is_err_and(|it| it.kind() == io::ErrorKind::NotFound) {
        refresh_name(folder);
        _ = open();
    }
}

pub fn exists(path: &Path) -> Result<bool> {
    refresh_name(path);
    fs::exists(path).with_context(|| format!("cannot open {}", path.display()))
}

/// The JSON in a file, if there is such a file.
pub fn read<T: DeserializeOwned>(path: &Path) -> Result<Option<T>> {
    refresh_name(path);
    let mut file = match File::open(path) {
        // A link to nowhere is not a free name, and the file that it meant may hold a payment.
        Err(error) if error.kind() == io::ErrorKind::NotFound && !path.is_symlink() => {
            return Ok(None);
        }
        file => {
            io::BufReader::new(file.with_context(|| format!("cannot open {}", path.display()))?)
        }
    };
    // The parser meets any error again.
    kestrel_node::home::refuse_key(path, file.fill_buf().unwrap_or_default())?;
    let contents = serde_json::from_reader(file);
    contents.map(Some).with_context(|| format!("cannot read {}", path.display()))
}

/// `persist` decides whether a file may be replaced.
fn write(
    path: &Path,
    contents: &impl Serialize,
    persist: fn(NamedTempFile, PathBuf) -> Result<File, PersistError>,
) -> Result<()> {
    let write = || -> Result<()> {
        let mut draft = BufWriter::new(NamedTempFile::new_in(path.with_file_name(""))?);
        serde_json::to_writer(&mut draft, contents)?;
        let draft = draft.into_inner()?;
        draft.as_file().sync_all()?;
        persist(draft, path.into())?;
        sync_name(path)
    };
    write().with_context(|| format!("cannot write {}", path.display()))
}

#[cfg(test)]
mod tests {
    use kestrel_client::Settlement;
    use kestrel_ledger::{Address, ChainId, testing::account_key};
    use serde_json::json;

    use super::*;

    fn bare(nonce: u64) -> Run {
        let transfer = account_key(0).transfer(&ChainId([0; 32]), Address([7; 32]), 1, nonce);
        serde_json::from_value(json!({"transfer": transfer, "unused_at": 0})).unwrap()
    }

    fn paid(nonce: u64) -> Run {
        let mut saved = bare(nonce);
        saved.first.set_outcome(Some(Settlement { paid: true, height: 5, has_same_id: true }));
        saved
    }

    #[test]
    fn notes_speak_only_for_their_own_payment() {
        assert!(with_notes(bare(0), Some(paid(0))).first == paid(0).first);
        assert!(with_notes(bare(1), Some(paid(0))).first == bare(1).first);
        assert!(with_notes(paid(0), Some(bare(0))).first == paid(0).first);
    }

    #[test]
    fn of_two_commands_that_found_no_file_the_first_keeps_it() {
        let folder = tempfile::tempdir().unwrap();
        let file = folder.path().join("invoice");
        assert!(create(&file, &bare(0)).unwrap() && !create(&file, &bare(1)).unwrap());
        assert!(load(&file).unwrap().unwrap().first == bare(0).first);
    }
}
