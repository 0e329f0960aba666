//! Blocks, jumps, a fill, maintenance, the scrub and readers on threads of their own, with the power
//! cut whenever it may be. `STORE_SEEDS` chooses the settings and the blocks, but not the timing.

use std::sync::atomic::AtomicU64;
use std::thread;

use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::*;

const ACCOUNTS: u64 = 3000;
const HEIGHTS: u64 = 60;
/// No two blocks change the same accounts, but for account 0. The later ones add new accounts.
const CHANGES: u64 = 70;

struct Race {
    config: Config,
    disk: MemoryDisk,
    store: Store,
    /// The true version at each height.
    chain: Vec<Version>,
    /// A height that is known to have been synced.
    flushed: AtomicU64,
    jumps: AtomicU64,
    /// Whether bits flip too. Anything may then be missing, though nothing may be wrong.
    rots: bool,
    is_over: AtomicBool,
}

#[test]
fn a_power_cut_during_any_race_keeps_what_was_saved() {
    let seeds = std::env::var("STORE_SEEDS").unwrap_or_else(|_| "0..4".into());
    let (first, end) = seeds.split_once("..").expect("STORE_SEEDS is FIRST..END");
    let source = loaded(ACCOUNTS);
    let mut chain = vec![source.head().unwrap()];
    chain.extend((0..HEIGHTS).map(|_| commit(&source, CHANGES)));
    for seed in first.parse().unwrap()..end.parse().unwrap() {
        let rng = &mut ChaCha8Rng::seed_from_u64(seed);
        let config = Config {
            retain: *[0, 1, 5].choose(rng).unwrap(),
            memory_bytes: *[0, 1 << 12, 1 << 16].choose(rng).unwrap(),
            page_cache_bytes: 0,
            file_bytes: *[1 << 10, 1 << 12, 1 << 14].choose(rng).unwrap(),
        };
        println!("seed {seed}: {config:?}");
        let (disk, chain) = (MemoryDisk::new(), chain.clone());
        let store = Store::open_on(disk.clone(), config).unwrap();
        store.jump(0, chain[0].root()).unwrap();
        store.flush().unwrap();
        let (flushed, jumps, is_over) = Default::default();
        Race { config, disk, store, chain, flushed, jumps, rots: seed % 3 == 2, is_over }.run(rng);
    }
}

impl Race {
    fn run(&self, rng: &mut ChaCha8Rng) {
        let works = [Self::maintenance, Self::fill, Self::read, Self::cut_power];
        thread::scope(|scope| {
            for work in works {
                let mut rng = ChaCha8Rng::seed_from_u64(rng.random());
                scope.spawn(move || {
                    while !self.is_over.load(Relaxed) {
                        work(self, &mut rng);
                        thread::yield_now();
                    }
                });
            }
            let blocks = scope.spawn(|| self.follow(rng)).join();
            self.is_over.store(true, Relaxed);
            blocks.unwrap();
        });
        assert!(self.store.check().unwrap().is_sound() || self.rots);
        fill(&self.store, self.truth(HEIGHTS));
        let report = self.store.check().unwrap();
        assert_eq!((report.damaged_cells, report.holes), (0, 0));
        assert!(self.store.stats().damaged_reads == 0 || self.rots);
    }

    fn truth(&self, height: u64) -> &Version {
        &self.chain[height as usize]
    }

    fn follow(&self, rng: &mut ChaCha8Rng) {
        while let height @ ..HEIGHTS = self.store.head().unwrap().height() {
            if rng.random_bool(0.08) {
                let tip = self.truth(HEIGHTS.min(height + 2));
                self.jumps.fetch_add(1, Relaxed);
                self.store.jump(tip.height(), tip.root()).unwrap();
            } else {
                execute(&self.store, self.truth(height), CHANGES);
            }
            if self.rots && rng.random_bool(0.3) {
                self.disk.flip_bit(rng.random());
            }
            thread::sleep(std::time::Duration::from_micros(rng.random_range(0..4000)));
        }
    }

    fn maintenance(&self, rng: &mut ChaCha8Rng) {
        let height = self.store.head().unwrap().height();
        self.store.maintain().unwrap();
        self.flushed.store(height, Relaxed);
        if rng.random_bool(0.1) {
            self.store.scrub(Key(rng.random()), 2000).unwrap();
        }
    }

    fn fill(&self, rng: &mut ChaCha8Rng) {
        let missing = self.store.missing(Position::ROOT, 5, 3).unwrap().unwrap();
        let limit = *[ALL, Limit::Levels(2)].choose(rng).unwrap();
        let fetch = |id: &NodeId| self.truth(missing.head.height()).subtree(id.position, limit);
        let pieces = missing.subtrees.iter().map(|id| fetch(id).unwrap().unwrap());
        self.store.import(&Vec::from_iter(pieces)).unwrap();
    }

    /// A version gives the truth, and no less of it after others have gone on.
    fn read(&self, rng: &mut ChaCha8Rng) {
        let height = rng.random_range(self.store.heights().unwrap());
        let Some(version) = self.store.version_at(height) else { return };
        let is_whole = version.export(NodeId::root(version.root()), usize::MAX).unwrap().is_some();
        for _ in 0..rng.random_range(1..4) {
            let held = version.subtree(Position::ROOT, ALL).unwrap().unwrap();
            assert_eq!(held.hash(), self.truth(height).root());
            assert!(held.root().is_whole() || !is_whole || self.rots);
        }
    }

    fn cut_power(&self, rng: &mut ChaCha8Rng) {
        let (jumps, before) = (self.jumps.load(Relaxed), self.store.saved());
        let flushed = self.flushed.load(Relaxed);
        let disk = self.disk.after_power_loss(rng.random());
        let saved = before.share.min(self.store.saved().share);
        let store = Store::open_on(disk, self.config).unwrap();
        if self.rots {
            return assert!(store.head().is_none_or(|head| head == *self.truth(head.height())));
        }
        let head = store.head().unwrap();
        assert!(head.height() >= flushed && head == *self.truth(head.height()));
        assert!(!store.is_suspect() && store.check().unwrap().is_sound());
        assert!(store.progress() >= saved || jumps != self.jumps.load(Relaxed));
    }
}
