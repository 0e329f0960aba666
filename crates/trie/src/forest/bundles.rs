//! Fragments without the branches that nobody is going to look at.
//!
//! A store keeps only the leaves of its small subtrees, so making their nodes is wasted: it takes half as
//! long as hashing them. A *bundle* is such a subtree as one node. It is whole and has its leaves, but
//! shows as a stub. A lookup in it searches those leaves.

use super::{BARE, Forest, LEAF, Nodes};
use crate::node::Slot;
use crate::{Fragment, Fringe, NodeId, Position};

impl Fragment {
    /// [`Self::from_fringe`], with a bundle for each whole branch that `is_bundle`. That is asked of all
    /// other branches too, in pre-order.
    pub fn bundled(
        position: Position,
        fringe: Fringe<'_>,
        mut is_bundle: impl FnMut(NodeId, Fringe<'_>) -> bool,
    ) -> Option<Self> {
        let (Forest(mut nodes), mut own) = (Forest::of_one(position, fringe)?, Vec::new());
        let shown = Fringe { leaves: &nodes.leaves, ..fringe };
        nodes.add_bundled(&mut own, 0, position, shown, &mut is_bundle);
        Some(Self { position, slots: own, leaves: std::mem::take(&mut nodes.leaves) })
    }

    /// Whether any of its nodes is a bundle.
    pub fn has_bundles(&self) -> bool {
        self.slots.iter().any(|slot| slot.nodes == 1 && slot.leaves > 1)
    }
}

impl Nodes {
    /// The number of the first leaf below a whole `node`.
    fn first_leaf(&self, mut node: u32) -> Option<u32> {
        let below = self.below.as_flattened();
        while let Some([left, right]) = self.children(node) {
            node = if below[left as usize] == BARE { right } else { left };
        }
        below[node as usize].checked_sub(LEAF)
    }

    /// Adds the subtree of `node`, which has this fringe, and returns its top.
    fn add_bundled(
        &self,
        slots: &mut Vec<Slot>,
        node: u32,
        position: Position,
        fringe: Fringe<'_>,
        is_bundle: &mut impl FnMut(NodeId, Fringe<'_>) -> bool,
    ) -> Slot {
        let (hash, is_whole) = (*self.hash(node), fringe.stubs.is_empty());
        let slot = match self.children(node) {
            Some([left, right]) if !(is_bundle(NodeId { position, hash }, fringe) && is_whole) => {
                // A search through the leaves would wait for memory at each step.
                let on_left =
                    self.first_leaf(right).zip(self.first_leaf(node)).filter(|_| is_whole);
                let fringes = on_left.map_or_else(
                    || fringe.split(position),
                    |(middle, first)| fringe.split_whole_at((middle - first) as usize),
                );
                let at = position.children();
                let left = self.add_bundled(slots, left, at.0, fringes[0], is_bundle);
                let right = self.add_bundled(slots, right, at.1, fringes[1], is_bundle);
                Slot::branch(hash, &left, &right)
            }
            _ => Slot {
                hash,
                nodes: 1,
                leaves: fringe.leaves.len() as u32,
                stubs: (!is_whole).into(),
            },
        };
        slots.push(slot);
        slot
    }
}
