//! The files that hold payments, and the lock under which one command at a time pays.

use std::{
    fs::{self, File, TryLockError},
    io::{self, BufRead, BufWriter},
    path::{self, Path, PathBuf},
};

use anyhow::{Context, Result};
use kestrel_client::Settlement;
use kestrel_ledger::ChainId;
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use tempfile::{NamedTempFile, PersistError};

use super::saved::Saved;

/// How far the key's last command has come.
#[derive(Clone, Copy, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Stage {
    /// It may have sent its payment, and has reported no success.
    Signed,
    /// The same, but with a file of `--once`, by which it will find out.
    Named,
    /// It reported success without waiting for a block.
    Accepted,
    Settled(Settlement),
    /// Its nonces were used by this height, but no block that is kept and believed shows by what.
    Unproven(u64),
}

#[derive(Serialize, Deserialize)]
struct Contents<S> {
    payment: S,
    stage: Stage,
    once: Option<String>,
    /// Earlier releases kept the validator set here, and the height of [`Stage::Unproven`].
    notes: Option<S>,
    unproven: Option<u64>,
}

/// The file that holds the payments of a key's last command.
pub struct Record {
    pub path: PathBuf,
    /// The key file itself, which is never replaced. The kernel unlocks it when the process ends.
    _lock: File,
}

impl Record {
    /// Waits until no other command pays with this key file. By default the record is beside it,
    /// under a name for each chain.
    pub fn lock(key: &Path, path: Option<PathBuf>, chain: &ChainId) -> Result<Self> {
        let extension = format!("{}.last-payment", hex::encode(&chain.0[..4]));
        let file = fs::canonicalize(key).ok().filter(|it| it.is_file());
        let beside = file.as_ref().map(|it| it.with_added_extension(extension));
        let path =
            resolve(path.or(beside).context("a key that comes through a pipe needs --record")?)?;
        // Each command has a pipe of its own, so only the record can keep those apart.
        let name = file.clone().unwrap_or(path.with_added_extension("lock"));
        let cannot_lock = || format!("cannot lock {}", name.display());
        let lock = if file.is_some() { File::open(key) } else { File::create(&name) };
        let lock = lock.with_context(cannot_lock)?;
        if let Err(TryLockError::WouldBlock) = lock.try_lock() {
            eprintln!("Waiting for another payment with this key.");
        }
        lock.lock().with_context(cannot_lock)?;
        Ok(Self { path, _lock: lock })
    }

    pub fn load(&self) -> Result<Option<(Saved, Stage)>> {
        Ok(read(&self.path)?.map(|Contents { payment, stage, once, notes, unproven }| {
            let mut saved = with_notes(payment, notes);
            if let (Stage::Settled(outcome), None) = (stage, saved.first.outcome()) {
                saved.first.settle(outcome);
            }
            // Another user's file may be out of sight, and still serve that user. An earlier release
            // did not record the name.
            saved.file = match once {
                Some(file) => fs::exists(&file).unwrap_or(true).then(|| file.into()),
                None => matches!(stage, Stage::Named).then(PathBuf::new),
            };
            (saved, unproven.map_or(stage, Stage::Unproven))
        }))
    }

    /// Whether the record is of another payment with this one's id, which is paid in its place.
    pub fn holds_paid_twin(&self, saved: &Saved) -> bool {
        let Ok(Some((Saved { first: last, .. }, _))) = self.load() else { return false };
        let own = saved.first.transfer;
        last.is_paid() && last.transfer.id() == own.id() && last.transfer != own
    }

    /// False only if the record can be read, and is not of these payments.
    pub fn may_hold(&self, saved: &Saved) -> bool {
        let is_other = |(last, _): (Saved, _)| last.first.transfer != saved.first.transfer;
        !self.load().is_ok_and(|last| last.is_none_or(is_other))
    }

    /// Replaces the record. Settled payments give way only to later nonces, and so do unproven ones,
    /// except to themselves.
    pub fn save(&self, saved: &Saved, stage: Stage) -> Result<()> {
        match self.load()?.filter(|(last, _)| last.last_nonce() >= saved.last_nonce()) {
            Some((_, Stage::Settled(_))) => Ok(()),
            Some((last, Stage::Unproven(_))) if last.first.transfer != saved.first.transfer => {
                Ok(())
            }
            _ => write_record(&self.path, saved, stage).context("see --record"),
        }
    }
}

pub fn write_record(path: &Path, payment: &Saved, stage: Stage) -> Result<()> {
    let once = payment.file.as_ref().and_then(|it| it.to_str()).filter(|it| !it.is_empty());
    let contents =
        Contents { payment, stage, once: once.map(Into::into), notes: None, unproven: None };
    write(path, &contents, NamedTempFile::persist)
}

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
pub fn load(path: &Path) -> Result<Option<Saved>> {
    let Some(saved) = read(path)? else { return Ok(None) };
    let notes = read(&path.with_added_extension("kestrel-notes"))?;
    Ok(Some(Saved { file: Some(path.into()), ..with_notes(saved, notes) }))
}

/// Earlier releases saved a bare payment, and what they knew of it apart, with the payment repeated.
fn with_notes(saved: Saved, notes: Option<Saved>) -> Saved {
    let is_bare = saved.checkpoint.is_none() && saved.first.outcome().is_none();
    notes.filter(|it| is_bare && it.first.transfer == saved.first.transfer).unwrap_or(saved)
}

/// Makes a file of `--once`. False if it exists, and is left as it is.
pub fn create(path: &Path, saved: &Saved) -> Result<bool> {
    let exists = |it: &PersistError| it.error.kind() == io::ErrorKind::AlreadyExists;
    match write(path, saved, NamedTempFile::persist_noclobber) {
        Err(error) if error.downcast_ref().is_some_and(exists) => Ok(false),
        written => written.map(|()| true),
    }
}

/// Puts successors in their file. If a slow command puts back earlier ones, those lead to them again.
pub fn replace(saved: &Saved) -> Result<()> {
    saved.file.as_ref().map_or(Ok(()), |file| write(file, saved, NamedTempFile::persist))
}

/// Tells their file what is proven of these payments, so that no later run needs those blocks.
pub fn tell_file(saved: &Saved) -> Result<()> {
    let Some(mut held) = saved.file.as_deref().map(load).transpose()?.flatten() else {
        return Ok(());
    };
    let mut is_news = false;
    for (held, row) in held.rows_mut().zip(saved.rows()) {
        if let (None, Some(outcome), true) =
            (held.outcome(), row.outcome(), held.transfer == row.transfer)
        {
            held.settle(outcome);
            is_news = true;
        }
    }
    if is_news { replace(&held) } else { Ok(()) }
}

/// The JSON in a file, if there is such a file.
fn read<T: DeserializeOwned>(path: &Path) -> Result<Option<T>> {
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

/// Writes JSON atomically and durably. `persist` decides whether a file may be replaced.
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
    use kestrel_ledger::{Address, testing::account_key};
    use serde_json::json;

    use super::*;

    fn bare(nonce: u64) -> Saved {
        let transfer = account_key(0).transfer(&ChainId([0; 32]), Address([7; 32]), 1, nonce);
        serde_json::from_value(json!({"transfer": transfer, "unused_at": 0})).unwrap()
    }

    fn paid(nonce: u64) -> Saved {
        let mut saved = bare(nonce);
        saved.first.settle(Settlement { paid: true, height: 5, has_same_id: true });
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
        tell_file(&Saved { file: Some(file.clone()), ..paid(1) }).unwrap();
        assert!(load(&file).unwrap().unwrap().first == bare(0).first);
    }
}
