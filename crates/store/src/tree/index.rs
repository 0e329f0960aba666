//! One range of keys: its branches and cells with their hashes, where each cell's base is, and the
//! edits that have come since.
//!
//! Nothing here is ever freed or moved, so an old value of a node stays meaningful, and keeping
//! those is all that old versions need. A merge makes a new index in place of this one.

use std::ops::DerefMut;
use std::sync::Arc;

use bytes::Buf;
use kestrel_trie::Hash;
use prefetch_index::prefetch_index;

use super::bases::Bases;
use super::history::{History, is_kept};
use super::node::Trail;
pub(crate) use super::node::{Address, Branch, Kind, Node};
use crate::cell::without_overridden;
use crate::files::CellFile;
use crate::log::frame::Frame;
use crate::log::record::{Change, Content, Records};
use crate::params::{MANY_EDIT_BYTES, MAX_RESTORED_MASK_DEPTH};
use crate::share::Share;

/// How frames are applied.
#[derive(Clone, Copy)]
pub(crate) enum Mode {
    /// Keeping the hashes right, and every state since the frame `floor` readable.
    Live { floor: u64 },
    /// For recovery, which calls [`Index::rehash`] at the end.
    Bulk,
}

/// A node on the way from the top of a range to a change.
#[derive(Clone, Copy)]
struct Step {
    /// Its index in `nodes`, and its parent's.
    at: u32,
    parent: u32,
    /// How far it is below the top of the range.
    level: u16,
}

/// Branches whose hashes are to be computed, each with the number of its range, by level.
///
/// A block changes only a few paths in each range. The branches of many ranges are hashed side by side.
#[derive(Default)]
pub(crate) struct Unhashed {
    levels: Vec<Vec<(u32, u32)>>,
    /// The number of the range that is being changed.
    pub range: u32,
}

impl Unhashed {
    /// False if it was the last on its level already. In pre-order that finds all repetitions.
    fn add(&mut self, Step { at, level, .. }: Step) -> bool {
        if self.levels.len() <= level.into() {
            self.levels.resize(usize::from(level) + 1, Vec::new());
        }
        let (level, branch) = (&mut self.levels[usize::from(level)], (self.range, at));
        let is_new = level.last() != Some(&branch);
        level.extend(is_new.then_some(branch));
        is_new
    }

    /// Computes them, from the deepest up.
    pub fn hash(self, ranges: &mut [impl DerefMut<Target = Index>]) {
        const AT_ONCE: usize = 256;
        for some in self.levels.iter().rev().flat_map(|level| level.chunks(AT_ONCE)) {
            let nodes = |range: u32| &ranges[range as usize].nodes;
            let branch = |&(range, at): &(u32, u32)| match nodes(range)[at as usize].kind {
                Kind::Branch(Branch { children, masked: false, .. }) => {
                    Some((range, at as usize, children as usize))
                }
                _ => None,
            };
            let mut branches = Vec::with_capacity(some.len());
            branches.extend(some.iter().filter_map(branch));
            let sides = |&(range, _, first): &(u32, usize, usize)| {
                [&nodes(range)[first].hash, &nodes(range)[first + 1].hash]
            };
            for ((range, at, first), hash) in
                branches.iter().zip(Hash::of_branches(branches.iter().map(sides)))
            {
                let nodes = &mut ranges[*range as usize].nodes;
                let missing = Share::mean(nodes[*first].missing, nodes[first + 1].missing);
                (nodes[*at].hash, nodes[*at].missing) = (hash, missing);
            }
        }
    }
}

/// A link of the overlay is some edits and then this many bytes: where the cell's previous link
/// ends, the length of these edits, and the length of all the cell's edits so far.
const LINK_BYTES: usize = 8;

pub(crate) struct Index {
    pub nodes: Vec<Node>,
    pub history: History,
    overlay: Vec<u8>,
    bases: Bases,
    /// The run that it was read from, which recovery needs even if no cell is left there.
    pub origin: Option<Arc<CellFile>>,
    /// The length of the head's bases.
    pub base_bytes: u64,
}

impl Index {
    /// One empty cell, with room for so many nodes.
    pub fn new(origin: Option<Arc<CellFile>>, nodes: usize) -> Self {
        let mut nodes = Vec::with_capacity(nodes);
        nodes.push(Node::EMPTY);
        let (history, overlay, bases) = Default::default();
        Self { nodes, history, overlay, bases, origin, base_bytes: 0 }
    }

    pub fn overlay_bytes(&self) -> usize {
        self.overlay.len()
    }

    /// Every file that it takes to build this index again.
    pub fn files(&self) -> impl Iterator<Item = &Arc<CellFile>> {
        self.bases.files().chain(&self.origin)
    }

    /// The file and the offset of a cell's base, if it has one.
    pub fn base(&self, address: Address) -> Option<(&Arc<CellFile>, u32)> {
        Some((self.bases.file(address)?, address.offset))
    }

    /// The length of a cell's edits.
    pub fn edit_bytes(&self, address: Address) -> usize {
        self.link(address.edits).map_or(0, |(_, _, total)| total)
    }

    /// A cell's edits, oldest first.
    pub fn edits(&self, address: Address) -> Vec<u8> {
        let mut out = vec![0; self.edit_bytes(address)];
        let mut end = address.edits;
        while let Some((edits, previous, total)) = self.link(end) {
            out[total - edits.len()..total].copy_from_slice(edits);
            end = previous;
        }
        out
    }

    fn link(&self, end: u32) -> Option<(&[u8], u32, usize)> {
        let (before, link) = self.overlay[..end as usize].split_last_chunk::<LINK_BYTES>()?;
        let mut link = &link[..];
        let (previous, length, total) = (link.get_u32_le(), link.get_u16_le(), link.get_u16_le());
        Some((&before[before.len() - usize::from(length)..], previous, total.into()))
    }

    /// Makes the cell `at` a branch of two empty cells, and returns the number of the first.
    pub fn divide(&mut self, at: u32) -> u32 {
        let children = self.nodes.len() as u32;
        grow(&mut self.nodes, 2);
        self.nodes.extend([Node::EMPTY; 2]);
        self.set_kind(
            at,
            Kind::Branch(Branch { children, masked: false, trail: Trail::default() }),
        );
        children
    }

    /// Gives a branch this hash whatever its children's are, or with `None` ends that.
    pub fn set_mask(&mut self, at: u32, mask: Option<Hash>) {
        let node = &mut self.nodes[at as usize];
        if let Kind::Branch(Branch { masked, .. }) = &mut node.kind {
            *masked = mask.is_some();
            (node.hash, node.missing) = (mask.unwrap_or(node.hash), Share::ALL);
        }
    }

    /// Gives the cell `at` a base, or none, and no edits.
    pub fn set_base(&mut self, at: u32, base: Option<(&Arc<CellFile>, u32)>, length: u16) {
        let address = base.map(|(file, offset)| self.bases.add(file, offset, length));
        self.set_kind(at, Kind::Cell(address.unwrap_or(Address::NOWHERE)));
    }

    fn set_kind(&mut self, at: u32, kind: Kind) {
        let length = |kind| if let Kind::Cell(address) = kind { address.length.into() } else { 0 };
        let old = std::mem::replace(&mut self.nodes[at as usize].kind, kind);
        self.base_bytes = self.base_bytes + length(kind) - length(old);
        if let Kind::Cell(address) = old {
            self.bases.remove(address);
        }
    }

    fn add_edits(&mut self, at: u32, edits: &[u8]) {
        let Kind::Cell(mut address) = self.nodes[at as usize].kind else { return };
        // Only a log with gaps can give a cell too many. The cell then fails its check.
        let total = u16::try_from(self.edit_bytes(address) + edits.len());
        let (Ok(total), false) = (total, edits.is_empty()) else { return };
        grow(&mut self.overlay, edits.len() + LINK_BYTES);
        self.overlay.extend_from_slice(edits);
        self.overlay.extend_from_slice(&address.edits.to_le_bytes());
        self.overlay.extend_from_slice(&(edits.len() as u16).to_le_bytes());
        self.overlay.extend_from_slice(&total.to_le_bytes());
        address.edits = u32::try_from(self.overlay.len()).expect("a merge comes before 4 GB");
        self.nodes[at as usize].kind = Kind::Cell(address);
    }

    /// Drops the overridden edits of a cell whose edits have just become many by the last `added`
    /// bytes. Otherwise a key that changes in every block would soon make the writer read its cell.
    fn condense(&mut self, at: u32, depth: usize, added: usize) {
        let Kind::Cell(address) = self.nodes[at as usize].kind else { return };
        let is_due =
            (1..=added).contains(&self.edit_bytes(address).saturating_sub(MANY_EDIT_BYTES));
        let fewer = is_due.then(|| without_overridden(&self.edits(address), depth)).flatten();
        // The old links stay, so to save little would only take more memory.
        if let Some(fewer) = fewer.filter(|fewer| 3 * fewer.len() <= 2 * MANY_EDIT_BYTES) {
            self.nodes[at as usize].kind = Kind::Cell(Address { edits: 0, ..address });
            self.add_edits(at, &fewer);
        }
    }

    /// Applies one frame's records for this range, whose top is at `depth`. If that is done live, the
    /// branches above them are left `unhashed`, and must be hashed before the next frame.
    ///
    /// A record that does not fit the tree can come only after a gap in the log, and is passed over.
    /// But where a lost run has left nothing, a mask is kept, so that the paths beside it still count.
    pub fn apply(
        &mut self,
        depth: usize,
        frame: &Frame,
        records: Records<'_>,
        mode: Mode,
        unhashed: &mut Unhashed,
    ) {
        let is_live = matches!(mode, Mode::Live { .. });
        // Only nodes that are older than this frame have a value to remember.
        let old_nodes = if is_live { self.nodes.len() as u32 } else { 0 };
        if is_live {
            self.history.begin(frame.header.sequence, self.nodes[0]);
        }
        'records: for (path, change) in records.iter().filter(|(path, _)| path.depth() >= depth) {
            // Go down to the record's node. A cell on the way is being divided.
            let mut step = Step { at: 0, parent: 0, level: 0 };
            for depth in depth..path.depth() {
                let children = match (self.nodes[step.at as usize].kind, change) {
                    (Kind::Branch(Branch { children, .. }), _) => children,
                    (Kind::Cell(_), Change::Mask(_))
                        if !self.takes_mask(step.at, path.depth(), change) =>
                    {
                        continue 'records;
                    }
                    (Kind::Cell(_), _) => {
                        self.remember(step, old_nodes);
                        self.divide(step.at)
                    }
                };
                if is_live {
                    self.pass(step, old_nodes, unhashed);
                }
                let at = children + u32::from(path.turns_right(depth));
                step = Step { at, parent: step.at, level: step.level + 1 };
            }
            self.remember(step, old_nodes);
            if self.takes_mask(step.at, path.depth(), change) {
                self.divide(step.at);
            }
            match (change, self.nodes[step.at as usize].kind) {
                (Change::Mask(mask), Kind::Branch(_)) => {
                    self.set_mask(step.at, mask);
                    if is_live {
                        self.pass(step, old_nodes, unhashed);
                    }
                }
                (Change::Cell { hash, missing, content }, Kind::Cell(_)) => {
                    self.set_content(step.at, path.depth(), content, frame);
                    let node = &mut self.nodes[step.at as usize];
                    (node.hash, node.missing) = (hash, missing);
                }
                _ => {}
            }
        }
        if let Mode::Live { floor } = mode {
            self.history.forget_before(floor);
            self.bases.release(frame.header.sequence, floor);
        }
    }

    /// Whether `change` sets a mask at `depth` for which the node `at` is divided. An empty cell loses
    /// nothing by that.
    fn takes_mask(&self, at: u32, depth: usize, change: Change<'_>) -> bool {
        let Node { hash, kind, .. } = &self.nodes[at as usize];
        matches!((change, kind), (Change::Mask(Some(_)), Kind::Cell(_)))
            && *hash == Hash::EMPTY
            && depth <= MAX_RESTORED_MASK_DEPTH
    }

    /// Notes that a frame changes a branch, or something below it.
    #[inline]
    fn pass(&mut self, step: Step, old_nodes: u32, unhashed: &mut Unhashed) {
        if !unhashed.add(step) {
            return;
        }
        if is_kept(step.level.into()) {
            self.remember(step, old_nodes);
        }
        if let Kind::Branch(branch) = &mut self.nodes[step.at as usize].kind {
            self.history.stamp(&mut branch.trail);
        }
    }

    /// Puts a node's value into the history, unless it is new or the top, which a frame keeps.
    #[inline]
    fn remember(&mut self, Step { at, parent, .. }: Step, old_nodes: u32) {
        let node = self.nodes[at as usize];
        if (1..old_nodes).contains(&at)
            && let Kind::Branch(branch) = &mut self.nodes[parent as usize].kind
        {
            self.history.remember(&mut branch.trail, at != branch.children, node);
        }
    }

    fn set_content(&mut self, at: u32, depth: usize, content: Content<'_>, frame: &Frame) {
        match content {
            Content::Edited(edits) => {
                self.add_edits(at, edits);
                self.condense(at, depth, edits.len());
            }
            Content::Stored(address) => {
                let heap = frame.heap(address.heap).filter(|_| address.length > 0);
                self.set_base(at, heap.map(|heap| (heap, address.offset)), address.length);
            }
        }
    }

    /// Computes the hash of every branch.
    pub fn rehash(&mut self) {
        let mut levels = vec![vec![(0, 0)]];
        while let Some(level) = levels.last().filter(|level| !level.is_empty()) {
            let children = level.iter().filter_map(|(_, at)| self.children(*at));
            levels.push(children.flat_map(|first| [(0, first), (0, first + 1)]).collect());
        }
        Unhashed { levels, range: 0 }.hash(&mut [self]);
    }

    #[inline]
    fn children(&self, at: u32) -> Option<u32> {
        match self.nodes[at as usize].kind {
            Kind::Branch(Branch { children, .. }) => Some(children),
            Kind::Cell(_) => None,
        }
    }

    /// Brings paths into the processor's cache. A walk waits for one node after another, and this
    /// asks for a whole level at once.
    ///
    /// Each path comes with its range, and the depth of that range's top.
    pub fn prefetch<'a, P>(
        paths: impl Iterator<Item = (&'a Self, usize, P)>,
        turns_right: impl Fn(&P, usize) -> bool,
    ) {
        let mut walks: Vec<_> = paths.map(|(index, depth, path)| (index, depth, path, 0)).collect();
        while !walks.is_empty() {
            walks.retain_mut(|(index, depth, path, at)| match index.nodes[*at as usize].kind {
                Kind::Branch(Branch { children, .. }) => {
                    // Two nodes lie on up to three lines of the cache, and the third is the next's.
                    (0..3).for_each(|next| prefetch_index(&index.nodes, children as usize + next));
                    *at = children + u32::from(turns_right(path, *depth));
                    *depth += 1;
                    true
                }
                Kind::Cell(Address { edits, .. }) => {
                    prefetch_index(&index.overlay, (edits as usize).saturating_sub(LINK_BYTES));
                    false
                }
            });
        }
    }

    /// How many nodes the subtree `at` has.
    pub fn count(&self, at: u32) -> usize {
        1 + self.children(at).map_or(0, |first| self.count(first) + self.count(first + 1))
    }

    /// The subtree `at` of the head as an index of its own.
    pub fn subtree(&self, at: u32) -> Self {
        let mut copy = Self::new(self.origin.clone(), self.count(at));
        copy.copy(0, self, at);
        copy
    }

    fn copy(&mut self, to: u32, source: &Self, from: u32) {
        let node = source.nodes[from as usize];
        match node.kind {
            Kind::Branch(Branch { children, masked, .. }) => {
                let copies = self.divide(to);
                self.set_mask(to, masked.then_some(node.hash));
                self.copy(copies, source, children);
                self.copy(copies + 1, source, children + 1);
            }
            Kind::Cell(address) => {
                self.set_base(to, source.base(address), address.length);
                self.add_edits(to, &source.edits(address));
            }
        }
        let copy = &mut self.nodes[to as usize];
        (copy.hash, copy.missing) = (node.hash, node.missing);
    }
}

/// Makes room by an eighth at a time. Doubling would leave gigabytes unused. It stops at a power of two,
/// since the cells of a large state all have one depth.
fn grow<T>(items: &mut Vec<T>, more: usize) {
    if items.capacity() - items.len() < more {
        let most = (items.len() + more).next_power_of_two() - items.len();
        items.reserve_exact((items.len() / 8).min(most).max(more).max(64));
    }
}
