//! Random faults for a while, and then calm, in which every joiner must get back on duty and
//! complete. `KESTREL_SEEDS=10000` runs more, and `KESTREL_SEED=17` replays one.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use kestrel_sync::Spoil;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};

use crate::chain::Chain;
use crate::world::{Joiner, SECOND, World, config, millis, server_config, simulate};

const STORM_BLOCKS: usize = 14;
/// With one honest peer among liars, witnesses must be on time again within this many blocks.
const BLOCKS_TO_DUTY: usize = 15;
const BLOCKS_TO_COMPLETE: usize = 60;

struct Run {
    world: World,
    rng: ChaCha8Rng,
    block_keys: usize,
    joiners: Vec<(Joiner, JoinSet<()>)>,
}

impl Run {
    fn new(seed: u64) -> Self {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let leaves =
            *[0, 1, 40, 700, 700, 3000, 3000, 9000, 9000, 30_000].choose(&mut rng).unwrap();
        let ground = if rng.random_bool(0.3) { 0.5 } else { 0.0 };
        let world = World::new(seed, Chain::new(seed, leaves, rng.random_range(5..9), ground));
        let liars = *[0, 0, 1, 3, 8].choose(&mut rng).unwrap();
        for _ in 0..rng.random_range(1..4) {
            let store = if rng.random() { &world.chain.store } else { &world.chain.lagging };
            world.serve(store, millis(rng.random_range(5..150)), server_config());
        }
        for _ in 0..liars {
            let count = rng.random_range(1..4);
            let modes: Vec<_> = Spoil::ALL.sample(&mut rng, count).copied().collect();
            let share = *[1.0, 1.0, 0.3].choose(&mut rng).unwrap();
            world.liar(millis(rng.random_range(1..80)), &modes, share);
        }
        let block_keys = *[1, 30, 30, 300].choose(&mut rng).unwrap();
        let mut run = Self { world, rng, block_keys, joiners: Vec::new() };
        for _ in 0..run.rng.random_range(1..3) {
            let joiner = run.world.join(config(run.rng.random(), true));
            // Slow enough that the faults fall in the middle of the fill.
            let rate = (leaves as u32 * 20).max(300_000);
            run.world.net.host(joiner.host, |host| host.bytes_a_second = rate);
            let tasks = run.drive(&joiner);
            run.joiners.push((joiner, tasks));
        }
        run
    }

    fn drive(&self, joiner: &Joiner) -> JoinSet<()> {
        joiner.syncer.release_fill();
        let mut tasks = JoinSet::new();
        tasks.spawn(joiner.clone().follow());
        let (joiner, chain) = (joiner.clone(), self.world.chain.clone());
        tasks.spawn(async move {
            loop {
                let _ = joiner.query(chain.random_key()).await;
                sleep(millis(200)).await;
            }
        });
        tasks
    }

    /// One block, and the second that follows it. Returns whether every joiner executed it in time.
    async fn second(&mut self, storm: bool) -> bool {
        let (block, ends) = (self.world.chain.grow(self.block_keys), Instant::now() + SECOND);
        sleep(millis(self.rng.random_range(0..200))).await;
        self.world.chain.catch_up_lagging();
        if storm {
            sleep(millis(self.rng.random_range(0..700))).await;
            self.fault().await;
        }
        tokio::time::sleep_until(ends).await;
        for (_, tasks) in &mut self.joiners {
            // They run for ever, so one that has ended has failed an assertion.
            assert!(tasks.try_join_next().is_none(), "a joiner's task failed");
        }
        self.joiners.iter().all(|(joiner, _)| joiner.height() == block.height)
    }

    async fn fault(&mut self) {
        let (net, host) = (&self.world.net, self.rng.random_range(0..self.world.net.hosts()));
        let index = self.rng.random_range(0..self.joiners.len());
        let joiner = self.joiners[index].0.clone();
        match self.rng.random_range(0..9) {
            0 => net.host(host, |host| host.cut_off ^= true),
            1 => net.host(joiner.host, |host| host.cut_off ^= true),
            2 => net.host(host, |host| host.loss = 0.2 - host.loss),
            // Far more blocks than anyone keeps, as if the joiners had been paused.
            3 => (0..12).for_each(|_| drop(self.world.chain.grow(self.block_keys))),
            kind @ (4 | 5) => {
                self.joiners[index].1.shutdown().await;
                if kind == 4 {
                    joiner.store.flush().unwrap();
                }
                let (held, height) = (joiner.store.progress(), joiner.height());
                let disk = joiner.disk.after_power_loss(self.rng.random());
                let again = self.world.start(joiner.host, disk, config(self.rng.random(), true));
                if kind == 4 {
                    assert_eq!((again.store.progress(), again.height()), (held, height));
                }
                self.joiners[index] = (again.clone(), self.drive(&again));
            }
            _ => {}
        }
    }

    async fn run(mut self) -> u64 {
        for _ in 0..STORM_BLOCKS {
            self.second(true).await;
        }
        for host in 0..self.world.net.hosts() {
            self.world.net.host(host, |host| (host.cut_off, host.loss) = (false, 0.0));
        }
        for (joiner, _) in &self.joiners {
            self.world.net.host(joiner.host, |host| host.bytes_a_second = 25_000_000);
        }
        let (mut blocks, mut streak) = (0, 0);
        while streak < 3 {
            streak = if self.second(false).await { streak + 1 } else { 0 };
            blocks += 1;
            assert!(blocks - streak <= BLOCKS_TO_DUTY, "a joiner is not back on duty");
        }
        while !self.joiners.iter().all(|(joiner, _)| joiner.store.is_complete()) {
            self.second(false).await;
            blocks += 1;
            assert!(blocks <= BLOCKS_TO_COMPLETE, "a joiner did not complete");
        }
        self.joiners.iter().for_each(|(joiner, _)| joiner.audit());
        self.world.net.trace()
    }
}

fn run(seed: u64) -> u64 {
    simulate(async {
        let run = tokio::time::timeout(Duration::from_secs(600), Run::new(seed).run());
        run.await.expect("the run hangs")
    })
}

pub fn setting(name: &str) -> Option<u64> {
    std::env::var(name).ok().map(|text| text.parse().unwrap())
}

#[test]
fn joiners_keep_their_promises_under_random_faults() {
    let all = 0..setting("KESTREL_SEEDS").unwrap_or(200);
    let seeds = setting("KESTREL_SEED").map_or(all, |seed| seed..seed + 1);
    let next = AtomicU64::new(seeds.start);
    let work = || {
        let own = std::iter::repeat_with(|| next.fetch_add(1, Relaxed));
        let failed = |&seed: &u64| std::panic::catch_unwind(|| run(seed)).is_err();
        own.take_while(|seed| seeds.contains(seed)).filter(failed).collect::<Vec<_>>()
    };
    let failed: Vec<_> = std::thread::scope(|scope| {
        let cores = std::thread::available_parallelism().map_or(1, usize::from).min(8);
        let threads: Vec<_> = (0..cores).map(|_| scope.spawn(work)).collect();
        threads.into_iter().flat_map(|thread| thread.join().unwrap()).collect()
    });
    assert!(failed.is_empty(), "replay with KESTREL_SEED: {failed:?}");
}

#[test]
fn a_seed_replays_every_message_at_the_same_time() {
    for seed in 0..6 {
        assert_eq!(run(seed), run(seed), "seed {seed}");
    }
}
