//! One store, what it should know, and the steps that can be taken with it.

mod pieces;

use std::collections::HashSet;
use std::rc::Rc;

use kestrel_store::{Config, Disk, Error, Limit, MemoryDisk, Store, Version};
use kestrel_trie::{Fragment, Fringe, Hash, Key, Lookup, NodeId, Position};
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::chain::{Block, Chain};
use crate::reference::{Known, leaves, revealed};

const ALL: Limit = Limit::Leaves(usize::MAX);

#[derive(Clone, Copy, Default)]
pub struct Faults {
    pub crashes: bool,
    pub full_disk: bool,
    pub rot: bool,
    /// Restarts are frequent, find other settings, may crash, and take steps before they finish.
    /// With `rot`, they may also find a file ruined.
    pub restarts: bool,
    /// Jumps are frequent, and the store is often told to seal its head, and crashes while it does.
    pub jumps: bool,
}

/// A head, and the least that must be held under it.
#[derive(Clone)]
struct Owed {
    block: Rc<Block>,
    nodes: Rc<Known>,
}

struct Fork {
    version: Version,
    block: Rc<Block>,
    parent: Rc<Block>,
    before: Known,
    after: Known,
}

pub struct World {
    rng: ChaCha8Rng,
    faults: Faults,
    config: Config,
    chain: Chain,
    disk: MemoryDisk,
    store: Store,
    /// Every head since the last flush, any of which a power cut may go back to.
    history: Vec<Owed>,
    /// What was held before the last jump, and what `older` had then.
    stale: Rc<Known>,
    /// What was held before any jump, unless another node has since been held in its position.
    older: Known,
    forks: Vec<Fork>,
    /// Old versions that a reader holds on to.
    pinned: Vec<(Version, Owed)>,
    /// Once a bit has flipped, anything may be missing, though nothing may be wrong.
    rotten: bool,
    /// The heights and roots that this chain replaced after the store went back. A real one has none.
    replaced: HashSet<(u64, Hash)>,
}

fn draw_config(rng: &mut ChaCha8Rng) -> Config {
    Config {
        retain: *[0, 1, 5].choose(rng).unwrap(),
        memory_bytes: *[0, 1 << 12, 1 << 24].choose(rng).unwrap(),
        page_cache_bytes: 0,
        file_bytes: *[1 << 10, 1 << 14, 1 << 16].choose(rng).unwrap(),
    }
}

impl World {
    pub fn new(seed: u64, faults: Faults) -> Self {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let config = draw_config(&mut rng);
        let (chain, disk) = (Chain::new(&mut rng), MemoryDisk::new());
        let store = Store::open_on(disk.clone(), config).unwrap();
        let block = chain.blocks[0].clone();
        let nodes = if rng.random_bool(0.3) {
            assert_eq!(store.load(leaves(&block.state)).unwrap().root(), block.root);
            revealed(&block.full)
        } else {
            store.jump(0, block.root).unwrap();
            store.flush().unwrap();
            Known::new()
        };
        let history = vec![Owed { block, nodes: nodes.into() }];
        let (stale, older, forks, pinned, replaced) = Default::default();
        Self {
            rng,
            faults,
            config,
            chain,
            disk,
            store,
            history,
            stale,
            older,
            forks,
            pinned,
            rotten: false,
            replaced,
        }
    }

    pub fn step(&mut self) {
        let crash = self.faults.crashes && self.rng.random_bool(0.15);
        if crash {
            self.disk.fail_after(Some(self.rng.random_range(0..12)));
        }
        if self.faults.full_disk && self.rng.random_bool(0.2) {
            self.disk.set_capacity(Some(self.disk.used_bytes() + self.rng.random_range(0..4000)));
        }
        if self.faults.rot && self.rng.random_bool(0.1) {
            self.disk.flip_bit(self.rng.random());
            self.rotten = true;
        }
        let (names, earlier) = (self.disk.list().unwrap(), self.disk.synced_copy());
        match self.act() {
            Ok(()) => {}
            Err(Error::DiskFull) if self.faults.full_disk => {}
            Err(Error::Io(_)) if crash => {}
            Err(error) => panic!("{error}"),
        }
        self.disk.set_capacity(None);
        self.disk.fail_after(None);
        self.audit_deletions(&names, earlier);
        if crash || self.rng.random_bool(if self.faults.restarts { 0.15 } else { 0.02 }) {
            let power_loss = crash && self.rng.random();
            self.restart(power_loss);
        }
        self.audit();
        if self.faults.jumps {
            self.seal_and_crash();
        }
    }

    fn act(&mut self) -> Result<(), Error> {
        let draw = self.rng.random_range(0..100);
        // Shown only if the test fails.
        println!("step {draw} at {:?}", self.head());
        match draw {
            0..20 => self.stage(),
            20..45 => self.finalize(),
            45..55 => self.import_anything(),
            55..70 => self.fill().map(drop),
            70..75 => self.jump(),
            95.. if self.faults.jumps => self.jump(),
            75..78 => self.flush(),
            78..81 => {
                self.pinned.truncate(self.rng.random_range(0..2));
                self.pinned.push((self.head(), self.owed()));
                Ok(())
            }
            _ => self.maintain(),
        }
    }

    fn head(&self) -> Version {
        self.store.head().unwrap()
    }

    fn owed(&self) -> Owed {
        self.history.last().unwrap().clone()
    }

    /// The head is now `block`, and the store has been shown `shown` too.
    fn learn(&mut self, block: Rc<Block>, mut shown: Known) {
        shown.extend(self.owed().nodes.iter().chain(self.stale.iter()));
        let nodes = Rc::new(self.chain.reference.reachable(block.root, &shown));
        self.history.push(Owed { block, nodes });
    }

    /// Executes a block on the head or a fork, from what the store has and a witness for the rest.
    fn stage(&mut self) -> Result<(), Error> {
        let (version, parent) = match self.forks.choose(&mut self.rng) {
            Some(fork) if self.rng.random() => (fork.version.clone(), fork.block.clone()),
            _ => (self.head(), self.owed().block),
        };
        let block = self.chain.child(&mut self.rng, &parent);
        let mut keys: Vec<Key> = block.changes.iter().map(|leaf| leaf.key).collect();
        keys.extend(self.chain.keys(&mut self.rng, 2));
        let local = version.prove(&keys)?;
        let fetch = |id: NodeId| parent.full.prove(id.position, &keys).unwrap();
        let fetched: Vec<_> = local.holes(&keys).iter().map(|hole| fetch(hole.id)).collect();
        let update = local.merge(&fetched).update(&block.changes).unwrap();
        let [before, after] =
            [update.before(), update.after()].map(|it| revealed(&it.to_fragment()));
        let version = self.store.stage(&version, update)?;
        assert_eq!((version.height(), version.root()), (block.height, block.root));
        self.forks.push(Fork { version, block, parent, before, after });
        Ok(())
    }

    fn finalize(&mut self) -> Result<(), Error> {
        let head = self.owed().block;
        let follows =
            |fork: &Fork| (fork.parent.height, fork.parent.root) == (head.height, head.root);
        while !self.forks.iter().any(follows) {
            self.stage()?;
        }
        let children: Vec<usize> =
            (0..self.forks.len()).filter(|i| follows(&self.forks[*i])).collect();
        let chosen = *children.choose(&mut self.rng).unwrap();
        self.store.finalize(&self.forks[chosen].version)?;
        let Fork { version, block, after: mut shown, .. } = self.forks.remove(chosen);
        assert!(self.store.finalize(&version).is_err());
        shown.extend(self.forks.iter().filter(|fork| follows(fork)).flat_map(|fork| &fork.before));
        let mut alive = vec![block.clone()];
        self.forks.retain(|fork| {
            let on = |b: &Rc<Block>| (b.height, b.root) == (fork.parent.height, fork.parent.root);
            alive.iter().any(on).then(|| alive.push(fork.block.clone())).is_some()
        });
        let later = self.chain.blocks.drain(block.height as usize..);
        self.replaced.extend(later.map(|it| (it.height, it.root)));
        self.chain.blocks.push(block.clone());
        self.learn(block, shown);
        Ok(())
    }

    /// Proofs and subtrees, from this version and from others near it.
    fn import_anything(&mut self) -> Result<(), Error> {
        let head = self.owed().block;
        let mut pieces = Vec::new();
        for _ in 0..self.rng.random_range(1..5) {
            let height = (head.height + self.rng.random_range(0..5)).saturating_sub(3);
            let from = self.chain.at(&mut self.rng, height);
            let keys = self.chain.keys(&mut self.rng, 4);
            let position = Position::of(&keys[0], self.rng.random_range(0..11));
            pieces.extend(match self.rng.random_range(0..3) {
                0 => from.full.prove(Position::ROOT, &keys),
                1 => from.full.subtree(position).map(|all| all.top(self.rng.random_range(0..7))),
                _ => from.full.subtree(position).filter(|_| position.depth() > 2),
            });
        }
        self.import(&pieces)
    }

    fn import(&mut self, pieces: &[Fragment]) -> Result<(), Error> {
        let as_chunk = |piece: &Fragment| {
            let fringe = Fringe { leaves: piece.leaves(), stubs: &piece.stubs() };
            let chunk = self.store.hash_chunk(piece.position(), fringe).unwrap();
            assert_eq!(chunk.id(), piece.id());
            if piece.hash().0[0] < 128 { chunk } else { piece.clone() }
        };
        self.store.import(&Vec::from_iter(pieces.iter().map(as_chunk)))?;
        self.learn(self.owed().block, pieces.iter().flat_map(revealed).collect());
        Ok(())
    }

    /// Fetches some of what `Store::missing` lists, and returns whether it listed anything.
    fn fill(&mut self) -> Result<bool, Error> {
        let (depth, limit) = (self.rng.random_range(0..14), self.rng.random_range(1..30));
        let missing = self.store.missing(Position::ROOT, depth, limit)?.unwrap();
        let head = self.owed().block;
        let levels = *[2, 5, 300].choose(&mut self.rng).unwrap();
        let fetch = |id: &NodeId| head.full.subtree(id.position).unwrap().top(levels);
        let pieces: Vec<_> = missing.subtrees.iter().map(fetch).collect();
        assert!(pieces.iter().map(Fragment::id).eq(missing.subtrees));
        self.import(&pieces).map(|()| !pieces.is_empty())
    }

    fn jump(&mut self) -> Result<(), Error> {
        let old = self.owed();
        let height = old.block.height + self.rng.random_range(1..6);
        let block = self.chain.at(&mut self.rng, height);
        self.store.jump(block.height, block.root)?;
        self.forks.clear();
        if block.root != old.block.root {
            self.stale = Rc::new(self.older.union(&old.nodes).copied().collect());
            self.older = (*self.stale).clone();
        }
        self.learn(block, Known::new());
        Ok(())
    }

    fn flush(&mut self) -> Result<(), Error> {
        self.store.flush()?;
        self.history.drain(..self.history.len() - 1);
        Ok(())
    }

    fn maintain(&mut self) -> Result<(), Error> {
        for _ in 0..1000 {
            if !self.store.maintain()? {
                return Ok(());
            }
        }
        panic!("maintenance never ends");
    }

    fn restart(&mut self, power_loss: bool) {
        self.forks.clear();
        self.pinned.clear();
        let (saved, old_head) = (self.store.saved(), self.head());
        if power_loss {
            let copies = (!self.rotten).then(|| self.copies_on(self.disk.synced_copy()));
            self.disk = self.disk.after_power_loss(self.rng.random());
            copies.inspect(|copies| self.assert_still_has(copies));
        }
        if self.faults.restarts && self.faults.rot && self.rng.random_bool(0.3) {
            self.ruin_a_file();
        }
        if self.faults.restarts {
            self.config = draw_config(&mut self.rng);
            self.disk.fail_after(Some(self.rng.random_range(0..8)));
            drop(Store::open_on(self.disk.clone(), self.config));
            self.disk.fail_after(None);
            if power_loss {
                self.disk = self.disk.after_power_loss(self.rng.random());
            }
        }
        let (store, opening) = Store::begin_open(self.disk.clone(), self.config).unwrap();
        let early = store.saved();
        self.store = store;
        let is_replaced = |head: Version| {
            let (height, root) = (head.height(), head.root());
            self.replaced.contains(&(height, root))
                && self.chain.blocks.get(height as usize).is_none_or(|it| it.root != root)
        };
        if self.rotten && self.store.head().is_none_or(is_replaced) {
            // The end of the log has rotted, and has left no frame or a very old one. The chain names the head.
            self.store.jump(old_head.height(), old_head.root()).unwrap();
        }
        let head = self.head();
        if self.rotten {
            let block = self.chain.blocks[head.height() as usize].clone();
            self.history = vec![Owed { block, nodes: Rc::default() }];
            (self.stale, self.older) = Default::default();
        } else if power_loss {
            let at = self.history.iter().position(|owed| owed.block.height == head.height());
            self.history.truncate(at.expect("it went back past a flush") + 1);
            (self.stale, self.older) = Default::default();
        }
        let steps = if self.faults.restarts { self.rng.random_range(0..8u8) / 2 } else { 0 };
        for _ in 0..steps {
            let acts = [Self::stage, Self::finalize, Self::import_anything, Self::jump];
            let draw = self.rng.random_range(0..acts.len());
            println!("step {draw} while opening at {:?}", self.head());
            // No audit can tell yet which of these the last step replaced.
            self.older.clear();
            acts[draw](self).unwrap();
        }
        opening.finish().unwrap();
        if !self.rotten {
            assert!(!self.store.is_suspect());
            assert!(early.share >= saved.share && early.complete >= saved.complete);
            assert!(steps > 0 || early == self.store.saved());
        }
    }

    /// It is deleted, is cut short, or has a sector of zeros.
    fn ruin_a_file(&mut self) {
        let name = self.disk.list().unwrap().choose(&mut self.rng).unwrap().clone();
        let file = self.disk.open(&name).unwrap();
        let mut bytes = vec![0; file.size().unwrap() as usize];
        file.read(0, &mut bytes).unwrap();
        let at = self.rng.random_range(0..=bytes.len()) / 512 * 512;
        self.rotten = true;
        match self.rng.random_range(0..3) {
            0 => return self.disk.remove(&name).unwrap(),
            1 => bytes.truncate(at),
            _ => bytes.iter_mut().skip(at).take(512).for_each(|byte| *byte = 0),
        }
        let file = self.disk.create(&name).unwrap();
        file.write(0, &bytes).and_then(|()| file.sync()).unwrap();
    }

    fn audit(&mut self) {
        let (head, owed) = (self.head(), self.owed());
        let held = self.audit_version(&head, &owed);
        let taken: HashSet<Position> = revealed(&held).iter().map(|id| id.position).collect();
        self.older.retain(|id| !taken.contains(&id.position));
        if !self.rotten {
            self.audit_marks(&held);
            assert!(self.store.check().unwrap().is_sound());
        }
        if !held.root().is_whole() {
            assert!(!self.store.is_complete());
        } else if !self.rotten && self.forks.is_empty() {
            assert!(self.store.is_complete() && !self.store.has_stale_state());
            (self.stale, self.older) = Default::default();
        }
        let heights = self.store.heights().unwrap();
        assert!(heights.end() - heights.start() <= self.config.retain as u64);
        let height = self.rng.random_range(heights);
        let (version, block) =
            (self.store.version_at(height).unwrap(), &self.chain.blocks[height as usize]);
        let known = self.history.iter().rfind(|owed| owed.block.height == height);
        let owed = known.cloned().unwrap_or(Owed { block: block.clone(), nodes: Rc::default() });
        assert_eq!(self.store.version(owed.block.root).unwrap().root(), owed.block.root);
        self.audit_version(&version, &owed);
        if let Some((version, owed)) = self.pinned.choose(&mut self.rng).cloned() {
            self.audit_version(&version, &owed);
        }
        if let Some(fork) = self.forks.choose(&mut self.rng) {
            let owed = Owed { block: fork.block.clone(), nodes: fork.after.clone().into() };
            self.audit_version(&fork.version.clone(), &owed);
        }
    }

    /// Returns all that the version holds.
    fn audit_version(&mut self, version: &Version, owed: &Owed) -> Fragment {
        assert_eq!((version.height(), version.root()), (owed.block.height, owed.block.root));
        let held = version.subtree(Position::ROOT, ALL).unwrap().unwrap();
        assert_eq!(held.hash(), owed.block.root);
        let lost: Vec<_> = owed.nodes.difference(&revealed(&held)).take(5).copied().collect();
        assert!(self.rotten || lost.is_empty(), "{version:?} has lost {lost:?}");

        let keys = self.chain.keys(&mut self.rng, 6);
        let proof = version.prove(&keys).unwrap();
        for key in &keys {
            let truth = owed.block.state.get(key).map_or(Lookup::Absent, |v| Lookup::Present(*v));
            assert!([truth, Lookup::Missing].contains(&proof.get(key)));
        }
        let truth = owed.block.full.subtree(Position::of(&keys[0], keys[1].0[0] as usize % 14));
        if let Some(truth) = truth {
            let most = [30, usize::MAX][keys[2].0[0] as usize % 2];
            if let Some(bytes) = version.export(truth.id(), most).unwrap() {
                let sent = kestrel_store::verify_export(&bytes, truth.id(), usize::MAX, usize::MAX)
                    .unwrap();
                assert!(truth.leaves().starts_with(sent.leaves()));
                assert!(sent.leaves().len() >= most.min(truth.leaves().len()));
            }
        }
        if !self.rotten {
            assert_eq!(Some(&proof), held.prove(Position::ROOT, &keys).as_ref());
            assert_eq!(version.holes(&keys).unwrap(), proof.holes(&keys));
            let position = Position::of(&keys[0], self.rng.random_range(0..14));
            let (below, count) = (held.subtree(position), self.rng.random_range(0..10));
            let top = version.subtree(position, Limit::Levels(count)).unwrap();
            assert_eq!(top, below.as_ref().map(|below| below.top(count)));
            if let Some(below) = below {
                let first = version.subtree(position, Limit::Leaves(10 * count)).unwrap().unwrap();
                assert!(below.leaves().starts_with(first.leaves()));
            }
        }
        held
    }

    /// What the store says it lacks is just what it lacks.
    fn audit_marks(&mut self, held: &Fragment) {
        let from = Position::of(&Key(self.rng.random()), self.rng.random_range(0..3));
        let depth = *[0, 3, 4, 9, 256].choose(&mut self.rng).unwrap();
        let mut lacking: Vec<_> =
            held.stubs().iter().map(|id| id.position.ancestor(depth)).collect();
        lacking.dedup();
        lacking.retain(|at| at.first_key() >= from.first_key() || at.covers(&from.first_key()));
        let listed = self.store.missing(from, depth, usize::MAX).unwrap().unwrap().subtrees;
        // A head's witnesses are held in memory, and stored only with its child.
        if self.forks.is_empty() {
            assert!(listed.iter().map(|id| id.position).eq(lacking));
            let holes: f64 =
                held.stubs().iter().map(|id| 0.5f64.powi(id.position.depth() as i32)).sum();
            assert!((self.store.progress() + holes - 1.0).abs() < 1e-6);
            let map = self.store.held_map(5).unwrap();
            assert!((map.iter().sum::<f64>() / 32.0 + holes - 1.0).abs() < 1e-6);
        }
    }

    /// With faults over, the fill completes, and the disk shrinks to what a fresh load would need.
    pub fn settle(mut self) {
        self.pinned.clear();
        self.forks.clear();
        self.store.check().unwrap();
        while self.fill().unwrap() {}
        let block = self.owed().block;
        for height in 1..=self.config.retain as u64 + 1 {
            self.maintain().unwrap();
            let update = self.head().prove(&[]).unwrap().update(&[]).unwrap();
            self.store.finalize(&self.store.stage(&self.head(), update).unwrap()).unwrap();
            assert_eq!(self.head().height(), block.height + height);
        }
        self.store.seal_from(block.height);
        self.maintain().unwrap();
        self.store.flush().unwrap();

        let disk = self.disk.after_power_loss(0);
        let store = Store::open_on(disk.clone(), self.config).unwrap();
        let report = store.check().unwrap();
        assert!(store.sealed().whole_from.is_some());
        let pieces =
            store.pieces(Position::ROOT).into_iter().filter_map(|it| it.read(Position::ROOT));
        assert!(Fragment::stub(block.full.id()).merge(&Vec::from_iter(pieces)) == block.full);
        assert!(report.is_sound() && store.is_complete(), "{report:?} {:?}", self.config);
        assert_eq!((report.leaves, report.holes), (block.state.len() as u64, 0));
        assert_eq!(
            store.head().unwrap().subtree(Position::ROOT, ALL).unwrap().unwrap(),
            block.full
        );

        let fresh = Store::open_on(MemoryDisk::new(), self.config).unwrap();
        fresh.load(leaves(&block.state)).unwrap();
        let most = 6 * fresh.stats().head_bytes + 3 * self.config.file_bytes + 20_000;
        let size = |name: String| (disk.open(&name).unwrap().size().unwrap(), name);
        let files = Vec::from_iter(disk.list().unwrap().into_iter().map(size));
        assert!(disk.used_bytes() <= most, "{files:?} take over {most} with {:?}", self.config);
    }
}
