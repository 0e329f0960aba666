//! Dividing a cell whose division the log has lost.
//!
//! The frame that divides a cell gives all its parts anew. If that frame is lost, a later one names a
//! part that recovery has never seen. The other parts then get the leaves that the cell had, which may be
//! the last copy of them. They are out of date, and count only where the hashes above bear them out.

use std::sync::Arc;

use kestrel_trie::{Fragment, Fringe, Hash, Leaf, Position};

use super::{Address, Index};
use crate::cell::{Cell, Editor};
use crate::log::frame::Frame;

impl Index {
    /// Like [`Self::divide`], but each half has its leaves of the cell, as edits. It reads the disk,
    /// and leaves an error with the `frame`.
    pub(super) fn divide_with_leaves(
        &mut self,
        at: u32,
        position: Position,
        address: Address,
        frame: &Frame,
    ) -> u32 {
        let leaves = Cell::remains(position, &self.read_base(address, frame), &self.edits(address));
        let hash = self.nodes[at as usize].hash;
        let is_sound = hash_of(position, &leaves) == Some(hash);
        let children = self.divide(at);
        for (child, half) in (children..).zip(<[_; 2]>::from(position.children())) {
            let (leaves, mut edits) = (half.select(&leaves), Vec::new());
            Editor::new(half, &mut edits).all(Fringe { leaves, stubs: &[] });
            self.add_edits(child, &edits);
            // The halves of a cell that would have failed its check must fail theirs, since their
            // leaves may be of different ages.
            let own = hash_of(half, leaves).filter(|_| is_sound || leaves.is_empty());
            self.nodes[child as usize].hash = own.unwrap_or(hash);
        }
        children
    }

    /// Empty if the cell has no base, or its sectors are bad.
    fn read_base(&mut self, address: Address, frame: &Frame) -> Vec<u8> {
        let Some(file) = self.bases.file(address).cloned() else { return Vec::new() };
        let mut bytes = vec![0; address.length.into()];
        match file.handle.read(address.offset.into(), &mut bytes) {
            Ok(true) => {}
            Ok(false) => bytes.clear(),
            Err(error) => _ = frame.failed_read.set(error),
        }
        if !self.inherited_from.iter().any(|known| Arc::ptr_eq(known, &file)) {
            self.inherited_from.push(file);
        }
        bytes
    }
}

fn hash_of(position: Position, leaves: &[Leaf]) -> Option<Hash> {
    Fragment::from_leaves(position, leaves).ok().map(|subtree| subtree.hash())
}
