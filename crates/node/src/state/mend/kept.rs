//! Works out holes that have changed from the accounts of a [kept state](crate::state::borrow) and the blocks.
//!
//! The accounts that the kept state holds are of its height. They get the blocks from there to the head, or lose
//! those from the head to there if it is the newer one. Those below its own holes are older, and their age is
//! found by trying.
//!
//! A hole that is larger than the open range, or whose changes do not fit in memory, is taken in *parts*. Each part
//! gives a hash for every age. Only if those of one age combine to the hole's hash are they stored, which makes
//! each part a hole of its own. If it is the payees of its senders that do not fit, they are [`count`]ed a range at a time.

mod count;
mod pass;

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::time::Duration;

use kestrel_ledger::{Fees, Transfer};
use kestrel_store::{Error, Store, Version};
use kestrel_trie::{Fragment, Fringe, Hash, Key, NodeId, Position};
use kestrel_work::blocking;
use tokio::time::{Instant, sleep};

use self::pass::Pass;
use super::attempt::Scope;
use super::sweep;
use crate::state::params::{
    BORROW_SEARCH_SHARE, BORROW_SEARCH_TIME, MEND_HOLES, MEND_SEARCH_A_SECOND, MEND_TIME, RETRY,
};

/// Each entry of a pass may be matched by so many new accounts in the [`Notes`], which are far smaller.
const NEW_ACCOUNTS_AN_ENTRY: usize = 4;

/// One range of a kept state, and how far to go with it.
#[derive(Clone)]
pub struct Source {
    pub kept: Version,
    pub range: Position,
    pub fees: Fees,
    /// How many changed accounts a pass remembers, and as many hashes.
    pub entries: usize,
    /// For the accounts below the kept state's holes, it tries so many ages, and all down to that of its `anchor`.
    pub ages: u64,
    pub anchor: Option<u64>,
    /// It takes those accounts for as old as the anchor instead, which is newer than the head.
    pub is_anchor_undone: bool,
}

impl Source {
    /// `None` if the kept state has lost its head. All its accounts then count as stale.
    fn height(&self) -> Option<u64> {
        Some(self.kept.height()).filter(|it| *it < u64::MAX)
    }

    /// Those of the `keys` that lie below holes of the kept state.
    fn stale_keys(&self, keys: Vec<Key>) -> Result<Vec<Key>, Error> {
        if self.height().is_none() {
            return Ok(keys);
        }
        Ok(self.kept.holes(&keys)?.into_iter().flat_map(|hole| hole.keys).collect())
    }

    /// The oldest age that is tried, where this `height` is the newest.
    fn lowest(&self, height: u64) -> u64 {
        let lowest = height.saturating_sub(self.ages);
        lowest.min(self.anchor.unwrap_or(lowest))
    }
}

/// A hole, or a part of it.
#[derive(Clone, Copy)]
struct Part {
    position: Position,
    hole: NodeId,
}

/// The hash of a part at each age at which that changes, from the newest down.
type Hashes = Vec<(u64, Hash)>;

/// What the passes over one kept state tell each other.
#[derive(Default)]
pub struct Notes {
    parts: BTreeMap<Position, (NodeId, BTreeMap<Position, Hashes>)>,
    /// The accounts in holes that the blocks have made, which tells the other ranges who paid their fees. Each comes
    /// with whether the older of the kept state and the head had it already.
    new: HashMap<u64, bool>,
    /// A hole is left of which the kept state has stale accounts.
    pub has_stale_left: bool,
}

impl Notes {
    pub fn new_accounts(&self) -> usize {
        self.new.len()
    }

    fn add_new(&mut self, key: &Key, is_older: bool, entries: usize) {
        if self.new.len() < NEW_ACCOUNTS_AN_ENTRY * entries {
            *self.new.entry(short(key)).or_default() |= is_older;
        }
    }

    /// Divides each hole whose parts combine to its hash, forgets all parts, and returns how many holes that were.
    pub fn join(&mut self, store: &Store) -> Result<usize, Error> {
        let mut joined = Vec::new();
        for (hole, parts) in std::mem::take(&mut self.parts).into_values() {
            let ages = BTreeSet::from_iter(parts.values().flatten().map(|(age, _)| *age));
            joined.extend(ages.into_iter().rev().find_map(|age| {
                let stub = |(&position, hashes): (&Position, &Hashes)| {
                    let at = hashes.partition_point(|it| it.0 >= age).saturating_sub(1);
                    Some(NodeId { position, hash: hashes.get(at)?.1 })
                };
                let stubs = parts.iter().filter_map(stub).filter(|it| it.hash != Hash::EMPTY);
                let fringe = Fringe { leaves: &[], stubs: &Vec::from_iter(stubs) };
                Fragment::from_fringe(hole.position, fringe).filter(|it| it.id() == hole)
            }));
        }
        if !joined.is_empty() {
            store.import(&joined)?;
        }
        Ok(joined.len())
    }
}

/// A mistake would only make a guess fail.
fn short(key: &Key) -> u64 {
    u64::from_le_bytes(std::array::from_fn(|at| key.0[24 + at]))
}

/// Tries the holes in the range of the `source`, and returns how many it has worked out. What has not changed in
/// those is left as smaller holes, whose hashes the kept state has. The parts of others go to the `notes`.
pub async fn over_kept<F: Future<Output = Option<Vec<Transfer>>>>(
    store: &Store,
    source: &Source,
    notes: &mut Notes,
    block: impl Fn(u64) -> F,
) -> Result<usize, Error> {
    let (mut filled, mut next) = (0, Some(source.range));
    while let Some(from) = next {
        let (shared, range) = (store.clone(), source.range);
        let mut left;
        (left, next) = blocking(move || list(&shared, range, from)).await?;
        let mut repeat = None;
        while !left.is_empty() {
            let (shared, source, lent) = (store.clone(), source.clone(), std::mem::take(notes));
            let begin = move || Pass::begin(shared, source, left, repeat, lent);
            let (mut pass, began) = (blocking(begin).await?, Instant::now());
            while let Some(height) = pass.wanted() {
                let Some(transfers) = patiently(&block, height, began).await else { break };
                if began.elapsed() >= MEND_TIME {
                    pass.release_head();
                }
                pass = blocking(move || pass.step(&transfers).map(|()| pass)).await?;
            }
            let is_cut_short = pass.lacks_a_block();
            filled += pass.filled;
            (left, repeat, *notes) = blocking(move || pass.finish()).await;
            if is_cut_short {
                return Ok(filled);
            }
        }
    }
    Ok(filled)
}

/// Works out the holes of a kept state as if it were in use, and returns how many. That also mends stale accounts of
/// several ages. The `source` is the head of this `view`, which keeps what it is given in memory.
/// So each attempt begins anew, and gets more time the longer the repair has `stalled`.
pub async fn mend_kept<F: Future<Output = Option<Vec<Transfer>>>>(
    view: &Store,
    source: &Source,
    stalled: Duration,
    block: impl Fn(u64) -> F,
) -> Result<usize, Error> {
    let (holes, entries) = (MEND_HOLES, source.entries);
    let time = BORROW_SEARCH_TIME.max(stalled / BORROW_SEARCH_SHARE);
    let search = (time.min(MEND_TIME).as_secs_f64() * MEND_SEARCH_A_SECOND) as usize;
    let scope = Scope { holes, entries, takes_large: true, search, narrow: time };
    Ok(sweep(view, source.fees, scope, source.lowest(source.kept.height()), block).await?.holes)
}

/// Some holes of the `range` `from` there on, and where the others begin.
fn list(
    store: &Store,
    range: Position,
    from: Position,
) -> Result<(Vec<Part>, Option<Position>), Error> {
    let holes = store.missing(from, Position::MAX_DEPTH, MEND_HOLES)?;
    let holes = holes.map(|it| it.subtrees).unwrap_or_default();
    let next = holes.last().filter(|_| holes.len() >= MEND_HOLES).and_then(|it| it.position.next());
    let part = |hole: NodeId| match range.contains(&hole.position) {
        true => Some(Part { position: hole.position, hole }),
        false => hole.position.contains(&range).then_some(Part { position: range, hole }),
    };
    let next = next.filter(|next| range.covers(&next.first_key()));
    Ok((holes.into_iter().filter_map(part).collect(), next))
}

/// Asks once more for each minute since the pass `began`, so that one late block does not undo much work.
async fn patiently<F: Future<Output = Option<Vec<Transfer>>>>(
    block: &impl Fn(u64) -> F,
    height: u64,
    began: Instant,
) -> Option<Vec<Transfer>> {
    for _ in 0..began.elapsed().as_secs() / 60 {
        match block(height).await {
            Some(transfers) => return Some(transfers),
            None => sleep(RETRY).await,
        }
    }
    block(height).await
}
