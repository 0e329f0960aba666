//! The poll rule: nothing is called final unless the chain was seen to be alive within the last minute.
//!
//! After a disaster, a new chain goes on from a backup's state. The old chain's later blocks keep their
//! certificates, but count for nothing. Its validators no longer sign for it, so it passes no poll.

use std::{
    collections::VecDeque,
    time::{Duration, Instant},
};

use kestrel_ledger::{Block, Digest, Poll, PollError, Transfer};
use kestrel_work::clock;

use super::{NEWEST, VerifyingClient};
use crate::{ApiError, Client, Error, ErrorKind, VerifyError};

/// For how long a poll counts, from the drawing of its nonce.
const COUNTS_FOR: Duration = Duration::from_secs(60);
/// So many of the transfers that were just signed are remembered. Forgetting one costs a poll.
const KEPT_TRANSFERS: usize = 16;

/// What shows that the chain is alive. All times are on the [`clock`] that counts suspension.
#[derive(Debug, Default)]
pub(super) struct Liveness {
    /// A quorum has signed something since then.
    since: Option<Instant>,
    /// Transfers that no block could hold before that time, oldest first.
    signed: VecDeque<(Transfer, Instant)>,
}

impl Liveness {
    fn is_recent(&self, now: Instant) -> bool {
        self.since.is_some_and(|since| now < since + COUNTS_FOR)
    }

    fn note_signed(&mut self, transfer: Transfer, now: Instant) {
        if self.signed.len() == KEPT_TRANSFERS {
            self.signed.pop_front();
        }
        self.signed.push_back((transfer, now));
    }

    /// Takes a verified block.
    pub fn note_block(&mut self, block: &Block) {
        let is_held = |it: &&(Transfer, Instant)| block.records().contains(&it.0);
        self.since = self.since.max(self.signed.iter().rfind(is_held).map(|it| it.1));
        self.signed.retain(|it| Some(it.1) > self.since);
    }
}

/// A nonce that no poll can have been taken on before it was drawn.
#[derive(Clone, Copy)]
pub(super) struct Drawn {
    pub nonce: Digest,
    at: Instant,
}

impl Drawn {
    pub fn now() -> Self {
        Self { at: clock::now(), nonce: Poll::new_nonce() }
    }
}

impl VerifyingClient {
    // It lets a client read the blocks of a chain that has halted or ended. The gain was not measured. It is
    // off because an ended chain's last blocks may have been left out of the chain that continues it. Turn it on
    // to look into an outage, or for old blocks whose hashes you check. See journal/clients/poll-rule.md.
    /// Gives blocks, receipts and accounts at a named height without [a recent poll](Self::ensure_polled).
    pub fn accept_stale(self) -> Self {
        Self { accepts_stale: true, ..self }
    }

    /// Whether it [does so](Self::accept_stale).
    pub fn accepts_stale(&self) -> bool {
        self.accepts_stale
    }

    /// Succeeds once this client or a clone has verified a poll that is under a minute old, and takes one if
    /// need be. Call it before you act on a saved outcome. The calls that give blocks or receipts do so.
    pub async fn ensure_polled(&mut self) -> Result<(), Error> {
        while !self.accepts_stale && !self.liveness.lock().is_recent(clock::now()) {
            self.poll().await?;
        }
        Ok(())
    }

    /// Applies the poll rule to what was verified just now. False if that must be read again, since the poll
    /// has shown a newer validator set, and its signers may have retired.
    pub(crate) async fn stands_after_poll(&mut self) -> Result<bool, Error> {
        let set = self.set_begins();
        self.ensure_polled().await?;
        Ok(set == self.set_begins())
    }

    /// Takes note of a transfer that was signed just now with a [unique](kestrel_ledger::AccountKey::unique_transfer)
    /// signature. A block that holds it was certified since, and so counts as a poll.
    pub fn just_signed(&self, transfer: &Transfer) {
        self.liveness.lock().note_signed(*transfer, clock::now());
    }

    /// Takes a poll, and gives the height above which its quorum knew of nothing final. That is an upper
    /// bound: no block is fetched, so a lying validator can raise it. `None` if the client accepts stale answers.
    pub async fn poll(&mut self) -> Result<Option<u64>, Error> {
        if self.accepts_stale {
            return Ok(None);
        }
        let mut call = self.nodes.call(self.retry_timeout);
        loop {
            let node = self.next_node(&mut call, NEWEST).await?;
            // Every poll takes a while, so a success says nothing about the node's speed.
            let error = match self.poll_from(&node).await {
                Ok(height) => return Ok(Some(height)),
                Err(error) => error,
            };
            match call.conclude(Err(error)) {
                Some(Err(error)) if error.kind() == ErrorKind::Unavailable => {
                    return Err(Error::Unpolled(error.into()));
                }
                Some(result) => return result,
                None => {}
            }
        }
    }

    async fn poll_from(&mut self, node: &Client) -> Result<u64, Error> {
        let drawn = Drawn::now();
        let poll = node.poll(drawn.nonce).await?;
        let mut verdict = self.check_poll(&poll, drawn, poll.height());
        if verdict.as_ref().is_err_and(Error::is_retryable) {
            // It may be of a set that this client has yet to learn.
            self.sets_from(node).await?;
            verdict = self.check_poll(&poll, drawn, poll.height());
        }
        self.unless_on_other_chain(node, verdict).await.map(|()| poll.height())
    }

    pub(super) fn check_poll(&self, poll: &Poll, drawn: Drawn, height: u64) -> Result<(), Error> {
        poll.verify(&self.trust, drawn.nonce, height).map_err(|error| match error {
            PollError::TooFew => Error::from(ApiError::not_yet(error)),
            _ => VerifyError::from(error).into(),
        })?;
        let mut liveness = self.liveness.lock();
        liveness.since = liveness.since.max(Some(drawn.at));
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use kestrel_ledger::{
        Address,
        testing::{Committee, account_key},
    };
    use kestrel_trie::Hash;

    use super::*;

    #[test]
    fn a_block_counts_for_a_minute_from_the_signing_of_its_very_transfer() {
        let mut chain = Committee::new(4, 8, Hash::EMPTY);
        let id = *chain.genesis().chain_id();
        let [own, equal] =
            [(); 2].map(|()| account_key(0).unique_transfer(&id, Address([7; 32]), 1, 0));
        let (mut liveness, signed) = (Liveness::default(), Instant::now());
        liveness.note_signed(own, signed);
        for (transfer, counts) in [(equal, false), (own, true)] {
            liveness.note_block(&chain.extend(Hash::EMPTY, vec![transfer], Vec::new()).block);
            assert_eq!(liveness.is_recent(signed + COUNTS_FOR / 2), counts);
        }
        assert!(!liveness.is_recent(signed + COUNTS_FOR));
    }
}
