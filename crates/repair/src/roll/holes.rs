//! Some holes of one version.

use std::ops::Range;
use std::sync::Arc;

use kestrel_store::{Error, Store};
use kestrel_trie::{Hash, NodeId, Position};

/// It holds no version, which would keep the store from freeing disk.
pub(super) struct Holes {
    pub height: u64,
    /// In order.
    pub positions: Arc<[Position]>,
    pub hashes: Vec<Hash>,
}

impl Holes {
    /// The first holes of the head `from` a position on, if there are any.
    pub fn list(store: &Store, from: Position, most: usize) -> Result<Option<Self>, Error> {
        let missing = store.missing(from, Position::MAX_DEPTH, most)?;
        Ok(missing.filter(|it| !it.subtrees.is_empty()).map(|it| Self {
            height: it.head.height(),
            positions: it.subtrees.iter().map(|hole| hole.position).collect(),
            hashes: it.subtrees.iter().map(|hole| hole.hash).collect(),
        }))
    }

    pub fn id(&self, index: usize) -> NodeId {
        NodeId { position: self.positions[index], hash: self.hashes[index] }
    }

    /// Those below `position`, or the one that it lies in.
    pub fn at(&self, position: Position) -> Range<usize> {
        let start = self.positions.partition_point(|it| *it < position && !it.contains(&position));
        start..self.positions.partition_point(|it| *it < position || position.contains(it))
    }

    /// The deepest position that has all the missing keys of this one, if it has any.
    pub fn narrow(&self, position: Position) -> Option<Position> {
        let holes = &self.positions[self.at(position)];
        let (first, last) = (holes.first()?, holes.last()?);
        let mut above = (position.depth()..=first.depth()).map(|depth| first.ancestor(depth));
        Some(above.rfind(|it| it.contains(last)).unwrap_or(position))
    }
}
