//! What the peers say that they hold, and which of that counts as a copy.

#![expect(missing_docs, reason = "names without a comment say it all")]

mod checked;

use std::{
    collections::{BTreeMap, HashMap},
    ops::RangeInclusive,
};

use kestrel_ledger::{MeshKey, ValidatorSet};
use rangemap::RangeInclusiveMap;
use tokio::time::Instant;

pub use self::checked::Checked;
pub use crate::heights::{Set, without};
use crate::{CLAIM_LASTS, HistoryCopies, Intent, Leaver, Parts, heights::size};

/// So many copies of each block are to be left after a wipe.
const COPIES: usize = 2;
/// By so many blocks the claim of a peer whose disk works may trail the tip.
const MOST_UNSYNCED: u64 = 6;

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
pub struct Offer {
    /// It only steers the fetching.
    pub served: Set,
    pub claim: Option<Claim>,
}

/// A peer's word on its own disk.
#[derive(Clone)]
pub struct Claim {
    pub key: MeshKey,
    /// It came from the address that the set has for this key.
    pub is_validator: bool,
    /// It came from the address of a keeper that the operator has named.
    pub is_named: bool,
    /// When it was asked for.
    pub at: Instant,
    pub intent: Option<Intent>,
    /// Its newest block.
    pub top: Option<u64>,
    pub has_state: bool,
    pub state_read: LastReading,
    pub archive_read: LastReading,
    pub blocks: Set,
    pub headers: Set,
}

/// When a peer last read all of something from its disk.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum LastReading {
    Never,
    Since(Instant),
}

impl LastReading {
    /// Whether a gate that counts only readings `since` then must wait for another.
    pub fn is_due(self, since: Option<Instant>) -> bool {
        since.is_some_and(|since| match self {
            Self::Never => true,
            Self::Since(began) => began < since,
        })
    }
}

/// How claims are counted.
#[derive(Clone, Copy)]
pub struct Rule {
    pub faults: usize,
    /// Whether this node is one.
    pub is_validator: bool,
    pub now: Instant,
}

/// What was heard, by the address `A` of each peer.
#[derive(Clone)]
pub struct Offers<A> {
    pub by_peer: HashMap<A, Offer>,
    /// The tip when the peers were last asked by a node that was current. Any other may not have found them.
    pub known_to: Option<u64>,
}

impl<A> Default for Offers<A> {
    fn default() -> Self {
        Self { by_peer: HashMap::new(), known_to: None }
    }
}

impl<A> Offers<A> {
    /// The heights that any peer offers.
    pub fn all(&self) -> Set {
        self.by_peer.values().flat_map(|it| it.served.iter()).cloned().collect()
    }

    /// Whether the peers have been asked about all of `heights`.
    pub fn knows_of(&self, heights: &Set) -> bool {
        heights.last().map(|range| *range.end()) <= self.known_to
    }

    /// `heights` in ranges that have one count of offers each. `None` if peers were not asked about some.
    pub fn of(&self, heights: &Set, rule: Rule) -> Option<Vec<Lacking>> {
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

    /// Those of the `held` blocks that fewer than two peers say they keep.
    pub fn scarce(&self, mut held: Set, rule: Rule) -> Option<Vec<Lacking>> {
        held.remove(self.known_to? + 1..=u64::MAX);
        Some(self.of(&held, rule)?.into_iter().filter(|it| it.copies < COPIES).collect())
    }

    /// A node that never `fetches` old blocks cannot wait until it has them, so it takes the word of followers too.
    pub fn history(&self, own: &Holdings, fetches: bool, rule: Rule) -> Option<HistoryCopies> {
        let scarce = self.scarce(own.wanted_blocks.as_ref().and(own.blocks.clone())?, rule)?;
        let (count, offered) = (self.count(rule), self.all());
        let Needs { lacking_blocks: mut blocks, headers, .. } = count.needs(own, false);
        if !fetches {
            blocks = without(blocks, &count.claimed_by_three());
        }
        let unfound = without(blocks.clone(), &offered);
        self.knows_of(&blocks).then(|| HistoryCopies {
            scarce_blocks_held: size(&scarce.into_iter().map(|it| it.heights).collect()),
            scarce_blocks_left: size(&(&blocks & &offered)),
            lost_blocks: size(&unfound),
            first_lost_range: unfound.first().map(|it| [*it.start(), *it.end()]),
            scarce_headers_left: size(&headers),
        })
    }

    /// What the operator has `declared` lost, and has not turned up. Headers outlive their blocks, so they count apart.
    pub fn given_up(&self, declared: &Set, rule: Rule) -> Parts {
        let count = self.count(rule);
        let headers =
            count.of_validators().fold(declared.clone(), |lost, it| without(lost, &it.headers));
        Parts { state: false, blocks: without(declared.clone(), &self.all()), headers }
    }

    /// The claims that are recent enough to count.
    pub fn count(&self, rule: Rule) -> Count<'_, A> {
        let claims = self.by_peer.iter().filter_map(|(peer, it)| Some((peer, it.claim.as_ref()?)));
        let claims = claims.filter(|(_, it)| rule.now - it.at < CLAIM_LASTS).collect();
        Count { claims, rule }
    }
}

/// Claims, each with the address from which it came.
pub struct Count<'a, A> {
    pub claims: Vec<(&'a A, &'a Claim)>,
    rule: Rule,
}

impl<A> Count<'_, A> {
    /// A key has one address in the set, so each is another validator's.
    pub fn of_validators(&self) -> impl Iterator<Item = &Claim> {
        let claims = self.claims.iter().filter(|(_, it)| it.is_validator);
        BTreeMap::from_iter(claims.map(|(_, it)| (it.key, *it))).into_values()
    }

    fn counts(&self, claim: &Claim) -> bool {
        claim.is_validator || claim.is_named || !self.rule.is_validator
    }

    /// What a node with these holdings knows too few copies of.
    pub fn needs(&self, own: &Holdings, lacks_state: bool) -> Needs {
        let beyond = |all: &Option<Set>, known| without(all.clone().unwrap_or_default(), &known);
        Needs {
            state: lacks_state && !self.has_plenty_of_states(),
            lacking_blocks: beyond(&own.wanted_blocks, self.plenty(|it| &it.blocks)),
            held_blocks: beyond(&own.blocks, in_at_least(COPIES, self.claimed().values())),
            headers: without(own.wanted_headers.clone(), &self.plenty(|it| &it.headers)),
        }
    }

    /// The nodes that go before the one with this ticket and key.
    pub fn ahead_of(&self, own: (u64, MeshKey), set: &ValidatorSet) -> Vec<Leaver> {
        let leaver = |&(_, claim): &(_, &Claim)| {
            let Claim { key, has_state, .. } = *claim;
            let wipes = claim.intent.filter(|it| it.is_ahead(key, own))?.wipes;
            let index = set.index_of(&key).filter(|_| claim.is_validator);
            Some(Leaver { key, index, has_state, wipes })
        };
        let mut ahead = Vec::from_iter(self.claims.iter().filter_map(leaver));
        ahead.sort_by_key(|it| (it.key, it.index));
        ahead.dedup();
        ahead
    }

    /// Whether so many validators stand `near` a tip that the rest are no quorum.
    pub fn stand_at(&self, near: RangeInclusive<u64>) -> bool {
        let stands = |it: &&Claim| it.top.is_some_and(|top| near.contains(&top));
        self.of_validators().filter(stands).count() > self.rule.faults
    }

    /// How many validators hold the whole state.
    pub fn state_copies(&self) -> usize {
        self.of_validators().filter(|it| it.has_state).count()
    }

    /// How many of those have synced no block near the `tip`. One whose disk has just hung says so only 30 blocks later,
    /// which is longer than a gate's notice.
    pub fn stalled_state_copies(&self, tip: u64) -> usize {
        let is_stalled = |it: &&Claim| it.top.unwrap_or(0).saturating_add(MOST_UNSYNCED) < tip;
        self.of_validators().filter(|it| it.has_state).filter(is_stalled).count()
    }

    /// Of so many, f + 1 are left once the next machine has lost its copy.
    fn has_plenty_of_states(&self) -> bool {
        self.state_copies() >= self.rule.faults + 2
    }

    /// What an honest validator keeps, and one more validator says that it does.
    fn beyond_liars(&self, part: fn(&Claim) -> &Set) -> Set {
        in_at_least(COPIES.max(self.rule.faults + 1), self.of_validators().map(part))
    }

    /// What stays [beyond liars](Self::beyond_liars) when one more disk goes, so that this node is ready
    /// without it.
    fn plenty(&self, part: fn(&Claim) -> &Set) -> Set {
        in_at_least(COPIES.max(self.rule.faults + 1) + 1, self.of_validators().map(part))
    }

    /// The blocks of each node that counts.
    fn claimed(&self) -> BTreeMap<MeshKey, Set> {
        let counted = self.claims.iter().filter(|(_, it)| self.counts(it));
        by_key(counted.map(|(_, it)| (it.key, it.blocks.clone())))
    }

    /// The blocks that three nodes of any role claim.
    fn claimed_by_three(&self) -> Set {
        let claimed = by_key(self.claims.iter().map(|(_, it)| (it.key, it.blocks.clone())));
        in_at_least(COPIES + 1, claimed.values())
    }

    /// The blocks whose copy on this node can go. A liar can delete a block right after any proof that it has
    /// it, so fewer nodes than may lie count only if the operator has named them.
    fn spare_blocks(&self) -> Set {
        let named = self.claims.iter().filter(|(_, it)| it.is_named);
        let named = by_key(named.map(|(_, it)| (it.key, it.blocks.clone())));
        &in_at_least(COPIES, named.values()) | &self.beyond_liars(|it| &it.blocks)
    }
}

/// A node's own history. Its blocks are `None` until they are counted.
pub struct Holdings {
    pub blocks: Option<Set>,
    /// Those that it is set to keep, lacks, and has not been told to give up.
    pub wanted_blocks: Option<Set>,
    pub wanted_headers: Set,
}

/// What a node wants to know of more copies of.
pub struct Needs {
    state: bool,
    lacking_blocks: Set,
    held_blocks: Set,
    headers: Set,
}

impl Needs {
    pub fn is_empty(&self) -> bool {
        !self.state
            && [&self.lacking_blocks, &self.held_blocks, &self.headers]
                .iter()
                .all(|it| it.is_empty())
    }

    pub fn is_helped_by(&self, offer: &Offer) -> bool {
        let meet = |one: &Set, other: &Set| one.intersection(other).next().is_some();
        meet(&offer.served, &self.lacking_blocks)
            || offer.claim.as_ref().is_some_and(|it| {
                (self.state && it.has_state && it.is_validator)
                    || meet(&it.blocks, &self.held_blocks)
                    || meet(&it.headers, &self.headers)
            })
    }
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
