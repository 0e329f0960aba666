//! Hashing many small subtrees at once, from their fringes, and making nodes only of what is wanted.
//!
//! Leaves and stubs are the *ends* of a subtree. Any two neighbours part at one branch, whose depth is the
//! number of bits that they share. So one pass over the ends finds all branches: each end adds those from
//! where it parts from the end before it, down to where it parts from the next.
//!
//! ```text
//! ends      0010   0011   1000        0010 adds the branches at depths 0, 1, 2 and 3
//! shared        3      0              0011 hangs from that at 3, and 1000 from that at 0
//! ```

mod bundles;

use std::sync::Mutex;

use crate::leaf::split;
use crate::node;
use crate::pairs::{Pair, Slot, Unhashed, hash_in, set_hash, side_of};
use crate::scratch::{Reusable, Scratch};
use crate::{Builder, Fragment, Fringe, Hash, Key, Leaf, NodeId, PathsBuilder, Position};

/// In [`Nodes::below`]: a stub or an empty subtree. The first pair is no branch.
const BARE: u32 = 0;
/// Added there to the number of a leaf.
const LEAF: u32 = 1 << 31;

/// Nearly every end adds fewer branches.
const FEW: usize = 8;

/// Verifies many small fragments at once, in a third of the time that each would take alone.
#[derive(Default)]
pub struct Verifier(Scratch<Nodes>);

/// What a [`Verifier`] read, by the order in which it was read.
pub struct Forest(Scratch<Nodes>);

/// A node is known by the slot of its hash.
#[derive(Default)]
struct Nodes {
    /// For each subtree one that has only its top, and then its branches in pre-order.
    pairs: Vec<Pair>,
    /// For each slot, the number of the pair or the leaf that is there.
    below: Vec<[u32; 2]>,
    leaves: Vec<Leaf>,
    stubs: Vec<(Slot, Hash)>,
    unhashed: Unhashed,
    /// What each subtree should be, and its top.
    trees: Vec<(NodeId, Slot)>,
    /// For each depth, the slot that the next end has if it parts from the last one just above, less twice
    /// that depth. So it is the same along the branches of one end.
    parted: Vec<Slot>,
}

/// A subtree of a [`Forest`] that hashes to what was trusted.
#[derive(Clone, Copy)]
pub struct Checked<'a> {
    nodes: &'a Nodes,
    position: Position,
    top: Slot,
}

impl Reusable for Nodes {
    fn spare() -> &'static Mutex<Vec<Self>> {
        static SPARE: Mutex<Vec<Nodes>> = Mutex::new(Vec::new());
        &SPARE
    }

    fn clear(&mut self) -> usize {
        self.pairs.clear();
        self.below.clear();
        self.leaves.clear();
        self.stubs.clear();
        self.unhashed.clear();
        self.trees.clear();
        self.pairs.capacity() * size_of::<Pair>()
    }
}

impl Verifier {
    /// Like [`Fragment::from_fringe`], except that the hashing is done later, and the [`Forest`]
    /// compares the result with `trusted`. Returns the fragment's number there.
    pub fn read(&mut self, fringe: Fringe<'_>, trusted: NodeId) -> Option<usize> {
        fringe.is_valid_at(trusted.position).then_some(())?;
        let nodes = &mut *self.0;
        nodes.parted.resize(Position::MAX_DEPTH + 1 + FEW, 0);
        let (mut from, top) = (trusted.position.depth(), 2 * nodes.unhashed.count as u32);
        nodes.unhashed.skip(1);
        nodes.parted[from] = top.wrapping_sub(2 * from as u32);
        let (mut leaves, mut stubs) = (fringe.leaves, fringe.stubs);
        while let [NodeId { position, hash }, later @ ..] = stubs {
            let before = leaves.iter().take_while(|it| it.key < position.bits).count();
            from = nodes.add_leaves(&leaves[..before], from, Some(&position.bits));
            // It hides all that lies below it.
            let hidden = leaves[before..].iter().take_while(|it| position.covers(&it.key));
            leaves = &leaves[before + hidden.count()..];
            stubs = &later[later.iter().take_while(|it| position.contains(&it.position)).count()..];
            let next =
                [leaves.first().map(|it| &it.key), stubs.first().map(|it| &it.position.bits)];
            let slot = nodes.add_path(&position.bits, from, position.depth());
            nodes.stubs.push((slot, *hash));
            from = apart(&position.bits, next.into_iter().flatten().min());
        }
        nodes.add_leaves(leaves, from, None);
        nodes.trees.push((trusted, top));
        Some(nodes.trees.len() - 1)
    }

    /// Hashes all that was read.
    pub fn finish(mut self) -> Forest {
        let Nodes { pairs, below, leaves, stubs, unhashed, .. } = &mut *self.0;
        pairs.resize(unhashed.count, Pair::EMPTY);
        stubs.iter().for_each(|(slot, hash)| set_hash(pairs, *slot, *hash));
        unhashed.hash(pairs, leaves);
        below.resize(pairs.len(), [BARE; 2]);
        let below = below.as_flattened_mut();
        unhashed.leaves.iter().for_each(|(leaf, slot)| below[*slot as usize] = LEAF + leaf);
        unhashed.branches().iter().for_each(|(pair, slot)| below[*slot as usize] = *pair);
        Forest(self.0)
    }
}

/// The depth from which `key` has nodes apart from the `next`.
#[inline]
fn apart(key: &Key, next: Option<&Key>) -> usize {
    next.map_or(0, |next| key.shared_bits(next) + 1)
}

impl Forest {
    /// That of one subtree, whose top is the first slot.
    fn of_one(position: Position, fringe: Fringe<'_>) -> Option<Self> {
        let mut verifier = Verifier::default();
        verifier.read(fringe, NodeId { position, hash: Hash::EMPTY })?;
        Some(verifier.finish())
    }

    /// `None` unless the fragment with this number hashes to what was trusted.
    #[inline]
    pub fn tree(&self, number: usize) -> Option<Checked<'_>> {
        let (NodeId { position, hash }, top) = *self.0.trees.get(number)?;
        (*self.0.hash(top) == hash).then_some(Checked { nodes: &self.0, position, top })
    }
}

impl Nodes {
    /// Adds leaves, of which the first has its own nodes from the depth `from`, and after which comes the
    /// end `next`. Returns the same depth for that.
    fn add_leaves(&mut self, leaves: &[Leaf], mut from: usize, next: Option<&Key>) -> usize {
        for (at, Leaf { key, .. }) in leaves.iter().enumerate() {
            let apart = apart(key, leaves.get(at + 1).map(|it| &it.key).or(next));
            let (slot, number) = (self.add_path(key, from, apart), (self.leaves.len() + at) as u32);
            self.unhashed.leaves.push((number, slot));
            from = apart;
        }
        self.leaves.extend_from_slice(leaves);
        from
    }

    /// Adds any branches that an end has from one depth to the other, and returns its slot.
    #[inline(always)]
    fn add_path(&mut self, key: &Key, from: usize, to: usize) -> Slot {
        let (top, branches) =
            (self.parted[from].wrapping_add(2 * from as u32), to.saturating_sub(from));
        let right = (2 * self.unhashed.count as u32 + 1).wrapping_sub(2 * (from as u32 + 1));
        self.parted[from + 1..][..FEW].fill(right);
        if branches > FEW {
            self.parted[from + 1..=to].fill(right);
        }
        self.unhashed.add_path(key, from, branches, top)
    }

    #[inline]
    fn hash(&self, node: Slot) -> &Hash {
        hash_in(&self.pairs, node)
    }

    #[inline]
    fn children(&self, node: Slot) -> Option<[Slot; 2]> {
        let pair = self.below.as_flattened()[node as usize];
        (BARE + 1..LEAF).contains(&pair).then(|| [2 * pair, 2 * pair + 1])
    }

    #[inline]
    fn leaf(&self, node: Slot) -> Option<&Leaf> {
        let number = self.below.as_flattened()[node as usize].checked_sub(LEAF)?;
        Some(&self.leaves[number as usize])
    }

    /// All nodes of its only subtree. The sizes go from the bottom up, and then the places from the top
    /// down, so these loops take no turns that the processor would have to guess.
    fn to_fragment(&self, position: Position) -> Fragment {
        let below = self.below.as_flattened();
        // The pair of a branch, and for any other node the first, which stands for none.
        let pair = |node: usize| {
            std::hint::select_unpredictable(below[node] < LEAF, below[node], BARE) as usize
        };
        let mut sizes = vec![[1, 0, 0]; self.pairs.len()];
        let slot = |sizes: &[[u32; 3]], node: usize| {
            let (hash, [nodes, leaves, stubs]) = (*self.hash(node as u32), sizes[pair(node)]);
            let is_stub = (below[node] == BARE) & (hash != Hash::EMPTY);
            let leaves = leaves + u32::from(below[node] >= LEAF);
            node::Slot { hash, nodes, leaves, stubs: stubs + u32::from(is_stub) }
        };
        for at in (1..sizes.len()).rev() {
            let it =
                node::Slot::branch(Hash::EMPTY, &slot(&sizes, 2 * at), &slot(&sizes, 2 * at + 1));
            sizes[at] = [it.nodes, it.leaves, it.stubs];
        }
        // The top is last, so it is the one slot that is not written again.
        let top = slot(&sizes, 0);
        let (mut own, mut places) =
            (vec![top; top.nodes as usize], vec![top.nodes - 1; sizes.len()]);
        for at in 1..sizes.len() {
            let [left, right] = [2 * at, 2 * at + 1].map(|node| (node, slot(&sizes, node)));
            let right_at = places[at] - 1;
            for ((node, slot), place) in [(left, right_at - right.1.nodes), (right, right_at)] {
                (own[place as usize], places[pair(node)]) = (slot, place);
            }
        }
        Fragment { position, slots: own, leaves: self.leaves.clone() }
    }

    fn push_top(&self, builder: &mut Builder, node: Slot, levels: usize) {
        let hash = *self.hash(node);
        match (self.children(node).filter(|_| levels > 0), self.leaf(node)) {
            (Some(children), _) => {
                children.into_iter().for_each(|child| self.push_top(builder, child, levels - 1));
                builder.push_branch(hash);
            }
            (_, Some(leaf)) => builder.push_leaf(*leaf, hash),
            _ => builder.push_hash(hash),
        }
    }

    fn push_paths(&self, builder: &mut PathsBuilder, mut node: Slot, keys: &[Key]) {
        let Some((first, last)) = keys.first().zip(keys.last()) else {
            return builder.push_hash(self.hash(node));
        };
        let (top, hash) = (builder.depth(), self.hash(node));
        while let Some([left, right]) = self.children(node) {
            let depth = builder.depth();
            if first.side(depth) != last.side(depth) {
                let keys = split(keys, depth);
                builder.push_branch();
                self.push_paths(builder, left, keys.0);
                return self.push_paths(builder, right, keys.1);
            }
            node = left + side_of(first, depth) as u32;
            builder.push_pair(first.side(depth), &self.pairs[left as usize / 2]);
        }
        match self.leaf(node) {
            Some(leaf) => builder.push_hashed_leaf(leaf, top, hash),
            None => builder.push_hash(self.hash(node)),
        }
    }
}

impl Checked<'_> {
    /// All of its nodes.
    pub fn to_fragment(self) -> Fragment {
        let mut builder = Builder::new(self.position);
        self.push_top(&mut builder, usize::MAX);
        builder.finish()
    }

    pub(crate) fn push_top(self, builder: &mut Builder, levels: usize) {
        self.nodes.push_top(builder, self.top, levels);
    }

    /// Pushes the paths of sorted keys that pass through it.
    pub fn push_paths(self, builder: &mut PathsBuilder, keys: &[Key]) {
        self.nodes.push_paths(builder, self.top, keys);
    }
}

impl Fragment {
    /// The subtree at `position` that has this fringe. `None` unless it is valid there.
    pub fn from_fringe(position: Position, fringe: Fringe<'_>) -> Option<Self> {
        Some(Forest::of_one(position, fringe)?.0.to_fragment(position))
    }
}
