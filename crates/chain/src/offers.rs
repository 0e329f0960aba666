//! Which blocks the peers say that they hold. No I/O. It proves nothing, and only steers the fetching of
//! old blocks and the node's account of how safe they are.

use std::{collections::HashMap, ops::RangeInclusive};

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
    /// A peer's folder of backups is none, since it may be shared, or have rotted unread.
    pub copies: usize,
}

/// What one peer says.
#[derive(Clone)]
pub(crate) struct Offer {
    pub(crate) served: RangeInclusiveSet<u64>,
    /// Those of which it counts as a [copy](Lacking::copies).
    pub(crate) copied: RangeInclusiveSet<u64>,
}

#[derive(Clone, Default)]
pub(crate) struct Offers {
    pub(crate) by_peer: HashMap<Peer, Offer>,
    /// The tip when the peers were last asked by a node that was current. Any other may not have found them.
    pub(crate) known_to: Option<u64>,
}

impl Offers {
    /// The heights that any peer offers.
    pub(crate) fn all(&self) -> RangeInclusiveSet<u64> {
        self.by_peer.values().flat_map(|it| it.served.iter()).cloned().collect()
    }

    /// `heights` in ranges that have one count of offers each. `None` if peers were not asked about some.
    pub(crate) fn of(&self, heights: &RangeInclusiveSet<u64>) -> Option<Vec<Lacking>> {
        (heights.last().map(|range| *range.end()) <= self.known_to).then_some(())?;
        let mut counts =
            RangeInclusiveMap::from_iter(heights.iter().map(|range| (range.clone(), (0, 0))));
        let sets = self.by_peer.values().flat_map(|it| [(&it.served, 1, 0), (&it.copied, 0, 1)]);
        for (held, more_offers, more_copies) in sets {
            for offer in held.iter() {
                let raise = |(range, (offers, copies)): (&RangeInclusive<u64>, &(usize, usize))| {
                    let both = *range.start().max(offer.start())..=*range.end().min(offer.end());
                    (both, (offers + more_offers, copies + more_copies))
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
        let by_peer = held.map(|(peer, ranges)| {
            let served = RangeInclusiveSet::from_iter(ranges);
            (peer.parse().unwrap(), Offer { copied: served.clone(), served })
        });
        let offers = Offers { by_peer: by_peer.into(), known_to: Some(42) };
        let counts = |ranges: Vec<Lacking>| {
            Vec::from_iter(ranges.into_iter().map(|it| (it.heights, it.offers)))
        };
        let expected = [(2..=2, 1), (3..=4, 2), (5..=7, 1), (8..=40, 2), (41..=42, 0)];
        assert_eq!(counts(offers.of(&set_of(2..=42)).unwrap()), expected);
        assert_eq!(offers.of(&set_of(2..=43)), None);
        assert_eq!(counts(offers.scarce_from(1)), [(1..=2, 1), (5..=7, 1)]);
    }
}
