//! Prints the figures that the journal quotes, for 20 million leaves and 15 peers at 50, 100 and
//! 150 ms. It needs about 8 GB of memory:
//!
//!     cargo test --release -p kestrel-sync --test sim figures -- --ignored --nocapture

use std::time::Duration;

use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until};

use crate::chain::Chain;
use crate::world::{Joiner, SECOND, World, config, millis, simulate};

const KEYS_A_BLOCK: usize = 6000;

/// Executes a block and 50 cold queries a second until the joiner is complete.
async fn fill(name: &str, world: &World, joiner: &Joiner) {
    let (started, before) = (Instant::now(), joiner.syncer.stats());
    let (mut witnesses, mut queries) = (Vec::new(), JoinSet::new());
    while !joiner.store.is_complete() {
        let ends = Instant::now() + SECOND;
        world.chain.grow(KEYS_A_BLOCK);
        let ask = async {
            for _ in 0..49 {
                let (joiner, key) = (joiner.clone(), world.chain.random_key());
                queries.spawn(async move { joiner.query(key).await.unwrap_or(SECOND) });
                sleep(millis(19)).await;
            }
        };
        witnesses.push(tokio::join!(joiner.step(), ask).0.unwrap_or(SECOND));
        sleep_until(ends).await;
    }
    let (after, mb) = (joiner.syncer.stats(), |bytes: u64| bytes as f64 / 1e6);
    println!(
        "{name}: {:.0?}, fill {:.1} MB in and {:.1} out, witnesses {:.1} MB, {} mismatches, {} hedges",
        started.elapsed(),
        mb(after.fill.received - before.fill.received),
        mb(after.fill.sent - before.fill.sent),
        mb(after.witness.received - before.witness.received),
        after.mismatches - before.mismatches,
        after.hedges - before.hedges,
    );
    println!("  witness {}; query {}", spread(witnesses), spread(queries.join_all().await));
}

fn spread(mut times: Vec<Duration>) -> String {
    times.sort_unstable();
    let at = |percent: usize| times[(times.len() - 1) * percent / 100];
    format!("p50 {:.0?}, p99 {:.0?}, worst {:.0?}", at(50), at(99), at(100))
}

#[test]
#[ignore = "a measurement"]
fn figures() {
    simulate(async {
        let (world, leaves) = World::for_figures(15);
        let joiner = world.join(config(1, true));
        joiner.syncer.release_fill();
        fill("blank", &world, &joiner).await;
        for percent in [5, 20] {
            let blocks = leaves * percent / 100 / KEYS_A_BLOCK;
            (0..blocks).for_each(|_| drop(world.chain.grow(KEYS_A_BLOCK)));
            joiner.step().await.unwrap();
            fill(&format!("after {blocks} blocks"), &world, &joiner).await;
        }
    });
}

/// The real size in small: the blocks, the link and the state are each a 75th.
#[test]
#[ignore = "a measurement"]
fn witnesses_as_the_fill_goes_on() {
    simulate(async {
        let world = World::new(1, Chain::new(1, 20_000_000, 8, 0.0));
        (0..6).for_each(|peer| _ = world.honest(millis(50 + 50 * (peer % 3))));
        let joiner = world.join(config(1, true));
        world.net.host(joiner.host, |host| host.bytes_a_second = 125_000_000 / 75);
        joiner.syncer.release_fill();
        for block in 1..=300 {
            let (ends, before) = (Instant::now() + SECOND, joiner.syncer.stats().witness.received);
            world.chain.grow(400);
            let _ = joiner.step().await;
            let (stats, mb) = (joiner.syncer.stats(), |bytes: u64| 75.0 * bytes as f64 / 1e6);
            if [1, 5, 10, 30, 100, 300].contains(&block) {
                let (last, all) = (mb(stats.witness.received - before), mb(stats.witness.received));
                let held = 100.0 * joiner.store.progress();
                println!(
                    "block {block}: a witness of {last:.1} MB, {all:.0} in all; {held:.1}% held"
                );
            }
            sleep_until(ends).await;
        }
    });
}
