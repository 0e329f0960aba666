//! What the peers say that they hold, and which of that counts as a copy. No I/O.

use std::{
    collections::{BTreeMap, HashMap},
    ops::RangeInclusive,
};

use kestrel_ledger::MeshKey;
use kestrel_net::Peer;
use rangemap::{RangeInclusiveMap, RangeInclusiveSet};
use tokio::time::Instant;

use crate::{
    archive::length,
    params::{CLAIM_LASTS, SHORT_GAP},
    turn::Intent,
};

pub(crate) type Set = RangeInclusiveSet<u64>;

/// So many copies of each block are to be left after a wipe.
const COPIES: usize = 2;

/// A range of blocks, and who else has them.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Lacking {
    /// Their heights.
    pub heights: RangeInclusive<u64>,
    /// At how many addresses they are offered.
    pub offers: usize,
    /// How many nodes say that they keep them for as long as this one does. Anyone can run followers, so
    /// a validator counts only validators. A peer's folder of backups is no copy, since it may be shared.
    pub copies: usize,
}

/// What was heard at one address.
#[derive(Clone, Default)]
pub(crate) struct Offer {
    /// It only steers the fetching.
    pub(crate) served: Set,
    pub(crate) claim: Option<Claim>,
}

/// A peer's word on its own disk.
#[derive(Clone)]
pub(crate) struct Claim {
    pub(crate) key: MeshKey,
    /// It came from the address that the set has for this key.
    pub(crate) is_validator: bool,
    /// It came from the address of a keeper that the operator has named.
    pub(crate) is_named: bool,
    /// When it was asked for.
    pub(crate) at: Instant,
    pub(crate) intent: Option<Intent>,
    /// Its newest block.
    pub(crate) top: Option<u64>,
    pub(crate) has_state: bool,
    pub(crate) state_read: ReadBack,
    pub(crate) archive_read: ReadBack,
    pub(crate) blocks: Set,
    pub(crate) headers: Set,
}

/// When a peer last read all of something from its disk.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum ReadBack {
    Never,
    Since(Instant),
}

impl ReadBack {
    /// Whether a wipe that has been waited for `since` then must wait for another reading.
    pub(crate) fn is_due(self, since: Option<Instant>) -> bool {
        since.is_some_and(|since| match self {
            Self::Never => true,
            Self::Since(began) => began < since,
        })
    }
}

/// How claims are counted.
#[derive(Clone, Copy)]
pub(crate) struct Rule {
    pub(crate) faults: usize,
    /// Whether this node is one.
    pub(crate) is_validator: bool,
    pub(crate) now: Instant,
    /// If set, only what has been read back since then counts.
    pub(crate) read_since: Option<Instant>,
}

#[derive(Clone, Default)]
pub(crate) struct Offers {
    pub(crate) by_peer: HashMap<Peer, Offer>,
    /// The tip when the peers were last asked by a node that was current. Any other may not have found them.
    pub(crate) known_to: Option<u64>,
}

impl Offers {
    /// The heights that any peer offers.
    pub(crate) fn all(&self) -> Set {
        self.by_peer.values().flat_map(|it| it.served.iter()).cloned().collect()
    }

    /// Whether the peers have been asked about all of `heights`.
    pub(crate) fn knows_of(&self, heights: &Set) -> bool {
        heights.last().map(|range| *range.end()) <= self.known_to
    }

    /// `heights` in ranges that have one count of offers each. `None` if peers were not asked about some.
    pub(crate) fn of(&self, heights: &Set, rule: Rule) -> Option<Vec<Lacking>> {
        self.knows_of(heights).then_some(())?;
        let copies = depths(self.count(rule).claimed().values());
        let offers = depths(self.by_peer.values().map(|it| &it.served));
        let mut ranges = Vec::new();
        for (part, offers) in heights.iter().flat_map(|range| parts(&offers, range)) {
            let lacking = |(heights, copies)| Lacking { heights, offers, copies };
            ranges.extend(parts(&copies, &part).into_iter().map(lacking));
        }
        Some(ranges)
    }

    /// The claims that are recent enough to count.
    pub(crate) fn count(&self, rule: Rule) -> Count<'_> {
        let claims = self.by_peer.iter().filter_map(|(peer, it)| Some((peer, it.claim.as_ref()?)));
        let claims = claims.filter(|(_, it)| rule.now - it.at < CLAIM_LASTS).collect();
        Count { claims, rule }
    }
}

/// Claims, each with the address from which it came.
pub(crate) struct Count<'a> {
    pub(crate) claims: Vec<(&'a Peer, &'a Claim)>,
    rule: Rule,
}

impl Count<'_> {
    /// A key has one address in the set, so each is another validator's.
    pub(crate) fn of_validators(&self) -> impl Iterator<Item = &Claim> {
        let claims = self.claims.iter().filter(|(_, it)| it.is_validator);
        BTreeMap::from_iter(claims.map(|(_, it)| (it.key, *it))).into_values()
    }

    fn counts(&self, claim: &Claim) -> bool {
        (claim.is_validator || claim.is_named || !self.rule.is_validator)
            && !claim.archive_read.is_due(self.rule.read_since)
    }

    /// Whether so many validators stand at `tip` that the rest are no quorum.
    pub(crate) fn stand_at(&self, tip: u64) -> bool {
        let near = tip.saturating_sub(SHORT_GAP)..=tip;
        let stands = |it: &&Claim| it.top.is_some_and(|top| near.contains(&top));
        self.of_validators().filter(stands).count() > self.rule.faults
    }

    pub(crate) fn state_copies(&self) -> usize {
        let holds = |it: &&Claim| it.has_state && !it.state_read.is_due(self.rule.read_since);
        self.of_validators().filter(holds).count()
    }

    /// What an honest validator keeps, and one more validator says that it does.
    pub(crate) fn beyond_liars(&self, part: fn(&Claim) -> &Set) -> Set {
        let claims = self.of_validators().filter(|it| self.counts(it));
        in_at_least(COPIES.max(self.rule.faults + 1), claims.map(part))
    }

    /// What stays [beyond liars](Self::beyond_liars) when one more disk goes, so that this node is ready
    /// without it.
    pub(crate) fn plenty(&self, part: fn(&Claim) -> &Set) -> Set {
        let claims = self.of_validators().filter(|it| self.counts(it));
        in_at_least(COPIES.max(self.rule.faults + 1) + 1, claims.map(part))
    }

    /// The blocks of each node that counts.
    fn claimed(&self) -> BTreeMap<MeshKey, Set> {
        let counted = self.claims.iter().filter(|(_, it)| self.counts(it));
        by_key(counted.map(|(_, it)| (it.key, it.blocks.clone())))
    }

    /// The blocks that are not scarce, if the claims are true.
    pub(crate) fn claimed_twice(&self) -> Set {
        in_at_least(COPIES, self.claimed().values())
    }

    /// The blocks that three nodes of any role claim.
    pub(crate) fn claimed_by_three(&self) -> Set {
        let claimed = by_key(self.claims.iter().map(|(_, it)| (it.key, it.blocks.clone())));
        in_at_least(COPIES + 1, claimed.values())
    }

    /// The blocks whose copy on this node can go. A liar can delete a block right after any proof that it has
    /// it, so fewer nodes than may lie count only if the operator has named them.
    pub(crate) fn spare_blocks(&self) -> Set {
        let named = self.claims.iter().filter(|(_, it)| it.is_named && self.counts(it));
        let named = by_key(named.map(|(_, it)| (it.key, it.blocks.clone())));
        &in_at_least(COPIES, named.values()) | &self.beyond_liars(|it| &it.blocks)
    }
}

pub(crate) fn without(mut set: Set, other: &Set) -> Set {
    other.iter().for_each(|range| set.remove(range.clone()));
    set
}

pub(crate) fn size(set: &Set) -> u64 {
    set.iter().map(length).sum()
}

/// A node counts once, under however many addresses it is known.
fn by_key(sets: impl Iterator<Item = (MeshKey, Set)>) -> BTreeMap<MeshKey, Set> {
    let mut merged = BTreeMap::<_, Set>::new();
    sets.for_each(|(key, set)| merged.entry(key).or_default().extend(set));
    merged
}

/// In how many of `sets` each height is.
fn depths<'a>(sets: impl Iterator<Item = &'a Set>) -> RangeInclusiveMap<u64, usize> {
    let mut steps = BTreeMap::from([(0, 0_isize)]);
    for range in sets.flat_map(Set::iter) {
        *steps.entry(*range.start()).or_default() += 1;
        if let Some(after) = range.end().checked_add(1) {
            *steps.entry(after).or_default() -= 1;
        }
    }
    let (mut depths, mut depth) = (RangeInclusiveMap::new(), 0_usize);
    for (height, step) in steps {
        depth = depth.saturating_add_signed(step);
        depths.insert(height..=u64::MAX, depth);
    }
    depths
}

fn in_at_least<'a>(count: usize, sets: impl Iterator<Item = &'a Set>) -> Set {
    depths(sets).into_iter().filter(|(_, depth)| *depth >= count).map(|(range, _)| range).collect()
}

fn parts(
    depths: &RangeInclusiveMap<u64, usize>,
    within: &RangeInclusive<u64>,
) -> Vec<(RangeInclusive<u64>, usize)> {
    let clip = |(range, depth): (&RangeInclusive<u64>, &usize)| {
        (*range.start().max(within.start())..=*range.end().min(within.end()), *depth)
    };
    depths.overlapping(within).map(clip).collect()
}

#[cfg(test)]
mod tests;
