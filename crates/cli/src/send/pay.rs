//! The steps of this command's own payments: recorded, named to the caller, sent, settled, reported.

use std::{
    io::{self, Write},
    time::Duration,
};

use anyhow::{Context, Result, anyhow, bail, ensure};
use kestrel_client::{Client, Settlement};
use kestrel_ledger::TransferId;

use super::{
    Payer, files,
    record::{Entry, Heard, Stage},
    saved::Saved,
    settle::{Scope, reach_set},
    verdict::{Disputed, UNPROVEN, Verdict, follow_up},
};

impl Payer {
    /// The payment with this ticket, or id. Of several with one id, each is answered for once.
    pub(super) fn find(&self, name: TransferId) -> Result<Entry> {
        let entries = || self.record.entries().iter();
        let rank = |it: &&Entry| {
            let is_waited_for = it.heard != Heard::Owner || it.closed_at().is_none();
            (it.saved.file.is_none(), is_waited_for, it.stage != Stage::Unsent)
        };
        let by_id = || entries().filter(|it| it.saved.first.transfer.id() == name).max_by_key(rank);
        let found = entries().find(|it| it.saved.ticket() == name).or_else(by_id);
        Ok(found.ok_or_else(Verdict::unknown)?.clone())
    }

    /// Sees through what `name` has found, and signs nothing.
    pub(super) async fn resume(&mut self, own: &mut Entry, name: TransferId) -> Result<()> {
        let (nonce, saved) = (own.saved.last_nonce(), &own.saved);
        let is_overtaken = self.record.last().is_some_and(|it| it.saved.last_nonce() >= nonce);
        if own.stage == Stage::Unsent && is_overtaken {
            let twin = self.record.paid_twin(saved).filter(|_| name != saved.ticket());
            bail!(Verdict::overtaken(twin.and_then(|it| it.saved.first.outcome())));
        }
        if own.may_be_reported && name != saved.ticket() && self.record.has_waiting_twin(saved) {
            bail!(Verdict::needs_ticket());
        }
        self.take_up(own).await?;
        self.begin(own)?;
        let outcome = self.finish(own, 0).await?;
        ensure!(outcome.paid, "another transfer has taken a nonce");
        Ok(())
    }

    /// Checks payments that an earlier run has saved against the chain as it is now.
    pub(super) async fn take_up(&mut self, own: &mut Entry) -> Result<()> {
        reach_set(&mut self.client, &own.saved).await?;
        for entry in self.record.entries().iter().filter(|it| it.stage != Stage::Withdrawn) {
            own.saved.learn(&entry.saved);
        }
        if let Some((height, digest)) = own.saved.block {
            self.next_nonce(height).await?;
            let ask = |node: Client| async move { node.headers(height, height).await };
            let headers = self.client.nodes().ask(Duration::ZERO, ask).await.unwrap_or_default();
            ensure!(headers.iter().all(|it| it.digest() == digest), Disputed::Block(height));
        }
        if own.saved.outcome().is_some() {
            return Ok(());
        }
        let admitted = self.admit(&mut own.saved).await;
        if admitted.is_err() {
            inform(files::tell_file(&own.saved));
        }
        admitted
    }

    pub(super) async fn hand_over(&mut self, own: &mut Entry) -> Result<()> {
        self.begin(own)?;
        self.client.submit(&own.saved.first.payment()).await?;
        eprintln!("Accepted, and not paid yet. {} waits until it is.", follow_up(&own.saved));
        (own.stage, own.heard) = (Stage::Accepted, Heard::Others);
        self.record.save(own)
    }

    pub(super) async fn pay(&mut self, own: &mut Entry) -> Result<()> {
        let mut used = 0;
        loop {
            self.begin(own)?;
            let (outcome, saved) = (self.finish(own, used).await?, &mut own.saved);
            if outcome.paid {
                return Ok(());
            }
            ensure!(saved.file.is_some(), "another transfer has taken its nonce");
            if outcome.has_same_id && !saved.knows_successors {
                bail!(Verdict::maybe_succeeded(saved, outcome));
            }
            let anew = self.sign_anew(saved, outcome.height).await;
            used =
                anew.context("another transfer took a nonce, and it could not be signed anew")?;
            own.stage = Stage::Named;
        }
    }

    /// Names the payments to the caller, and records them so that the next command would send them.
    fn begin(&mut self, own: &mut Entry) -> Result<()> {
        let before = own.stage;
        if own.saved.file.is_some() {
            if own.saved.outcome().is_none() {
                own.stage = Stage::Named;
                self.record.save(own)?;
            }
            // With that id, `--resume` would give the other payment's receipt.
            let is_plain = self.record.paid_twin(&own.saved).is_none();
            return if is_plain { self.show(&own.saved) } else { Ok(()) };
        }
        if !matches!(before, Stage::Unsent | Stage::Withdrawn) {
            return self.show(&own.saved);
        }
        // A caller that has seen no ticket pays anew, and one that has seen it asks the record.
        self.record.save(own)?;
        self.show(&own.saved)?;
        (own.stage, own.heard, own.is_shown) = (Stage::Signed, Heard::Nobody, true);
        let recorded = self.record.save(own);
        // A save can fail after the file has changed.
        if recorded.is_err() && !self.record.may_send(&own.saved) {
            own.stage = before;
        }
        recorded
    }

    /// Settles the payments, and saves what is proven of them. Rows are signed anew only below `used`.
    async fn finish(&mut self, own: &mut Entry, used: u64) -> Result<Settlement> {
        let (shown, saved) = (own.saved.first.transfer, &mut own.saved);
        let settled = self.settle(saved, Scope { used, ..Scope::OWN }).await;
        if saved.file.is_some() {
            own.heard =
                inform(if used > 0 { files::replace(saved) } else { files::tell_file(saved) });
        }
        let Some(outcome) = saved.outcome() else {
            if saved.file.is_some() && own.heard == Heard::Nobody {
                inform(self.record.save(own));
            }
            settled?;
            bail!(UNPROVEN);
        };
        if outcome.paid {
            if shown != saved.first.transfer {
                self.show(saved)?;
            }
            if saved.file.is_none() && self.record.has_waiting_twin(saved) {
                own.may_be_reported = true;
                self.record.save(own)?;
            }
            // Said first, since the record forgets a payment that was reported.
            self.say(&format!("final at {}\n", outcome.height))?;
        }
        if own.saved.file.is_none() {
            own.heard = if outcome.paid { Heard::Owner } else { Heard::Others };
        }
        own.stage = Stage::Settled(outcome);
        self.record.save(own).map(|()| outcome)
    }

    fn show(&self, saved: &Saved) -> Result<()> {
        let (transfer, fees) = (saved.first.transfer, self.client.trust().genesis().fees());
        let fees = if fees.is_zero() { String::new() } else { format!("fees     {fees}\n") };
        let ticket = match saved.file {
            Some(_) => String::new(),
            None => format!("ticket   {}\n", saved.ticket()),
        };
        self.say(&format!(
            "transfer {}\nnonce    {}\n{fees}{ticket}",
            transfer.id(),
            transfer.nonce
        ))
    }

    /// In one write, so that a kill leaves all of the lines or none.
    fn say(&self, lines: &str) -> Result<()> {
        let said = if self.is_quiet { Ok(()) } else { io::stdout().write_all(lines.as_bytes()) };
        // Only the error's text is kept, because `main` is silent about a broken pipe.
        said.map_err(|error| anyhow!("cannot print: {error}"))
    }
}

/// Warns if an outcome could not be written. The record then keeps it until the file can be told.
pub fn inform(written: Result<()>) -> Heard {
    let Err(error) = written else { return Heard::Owner };
    eprintln!(
        "warning: an outcome is not saved in every file, so keep the key's record: {error:#}"
    );
    Heard::Nobody
}
