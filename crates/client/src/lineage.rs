//! Which block the chain has at an old height. A block's own certificate cannot tell, since an abandoned
//! block keeps that. So headers, which outlast their blocks, are followed down from a current one.

use std::{
    collections::BTreeMap,
    sync::atomic::{AtomicBool, Ordering::Relaxed},
    time::Duration,
};

use futures::{
    FutureExt,
    future::{select_ok, try_join_all},
};
use kestrel_ledger::Digest;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use crate::{ApiError, Client, Error, Headers, Nodes, Verified, VerifyError, insist};

/// After so long, a node that has shown a linked header is believed if it agrees about the wanted block, and
/// no other disagrees. A year's headers are 10 GB.
const LONGEST_PROOF: Duration = Duration::from_secs(2);
/// Each request is for twice as many as the last, until one is slow.
const FIRST_HEADERS: u64 = 4;
/// One URL may be several nodes, so its word is taken only if it holds in so many rounds of so many
/// requests. Those that are made at once have a connection each, among them the one that showed the head.
const WORDS: (usize, usize) = (4, 8);
/// Besides the head's, the lowest digests are kept, since payments are settled upwards.
const KEPT_DIGESTS: usize = 1 << 16;
const SLOW: Duration = Duration::from_secs(1);
const PAUSE: Duration = Duration::from_millis(250);

/// A height and a digest.
pub(crate) type Named = (u64, Digest);

/// The blocks from which a current one descends.
#[derive(Debug)]
pub struct Lineage {
    nodes: Nodes,
    head: Named,
    linked: Mutex<BTreeMap<u64, Digest>>,
    /// Later blocks then wait only for a denial.
    has_taken_word: AtomicBool,
}

impl Lineage {
    /// Begins at the block of an account's answer.
    pub fn of(head: &Verified, nodes: &Nodes) -> Self {
        let (nodes, head) = (nodes.clone(), (head.height, head.block));
        Self { nodes, head, linked: Mutex::default(), has_taken_word: AtomicBool::new(false) }
    }

    /// Whether it has the block with this height and digest, by the first node that can show it.
    /// Each is asked again until it has brought nothing new for so long.
    pub async fn has(&self, wanted: (u64, Digest), patience: Duration) -> Result<bool, Error> {
        self.linked.lock().retain(|height, _| *height >= wanted.0);
        let is_denied = &AtomicBool::new(false);
        let walk = |node| {
            let walk = Walk { lineage: self, node, wanted, count: FIRST_HEADERS, agrees: None };
            walk.run(is_denied, patience).boxed()
        };
        Ok(select_ok(Vec::from_iter(self.nodes.all().iter().map(walk))).await?.0)
    }

    /// Whether a node that shows a linked header agrees about the block, whatever the others say.
    pub(crate) async fn any_vouches(&self, wanted: Named) -> bool {
        let ask = |node| {
            let mut walk = Walk { lineage: self, node, wanted, count: FIRST_HEADERS, agrees: None };
            async move {
                let vouches = walk.step().await.is_ok() && walk.ask_for_word(WORDS).await;
                vouches.then_some(()).ok_or(())
            }
            .boxed()
        };
        let asked = Vec::from_iter(self.nodes.all().iter().map(ask));
        let (has_word, nearest) = (select_ok(asked).await.is_ok(), self.nearest(wanted.0));
        // The step may have ended the walk.
        nearest == wanted || (has_word && nearest.0 > wanted.0)
    }

    /// The lowest block from `height` up that is linked to the head, or else the head.
    pub(crate) fn nearest(&self, height: u64) -> Named {
        self.linked.lock().range(height..).next().map_or(self.head, |(at, digest)| (*at, *digest))
    }

    pub(crate) fn link(&self, (height, digest): Named) {
        let mut linked = self.linked.lock();
        linked.insert(height, digest);
        if linked.len() > KEPT_DIGESTS {
            linked.pop_last();
        }
    }
}

/// One node's part in showing the way.
struct Walk<'a> {
    lineage: &'a Lineage,
    node: &'a Client,
    wanted: Named,
    count: u64,
    /// Its mere word on the wanted block. It is asked for that once it has shown a linked header.
    agrees: Option<bool>,
}

impl Walk<'_> {
    async fn run(mut self, is_denied: &AtomicBool, patience: Duration) -> Result<bool, Error> {
        let Self { lineage, wanted, .. } = self;
        let wait = if lineage.has_taken_word.load(Relaxed) { PAUSE } else { LONGEST_PROOF };
        let (mut advanced, mut believes_from) = (Instant::now(), Instant::now() + wait);
        let mut has_shown = false;
        while lineage.nearest(wanted.0).0 > wanted.0 {
            if has_shown && Instant::now() >= believes_from && !is_denied.load(Relaxed) {
                if self.ask_for_word(WORDS).await && !is_denied.load(Relaxed) {
                    lineage.has_taken_word.store(true, Relaxed);
                    return Ok(true);
                }
                is_denied.fetch_or(self.agrees == Some(false), Relaxed);
                believes_from = Instant::now() + LONGEST_PROOF;
            }
            match self.step().await {
                Ok(()) => (advanced, has_shown) = (Instant::now(), true),
                Err(error) if error.is_retryable() && advanced.elapsed() < patience => {
                    // A refusal does not show that the link is slow.
                    if !matches!(error, Error::Api(_)) {
                        self.count = FIRST_HEADERS;
                    }
                    sleep(PAUSE).await;
                }
                Err(error) => return Err(error),
            }
            is_denied.fetch_or(self.agrees == Some(false), Relaxed);
        }
        Ok(lineage.nearest(wanted.0) == wanted)
    }

    async fn step(&mut self) -> Result<(), Error> {
        let (began, height) = (Instant::now(), self.wanted.0);
        let (top, mut digest) = self.lineage.nearest(height);
        if top == height {
            return Ok(());
        }
        let bottom = top.saturating_sub(self.count).max(height) + 1;
        // Another node behind the same URL may have the abandoned headers.
        let mut repeats = self.node.repeats();
        let mut headers = loop {
            let headers = insist(|| self.node.headers(top, bottom)).await?;
            if headers.first().is_some_and(|it| it.digest() == digest) || repeats.next().is_none() {
                break headers.into_iter();
            }
        };
        for linked in Headers::page(top, bottom).rev() {
            let header = headers.next().filter(|header| header.digest() == digest);
            digest = header.ok_or(VerifyError::Unlinked)?.parent;
            self.lineage.link((linked - 1, digest));
        }
        if began.elapsed() < SLOW {
            self.count = Headers::PAGE.min(2 * self.count);
        }
        if self.agrees.is_none() && self.lineage.nearest(height).0 > height {
            // The walk needs no word, and asks again after its next step.
            self.ask_for_word((1, 1)).await;
        }
        Ok(())
    }

    /// Whether it has agreed, and has neither disagreed nor refused.
    async fn ask_for_word(&mut self, (rounds, at_once): (usize, usize)) -> bool {
        let mut has_agreed = false;
        for round in 0..rounds {
            let Ok(words) =
                try_join_all((0..at_once).map(|it| self.word(round * at_once + it))).await
            else {
                return false;
            };
            if words.contains(&Some(false)) {
                return *self.agrees.insert(false);
            }
            has_agreed |= words.contains(&Some(true));
        }
        has_agreed && *self.agrees.insert(true)
    }

    /// `None` from a node whose chain ends below the wanted block. That is not the one which showed the head.
    async fn word(&self, nth: usize) -> Result<Option<bool>, Error> {
        let (height, digest) = self.wanted;
        match self.node.headers_by_path(height, height, nth).await {
            Err(Error::Api(ApiError { searched: Some(_), .. })) => Ok(None),
            headers => Ok(Some(headers?.iter().any(|header| header.digest() == digest))),
        }
    }
}
