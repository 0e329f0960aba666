//! Moving the *record* of `728ee5cb` and earlier releases into the folder. That was one file, with the key's
//! last payment and up to 256 that no command had reported.

use std::{fs, path::Path};

use anyhow::{Context, Result, ensure};
use kestrel_client::{Run, Settlement};
use kestrel_ledger::Address;
use serde::Deserialize;

use super::{Folder, Label, files, is_paid, ticket};

#[derive(Clone, Copy, PartialEq, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Stage {
    /// It has not left this machine.
    Unsent,
    Signed,
    Named,
    /// Its command did not wait for a block.
    Accepted,
    Settled(Settlement),
    Unproven(u64),
    /// The chain has abandoned its block.
    Withdrawn,
}

#[derive(Deserialize)]
struct Stored {
    payment: Run,
    stage: Stage,
    once: Option<String>,
    /// `385e602` kept the validator set here.
    notes: Option<Run>,
    #[serde(default)]
    earlier: Vec<Self>,
}

impl Stored {
    fn holds_nonce(&self) -> bool {
        !matches!(self.stage, Stage::Unsent | Stage::Withdrawn)
    }
}

/// Oldest first.
fn read(path: &Path) -> Result<Vec<Stored>> {
    let Some(mut last) = files::read::<Stored>(path)? else { return Ok(Vec::new()) };
    Ok(std::mem::take(&mut last.earlier).into_iter().chain([last]).collect())
}

impl Folder {
    /// Does nothing if there is no record. It can be killed and run again.
    pub fn take_in_record(&self, key: &Address) -> Result<()> {
        let mut all = read(&self.record)?;
        let Some(last) = all.last() else { return Ok(()) };
        let (from, path) = (last.payment.first.transfer.from, self.record.display());
        ensure!(from == *key, "{path} holds another key's payment");
        self.chain_of(&last.payment)?;
        self.vouch_for_names()?;
        let last = last.holds_nonce().then(|| (ticket(&last.payment), last.payment.last_nonce()));
        // `441817a2` wrote a record with its own payment alone, and left this copy of the others.
        let spare = self.record.with_added_extension("tickets");
        for stored in read(&spare)?.into_iter().filter(|it| it.payment.first.transfer.from == from)
        {
            if all.iter().all(|it| ticket(&it.payment) != ticket(&stored.payment)) {
                all.insert(0, stored);
            }
        }
        let written_ms = files::written_ms(&self.record);
        for stored in all {
            let (mut label, mut run) = convert(stored, last.map(|it| it.1));
            if let Some(held) = self.place(&mut label, &run)? {
                run.merge(held.payment, &self.genesis);
                label = held.label;
            }
            label.paid_ms = label.paid_ms.or(written_ms.filter(|_| is_paid(&run)));
            self.save(&label, &run)?;
            if last.is_some_and(|it| it.0 == ticket(&run)) && self.is_after_the_last(&run)? {
                self.set_last(&label, &run)?;
            }
        }
        let _ = fs::remove_file(spare);
        fs::remove_file(&self.record).with_context(|| format!("cannot remove {path}"))
    }

    /// An earlier release may have paid with this key since the folder was made, or before.
    fn is_after_the_last(&self, run: &Run) -> Result<bool> {
        let last = self.last()?.map(|it| self.read(&it.place)).transpose()?.flatten();
        Ok(last.is_none_or(|it| it.payment.last_nonce() <= run.last_nonce()))
    }
}

/// `sent` is the highest nonce that the record's commands have sent.
fn convert(Stored { payment, stage, once, notes, .. }: Stored, sent: Option<u64>) -> (Label, Run) {
    let mut run = files::with_notes(payment, notes);
    match stage {
        Stage::Settled(outcome) if run.first.outcome().is_none() => {
            run.first.set_outcome(Some(outcome))
        }
        Stage::Unsent if sent >= Some(run.last_nonce()) => {
            run.first.set_outcome(Some(Settlement { paid: false, height: 0, has_same_id: false }));
        }
        Stage::Withdrawn => run.forget_outcomes(),
        _ => {}
    }
    run.stays_lost = once.is_none();
    let label = Label {
        name: once.clone().unwrap_or_else(|| ticket(&run).to_string()),
        is_named: once.is_some(),
        is_payroll: run.rows().count() > 1,
        file: once.and_then(|it| std::path::absolute(it).ok()),
        is_unheard: stage == Stage::Accepted,
        ..Label::default()
    };
    (label, run)
}
