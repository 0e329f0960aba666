//! The log of paths. A store that logs is compared with one that puts every path into cells at once.

mod faults;

use kestrel_store::Disk;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::*;

const CONFIG: Config =
    Config { retain: 3, memory_bytes: 1 << 28, page_cache_bytes: 0, file_bytes: 256 << 10 };
const ACCOUNTS: u64 = 300_000;
/// Enough to be logged.
const LARGE: usize = 1300;

struct Rig {
    rng: ChaCha8Rng,
    full: Store,
    /// An import has opened all of its slots.
    direct: Store,
    disk: MemoryDisk,
    store: Store,
    /// Every key whose path has been given to those two.
    keys: Vec<Key>,
    /// Blocks choose among so many accounts.
    busy: u64,
}

impl Rig {
    fn new(seed: u64) -> Self {
        let (open, disk) = (|disk| Store::open_on(disk, CONFIG).unwrap(), MemoryDisk::new());
        let [full, direct, store] = [MemoryDisk::new(), MemoryDisk::new(), disk.clone()].map(open);
        let head = full.load(genesis(ACCOUNTS)).unwrap();
        direct.jump(0, head.root()).unwrap();
        store.jump(0, head.root()).unwrap();
        direct.import(&[head.subtree(Position::ROOT, Limit::Levels(9)).unwrap().unwrap()]).unwrap();
        let rng = ChaCha8Rng::seed_from_u64(seed);
        Self { rng, full, direct, disk, store, keys: Vec::new(), busy: ACCOUNTS * 11 / 10 }
    }

    fn changes(&mut self, count: usize) -> Vec<Leaf> {
        let value = self.rng.random();
        Vec::from_iter((0..count).map(|_| leaf(self.rng.random_range(0..self.busy), value)))
    }

    fn block(&mut self, count: usize) {
        let (changes, parent) = (self.changes(count), self.full.head().unwrap());
        self.keys.extend(keys_of(&changes));
        for store in [&self.full, &self.direct, &self.store] {
            finalize(store, &parent, &changes).unwrap();
        }
    }

    /// The joiners skip a block, and are given its paths or not.
    fn jump(&mut self, count: usize, with_paths: bool) {
        let changes = self.changes(count);
        apply(&self.full, &changes);
        let head = self.full.head().unwrap();
        let paths = with_paths.then(|| head.prove(&keys_of(&changes)).unwrap().into());
        self.keys.extend(keys_of(&changes));
        for store in [&self.direct, &self.store] {
            store.jump_with(head.height(), head.root(), Vec::from_iter(paths.clone())).unwrap();
        }
    }

    fn query(&mut self, count: usize) {
        let keys = keys_of(&self.changes(count));
        self.show(&keys);
        self.keys.extend(keys);
    }

    fn show(&self, keys: &[Key]) {
        let paths = [self.full.head().unwrap().prove(keys).unwrap()];
        [&self.direct, &self.store].iter().for_each(|store| store.keep_witness(&paths).unwrap());
    }

    fn restart(&mut self, disk: MemoryDisk) {
        (self.store, self.disk) = (Store::open_on(disk.clone(), CONFIG).unwrap(), disk);
    }

    fn fold(&self) {
        assert!((0..10_000).any(|_| !self.store.fold().unwrap()), "folding has no end");
        maintain(&self.store);
    }

    fn logs(&self) -> Vec<String> {
        self.disk.list().unwrap().into_iter().filter(|name| name.ends_with(".paths")).collect()
    }

    /// Asserts that all it shows is true, and returns how many keys it lacks that the other has.
    fn lost(&self) -> usize {
        let mut keys = self.keys.clone();
        keys.sort_unstable();
        let [truth, wanted, held] = [&self.full, &self.direct, &self.store]
            .map(|store| store.head().unwrap().prove(&keys).unwrap().get_many(&keys));
        assert!(
            held.iter().zip(truth).all(|(held, truth)| [truth, Lookup::Missing].contains(held))
        );
        let is_lost = |(held, wanted): &(&Lookup, Lookup)| {
            **held == Lookup::Missing && *wanted != Lookup::Missing
        };
        held.iter().zip(wanted).filter(is_lost).count()
    }
}

fn keys_of(changes: &[Leaf]) -> Vec<Key> {
    changes.iter().map(|leaf| leaf.key).collect()
}

fn finalize(store: &Store, prover: &Version, changes: &[Leaf]) -> Result<(), Error> {
    let update = prover.prove(&keys_of(changes))?.update(changes).unwrap();
    store.finalize(&store.stage(&store.head().unwrap(), update)?)
}

#[test]
fn large_blocks_write_no_cells_below_the_top_and_count_once_they_have_stopped() {
    let mut rig = Rig::new(1);
    rig.block(LARGE);
    let (stats, direct) = (rig.store.stats(), rig.direct.stats());
    assert!(stats.head_bytes < 30_000 && direct.head_bytes > 300_000, "{stats:?} {direct:?}");
    maintain(&rig.store);
    assert!(rig.lost() > LARGE * 9 / 10 && !rig.logs().is_empty());
    (0..20).for_each(|_| maintain(&rig.store));
    assert_eq!((rig.lost(), rig.logs().len()), (0, 0));
    assert_eq!(rig.store.progress(), rig.direct.progress());
}

#[test]
fn small_blocks_and_the_range_of_an_import_are_stored_at_once() {
    let mut rig = Rig::new(2);
    rig.block(500);
    assert_eq!((rig.lost(), rig.logs().len()), (0, 0));
    rig.block(2 * LARGE);
    let quarter = Position::of(&Key([0; 32]), 2);
    let top = rig.full.head().unwrap().subtree(quarter, Limit::Levels(7)).unwrap().unwrap();
    rig.store.import(&[top]).unwrap();
    rig.block(2 * LARGE);
    assert!(!rig.store.is_logging_paths_at(quarter) && rig.lost() > LARGE);
    rig.keys.retain(|key| quarter.covers(key));
    assert_eq!(rig.lost(), 0);
}

#[test]
fn nothing_is_lost_in_any_order_of_blocks_queries_jumps_folds_and_restarts() {
    let seeds = std::env::var("KESTREL_SEEDS").map_or(4, |it| it.parse().unwrap());
    for seed in 0..seeds {
        let (mut rig, mut skipped, mut held) = (Rig::new(seed), Vec::new(), 0.0);
        rig.busy = [3000, rig.busy][seed as usize % 2];
        for step in 0..30 {
            let size = [20, LARGE][usize::from(rig.rng.random_bool(0.6))];
            let action = rig.rng.random_range(0..12);
            println!("seed {seed}, step {step}: {action} of {size}");
            match action {
                0..4 => rig.block(size),
                4 => rig.query(size),
                5 => rig.jump(size, true),
                6 => {
                    rig.jump(20, false);
                    skipped.extend_from_slice(&rig.keys[rig.keys.len() - 20..]);
                    held = 0.0;
                }
                7 | 8 => (0..rig.rng.random_range(0..400)).for_each(|_| _ = rig.store.fold()),
                9 => rig.restart(rig.disk.clone()),
                10 => {
                    rig.store.flush().unwrap();
                    rig.restart(rig.disk.after_power_loss(step));
                }
                _ => _ = rig.store.maintain().unwrap(),
            }
            let before = std::mem::replace(&mut held, rig.store.progress());
            assert!(held >= before, "seed {seed}, step {step}: from {before} to {held}");
        }
        // These lead to all that was verified before the jumps.
        rig.show(&skipped);
        rig.fold();
        assert_eq!((rig.lost(), rig.logs().len()), (0, 0), "seed {seed}");
        assert!(rig.store.progress() >= held);
    }
}

#[test]
fn a_crash_at_any_write_keeps_the_paths_of_every_block_up_to_the_head() {
    let mut rig = Rig::new(3);
    rig.block(300);
    rig.block(LARGE);
    rig.store.flush().unwrap();
    let (saved, parent, changes) =
        (rig.store.saved().share, rig.full.head().unwrap(), rig.changes(LARGE));
    let (start, known) = (rig.disk.clone(), [rig.keys.clone(), keys_of(&changes)].concat());
    assert!(saved > 0.0);
    for writes in 0..24 {
        let disk = start.synced_copy();
        let store = Store::open_on(disk.clone(), CONFIG).unwrap();
        disk.fail_after(Some(writes));
        let fold = || store.fold().and_then(|_| store.flush());
        let _ = fold().and_then(|()| finalize(&store, &parent, &changes)).and_then(|()| fold());
        disk.fail_after(None);
        for disk in [disk.after_power_loss(writes), disk] {
            let store = Store::open_on(disk, CONFIG).unwrap();
            assert!(store.saved().share >= saved);
            if store.head() == Some(parent.clone()) {
                finalize(&store, &parent, &changes).unwrap();
            }
            while store.fold().unwrap() {}
            assert_eq!(store.head().unwrap().holes(&known).unwrap().len(), 0, "{writes}");
        }
    }
}

#[test]
fn a_power_cut_that_takes_a_blocks_paths_takes_the_block() {
    let mut rig = Rig::new(4);
    rig.block(LARGE);
    rig.store.flush().unwrap();
    rig.block(LARGE);
    rig.disk.remove(rig.logs().iter().max().unwrap()).unwrap();
    rig.restart(rig.disk.clone());
    assert_eq!(rig.store.head().unwrap().height(), 1);
}

#[test]
fn damage_to_the_log_is_never_taken_for_data_and_costs_little() {
    let mut rig = Rig::new(5);
    (0..2).for_each(|_| rig.block(LARGE));
    rig.store.flush().unwrap();
    let start = rig.disk.clone();
    for round in 0..8 {
        let disk = start.synced_copy();
        rig.disk = disk.clone();
        let name = rig.logs().swap_remove(round % 2);
        let size = disk.open(&name).unwrap().size().unwrap();
        let at = rig.rng.random_range(10_000..size);
        match round / 2 {
            0 => disk.rot(&name, at as usize),
            1 => disk.set_bad_sectors(&name, at..at + 1),
            2 => disk.rot(&name, 100),
            _ => disk.open_to_write(&name).unwrap().truncate(at).unwrap(),
        }
        rig.restart(disk);
        rig.fold();
        assert!((1..if round < 4 { 100 } else { 3 * LARGE }).contains(&rig.lost()), "{round}");
    }
    rig.store
        .import(&[rig.full.head().unwrap().subtree(Position::ROOT, ALL).unwrap().unwrap()])
        .unwrap();
    assert!(rig.store.is_complete());
}

#[test]
fn a_full_disk_and_an_outage_drop_nothing() {
    let mut rig = Rig::new(6);
    (0..2).for_each(|_| rig.block(LARGE));
    rig.disk.fail_reads(1.0, 0);
    assert!(!rig.store.fold().unwrap());
    rig.disk.fail_reads(0.0, 0);
    for room in [0, 3000, 20_000] {
        rig.disk.set_capacity(Some(rig.disk.used_bytes() + room));
        let failure = std::iter::repeat_with(|| rig.store.fold()).find_map(Result::err);
        assert!(matches!(failure, Some(Error::DiskFull)));
        rig.disk.set_capacity(None);
        rig.restart(rig.disk.clone());
    }
    rig.fold();
    assert_eq!(rig.lost(), 0);
}

#[test]
fn accounts_that_recur_do_not_make_the_disk_grow() {
    let (mut rig, mut most) = (Rig::new(7), [0; 2]);
    rig.busy = 2000;
    for _ in 0..40 {
        rig.block(2000);
        for (store, most) in [&rig.store, &rig.direct].into_iter().zip(&mut most) {
            maintain(store);
            *most = store.stats().disk_bytes.max(*most);
        }
    }
    assert!(most[0] < 2 * most[1], "{most:?}");
}

#[test]
fn blocks_beside_folding_and_a_fill_lose_nothing() {
    let (mut rig, done) = (Rig::new(8), AtomicBool::new(false));
    let (store, full) = (rig.store.clone(), rig.full.clone());
    std::thread::scope(|scope| {
        scope.spawn(|| {
            while !done.load(Relaxed) && store.fold().is_ok() {
                std::thread::yield_now()
            }
        });
        scope.spawn(|| {
            for slot in (0..=u8::MAX).step_by(3) {
                let (head, at) = (full.head().unwrap(), Position::of(&Key([slot; 32]), 8));
                store.import(&[head.subtree(at, Limit::Levels(2)).unwrap().unwrap()]).unwrap();
            }
        });
        (0..3).for_each(|_| rig.block(LARGE));
        done.store(true, Relaxed);
    });
    rig.fold();
    assert_eq!(rig.lost(), 0);
}
