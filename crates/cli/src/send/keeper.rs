//! The library's record for one payment: its file in the key's folder, and its file of `--once`.

use std::io;

use anyhow::{Result, bail};
use kestrel_client::{Originals, Record, Run};
use kestrel_ledger::{Genesis, unix_ms};

use super::{
    files,
    folder::{Folder, Label, is_paid, ticket},
    verdict::BadInput,
};

/// Progress is shown after so many payments.
const PROGRESS_STEP: usize = 2000;

pub struct Keeper<'a> {
    pub folder: &'a Folder,
    pub genesis: &'a Genesis,
    pub label: &'a mut Label,
    /// Why it must not be sent.
    pub obstacle: Option<anyhow::Error>,
    /// Whether this command has just signed and saved it.
    pub is_new: bool,
    /// That of `--nonce`.
    pub nonce: Option<u64>,
    pub originals: Option<Originals>,
}

impl<'a> Keeper<'a> {
    /// For a payment that an earlier command has saved.
    pub fn of(folder: &'a Folder, genesis: &'a Genesis, label: &'a mut Label) -> Self {
        Self { folder, genesis, label, obstacle: None, is_new: false, nonce: None, originals: None }
    }

    fn save_to_send(&mut self, run: &Run) -> Result<()> {
        if let Some(obstacle) = &self.obstacle {
            bail!("{obstacle:#}");
        }
        if !std::mem::take(&mut self.is_new) {
            let successors = run.rows().filter(|it| it.origin.is_some() && !it.is_paid());
            let next = successors.map(|it| it.transfer.nonce).min();
            next.map_or(Ok(()), |next| BadInput::check_nonce(self.nonce, next))?;
            self.label.paid_ms = None;
            self.folder.save(self.label, run)?;
            warn(self.tell_file(run));
        }
        self.folder.set_last(self.label, run)
    }

    /// If a slow command puts back earlier successors, those lead to the same ones again.
    fn tell_file(&self, run: &Run) -> Result<()> {
        let Some(file) = &self.label.file else { return Ok(()) };
        let held = files::load(file)?.filter(|it| ticket(it) == ticket(run));
        let Some(mut held) = held else { return Ok(()) };
        if held.merge(run.clone(), self.genesis) { files::replace(file, &held) } else { Ok(()) }
    }
}

impl Record for Keeper<'_> {
    fn before_sending(&mut self, run: &Run) -> io::Result<()> {
        self.save_to_send(run).map_err(|error| match error.downcast::<BadInput>() {
            Ok(flaw) => io::Error::other(flaw),
            Err(error) => io::Error::other(format!("{error:#}")),
        })
    }

    fn afterwards(&mut self, run: &Run) {
        let now = unix_ms().max((self.folder.chain_ms)());
        self.label.paid_ms = is_paid(run).then(|| self.label.paid_ms.unwrap_or(now));
        warn(self.tell_file(run).and(self.folder.save(self.label, run)));
    }

    fn originals(&self) -> Option<Originals> {
        self.originals.clone()
    }

    fn count_unpaid(&mut self, rows: usize) {
        if rows > 0 && rows.is_multiple_of(PROGRESS_STEP) {
            eprintln!("{rows} payments are left.");
        }
    }
}

/// A file that is full, or another user's, must not hold up the key.
pub fn warn(written: Result<()>) {
    if let Err(error) = written {
        eprintln!("warning: what is known of a payment is not saved in every file: {error:#}");
    }
}
