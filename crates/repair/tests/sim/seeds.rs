//! A storm of random faults, and then calm. `KESTREL_SEEDS=1000..11000` runs other seeds.

use std::hash::Hasher;
use std::ops::Range;
use std::panic::catch_unwind;
use std::thread;

use kestrel_ledger::Fees;
use parking_lot::Mutex;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rustix::thread::{CpuSet, sched_getaffinity, sched_getcpu, sched_setaffinity};
use tracing::debug;

use crate::cases::FOUR;
use crate::faults::{Damage, Fault, Stop};
use crate::run::{Run, simulate};
use crate::world::{Counts, SECOND, Setup};

const FIXED_SEEDS: Range<u64> = 0..300;
const MOST_FAILURES: usize = 10;
const STORM_SECONDS: usize = 50;

struct Outcome {
    has_recovered: bool,
    counts: Counts,
    trace: u64,
}

/// From this seed on, chains come to protocol 3.
const TRAILERS: u64 = 100_000;

fn pick<T: Copy>(rng: &mut ChaCha8Rng, among: &[T]) -> T {
    *among.choose(rng).unwrap()
}

fn draw_setup(seed: u64, rng: &mut ChaCha8Rng) -> Setup {
    let (nodes, accounts) = (pick(rng, &[4, 4, 4, 5, 6, 7]), pick(rng, &[1, 30, 150, 150, 400]));
    let liars = rng.random_range(0..=(nodes - 1) / 3);
    let fees = Fees { transfer: pick(rng, &[0, 3]), account: pick(rng, &[0, 0, 1, 50]) };
    // The lower seeds keep the chains on which they catch the planted bugs.
    let switch_at = if seed >= 1000 && seed.is_multiple_of(2) { 0 } else { 20 };
    let upgrade_at = if seed >= 20_000 { 0 } else { switch_at };
    Setup {
        seed,
        nodes,
        liars,
        accounts,
        least_balance: u64::from(fees.account > 0 && upgrade_at > 0),
        fees,
        pays_empty_from: 0,
        upgrade_at,
        switch_at,
        trailers_from: if seed >= TRAILERS { switch_at + 20 * (seed % 3) } else { u64::MAX },
        store: kestrel_store::Config {
            retain: pick(rng, &[2, 4, 30]),
            memory_bytes: pick(rng, &[1 << 20, 1 << 30]),
            page_cache_bytes: pick(rng, &[0, 1 << 30]),
            file_bytes: pick(rng, &[2 << 10, 4 << 10, 32 << 10]),
        },
        roll_bytes: pick(rng, &[16 << 10, 64 << 10, 1 << 20, 512 << 20]),
        history: pick(rng, &[1, 3, 10, u64::MAX]),
    }
}

async fn storm(run: &mut Run, rng: &mut ChaCha8Rng) {
    let (world, nodes) = (run.world.clone(), run.world.setup.nodes);
    let (transfers, rate) = (pick(rng, &[1, 4, 4, 16]), pick(rng, &[0.2, 0.4, 0.8]));
    let reach = pick(rng, &[0.1, 0.4, 0.8]);
    for _ in 0..STORM_SECONDS {
        // A burst is a time in which none of these nodes executed anything.
        for _ in 0..if rng.random_ratio(1, 40) { 28 } else { rng.random_range(0..2) } {
            let voters = [(); 2].map(|()| rng.random_range(world.honest()));
            run.grow(rng.random_range(0..=transfers), voters);
        }
        let moment = SECOND * rng.random_range(0..1000) / 1000;
        run.wait(moment).await;
        if rng.random_bool(rate) {
            let (fault, first) = (Fault::draw(rng), rng.random_range(0..nodes));
            let is_wipe = matches!(fault, Fault::Stop(Stop::WipeAll | Stop::WipeState));
            let count = if rng.random_bool(reach) { nodes - 2 * usize::from(is_wipe) } else { 1 };
            let restarts = matches!(fault, Fault::Damage(_)) && rng.random();
            for node in (first..first + count).map(|node| node % nodes) {
                run.inflict(node, fault).await;
                if restarts {
                    run.inflict(node, Fault::Stop(pick(rng, &[Stop::Kill, Stop::PowerCut]))).await;
                    run.start(node);
                }
            }
        }
        run.wait(SECOND - moment).await;
        for node in (0..nodes).filter(|_| rng.random_ratio(1, 7)) {
            world.calm(node);
            run.start(node);
        }
    }
}

/// After most storms some node can replay. This leaves none that can: one is away for some blocks and
/// loses its log, the next has rot in every file of cells, and the others lose their state.
async fn disaster(run: &mut Run, rng: &mut ChaCha8Rng) {
    run.kill(0).await;
    for _ in 0..rng.random_range(1..8) {
        run.grow(rng.random_range(0..24), 1..3);
        run.wait(SECOND / 2).await;
    }
    run.inflict(0, Fault::Damage(Damage::LostFiles(".log"))).await;
    for files in [".run", ".heap"] {
        run.inflict(1, Fault::Damage(Damage::RotInEveryFile(files))).await;
    }
    for node in 2..run.world.setup.nodes {
        run.inflict(node, Fault::Stop(Stop::WipeState)).await;
    }
}

/// A store loads and opens on all cores. The numbers of its files, and which of its reads fail, would then
/// depend on the order of the threads.
fn run_seed(seed: u64) -> Outcome {
    let (all, mut one) = (sched_getaffinity(None).unwrap(), CpuSet::new());
    one.set(sched_getcpu());
    sched_setaffinity(None, &one).unwrap();
    let outcome = storm_and_settle(seed);
    sched_setaffinity(None, &all).unwrap();
    outcome
}

fn storm_and_settle(seed: u64) -> Outcome {
    simulate(async {
        let rng = &mut ChaCha8Rng::seed_from_u64(seed);
        let setup = draw_setup(seed, rng);
        debug!(?setup);
        let founders = rng.random_range(2..=setup.nodes);
        let mut run = Run::new(setup, founders);
        storm(&mut run, rng).await;
        let has_recovered = run.settle().await;
        if has_recovered && rng.random() {
            disaster(&mut run, rng).await;
            run.settle().await;
        }
        for node in run.world.honest() {
            run.kill(node).await;
        }
        let (counts, trace) = (*run.world.counts.lock(), run.world.trace.lock().finish());
        Outcome { has_recovered, counts, trace }
    })
}

fn chosen_seeds() -> Option<Range<u64>> {
    let text = std::env::var("KESTREL_SEEDS").ok()?;
    let (first, end) = text.split_once("..").expect("KESTREL_SEEDS is a range, such as 17..18");
    Some(first.parse().unwrap()..end.parse().unwrap())
}

#[test]
fn no_node_loses_what_the_faults_have_left() {
    let seeds = Mutex::new(chosen_seeds().unwrap_or(FIXED_SEEDS));
    let (outcomes, failed) = (Mutex::new(Vec::new()), Mutex::new(Vec::new()));
    let work = || {
        for seed in std::iter::from_fn(|| {
            seeds.lock().next().filter(|_| failed.lock().len() < MOST_FAILURES)
        }) {
            match catch_unwind(|| run_seed(seed)) {
                Ok(outcome) => outcomes.lock().push(outcome),
                Err(_) => {
                    let command = "cargo test -p kestrel-repair --test sim no_node_loses";
                    eprintln!(
                        "repeat it: KESTREL_SEEDS={seed}..{} RUST_LOG=debug {command}",
                        seed + 1
                    );
                    failed.lock().push(seed);
                }
            }
        }
    };
    let threads = thread::available_parallelism().map_or(1, usize::from);
    thread::scope(|scope| (0..threads).for_each(|_| _ = scope.spawn(work)));

    let (outcomes, failed) = (outcomes.into_inner(), failed.into_inner());
    let count = |is: fn(&Outcome) -> bool| outcomes.iter().filter(|it| is(it)).count();
    let counts = [
        ("recovered", count(|it| it.has_recovered)),
        ("refused", count(|it| !it.has_recovered)),
        ("rolled", count(|it| it.counts.rolled_accounts > 0)),
        ("jumped", count(|it| it.counts.jumps > 0)),
        ("deleted pieces", count(|it| it.counts.deleted_pieces > 0)),
        ("deleted a block's last copy", count(|it| it.counts.dropped_last_blocks > 0)),
    ];
    println!("{} seeds passed: {counts:?}", outcomes.len());
    assert!(failed.is_empty(), "these seeds failed: {failed:?}");
    if chosen_seeds().is_none() {
        assert!(counts.iter().all(|(_, count)| *count >= 10), "the storm tests too little");
    }
}

#[test]
fn chains_with_trailers_are_rolled_through_the_same_faults() {
    let outcomes = (TRAILERS..TRAILERS + 60).map(run_seed);
    assert!(outcomes.filter(|it| it.counts.rolled_accounts > 0).count() >= 10);
}

#[test]
fn a_seed_repeats_every_message() {
    for seed in 0..5 {
        assert_eq!(run_seed(seed).trace, run_seed(seed).trace, "seed {seed}");
    }
}

/// As `scenarios/faults/last-holder-rots.toml`. Says whether the unharmed node's share fell by a jump over one block.
async fn last_holder_rots(seed: u64) -> bool {
    let rng = &mut ChaCha8Rng::seed_from_u64(seed);
    let mut run = Run::new(Setup { seed, accounts: 1000, fees: Fees::ZERO, ..FOUR }, 4);
    let (world, transfers) = (run.world.clone(), pick(rng, &[2, 10, 30]));
    for height in 1..=35 {
        if height == 4 || height == 35 && rng.random() {
            run.kill(0).await;
        } else if height == 30 {
            world.machine(0).has_fill_off = true;
            run.start(0);
        }
        run.grow(transfers, 1..4);
        run.wait(SECOND).await;
    }
    for (node, files, times) in [(0, "", 0), (1, "", 20), (2, ".run", 1), (3, "", 20)] {
        run.kill(node).await;
        for _ in 0..times {
            world.harm(node, || world.damage(node, Damage::RotInEveryFile(files)));
        }
    }
    world.machine(0).has_fill_off = false;
    (0..4).for_each(|node| run.start(node));
    let (mut last, mut has_fallen) = ((0, 0.0, world.machine(0).jumped), false);
    let mut was_whole = false;
    for step in 1..=6000 {
        run.wait(SECOND / 100).await;
        if step % 100 == 0 && step > seed % 20 * 100 {
            run.grow(transfers, 1..4);
        }
        let store = &world.process(0).unwrap().store;
        let now = (store.head().unwrap().height(), store.saved().share, world.machine(0).jumped);
        if now.1 < last.1 {
            assert_ne!(now.2, last.2, "seed {seed}: the share fell without a jump");
            let is_by_one = now.0 == last.0 + 1;
            assert!(!is_by_one || !was_whole, "seed {seed}: a whole state jumped over one block");
            has_fallen |= is_by_one;
        }
        was_whole = store.is_complete();
        if store.saved().complete && now.0 == world.tip() {
            break;
        }
        last = now;
    }
    assert!(run.settle().await, "seed {seed}: the state is lost");
    has_fallen
}

#[test]
fn only_a_jump_lowers_the_share_of_an_unharmed_node_when_the_last_holder_rots() {
    let seeds = chosen_seeds().unwrap_or(0..20);
    let falls = seeds.filter(|seed| simulate(last_holder_rots(*seed))).count();
    println!("it fell by a jump over one block in {falls} seeds");
}

#[test]
fn a_stuck_node_whose_roll_has_just_ended_replays_the_one_block_that_it_lacks() {
    assert!(!simulate(last_holder_rots(112)));
}
