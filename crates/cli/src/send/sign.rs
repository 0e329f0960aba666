//! Signing new payments, and the successors of lost ones.

use std::path::Path;

use anyhow::{Context, Result, ensure};
use kestrel_ledger::Address;

use super::{
    Payer, Plain, files,
    saved::{Row, Saved},
};

impl Payer {
    /// New payments, which are put in the file of `--once`. `None` if there is such a file already.
    pub(super) async fn sign_new(
        &mut self,
        rows: &[(Address, u64)],
        once: Option<&Path>,
    ) -> Result<Option<Saved>> {
        let saved = Saved { file: once.map(Into::into), ..self.sign(rows).await? };
        Ok(once.map_or(Ok(true), |file| files::create(file, &saved))?.then_some(saved))
    }

    async fn sign(&mut self, rows: &[(Address, u64)]) -> Result<Saved> {
        let mut rows = self.client.prepare_all(&self.key, rows).await?.into_iter().map(Row::new);
        let first = rows.next().context("there is no row to pay")?;
        let (next, Plain { nonces: plain, block, .. }) = (first.transfer.nonce, &self.plain);
        ensure!(self.nonce.is_none_or(|it| it == next), "the sender's next nonce is {next}");
        let checkpoint = Some(self.client.trust().checkpoint_at(first.unused_at));
        let no_successor_from = Some(if plain.end == next { plain.start } else { next });
        let (more, knows_successors) = (rows.collect(), true);
        Ok(Saved {
            first,
            more,
            checkpoint,
            no_successor_from,
            follows: block.filter(|_| plain.end == next),
            knows_successors,
            block: None,
            file: None,
        })
    }

    /// Puts successors in the place of the rows that have lost their nonces by `height`. Returns the
    /// sender's next nonce.
    pub(super) async fn sign_anew(&mut self, saved: &mut Saved, height: u64) -> Result<u64> {
        let free = self.next_nonce(height).await?;
        let chain = *self.client.trust().genesis().chain_id();
        let (mut new, mut nonce) = (saved.clone(), saved.last_nonce() + 1);
        // Their blocks may be gone. None is skipped behind a nonce whose successor's fate is unknown.
        let Plain { nonces: plain, height: last, block } = self.plain.clone();
        let can_skip = saved.knows_successors && plain.contains(&nonce);
        let (end, height) = if can_skip { (plain.end, last) } else { (0, height) };
        new.block = new.block.max(block.filter(|_| can_skip));
        let mut lost = new.unpaid();
        while let Some(row) = lost.pop_front() {
            row.sign_anew(&self.key, &chain, nonce, height);
            lost.extend((nonce < end).then_some(row));
            nonce += 1;
        }
        // Only those with free nonces can still be paid, so they are checked like new ones.
        let mut open = new.unpaid();
        let are_all_free = open[0].transfer.nonce >= free;
        open.retain(|row| row.transfer.nonce >= free);
        if !open.is_empty() {
            let rows = Vec::from_iter(open.iter().map(|it| (it.transfer.to, it.transfer.amount)));
            let Saved { first, checkpoint, .. } = self.sign(&rows).await?;
            if are_all_free && first.transfer.nonce == free {
                open.into_iter().for_each(|row| row.unused_at = first.unused_at);
                new.checkpoint = checkpoint;
            }
        }
        *saved = Saved { no_successor_from: None, follows: None, ..new };
        files::replace(saved).map(|()| free)
    }
}
