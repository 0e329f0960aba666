//! Which records a shelf holds, and how sure that is. No I/O.
//!
//! A slot in a file is only a claim. A power cut can leave it without its record, and a record whose
//! sync has failed reads back from the page cache although the disk lacks it. So a block is
//! *confirmed* only once this process has synced it, or has read it from the disk.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::RangeInclusive,
};

use rangemap::RangeInclusiveSet;

use super::segment::HEIGHTS;
use crate::params::MAX_BARE;

pub(crate) type Heights = RangeInclusive<u64>;

#[derive(Default)]
pub(crate) struct Inventory {
    /// The numbers of the files whose tables have not been read yet.
    pub(super) unlisted: BTreeSet<u64>,
    /// The heights that have a record, with nothing known against it.
    held: RangeInclusiveSet<u64>,
    /// Those of them that an earlier process wrote, and that this one has not checked.
    unchecked: RangeInclusiveSet<u64>,
    /// Those whose sync has not returned.
    unsynced: RangeInclusiveSet<u64>,
    /// The heights that are not held, but whose records may still be on the disk.
    doubted: RangeInclusiveSet<u64>,
    bare: Bare,
}

impl Inventory {
    /// A table has a slot for this height.
    pub(super) fn listed(&mut self, height: u64, is_certified: bool) {
        self.hold(height, is_certified);
        self.unchecked.insert(height..=height);
    }

    pub(super) fn written(&mut self, height: u64, is_certified: bool) {
        self.hold(height, is_certified);
        self.unsynced.insert(height..=height);
    }

    fn hold(&mut self, height: u64, is_certified: bool) {
        self.forget(height..=height);
        self.held.insert(height..=height);
        if !is_certified {
            self.bare.insert(height);
        }
    }

    /// Its record has been synced, and read from the disk.
    pub(super) fn checked(&mut self, height: u64, is_certified: bool) {
        if self.doubted.contains(&height) {
            self.hold(height, is_certified);
        }
        self.unchecked.remove(height..=height);
    }

    pub(super) fn synced(&mut self, height: u64) {
        self.unsynced.remove(height..=height);
    }

    pub(super) fn doubt(&mut self, heights: Heights) {
        self.forget(heights.clone());
        self.doubted.insert(heights);
    }

    pub(super) fn forget(&mut self, heights: Heights) {
        for set in [&mut self.held, &mut self.unchecked, &mut self.unsynced, &mut self.doubted] {
            set.remove(heights.clone());
        }
        self.bare.remove(heights);
    }

    pub(crate) fn holds(&self, height: u64) -> bool {
        self.held.contains(&height)
    }

    /// Whether a record at `height` or above is held.
    pub(super) fn has_any_from(&self, height: u64) -> bool {
        self.held.last().is_some_and(|range| *range.end() >= height)
    }

    /// The ranges of heights `within` that are held, ascending.
    pub(crate) fn held(&self, within: Heights) -> Vec<Heights> {
        clip(&self.held, within)
    }

    /// The same of those that are not. A file that has not been listed counts as empty.
    pub(crate) fn gaps(&self, within: Heights) -> Vec<Heights> {
        if within.is_empty() { Vec::new() } else { self.held.gaps(&within).collect() }
    }

    pub(crate) fn unchecked(&self, within: Heights) -> Vec<Heights> {
        clip(&self.unchecked, within)
    }

    /// The heights `within` that are known to be on the disk.
    pub(crate) fn confirmed(&self, within: Heights) -> RangeInclusiveSet<u64> {
        let mut held = RangeInclusiveSet::from_iter(self.held(within));
        self.unchecked.iter().chain(self.unsynced.iter()).for_each(|it| held.remove(it.clone()));
        held
    }

    pub(crate) fn doubted(&self, within: Heights) -> Vec<Heights> {
        clip(&self.doubted, within)
    }

    /// The ranges of over [`MAX_BARE`] blocks without a certificate, as far as they lie `within`.
    pub(crate) fn bare(&self, within: Heights) -> Vec<Heights> {
        clip(&self.bare.long_ranges, within)
    }

    /// The held blocks without a certificate that end at `top`, unless that is one of the long ranges.
    pub(crate) fn short_bare_range(&self, top: u64) -> Option<Heights> {
        let below = (top.saturating_sub(MAX_BARE)..=top).rev();
        let range = below.take_while(|height| self.bare.contains(*height)).last()?..=top;
        (length(&range) <= MAX_BARE).then_some(range)
    }

    /// The highest block of a held `range` that has a certificate of its own, if it is near the top.
    pub(crate) fn highest_certified(&self, range: Heights) -> Option<u64> {
        range
            .rev()
            .take(HEIGHTS as usize)
            .find(|height| self.holds(*height) && !self.bare.contains(*height))
    }

    /// The files with heights `within` whose tables have not been read.
    pub(crate) fn unlisted(&self, within: Heights) -> impl Iterator<Item = u64> {
        let files = within.start() / HEIGHTS..=within.end() / HEIGHTS;
        let files = (!within.is_empty()).then(|| self.unlisted.range(files));
        files.into_iter().flatten().copied()
    }

    /// The highest record that is known to be on the disk, or 0.
    pub(crate) fn highest_confirmed(&self) -> u64 {
        let highest_in = |range: &Heights| {
            let checked = Vec::from_iter(self.unchecked.gaps(range));
            checked.iter().rev().find_map(|part| self.unsynced.gaps(part).last())
        };
        self.held.iter().rev().find_map(highest_in).map_or(0, |range| *range.end())
    }

    /// Whether every block at `heights` is known to be on the disk.
    pub(crate) fn confirms(&self, heights: Heights) -> bool {
        heights.is_empty()
            || (self.held.gaps(&heights).next().is_none()
                && !self.unchecked.overlaps(&heights)
                && !self.unsynced.overlaps(&heights))
    }
}

/// The held blocks without a certificate of their own. A peer chooses which those are, so each takes
/// one bit, and only the long ranges are listed.
#[derive(Default)]
struct Bare {
    words: BTreeMap<u64, u128>,
    long_ranges: RangeInclusiveSet<u64>,
}

impl Bare {
    const BITS: u64 = u128::BITS as u64;

    fn contains(&self, height: u64) -> bool {
        let word = self.words.get(&(height / Self::BITS));
        word.is_some_and(|word| word >> (height % Self::BITS) & 1 == 1)
    }

    fn insert(&mut self, height: u64) {
        *self.words.entry(height / Self::BITS).or_default() |= 1 << (height % Self::BITS);
        self.judge(height);
    }

    fn remove(&mut self, heights: Heights) {
        for height in heights.clone() {
            if let Some(word) = self.words.get_mut(&(height / Self::BITS)) {
                *word &= !(1 << (height % Self::BITS));
                if *word == 0 {
                    self.words.remove(&(height / Self::BITS));
                }
            }
        }
        if self.long_ranges.overlaps(&heights) {
            self.long_ranges.remove(heights.clone());
            self.judge(heights.start().saturating_sub(1));
            self.judge(heights.end() + 1);
        }
    }

    /// Lists the range around `height` if it is long, and unlists it if not.
    fn judge(&mut self, height: u64) {
        let is_bare = |height: &u64| self.contains(*height);
        let bottom = (height.saturating_sub(MAX_BARE)..=height).rev().take_while(is_bare).last();
        let top = (height..=height.saturating_add(MAX_BARE)).take_while(is_bare).last();
        match bottom.zip(top).map(|(bottom, top)| bottom..=top) {
            Some(range) if length(&range) > MAX_BARE => self.long_ranges.insert(range),
            Some(range) => self.long_ranges.remove(range),
            None => {}
        }
    }
}

pub(crate) fn clip(set: &RangeInclusiveSet<u64>, within: Heights) -> Vec<Heights> {
    if within.is_empty() {
        return Vec::new();
    }
    let clip =
        |range: &Heights| *range.start().max(within.start())..=*range.end().min(within.end());
    set.overlapping(&within).map(clip).collect()
}

/// `heights` may be empty.
pub(crate) fn set_of(heights: Heights) -> RangeInclusiveSet<u64> {
    Some(heights).filter(|it| !it.is_empty()).into_iter().collect()
}

pub(crate) fn length(range: &Heights) -> u64 {
    range.end() - range.start() + 1
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn the_long_bare_runs_are_those_of_a_plain_set(
            steps in prop::collection::vec((100..160_u64, 0..20_u64, any::<bool>()), 0..30),
        ) {
            let (mut bare, mut plain) = (Bare::default(), RangeInclusiveSet::new());
            for (first, more, is_added) in steps {
                if is_added {
                    (first..=first + more).for_each(|height| bare.insert(height));
                    plain.insert(first..=first + more);
                } else {
                    bare.remove(first..=first + more / 4);
                    plain.remove(first..=first + more / 4);
                }
                let long = plain.iter().filter(|range| length(range) > MAX_BARE);
                prop_assert!(long.eq(bare.long_ranges.iter()));
            }
        }
    }
}
