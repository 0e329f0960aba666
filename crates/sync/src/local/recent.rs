//! The paths that this node has lately read, fetched or changed, kept in memory. No I/O.
//!
//! A path that was read under an older root is still right from where the blocks since have left it
//! alone, and those blocks' own paths lead from the newer root down to that point. So the paths of a
//! block whose keys were read ahead are [gathered](Paths::gather) from memory. Of a block that this node
//! has not executed it knows only the keys, and those tell how far down each path has changed.
//!
//! This module only chooses the paths that are worth walking. A wrong choice leaves holes, which are
//! then read or fetched. It cannot make a path wrong.

use std::collections::VecDeque;
use std::sync::Arc;

use kestrel_trie::{Key, LoosePaths, Paths, Update};

use super::prefixes::Prefixes;
use crate::params::load::{
    AHEAD_HEIGHTS, KEPT_HEIGHTS, LARGE_BLOCK, MOST_READS_FOR_PEERS, MOST_TOP_BLOCKS,
    REPLACED_HEIGHTS, TOP_BLOCKS, TOP_BYTES,
};
use crate::wire::{Target, top_of};

/// Some keys, and paths that settle them.
pub(crate) type Piece = (Prefixes, Paths);

/// The paths of some keys under the version at one height.
#[derive(Clone)]
struct Read {
    height: u64,
    keys: Prefixes,
    pieces: Arc<[Piece]>,
    /// Whether the store may lack some of them.
    is_fetched: bool,
}

impl Read {
    fn paths(&self) -> impl Iterator<Item = &Paths> {
        self.pieces.iter().map(|(_, paths)| paths)
    }
}

/// Paths that were fetched for a block, and leave memory without one that has stored all of them.
#[derive(Clone)]
pub(crate) struct Leftover {
    read: Read,
    /// The keys of the blocks since.
    changed: Vec<Prefixes>,
}

impl Leftover {
    /// Those that no block has overtaken. It blocks.
    pub fn paths(&self) -> Option<LoosePaths> {
        let (mut keys, paths) = (self.read.keys.keys(), Vec::from_iter(self.read.paths()));
        self.changed.iter().for_each(|block| drop(block.take_from(&mut keys)));
        (!keys.is_empty()).then(|| Paths::gather(paths[0].hash(), &keys, &paths).0.into())
    }
}

#[derive(Clone)]
struct Block {
    /// The version that it made.
    target: Target,
    keys: Prefixes,
    /// `None` unless this node has executed it.
    after: Option<Paths>,
    /// Only the root, once its paths are no longer kept.
    before: Option<Paths>,
}

/// Cloning it is cheap, so that a large search can go on outside a lock.
#[derive(Clone)]
pub(crate) struct Recent {
    /// Both have the oldest first.
    reads: VecDeque<Read>,
    blocks: VecDeque<Block>,
    /// The paths after the newest blocks of a filling node, newest first, as long as those are small.
    small_blocks: VecDeque<Paths>,
    /// They wait to be stored.
    pub leftovers: Vec<Leftover>,
    most_bytes: usize,
    /// As of the last block.
    is_filling: bool,
    /// Whether the paths of blocks are kept only while they lead to others, and not for their own keys.
    is_sparing: bool,
}

impl Recent {
    pub fn new(most_bytes: usize) -> Self {
        let (reads, blocks, small_blocks, leftovers) = Default::default();
        Self {
            reads,
            blocks,
            small_blocks,
            leftovers,
            most_bytes,
            is_filling: false,
            is_sparing: false,
        }
    }

    /// `paths` settle `keys` under the version at `height`. They replace older ones of those keys alone.
    pub fn add_paths(&mut self, height: u64, keys: Prefixes, paths: Paths, is_fetched: bool) {
        self.add(Read { height, keys: keys.clone(), pieces: [(keys, paths)].into(), is_fetched });
    }

    /// The same for `pieces` of a complete store, which have these `keys`. They may come after their block.
    pub fn add_pieces(&mut self, height: u64, keys: Prefixes, pieces: Vec<Piece>) {
        let mut later =
            self.blocks.iter().filter(|it| it.target.height > height && it.after.is_some());
        if !pieces.is_empty() && !later.any(|block| keys.is_subset(&block.keys)) {
            self.add(Read { height, keys, pieces: pieces.into(), is_fetched: false });
        }
    }

    /// Takes from the sorted `keys` those whose paths it has, as a store had or has them, and says where.
    pub fn take_held(&self, keys: &mut Vec<Key>, mut found: impl FnMut(Vec<Key>, &Paths)) {
        let reads = self.reads.iter().rev().map(|read| (&read.keys, &read.pieces));
        for (all, pieces) in reads {
            let mut held = all.take_from(keys);
            pieces.iter().for_each(|(some, paths)| found(some.take_from(&mut held), paths));
        }
        for Block { keys: all, before, .. } in self.blocks.iter().rev() {
            if let Some(paths) = before.as_ref().filter(|it| !it.as_ref().is_empty()) {
                found(all.take_from(keys), paths);
            }
        }
    }

    /// Whether paths under `older` are of use under `target`, since it has executed the blocks between them.
    pub fn leads(&self, older: Target, target: Target) -> bool {
        let parent = |it: &Block| Some((it.target.height - 1, it.before.as_ref()?.hash()));
        self.ancestors(target).map_while(parent).any(|it| it == (older.height, older.root))
    }

    fn add(&mut self, new: Read) {
        let height = new.height;
        self.reads.retain(|read| read.height > height || !read.keys.is_subset(&new.keys));
        if self.is_filling {
            self.forget_replaced(height + 1);
        }
        self.reads.push_back(new);
        self.make_room(height);
    }

    pub fn reads(&self) -> usize {
        self.reads.len()
    }

    /// Whether paths that only a peer wants would displace nothing.
    pub fn has_room_to_spare(&self) -> bool {
        self.reads.len() < MOST_READS_FOR_PEERS && self.bytes() < self.most_bytes / 2
    }

    /// The block at `height` made `update` to these `keys`. What was kept for those alone is no longer needed.
    ///
    /// A node that `is_filling` has the least to spare for memory that is not yet mapped, and serves few
    /// peers. It keeps only the blocks that give the top of the trie, or lead to paths that it has read.
    /// So does any node while its blocks are large, but for those that its peers ask about.
    pub fn add_block(&mut self, height: u64, keys: Prefixes, update: &Update, is_filling: bool) {
        let (before, after) = (update.before().clone(), update.after().clone());
        self.is_filling = is_filling;
        self.is_sparing = is_filling || LARGE_BLOCK * after.heap_bytes() > self.most_bytes;
        let kept = if is_filling { TOP_BLOCKS } else { REPLACED_HEIGHTS + 1 };
        let target = Target { height, root: after.hash() };
        self.forget_reads_of(&keys);
        self.small_blocks.push_front(after.clone());
        let mut room = if is_filling { TOP_BYTES.min(self.most_bytes / 2) } else { 0 };
        let fits =
            |it: &&Paths| room.checked_sub(it.heap_bytes()).map(|left| room = left).is_some();
        let fitting = self.small_blocks.iter().take(MOST_TOP_BLOCKS).take_while(fits).count();
        self.small_blocks.truncate(fitting);
        self.blocks.retain(|block| block.target != target);
        let oldest_read = self.reads.iter().map(|it| it.height).min().unwrap_or(u64::MAX);
        let is_sparing = self.is_sparing;
        let is_needed = |at| !is_sparing || at + kept > height || at > oldest_read;
        self.blocks.retain(|block| is_needed(block.target.height));
        self.forget_replaced(height.saturating_sub(if is_filling { 0 } else { REPLACED_HEIGHTS }));
        self.blocks.push_back(Block { target, keys, after: Some(after), before: Some(before) });
        self.make_room(height);
    }

    /// A block that this node has not executed made `target` by changing `keys`.
    pub fn add_passed(&mut self, target: Target, keys: Prefixes) {
        if !self.has_block(target) {
            self.blocks.push_back(Block { target, keys, after: None, before: None });
            self.make_room(target.height);
        }
    }

    /// Those that were for a block with these `keys` alone.
    pub fn forget_reads_of(&mut self, keys: &Prefixes) {
        self.reads.retain(|read| !read.keys.is_subset(keys));
    }

    pub fn has_block(&self, target: Target) -> bool {
        self.blocks.iter().any(|block| block.target == target)
    }

    pub fn has_executed(&self, target: Target) -> bool {
        self.blocks.iter().any(|block| block.target == target && block.after.is_some())
    }

    fn make_room(&mut self, newest: u64) {
        self.forget_below(newest.saturating_sub(KEPT_HEIGHTS));
        while self.bytes() > self.most_bytes {
            let block = self.blocks.front().map_or(u64::MAX, |block| block.target.height);
            match self.reads.pop_front_if(|read| read.height < block) {
                Some(read) => self.leave(read),
                None => drop(self.blocks.pop_front()),
            }
        }
    }

    /// Has all that was fetched stored, as before a stop. It stays in memory too.
    pub fn leave_all(&mut self) {
        self.reads.clone().into_iter().for_each(|read| self.leave(read));
        self.reads.iter_mut().for_each(|read| read.is_fetched = false);
    }

    fn leave(&mut self, read: Read) {
        let since = self.blocks.iter().filter(|block| block.target.height > read.height);
        let changed = since.map(|block| block.keys.clone()).collect();
        self.leftovers.extend(read.is_fetched.then_some(Leftover { read, changed }));
    }

    /// Of the blocks below `height`.
    fn forget_replaced(&mut self, height: u64) {
        let old = self.blocks.iter_mut().filter(|block| block.target.height < height);
        old.flat_map(|it| &mut it.before).for_each(|paths| *paths = Paths::stub(paths.hash()));
    }

    fn forget_below(&mut self, height: u64) {
        let (old, reads) = self.reads.drain(..).partition(|read| read.height < height);
        self.reads = reads;
        VecDeque::into_iter(old).for_each(|read| self.leave(read));
        self.blocks.retain(|block| block.target.height >= height);
    }

    fn bytes(&self) -> usize {
        let of_blocks = self.blocks.iter().flat_map(|it| it.after.iter().chain(&it.before));
        self.reads.iter().flat_map(Read::paths).chain(of_blocks).map(Paths::heap_bytes).sum()
    }

    /// Those of the sorted `keys` that may not be in memory a few blocks after `target`.
    pub fn lacking_soon(mut self, target: Target, keys: &[Key]) -> Vec<Key> {
        self.forget_below((target.height + AHEAD_HEIGHTS).saturating_sub(KEPT_HEIGHTS));
        if self.is_sparing {
            self.blocks.iter_mut().for_each(|block| block.keys = Prefixes::default());
        }
        self.cover(target, keys).rest
    }

    /// The paths that give the top of the trie under `target`, as far as memory has it. Those that
    /// were only read are not stored, so nothing that `is_to_be_stored` may hang from them.
    pub fn tops(&self, target: Target, is_to_be_stored: bool) -> Vec<LoosePaths> {
        let made = self.ancestors(target).take(TOP_BLOCKS as usize).flat_map(|it| &it.after);
        let mut tops = Vec::from_iter(made);
        tops.retain(|paths| !paths.as_ref().is_empty());
        if tops.is_empty() && !is_to_be_stored {
            tops.extend(
                self.reads.iter().flat_map(Read::paths).filter(|it| it.hash() == target.root),
            );
        }
        let older = self.small_blocks.iter().filter(|it| !tops.iter().any(|top| top.is_same(it)));
        tops.iter().copied().chain(older).map(|paths| paths.clone().into()).collect()
    }

    /// The blocks that led to `target`, newest first, as far back as all are known. Below one that
    /// was not executed, that is a guess.
    fn ancestors(&self, target: Target) -> impl Iterator<Item = &Block> {
        let find = |height, root: Option<_>| {
            let is_it = |it: Target| it.height == height && root.is_none_or(|root| it.root == root);
            self.blocks.iter().rfind(|block| is_it(block.target))
        };
        std::iter::successors(find(target.height, Some(target.root)), move |child| {
            find(child.target.height.checked_sub(1)?, child.before.as_ref().map(Paths::hash))
        })
    }

    /// Chooses paths for the sorted `keys` under `target`.
    pub fn cover(&self, target: Target, keys: &[Key]) -> Cover<'_> {
        let (rest, stale, reads) = (keys.to_vec(), Vec::new(), Vec::new());
        let (ancestors, heights) = (self.ancestors(target).collect(), [target.height + 1; 2]);
        let mut cover = Cover { rest, stale, recent: self, target, ancestors, heights, reads };
        for block in self.blocks.iter().rev() {
            let (height, is_ancestor) = (block.target.height, cover.is_ancestor(block));
            if cover.side_of(block).is_some()
                && cover.take(height.saturating_sub((!is_ancestor).into()), &block.keys)
            {
                cover.heights = [cover.heights[0].min(height), cover.heights[1].max(height + 1)];
            }
        }
        for read in self.reads.iter().rev() {
            if cover.take(read.height, &read.keys) {
                cover.reads.extend(read.paths());
            }
        }
        cover
    }
}

/// The paths that should settle some keys under one version, and the keys that none does.
pub(crate) struct Cover<'a> {
    pub rest: Vec<Key>,
    /// The keys whose paths are older than a block that this node has not executed.
    stale: Vec<Key>,
    recent: &'a Recent,
    target: Target,
    ancestors: Vec<&'a Block>,
    /// The blocks from the first of these heights up to the second are needed.
    heights: [u64; 2],
    reads: Vec<&'a Paths>,
}

/// What blocks that this node has not executed have changed of the paths that it has.
#[derive(Default)]
pub(crate) struct Stale {
    pub blocks: Vec<Target>,
    /// In order, the [top](top_of) of each path that must be fetched again.
    pub tops: Vec<Key>,
}

impl<'a> Cover<'a> {
    /// Counts `keys` as settled by the caller's paths under the version at `height`, if that helps.
    pub fn take(&mut self, height: u64, keys: &Prefixes) -> bool {
        let is_in_reach = height + self.ancestors.len() as u64 >= self.target.height;
        let keys = if is_in_reach { keys.take_from(&mut self.rest) } else { Vec::new() };
        if keys.is_empty() {
            return false;
        }
        self.heights = [self.heights[0].min(height + 1), self.heights[1].max(height + 1)];
        if self.passed().any(|block| block.target.height > height) {
            self.stale.extend(keys);
        }
        true
    }

    /// The paths that were chosen, after those of the blocks between them and the version.
    pub fn pieces(&self) -> Vec<LoosePaths> {
        let is_needed =
            |it: &&Block| (self.heights[0]..self.heights[1]).contains(&it.target.height);
        let blocks = self.recent.blocks.iter().rev().filter(is_needed);
        let all = blocks.filter_map(|block| self.side_of(block)).chain(self.reads.iter().copied());
        all.map(|paths| paths.clone().into()).collect()
    }

    /// Counts the keys whose paths are stale among the rest.
    pub fn give_up_stale(&mut self) {
        self.rest.append(&mut self.stale);
        self.rest.sort();
    }

    pub fn stale(&self) -> Stale {
        let passed = Vec::from_iter(self.passed().filter(|it| it.target.height >= self.heights[0]));
        let mut keys = self.stale.clone();
        keys.sort_unstable();
        let mut changed_to = vec![0; keys.len()];
        for block in &passed {
            for (end, depth) in changed_to.iter_mut().zip(block.keys.depths_beside(&keys)) {
                *end = depth.max(*end);
            }
        }
        let tops = keys.iter().zip(changed_to).map(|(key, end)| top_of(key, end)).collect();
        Stale { blocks: passed.iter().map(|block| block.target).collect(), tops }
    }

    fn passed(&self) -> impl Iterator<Item = &'a Block> {
        self.ancestors.iter().copied().filter(|block| block.after.is_none())
    }

    fn is_ancestor(&self, block: &Block) -> bool {
        self.ancestors.iter().any(|it| std::ptr::eq(*it, block))
    }

    /// Of a block that the version does not descend from, it is the paths that it replaced that may
    /// still be the version's.
    fn side_of(&self, block: &'a Block) -> Option<&'a Paths> {
        let side = if self.is_ancestor(block) { &block.after } else { &block.before };
        side.as_ref().filter(|paths| !paths.as_ref().is_empty())
    }
}
