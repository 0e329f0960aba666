//! Which block the chain has at an old height. A block's own certificate cannot tell, since an abandoned
//! block keeps that. So headers, which outlast their blocks, are followed down from a current one.

use std::{cell::Cell, time::Duration};

use futures::{
    FutureExt,
    future::{select_ok, try_join_all},
};
use kestrel_client::{Client, Error, Headers, VerifyError, insist};
use kestrel_ledger::Digest;
use tokio::time::{Instant, sleep};

/// After so long, a node that has the current header is believed if it agrees with what is saved, and
/// no other disagrees. A year's headers are 10 GB.
const LONGEST_PROOF: Duration = Duration::from_secs(2);
/// Each request is for twice as many as the last, until one is slow.
const FIRST_HEADERS: u64 = 4;
/// One URL may be several nodes, so its word is taken only if it holds in so many rounds of so many
/// requests. Those that are made at once have a connection each, among them the one that showed the head.
const WORDS: (usize, usize) = (4, 8);
const SLOW: Duration = Duration::from_secs(1);
const PAUSE: Duration = Duration::from_millis(250);

/// A height and a digest.
pub type Named = (u64, Digest);

/// Whether `head` descends from the block `wanted`, by the first of the `nodes` that can show it.
/// Each is asked again until it has brought nothing new for so long.
pub async fn leads_to(
    nodes: &[Client],
    head: Named,
    wanted: Named,
    patience: Duration,
) -> Result<bool, Error> {
    let (began, is_denied) = (Instant::now(), Cell::new(false));
    let walk = async |node| {
        let mut walk = Walk { node, known: head, wanted, count: FIRST_HEADERS, agrees: None };
        let (mut advanced, mut doubted) = (began, began);
        while walk.known.0 > wanted.0 {
            if walk.agrees == Some(true) && !is_denied.get() && doubted.elapsed() > LONGEST_PROOF {
                if walk.ask_for_word(WORDS).await.is_ok_and(|agrees| agrees && !is_denied.get()) {
                    return Ok(true);
                }
                doubted = Instant::now();
            }
            match walk.step().await {
                Ok(()) => advanced = Instant::now(),
                Err(error) if error.is_retryable() && advanced.elapsed() < patience => {
                    // A refusal does not show that the link is slow.
                    if !matches!(error, Error::Api(_)) {
                        walk.count = FIRST_HEADERS;
                    }
                    sleep(PAUSE).await;
                }
                Err(error) => return Err(error),
            }
            is_denied.set(is_denied.get() || walk.agrees == Some(false));
        }
        Ok(walk.known == wanted)
    };
    Ok(select_ok(nodes.iter().map(|node| walk(node).boxed_local())).await?.0)
}

/// How far one node has shown the way.
struct Walk<'a> {
    node: &'a Client,
    /// The lowest block that is linked to the head.
    known: Named,
    wanted: Named,
    count: u64,
    /// Its mere word on the wanted block. It is asked for that once it has shown the head.
    agrees: Option<bool>,
}

impl Walk<'_> {
    async fn step(&mut self) -> Result<(), Error> {
        let (began, top, height) = (Instant::now(), self.known.0, self.wanted.0);
        let bottom = top.saturating_sub(self.count).max(height) + 1;
        let mut headers = insist(|| self.node.headers(top, bottom)).await?.into_iter();
        for linked in Headers::page(top, bottom).rev() {
            let header = headers.next().filter(|header| header.digest() == self.known.1);
            self.known = (linked - 1, header.ok_or(VerifyError::Unlinked)?.parent);
        }
        if began.elapsed() < SLOW {
            self.count = Headers::PAGE.min(2 * self.count);
        }
        if self.agrees.is_none() && self.known.0 > height {
            // The walk needs no word, and asks again after its next step.
            let _ = self.ask_for_word((1, 1)).await;
        }
        Ok(())
    }

    async fn ask_for_word(&mut self, (rounds, at_once): (usize, usize)) -> Result<bool, Error> {
        let (height, digest) = self.wanted;
        for _ in 0..rounds {
            let words =
                try_join_all((0..at_once).map(|_| self.node.headers(height, height))).await?;
            if !words.iter().all(|word| word.iter().any(|header| header.digest() == digest)) {
                return Ok(*self.agrees.insert(false));
            }
        }
        Ok(*self.agrees.insert(true))
    }
}
