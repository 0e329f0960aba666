//! The file that holds a key's last payment, and the lock under which one command at a time pays.
//!
//! An earlier build refuses a payment that has fields which it does not know. So what this build adds to
//! a payment is kept apart from it, as *notes*. Without them it may be harder to prove, and is never
//! paid twice.

use std::{
    fs::{self, File, TryLockError},
    io::{self, BufRead, Write},
    path::{self, Path, PathBuf},
};

use anyhow::{Context, Result, ensure};
use kestrel_client::Payment;
use kestrel_ledger::{ChainId, Checkpoint};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use tempfile::{NamedTempFile, PersistError};

use super::Outcome;

/// The notes of the file of `--once` have its name with this added.
const NOTES: &str = "kestrel-notes";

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
    /// Its nonce was used by this height, but no block that is kept and believed shows by what.
    Unproven(u64),
}

/// A payment with what it takes to settle it later.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Saved {
    #[serde(flatten)]
    pub payment: Payment,
    /// The set in office when it was signed. A later one cannot verify the block that holds it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub checkpoint: Option<Checkpoint>,
    /// The block that is proven to hold it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub paid_at: Option<u64>,
    /// How it is proven to have lost its nonce.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub lost: Option<Outcome>,
    /// Whether it is in a file of `--once`, by which its own command can find out about it.
    #[serde(skip)]
    pub has_file: bool,
}

impl Saved {
    fn bare(payment: Payment) -> Self {
        Self { payment, checkpoint: None, paid_at: None, lost: None, has_file: false }
    }

    /// Notes repeat their payment, so that those of another are never taken for its own.
    fn with_notes(self, notes: Option<Self>) -> Self {
        notes.filter(|notes| notes.payment == self.payment).unwrap_or(self)
    }
}

#[derive(Serialize, Deserialize)]
struct Contents {
    payment: Saved,
    stage: Stage,
    notes: Option<Saved>,
    /// The height of [`Stage::Unproven`]. An earlier build refuses that stage, so it is shown
    /// [`Stage::Named`], which it settles before it signs anything.
    #[serde(skip_serializing_if = "Option::is_none")]
    unproven: Option<u64>,
    /// The file of `--once` that holds the payment.
    #[serde(skip_serializing_if = "Option::is_none")]
    once: Option<String>,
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
        let extension = format!("{}.last-payment", hex::encode(&chain.0[..4]));
        let file = fs::canonicalize(key).ok().filter(|it| it.is_file());
        let beside = file.as_ref().map(|it| it.with_added_extension(extension));
        let path = path.or(beside).context("a key that comes through a pipe needs --record")?;
        let path = path::absolute(resolve(path)?)?;
        // Each command has a pipe of its own, so only the record can keep those apart.
        let (name, lock) = match file {
            Some(file) => (file, File::open(key)),
            None => {
                (path.with_added_extension("lock"), File::create(path.with_added_extension("lock")))
            }
        };
        let cannot_lock = || format!("cannot lock {}", name.display());
        let lock = lock.with_context(cannot_lock)?;
        if let Err(TryLockError::WouldBlock) = lock.try_lock() {
            eprintln!("Waiting for another payment with this key.");
        }
        lock.lock().with_context(cannot_lock)?;
        Ok(Self { path, _lock: lock })
    }

    pub fn path(&self) -> &Path {
        &self.path
    }

    pub fn load(&self) -> Result<Option<(Saved, Stage)>> {
        Ok(read(&self.path)?.map(|Contents { payment, stage, notes, unproven, once }| {
            let stage = unproven.map_or(stage, Stage::Unproven);
            let has_file = match once {
                // Another user's file may be out of sight, and still serve that user.
                Some(file) => fs::exists(file).unwrap_or(true),
                // An earlier build did not record the file's name.
                None => matches!(stage, Stage::Named),
            };
            (Saved { has_file, ..payment.with_notes(notes) }, stage)
        }))
    }

    /// The payment that an earlier release signed in place of `lost`, with random bytes.
    pub fn successor_of(&self, lost: &Payment) -> Result<Option<Saved>> {
        let name = hex::encode(&lost.transfer.signature.0[..16]);
        read(&self.path.with_added_extension(format!("instead-of-{name}")))
    }

    /// Whether the record is of another payment with this one's id, which is paid in its place.
    pub fn holds_paid_twin(&self, Payment { transfer, .. }: &Payment) -> bool {
        let Ok(Some((last, Stage::Settled(outcome)))) = self.load() else { return false };
        let last = last.payment.transfer;
        outcome.paid && last.id() == transfer.id() && last != *transfer
    }

    /// False only if the record can be read, and is not of this payment.
    pub fn may_hold(&self, payment: &Payment) -> bool {
        !self.load().is_ok_and(|last| last.is_none_or(|(last, _)| last.payment != *payment))
    }

    /// Replaces the record. A settled payment gives way only to one with a later nonce, and so does an
    /// unproven one, except to itself.
    pub fn save(&self, saved: &Saved, stage: Stage) -> Result<()> {
        let same = read::<Contents>(&self.path)?.filter(|it| it.payment.payment == saved.payment);
        let once = same.and_then(|it| it.once).map(PathBuf::from);
        // The record is soon replaced, and the block may be dropped before that file is used again. But
        // a file that has gone, or is another user's, must not hold up the key.
        if let (Stage::Settled(outcome), Some(file)) = (stage, &once)
            && load(file).is_ok_and(|it| it.is_some_and(|it| it.payment == saved.payment))
        {
            let _ = match outcome.paid {
                true => note_paid(file, saved.payment, outcome.height),
                false => note_lost(file, &saved.payment, outcome),
            };
        }
        self.save_of(once.as_deref(), saved, stage)
    }

    /// The same for the payment in a file of `--once`, which is told if any command settles it.
    pub fn save_of(&self, once: Option<&Path>, saved: &Saved, stage: Stage) -> Result<()> {
        let once = once.map(path::absolute).transpose()?.and_then(|it| Some(it.to_str()?.into()));
        let nonce = saved.payment.transfer.nonce;
        if let Some((Saved { payment: last, .. }, stage)) = self.load()?
            && last.transfer.nonce >= nonce
        {
            match stage {
                Stage::Settled(_) => return Ok(()),
                Stage::Unproven(_) if last != saved.payment => return Ok(()),
                _ => {}
            }
        }
        let (stage, unproven) = match stage {
            Stage::Unproven(height) => (Stage::Named, Some(height)),
            _ => (stage, None),
        };
        let (payment, notes) = (Saved::bare(saved.payment), Some(saved.clone()));
        let contents = Contents { payment, stage, notes, unproven, once };
        write(&self.path, &contents, NamedTempFile::persist).context("see --record")
    }
}

/// The file that a link leads to. To replace or remove the link would leave that file as it was.
pub fn resolve(path: PathBuf) -> Result<PathBuf> {
    if !path.is_symlink() {
        return Ok(path);
    }
    fs::canonicalize(&path).with_context(|| format!("cannot open {}", path.display()))
}

/// Comes before a payment is sent from a file that another command wrote, and may not have synced.
pub fn sync_name(path: &Path) -> Result<()> {
    let path = path::absolute(path)?;
    let synced = path.parent().map_or(Ok(()), kestrel_chain::durable::sync_folder);
    synced.with_context(|| format!("cannot sync the folder of {}", path.display()))
}

/// The payment in the file of `--once`, if there is such a file.
pub fn load(path: &Path) -> Result<Option<Saved>> {
    let notes = notes_of(path)?;
    let Some(saved) = read::<Saved>(path)? else { return Ok(None) };
    Ok(Some(saved.with_notes(read(&notes)?)))
}

/// Notes are replaced freely, so no payment may be kept under such a name.
fn notes_of(path: &Path) -> Result<PathBuf> {
    let is_notes = path.extension().is_some_and(|it| it.eq_ignore_ascii_case(NOTES));
    ensure!(!is_notes, "{} is a name for notes, and not for a payment", path.display());
    Ok(path.with_added_extension(NOTES))
}

/// The JSON in a file, if there is such a file.
fn read<T: DeserializeOwned>(path: &Path) -> Result<Option<T>> {
    let Some(file) = open(path)? else { return Ok(None) };
    let mut file = io::BufReader::new(file);
    // The parser meets any error again.
    kestrel_node::home::refuse_key(path, file.fill_buf().unwrap_or_default())?;
    let contents = serde_json::from_reader(file);
    contents.map(Some).with_context(|| format!("cannot read {}", path.display()))
}

/// Puts a payment in the file of `--once`. False if that file exists.
pub fn create(path: &Path, saved: &Saved) -> Result<bool> {
    // A command that comes second must not replace the notes of the first.
    let (notes, _lock) = (notes_of(path)?, lock_folder_of(path)?);
    if path.try_exists()? {
        return Ok(false);
    }
    // First, so that a crash leaves no payment without them.
    write(&notes, saved, NamedTempFile::persist)?;
    write_new(path, &saved.payment)
}

/// Puts a successor in the file of `--once`. If a slow command puts back an earlier one, that leads to
/// the later ones again.
pub fn replace(path: &Path, next: &Saved) -> Result<()> {
    let _lock = lock_folder_of(path)?;
    write(&notes_of(path)?, next, NamedTempFile::persist)?;
    write(path, &next.payment, NamedTempFile::persist)
}

/// False if the file exists, which is then left as it is.
fn write_new(path: &Path, contents: &impl Serialize) -> Result<bool> {
    let exists = |it: &PersistError| it.error.kind() == io::ErrorKind::AlreadyExists;
    match write(path, contents, NamedTempFile::persist_noclobber) {
        Err(error) if error.downcast_ref().is_some_and(exists) => Ok(false),
        written => written.map(|()| true),
    }
}

/// Notes beside the file of `--once` that its payment is in the block at `height`, so that no later run
/// needs that block. No command removes a payment that is paid, so the file still holds this one.
pub fn note_paid(path: &Path, payment: Payment, height: u64) -> Result<()> {
    let paid = Saved { paid_at: Some(height), ..Saved::bare(payment) };
    write(&notes_of(path)?, &paid, NamedTempFile::persist)
}

/// Notes beside the file of `--once` that `payment` has lost its nonce, so that the file's own command
/// signs it anew without that block. The lock keeps it from replacing the notes of the new payment.
fn note_lost(path: &Path, payment: &Payment, outcome: Outcome) -> Result<()> {
    let _lock = lock_folder_of(path)?;
    let held = load(path)?.filter(|it| it.payment == *payment && it.paid_at.is_none());
    let Some(held) = held else { return Ok(()) };
    write(&notes_of(path)?, &Saved { lost: Some(outcome), ..held }, NamedTempFile::persist)
}

fn lock_folder_of(path: &Path) -> Result<File> {
    let folder = path::absolute(path)?.with_file_name("");
    let lock = File::open(&folder).and_then(|folder| folder.lock().map(|()| folder));
    lock.with_context(|| format!("cannot lock {}", folder.display()))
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
    use kestrel_ledger::{
        Address, Trust,
        testing::{Committee, account_key},
    };

    use super::*;

    /// The build of `59d6e77` reads the file as a bare [`Payment`].
    #[test]
    fn the_file_of_a_payment_can_be_read_after_a_rollback() {
        let transfer = account_key(0).transfer(&ChainId([0; 32]), Address([7; 32]), 1, 0);
        let folder = tempfile::tempdir().unwrap();
        let file = folder.path().join("invoice");
        let saved = with_a_set(Payment { transfer, unused_at: 0 });
        assert!(create(&file, &saved).unwrap());
        assert_eq!(read(&file).unwrap(), Some(saved.payment));
        assert_eq!(load(&file).unwrap().as_ref(), Some(&saved));
        note_paid(&file, saved.payment, 5).unwrap();
        assert_eq!(read(&file).unwrap(), Some(saved.payment));
        assert_eq!(load(&file).unwrap().unwrap().paid_at, Some(5));
    }

    /// This is a known issue.
    #[test]
    #[should_panic(expected = "it waits for the lock")]
    fn a_loss_is_noted_though_another_process_keeps_the_folder_locked() {
        let folder = tempfile::tempdir().unwrap();
        let file = folder.path().join("invoice");
        assert!(create(&file, &with_a_set(payment(0))).unwrap());
        let _lock = lock_folder_of(&file).unwrap();
        let outcome = Outcome { paid: false, height: 5, has_same_id: false };
        let (done, is_done) = std::sync::mpsc::channel();
        std::thread::spawn(move || done.send(note_lost(&file, &payment(0), outcome).is_ok()));
        let wait = std::time::Duration::from_secs(2);
        assert!(is_done.recv_timeout(wait).expect("it waits for the lock"));
    }

    fn payment(nonce: u64) -> Payment {
        let transfer = account_key(0).transfer(&ChainId([0; 32]), Address([7; 32]), 1, nonce);
        Payment { transfer, unused_at: 0 }
    }

    fn with_a_set(payment: Payment) -> Saved {
        let trust = Trust::new(Committee::new(4, 10, kestrel_trie::Hash::EMPTY).genesis());
        Saved { checkpoint: Some(trust.checkpoint()), ..Saved::bare(payment) }
    }

    #[test]
    fn the_record_of_a_key_can_be_read_after_a_rollback() {
        #[derive(Deserialize)]
        struct Earlier {
            payment: Payment,
        }
        let folder = tempfile::tempdir().unwrap();
        let key = folder.path().join("key");
        fs::write(&key, "").unwrap();
        let record = Record::lock(&key, None, &ChainId([0; 32])).unwrap();
        let saved = with_a_set(payment(0));
        record.save(&saved, Stage::Signed).unwrap();
        assert_eq!(read::<Earlier>(record.path()).unwrap().unwrap().payment, saved.payment);
        assert_eq!(record.load().unwrap().unwrap().0, saved);
    }

    #[test]
    fn the_record_of_an_unproven_payment_can_be_read_after_a_rollback() {
        let folder = tempfile::tempdir().unwrap();
        let key = folder.path().join("key");
        fs::write(&key, "").unwrap();
        let record = Record::lock(&key, None, &ChainId([0; 32])).unwrap();
        record.save(&with_a_set(payment(0)), Stage::Unproven(4)).unwrap();
        assert_eq!(read::<serde_json::Value>(record.path()).unwrap().unwrap()["stage"], "named");
        assert!(matches!(record.load().unwrap(), Some((_, Stage::Unproven(4)))));
        record.save(&with_a_set(payment(1)), Stage::Named).unwrap();
        assert!(matches!(record.load().unwrap(), Some((_, Stage::Named))));
    }

    #[test]
    fn notes_speak_only_for_their_own_payment_and_replace_none() {
        let folder = tempfile::tempdir().unwrap();
        let file = folder.path().join("invoice");
        note_paid(&file, payment(0), 5).unwrap();
        assert_eq!(load(&file).unwrap(), None);
        // An earlier build leaves the notes as they were.
        write(&file, &payment(1), NamedTempFile::persist).unwrap();
        assert_eq!(load(&file).unwrap(), Some(Saved::bare(payment(1))));
        let notes = notes_of(&file).unwrap();
        assert!(load(&notes).is_err() && create(&notes, &Saved::bare(payment(2))).is_err());
    }

    #[test]
    fn of_two_commands_that_found_no_file_the_first_keeps_it() {
        let pay = |nonce| {
            let transfer = account_key(0).transfer(&ChainId([0; 32]), Address([7; 32]), 1, nonce);
            Saved::bare(Payment { transfer, unused_at: 0 })
        };
        let folder = tempfile::tempdir().unwrap();
        let file = folder.path().join("invoice");
        assert!(create(&file, &pay(0)).unwrap());
        assert!(!create(&file, &pay(1)).unwrap());
        assert_eq!(load(&file).unwrap(), Some(pay(0)));
        // And its notes.
        note_paid(&file, pay(0).payment, 3).unwrap();
        assert!(!create(&file, &pay(1)).unwrap());
        assert_eq!(load(&file).unwrap().unwrap().paid_at, Some(3));
    }
}
