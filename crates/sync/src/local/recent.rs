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

use super::prefixes::Prefixes;
use crate::params::load::{
    AHEAD_HEIGHTS, KEPT_HEIGHTS, MOST_ENTRIES_FOR_PEERS, RARELY_NEEDED, REPLACED_HEIGHTS,
};
use crate::wire::Target;

type Paths = Arc<[Arc<Fragment>]>;

/// The paths of some keys under one version.
#[derive(Clone)]
struct Entry {
    height: u64,
    keys: Prefixes,
    /// One or more, all from the version's root.
    paths: Paths,
    /// Set if a block made these paths, and so the version.
    block: Option<Replaced>,
}

/// What a block started from.
#[derive(Clone)]
struct Replaced {
    root: Hash,
    paths: Option<Paths>,
}

impl Entry {
    fn bytes(&self) -> usize {
        let replaced = self.block.iter().flat_map(|block| &block.paths);
        replaced.chain([&self.paths]).flat_map(|it| it.iter()).map(|paths| paths.used_bytes()).sum()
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
    pub fn add_paths(&mut self, height: u64, keys: Prefixes, paths: Paths) {
        self.add(Entry { height, keys, paths, block: None });
    }

    /// Whether paths that only a peer wants would displace nothing.
    pub fn has_room_to_spare(&self) -> bool {
        let bytes: usize = self.entries.iter().map(Entry::bytes).sum();
        self.entries.len() < MOST_ENTRIES_FOR_PEERS && bytes < self.most_bytes / 2
    }

    /// The block at `height` made `update`. What was kept for its keys alone is no longer needed.
    pub fn add_block(&mut self, height: u64, update: &Update) {
        let [before, after] =
            [update.before(), update.after()].map(|it| Arc::new(it.to_fragment()));
        let keys = Prefixes::of(after.leaves().iter().map(|leaf| &leaf.key));
        self.entries.retain(|entry| entry.block.is_some() || !entry.keys.is_subset(&keys));
        let block = Some(Replaced { root: before.hash(), paths: Some([before].into()) });
        self.add(Entry { height, keys, paths: [after].into(), block });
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
            let is_it = |it: &&Entry| it.height == at.height && it.paths[0].hash() == at.root;
            self.entries.iter().filter(is_it).find_map(|it| Some((it, it.block.as_ref()?.root)))
        };
        while let Some((block, root)) = made(next).filter(|_| next.height > 0) {
            ancestors.push(block);
            next = Target { height: next.height - 1, root };
        }
        let (height, wanted, rest) = (target.height, keys.len(), keys.to_vec());
        let mut cover = Cover { recent: self, height, ancestors, wanted, rest, taken: Vec::new() };
        for entry in self.entries.iter().rev() {
            if let Some((height, _)) = cover.side_of(entry) {
                cover.take_from(height, &entry.keys, Some(entry));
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
    /// How many keys there are in all.
    wanted: usize,
    taken: Vec<Taken<'a>>,
}

/// Keys that are settled by paths under the version at `height`.
struct Taken<'a> {
    keys: Vec<Key>,
    height: u64,
    /// `None` if the caller has those paths.
    from: Option<&'a Entry>,
}

impl<'a> Cover<'a> {
    /// Counts `keys` as settled by the caller's paths under the version at `height`, if that helps.
    pub fn take(&mut self, height: u64, keys: &Prefixes) -> bool {
        self.take_from(height, keys, None)
    }

    fn take_from(&mut self, height: u64, keys: &Prefixes, from: Option<&'a Entry>) -> bool {
        let keys = if self.reaches(height) { keys.take_from(&mut self.rest) } else { Vec::new() };
        let helps = !keys.is_empty();
        self.taken.extend(helps.then_some(Taken { keys, height, from }));
        helps
    }

    /// Whether the blocks are kept that lead from `height` up to the version.
    fn reaches(&self, height: u64) -> bool {
        height + self.ancestors.len() as u64 >= self.height
    }

    /// The fragments that were chosen, with the paths of the blocks between them and the version.
    ///
    /// Each fragment is walked for every key, so one of which little is needed, and by few keys, is
    /// first cut down to them.
    pub fn pieces(&self) -> Vec<Arc<Fragment>> {
        let piece = |entry: &'a Entry| {
            let needs_it = |taken: &&Taken<'_>| {
                let between = taken.height.min(self.height) + 1..=taken.height.max(self.height);
                taken.from.is_some_and(|from| std::ptr::eq(from, entry))
                    || (entry.block.is_some() && between.contains(&entry.height))
            };
            let keys = self.taken.iter().filter(needs_it).flat_map(|taken| &taken.keys);
            let (count, (_, paths)) = (keys.clone().count(), self.side_of(entry)?);
            match count {
                0 => None,
                _ if count * RARELY_NEEDED >= self.wanted.min(entry.keys.len()) => {
                    Some(paths.clone())
                }
                _ => {
                    let keys = Vec::from_iter(keys.copied());
                    Some([Fragment::gather(paths[0].id(), &keys, paths).into()].into())
                }
            }
        };
        self.recent.entries.iter().filter_map(piece).flat_map(|paths| paths.to_vec()).collect()
    }

    /// An entry's paths and their height. Of a block that the version does not descend from, it is
    /// the paths that it replaced that may still be the version's.
    fn side_of(&self, entry: &'a Entry) -> Option<(u64, &'a Paths)> {
        match &entry.block {
            Some(block) if !self.ancestors.iter().any(|it| std::ptr::eq(*it, entry)) => {
                Some((entry.height.saturating_sub(1), block.paths.as_ref()?))
            }
            _ => Some((entry.height, &entry.paths)),
        }
    }
}
