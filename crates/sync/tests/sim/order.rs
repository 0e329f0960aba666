//! Prints what the order of the fill is worth, for 15 peers at 50, 100 and 150 ms:
//!
//!     cargo test --release -p kestrel-sync --test sim order -- --ignored --nocapture

use kestrel_sync::wire::Tag;
use kestrel_sync::{Config, Order};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tokio::time::{Instant, sleep, sleep_until};

use crate::chain::Chain;
use crate::world::{SECOND, World, config, millis, simulate};

const LEAVES: usize = 8_000_000;

async fn join(world: &World, order: Order, by_name: bool, zipf: bool) {
    let joiner = world.join(Config { order, ..config(1, true) });
    joiner.syncer.release_fill();
    let (mut rng, started, mut times) = (ChaCha8Rng::seed_from_u64(1), Instant::now(), Vec::new());
    let complete = tokio::spawn({
        let syncer = joiner.syncer.clone();
        async move { (syncer.completed().await, started.elapsed()).1 }
    });
    sleep(millis(300)).await;
    while !joiner.store.is_complete() {
        let mut rank = || match zipf {
            true => (LEAVES as f64).powf(rng.random()) as usize,
            false if rng.random_bool(0.9) => rng.random_range(0..LEAVES / 20),
            false => rng.random_range(0..LEAVES),
        };
        let block =
            world.chain.grow_with((0..6000).map(|_| world.chain.ranked_key(rank())).collect());
        let (head, ends) = (joiner.store.head().unwrap(), Instant::now() + SECOND);
        let (tag, mut keys) = (Tag(block.root.0), block.keys());
        keys.sort_unstable();
        keys.dedup();
        joiner.syncer.expect_block(by_name.then_some(tag));
        sleep(millis(80)).await;
        for server in (0..15).filter_map(|host| world.net.host(host, |host| host.server.clone())) {
            server.offer(tag, &head, keys.as_slice().into());
        }
        let arrived = Instant::now();
        let proof = joiner.syncer.witness(tag, &head, &keys, ends).await.unwrap();
        times.push(arrived.elapsed());
        let next = joiner.store.stage(&head, proof.update(&block.changes).unwrap()).unwrap();
        joiner.store.finalize(&next).unwrap();
        sleep_until(ends).await;
    }
    let (stats, mb) = (joiner.syncer.stats(), |bytes: u64| bytes as f64 / 1e6);
    times.sort_unstable();
    println!(
        "zipf {zipf}, by name {by_name}, top {}, hot first {}: fill {:.1} MB, witnesses {:.1} MB, p50 {:.0?}, worst {:.0?}, complete {:.1?}",
        order.top_below_chunks,
        order.hot_first,
        mb(stats.fill.received),
        mb(stats.witness.received),
        times[times.len() / 2],
        times[times.len() - 1],
        complete.await.unwrap(),
    );
    world.net.host(joiner.host, |host| (host.server, host.cut_off) = (None, true));
}

#[test]
#[ignore = "a measurement"]
fn order() {
    let orders = [(0, false), (4, false), (8, false), (4, true)];
    std::thread::scope(|scope| {
        for (by_name, zipf) in [(false, false), (true, false), (false, true), (true, true)] {
            let all = async move {
                let world = World::new(1, Chain::new(1, LEAVES, 8, 0.0));
                (0..15).for_each(|peer| _ = world.honest(millis(50 + 50 * (peer % 3))));
                for (top_below_chunks, hot_first) in orders {
                    let order = Order { top_below_chunks, hot_first, ..Order::default() };
                    join(&world, order, by_name, zipf).await;
                }
            };
            scope.spawn(|| simulate(all));
        }
    });
}
