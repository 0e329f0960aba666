//! Revealing a fragment's stubs from other fragments.

use std::borrow::Borrow;

use crate::{Builder, Fragment, Node, Position, Side, View};

impl Fragment {
    /// This fragment, with every stub revealed for which some piece has a node of the same position
    /// and hash.
    ///
    /// Pieces may hang anywhere, overlap, and come from other versions of the trie: whatever does
    /// not match is passed over. So a merge cannot fail, and never changes the hash.
    #[must_use]
    pub fn merge<P: Borrow<Self>>(&self, pieces: &[P]) -> Self {
        let pieces = pieces.iter().map(Borrow::borrow);
        let (mut below, above): (Vec<&Self>, Vec<&Self>) =
            pieces.partition(|piece| self.position.contains(&piece.position));
        below.sort_by_key(|piece| piece.position);

        let nodes = below.iter().map(|piece| piece.root().node_count()).sum::<usize>()
            + self.root().node_count();
        let leaves =
            below.iter().map(|piece| piece.leaves.len()).sum::<usize>() + self.leaves.len();
        let mut merge = Merge {
            builder: Builder::with_capacity(self.position, nodes, leaves),
            others: above.iter().filter_map(|piece| piece.node(self.position)).collect(),
        };
        merge.node(self.root(), self.position, 0, &below);
        merge.builder.finish()
    }
}

struct Merge<'a> {
    builder: Builder,
    /// A stack with a run for each level being walked: the pieces' nodes at that position.
    others: Vec<Node<'a>>,
}

impl<'a> Merge<'a> {
    /// `others[run..]` are at `position`, and are popped. `pieces` hang from it or below, in order.
    fn node(&mut self, own: Node<'a>, position: Position, run: usize, pieces: &[&'a Fragment]) {
        let (here, pieces) = pieces.split_at(pieces.partition_point(|p| p.position == position));
        self.others.extend(here.iter().map(|piece| piece.root()));

        let reveals = |other: &Node<'_>| other.hash() == own.hash() && !other.is_stub();
        let found = own.is_stub().then(|| self.others[run..].iter().position(reveals)).flatten();
        let node = found.map_or(own, |index| self.others.swap_remove(run + index));

        self.others[run..].iter().chain([&node]).for_each(Node::look_ahead);
        let end = self.others.len();
        let may_grow = !node.is_whole() && (end > run || !pieces.is_empty());
        match node.view() {
            View::Branch(left, right) if may_grow => {
                let middle = position.child(Side::Right);
                let (before, after) =
                    pieces.split_at(pieces.partition_point(|p| p.position < middle));
                for (side, child, pieces) in
                    [(Side::Left, left, before), (Side::Right, right, after)]
                {
                    for index in run..end {
                        self.others.extend(self.others[index].child(side));
                    }
                    self.node(child, position.child(side), end, pieces);
                }
                self.builder.push_branch(node.hash());
            }
            _ => self.builder.push(node),
        }
        self.others.truncate(run);
    }
}
