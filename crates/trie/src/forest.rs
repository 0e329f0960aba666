//! Hashing many small subtrees at once, from their fringes, and making nodes only of what is wanted.
//!
//! Leaves and stubs are the *ends* of a subtree. Any two neighbours part at one branch, a *fork*, whose depth is
//! the number of bits that they share. So each gap between two ends has a pair of hashes. A node spans some ends, and
//! hangs from the deeper of the forks in the gaps beside those, or else from a new branch with an empty side.
//! Going up a level at a time finds all branches in the order in which they are hashed.
//!
//! ```text
//! ends      0010   0011   1000        0010 and 0011 hang from the fork at depth 3, that from new
//! shared        3      0              branches at 2 and 1, and those and 1000 from the fork at 0
//! ```

mod bundles;

use std::hint::select_unpredictable;
use std::sync::Mutex;

use crate::leaf::split;
use crate::node;
use crate::pairs::{Pair, Slot, hash_branches, hash_in, hash_leaves, set_hash, side_of};
use crate::scratch::{Reusable, Scratch};
use crate::{Builder, Fragment, Fringe, Hash, Key, Leaf, NodeId, PathsBuilder, Position};

/// In [`Nodes::below`]: a stub or an empty subtree. The first pair is no branch.
const BARE: u32 = 0;
/// Added there to the number of a leaf.
const LEAF: u32 = 1 << 31;

const ONLY_TOP: Slot = 1;
/// Added in [`Nodes::ends`] to the number of a stub.
const STUB: u32 = 1 << 31;
/// The rank of the gap after a subtree's last end.
const LAST: u16 = 1;

/// Verifies many small fragments at once, in a third of the time that each would take alone.
#[derive(Default)]
pub struct Verifier(Scratch<Nodes>);

/// What a [`Verifier`] read, by the order in which it was read.
pub struct Forest(Scratch<Nodes>);

/// A node is known by the slot of its hash.
#[derive(Default)]
struct Nodes {
    /// One for each gap, and then the branches with an empty side. A subtree's top is on the right of the gap
    /// before its first end. This list and the next two are longer, and hold what earlier forests left.
    pairs: Vec<Pair>,
    /// For each slot, the number of the pair or the leaf that is there.
    below: Vec<[u32; 2]>,
    /// For each branch, the gaps before and after the ends that it spans.
    spans: Vec<[u32; 2]>,
    /// For each gap, twice the depth of what hangs from it, and one more if it has no fork.
    ranks: Vec<u16>,
    /// For each gap, the number of the leaf or stub after it.
    ends: Vec<u32>,
    leaves: Vec<Leaf>,
    /// Each with the gap before it.
    stubs: Vec<(u32, NodeId)>,
    /// What each subtree should be, and its top.
    trees: Vec<(NodeId, Slot)>,
    /// The numbers of the leaves, and those of the branches from the deepest up, each with the slot for its hash.
    leaf_slots: Vec<(u32, Slot)>,
    branches: Vec<(u32, Slot)>,
    /// The numbers of the forks, by rank.
    forks: Vec<u32>,
    /// The places in a level of the branches whose parents have an empty side.
    lone: Vec<u32>,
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
        self.ranks.clear();
        self.ends.clear();
        self.leaves.clear();
        self.stubs.clear();
        self.trees.clear();
        self.leaf_slots.clear();
        self.branches.clear();
        self.pairs.capacity() * size_of::<Pair>()
    }
}

impl Verifier {
    /// Like [`Fragment::from_fringe`], except that the hashing is done later, and the [`Forest`]
    /// compares the result with `trusted`. Returns the fragment's number there.
    pub fn read(&mut self, fringe: Fringe<'_>, trusted: NodeId) -> Option<usize> {
        fringe.is_valid_at(trusted.position).then_some(())?;
        let nodes = &mut *self.0;
        let top = 2 * nodes.ranks.len() as u32 + 1;
        nodes.ranks.push(2 * trusted.position.depth() as u16 + 1);
        let (mut leaves, mut stubs) = (fringe.leaves, fringe.stubs);
        while let [stub @ NodeId { position, .. }, later @ ..] = stubs {
            let before = leaves.iter().take_while(|it| it.key < position.bits).count();
            nodes.add_leaves(&leaves[..before], Some(&position.bits));
            // It hides all that lies below it.
            let hidden = leaves[before..].iter().take_while(|it| position.covers(&it.key));
            leaves = &leaves[before + hidden.count()..];
            stubs = &later[later.iter().take_while(|it| position.contains(&it.position)).count()..];
            let next =
                [leaves.first().map(|it| &it.key), stubs.first().map(|it| &it.position.bits)];
            nodes.ends.push(STUB + nodes.stubs.len() as u32);
            nodes.stubs.push((nodes.ranks.len() as u32 - 1, *stub));
            nodes.ranks.push(rank(&position.bits, next.into_iter().flatten().min()));
        }
        nodes.add_leaves(leaves, None);
        nodes.ends.push(STUB);
        nodes.trees.push((trusted, top));
        Some(nodes.trees.len() - 1)
    }

    /// Hashes all that was read.
    pub fn finish(mut self) -> Forest {
        self.0.hang_ends();
        self.0.hang_branches();
        Forest(self.0)
    }
}

/// That of the gap between `key` and the `next`.
#[inline]
fn rank(key: &Key, next: Option<&Key>) -> u16 {
    next.map_or(LAST, |next| 2 * (key.shared_bits(next) as u16 + 1))
}

/// The slot at the deeper of two gaps, for what lies between them, and the depth of that slot.
#[inline(always)]
fn between(ranks: &[u16], [before, after]: [u32; 2]) -> (Slot, usize) {
    let [left, right] = [before, after].map(|gap| ranks[gap as usize]);
    (
        select_unpredictable(left >= right, 2 * before + 1, 2 * after),
        usize::from(left.max(right) / 2),
    )
}

/// Gives each branch of a `level` the slot at a fork just above it. Those that have none are listed as `lone`, and
/// counted. It takes no turns that the processor would have to guess.
#[inline(never)]
fn hang(
    level: &mut [(u32, Slot)],
    depth: usize,
    ranks: &[u16],
    spans: &mut [[u32; 2]],
    below: &mut [u32],
    lone: &mut [u32],
) -> usize {
    let mut count = 0;
    for (at, (pair, slot)) in (0..).zip(level) {
        let from;
        let span = spans[*pair as usize];
        (*slot, from) = between(ranks, span);
        // What a lone one writes here, its last ancestor below that fork writes again.
        below[*slot as usize] = *pair;
        spans.as_flattened_mut()[*slot as usize] = span[*slot as usize % 2];
        lone[count] = at;
        count += usize::from(from < depth);
    }
    count
}

impl Forest {
    /// That of one subtree, whose top is in the slot [`ONLY_TOP`].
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
    /// Adds leaves and the gaps after them. The end `next` follows the last.
    fn add_leaves(&mut self, leaves: &[Leaf], next: Option<&Key>) {
        let first = self.leaves.len() as u32;
        self.ends.extend(first..first + leaves.len() as u32);
        self.ranks.extend(leaves.windows(2).map(|two| rank(&two[0].key, Some(&two[1].key))));
        self.ranks.extend(leaves.last().map(|last| rank(&last.key, next)));
        self.leaves.extend_from_slice(leaves);
    }

    fn make_room(&mut self, pairs: usize) {
        if self.pairs.len() < pairs {
            self.pairs.resize(pairs, Pair::EMPTY);
            self.below.resize(pairs, [BARE; 2]);
            self.spans.resize(pairs, [0; 2]);
        }
    }

    /// Puts the hash of each end in its slot.
    fn hang_ends(&mut self) {
        self.make_room(self.ranks.len() + self.stubs.len());
        let Self { pairs, below, spans, ranks, ends, leaves, stubs, trees, leaf_slots, .. } = self;
        for (_, top) in trees {
            (pairs[*top as usize / 2], below[*top as usize / 2]) = (Pair::EMPTY, [BARE; 2]);
        }
        let (below, spans) = (below.as_flattened_mut(), spans.as_flattened_mut());
        let numbers = (0..).zip(&*ends).filter(|(_, end)| **end < STUB);
        leaf_slots.extend(numbers.map(|(gap, &leaf)| {
            let slot = between(ranks, [gap, gap + 1]).0;
            (below[slot as usize], spans[slot as usize]) = (LEAF + leaf, gap + slot % 2);
            (leaf, slot)
        }));
        hash_leaves(pairs, leaf_slots, leaves);
        for &mut (gap, NodeId { position, hash }) in stubs {
            let (mut slot, depth) = between(ranks, [gap, gap + 1]);
            // Its parent is then sorted in with the forks.
            if depth < position.depth() {
                let pair = ranks.len();
                ranks.push(2 * position.depth() as u16);
                pairs[pair] = Pair::EMPTY;
                below[2 * pair..][..2].fill(BARE);
                spans[2 * pair..][..2].copy_from_slice(&[gap, gap + 1]);
                slot = (2 * pair + side_of(&position.bits, position.depth() - 1)) as Slot;
            }
            (below[slot as usize], spans[slot as usize]) = (BARE, gap + slot % 2);
            set_hash(pairs, slot, hash);
        }
    }

    /// Does the same for the branches, from the deepest up.
    fn hang_branches(&mut self) {
        let mut next = [0; 2 * Position::MAX_DEPTH + 2];
        self.ranks.iter().for_each(|rank| next[usize::from(*rank)] += 1);
        let deepest = usize::from(self.ranks.iter().copied().max().unwrap_or(0));
        next[..=deepest].iter_mut().fold(0, |sum, count| sum + std::mem::replace(count, sum));
        self.forks.resize(self.ranks.len(), 0);
        for (pair, rank) in (0..).zip(&self.ranks) {
            let at = &mut next[usize::from(*rank)];
            (self.forks[*at as usize], *at) = (pair, *at + 1);
        }

        // The branches with an empty side that the level below has added.
        let mut added = self.ranks.len() as u32..self.ranks.len() as u32;
        for depth in (0..deepest / 2).rev() {
            let forks = next[2 * depth + 1] as usize..next[2 * depth + 2] as usize;
            let (first, level) = (self.branches.len(), added.len() + forks.len());
            self.make_room(added.end as usize + level);
            let Self { pairs, below, spans, ranks, ends, leaves, stubs, branches, lone, .. } = self;
            branches.extend(self.forks[forks].iter().map(|pair| (*pair, 0)));
            branches.extend(added.clone().map(|pair| (pair, 0)));
            lone.resize(lone.len().max(level), 0);
            let level = &mut branches[first..];
            let count = hang(level, depth, ranks, spans, below.as_flattened_mut(), lone);
            added = added.end..added.end + count as u32;
            for (new, at) in added.clone().zip(&lone[..count]) {
                let (pair, slot) = &mut level[*at as usize];
                let (span, new) = (spans[*pair as usize], new as usize);
                let end = ends[span[0] as usize];
                let stub = || &stubs[(end - STUB) as usize].1.position.bits;
                let side =
                    side_of(leaves.get(end as usize).map_or_else(stub, |it| &it.key), depth - 1);
                (pairs[new], below[new], spans[new]) = (Pair::EMPTY, [BARE; 2], span);
                (below[new][side], *slot) = (*pair, (2 * new + side) as Slot);
            }
            hash_branches(pairs, level);
        }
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
        let branches = self.branches.iter().map(|(pair, _)| *pair as usize);
        let mut sizes = vec![[1, 0, 0]; self.ranks.len() + branches.len()];
        let slot = |sizes: &[[u32; 3]], node: usize| {
            let (hash, [nodes, leaves, stubs]) = (*self.hash(node as u32), sizes[pair(node)]);
            let is_stub = (below[node] == BARE) & (hash != Hash::EMPTY);
            let leaves = leaves + u32::from(below[node] >= LEAF);
            node::Slot { hash, nodes, leaves, stubs: stubs + u32::from(is_stub) }
        };
        for at in branches.clone() {
            let it =
                node::Slot::branch(Hash::EMPTY, &slot(&sizes, 2 * at), &slot(&sizes, 2 * at + 1));
            sizes[at] = [it.nodes, it.leaves, it.stubs];
        }
        // The top is last, so it is the one slot that is not written again.
        let top = slot(&sizes, ONLY_TOP as usize);
        let (mut own, mut places) =
            (vec![top; top.nodes as usize], vec![top.nodes - 1; sizes.len()]);
        for at in branches.rev() {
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
