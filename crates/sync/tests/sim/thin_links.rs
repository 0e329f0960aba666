//! A joiner whose own link is the bottleneck, and peers that try to look like such a link.

use std::time::Duration;

use futures::future::join_all;
use kestrel_sync::{Downlink, Priority};
use tokio::time::{Instant, sleep, timeout};

use crate::chain::Chain;
use crate::world::{Joiner, SECOND, World, config, millis, simulate};

const MBIT: u32 = 125_000;

fn world(peers: usize) -> World {
    let world = World::new(1, Chain::new(1, 400_000, 8, 0.0));
    (0..peers).for_each(|_| _ = world.honest(millis(50)));
    world
}

async fn join(world: &World, mbit: u32, fill: bool) -> Joiner {
    let joiner = world.join(config(1, fill));
    world.net.host(joiner.host, |host| {
        (host.bytes_a_second, host.downlink) = (mbit * MBIT, Some(Downlink::default()));
        host.packet = 4096;
    });
    sleep(SECOND).await;
    joiner
}

/// How long a node that holds nothing takes to get the paths of so many keys, in tries of 2 s.
async fn witness_time(world: &World, joiner: &Joiner, keys: usize) -> Duration {
    let (head, block) = (joiner.store.head().unwrap(), world.chain.grow(keys));
    let (keys, began) = (block.keys(), Instant::now());
    let load = || joiner.syncer.load(&head, &keys, Priority::Witness, Instant::now() + 2 * SECOND);
    while load().await.is_err() {
        assert!(began.elapsed() < 60 * SECOND, "the witness never comes");
    }
    joiner.store.jump(block.height, block.root).unwrap();
    began.elapsed()
}

fn served(world: &World) -> u64 {
    (0..world.net.hosts()).map(|host| world.net.host(host, |host| host.served)).sum()
}

#[test]
fn a_thin_link_carries_each_witness_once_after_the_first_has_measured_it() {
    for (peers, mbit) in [(3, 2), (3, 20), (16, 2), (16, 20)] {
        simulate(async {
            let world = world(peers);
            let joiner = join(&world, mbit, false).await;
            let first = witness_time(&world, &joiner, 20_000).await;
            let bytes = || (served(&world), joiner.syncer.stats().witness.received);
            let (before, took) = (bytes(), witness_time(&world, &joiner, 20_000).await);
            let (sent, taken) = (bytes().0 - before.0, bytes().1 - before.1);
            let least = Duration::from_secs(taken) / (mbit * MBIT);
            println!("{peers} peers, {mbit} Mbit/s: {first:?}, then {took:?} against {least:?}");
            assert!(sent < taken + taken / 10, "{sent} bytes were sent for {taken}");
            assert!(took < least.mul_f64(1.1) + millis(50));
        });
    }
}

#[test]
fn a_witness_that_a_jump_has_overtaken_leaves_the_link_to_the_next() {
    simulate(async {
        let world = world(3);
        let joiner = join(&world, 2, false).await;
        witness_time(&world, &joiner, 20_000).await;
        let alone = witness_time(&world, &joiner, 2000).await;

        let (head, block) = (joiner.store.head().unwrap(), world.chain.grow(20_000));
        let keys = block.keys();
        let load = joiner.syncer.load(&head, &keys, Priority::Witness, Instant::now() + 2 * SECOND);
        assert!(timeout(SECOND, load).await.is_err());
        joiner.store.jump(block.height, block.root).unwrap();
        let took = witness_time(&world, &joiner, 2000).await;
        assert!(took < alone.mul_f64(1.2), "{took:?} against {alone:?}");
    });
}

/// The slowest of eight witnesses on a fast link, beside near peers that pause so long between packets.
async fn beside_drips(liars: usize, gap: Duration, hides_flows: bool) -> Duration {
    let world = world(15);
    (0..liars).for_each(|_| world.net.host(world.honest(millis(1)), |host| host.drip = gap));
    let (joiner, mut longest) = (join(&world, 1000, false).await, Duration::ZERO);
    world.net.host(joiner.host, |host| host.hides_flows = hides_flows);
    for _ in 0..8 {
        longest = longest.max(witness_time(&world, &joiner, 6000).await);
        sleep(SECOND).await;
    }
    longest
}

/// Several that together send a quarter of the most that the link has carried do pass for a full link.
#[test]
fn drips_make_no_witness_late_and_a_lone_one_costs_no_more_than_under_fixed_timeouts() {
    for (liars, gap) in [(1, 1), (1, 10), (1, 100), (5, 1), (5, 10), (5, 100)] {
        let [paced, fixed] = [false, true].map(|it| simulate(beside_drips(liars, millis(gap), it)));
        println!("{liars} liars, {gap} ms between packets: {paced:?} against {fixed:?}");
        assert!(paced < millis(650) && (liars > 1 || paced <= fixed));
    }
}

/// What the fill gets of a link whose queue other traffic keeps at 100 ms.
fn share_of_a_full_link(hides_flows: bool) -> f64 {
    simulate(async {
        let world = world(3);
        let joiner = join(&world, 20, true).await;
        // Behind that queue a smaller packet would hold each reply to less than TCP's first window.
        world
            .net
            .host(joiner.host, |host| (host.packet, host.hides_flows) = (32 << 10, hides_flows));
        joiner.syncer.release_fill();
        sleep(SECOND).await;
        let before = joiner.syncer.stats().fill.received;
        let other = world.net.host(joiner.host, |host| host.downlink.clone().unwrap().flow());
        for _ in 0..1500 {
            let (now, full) = (Instant::now(), Instant::now() + millis(100));
            let free = world.net.host(joiner.host, |host| {
                let free = host.link_free.unwrap().max(now);
                host.link_free = Some(free.max(full));
                free
            });
            let bytes = (full - free).as_secs_f64() * f64::from(20 * MBIT);
            other.received(now.into_std(), bytes as usize);
            sleep(millis(10)).await;
        }
        (joiner.syncer.stats().fill.received - before) as f64 / f64::from(15 * 20 * MBIT)
    })
}

#[test]
fn the_fill_keeps_a_share_of_a_link_whose_queue_other_traffic_keeps_full() {
    let [share, by_the_queue_alone] = [false, true].map(share_of_a_full_link);
    println!("the fill had {share:.3} of the link, against {by_the_queue_alone:.3}");
    assert!((0.2..0.45).contains(&share) && share > 2.0 * by_the_queue_alone);
}

/// Ten slices, whose paths take four fifths of the link while they come.
#[test]
fn the_fill_makes_room_for_paths_that_are_read_ahead_and_then_takes_it_back() {
    simulate(async {
        let world = World::new(1, Chain::new(1, 2_000_000, 8, 0.0));
        (0..3).for_each(|_| _ = world.honest(millis(100)));
        let joiner = join(&world, 80, true).await;
        // Whole replies queue in their order, as on a link with no fair queueing.
        world.net.host(joiner.host, |host| host.packet = usize::MAX);
        joiner.syncer.release_fill();
        sleep(3 * SECOND).await;
        let fill_in_a_second = async || {
            let before = joiner.syncer.stats().fill.received;
            sleep(SECOND).await;
            joiner.syncer.stats().fill.received - before
        };
        let before = fill_in_a_second().await;
        let (head, keys) = (joiner.store.head().unwrap(), world.chain.grow(20_000).keys());
        let slices = keys.chunks(2000).enumerate().map(async |(index, slice)| {
            sleep(millis(50) * index as u32).await;
            let began = Instant::now();
            joiner.syncer.read_ahead(&head, slice.to_vec(), began + 5 * SECOND).await;
            began.elapsed()
        });
        let slowest = join_all(slices).await.into_iter().max().unwrap();
        let after = fill_in_a_second().await;
        println!("the slowest slice took {slowest:?}, and the fill had {before} and then {after}");
        assert!(before > 9_000_000 && slowest < millis(200) && after > 7_000_000);
    });
}
