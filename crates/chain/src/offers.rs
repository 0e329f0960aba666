//! Which blocks the peers say that they hold. No I/O. It proves nothing, and only steers the fetching of
//! old blocks and the node's account of how safe they are.

use std::{
    collections::{HashMap, HashSet},
    ops::RangeInclusive,
};

use kestrel_net::Peer;
use rangemap::{RangeInclusiveMap, RangeInclusiveSet};

use crate::{archive::set_of, params::RECENT};

/// A range of blocks, and who else has them.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Lacking {
    /// Their heights.
    pub heights: RangeInclusive<u64>,
    /// How many reachable peers of the working set say that they hold them.
    pub offers: usize,
    /// How many of those count as copies. Anyone can run followers, so a validator counts only validators.
    pub copies: usize,
}

#[derive(Clone, Default)]
pub(crate) struct Offers {
    pub(crate) by_peer: HashMap<Peer, RangeInclusiveSet<u64>>,
    /// The peers whose offers count as copies.
    pub(crate) counted: HashSet<Peer>,
    /// The tip when the peers were last asked by a node that was current. Any other may not have found them.
    pub(crate) known_to: Option<u64>,
}

impl Offers {
    /// The heights that any peer offers.
    pub(crate) fn all(&self) -> RangeInclusiveSet<u64> {
        self.by_peer.values().flat_map(RangeInclusiveSet::iter).cloned().collect()
    }

    /// `heights` in ranges that have one count of offers each. `None` if peers were not asked about some.
    pub(crate) fn of(&self, heights: &RangeInclusiveSet<u64>) -> Option<Vec<Lacking>> {
        (heights.last().map(|range| *range.end()) <= self.known_to).then_some(())?;
        let mut counts =
            RangeInclusiveMap::from_iter(heights.iter().map(|range| (range.clone(), (0, 0))));
        for (peer, held) in &self.by_peer {
            let copy = usize::from(self.counted.contains(peer));
            for offer in held.iter() {
                let raise = |(range, (offers, copies)): (&RangeInclusive<u64>, &(usize, usize))| {
                    let both = *range.start().max(offer.start())..=*range.end().min(offer.end());
                    (both, (offers + 1, copies + copy))
                };
                counts.extend(Vec::from_iter(counts.overlapping(offer).map(raise)));
            }
        }
        let lacking = |(heights, (offers, copies))| Lacking { heights, offers, copies };
        Some(counts.into_iter().map(lacking).collect())
    }

    /// The ranges from `floor` up with fewer than two copies. Peers may have yet to write the newest blocks.
    pub(crate) fn scarce_from(&self, floor: u64) -> Vec<Lacking> {
        let top = self.known_to.unwrap_or(0).saturating_sub(RECENT as u64);
        let mut ranges = self.of(&set_of(floor..=top)).unwrap_or_default();
        ranges.retain(|range| range.copies < 2);
        ranges
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn offers_are_counted_for_each_height_that_the_peers_were_asked_about() {
        let held = [("a:1", vec![1..=4, 8..=40]), ("b:1", vec![3..=40])];
        let by_peer =
            held.map(|(peer, ranges)| (peer.parse().unwrap(), ranges.into_iter().collect()));
        let counted = by_peer.clone().map(|(peer, _): (Peer, _)| peer).into();
        let offers = Offers { by_peer: by_peer.into(), counted, known_to: Some(42) };
        let counts = |ranges: Vec<Lacking>| {
            Vec::from_iter(ranges.into_iter().map(|it| (it.heights, it.offers)))
        };
        let expected = [(2..=2, 1), (3..=4, 2), (5..=7, 1), (8..=40, 2), (41..=42, 0)];
        assert_eq!(counts(offers.of(&set_of(2..=42)).unwrap()), expected);
        assert_eq!(offers.of(&set_of(2..=43)), None);
        assert_eq!(counts(offers.scarce_from(1)), [(1..=2, 1), (5..=7, 1)]);
    }
}
