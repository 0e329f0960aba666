//! How far ahead of its chunks the fill fetches the top of the trie.
//!
//! Once the top of a *part*, which is a 256th of the keys, is stored, so is every block's path through
//! it. That costs more than to execute the block. So a part gets its top only a moment before its chunks.

use std::collections::BTreeSet;

use kestrel_trie::Position;

use super::messages::Scan;
use crate::wire::HeldMap;

pub(super) fn part_of(position: Position) -> u8 {
    position.first_key().0[0]
}

#[derive(Default)]
pub(super) struct Window {
    /// The parts that had their tops in this lap of the sweep, or for whose tops a peer has been asked.
    tried: BTreeSet<u8>,
}

impl Window {
    /// Of the first `count` of these `parts`, those whose tops are to be looked at.
    pub fn ahead(&self, parts: impl Iterator<Item = u8>, count: usize, awaited: &[u8]) -> Vec<u8> {
        let is_new = |part: &u8| !self.tried.contains(part) && !awaited.contains(part);
        parts.take(count).filter(is_new).collect()
    }

    pub fn on_tried(&mut self, part: u8) {
        self.tried.insert(part);
    }

    /// Its top is to be looked at again.
    pub fn forget(&mut self, part: u8) {
        self.tried.remove(&part);
    }

    /// Ends a `scan` for chunks at `depth` at the first hole above them that a top is yet to fill.
    pub fn cut(&self, scan: &mut Scan, depth: usize, awaited: &[u8]) {
        let waits = |position: Position| {
            let part = part_of(position);
            (HeldMap::DEPTH..depth).contains(&position.depth())
                && (awaited.contains(&part) || !self.tried.contains(&part))
        };
        if let Some(at) = scan.missing.iter().position(|(id, _)| waits(id.position)) {
            scan.next = Some(scan.missing[at].0.position);
            scan.missing.truncate(at);
        }
    }
}
