//! The choices in the order of the fill, and the count of where blocks' keys fall.

use std::collections::BTreeMap;

use kestrel_trie::{Hole, Position};

/// What the fill takes first.
#[derive(Clone, Copy, Debug)]
pub struct Order {
    /// How far below the chunks the top of the trie is fetched.
    pub top_below_chunks: usize,
    /// The bytes that it takes before it is released.
    pub allowance: u64,
    /// Whether the chunks in which witnesses had most keys go before the lap.
    pub hot_first: bool,
}

impl Default for Order {
    fn default() -> Self {
        Self { top_below_chunks: 4, allowance: 40_000_000, hot_first: false }
    }
}

/// For each chunk that is still to be fetched, how many keys witnesses have lacked in it.
#[derive(Default)]
pub(super) struct Heat(BTreeMap<Position, u32>);

impl Heat {
    pub fn count(&mut self, holes: &[Hole], depth: usize) {
        for key in holes.iter().flat_map(|hole| &hole.keys) {
            *self.0.entry(Position::of(key, depth)).or_default() += 1;
        }
    }

    pub fn take_hottest(&mut self, most: usize) -> Vec<Position> {
        let mut hottest: Vec<_> = self.0.keys().copied().collect();
        hottest.sort_by_cached_key(|position| std::cmp::Reverse(self.0[position]));
        hottest.truncate(most);
        self.0.retain(|position, _| !hottest.contains(position));
        hottest
    }
}
