//! The fill, and serving it.

use std::time::Duration;

use kestrel_store::{Limit, MemoryDisk};
use kestrel_sync::{ServerConfig, Spoil};
use kestrel_trie::{Key, Position};
use tokio::time::{Instant, sleep, timeout};

use crate::chain::{self, Chain};
use crate::net::FalseQueue;
use crate::world::{Joiner, SECOND, World, config, millis, server_config, simulate};

fn world(leaves: usize, honest: usize) -> World {
    let world = World::new(2, Chain::new(2, leaves, 5, 0.0));
    (0..honest).for_each(|peer| _ = world.honest(millis(50 + 50 * (peer as u64 % 3))));
    world
}

/// A joiner whose fill is released, on a link of so many bytes a second.
fn join(world: &World, bytes_a_second: u32) -> Joiner {
    let joiner = world.join(config(world.net.hosts() as u64, true));
    world.net.host(joiner.host, |host| host.bytes_a_second = bytes_a_second);
    joiner.syncer.release_fill();
    joiner
}

/// The bytes of the whole state as one fragment.
fn size(world: &World) -> u64 {
    let all = world.chain.store.head().unwrap().subtree(Position::ROOT, Limit::Leaves(usize::MAX));
    all.unwrap().unwrap().encode().len() as u64
}

fn fill_bytes(joiner: &Joiner) -> u64 {
    let traffic = joiner.syncer.stats().fill;
    traffic.received + traffic.sent
}

/// Makes a block a second until `done`, which must come within `limit`. The joiner must execute
/// each in time. Returns how long it all took.
async fn run_until(
    world: &World,
    joiner: &Joiner,
    limit: u64,
    done: impl Fn() -> bool,
) -> Duration {
    let started = Instant::now();
    for tick in 0..100 * limit {
        if done() {
            return started.elapsed();
        }
        if tick % 100 == 0 {
            world.chain.grow(200);
            joiner.step().await.unwrap();
        }
        sleep(millis(10)).await;
    }
    panic!("not done after {limit} s, with {} held", joiner.store.progress());
}

#[test]
fn the_fill_follows_a_moving_root_and_fetches_little_twice() {
    simulate(async {
        let world = world(200_000, 3);
        let joiner = join(&world, 700_000);
        let took = run_until(&world, &joiner, 30, || joiner.store.is_complete()).await;
        assert!(took > 8 * SECOND, "the root that it began with should be pruned by now");
        assert!(fill_bytes(&joiner) < size(&world) * 102 / 100);
        joiner.audit();

        sleep(5 * SECOND).await;
        let trace = world.net.trace();
        sleep(10 * SECOND).await;
        assert_eq!(world.net.trace(), trace, "a complete node is silent");
    });
}

#[test]
fn the_fill_waits_at_40_mb_and_then_uses_the_link_without_filling_its_queue() {
    simulate(async {
        let world = world(2_500_000, 9);
        let joiner = world.join(config(1, true));
        sleep(10 * SECOND).await;
        let before = fill_bytes(&joiner);
        assert!((35_000_000..=40_000_000).contains(&before), "{before}");

        joiner.syncer.release_fill();
        let (started, mut slowest) = (Instant::now(), Duration::ZERO);
        while !joiner.store.is_complete() {
            slowest = slowest.max(joiner.query(world.chain.random_key()).await.unwrap());
            sleep(millis(5)).await;
        }
        let rate = (fill_bytes(&joiner) - before) as f64 / started.elapsed().as_secs_f64();
        assert!(rate > 20e6, "{rate} bytes a second");
        assert!(slowest < millis(50 + 80), "a query took {slowest:?}");
    });
}

#[test]
fn the_top_is_fetched_and_paths_are_stored_only_just_ahead_of_the_fill() {
    simulate(async {
        const LINK: u32 = 10_000_000;
        let world = world(3_500_000, 3);
        let joiner = world.join(config(1, true));
        world.net.host(joiner.host, |host| host.bytes_a_second = LINK);
        let block = async || {
            let next = Instant::now() + SECOND;
            joiner.execute(&world.chain.grow(1500)).await.unwrap();
            tokio::time::sleep_until(next).await;
        };
        for _ in 0..5 {
            block().await;
        }
        assert_eq!(fill_bytes(&joiner), 0, "it waits beside large blocks");

        joiner.syncer.release_fill();
        let started = Instant::now();
        while !joiner.store.is_complete() {
            let parts = (0..=u8::MAX).map(|part| Position::of(&Key([part; 32]), 8));
            let kept = parts.filter(|part| !joiner.store.is_logging_paths_at(*part)).count() as f64
                / 256.0;
            assert!(kept < joiner.store.progress() + 0.3, "{kept} after {:?}", started.elapsed());
            block().await;
        }
        let least = SECOND.mul_f64(size(&world) as f64 / f64::from(LINK));
        assert!(started.elapsed() < least * 3 / 2, "{:?} for {least:?}", started.elapsed());
        assert!(fill_bytes(&joiner) < size(&world) * 102 / 100);
    });
}

/// How long a fill takes beside so many near peers that each spoil this share of their replies.
async fn time_beside(liars: usize, mode: Spoil, share: f64) -> Duration {
    let world = world(1_200_000, 6);
    (0..liars).for_each(|_| _ = world.liar(millis(20), &[mode], share));
    let (joiner, started) = (join(&world, 6_000_000), Instant::now());
    joiner.syncer.completed().await;
    started.elapsed()
}

#[test]
fn peers_that_drip_or_stall_hardly_slow_the_fill() {
    let alone = simulate(time_beside(0, Spoil::Drip, 0.0));
    for (mode, share) in [(Spoil::Drip, 1.0), (Spoil::Stall, 0.3)] {
        let took = simulate(time_beside(5, mode, share));
        // The first chunks and the last may each wait for a timeout.
        assert!(took < alone + 5 * SECOND, "{mode:?}: {took:?}, and {alone:?} alone");
    }
}

/// How long a fill takes, and the median time of a query meanwhile. Three peers of nine are the
/// nearest, say that they are idle, and may lie to probes.
async fn times_beside(false_queue: Option<FalseQueue>) -> (Duration, Duration) {
    let world = world(3_000_000, 0);
    (0..6).for_each(|_| _ = world.honest(millis(150)));
    for peer in [(); 3].map(|()| world.honest(millis(100))) {
        let demand = Some(Default::default());
        world.net.host(peer, |host| (host.false_queue, host.demand) = (false_queue, demand));
    }
    let (joiner, started, mut queries) = (join(&world, 10_000_000), Instant::now(), Vec::new());
    while !joiner.store.is_complete() {
        queries.push(joiner.query(world.chain.random_key()).await.unwrap_or(SECOND));
        sleep(millis(20)).await;
    }
    queries.retain(|time| !time.is_zero());
    queries.sort();
    (started.elapsed(), queries[queries.len() / 2])
}

#[test]
fn a_third_of_the_peers_can_neither_feign_a_queue_nor_hide_one() {
    let (fill, query) = simulate(times_beside(None));
    for lie in [FalseQueue::Long, FalseQueue::Hidden] {
        let times = simulate(times_beside(Some(lie)));
        assert!(times.0 < fill * 3 / 2 && times.1 < query + millis(50), "{lie:?}: {times:?}");
    }
}

#[test]
fn a_restart_goes_on_where_it_was() {
    simulate(async {
        let world = world(300_000, 3);
        let first = join(&world, 2_000_000);
        run_until(&world, &first, 30, || first.store.progress() > 0.5).await;
        first.store.flush().unwrap();
        let (host, disk, before) = (first.host, first.disk.after_power_loss(1), fill_bytes(&first));
        drop(first);
        let second = world.start(host, disk, config(9, true));
        run_until(&world, &second, 30, || second.store.is_complete()).await;
        assert!(before + fill_bytes(&second) < size(&world) * 105 / 100);
        second.audit();
    });
}

#[test]
fn after_a_jump_only_the_changed_leaves_are_fetched() {
    simulate(async {
        let world = world(200_000, 3);
        let joiner = join(&world, 25_000_000);
        run_until(&world, &joiner, 30, || joiner.store.is_complete()).await;
        let (blank, disk) = (fill_bytes(&joiner), joiner.store.stats().disk_bytes);
        (0..10).for_each(|_| drop(world.chain.grow(1000)));
        joiner.step().await.unwrap();
        assert!(!joiner.store.is_complete());
        run_until(&world, &joiner, 30, || joiner.store.is_complete()).await;
        assert!(fill_bytes(&joiner) - blank < blank / 6);
        // Over half of the cells have changed, and writing them anew would take their room twice.
        assert!(joiner.store.stats().disk_bytes < disk * 5 / 4);
        joiner.audit();
    });
}

#[test]
fn after_a_short_gap_only_the_changed_cells_are_read() {
    simulate(async {
        let world = world(400_000, 3);
        let joiner = join(&world, 25_000_000);
        run_until(&world, &joiner, 30, || joiner.store.is_complete()).await;
        let blank = fill_bytes(&joiner);
        (0..5).for_each(|_| drop(world.chain.grow(100)));
        joiner.step().await.unwrap();
        assert!(!joiner.store.is_complete());
        run_until(&world, &joiner, 30, || joiner.store.is_complete()).await;
        // A digest of every leaf would be a sixteenth.
        assert!(fill_bytes(&joiner) - blank < blank / 40);
        joiner.audit();
    });
}

#[test]
fn mending_from_far_peers_takes_less_than_half_as_long_as_a_blank_fill() {
    simulate(async {
        let world = world(2_000_000, 0);
        (0..9).for_each(|_| _ = world.honest(millis(150)));
        let (joiner, started) = (join(&world, 25_000_000), Instant::now());
        joiner.syncer.completed().await;
        let blank = started.elapsed();
        (0..5).for_each(|_| drop(world.chain.grow(8000)));
        joiner.store.flush().unwrap();
        let returned = world.start(joiner.host, joiner.disk.after_power_loss(1), config(9, true));
        let started = Instant::now();
        returned.step().await.unwrap();
        returned.syncer.release_fill();
        returned.syncer.completed().await;
        assert!(started.elapsed() < blank / 2, "{:?} against {blank:?}", started.elapsed());
    });
}

#[test]
fn one_honest_peer_is_enough_to_mend() {
    simulate(async {
        let world = world(100_000, 1);
        let joiner = join(&world, 25_000_000);
        joiner.syncer.completed().await;
        Spoil::ALL.chunks(1).for_each(|modes| _ = world.liar(millis(10), modes, 1.0));
        (0..5).for_each(|_| drop(world.chain.grow(100)));
        joiner.step().await.unwrap();
        timeout(30 * SECOND, joiner.syncer.completed()).await.unwrap();
        joiner.audit();
    });
}

#[test]
fn a_damaged_page_is_fetched_again() {
    simulate(async {
        let world = world(30_000, 2);
        let first = join(&world, 25_000_000);
        first.syncer.completed().await;
        first.store.flush().unwrap();
        let disk = first.disk.after_power_loss(1);
        (0..5).for_each(|seed| disk.flip_bit(seed));
        let second = world.start(first.host, disk, config(9, true));
        second.store.check().unwrap();
        assert!(!second.store.is_complete());
        timeout(5 * SECOND, second.syncer.completed()).await.unwrap();
        second.audit();
    });
}

#[test]
fn one_honest_peer_is_enough_to_complete() {
    for modes in Spoil::ALL.chunks(1).chain([&Spoil::ALL[..]]) {
        simulate(async {
            let world = world(100_000, 0);
            (0..14).for_each(|_| _ = world.liar(millis(50), modes, 1.0));
            world.honest(millis(150));
            let joiner = join(&world, 25_000_000);
            let completed = timeout(30 * SECOND, joiner.syncer.completed()).await;
            assert!(completed.is_ok(), "{modes:?} {}", joiner.store.progress());
            joiner.audit();
        });
    }
}

#[test]
fn peers_that_each_hold_half_are_enough_to_complete() {
    simulate(async {
        let world = world(60_000, 0);
        let head = world.chain.store.head().unwrap();
        for half in <[_; 2]>::from(Position::ROOT.children()) {
            let store = chain::open(MemoryDisk::new(), 4);
            store.jump(head.height(), head.root()).unwrap();
            let pieces = [(Position::ROOT, Limit::Levels(1)), (half, Limit::Leaves(usize::MAX))];
            store
                .import(&pieces.map(|(at, limit)| head.subtree(at, limit).unwrap().unwrap()))
                .unwrap();
            world.serve(&store, millis(50), server_config());
        }
        let joiner = join(&world, 25_000_000);
        timeout(20 * SECOND, joiner.syncer.completed()).await.unwrap();
        joiner.audit();
    });
}

#[test]
fn a_herd_serves_itself_when_the_one_full_node_has_a_small_budget() {
    simulate(async {
        let world = world(200_000, 0);
        let small = ServerConfig { bytes_a_second: 2_000_000, ..server_config() };
        let full = world.serve(&world.chain.store, millis(50), small);
        let herd: Vec<_> = (0..8).map(|_| join(&world, 25_000_000)).collect();
        let started = Instant::now();
        for joiner in &herd {
            timeout(60 * SECOND, joiner.syncer.completed()).await.unwrap();
        }
        let served = world.net.host(full, |host| host.served);
        assert!(served as f64 <= 2e6 * (started.elapsed().as_secs_f64() + 1.0));
        assert!(served < 4 * size(&world), "{served} of {}", size(&world));
    });
}

/// The node has all of an older state, and its peer has only the paths that changed since.
#[test]
fn the_last_complete_node_completes_again_after_a_jump() {
    simulate(async {
        let world = world(2_000_000, 1);
        let (node, peer) = (join(&world, 25_000_000), world.join(config(7, false)));
        node.syncer.completed().await;
        for _ in 0..30 {
            world.chain.grow(600);
            peer.step().await.unwrap();
        }
        world.net.host(0, |host| host.cut_off = true);
        node.step().await.unwrap();
        let before = node.syncer.stats().fill.received;
        let completed = timeout(3600 * SECOND, node.syncer.completed()).await;
        assert!(completed.is_ok(), "after an hour it holds {}", node.store.progress());
        let received = node.syncer.stats().fill.received - before;
        assert!(received < 30 * 600 * 60, "{received} bytes, as if it had fetched paths");
        node.audit();
    });
}

/// Neither peer can rebuild a subtree for it, so it has to put their paths together.
#[test]
fn a_node_completes_after_a_jump_from_peers_that_each_executed_half_of_the_blocks() {
    simulate(async {
        let world = world(200_000, 1);
        let node = join(&world, 25_000_000);
        node.syncer.completed().await;
        let blocks: Vec<_> = (0..10).map(|_| world.chain.grow(200)).collect();
        let head = world.chain.store.head().unwrap();
        for half in blocks.chunks(5) {
            let store = chain::open(MemoryDisk::new(), 4);
            store.jump(head.height(), head.root()).unwrap();
            let keys: Vec<_> = half.iter().flat_map(chain::Block::keys).collect();
            store.import(&[head.prove(&keys).unwrap()]).unwrap();
            world.serve(&store, millis(50), server_config());
        }
        world.net.host(0, |host| host.cut_off = true);
        node.step().await.unwrap();
        timeout(600 * SECOND, node.syncer.completed()).await.unwrap();
        node.audit();
    });
}

#[test]
fn one_honest_peer_is_enough_among_nearer_ones_that_are_always_busy() {
    for liars in [1, 3, 14] {
        simulate(async {
            let world = world(100_000, 0);
            (0..liars).for_each(|_| _ = world.liar(millis(20), &[Spoil::Busy], 1.0));
            let joiner = join(&world, 25_000_000);
            sleep(3 * SECOND).await;
            world.honest(millis(150));
            let completed = timeout(30 * SECOND, joiner.syncer.completed()).await;
            assert!(completed.is_ok(), "beside {liars}: {}", joiner.store.progress());
            joiner.audit();
        });
    }
}

/// A node has 31% of the state, and restarts beside one complete peer that no longer has its root.
/// Its fill stands still, and then it jumps. Returns all that it has fetched, as a share of the state.
async fn fetched_across_a_stall_and_a_jump() -> f64 {
    let world = world(1_000_000, 1);
    let first = join(&world, 25_000_000);
    run_until(&world, &first, 30, || first.store.progress() > 0.31).await;
    first.store.flush().unwrap();
    let (host, disk) = (first.host, first.disk.after_power_loss(1));
    let before = first.syncer.stats().fill.received;
    drop(first);
    (0..8).for_each(|_| drop(world.chain.grow(150)));

    let second = world.start(host, disk, config(9, true));
    world.net.host(host, |host| host.bytes_a_second = 4_000_000);
    second.syncer.release_fill();
    sleep(6 * SECOND).await;
    second.step().await.unwrap();
    timeout(120 * SECOND, second.syncer.completed()).await.unwrap();
    (before + second.syncer.stats().fill.received) as f64 / size(&world) as f64
}

#[test]
fn a_stalled_fill_that_jumps_fetches_little_twice() {
    let share = simulate(fetched_across_a_stall_and_a_jump());
    assert!(share < 1.08, "it fetched {share:.2} times the state");
}

/// Whether a fill that gets 20 KB a second ends in 300 s, on a node that jumps to the tip every 4 s while the chain
/// `moves`.
async fn a_starved_fill_ends(moves: bool) -> bool {
    let world = world(50_000, 3);
    let joiner = join(&world, 20_000);
    for _ in 0..75 {
        (0..4).filter(|_| moves).for_each(|_| _ = world.chain.grow(400));
        joiner.step().await.unwrap();
        if timeout(4 * SECOND, joiner.syncer.completed()).await.is_ok() {
            return true;
        }
    }
    false
}

/// An open bug: see `journal/bugs/joining/bug-starved-fill-never-ends.md`.
#[test]
#[should_panic(expected = "the fill never ends")]
fn a_starved_fill_ends_although_its_node_keeps_jumping() {
    assert!(simulate(a_starved_fill_ends(false)));
    assert!(simulate(a_starved_fill_ends(true)), "the fill never ends");
}
