//! Which blocks the peers say that they hold. No I/O. It proves nothing, and only steers the fetching of
//! old blocks and the node's account of how safe they are.

use std::{collections::HashMap, ops::RangeInclusive};

use kestrel_net::Peer;
use rangemap::{RangeInclusiveMap, RangeInclusiveSet};

use crate::{archive::set_of, params::RECENT};

/// A run of blocks, and who else has them.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Lacking {
    /// Their heights.
    pub heights: RangeInclusive<u64>,
    /// How many reachable peers of the working set say that they hold them.
    pub offers: usize,
}

#[derive(Clone, Default)]
pub(crate) struct Offers {
    pub(crate) by_peer: HashMap<Peer, RangeInclusiveSet<u64>>,
    /// The tip when the peers were last asked by a node that was current. Any other may not have found them.
    pub(crate) known_to: Option<u64>,
}

impl Offers {
    /// The heights that any peer offers.
    pub(crate) fn all(&self) -> RangeInclusiveSet<u64> {
        self.by_peer.values().flat_map(RangeInclusiveSet::iter).cloned().collect()
    }

    /// `heights` in runs that have one count of offers each. `None` if peers were not asked about some.
    pub(crate) fn of(&self, heights: &RangeInclusiveSet<u64>) -> Option<Vec<Lacking>> {
        (heights.last().map(|run| *run.end()) <= self.known_to).then_some(())?;
        let mut counts = RangeInclusiveMap::from_iter(heights.iter().map(|run| (run.clone(), 0)));
        for offer in self.by_peer.values().flat_map(RangeInclusiveSet::iter) {
            let raise = |(run, count): (&RangeInclusive<u64>, &usize)| {
                (*run.start().max(offer.start())..=*run.end().min(offer.end()), count + 1)
            };
            counts.extend(Vec::from_iter(counts.overlapping(offer).map(raise)));
        }
        Some(counts.into_iter().map(|(heights, offers)| Lacking { heights, offers }).collect())
    }

    /// The runs from `floor` up with fewer than two offers. Peers may have yet to write the newest blocks.
    pub(crate) fn scarce_from(&self, floor: u64) -> Vec<Lacking> {
        let top = self.known_to.unwrap_or(0).saturating_sub(RECENT as u64);
        let mut runs = self.of(&set_of(floor..=top)).unwrap_or_default();
        runs.retain(|run| run.offers < 2);
        runs
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn offers_are_counted_for_each_height_that_the_peers_were_asked_about() {
        let held = [("a:1", vec![1..=4, 8..=40]), ("b:1", vec![3..=40])];
        let by_peer = held.map(|(peer, runs)| (peer.parse().unwrap(), runs.into_iter().collect()));
        let offers = Offers { by_peer: by_peer.into(), known_to: Some(42) };
        let counts =
            |runs: Vec<Lacking>| Vec::from_iter(runs.into_iter().map(|it| (it.heights, it.offers)));
        let expected = [(2..=2, 1), (3..=4, 2), (5..=7, 1), (8..=40, 2), (41..=42, 0)];
        assert_eq!(counts(offers.of(&set_of(2..=42)).unwrap()), expected);
        assert_eq!(offers.of(&set_of(2..=43)), None);
        assert_eq!(counts(offers.scarce_from(1)), [(1..=2, 1), (5..=7, 1)]);
    }
}
