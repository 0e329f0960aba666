//! The *crown* of a head: its top levels, which the log keeps beside the records.
//!
//! Recovery computes every branch from the cells' hashes. If some of those are lost, it gets another
//! root, and could count nothing as held until a peer showed it the top. When every node has lost a
//! different part, no peer can. The crown says which parts still have the right hash.

use kestrel_trie::{Fragment, Fringe, Hash, NodeId, Position};

use super::Target;
use super::revealed::Revealed;
use super::walk::wanted_children;
use crate::tree::{Cursor, Shape, Snapshot};

impl Target<'_> {
    /// The encoded top `levels` of the head that this makes of `old`, as far as they are known. Empty
    /// if only the root is.
    pub fn crown(&self, old: &Snapshot, levels: usize) -> Vec<u8> {
        let (mut pieces, mut stubs) = (self.pieces.to_vec(), Vec::new());
        pieces.sort_by_key(|piece| piece.position());
        let after = self.update.map(|update| update.after().cut(levels, |_| false));
        pieces.splice(..0, &after);
        list(old.root(), self.root, &Revealed::new(&pieces, None), levels, &mut stubs);
        let crown = Fragment::from_fringe(Position::ROOT, Fringe { leaves: &[], stubs: &stubs });
        let crown = crown.filter(|crown| crown.hash() == self.root && !crown.root().is_stub());
        crown.map_or(Vec::new(), |crown| crown.encode())
    }
}

/// Adds the lowest nodes of the crown that lie below `cursor`, which is to have the hash `wanted`.
fn list(
    cursor: Cursor<'_>,
    wanted: Hash,
    revealed: &Revealed<'_>,
    levels: usize,
    stubs: &mut Vec<NodeId>,
) {
    let position = cursor.position;
    let is_listed = wanted == Hash::EMPTY
        || position.depth() < levels
            && cursor.open(|cursor, shape| {
                let Shape::Branch { children, masked } = shape else { return false };
                let hashes = wanted_children(cursor.hash(), wanted, revealed, children, masked);
                let Some(hashes) = hashes else { return false };
                for (side, revealed) in revealed.split(position).iter().enumerate() {
                    list(children[side], hashes[side], revealed, levels, stubs);
                }
                true
            });
    if !is_listed {
        stubs.push(NodeId { position, hash: wanted });
    }
}
