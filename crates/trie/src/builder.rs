//! Assembling a fragment, children first.

use crate::leaf::split;
use crate::node::Slot;
use crate::{Fragment, Hash, Key, Leaf, Node, NodeId, Position, View};

/// A stack of subtrees, from which [`Builder::join_as`] makes branches until one is left.
///
/// It lets a store put proofs together from its cells without hashing
/// anything twice. No sequence of calls gives a revealed node a hash that is not its own: misuse
/// panics.
pub struct Builder {
    position: Position,
    pub(crate) slots: Vec<Slot>,
    pub(crate) leaves: Vec<Leaf>,
}

impl Builder {
    /// Starts a fragment that will hang from `position`.
    pub fn new(position: Position) -> Self {
        Self::with_capacity(position, 0, 0)
    }

    /// The same, with room for so many nodes and leaves.
    pub fn with_capacity(position: Position, nodes: usize, leaves: usize) -> Self {
        Self { position, slots: Vec::with_capacity(nodes), leaves: Vec::with_capacity(leaves) }
    }

    /// Pushes a copy of all that `node` reveals.
    #[inline]
    pub fn push(&mut self, node: Node<'_>) {
        // Most are stubs, which are not worth a call to copy.
        if node.node_count() == 1 && node.leaves.is_empty() {
            return self.slots.push(*node.slot());
        }
        self.slots.extend_from_slice(node.slots);
        self.leaves.extend_from_slice(node.leaves);
    }

    /// Pushes a stub, or the empty subtree for [`Hash::EMPTY`].
    #[inline]
    pub fn push_hash(&mut self, hash: Hash) {
        self.slots.push(Slot { hash, nodes: 1, leaves: 0, stubs: u32::from(hash != Hash::EMPTY) });
    }

    /// Most of a proof is the paths of lone keys, whose turns the processor cannot guess. So the hash
    /// beside such a path is offered both before and after the rest of it, and kept once.
    #[inline]
    pub(crate) fn push_hash_if(&mut self, is_its_turn: bool, hash: Hash) {
        self.push_hash(hash);
        self.slots.truncate(self.slots.len() - usize::from(!is_its_turn));
    }

    /// Pushes the top `levels` of branches of `node`, with stubs for the branches below.
    pub fn push_top(&mut self, node: Node<'_>, levels: usize) {
        match node.view() {
            View::Branch(..) if levels == 0 => self.push_hash(node.hash()),
            View::Branch(left, right) => {
                self.push_top(left, levels - 1);
                self.push_top(right, levels - 1);
                self.push_branch(node.hash());
            }
            _ => self.push(node),
        }
    }

    /// Pushes the paths through `node`, which is at `depth`, of sorted keys that pass through it.
    pub fn push_paths(&mut self, node: Node<'_>, depth: usize, keys: &[Key]) {
        match node.view() {
            _ if keys.is_empty() => self.push_hash(node.hash()),
            View::Branch(left, right) => {
                let (left_keys, right_keys) = split(keys, depth);
                self.push_paths(left, depth + 1, left_keys);
                self.push_paths(right, depth + 1, right_keys);
                self.push_branch(node.hash());
            }
            _ => self.push(node),
        }
    }

    /// Replaces the top two subtrees by their branch, which is known already and so needs no hashing.
    ///
    /// # Panics
    /// If the top two subtrees are not the children of `branch`.
    #[inline]
    pub fn join_as(&mut self, branch: Node<'_>) {
        let (left, right) = self.top_two();
        let same = matches!(
            branch.view(),
            View::Branch(l, r) if l.hash() == left.hash && r.hash() == right.hash
        );
        assert!(same, "joined subtrees that are not this branch's children");
        self.push_branch(branch.hash());
    }

    /// The one subtree on the stack.
    ///
    /// # Panics
    /// If there is not exactly one.
    pub fn finish(self) -> Fragment {
        let top = self.slots.last().map(|slot| slot.nodes as usize);
        assert_eq!(top, Some(self.slots.len()), "a fragment has one top node");
        Fragment { position: self.position, slots: self.slots, leaves: self.leaves }
    }

    #[inline]
    pub(crate) fn push_leaf(&mut self, leaf: Leaf, hash: Hash) {
        self.slots.push(Slot { hash, nodes: 1, leaves: 1, stubs: 0 });
        self.leaves.push(leaf);
    }

    #[inline]
    pub(crate) fn push_branch(&mut self, hash: Hash) {
        let (left, right) = self.top_two();
        self.slots.push(Slot::branch(hash, left, right));
    }

    #[inline]
    pub(crate) fn top_two(&self) -> (&Slot, &Slot) {
        let last = self.slots.len() - 1;
        let right = &self.slots[last];
        (&self.slots[last - right.nodes as usize], right)
    }
}

impl Fragment {
    /// The fragment that knows a hash and nothing else.
    pub fn stub(id: NodeId) -> Self {
        let mut builder = Builder::new(id.position);
        builder.push_hash(id.hash);
        builder.finish()
    }

    /// All that it reveals from `position` down.
    pub fn subtree(&self, position: Position) -> Option<Self> {
        let (node, mut builder) = (self.node(position)?, Builder::new(position));
        builder.push(node);
        Some(builder.finish())
    }

    /// Its top `levels` of branches, with stubs for the branches below.
    #[must_use]
    pub fn top(&self, levels: usize) -> Self {
        let mut builder = Builder::new(self.position);
        builder.push_top(self.root(), levels);
        builder.finish()
    }
}
