//! The pieces on one machine: its store's, and those of its backup folders.
//!
//! A folder may be of another chain, or of the other side of a fork. So a piece covers no key, here or
//! in a reply, unless it has the root of its header.

use std::cmp::Reverse;
use std::collections::{BTreeMap, HashSet};
use std::sync::Arc;

use kestrel_store::{Piece, Store};
use kestrel_trie::{Builder, Fragment, Hash, Node, Position, View};
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::config::{Backups, Config, Worker};
use crate::cover::{Cover, overlap};
use crate::params::{FIRST_SKIP_BYTES, LEAF_BYTES, LIST_BACKUPS};
use crate::wire::{MAX_PIECES, Pieces};

/// Fragments from the root, each with its height.
pub(crate) type Found = Vec<(u64, Fragment)>;

pub(crate) struct Shelves {
    pub store: Store,
    backups: Backups,
    listed: Mutex<Option<(Instant, Vec<Piece>)>>,
    /// The heights and roots of the pieces that a header has contradicted.
    refuted: Mutex<HashSet<(u64, Hash)>>,
}

/// Which keys to read pieces of.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Scope {
    All,
    /// Not those that the store holds at the request's tip or above.
    Unheld,
}

impl Shelves {
    pub fn new(store: Store, config: &Config) -> Arc<Self> {
        let (listed, refuted) = Default::default();
        Arc::new(Self { store, backups: config.backups.clone(), listed, refuted })
    }

    /// The fragments that answer `request`. `root_at` gives the root in a header, if that can be had.
    pub async fn find<Root: Future<Output = Option<Hash>>>(
        self: &Arc<Self>,
        (request, scope): (Pieces, Scope),
        worker: &Worker,
        root_at: impl Fn(u64) -> Root,
    ) -> Found {
        let mut roots = BTreeMap::new();
        loop {
            let (this, request, known) = (self.clone(), request.clone(), roots.clone());
            let is_undated = move |height| known.get(&height) == Some(&None);
            let found = worker.run(move || this.read(&request, scope, is_undated)).await;
            let mut are_true = true;
            for (height, fragment) in &found {
                let root = match roots.get(height) {
                    Some(root) => *root,
                    None => root_at(*height).await,
                };
                roots.insert(*height, root);
                if root != Some(fragment.hash()) {
                    self.refuted.lock().extend(root.map(|_| (*height, fragment.hash())));
                    are_true = false;
                }
            }
            if are_true {
                return found;
            }
        }
    }

    /// Those that overlap `within` and may be true, newest first. It blocks.
    fn pieces(&self, within: Position) -> Vec<Piece> {
        let (mut pieces, mut listed) = (self.store.pieces(within), self.listed.lock());
        listed.take_if(|(at, _)| at.elapsed() > LIST_BACKUPS);
        let (_, backed_up) = listed.get_or_insert_with(|| {
            let all = (self.backups)();
            (Instant::now(), all)
        });
        pieces.extend(
            backed_up.iter().filter(|it| overlap(it.position(), within).is_some()).cloned(),
        );
        let refuted = self.refuted.lock();
        pieces.retain(|it| it.root().is_none_or(|root| !refuted.contains(&(it.height(), root))));
        pieces.sort_by_key(|piece| Reverse(piece.height()));
        pieces
    }

    /// Whether the store holds all keys below `position` at `height` or above. It blocks.
    fn holds(&self, position: Position, height: u64) -> bool {
        self.store.missing(position, position.depth(), 1).ok().flatten().is_some_and(|missing| {
            missing.head.height() >= height
                && missing.subtrees.iter().all(|hole| overlap(hole.position, position).is_none())
        })
    }

    /// What would answer `request` if every piece were true. It blocks.
    fn read(&self, request: &Pieces, scope: Scope, is_undated: impl Fn(u64) -> bool) -> Found {
        let (mut cover, mut found) = (Cover::new(request.position), Vec::new());
        let is_needless = |position| scope == Scope::Unheld && self.holds(position, request.tip);
        if is_needless(request.position) {
            return found;
        }
        let is_wanted = |piece: &Piece| {
            request.heights.contains(&piece.height())
                && !is_undated(piece.height())
                && !is_needless(piece.position().max(request.position))
        };
        for piece in self.pieces(request.position).into_iter().filter(is_wanted) {
            let mut cells = Cells { piece: &piece, last: None, has_more: true };
            while cells.has_more && cover.patches(piece.position()).is_err() {
                let room = request.most_leaves.saturating_sub(cover.leaves()) * LEAF_BYTES;
                if room == 0 || found.len() == MAX_PIECES {
                    return found;
                }
                let Some((fragment, _)) = cells.next(&cover, room) else { break };
                if cover.take(piece.height(), &fragment) {
                    found.push((piece.height(), without_bare_branches(&fragment)));
                } else {
                    cells.skip_damage(&cover);
                }
            }
        }
        found
    }
}

/// Goes through the cells of a piece that a cover lacks.
struct Cells<'a> {
    piece: &'a Piece,
    last: Option<Position>,
    has_more: bool,
}

impl Cells<'_> {
    /// Reads about so many bytes of them, and says which. Each call decodes the whole seal.
    fn next(&mut self, cover: &Cover, mut bytes: usize) -> Option<(Fragment, Vec<Position>)> {
        let mut read = Vec::new();
        self.has_more = false;
        let fragment = self.piece.read_cells(|cell, size| {
            let is_needed = Some(cell) > self.last && cover.patches(cell).is_err();
            self.has_more |= is_needed && bytes == 0;
            if is_needed && !self.has_more {
                (self.last, bytes) = (Some(cell), bytes.saturating_sub(size));
                read.push(cell);
            }
            is_needed && !self.has_more
        })?;
        (Some(fragment.hash()) == self.piece.root()).then_some((fragment, read))
    }

    /// Moves on to the next sound one in growing steps, since all the rest may be lost.
    fn skip_damage(&mut self, cover: &Cover) {
        let mut bytes = FIRST_SKIP_BYTES;
        while let before = self.last
            && self.has_more
            && let Some((fragment, cells)) = self.next(cover, bytes)
        {
            let mut sound = Cover::new(cover.position);
            sound.take(self.piece.height(), &fragment);
            if let Some(first) = cells.iter().position(|cell| sound.patches(*cell).is_ok()) {
                (self.last, self.has_more) = (cells[..first].last().copied().or(before), true);
                return;
            }
            bytes = bytes.saturating_mul(16);
        }
    }
}

/// Without the branches that lead only to stubs, of which a seal has thousands.
fn without_bare_branches(fragment: &Fragment) -> Fragment {
    fn push(builder: &mut Builder, node: Node<'_>) {
        match node.view() {
            _ if node.node_count() < 2 * node.stub_count() => builder.push_hash(node.hash()),
            View::Branch(left, right) if !node.is_whole() => {
                push(builder, left);
                push(builder, right);
                builder.join_as(node);
            }
            _ => builder.push(node),
        }
    }
    let mut builder = Builder::new(fragment.position());
    push(&mut builder, fragment.root());
    builder.finish()
}

#[cfg(test)]
mod tests {
    use std::io;
    use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

    use kestrel_store::{Disk, File, MemoryDisk, pieces_in};
    use kestrel_trie::{Key, Leaf, Value};

    use super::*;

    /// Counts how often a seal is opened.
    struct Counting(MemoryDisk, AtomicUsize);

    impl Disk for Counting {
        fn list(&self) -> io::Result<Vec<String>> {
            self.0.list()
        }

        fn open(&self, name: &str) -> io::Result<Arc<dyn File>> {
            self.1.fetch_add(name.ends_with(".seal").into(), Relaxed);
            self.0.open(name)
        }

        fn create(&self, name: &str) -> io::Result<Arc<dyn File>> {
            self.0.create(name)
        }

        fn remove(&self, name: &str) -> io::Result<()> {
            self.0.remove(name)
        }

        fn rename(&self, from: &str, to: &str) -> io::Result<()> {
            self.0.rename(from, to)
        }

        fn sync(&self) -> io::Result<()> {
            self.0.sync()
        }
    }

    #[test]
    fn a_sound_cell_behind_hundreds_of_lost_ones_takes_few_readings_of_the_seal() {
        let open = |disk| Store::open_on(disk, Default::default()).unwrap();
        let leaf =
            |it: u32| Leaf { key: Key::of(&it.to_be_bytes()), value: Value::new(&[1]).unwrap() };
        let (disk, mut leaves) = (MemoryDisk::new(), Vec::from_iter((0..50_000).map(leaf)));
        leaves.sort_by_key(|leaf| leaf.key);
        open(disk.clone()).load(leaves).unwrap();
        let run = disk.list().unwrap().into_iter().find(|it| it.ends_with(".run")).unwrap();
        disk.set_bad_sectors(&run, 0..disk.open(&run).unwrap().size().unwrap() * 3 / 4);

        let disk = Arc::new(Counting(disk, 0.into()));
        let pieces = pieces_in(disk.clone()).unwrap();
        let config = Config { backups: Arc::new(move || pieces.clone()), ..Config::default() };
        let request = Pieces { position: Position::ROOT, heights: 0..=0, tip: 0, most_leaves: 1 };
        let shelves = Shelves::new(open(MemoryDisk::new()), &config);
        let found = shelves.read(&request, Scope::All, |_| false);
        assert!((1..200).contains(&found[0].1.leaves().len()));
        assert!(disk.1.load(Relaxed) < 10, "{:?} readings", disk.1);
    }
}
