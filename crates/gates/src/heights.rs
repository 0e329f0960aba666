//! Sets of heights.

use rangemap::RangeInclusiveSet;

/// Heights.
pub type Set = RangeInclusiveSet<u64>;

/// Those of a `set` that are not in the `other`.
pub fn without(mut set: Set, other: &Set) -> Set {
    other.iter().for_each(|range| set.remove(range.clone()));
    set
}

pub(crate) fn size(set: &Set) -> u64 {
    set.iter().map(|range| range.end() - range.start() + 1).sum()
}
