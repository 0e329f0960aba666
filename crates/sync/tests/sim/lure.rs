//! Peers that send only right data, but claim to be idle and keep witnesses back. The journal's
//! figures come from:
//!
//!     cargo test --release -p kestrel-sync --test sim lure -- --ignored --nocapture

use std::time::Duration;

use kestrel_sync::wire::Demand;
use kestrel_sync::{Misbehave, Priority, ServerConfig, Spoil};
use tokio::time::{Instant, sleep, sleep_until};

use crate::chain::Chain;
use crate::world::{SECOND, World, config, millis, server_config, simulate};

/// From the first sight of a proposal until everyone has its block.
const SPREADING: Duration = Duration::from_millis(150);
/// What a vote's second leaves for the witness, beside checking and executing it.
const IN_TIME: Duration = Duration::from_millis(800);

/// A joiner among 15 honest servers that are 50, 100 and 150 ms away, and some liars.
#[derive(Clone, Copy, Debug)]
struct Case {
    seed: u64,
    leaves: usize,
    blocks: usize,
    /// In each block.
    keys: usize,
    /// The megabytes a second that each honest server gives to a herd.
    demand: u16,
    liars: usize,
    liars_ms: u64,
    /// The joiner's link, in bytes a second.
    link: u32,
}

const SMALL: Case = Case {
    seed: 1,
    leaves: 100_000,
    blocks: 4,
    keys: 30_000,
    demand: 30,
    liars: 1,
    liars_ms: 100,
    link: 125_000_000,
};

impl Case {
    /// The times from a proposal to its witness, and the liars' share of the bytes.
    async fn run(self) -> (Vec<Duration>, f64) {
        let world = World::new(1, Chain::new(1, self.leaves, 2, 0.0));
        let ample = ServerConfig { bytes_a_second: 400_000_000, ..server_config() };
        let demand = Some(Demand { rate: 100 * self.demand, shared: self.demand > 0 });
        for distance in [50, 100, 150].repeat(5) {
            let host = world.serve(&world.chain.store, millis(distance), ample.clone());
            world.net.host(host, |host| host.demand = demand);
        }
        let misbehave = Misbehave { modes: vec![Spoil::Lure], share: 1.0, seed: 0 };
        let luring = ServerConfig { misbehave, ..ample };
        let liar = |_| world.serve(&world.chain.store, millis(self.liars_ms), luring.clone());
        let liars: Vec<_> = (0..self.liars).map(liar).collect();
        let joiner = world.join(config(self.seed, false));
        world.net.host(joiner.host, |host| host.bytes_a_second = self.link);
        sleep(SECOND).await;

        let mut times = Vec::new();
        for _ in 0..self.blocks {
            let (head, block) = (joiner.store.head().unwrap(), world.chain.grow(self.keys));
            let (keys, seen) = (block.keys(), Instant::now());
            sleep(SPREADING).await;
            let deadline = Instant::now() + 3 * SECOND;
            joiner.syncer.load(&head, &keys, Priority::Witness, deadline).await.unwrap();
            times.push(seen.elapsed());
            // It keeps nothing, and so stays as blank as a joiner of a far larger state would.
            joiner.store.jump(block.height, block.root).unwrap();
            sleep_until(seen + SECOND).await;
        }
        let served: u64 = liars.iter().map(|liar| world.net.host(*liar, |host| host.served)).sum();
        (times, served as f64 / joiner.syncer.stats().witness.received as f64)
    }

    fn assert_in_time(self) {
        let (times, _) = simulate(self.run());
        assert!(times.iter().max() < Some(&IN_TIME), "a witness was late: {times:?}");
    }
}

#[test]
fn a_peer_that_claims_to_be_the_only_idle_one_makes_no_witness_late() {
    SMALL.assert_in_time();
}

#[test]
fn a_lying_peer_that_is_by_far_the_nearest_makes_no_witness_late() {
    Case { demand: 0, liars_ms: 1, ..SMALL }.assert_in_time();
}

#[test]
fn five_lying_peers_that_are_by_far_the_nearest_make_no_witness_late() {
    Case { liars: 5, liars_ms: 1, ..SMALL }.assert_in_time();
}

#[test]
fn twenty_lying_peers_that_are_by_far_the_nearest_are_found_out() {
    for seed in 1..4 {
        let (times, _) = simulate(Case { seed, blocks: 8, liars: 20, liars_ms: 1, ..SMALL }.run());
        assert!(times[2..].iter().all(|time| *time < IN_TIME), "{times:?}");
    }
}

#[test]
fn forty_five_such_peers_are_found_out_too() {
    for seed in 1..3 {
        let (times, _) = simulate(Case { seed, blocks: 6, liars: 45, liars_ms: 1, ..SMALL }.run());
        assert!(times[4..].iter().all(|time| *time < IN_TIME), "{times:?}");
    }
}

/// An open bug: see `journal/bugs/joining/bug-many-near-peers-won-every-race.md`.
#[test]
#[should_panic(expected = "a witness was late")]
fn forty_five_lying_peers_that_are_by_far_the_nearest_make_no_witness_late() {
    Case { blocks: 2, liars: 45, liars_ms: 1, ..SMALL }.assert_in_time();
}

#[test]
fn five_lying_peers_make_no_witness_late_on_a_link_with_little_room() {
    Case { leaves: 500_000, blocks: 2, liars: 5, liars_ms: 1, link: 12_500_000, ..SMALL }
        .assert_in_time();
}

#[test]
#[ignore = "a measurement"]
fn figures() {
    let large = Case { leaves: 2_000_000, blocks: 20, ..SMALL };
    let cases = [
        Case { liars: 0, ..large },
        large,
        Case { demand: 0, liars_ms: 1, ..large },
        Case { liars: 5, ..large },
        Case { liars: 5, liars_ms: 1, ..large },
        Case { liars: 0, link: 12_500_000, ..large },
    ];
    std::thread::scope(|scope| {
        for (case, run) in cases.map(|case| (case, scope.spawn(move || simulate(case.run())))) {
            let (mut times, share) = run.join().unwrap();
            times.sort_unstable();
            let late = times.iter().filter(|time| **time >= IN_TIME).count();
            let (median, most) = (times[times.len() / 2], times[times.len() - 1]);
            println!("{case:?}: median {median:?}, most {most:?}, {late} late, share {share:.2}");
        }
    });
}
