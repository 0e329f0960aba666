//! Prints what it costs a complete node to catch up after an outage, in each of the possible ways:
//!
//!     taskset -c 0 cargo test --release -p kestrel-sync --test sim outage -- --ignored --nocapture
//!
//! It needs one core, since it times one thread. The bytes are those of state alone: replaying and
//! fetching paths also need the skipped blocks.

use std::time::Duration;

use kestrel_store::MemoryDisk;
use kestrel_sync::Priority;
use kestrel_work::cpu_time;
use tokio::time::Instant;

use crate::chain::{self, Block};
use crate::world::{Joiner, SECOND, World, config, simulate};

const SERVERS: usize = 6;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Way {
    /// Execute each skipped block.
    Replay,
    /// Jump, and fetch the paths of the skipped blocks' keys.
    Paths,
    /// Jump, and leave it to the fill.
    Fill,
    /// Start again with an empty disk.
    Blank,
}

async fn catch_up(way: Way, joiner: &Joiner, skipped: &[Block]) {
    let (store, tip) = (&joiner.store, skipped.last().unwrap());
    if way == Way::Replay {
        for block in skipped {
            chain::apply(store, &block.changes);
        }
        return;
    }
    let head = store.jump(tip.height, tip.root).unwrap();
    if way == Way::Paths {
        let mut keys: Vec<_> = skipped.iter().flat_map(Block::keys).collect();
        keys.sort_unstable();
        keys.dedup();
        for keys in keys.chunks(2048) {
            let paths = joiner.syncer.load(&head, keys, Priority::Witness, Instant::now() + SECOND);
            store.import(&[paths.await.unwrap()]).unwrap();
        }
    }
    joiner.syncer.release_fill();
    joiner.syncer.completed().await;
}

#[test]
#[ignore = "a measurement"]
fn figures() {
    simulate(async {
        let (world, leaves) = World::for_figures(SERVERS);
        let served =
            || (0..SERVERS).map(|it| world.net.host(it, |host| host.cpu)).sum::<Duration>();
        let first = world.join(config(1, true));
        first.syncer.release_fill();
        first.syncer.completed().await;
        first.store.flush().unwrap();

        // A block changes the same share of the keys as 30,000 are of 1.5 billion.
        let mut skipped = Vec::new();
        for blocks in [60, 600, 3600] {
            skipped.extend((skipped.len()..blocks).map(|_| world.chain.grow(leaves / 50_000)));
            for way in [Way::Replay, Way::Paths, Way::Fill, Way::Blank] {
                let is_blank = way == Way::Blank;
                let disk =
                    if is_blank { MemoryDisk::new() } else { first.disk.after_power_loss(1) };
                let joiner = world.start(first.host, disk, config(2, way != Way::Paths));
                let (began, served_before) = (cpu_time(), served());
                catch_up(way, &joiner, &skipped).await;
                chain::maintain(&joiner.store);
                let (theirs, stats) = (served() - served_before, joiner.syncer.stats());
                println!(
                    "{blocks} blocks, {way:?}: {:.1} MB written, {:.2?} of CPU and {theirs:.2?} of the servers', \
                     {:.1} MB in and {:.1} out in {} requests",
                    joiner.store.stats().written_bytes as f64 / 1e6,
                    cpu_time() - began - theirs,
                    (stats.fill.received + stats.witness.received) as f64 / 1e6,
                    (stats.fill.sent + stats.witness.sent) as f64 / 1e6,
                    stats.fill.calls + stats.witness.calls,
                );
            }
        }
    });
}
