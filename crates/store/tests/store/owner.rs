//! A store with an owner that keeps the blocks, and so can make the state from pieces alone.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use kestrel_store::{Disk, Piece, pieces_in};

use super::*;

pub const ACCOUNTS: u64 = 20_000;
pub const CACHED: Config = Config { page_cache_bytes: u64::MAX, ..SMALL };

/// Each account that a piece has, with the changes that are `later` than that piece's height and root.
pub fn rolled(pieces: Vec<Piece>, later: impl Fn(u64, Hash) -> Vec<Leaf>) -> Vec<Leaf> {
    let mut state = BTreeMap::new();
    for piece in pieces {
        let Some(held) = piece.read(Position::ROOT) else { continue };
        let mut changes = later(piece.height(), held.hash());
        changes.retain(|leaf| held.get(&leaf.key) != Lookup::Missing);
        state.extend(held.leaves().iter().chain(&changes).map(|leaf| (leaf.key, *leaf)));
    }
    state.into_values().collect()
}

pub struct Owner {
    pub disk: MemoryDisk,
    pub store: Store,
    /// The root at each height, and the changes that led to it.
    pub blocks: Vec<(Hash, Vec<Leaf>)>,
}

impl Owner {
    pub fn founder() -> Self {
        let disk = MemoryDisk::new();
        let store = Store::open_on(disk.clone(), CACHED).unwrap();
        let blocks = vec![(store.load(genesis(ACCOUNTS)).unwrap().root(), Vec::new())];
        store.flush().unwrap();
        Self { disk, store, blocks }
    }

    /// Its cells are in heaps.
    pub fn joiner() -> Self {
        let (disk, head) = (MemoryDisk::new(), loaded(ACCOUNTS).head().unwrap());
        let store = Store::open_on(disk.clone(), CACHED).unwrap();
        store.jump(0, head.root()).unwrap();
        store.import(&[head.subtree(Position::ROOT, ALL).unwrap().unwrap()]).unwrap();
        maintain(&store);
        store.flush().unwrap();
        Self { disk, store, blocks: vec![(head.root(), Vec::new())] }
    }

    /// Applies a block that changes so many accounts. Returns its frame's segment, and its place there.
    pub fn block(&mut self, accounts: u64) -> (String, Range<usize>) {
        let (height, before) = (self.blocks.len() as u64, self.contents("log").pop());
        let changes = Vec::from_iter((0..accounts).map(|it| leaf(it * 7 + height, height)));
        apply(&self.store, &changes);
        self.blocks.push((self.store.head().unwrap().root(), changes));
        let (name, content) = self.contents("log").pop().unwrap_or_default();
        let start = before.filter(|it| it.0 == name).map_or(0, |it| it.1.len());
        (name, start..content.len())
    }

    /// As after a kill. The next frame begins a segment.
    pub fn restart(&mut self) {
        self.store = Store::open_on(self.disk.clone(), CACHED).unwrap();
    }

    pub fn boot(&self, seed: u64) -> Self {
        let disk = self.disk.after_power_loss(seed);
        let store = Store::open_on(disk.clone(), CACHED).unwrap();
        Self { disk, store, blocks: self.blocks.clone() }
    }

    pub fn names(&self, kind: &str) -> Vec<String> {
        self.disk.list().unwrap().into_iter().filter(|name| name.ends_with(kind)).collect()
    }

    /// Each file of this kind that can be opened, with its content.
    pub fn contents(&self, kind: &str) -> Vec<(String, Vec<u8>)> {
        let read = |name: String| {
            let file = self.disk.open(&name).ok()?;
            let mut content = vec![0; file.size().unwrap() as usize];
            file.read_what_is_left(0, &mut content);
            Some((name, content))
        };
        self.names(kind).into_iter().filter_map(read).collect()
    }

    /// The newest file of this kind that has the account's key, and where it has that.
    pub fn place_of(&self, kind: &str, account: u64) -> (String, usize) {
        let key = &leaf(account, 0).key.0[4..];
        let find = |(name, content): (String, Vec<u8>)| {
            Some((name, content.windows(key.len()).rposition(|window| window == key)?))
        };
        self.contents(kind).into_iter().rev().find_map(find).unwrap()
    }

    /// The accounts that its pieces and blocks give.
    pub fn rolled(&self) -> Vec<Leaf> {
        rolled(pieces_in(Arc::new(self.disk.clone())).unwrap(), |height, root| {
            let blocks = &self.blocks[height as usize..];
            assert_eq!(root, blocks[0].0, "a piece at {height} has a false date");
            blocks[1..].iter().flat_map(|(_, changes)| changes.clone()).collect()
        })
    }

    /// Makes the store whole from its own pieces and the blocks.
    #[track_caller]
    pub fn repair(&self) {
        let leaves = self.rolled();
        assert_eq!(leaves.len() as u64, ACCOUNTS, "accounts are lost");
        let state = Fragment::from_leaves(Position::ROOT, &leaves).unwrap();
        self.store.jump(self.blocks.len() as u64 - 1, self.blocks.last().unwrap().0).unwrap();
        for _ in 0..2 {
            self.store.check().unwrap();
            self.store.import(&[&state]).unwrap();
            maintain(&self.store);
        }
        assert!(self.store.is_complete() && self.store.sealed().whole_from.is_some());
        assert_eq!(self.store.check().unwrap().leaves, ACCOUNTS);
    }

    /// How many accounts the head has after a boot, with no repair.
    pub fn accounts_after_a_boot(&self) -> u64 {
        self.boot(0).store.check().unwrap().leaves
    }

    /// Lets the scrub come by every key and every file, whether that fails or not.
    pub fn scrub_all(&self) {
        let mut from = Position::ROOT.first_key();
        for _ in 0..self.disk.list().unwrap().len().max(8) {
            from = self.store.scrub(from, 120_000).unwrap_or(from);
            let ends = (0..1000).any(|_| !self.store.maintain().unwrap_or(false));
            assert!(ends, "maintenance never ends");
        }
    }
}
