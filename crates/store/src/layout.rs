//! Where the trie is cut into pages, and which of a page's links leads to which position.
//!
//! Pages hang at multiples of [`LEVELS`]. An *inner* page spans that many levels, and so has up to
//! [`FANOUT`] pages below it. A *bucket* has none, and holds all that is known below it.

use kestrel_trie::{Key, Node, Position};

pub(crate) const LEVELS: usize = 4;
pub(crate) const FANOUT: usize = 1 << LEVELS;
/// The most leaves in a bucket.
pub(crate) const BUCKET: usize = 64;
/// A hole counts as so many leaves, so that a bucket of holes is no larger than an inner page.
const HOLE_WEIGHT: usize = 3;

/// Whether all that `node` reveals is little enough for one bucket.
pub(crate) fn fits_bucket(node: Node<'_>) -> bool {
    node.leaves().len() + HOLE_WEIGHT * node.stub_count() <= BUCKET
}

pub(crate) fn starts_page(position: Position) -> bool {
    position.depth().is_multiple_of(LEVELS)
}

/// How many positions at `depth`, which is at most 32, lie to the left of `position`.
#[inline]
pub(crate) fn index(position: Position, depth: usize) -> usize {
    let [a, b, c, d, ..] = position.first_key().0;
    (u64::from(u32::from_be_bytes([a, b, c, d])) >> (32 - depth)) as usize
}

/// Which of its parent's links is for the page at `position`.
#[inline]
pub(crate) fn slot(position: Position) -> usize {
    slot_of(&position.first_key(), position.depth())
}

/// The same for the page at `depth` on the path of `key`. Two pages span a byte of the key.
#[inline]
pub(crate) fn slot_of(key: &Key, depth: usize) -> usize {
    let Some(above) = depth.checked_sub(LEVELS) else { return 0 };
    usize::from(key.0[above / 8] >> (LEVELS - above % 8)) % FANOUT
}

/// Where the page hangs that has this slot in the page at `parent`.
#[inline]
pub(crate) fn at_slot(parent: Position, slot: usize) -> Position {
    let (mut key, depth) = (parent.first_key(), parent.depth());
    key.0[depth / 8] |= (slot as u8) << (LEVELS - depth % 8);
    Position::of(&key, depth + LEVELS)
}
