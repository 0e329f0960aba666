//! The file that holds a key's last payment, and the lock under which one command at a time pays.

use std::{
    fs::{self, File, TryLockError},
    io::{self, Write},
    path::{self, Path, PathBuf},
};

use anyhow::{Context, Result};
use kestrel_client::Payment;
use kestrel_ledger::ChainId;
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use tempfile::{NamedTempFile, PersistError};

use super::Outcome;

/// How far a payment has come.
#[derive(Clone, Copy, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Stage {
    /// It may have been sent, and its command has reported no success.
    Signed,
    /// The same, but it has a file of its own, by which its command will find out.
    Named,
    /// Its command reported success without waiting for a block.
    Accepted,
    Settled(Outcome),
}

#[derive(Serialize, Deserialize)]
struct Contents {
    payment: Payment,
    stage: Stage,
}

pub struct Record {
    path: PathBuf,
    /// The key file itself, which is never replaced. The kernel unlocks it when the process ends.
    _lock: File,
}

impl Record {
    /// Waits until no other command pays with this key file. By default the record is beside it,
    /// under a name for each chain.
    pub fn lock(key: &Path, path: Option<PathBuf>, chain: &ChainId) -> Result<Self> {
        let lock = File::open(key)?;
        if let Err(TryLockError::WouldBlock) = lock.try_lock() {
            eprintln!("Waiting for another payment with this key.");
        }
        lock.lock().with_context(|| format!("cannot lock {}", key.display()))?;
        let extension = format!("{}.last-payment", hex::encode(&chain.0[..4]));
        let beside = fs::canonicalize(key)?.with_added_extension(extension);
        Ok(Self { path: path::absolute(path.unwrap_or(beside))?, _lock: lock })
    }

    pub fn path(&self) -> &Path {
        &self.path
    }

    pub fn load(&self) -> Result<Option<(Payment, Stage)>> {
        Ok(read(&self.path)?.map(|Contents { payment, stage }| (payment, stage)))
    }

    /// Replaces the record. A settled payment gives way only to one with a later nonce.
    pub fn save(&self, payment: &Payment, stage: Stage) -> Result<()> {
        match self.load()? {
            Some((last, Stage::Settled(_))) if last.transfer.nonce >= payment.transfer.nonce => {
                Ok(())
            }
            _ => write(&self.path, &Contents { payment: *payment, stage }, NamedTempFile::persist)
                .context("see --record"),
        }
    }
}

/// The JSON in a file, if there is such a file.
pub fn read<T: DeserializeOwned>(path: &Path) -> Result<Option<T>> {
    let Some(file) = open(path)? else { return Ok(None) };
    let contents = serde_json::from_reader(io::BufReader::new(file));
    contents.map(Some).with_context(|| format!("cannot read {}", path.display()))
}

/// Puts a payment in the file of `--once`. False if that file exists.
pub fn create(path: &Path, payment: &Payment) -> Result<bool> {
    let exists = |it: &PersistError| it.error.kind() == io::ErrorKind::AlreadyExists;
    match write(path, payment, NamedTempFile::persist_noclobber) {
        Err(error) if error.downcast_ref().is_some_and(exists) => Ok(false),
        written => written.map(|()| true),
    }
}

/// Removes the file of `--once` only if it still holds `lost`. Another command may have proven the
/// same loss, and put the payment that takes its place there.
pub fn remove(path: &Path, lost: &Payment) -> Result<()> {
    let Some(file) = open(path)? else { return Ok(()) };
    // Only one file ever holds `lost`, so all commands that would remove it take the same lock.
    file.lock().with_context(|| format!("cannot lock {}", path.display()))?;
    if read(path)? == Some(*lost) {
        fs::remove_file(path).with_context(|| format!("cannot remove {}", path.display()))?;
    }
    Ok(())
}

fn open(path: &Path) -> Result<Option<File>> {
    match File::open(path) {
        // A link to nowhere is not a free name, and the file that it meant may hold a payment.
        Err(error) if error.kind() == io::ErrorKind::NotFound && !path.is_symlink() => Ok(None),
        opened => Ok(Some(opened.with_context(|| format!("cannot open {}", path.display()))?)),
    }
}

/// Writes JSON atomically and durably. `persist` decides whether a file may be replaced.
fn write(
    path: &Path,
    contents: &impl Serialize,
    persist: fn(NamedTempFile, PathBuf) -> Result<File, PersistError>,
) -> Result<()> {
    let write = || -> Result<()> {
        let path = path::absolute(path)?;
        let folder = path.parent().context("it is not a file")?;
        let mut draft = NamedTempFile::new_in(folder)?;
        writeln!(draft, "{}", serde_json::to_string(contents)?)?;
        draft.as_file().sync_all()?;
        persist(draft, path.clone())?;
        Ok(kestrel_chain::durable::sync_folder(folder)?)
    };
    write().with_context(|| format!("cannot write {}", path.display()))
}

#[cfg(test)]
mod tests {
    use kestrel_ledger::{Address, testing::account_key};

    use super::*;

    #[test]
    fn of_two_commands_that_found_no_file_the_first_keeps_it() {
        let pay = |nonce| Payment {
            transfer: account_key(0).transfer(&ChainId([0; 32]), Address([7; 32]), 1, nonce),
            unused_at: 0,
        };
        let folder = tempfile::tempdir().unwrap();
        let file = folder.path().join("invoice");
        assert!(create(&file, &pay(0)).unwrap());
        assert!(!create(&file, &pay(1)).unwrap());
        assert_eq!(read(&file).unwrap(), Some(pay(0)));
    }
}
