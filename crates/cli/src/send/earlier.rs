//! Seeing through the payments of the key's earlier commands, before a new one is signed.

use std::io::{self, Write};

use anyhow::{Context, Result, ensure};
use kestrel_ledger::Address;

use super::{
    Payer, Plain, files,
    record::{self, Entry, Heard, Stage},
    saved::Row,
    settle::{Scope, reach_set},
    verdict::{self},
};
use crate::AlreadySaid;

impl Payer {
    /// Settles the previous command's payments. Fails, once, if the outcome is not the one that its
    /// command reported, or cannot be proven. `rows` are about to be signed.
    pub(super) async fn clear(&mut self, rows: &[(Address, u64)]) -> Result<()> {
        let Some(mut last) = self.record.last().cloned() else { return Ok(()) };
        let height = match last.closed_at() {
            Some(height) => height,
            None => self.close(&mut last, rows).await?,
        };
        for entry in self.record.entries().to_vec().iter_mut().filter(|it| it.closed_at().is_some())
        {
            if entry.saved.file.is_some() {
                // A file that is another user's must not hold up the key.
                if files::tell_file(&entry.saved).is_ok() && entry.heard != Heard::Owner {
                    entry.heard = Heard::Owner;
                    self.record.save(entry)?;
                }
            } else if entry.heard == Heard::Nobody && entry.saved.pays(rows) {
                // This may be its command run again, after another has settled it.
                self.tell(entry, Stage::Signed, true)?;
            }
        }
        let reached = reach_set(&mut self.client, &last.saved).await;
        reached.context("cannot go on from the key's last payment")?;
        // A node that is behind would name a nonce that is used.
        self.next_nonce(height).await?;
        let last = last.saved;
        if let Some(from) = last.no_successor_from.filter(|_| last.rows().all(Row::is_paid)) {
            self.plain = Plain { nonces: from..last.last_nonce() + 1, height, block: last.block };
        }
        Ok(())
    }

    /// Returns a height by which the nonces were used.
    async fn close(&mut self, last: &mut Entry, rows: &[(Address, u64)]) -> Result<u64> {
        let saved = &mut last.saved;
        let settled = async {
            reach_set(&mut self.client, saved).await?;
            // Asked first, since nobody has looked for the block of a nonce that is used only after a failure.
            let scope = Scope { deferrable: Some(self.next_nonce(0).await?), ..Scope::OWN };
            self.admit(saved).await?;
            self.settle(saved, scope).await?;
            match saved.outcome() {
                Some(outcome) => Ok(outcome.height),
                // The client has seen the nonces used, and its heights never go back.
                None => anyhow::Ok(self.client.account(&self.key.address()).await?.height),
            }
        };
        let settled = settled.await;
        let is_told = last.saved.file.is_some() && files::tell_file(&last.saved).is_ok();
        let height = settled.with_context(|| verdict::still_open(&last.saved))?;
        let left_at = last.stage;
        last.stage = last.saved.outcome().map_or(Stage::Unproven(height), Stage::Settled);
        last.heard = if is_told { Heard::Owner } else { Heard::Nobody };
        match last.saved.file {
            // Its own command can still find out.
            Some(_) => self.record.save(last)?,
            None => self.tell(last, left_at, last.saved.pays(rows))?,
        }
        Ok(height)
    }

    /// Records a payment without a file, which its command had left at another stage. If that is news,
    /// it ends this command.
    fn tell(&mut self, entry: &mut Entry, left_at: Stage, is_equal: bool) -> Result<()> {
        let copy = format!("nonce-{}", entry.saved.last_nonce());
        let copy = self.record.path.with_added_extension(copy);
        if entry.saved.outcome().is_none() {
            record::write(&copy, entry, &[])?;
        }
        let news = verdict::news(entry, left_at, is_equal, &copy);
        // Said first, since it is not said again once it is recorded.
        if let Some(news) = &news {
            io::stderr().write_all(format!("error: {news}\n").as_bytes())?;
        }
        if is_equal || left_at == Stage::Accepted {
            entry.heard = Heard::Others;
        }
        let recorded = self.record.save(entry);
        ensure!(news.is_none() || recorded.is_err(), AlreadySaid);
        recorded
    }
}
