//! Witnesses and queries.

use std::time::Duration;

use futures::future::join_all;
use kestrel_sync::{Asker, Config, Priority, Spoil, Unavailable};
use kestrel_trie::{Key, Leaf, Lookup, Value};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};

use crate::chain::Chain;
use crate::world::{Joiner, SECOND, World, config, millis, server_config, simulate};

const ROUND_TRIP: Duration = Duration::from_millis(100);

fn world(honest: usize) -> World {
    let world = World::new(1, Chain::new(1, 40_000, 8, 0.0));
    (0..honest).for_each(|_| _ = world.honest(ROUND_TRIP));
    world
}

/// A joiner without a fill that has had time to probe its peers.
async fn join(world: &World) -> Joiner {
    let joiner = world.join(config(1, false));
    sleep(SECOND).await;
    joiner
}

/// How long each of so many blocks took, or `None` for a miss.
async fn blocks(world: &World, joiner: &Joiner, count: usize) -> Vec<Option<Duration>> {
    let mut times = Vec::new();
    for _ in 0..count {
        let (block, ends) = (world.chain.grow(600), Instant::now() + SECOND);
        times.push(joiner.step().await.ok());
        joiner.store.jump(block.height, block.root).unwrap();
        tokio::time::sleep_until(ends).await;
    }
    times
}

#[test]
fn a_witness_takes_one_round_trip_over_several_near_peers() {
    simulate(async {
        let world = world(4);
        let far = world.honest(4 * ROUND_TRIP);
        let joiner = join(&world).await;
        let (head, keys) = (joiner.store.head().unwrap(), world.chain.grow(4000).keys());
        let started = Instant::now();
        let proof = joiner.syncer.load(&head, &keys, Priority::Witness, started + SECOND).await;

        assert!(started.elapsed() < ROUND_TRIP * 3 / 2);
        let full = world.chain.store.version(head.root()).unwrap().prove(&keys).unwrap();
        assert_eq!(*proof.unwrap(), full);
        let traffic = joiner.syncer.stats().witness;
        assert_eq!(traffic.calls, 4);
        assert!(traffic.sent < 10 * 4000 && traffic.received < full.encode().len() as u64 + 2000);
        assert!(world.net.host(far, |host| host.served) < 1000);
    });
}

#[test]
fn what_is_held_is_not_asked_for() {
    simulate(async {
        let world = world(2);
        let (joiner, key) = (join(&world).await, world.chain.random_key());
        assert!(joiner.query(key).await.unwrap() >= ROUND_TRIP);
        sleep(SECOND).await;
        world.net.host(joiner.host, |host| host.cut_off = true);
        let cold = tokio::spawn({
            let (joiner, key) = (joiner.clone(), world.chain.random_key());
            async move { joiner.query(key).await }
        });
        sleep(millis(10)).await;
        assert_eq!(joiner.query(key).await.unwrap(), Duration::ZERO);
        assert!(matches!(cold.await.unwrap(), Err(Unavailable::Late { missing: 1, .. })));
    });
}

#[test]
fn one_spoiling_peer_costs_no_block_and_is_then_avoided() {
    for spoil in Spoil::ALL {
        simulate(async {
            let world = world(3);
            world.liar(ROUND_TRIP, &[spoil], 1.0);
            let times = blocks(&world, &join(&world).await, 8).await;
            assert!(times[0].is_some_and(|time| time < 4 * ROUND_TRIP), "{spoil:?} {times:?}");
            let prompt =
                |time: &Option<Duration>| time.is_some_and(|time| time < ROUND_TRIP * 3 / 2);
            assert!(times[1..].iter().all(prompt), "{spoil:?} {times:?}");
        });
    }
}

#[test]
fn one_far_honest_peer_is_found_among_fourteen_near_liars() {
    for modes in Spoil::ALL.chunks(1).chain([&Spoil::ALL[..]]) {
        simulate(async {
            let world = world(0);
            (0..14).for_each(|_| _ = world.liar(millis(50), modes, 1.0));
            world.honest(millis(150));
            let times = blocks(&world, &join(&world).await, 30).await;
            assert!(times[3..].iter().all(Option::is_some), "{modes:?} {times:?}");
        });
    }
}

#[test]
fn a_healed_partition_is_over_at_once() {
    simulate(async {
        let world = world(4);
        let joiner = join(&world).await;
        world.net.host(joiner.host, |host| host.cut_off = true);
        assert!(blocks(&world, &joiner, 60).await.iter().all(Option::is_none));
        world.net.host(joiner.host, |host| host.cut_off = false);
        assert!(blocks(&world, &joiner, 6).await.iter().all(Option::is_some));
        assert_eq!(joiner.syncer.stats().good_peers, 4);
    });
}

#[test]
fn a_server_waits_for_the_block_that_it_is_about_to_execute() {
    simulate(async {
        let world = world(0);
        world.serve(&world.chain.lagging, ROUND_TRIP, server_config());
        world.chain.grow(100);
        let joiner = join(&world).await;
        let (answer, ()) = tokio::join!(joiner.query(world.chain.random_key()), async {
            sleep(ROUND_TRIP).await;
            world.chain.catch_up_lagging();
        });
        assert!(answer.unwrap() < 2 * ROUND_TRIP);
        assert_eq!(joiner.syncer.stats().query.calls, 1);
    });
}

#[test]
fn a_root_that_no_peer_has_is_served_by_hash() {
    simulate(async {
        let world = World::new(1, Chain::new(1, 40_000, 8, 0.0));
        world.honest(millis(20));
        let (joiner, value) = (join(&world).await, Value::new(b"fork").unwrap());
        let (head, leaf) = (joiner.store.head().unwrap(), Leaf { key: Key([7; 32]), value });
        let update = world.chain.store.head().unwrap().prove(&[leaf.key]).unwrap().update(&[leaf]);
        let fork = joiner.store.stage(&head, update.unwrap()).unwrap();
        let key = world.chain.random_key();
        let proof =
            joiner.syncer.load(&fork, &[key], Priority::Witness, Instant::now() + SECOND).await;
        assert_eq!(proof.unwrap().get(&key), world.chain.get(&key, 0));
    });
}

#[test]
fn keys_ground_past_the_prefix_take_a_second_round_trip_and_blame_nobody() {
    simulate(async {
        let world = World::new(1, Chain::new(1, 500, 8, 1.0));
        world.honest(ROUND_TRIP);
        let keys = world.chain.grow(5000).keys();
        let joiner = join(&world).await;
        let (head, started) = (joiner.store.head().unwrap(), Instant::now());
        let proof = joiner.syncer.load(&head, &keys, Priority::Witness, started + SECOND).await;
        assert!(proof.unwrap().get_many(&keys).iter().all(|got| matches!(got, Lookup::Present(_))));
        assert!((2 * ROUND_TRIP..3 * ROUND_TRIP).contains(&started.elapsed()));
        sleep(SECOND).await;
        assert_eq!(joiner.syncer.stats().suspect_peers, 0);
    });
}

#[test]
fn a_witness_that_comes_too_late_is_kept() {
    simulate(async {
        let world = world(2);
        let joiner = join(&world).await;
        let (head, keys) = (joiner.store.head().unwrap(), world.chain.grow(300).keys());
        let late = joiner.syncer.load(&head, &keys, Priority::Witness, Instant::now() + millis(20));
        assert!(matches!(late.await, Err(Unavailable::Late { .. })));
        sleep(SECOND).await;
        assert_eq!(joiner.step().await.unwrap(), Duration::ZERO);
    });
}

/// Sends so many queries a millisecond for a second, beside a block.
async fn queries(
    world: &World,
    joiner: &Joiner,
    rate: usize,
) -> Vec<Result<Duration, Unavailable>> {
    let mut answers = JoinSet::new();
    let ask = async {
        for _ in 0..1000 {
            for _ in 0..rate {
                let (joiner, key) = (joiner.clone(), Key::of(&answers.len().to_be_bytes()));
                answers.spawn(async move { joiner.query(key).await });
            }
            tokio::time::advance(millis(1)).await;
        }
    };
    let ((), vote) = tokio::join!(ask, async {
        sleep(millis(700)).await;
        world.chain.grow(600);
        joiner.step().await
    });
    assert!(vote.unwrap() < 2 * ROUND_TRIP);
    answers.join_all().await
}

#[test]
fn queries_are_batched_and_wait_little_more_than_a_round_trip() {
    simulate(async {
        let world = world(3);
        let joiner = join(&world).await;
        let answers = queries(&world, &joiner, 2).await;
        assert!(answers.into_iter().all(|answer| answer.unwrap() < ROUND_TRIP + millis(30)));
        assert!(joiner.syncer.stats().query.calls <= 110);
    });
}

#[test]
fn a_held_key_is_answered_at_once_though_its_batch_waits_for_a_peer() {
    simulate(async {
        let world = world(2);
        let (joiner, held) = (join(&world).await, world.chain.random_key());
        joiner.query(held).await.unwrap();
        sleep(SECOND).await;
        let (cold, held) = tokio::join!(joiner.query(world.chain.random_key()), joiner.query(held));
        assert!(cold.unwrap() >= ROUND_TRIP);
        assert_eq!(held.unwrap(), Duration::ZERO);
    });
}

#[test]
fn each_query_of_a_batch_has_its_own_deadline() {
    simulate(async {
        let world = world(2);
        let joiner = join(&world).await;
        let (head, began) = (joiner.store.head().unwrap(), Instant::now());
        let hasty = async {
            let answer = joiner.queries.get(head, world.chain.random_key(), None, began).await;
            (answer, began.elapsed())
        };
        let ((hasty, took), patient) = tokio::join!(hasty, joiner.query(world.chain.random_key()));
        assert!(matches!(hasty, Err(Unavailable::Late { .. })) && took < ROUND_TRIP);
        assert!(patient.unwrap() >= ROUND_TRIP);
    });
}

#[test]
fn a_flood_of_queries_is_refused_and_costs_no_vote() {
    simulate(async {
        let world = world(3);
        let joiner = join(&world).await;
        let answers = queries(&world, &joiner, 30).await;
        let refused = answers.iter().filter(|answer| matches!(answer, Err(Unavailable::OverShare)));
        assert!(refused.count() > 10_000);
        assert!(answers.iter().flatten().count() > 4000);
    });
}

#[test]
fn a_flood_of_lists_leaves_the_nodes_own_samples_their_allowance() {
    simulate(async {
        let world = world(3);
        let joiner = join(&world).await;
        let (head, deadline) = (joiner.store.head().unwrap(), Instant::now() + SECOND);
        let keys: Vec<_> = (0..2500).map(|_| world.chain.random_key()).collect();
        let list = || joiner.syncer.load(&head, &keys, Priority::Query, deadline);
        let (first, second, sample) = tokio::join!(biased; list(), list(), joiner.syncer.sample(&head, &keys, None, deadline));
        assert!(first.is_ok() && matches!(second, Err(Unavailable::OverShare)));
        assert!(sample.is_ok());
    });
}

fn asker(host: u8) -> Asker {
    Some([10, 0, 0, host].into())
}

#[test]
fn one_askers_flood_of_lists_or_samples_leaves_room_for_another() {
    simulate(async {
        let world = world(3);
        let joiner = join(&world).await;
        let (head, syncer) = (joiner.store.head().unwrap(), &joiner.syncer);
        let keys = Vec::from_iter((0..2500).map(|_| world.chain.random_key()));
        let (askers, deadline) = ([1, 1, 2].map(asker), Instant::now() + SECOND);
        let lists = join_all(askers.map(|it| syncer.query(&head, &keys, it, deadline)));
        let samples = join_all(askers.map(|it| syncer.sample(&head, &keys, it, deadline)));
        for answers in <[_; 2]>::from(tokio::join!(lists, samples)) {
            assert!(matches!(answers[..], [Ok(_), Err(Unavailable::OverShare), Ok(_)]));
        }
    });
}

#[test]
fn one_askers_flood_of_single_queries_leaves_room_for_another() {
    simulate(async {
        let world = world(3);
        let joiner = join(&world).await;
        let (head, deadline) = (joiner.store.head().unwrap(), Instant::now() + SECOND);
        let ask =
            |it| joiner.queries.get(head.clone(), world.chain.random_key(), asker(it), deadline);
        let all = join_all(std::iter::repeat_n(1, 5000).chain([2]).map(ask));
        let answers = tokio::task::unconstrained(all).await;
        assert!(matches!(answers[..], [Ok(_), .., Err(Unavailable::Overloaded), Ok(_)]));
    });
}

#[test]
fn one_askers_batches_that_wait_for_peers_leave_room_for_another() {
    simulate(async {
        let world = world(0);
        let joiner = join(&world).await;
        let (head, deadline) = (joiner.store.head().unwrap(), Instant::now() + 9 * SECOND);
        let ask = async |at: u64| {
            sleep(millis(10 * at)).await;
            let host = 1 + u8::from(at == 300);
            joiner.queries.get(head.clone(), world.chain.random_key(), asker(host), deadline).await
        };
        let answers = join_all((0..=300).map(ask)).await;
        assert!(matches!(answers[299], Err(Unavailable::Overloaded)));
        assert!(matches!(answers[300], Err(Unavailable::Late { .. })));
    });
}

#[test]
fn lists_of_held_keys_use_up_no_allowance() {
    simulate(async {
        let world = world(3);
        let joiner = join(&world).await;
        let keys = Vec::from_iter((0..2500).map(|_| world.chain.random_key()));
        let ask = async || {
            let head = joiner.store.head().unwrap();
            joiner.syncer.query(&head, &keys, asker(1), Instant::now() + SECOND).await.unwrap();
        };
        ask().await;
        sleep(2 * SECOND).await;
        for _ in 0..10 {
            ask().await;
        }
    });
}

#[test]
fn every_path_that_a_flood_of_queries_fetched_survives_a_clean_stop() {
    simulate(async {
        let world = world(3);
        let joiner = join(&world).await;
        let keys: Vec<_> = (0..3000).map(|_| world.chain.random_key()).collect();
        for keys in keys.chunks(100) {
            let answers = join_all(keys.iter().map(|key| joiner.query(*key))).await;
            assert!(answers.iter().all(Result::is_ok));
        }
        joiner.syncer.flush().unwrap();
        let store = crate::chain::open(joiner.disk.after_power_loss(0), 4);
        assert_eq!(store.head().unwrap().holes(&keys).unwrap().len(), 0);
    });
}

#[test]
fn the_node_by_node_baseline_takes_a_round_trip_for_every_few_levels() {
    simulate(async {
        let world = world(2);
        let joiner = world.join(Config { node_by_node: true, ..config(1, false) });
        assert!(joiner.query(world.chain.random_key()).await.unwrap() >= 4 * ROUND_TRIP);
    });
}

/// Asks twice for a list, at a height that is so far below the head.
fn check_list_is_fetched_once(depth: usize) {
    simulate(async {
        let world = world(3);
        let joiner = join(&world).await;
        let version = joiner.store.head().unwrap();
        let keys = Vec::from_iter((0..1000).map(|_| world.chain.random_key()));
        for _ in 0..depth {
            world.chain.grow(10);
            joiner.step().await.unwrap();
        }
        let received = async || {
            joiner.syncer.query(&version, &keys, asker(1), Instant::now() + SECOND).await.unwrap();
            sleep(2 * SECOND).await;
            joiner.syncer.stats().query.received
        };
        let (first, both) = (received().await, received().await);
        assert!(both < first * 3 / 2, "it was fetched again: {first} bytes, and {both} for both");
    });
}

#[test]
fn a_list_at_the_head_is_fetched_once() {
    check_list_is_fetched_once(0);
}

#[test]
fn a_list_below_the_head_is_fetched_once() {
    check_list_is_fetched_once(1);
}
