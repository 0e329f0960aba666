//! Logs that are damaged in any way, at any point of a history with jumps and restarts.
//! `STORE_SEEDS` chooses other seeds.

use kestrel_store::Disk;

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::*;

const ACCOUNTS: u64 = 3000;
const CONFIG: Config = Config { file_bytes: 16 << 10, ..SMALL };

struct Wreck {
    rng: ChaCha8Rng,
    /// It never fails, and has every version.
    founder: Store,
    /// Each version, and the number of keys that its block changed.
    chain: Vec<(Version, u64)>,
    disk: MemoryDisk,
    store: Store,
}

impl Wreck {
    fn new(seed: u64) -> Self {
        let (founder, disk) = (loaded(ACCOUNTS), MemoryDisk::new());
        let store = Store::open_on(disk.clone(), CONFIG).unwrap();
        store.load(genesis(ACCOUNTS)).unwrap();
        let chain = vec![(founder.head().unwrap(), 0)];
        Self { rng: ChaCha8Rng::seed_from_u64(seed), founder, chain, disk, store }
    }

    fn extend(&mut self) {
        let keys = [0, 1, 20, 300][self.rng.random_range(0..4)];
        self.chain.push((step(&self.founder, &self.founder.head().unwrap(), keys), keys));
    }

    fn tip(&self) -> &Version {
        &self.chain.last().unwrap().0
    }

    fn jump(&self) {
        self.store.jump(self.tip().height(), self.tip().root()).unwrap();
    }

    /// Executes the blocks that the store lacks, from the founder's witnesses.
    fn catch_up(&mut self) {
        let Some(head) = self.store.head() else { return self.jump() };
        for pair in self.chain[head.height() as usize..].windows(2) {
            assert_eq!(step(&self.store, &pair[0].0, pair[1].1), pair[1].0);
            if self.rng.random_bool(0.7) {
                maintain(&self.store);
            }
        }
    }

    fn damage(&mut self) {
        let mut logs = self.disk.list().unwrap();
        logs.retain(|name| name.ends_with("log"));
        logs.sort();
        let newest = if self.rng.random() { 1 } else { logs.len() };
        let Some(name) = logs.iter().rev().nth(self.rng.random_range(0..newest.max(1))) else {
            return;
        };
        let file = self.disk.open(name).unwrap();
        let size = file.size().unwrap();
        let offset = self.rng.random_range(0..=size);
        let length = [1, 4096, 12_000, size][self.rng.random_range(0..4)].min(size - offset);
        if self.rng.random_bool(0.2) {
            println!("{name} is lost");
            return self.disk.remove(name).unwrap();
        }
        println!("{length} bytes of {name} are lost from {offset} of {size}");
        file.write(offset, &vec![0x55; length as usize]).unwrap();
    }

    fn restart(&mut self, damages: usize) {
        if self.rng.random() {
            self.store.flush().unwrap();
        }
        self.disk = self.disk.after_power_loss(self.rng.random());
        (0..damages).for_each(|_| self.damage());
        if self.rng.random_bool(0.3) {
            self.disk.fail_after(Some(self.rng.random_range(0..6)));
            drop(Store::open_on(self.disk.clone(), CONFIG));
            self.disk = self.disk.after_power_loss(self.rng.random());
        }
        self.store = Store::open_on(self.disk.clone(), CONFIG).unwrap();
        self.audit();
    }

    /// The head is one of the chain, and is whole if the store says so.
    fn audit(&self) {
        let Some(head) = self.store.head() else { return };
        assert_eq!(head, self.chain[head.height() as usize].0);
        let says_whole = self.store.is_complete() && !self.store.is_suspect();
        let held = head.subtree(Position::ROOT, ALL).unwrap();
        let all =
            self.chain[head.height() as usize].0.subtree(Position::ROOT, ALL).unwrap().unwrap();
        if let Some(held) = &held {
            Fragment::verify(&held.encode(), NodeId::root(head.root())).unwrap();
        }
        assert!(
            !says_whole || held.unwrap().leaves().len() == all.leaves().len(),
            "it is not whole"
        );
    }

    /// With a peer it becomes whole, and stays so across a restart.
    fn heal(&mut self) {
        self.catch_up();
        for _ in 0..3 {
            fill(&self.store, self.tip());
            maintain(&self.store);
        }
        assert!(self.store.is_complete() && !self.store.is_suspect());
        self.audit();
        self.store.flush().unwrap();
        let store = Store::open_on(self.disk.after_power_loss(0), CONFIG).unwrap();
        assert_eq!(store.head().as_ref(), Some(self.tip()));
        maintain(&store);
        assert_eq!(store.progress(), 1.0, "the repair was forgotten");
    }
}

/// Executes the block after `prover`, which changes or adds so many keys.
fn step(store: &Store, prover: &Version, count: u64) -> Version {
    let height = prover.height() + 1;
    let account = |n| (height * 131 + n * 7) % (ACCOUNTS + 20 * height);
    let changes = Vec::from_iter((0..count).map(|n| leaf(account(n), height)));
    let keys = Vec::from_iter(changes.iter().map(|leaf| leaf.key));
    let update = prover.prove(&keys).unwrap().update(&changes).unwrap();
    let version = store.stage(&store.head().unwrap(), update).unwrap();
    store.finalize(&version).unwrap();
    version
}

fn run(seed: u64) {
    let mut it = Wreck::new(seed);
    for _ in 0..40 {
        let choice = it.rng.random_range(0..12);
        println!("step {choice} at {:?}", it.store.head());
        match choice {
            0..4 => {
                (0..it.rng.random_range(1..4)).for_each(|_| it.extend());
                it.catch_up();
            }
            4 | 5 => {
                (0..2).for_each(|_| it.extend());
                it.jump();
                maintain(&it.store);
            }
            6..9 => {
                let damages = it.rng.random_range(1..4);
                it.restart(damages);
            }
            9 => it.restart(0),
            10 => {
                it.store.seal_from(u64::MAX);
                maintain(&it.store);
                let damages = it.rng.random_range(0..2);
                it.restart(damages);
            }
            _ => it.heal(),
        }
    }
    it.heal();
}

#[test]
fn a_store_with_any_damage_to_its_log_claims_nothing_false_and_a_peer_makes_it_whole() {
    let seeds = std::env::var("STORE_SEEDS").unwrap_or_else(|_| "0..8".into());
    let (first, end) = seeds.split_once("..").expect("STORE_SEEDS is FIRST..END");
    let seeds = first.parse().unwrap()..end.parse().unwrap();
    let failed = Vec::from_iter(seeds.filter(|seed| {
        println!("seed {seed}");
        std::panic::catch_unwind(|| run(*seed)).is_err()
    }));
    assert_eq!(failed, [0; 0], "replay these with STORE_SEEDS");
}
