//! Many joiners at once, each of which knows a few peers. The larger cases print the journal's figures:
//!
//!     cargo test --release -p kestrel-sync --test sim herd -- --ignored --nocapture

use std::time::Duration;

use kestrel_sync::{Contact, ServerConfig};
use rand::SeedableRng;
use rand::seq::IteratorRandom;
use rand_chacha::ChaCha8Rng;
use tokio::time::{Instant, sleep};

use crate::chain::Chain;
use crate::world::{SECOND, World, config, millis, server_config, simulate};

#[derive(Clone, Copy)]
struct Herd {
    leaves: usize,
    servers: usize,
    joiners: usize,
    /// How many servers, and how many other joiners, each joiner knows.
    knows: (usize, usize),
    /// Bytes a second: what a server gives, and what a joiner can take.
    budget: u64,
    link: u32,
    spares_servers: bool,
}

#[derive(Debug)]
struct Outcome {
    slowest: Duration,
    /// The most that a server sent, over the mean.
    busiest: f64,
    /// What all servers sent, and what all joiners took, for each whole state.
    copies: f64,
    #[expect(dead_code, reason = "printed")]
    taken: f64,
}

impl Herd {
    async fn run(self, seed: u64) -> Outcome {
        let world = World::new(seed, Chain::new(seed, self.leaves, 8, 0.0));
        let (mut rng, all) = (ChaCha8Rng::seed_from_u64(seed), self.servers + self.joiners);
        let budget = ServerConfig { bytes_a_second: self.budget, ..server_config() };
        (0..self.servers).for_each(|_| _ = world.serve(&world.chain.store, SECOND, budget.clone()));
        let join = |index| world.join(config(seed * 1000 + index as u64, true));
        let joiners: Vec<_> = (self.servers..all).map(join).collect();
        for index in 0..all {
            let servers = (0..self.servers).sample(&mut rng, self.knows.0).into_iter();
            let servers =
                servers.map(|it| Contact { spared: self.spares_servers, ..Contact::new(it) });
            let others =
                (self.servers..all).filter(|&it| it != index).sample(&mut rng, self.knows.1);
            let peers = servers.chain(others.into_iter().map(Contact::new)).collect();
            world.net.host(index, |host| {
                (host.site, host.delay) = (Some(index % 3), millis([0, 50, 100][index % 3]));
                (host.peers, host.bytes_a_second) = (Some(peers), self.link);
            });
        }
        for (index, joiner) in joiners.iter().cloned().enumerate() {
            joiner.syncer.release_fill();
            // Blocks reach them at different times.
            tokio::spawn(async move {
                sleep(millis(137 * index as u64 % 1000)).await;
                loop {
                    let next = Instant::now() + SECOND;
                    while joiner.height() < joiner.tip_height() && joiner.step().await.is_ok() {}
                    tokio::time::sleep_until(next).await;
                }
            });
        }
        let started = Instant::now();
        while joiners.iter().any(|joiner| !joiner.store.is_complete()) {
            assert!(started.elapsed() < 600 * SECOND, "the herd is stuck");
            world.chain.grow(self.leaves / 20_000);
            sleep(SECOND).await;
        }
        joiners[0].audit();
        let sent = (0..self.servers).map(|index| world.net.host(index, |host| host.served) as f64);
        let (sum, size) = (sent.clone().sum::<f64>(), 37.0 * self.leaves as f64);
        let taken: u64 = joiners.iter().map(|joiner| joiner.syncer.stats().fill.received).sum();
        Outcome {
            slowest: started.elapsed(),
            busiest: sent.fold(0.0, f64::max) * self.servers as f64 / sum,
            copies: sum / size,
            taken: taken as f64 / size,
        }
    }
}

const VALIDATORS: Herd = Herd {
    leaves: 600_000,
    servers: 16,
    joiners: 8,
    knows: (8, 3),
    budget: 50_000_000,
    link: 2_000_000,
    spares_servers: false,
};

const FOLLOWERS: Herd = Herd {
    leaves: 300_000,
    servers: 4,
    joiners: 24,
    knows: (4, 6),
    budget: 250_000,
    link: 25_000_000,
    spares_servers: true,
};

#[test]
fn a_herd_shares_out_its_fill_between_near_servers_and_far_ones() {
    let outcome = simulate(VALIDATORS.run(1));
    assert!(outcome.busiest < 2.0, "{outcome:?}");
}

#[test]
fn a_herd_that_gets_little_from_servers_takes_the_rest_from_itself() {
    let outcome = simulate(FOLLOWERS.run(1));
    assert!(outcome.copies < 6.0 && outcome.slowest < 70 * SECOND, "{outcome:?}");
}

/// The state is so large that each has only the top of the parts near its own sweep.
#[test]
fn a_herd_takes_from_itself_the_parts_whose_tops_it_lacks() {
    let herd = Herd {
        leaves: 1_600_000,
        servers: 1,
        joiners: 4,
        knows: (1, 3),
        budget: 3_000_000,
        ..FOLLOWERS
    };
    let outcome = simulate(herd.run(1));
    println!("{outcome:?}");
    assert!(outcome.copies < 2.0, "{outcome:?}");
}

#[test]
fn a_crowd_uses_the_link_of_its_only_source_without_filling_its_queue() {
    simulate(async {
        const LINK: u32 = 10_000_000;
        let world = World::new(1, Chain::new(1, 250_000, 8, 0.0));
        let source = world.honest(millis(50));
        world.net.host(source, |host| host.upload = LINK);
        let mut crowd = Vec::new();
        for seed in 0..30 {
            let joiner = world.join(config(seed, true));
            world.net.host(joiner.host, |host| host.peers = Some(vec![Contact::new(source)]));
            joiner.syncer.release_fill();
            crowd.push(joiner);
            sleep(millis(100)).await;
        }
        let (started, mut queues) = (Instant::now(), Vec::new());
        let before = world.net.host(source, |host| host.served);
        while crowd.iter().filter(|joiner| joiner.store.is_complete()).count() < 15 {
            sleep(millis(20)).await;
            queues.push(world.net.host(source, |host| host.upload_free.unwrap() - Instant::now()));
        }
        let served = world.net.host(source, |host| host.served) - before;
        let used = served as f64 / started.elapsed().as_secs_f64() / f64::from(LINK);
        queues.sort_unstable();
        let (median, p90) = (queues[queues.len() / 2], queues[queues.len() * 9 / 10]);
        // With a chunk in flight for each of them it would be 450 ms.
        assert!(
            used > 0.8 && median < millis(150) && p90 < millis(350),
            "{used} {median:?} {p90:?}"
        );
    });
}

#[test]
#[ignore = "a measurement"]
fn figures_of_validators() {
    let (leaves, link) = (4_000_000, 7_000_000);
    let herd = Herd { leaves, servers: 67, joiners: 33, knows: (11, 5), link, ..VALIDATORS };
    (1..=3).for_each(|seed| println!("{:.2?}", simulate(herd.run(seed))));
}

#[test]
#[ignore = "a measurement"]
fn figures_of_followers() {
    // A tenth of 20 million leaves, and of the rates.
    let (leaves, budget, link) = (2_000_000, 40_000, 1_000_000);
    let herd = Herd { leaves, servers: 30, joiners: 68, knows: (16, 8), budget, link, ..FOLLOWERS };
    println!("{:.2?}", simulate(herd.run(1)));
}
