//! Which heights are *proven*: linked by hashes to a block that this node has reason to believe. No I/O.
//!
//! Those are the blocks that the newest set has certified, and those that the operator has pinned.
//! Until that set has certified any, the handover to it counts too. Nothing else that a retired set
//! has signed does, since its keys may have leaked.
//!
//! Nothing here is saved. Each process follows the hashes anew, from its tip or a [waymark](crate::waymarks) below that.

use std::collections::BTreeMap;

use kestrel_ledger::{Digest, Header};
use rangemap::RangeInclusiveSet;

use crate::error::Conflict;

#[derive(Default)]
pub(crate) struct Links {
    /// The newest set.
    set: Option<Digest>,
    /// By their highest heights. No two adjoin.
    ranges: BTreeMap<u64, Linked>,
    pins: BTreeMap<u64, Named>,
    /// The newest handover and its parent.
    handover: BTreeMap<u64, Named>,
}

/// Headers of which each is the parent of the next.
struct Linked {
    bottom: u64,
    /// The digest of the block below the range.
    parent: Digest,
    /// That of its highest block.
    digest: Digest,
    /// The highest of its blocks that the newest set has certified.
    certified: Option<u64>,
}

/// A block that is believed without a certificate of the newest set.
struct Named {
    digest: Digest,
    is_in_a_range: bool,
}

impl Links {
    /// Forgets what older sets than `set` have certified. They may have retired before they did so.
    pub(crate) fn follow(&mut self, set: Digest, handover: Option<&Header>) {
        if self.set.replace(set) == Some(set) {
            return;
        }
        self.ranges.values_mut().for_each(|range| range.certified = None);
        let named = handover.map(|it| [(it.height, it.digest()), (it.height - 1, it.parent)]);
        let named = named.into_iter().flatten();
        self.handover = named.map(|(height, digest)| (height, self.name(height, digest))).collect();
    }

    pub(crate) fn pin(&mut self, height: u64, digest: Digest) {
        self.pins.insert(height, self.name(height, digest));
    }

    fn name(&self, height: u64, digest: Digest) -> Named {
        Named {
            digest,
            is_in_a_range: self.ranges.get(&height).is_some_and(|it| it.digest == digest),
        }
    }

    /// Adds a final header, which `is_certified` if its own certificate has been checked. If its height
    /// is [here already](Self::contains), the caller has seen to it that this is the same header.
    pub(crate) fn insert(&mut self, header: &Header, is_certified: bool) -> Result<(), Conflict> {
        let (height, digest) = (header.height, header.digest());
        if !self.contains(height) {
            self.join(height, header.parent, digest)?;
        }
        let named = [&mut self.pins, &mut self.handover].map(|it| it.get_mut(&height));
        named.into_iter().flatten().for_each(|it| it.is_in_a_range = it.digest == digest);
        if is_certified && self.set == Some(header.set) {
            let (_, range) = self.ranges.range_mut(height..).next().expect("it is in a range");
            range.certified = range.certified.max(Some(height));
            self.handover.clear();
        }
        Ok(())
    }

    fn join(&mut self, height: u64, parent: Digest, digest: Digest) -> Result<(), Conflict> {
        let (mut top, mut range) =
            (height, Linked { bottom: height, parent, digest, certified: None });
        if let Some(below) = self.ranges.get(&(height - 1)) {
            if below.digest != parent {
                return Err(Conflict {
                    height: height - 1,
                    held: below.digest,
                    other: Some(parent),
                });
            }
            range = Linked { digest, ..*below };
        }
        if let Some((&its_top, above)) = self.range_of(height.saturating_add(1)) {
            if above.parent != digest {
                return Err(Conflict { height, held: above.parent, other: Some(digest) });
            }
            top = its_top;
            range = Linked {
                digest: above.digest,
                certified: above.certified.max(range.certified),
                ..range
            };
        }
        self.ranges.remove(&(height - 1));
        self.ranges.insert(top, range);
        Ok(())
    }

    fn range_of(&self, height: u64) -> Option<(&u64, &Linked)> {
        self.ranges.range(height..).next().filter(|(_, range)| range.bottom <= height)
    }

    /// Whether a header of this height has been added, proven or not.
    pub(crate) fn contains(&self, height: u64) -> bool {
        self.range_of(height).is_some()
    }

    /// All such heights.
    pub(crate) fn linked(&self) -> RangeInclusiveSet<u64> {
        self.ranges.iter().map(|(top, range)| range.bottom..=*top).collect()
    }

    pub(crate) fn proves(&self, height: u64) -> bool {
        self.range_of(height).and_then(|(&top, range)| self.highest_proven(top, range))
            >= Some(height)
    }

    pub(crate) fn proven(&self) -> RangeInclusiveSet<u64> {
        let part =
            |(&top, range): (&u64, &Linked)| Some(range.bottom..=self.highest_proven(top, range)?);
        self.ranges.iter().filter_map(part).collect()
    }

    fn highest_proven(&self, top: u64, range: &Linked) -> Option<u64> {
        let named = [&self.pins, &self.handover].map(|it| it.range(range.bottom..=top));
        let named = named.into_iter().filter_map(|mut all| all.rfind(|(_, it)| it.is_in_a_range));
        named.map(|(&height, _)| height).max().max(range.certified)
    }

    /// The block that is pinned at `height`.
    pub(crate) fn pinned(&self, height: u64) -> Option<Digest> {
        Some(self.pins.get(&height)?.digest)
    }

    pub(crate) fn highest_pin_below(&self, height: u64) -> Option<u64> {
        Some(*self.pins.range(..height).next_back()?.0)
    }
}

#[cfg(test)]
mod tests {
    use kestrel_ledger::{
        Action,
        testing::{Committee, candidate},
    };
    use kestrel_trie::Hash;
    use proptest::prelude::*;

    use super::*;

    /// The headers from genesis to 12. The first set ends with block 3. Each `root` gives another chain.
    fn chain(root: u8) -> Vec<Header> {
        let mut chain = Committee::new(4, 4, Hash([0; 32]));
        let (genesis, change) = (chain.head().clone(), chain.change(Action::Add(candidate(4))));
        let first = chain.extend(Hash([root; 32]), Vec::new(), vec![change]).block;
        let blocks = [genesis, first].into_iter().chain((2..=12).map(|_| chain.step().block));
        blocks.map(|it| it.header().clone()).collect()
    }

    fn proven(links: &Links) -> Vec<u64> {
        let proven = Vec::from_iter(links.proven().into_iter().flatten());
        assert_eq!(proven, Vec::from_iter((0..20).filter(|it| links.proves(*it))));
        proven
    }

    #[test]
    fn in_any_order_a_height_is_proven_if_headers_lead_from_it_to_a_certificate_of_the_newest_set()
    {
        let headers = chain(1);
        proptest!(|(added in prop::collection::vec((1..=12_usize, any::<bool>()), 0..24))| {
            let mut links = Links::default();
            links.follow(headers[4].set, None);
            for &(height, is_certified) in &added {
                links.insert(&headers[height], is_certified).unwrap();
            }
            let leads_up = |height: &u64| {
                let above = *height as usize..;
                let mut range = above.take_while(|it| added.iter().any(|(other, _)| other == it));
                range.any(|it| it >= 4 && added.contains(&(it, true)))
            };
            prop_assert_eq!(proven(&links), Vec::from_iter((1..=12).filter(leads_up)));
        });
    }

    #[test]
    fn a_handover_counts_only_until_the_next_set_has_certified_a_block() {
        let (forged, real, mut links) = (chain(1), chain(2), Links::default());
        links.follow(forged[1].set, None);
        forged[1..=2].iter().for_each(|it| links.insert(it, true).unwrap());
        links.follow(real[4].set, Some(&forged[3]));
        assert_eq!(proven(&links), [1, 2]);
        links.insert(&forged[3], true).unwrap();
        assert_eq!(proven(&links), [1, 2, 3]);
        links.insert(&real[5], true).unwrap();
        assert_eq!(proven(&links), [5]);
        assert_eq!(links.insert(&real[4], false).unwrap_err().held, forged[3].digest());
        assert_eq!(proven(&links), [5]);
    }

    #[test]
    fn a_pin_proves_only_the_block_that_it_names_and_outlasts_a_change_of_the_set() {
        let (forged, real) = (chain(1), chain(2));
        for (held, expected) in [(&forged, &[][..]), (&real, &[1, 2])] {
            let mut links = Links::default();
            links.pin(2, real[2].digest());
            held[1..=3].iter().for_each(|it| links.insert(it, false).unwrap());
            links.follow(real[4].set, None);
            assert_eq!(proven(&links), expected);
        }
    }
}
