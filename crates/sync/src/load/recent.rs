//! The paths that this node has lately read, fetched or changed, kept in memory. No I/O.
//!
//! A path that was read under an older root is still right from where the blocks since have left it
//! alone, and those blocks' own paths lead from the newer root down to that point. So the proof of a
//! block whose keys were read ahead is [gathered](Fragment::gather) from memory.
//!
//! This module only chooses the fragments that are worth walking. A wrong choice leaves holes in
//! the proof, which are then read or fetched. It cannot make the proof wrong.

use std::collections::VecDeque;
use std::sync::Arc;

use kestrel_trie::{Fragment, Hash, Key, Update};

use crate::wire::Target;

/// For how many blocks a path is kept. That is enough for a node that replays six at once.
const KEPT_HEIGHTS: u64 = 5;
/// A path is loaded ahead for a block that is up to so many heights after the version.
const AHEAD_HEIGHTS: u64 = 3;
/// For how many blocks a peer that is behind can be served the paths that a block replaced.
const REPLACED_HEIGHTS: u64 = 2;

/// Sorted keys, each known by its first 8 bytes, as a hint or a request names them.
#[derive(Clone)]
pub(crate) struct Prefixes(Arc<[u64]>);

impl Prefixes {
    pub fn of<'a>(sorted: impl Iterator<Item = &'a Key>) -> Self {
        Self(sorted.map(prefix).collect())
    }

    pub fn len(&self) -> usize {
        self.0.len()
    }

    /// Removes from the sorted `keys` those that are among these, and returns how many that was.
    pub fn take_from(&self, keys: &mut Vec<Key>) -> usize {
        let (first, last) = (keys.first().map(prefix), keys.last().map(prefix));
        if last < self.0.first().copied() || first > self.0.last().copied() {
            return 0;
        }
        let (before, mut contains) = (keys.len(), self.in_order());
        keys.retain(|key| !contains(prefix(key)));
        before - keys.len()
    }

    /// Tells whether it has each of some ascending prefixes.
    fn in_order(&self) -> impl FnMut(u64) -> bool {
        let mut rest = &self.0[..];
        move |wanted| {
            let mut reach = 4;
            while rest.get(reach).is_some_and(|far| *far < wanted) {
                reach *= 4;
            }
            rest = &rest[rest[..reach.min(rest.len())].partition_point(|own| *own < wanted)..];
            rest.first() == Some(&wanted)
        }
    }
}

fn prefix(key: &Key) -> u64 {
    u64::from_be_bytes(key.0.as_chunks().0[0])
}

/// The paths of some keys under one version.
#[derive(Clone)]
struct Entry {
    height: u64,
    keys: Prefixes,
    paths: Arc<Fragment>,
    /// Set if a block made these paths, and so the version.
    block: Option<Replaced>,
}

/// What a block started from.
#[derive(Clone)]
struct Replaced {
    root: Hash,
    paths: Option<Arc<Fragment>>,
}

impl Entry {
    fn bytes(&self) -> usize {
        let replaced = self.block.iter().flat_map(|block| &block.paths);
        replaced.chain([&self.paths]).map(|paths| paths.used_bytes()).sum()
    }
}

/// Cloning it is cheap, so that a large search can go on outside a lock.
#[derive(Clone)]
pub(crate) struct Recent {
    /// Oldest first.
    entries: VecDeque<Entry>,
    most_bytes: usize,
}

impl Recent {
    pub fn new(most_bytes: usize) -> Self {
        Self { entries: VecDeque::new(), most_bytes }
    }

    /// `paths` settle `keys` under the version at `height`.
    pub fn add_paths(&mut self, height: u64, keys: Prefixes, paths: Arc<Fragment>) {
        self.add(Entry { height, keys, paths, block: None });
    }

    /// The block at `height` made `update`. What was kept for its keys alone is no longer needed.
    pub fn add_block(&mut self, height: u64, update: &Update) {
        let (before, after) = update.shared();
        let keys = Prefixes::of(after.leaves().iter().map(|leaf| &leaf.key));
        self.entries.retain(|entry| {
            entry.block.is_some() || !entry.keys.0.iter().copied().all(keys.in_order())
        });
        let block = Some(Replaced { root: before.hash(), paths: Some(before) });
        self.add(Entry { height, keys, paths: after, block });
    }

    /// How many leaves the paths of the newest block have.
    pub fn newest_block_keys(&self) -> usize {
        self.entries.iter().rfind(|entry| entry.block.is_some()).map_or(0, |entry| entry.keys.len())
    }

    fn add(&mut self, entry: Entry) {
        let newest = entry.height;
        self.entries.retain(|entry| entry.height + KEPT_HEIGHTS >= newest);
        for entry in self.entries.iter_mut().filter(|it| it.height + REPLACED_HEIGHTS < newest) {
            entry.block.iter_mut().for_each(|block| block.paths = None);
        }
        self.entries.push_back(entry);
        let mut bytes: usize = self.entries.iter().map(Entry::bytes).sum();
        while let Some(oldest) = self.entries.pop_front_if(|_| bytes > self.most_bytes) {
            bytes -= oldest.bytes();
        }
    }

    /// Those of the sorted `keys` that may not be in memory a few blocks after `target`.
    pub fn lacking_soon(mut self, target: Target, keys: &[Key]) -> Vec<Key> {
        self.entries.retain(|entry| entry.height + KEPT_HEIGHTS >= target.height + AHEAD_HEIGHTS);
        self.cover(target, keys).rest
    }

    /// Chooses fragments for the sorted `keys` under `target`, the newest first.
    pub fn cover(&self, target: Target, keys: &[Key]) -> Cover<'_> {
        let (mut ancestors, mut next) = (Vec::new(), target);
        let made = |at: Target| {
            let is_it = |it: &&Entry| it.height == at.height && it.paths.hash() == at.root;
            self.entries.iter().filter(is_it).find_map(|it| Some((it, it.block.as_ref()?.root)))
        };
        while let Some((block, root)) = made(next).filter(|_| next.height > 0) {
            ancestors.push(block);
            next = Target { height: next.height - 1, root };
        }
        let (height, rest, pieces) = (target.height, keys.to_vec(), Vec::new());
        let mut cover =
            Cover { recent: self, height, ancestors, rest, pieces, used: (height, height) };
        for entry in self.entries.iter().rev() {
            if let Some((height, paths)) = cover.side_of(entry)
                && cover.take(height, &entry.keys)
            {
                cover.pieces.push(paths.clone());
            }
        }
        cover
    }
}

/// The fragments that should settle some keys under one version, and the keys that none does.
pub(crate) struct Cover<'a> {
    pub rest: Vec<Key>,
    recent: &'a Recent,
    height: u64,
    /// The blocks that led to the version, as far back as all are kept. The newest is first.
    ancestors: Vec<&'a Entry>,
    pieces: Vec<Arc<Fragment>>,
    /// The lowest and the highest height of the paths that are used.
    used: (u64, u64),
}

impl<'a> Cover<'a> {
    /// Counts `keys` as settled by paths under the version at `height`, if that helps.
    pub fn take(&mut self, height: u64, keys: &Prefixes) -> bool {
        let helps = self.reaches(height) && keys.take_from(&mut self.rest) > 0;
        if helps {
            self.used = (self.used.0.min(height), self.used.1.max(height));
        }
        helps
    }

    /// Whether the blocks are kept that lead from `height` up to the version.
    pub fn reaches(&self, height: u64) -> bool {
        height + self.ancestors.len() as u64 >= self.height
    }

    /// The fragments that were chosen, with the paths of the blocks between them and the version.
    pub fn pieces(mut self) -> Vec<Arc<Fragment>> {
        for entry in self.recent.entries.iter().filter(|entry| entry.block.is_some()) {
            if (self.used.0 + 1..=self.used.1).contains(&entry.height)
                && let Some((_, paths)) = self.side_of(entry)
                && !self.pieces.iter().any(|piece| Arc::ptr_eq(piece, paths))
            {
                self.pieces.push(paths.clone());
            }
        }
        self.pieces
    }

    /// An entry's paths and their height. Of a block that the version does not descend from, it is
    /// the paths that it replaced that may still be the version's.
    fn side_of(&self, entry: &'a Entry) -> Option<(u64, &'a Arc<Fragment>)> {
        match &entry.block {
            Some(block) if !self.ancestors.iter().any(|it| std::ptr::eq(*it, entry)) => {
                Some((entry.height.saturating_sub(1), block.paths.as_ref()?))
            }
            _ => Some((entry.height, &entry.paths)),
        }
    }
}
