//! A key's record of payments, and the locks under which one command at a time pays.
//!
//! It holds the payments of the key's last command, and earlier ones about which somebody may yet ask.

mod spare;

use std::{
    fs::{self, File, TryLockError},
    io::{self, ErrorKind},
    path::{Path, PathBuf},
};

use anyhow::{Context, Result};
use kestrel_client::Settlement;
use kestrel_ledger::ChainId;
use rustix::io::Errno;
use serde::{Deserialize, Serialize};
use tempfile::NamedTempFile;

use super::{files, saved::Saved};
use crate::params::EARLIER_PAYMENTS;

/// How far a command's payments have come.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Stage {
    /// It has not left this machine, and only `--resume` sends it. Its caller may not know of it.
    Unsent,
    /// Its command may have sent it, and has reported no success.
    Signed,
    /// The same, but with a file of `--once`, by which it will find out.
    Named,
    /// Its command reported success without waiting for a block.
    Accepted,
    Settled(Settlement),
    /// Its nonces were used by this height, but no block that is kept and believed shows by what.
    Unproven(u64),
    /// The chain has abandoned its block. Only its own command or `--resume` sends it again.
    Withdrawn,
}

impl Stage {
    /// Whether the key's next payment must come after it.
    fn holds_nonce(self) -> bool {
        !matches!(self, Self::Unsent | Self::Withdrawn)
    }
}

/// Who knows what the record knows of a payment.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Heard {
    Nobody,
    /// No equal command need stop for it, but its caller may still ask with `--resume`.
    Others,
    /// Its caller, or its file of `--once`.
    #[default]
    Owner,
}

/// One command's payments.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
#[serde(from = "Stored", into = "Stored")]
pub struct Entry {
    pub saved: Saved,
    pub stage: Stage,
    pub heard: Heard,
    /// Whether its command is known to have printed its ticket.
    pub is_shown: bool,
    /// Whether a command has begun to call it final, while another payment had the same id.
    pub may_be_reported: bool,
}

impl Entry {
    pub fn new(saved: Saved) -> Self {
        let stage = if saved.file.is_some() { Stage::Named } else { Stage::Unsent };
        let heard = if saved.file.is_some() { Heard::Owner } else { Heard::Nobody };
        Self { saved, stage, heard, is_shown: false, may_be_reported: false }
    }

    /// A height by which its nonces were used, once no command need send it.
    pub fn closed_at(&self) -> Option<u64> {
        match self.stage {
            Stage::Settled(Settlement { height, .. }) | Stage::Unproven(height) => Some(height),
            _ => None,
        }
    }

    /// Whether its caller may yet ask with `--resume`.
    fn is_awaited(&self) -> bool {
        self.saved.file.is_none() && self.heard != Heard::Owner
    }

    fn is_of(&self, saved: &Saved) -> bool {
        self.saved.first.transfer == saved.first.transfer
    }

    /// Whether it is another payment with the same id.
    pub fn is_twin(&self, saved: &Saved) -> bool {
        self.saved.first.transfer.id() == saved.first.transfer.id() && !self.is_of(saved)
    }
}

#[derive(Serialize, Deserialize)]
struct Stored {
    payment: Saved,
    stage: Stage,
    once: Option<String>,
    #[serde(default)]
    heard: Heard,
    #[serde(default)]
    is_shown: bool,
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    may_be_reported: bool,
    /// Earlier releases kept the validator set here, and the height of [`Stage::Unproven`].
    #[serde(skip_serializing)]
    notes: Option<Saved>,
    #[serde(skip_serializing)]
    unproven: Option<u64>,
}

impl From<Stored> for Entry {
    fn from(stored: Stored) -> Self {
        let Stored { payment, stage, once, heard, is_shown, may_be_reported, notes, unproven } =
            stored;
        let mut saved = files::with_notes(payment, notes);
        if let (Stage::Settled(outcome), None) = (stage, saved.first.outcome()) {
            saved.first.settle(outcome);
        }
        // Another user's file may be out of sight, and still serve that user. An earlier release
        // did not record the name.
        saved.file = match once {
            Some(file) => fs::exists(&file).unwrap_or(true).then(|| file.into()),
            None => matches!(stage, Stage::Named).then(PathBuf::new),
        };
        Self {
            saved,
            stage: unproven.map_or(stage, Stage::Unproven),
            heard,
            is_shown,
            may_be_reported,
        }
    }
}

impl From<Entry> for Stored {
    fn from(Entry { saved: payment, stage, heard, is_shown, may_be_reported }: Entry) -> Self {
        let once = payment.file.as_ref().and_then(|it| it.to_str()).filter(|it| !it.is_empty());
        let has_lost_file = stage == Stage::Named && payment.file.is_none();
        let stage = if has_lost_file { Stage::Signed } else { stage };
        let once = once.map(Into::into);
        Self { payment, stage, once, heard, is_shown, may_be_reported, notes: None, unproven: None }
    }
}

/// Earlier releases read only the last entry, and refuse it if it is unsent.
#[derive(Serialize, Deserialize)]
struct Contents<E> {
    #[serde(flatten)]
    last: E,
    #[serde(default = "Vec::new", skip_serializing_if = "Vec::is_empty")]
    earlier: Vec<E>,
}

pub struct Record {
    pub path: PathBuf,
    /// Oldest first, except that the one with the highest nonce that may have been sent is last.
    entries: Vec<Entry>,
    /// Files that are never replaced. The kernel unlocks them when the process ends.
    _locks: Vec<File>,
}

impl Record {
    /// Waits until no other command pays with this key file or this record, and reads it. By default
    /// it is beside the key file, under a name for each chain.
    pub fn open(key: &Path, path: Option<PathBuf>, chain: &ChainId) -> Result<Self> {
        let extension = format!("{}.last-payment", hex::encode(&chain.0[..4]));
        let file = fs::canonicalize(key).ok().filter(|it| it.is_file());
        let beside = file.as_ref().map(|it| it.with_added_extension(extension));
        let path = path.or(beside).context("a key that comes through a pipe needs --record")?;
        let path = files::resolve(path)?;
        let name = path.with_added_extension("lock");
        let of_record = match File::options().create(true).append(true).open(&name) {
            Err(_) if name.exists() => Some(File::open(&name)),
            // Nor can the record be written, so no new payment is sent.
            Err(error)
                if matches!(
                    error.kind(),
                    ErrorKind::PermissionDenied | ErrorKind::ReadOnlyFilesystem
                ) =>
            {
                None
            }
            opened => Some(opened),
        };
        let mut locks = Vec::new();
        for (name, lock) in [(key, file.map(File::open)), (&name, of_record)] {
            let cannot_lock = || format!("cannot lock {}", name.display());
            let Some(lock) = lock.transpose().with_context(cannot_lock)? else { continue };
            // NFS locks only a file that is open for writing. A key that cannot be is left to the record's lock.
            match locked(lock) {
                Err(error) if Errno::from_io_error(&error) == Some(Errno::BADF) && name == key => {
                    let writable = File::options().append(true).open(key).ok();
                    locks.extend(writable.map(locked).transpose().with_context(cannot_lock)?);
                }
                lock => locks.push(lock.with_context(cannot_lock)?),
            }
        }
        Ok(Self { entries: spare::restore(&path, read(&path)?)?, path, _locks: locks })
    }

    pub fn entries(&self) -> &[Entry] {
        &self.entries
    }

    /// The payments that the next must come after.
    pub fn last(&self) -> Option<&Entry> {
        self.entries.last().filter(|it| it.stage.holds_nonce())
    }

    /// Another payment with this one's id, which is paid in its place.
    pub fn paid_twin(&self, saved: &Saved) -> Option<&Entry> {
        self.entries.iter().find(|it| it.is_twin(saved) && it.saved.first.is_paid())
    }

    /// Whether the caller of another payment may yet ask by this one's id.
    pub fn has_waiting_twin(&self, saved: &Saved) -> bool {
        self.entries.iter().any(|it| it.is_twin(saved) && it.is_awaited())
    }

    /// False only if the file can be read, and would have no command send these payments unasked.
    pub fn may_send(&self, saved: &Saved) -> bool {
        let is_sent = |it: &Entry| it.is_of(saved) && it.stage.holds_nonce();
        !read(&self.path).is_ok_and(|entries| !entries.iter().any(is_sent))
    }

    /// Adds or updates an entry. The last one gives way only to later nonces, or to itself.
    pub fn save(&mut self, entry: &Entry) -> Result<()> {
        let follows = |last: &Entry| {
            let (old, new) = (last.saved.last_nonce(), entry.saved.last_nonce());
            new > old || (new == old && last.is_of(&entry.saved))
        };
        let is_last = self.last().is_none_or(|it| entry.stage.holds_nonce() && follows(it));
        let mut entries = self.entries.clone();
        let last = if is_last { None } else { entries.pop() };
        entries.retain(|it| !it.is_of(&entry.saved));
        entries.extend([entry.clone()].into_iter().chain(last));
        self.replace(entries)
    }

    fn replace(&mut self, mut entries: Vec<Entry>) -> Result<()> {
        let Some(last) = entries.pop() else { return Ok(()) };
        let id = |it: &Entry| it.saved.first.transfer.id();
        // An id is answered for rightly only while all payments that share it are known.
        let wanted = Vec::from_iter(entries.iter().filter(|it| it.heard != Heard::Owner).map(id));
        entries.retain(|it| wanted.contains(&id(it)));
        entries.drain(..entries.len().saturating_sub(EARLIER_PAYMENTS));
        for entry in entries.iter_mut().filter(|it| it.saved.outcome().is_some()) {
            entry.saved.checkpoint = None;
        }
        if self.entries.split_last() != Some((&last, &entries)) {
            spare::write_both(&self.path, &last, &entries).context("see --record")?;
        }
        entries.push(last);
        self.entries = entries;
        Ok(())
    }
}

fn locked(file: File) -> io::Result<File> {
    if let Err(TryLockError::WouldBlock) = file.try_lock() {
        eprintln!("Waiting for another payment with this key.");
    }
    file.lock().map(|()| file)
}

fn read(path: &Path) -> Result<Vec<Entry>> {
    let Some(Contents { last, mut earlier }) = files::read(path)? else { return Ok(Vec::new()) };
    earlier.push(last);
    Ok(earlier)
}

pub fn write(path: &Path, last: &Entry, earlier: &[Entry]) -> Result<()> {
    let contents = Contents { last, earlier: earlier.iter().collect() };
    files::write(path, &contents, NamedTempFile::persist)
}
