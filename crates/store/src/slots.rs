//! The keys in 256 *slots*, by their first byte. A partial store decides for each slot whether paths
//! go into its cells or into the [log of paths](crate::path_log).

use std::ops::RangeInclusive;

use kestrel_trie::{Fragment, Key, Node, Position, View};

/// The depth of a slot's top node.
pub(crate) const SLOT_DEPTH: usize = 8;
pub(crate) const SLOTS: usize = 1 << SLOT_DEPTH;

/// A set of slots.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Slots([u64; SLOTS / 64]);

impl Slots {
    pub fn insert(&mut self, slot: u8) {
        self.0[usize::from(slot / 64)] |= 1 << (slot % 64);
    }

    pub fn contains(&self, slot: u8) -> bool {
        self.0[usize::from(slot / 64)] >> (slot % 64) & 1 == 1
    }

    pub fn is_empty(&self) -> bool {
        *self == Self::default()
    }

    pub fn iter(self) -> impl Iterator<Item = u8> {
        (0..=u8::MAX).filter(move |slot| self.contains(*slot))
    }

    /// Whether the top node of any of them is at `position` or below it.
    #[inline]
    pub fn any_from(&self, position: Position) -> bool {
        position.depth() <= SLOT_DEPTH
            && !self.is_empty()
            && slots_at(position).any(|slot| self.contains(slot))
    }
}

impl FromIterator<u8> for Slots {
    fn from_iter<I: IntoIterator<Item = u8>>(all: I) -> Self {
        let mut slots = Self::default();
        all.into_iter().for_each(|slot| slots.insert(slot));
        slots
    }
}

/// Where the top node of `slot` is.
pub(crate) fn top_of(slot: u8) -> Position {
    Position::of(&Key([slot; 32]), SLOT_DEPTH)
}

/// The slots that have keys below `position`.
pub(crate) fn slots_at(position: Position) -> RangeInclusive<u8> {
    let first = position.first_key().0[0];
    first..=first | u8::MAX.checked_shr(position.depth() as u32).unwrap_or(0)
}

/// Calls `visit` with the highest node that `fragment` reveals in each slot, or with one above the
/// slots that is no branch, and with its position.
pub(crate) fn each_top<'a>(fragment: &'a Fragment, visit: &mut impl FnMut(Position, Node<'a>)) {
    fn walk<'a>(position: Position, node: Node<'a>, visit: &mut impl FnMut(Position, Node<'a>)) {
        match node.view() {
            View::Branch(left, right) if position.depth() < SLOT_DEPTH => {
                let at = position.children();
                walk(at.0, left, visit);
                walk(at.1, right, visit);
            }
            _ if node.is_stub() => {}
            _ => visit(position, node),
        }
    }
    walk(fragment.position(), fragment.root(), visit);
}
