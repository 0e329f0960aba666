//! Holds a record against the promises of safety.

mod ledger;
#[cfg(test)]
mod tests;

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

pub use self::ledger::Ledger;
use crate::record::{Breach, Hash, Loss, Record, Seen, Step, Vote};

/// For how long a height may have been overtaken when a node answers from it, or says `ready` at it.
const FRESH_FOR: Duration = Duration::from_millis(5500);
const READY_FOR: Duration = Duration::from_millis(7500);
/// Where a header has its parent's digest and its state root. Its height comes first, and its timestamp between.
const PARENT_AT: usize = 8;
const ROOT_AT: usize = 48;
const HEADER_TAG: &[u8] = b"kestrel/header/v1";

/// The first breach of each promise. No set of the run has a larger quorum than `quorum`.
pub fn judge(record: &Record, genesis: Ledger, quorum: usize) -> Vec<Breach> {
    let mut judge = Judge { record, quorum, breaches: Vec::new() };
    judge.agreement();
    judge.replay(genesis);
    judge.votes();
    judge.freshness();
    let mut named = BTreeSet::new();
    let all = judge.breaches.into_iter().chain(record.breaches.clone());
    all.filter(|breach| named.insert(breach.promise)).collect()
}

/// Whether `bytes` hold a header with this height and root.
pub fn holds_header(bytes: &[u8], height: u64, root: Hash) -> bool {
    let mut starts =
        memchr::memmem::rfind_iter(bytes, &root.0).filter_map(|at| at.checked_sub(ROOT_AT));
    starts.any(|start| bytes[start..].starts_with(&height.to_be_bytes()))
}

struct Judge<'a> {
    record: &'a Record,
    quorum: usize,
    breaches: Vec<Breach>,
}

impl Judge<'_> {
    fn require(&mut self, holds: bool, promise: &'static str, evidence: impl Fn() -> String) {
        self.breaches.extend((!holds).then(|| Breach { promise, evidence: evidence() }));
    }

    fn digest(&self, height: u64) -> Option<Hash> {
        self.record.blocks.get(&height).map(|block| Hash::of(&[HEADER_TAG, &block.header]))
    }

    /// All that was called final at one height is one block.
    fn agreement(&mut self) {
        let (mut roots, mut digests) = (BTreeMap::new(), BTreeMap::new());
        for seen @ Seen { what, .. } in &self.record.finals {
            let has_root = *roots.entry(what.height).or_insert(what.state_root) == what.state_root;
            let has_digest = what.block.is_none_or(|block| {
                *digests.entry(what.height).or_insert(self.digest(what.height).unwrap_or(block))
                    == block
            });
            self.require(has_root && has_digest, "one-chain", || format!("a fork at {seen:?}"));
        }
    }

    fn replay(&mut self, mut ledger: Ledger) {
        self.claims_about(0, &mut ledger);
        for (&height, block) in &self.record.blocks {
            let has = |at: usize, field: &[u8]| block.header[at..].starts_with(field);
            let follows = has(0, &height.to_be_bytes())
                && self.digest(height - 1).is_none_or(|parent| has(PARENT_AT, &parent.0));
            self.require(follows, "one-chain", || {
                format!("block {height} is not its parent's child")
            });
            let stamped = (height, &block.header[ROOT_AT - 8..ROOT_AT]);
            if let Err(flaw) = ledger.execute(stamped, &block.transfers, &self.record.sent) {
                self.require(false, "valid-blocks", || format!("block {height} has {flaw}"));
            }
            let is_right = has(ROOT_AT, &ledger.root().0);
            self.require(is_right, "own-root", || format!("block {height} has a wrong root"));
            self.claims_about(height, &mut ledger);
        }
    }

    fn claims_about(&mut self, height: u64, ledger: &mut Ledger) {
        for seen in self.record.finals.iter().filter(|it| it.what.height == height) {
            let is_right = seen.what.state_root == ledger.root();
            self.require(is_right, "final-height", || format!("a wrong root in {seen:?}"));
        }
        for seen in self.record.answers.iter().filter(|it| it.what.height == height) {
            let right = ledger.account(seen.what.address);
            self.require(seen.what.account == right, "right-answer", || {
                format!("{seen:?} for {right:?}")
            });
        }
    }

    fn votes(&mut self) {
        let mut views = BTreeMap::<_, Vec<_>>::new();
        for vote in &self.record.votes {
            views.entry((vote.what.epoch, vote.what.view)).or_default().push(vote);
        }
        for votes in views.values() {
            let finalizes = votes.iter().filter(|vote| vote.what.step == Step::Finalize);
            let is_final =
                BTreeSet::from_iter(finalizes.clone().map(|it| it.node)).len() >= self.quorum;
            for vote in finalizes.filter(|_| is_final) {
                let kept = vote.what.height.and_then(|height| self.digest(height));
                let is_kept = kept.is_none() || kept == vote.what.block;
                self.require(is_kept, "saved", || {
                    format!("the chain lacks what a quorum finalized: {vote:?}")
                });
            }
            for (index, later) in votes.iter().enumerate() {
                for earlier in votes[..index].iter().filter(|it| it.node == later.node) {
                    let may_follow = self.may_follow(earlier, later, is_final);
                    self.require(may_follow, "no-double-vote", || {
                        format!("{earlier:?}, then {later:?}")
                    });
                }
            }
        }
    }

    /// Whether one validator may sign both in one view.
    fn may_follow(&self, earlier: &Seen<Vote>, later: &Seen<Vote>, is_final: bool) -> bool {
        let is_between = |loss: &Seen<Loss>| (earlier.time..later.time).contains(&loss.time);
        match (earlier.what.step, later.what.step) {
            (Step::Nullify, Step::Finalize) => false,
            (Step::Finalize, Step::Nullify) => {
                !is_final && self.record.losses_of(later.node).any(is_between)
            }
            (Step::Notarize, Step::Notarize) | (Step::Finalize, Step::Finalize) => {
                earlier.what.block == later.what.block
            }
            _ => true,
        }
    }

    fn freshness(&mut self) {
        let Record { finals, current_heights, ready_heights, losses, votes, .. } = self.record;
        let is_old = |height, time: Duration, limit| {
            finals
                .iter()
                .find(|it| it.what.height > height)
                .is_some_and(|it| it.time + limit < time)
        };
        for (promise, heights, limit) in
            [("fresh", current_heights, FRESH_FOR), ("true-ready", ready_heights, READY_FOR)]
        {
            for seen in heights {
                self.require(!is_old(seen.what, seen.time, limit), promise, || {
                    format!("an old height in {seen:?}")
                });
            }
        }
        for loss in losses.iter().filter(|it| it.what == Loss::Disk) {
            for vote in votes.iter().filter(|it| it.node == loss.node && it.time > loss.time) {
                let was_old =
                    vote.what.height.is_some_and(|height| is_old(height, loss.time, FRESH_FOR));
                self.require(!was_old, "catch-up", || format!("an old height in {vote:?}"));
            }
        }
    }
}
