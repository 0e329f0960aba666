//! Sets of keys that are unions of subtrees.

use std::ops::Range;

use kestrel_trie::{Key, Position};
use rangemap::RangeSet;

/// Where a stretch of keys begins or ends.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Edge {
    Before(Key),
    End,
}

pub(crate) type Keys = RangeSet<Edge>;

/// The keys below `position`.
pub(crate) fn below(position: Position) -> Range<Edge> {
    let end = position.next().map_or(Edge::End, |next| Edge::Before(next.first_key()));
    Edge::Before(position.first_key())..end
}

/// Whether some key is below both.
pub(crate) fn overlap(one: Position, other: Position) -> bool {
    one.contains(&other) || other.contains(&one)
}

/// Those of `keys` that are not among the `others`.
pub(crate) fn without(keys: &Keys, others: &Keys) -> Keys {
    keys.iter().flat_map(|stretch| others.gaps(stretch)).collect()
}

/// The part of all keys that they are, from 0 to 1.
pub(crate) fn share(keys: &Keys) -> f64 {
    let place = |edge: Edge| match edge {
        Edge::Before(key) => key.0.iter().rfold(0.0, |sum, byte| (sum + f64::from(*byte)) / 256.0),
        Edge::End => 1.0,
    };
    keys.iter().fold(0.0, |sum, stretch| sum + place(stretch.end) - place(stretch.start))
}

/// Adds the largest subtrees below `position` that they make up, in order, until there are `most`.
pub(crate) fn list(keys: &Keys, position: Position, most: usize, found: &mut Vec<Position>) {
    let stretch = below(position);
    if found.len() == most || !keys.overlaps(&stretch) {
        return;
    }
    if keys.gaps(&stretch).next().is_none() {
        return found.push(position);
    }
    <[_; 2]>::from(position.children()).into_iter().for_each(|it| list(keys, it, most, found));
}
