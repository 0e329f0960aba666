//! Hashing many small subtrees at once, from their fringes, and making nodes only of what is wanted.
//!
//! A walk from the top would guess wrong at every second branch. So the branches are found from the
//! bottom up, in loops that take no turns. Leaves and stubs are the *ends* of a subtree. Any two
//! neighbours part at one branch, whose depth is the number of bits that they share. Going through
//! the depths, deepest first, each such branch joins the *run* of ends on its left to that on its
//! right. A run that has no neighbour yet at the next depth gets a branch with an empty side.
//!
//! ```text
//! ends      0010   0011   1000        depth 3: a = (0010, 0011)    depth 1: c = (b, empty)
//! shared        3      0              depth 2: b = (empty, a)      depth 0:     (c, 1000)
//! ```

mod bundles;

use std::hint::select_unpredictable;

use crate::grouped::grouped;
use crate::hash::{LANES, Preimage, side_by_side};
use crate::leaf::split;
use crate::node::{Slot, Slots};
use crate::{Builder, Fragment, Fringe, Hash, Key, Leaf, NodeId, PathsBuilder, Position, Side};

/// Nodes are numbered: this one, then the ends, and then the branches from the deepest up.
const EMPTY: u32 = 0;

/// Verifies many small fragments at once, in a third of the time that each would take alone.
pub struct Verifier(Forest);

/// What a [`Verifier`] read, by the order in which it was read.
pub struct Forest {
    /// Those of all nodes.
    hashes: Vec<Hash>,
    ends: Vec<End>,
    /// The children of each.
    branches: Vec<[u32; 2]>,
    leaves: Vec<Leaf>,
    stubs: Vec<Position>,
    /// What each subtree should be, and its first end.
    trees: Vec<(NodeId, u32)>,
    /// Twice the depth of a branch, and the end that it begins after. Or one more than that, and a
    /// stub beside which the other side is empty.
    seeds: Vec<(u16, u32)>,
}

#[derive(Clone, Copy)]
struct End {
    is_leaf: bool,
    /// Its number among the leaves, or else among the stubs.
    entry: u32,
    /// At which depth it has a node apart from the end before it, and from that after it. Where there
    /// is none, that is the depth of its subtree.
    apart: [u16; 2],
    /// If it is the first or last end of a run, the other.
    other: u32,
    /// If it is the first, the top node of the run.
    top: u32,
}

/// A subtree of a [`Forest`] that hashes to what was trusted.
#[derive(Clone, Copy)]
pub struct Checked<'a> {
    forest: &'a Forest,
    position: Position,
    top: u32,
}

impl Verifier {
    /// With room for about so many leaves and stubs.
    pub fn with_capacity(ends: usize) -> Self {
        let mut forest = Forest {
            hashes: Vec::with_capacity(3 * ends + 1),
            ends: Vec::with_capacity(ends + 1),
            branches: Vec::with_capacity(2 * ends),
            leaves: Vec::with_capacity(ends),
            stubs: vec![Position::ROOT],
            trees: Vec::new(),
            seeds: Vec::with_capacity(ends),
        };
        forest.ends.push(End { is_leaf: false, entry: 0, apart: [0; 2], other: EMPTY, top: EMPTY });
        Self(forest)
    }

    /// Like [`Fragment::from_fringe`], except that the hashing is done later, and the [`Forest`]
    /// compares the result with `trusted`. Returns the fragment's number there.
    pub fn read(&mut self, fringe: Fringe<'_>, trusted: NodeId) -> Option<usize> {
        fringe.is_valid_at(trusted.position).then_some(())?;
        let Forest { hashes, ends, leaves, stubs, trees, seeds, .. } = &mut self.0;
        let (first, top) = (ends.len() as u32, trusted.position.depth() as u16);
        let (mut rest, mut before, mut shown) = (fringe.leaves, None::<&Key>, None::<&Position>);
        // Returns the number of the new end.
        let mut add = |key, is_leaf, entry: usize| {
            let (number, mut apart) = (ends.len() as u32, [top; 2]);
            if let Some(before) = before.replace(key) {
                let depth = before.shared_bits(key) as u16;
                (ends[number as usize - 1].apart[1], apart[0]) = (depth + 1, depth + 1);
                seeds.push((2 * depth, number - 1));
            }
            ends.push(End { is_leaf, entry: entry as u32, apart, other: number, top: number });
            number as usize
        };
        for stub in fringe.stubs.iter().map(Some).chain([None]) {
            let is_before = |stub: &NodeId| rest.iter().position(|it| it.key >= stub.position.bits);
            let (some, later) = rest.split_at(stub.and_then(is_before).unwrap_or(rest.len()));
            for (leaf, entry) in some.iter().zip(leaves.len()..) {
                add(&leaf.key, true, entry);
            }
            leaves.extend_from_slice(some);
            let Some(NodeId { position, hash }) = stub else { break };
            rest = &later[later.iter().take_while(|it| position.covers(&it.key)).count()..];
            if shown.is_none_or(|shown| !shown.contains(position)) {
                hashes.resize(add(&position.bits, false, stubs.len()), Hash::EMPTY);
                hashes.push(*hash);
                stubs.push(*position);
                shown = Some(position);
            }
        }
        trees.push((trusted, if fringe.is_empty() { EMPTY } else { first }));
        Some(trees.len() - 1)
    }

    /// Hashes all that was read.
    pub fn finish(self) -> Forest {
        let mut forest = self.0;
        forest.hash_leaves();
        for (end, number) in forest.ends.iter().zip(0..).filter(|(end, _)| !end.is_leaf) {
            let depth = forest.stubs[end.entry as usize].depth() as u16;
            if end.apart[0].max(end.apart[1]) < depth {
                forest.seeds.push((2 * (depth - 1) + 1, number));
            }
        }
        let (seeds, bounds) = grouped(&forest.seeds, |(group, _)| usize::from(*group));
        let bound =
            |group: usize| group.checked_sub(1).map_or(0, |it| bounds[it.min(bounds.len() - 1)]);
        let group = |group: usize| seeds[bound(group)..bound(group + 1)].iter().map(|it| it.1);
        let mut alone = Vec::new();
        for depth in (0..bounds.len().div_ceil(2)).rev() {
            alone.extend(group(2 * depth + 1));
            let first = forest.branches.len();
            alone = forest.join(depth, group(2 * depth), &alone);
            forest.hash_branches(first);
        }
        forest
    }
}

impl Forest {
    /// That of one subtree, and its top.
    fn of_one(position: Position, fringe: Fringe<'_>) -> Option<(Self, u32)> {
        let mut verifier = Verifier::with_capacity(fringe.leaves.len() + fringe.stubs.len());
        let number = verifier.read(fringe, NodeId { position, hash: Hash::EMPTY })?;
        let forest = verifier.finish();
        let top = forest.unchecked(number)?.0.top;
        Some((forest, top))
    }

    /// `None` unless the fragment with this number hashes to what was trusted.
    #[inline]
    pub fn tree(&self, number: usize) -> Option<Checked<'_>> {
        let (tree, trusted) = self.unchecked(number)?;
        (self.hashes[tree.top as usize] == trusted).then_some(tree)
    }

    fn unchecked(&self, number: usize) -> Option<(Checked<'_>, Hash)> {
        let (NodeId { position, hash }, first) = *self.trees.get(number)?;
        Some((Checked { forest: self, position, top: self.ends[first as usize].top }, hash))
    }

    fn hash_leaves(&mut self) {
        self.hashes.resize(self.ends.len(), Hash::EMPTY);
        let ends = self.hashes.iter_mut().zip(&self.ends);
        let mut unhashed = ends.filter(|(_, end)| end.is_leaf);
        for group in self.leaves.chunks(LANES) {
            let hashes = side_by_side(group, Preimage::of_leaf);
            hashes[..group.len()].iter().zip(&mut unhashed).for_each(|(hash, it)| *it.0 = *hash);
        }
    }

    /// Adds the branches at `depth`: one after each of the ends that are `parted` there, and one above
    /// each run that is `alone`. Returns the first ends of the runs that are still alone.
    fn join(
        &mut self,
        depth: usize,
        parted: impl ExactSizeIterator<Item = u32>,
        alone: &[u32],
    ) -> Vec<u32> {
        let Self { ends, branches, leaves, stubs, .. } = self;
        let (mut still_alone, mut count) = (vec![0; parted.len() + alone.len()], 0);
        let mut add = |ends: &mut [End], [first, last]: [u32; 2], children| {
            let (number, run) = (ends.len() + branches.len(), [first as usize, last as usize]);
            branches.push(children);
            (ends[run[0]].top, ends[run[0]].other, ends[run[1]].other) =
                (number as u32, last, first);
            still_alone[count] = first;
            count += usize::from(ends[run[0]].apart[0].max(ends[run[1]].apart[1]) < depth as u16);
        };
        for left in parted {
            let (first, right) = (ends[left as usize].other, &ends[left as usize + 1]);
            let (last, children) = (right.other, [ends[first as usize].top, right.top]);
            add(ends, [first, last], children);
        }
        for &first in alone {
            let End { is_leaf, entry, other, top, .. } = &ends[first as usize];
            let entry = *entry as usize;
            let key = if *is_leaf { &leaves[entry].key } else { &stubs[entry].bits };
            let is_left = key.side(depth) == Side::Left;
            let (last, children) =
                (*other, select_unpredictable(is_left, [*top, EMPTY], [EMPTY, *top]));
            add(ends, [first, last], children);
        }
        still_alone.truncate(count);
        still_alone
    }

    /// Hashes the branches from the `first` on, of which none is another's child.
    fn hash_branches(&mut self, first: usize) {
        for group in self.branches[first..].chunks(LANES) {
            let hash = |node: &u32| &self.hashes[*node as usize];
            let hashes = side_by_side(group, |[l, r]| Preimage::of_branch(hash(l), hash(r)));
            self.hashes.extend_from_slice(&hashes[..group.len()]);
        }
    }

    #[inline]
    fn children(&self, node: u32) -> Option<[u32; 2]> {
        (node as usize).checked_sub(self.ends.len()).map(|branch| self.branches[branch])
    }

    /// All nodes of its only subtree, which has this `top`. The sizes go from the bottom up, and then the
    /// places from the top down, so these loops take no turns either.
    fn into_fragment(self, position: Position, top: u32) -> Fragment {
        let Self { hashes, ends, branches, leaves, .. } = self;
        let mut sizes = Vec::with_capacity(hashes.len());
        sizes.push([1, 0, 0]);
        let is_leaf = ends[1..].iter().map(|end| u32::from(end.is_leaf));
        sizes.extend(is_leaf.map(|is_leaf| [1, is_leaf, 1 - is_leaf]));
        for children in &branches {
            let [left, right] = children.map(|child| sizes[child as usize]);
            sizes.push([left[0] + right[0] + 1, left[1] + right[1], left[2] + right[2]]);
        }
        let slot = |node: u32| {
            let [nodes, leaves, stubs] = sizes[node as usize];
            Slot { hash: hashes[node as usize], nodes, leaves, stubs }
        };
        // The top is last, so it is the one slot that is not written again.
        let mut own = vec![slot(top); slot(top).nodes as usize];
        let mut places = vec![own.len() as u32 - 1; hashes.len()];
        for (branch, &[left, right]) in branches.iter().enumerate().rev() {
            let right_at = places[ends.len() + branch] - 1;
            for (child, at) in [(left, right_at - slot(right).nodes), (right, right_at)] {
                (own[at as usize], places[child as usize]) = (slot(child), at);
            }
        }
        Fragment { position, slots: Slots { own, sides: None }, leaves }
    }

    /// Pushes a leaf as it is, and any other node as its hash.
    #[inline]
    fn push_end(&self, builder: &mut Builder, node: u32) {
        let (node, hash) = (node as usize, self.hashes[node as usize]);
        match self.ends.get(node).filter(|end| end.is_leaf) {
            Some(end) => builder.push_leaf(self.leaves[end.entry as usize], hash),
            None => builder.push_hash(hash),
        }
    }

    fn push_top(&self, builder: &mut Builder, node: u32, levels: usize) {
        let Some(children) = self.children(node).filter(|_| levels > 0) else {
            return self.push_end(builder, node);
        };
        children.into_iter().for_each(|child| self.push_top(builder, child, levels - 1));
        builder.push_branch(self.hashes[node as usize]);
    }

    fn push_paths(&self, builder: &mut PathsBuilder, mut node: u32, keys: &[Key]) {
        let hash = |node: u32| &self.hashes[node as usize];
        while let Some(children) = self.children(node).filter(|_| !keys.is_empty()) {
            let side = keys[0].side(builder.depth());
            if side != keys[keys.len() - 1].side(builder.depth()) {
                let (left, right) = split(keys, builder.depth());
                builder.push_branch();
                self.push_paths(builder, children[0], left);
                return self.push_paths(builder, children[1], right);
            }
            let taken = usize::from(side == Side::Right);
            builder.push_turn(side, hash(children[1 - taken]));
            node = children[taken];
        }
        match self.ends.get(node as usize).filter(|end| end.is_leaf && !keys.is_empty()) {
            Some(end) => builder.push_leaf(&self.leaves[end.entry as usize]),
            None => builder.push_hash(hash(node)),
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
        self.forest.push_top(builder, self.top, levels);
    }

    /// Pushes the paths of sorted keys that pass through it.
    pub fn push_paths(self, builder: &mut PathsBuilder, keys: &[Key]) {
        self.forest.push_paths(builder, self.top, keys);
    }
}

impl Fragment {
    /// The subtree at `position` that has this fringe. `None` unless it is valid there.
    pub fn from_fringe(position: Position, fringe: Fringe<'_>) -> Option<Self> {
        let (forest, top) = Forest::of_one(position, fringe)?;
        Some(forest.into_fragment(position, top))
    }
}
