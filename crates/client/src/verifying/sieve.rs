//! Keeps abandoned blocks out of those that are read, although they are certified.
//!
//! Old blocks must be readable on a halted chain, and beside liars. So a block is refused only on proof
//! that the chain has gone on without it, and the time for that proof is limited.

use std::{
    sync::atomic::{AtomicU8, Ordering::Relaxed},
    time::Duration,
};

use futures::{FutureExt, future::select_ok};
use kestrel_ledger::{Address, Block, Digest, Header, unix_ms};
use parking_lot::Mutex;
use tokio::time::{Instant, timeout};

use super::VerifyingClient;
use crate::{
    AccountQuery, AccountsAnswer, Client, Error, Headers, Lineage, Verified, VerifyError, insist,
    lineage::Named, params::STALE_ANSWER_SECONDS, verify::accounts_by_own_set,
};

/// No chain is restored in so short a time.
const FRESH: Duration = Duration::from_secs(5);
/// Each URL is asked for so many accounts at once, since a balancer may choose its node by the path. They differ
/// in the last digit alone, so that haproxy's hashes of them are in a row.
const PATHS: u8 = 4;
const HEAD_TIMEOUT: Duration = Duration::from_secs(3);
const PROOF_TIMEOUT: Duration = Duration::from_secs(10);
/// For so long a current block is used, or the lack of one is put up with.
const KEPT: Duration = Duration::from_secs(60);

#[derive(Debug, Default)]
pub(crate) struct Sieve {
    /// When the current block was sought, and when the chain was last seen to have it.
    sought: Option<(Instant, Instant)>,
    current: Option<(Named, Lineage)>,
    /// What was refused since a block was last given.
    refused: Vec<Digest>,
}

impl Sieve {
    pub async fn read(
        &mut self,
        client: &mut VerifyingClient,
        height: u64,
    ) -> Result<Block, Error> {
        if !self.refused.is_empty() {
            // No other block has come, and the refusal may rest on a liar's word.
            self.sought = None;
        }
        let (mut block, mut wary) = (client.linked_block(height).await?, None);
        while self.is_abandoned(client, block.header()).await {
            let wary = wary.get_or_insert_with(|| client.clone());
            wary.rule_out(block.digest());
            self.refused.retain(|it| *it != block.digest());
            self.refused.push(block.digest());
            block = wary.linked_block(height).await?;
        }
        self.refused.clear();
        Ok(block)
    }

    async fn is_abandoned(&mut self, client: &VerifyingClient, header: &Header) -> bool {
        let is_kept = self.sought.is_some_and(|it| it.0.elapsed() < KEPT)
            && self.current.as_ref().is_none_or(|((height, _), _)| *height >= header.height);
        let is_seen = self.sought.is_some_and(|it| it.1.elapsed() < FRESH);
        if is_kept && (is_seen || self.current.is_none()) {
            if !self.lacks(client, header).await {
                return false;
            }
        } else if unix_ms().abs_diff(header.timestamp) < FRESH.as_millis() as u64 {
            return false;
        }
        self.seek(client, is_kept).await;
        self.lacks(client, header).await
    }

    /// Takes a new current block. The old one may have been abandoned, and stays only if that descends from it.
    async fn seek(&mut self, client: &VerifyingClient, may_keep: bool) {
        let head = client.current_head().await;
        let new = head.map(|it| ((it.height, it.block), Lineage::of(&it, &client.nodes)));
        if may_keep
            && let (Some((old, _)), Some((head, lineage))) = (&self.current, &new)
            && head.0 >= old.0
            && let Ok(Ok(true)) = timeout(HEAD_TIMEOUT, lineage.has(*old, HEAD_TIMEOUT)).await
        {
            self.sought = self.sought.map(|it| (it.0, Instant::now()));
        } else {
            (self.current, self.sought) = (new, Some((Instant::now(), Instant::now())));
        }
    }

    /// Whether the current block is shown not to descend from `header`. A refusal stands until a current node has it.
    async fn lacks(&mut self, client: &VerifyingClient, header: &Header) -> bool {
        let reached = self.current.as_ref().filter(|((height, _), _)| *height >= header.height);
        let named = (header.height, header.digest());
        let was_refused = self.refused.contains(&named.1);
        let Some((_, lineage)) = reached else { return was_refused };
        let check = async {
            // If the nodes' word must be taken, one for the page's last block serves all of it.
            let top = header.height | (Headers::PAGE - 1);
            if lineage.nearest(header.height).0 > top + Headers::PAGE {
                let ask = |node: Client| async move {
                    node.headers(top, top).await?.pop().ok_or(VerifyError::Unlinked.into())
                };
                let last = (top, client.nodes.ask(HEAD_TIMEOUT, ask).await?.digest());
                if lineage.has(last, HEAD_TIMEOUT).await? {
                    lineage.link(last);
                }
            }
            lineage.has(named, HEAD_TIMEOUT).await
        };
        let stands = timeout(PROOF_TIMEOUT, check).await.ok().and_then(Result::ok);
        if let Some(stands) = stands {
            return !stands;
        }
        // A liar's denial can force a walk that is too long, so another node's word will do.
        let lacks =
            was_refused && timeout(PROOF_TIMEOUT, lineage.any_vouches(named)).await != Ok(true);
        self.current = None;
        lacks
    }
}

impl VerifyingClient {
    /// Like [`Self::linked_block`], but passes over a block that the operators are shown to have abandoned.
    pub async fn standing_block(&mut self, height: u64) -> Result<Block, Error> {
        Sieve::default().read(self, height).await
    }

    /// The first answer of about now. It may be lower than an abandoned block that was read.
    ///
    /// If the newest set gives none, a handover may have been abandoned, so one of an earlier set will do.
    /// That can only keep blocks out.
    async fn current_head(&self) -> Option<Verified> {
        let (rival, mut asked) = (&Mutex::new(None), Vec::new());
        let ask = |node, path| self.clone().current_head_from(node, path, rival).boxed();
        for node in self.nodes.all() {
            asked.extend((0..PATHS).map(|path| ask(node, path)));
        }
        let head = timeout(HEAD_TIMEOUT, select_ok(asked)).await.ok().and_then(Result::ok);
        head.map(|it| it.0).or(*rival.lock())
    }

    async fn current_head_from(
        mut self,
        node: &Client,
        path: u8,
        rival: &Mutex<Option<Verified>>,
    ) -> Result<Verified, Error> {
        let query = AccountQuery { proof: true, ..Default::default() };
        let next = AtomicU8::new(path);
        let ask = || async {
            let mut anyone = Address([0; 32]);
            anyone.0[31] = next.fetch_add(PATHS, Relaxed);
            Ok((anyone, AccountsAnswer::from(node.account(&anyone, query).await?)))
        };
        let (anyone, answer) = insist(ask).await?;
        let head = self.head_of(node, anyone, &answer).await;
        let first = self.trust.checkpoint_at(0);
        if matches!(head, Err(Error::Verify(_)))
            && first.set != *self.trust.latest()
            && let Ok(mut anew) = Self::pinned(node.clone(), self.trust.genesis(), &first)
            && let Ok(head) = anew.head_of(node, anyone, &answer).await
        {
            *rival.lock() = Some(head);
        }
        head
    }

    async fn head_of(
        &mut self,
        node: &Client,
        anyone: Address,
        answer: &AccountsAnswer,
    ) -> Result<Verified, Error> {
        let head =
            self.verify(node, |trust| accounts_by_own_set(trust, &[anyone], answer)).await?[0];
        let (height, least, seconds) = (head.height, self.set_begins(), head.seconds_from_now());
        if seconds >= STALE_ANSWER_SECONDS {
            return Err(Error::Old { seconds });
        }
        (height >= least).then_some(head).ok_or(VerifyError::TooOld { height, least }.into())
    }
}
