//! Blocks that come in slices, beside servers that differ in what they really deliver.

use std::time::Duration;

use futures::future::join_all;
use kestrel_sync::{Downlink, Misbehave, Priority, Server, ServerConfig, Spoil};
use tokio::time::{Instant, sleep, sleep_until};

use crate::chain::Chain;
use crate::world::{Joiner, SECOND, World, config, millis, server_config, simulate};

fn ample() -> ServerConfig {
    ServerConfig { bytes_a_second: 400_000_000, cores: 100.0, ..server_config() }
}

/// The servers are 50, 100 and 150 ms away, and the joiner has a gigabit.
async fn join() -> (World, Joiner) {
    let world = World::new(1, Chain::new(1, 400_000, 2, 0.0));
    _ = [50, 100, 150].map(|far| world.serve(&world.chain.store, millis(far), ample()));
    let joiner = world.join(config(1, false));
    world.net.host(joiner.host, |host| {
        (host.bytes_a_second, host.downlink) = (125_000_000, Some(Downlink::default()));
        host.packet = 64 << 10;
    });
    sleep(SECOND).await;
    (world, joiner)
}

/// Reads six slices ahead, 80 ms apart. Returns how long the witness then takes, with two more.
async fn block(world: &World, joiner: &Joiner, before_the_last: impl Fn()) -> Duration {
    let (head, block) = (joiner.store.head().unwrap(), world.chain.grow(32_000));
    let (keys, began) = (block.keys(), Instant::now());
    let (head, slices) = (&head, keys.chunks(4000).take(6).enumerate());
    let ahead = join_all(slices.map(async |(index, slice)| {
        sleep(millis(80) * index as u32).await;
        (index == 5).then(&before_the_last);
        joiner.syncer.read_ahead(head, slice.to_vec(), began + 2 * SECOND).await;
    }));
    let witness = async {
        sleep(millis(480)).await;
        let asked = Instant::now();
        joiner.syncer.load(head, &keys, Priority::Witness, asked + 2 * SECOND).await.unwrap();
        asked.elapsed()
    };
    let (_, took) = tokio::join!(ahead, witness);
    joiner.store.jump(block.height, block.root).unwrap();
    sleep_until(began + SECOND).await;
    took
}

#[test]
fn a_server_on_a_thin_link_gets_no_more_than_it_delivers_in_time() {
    for (server, upload) in [(0, 3_000_000), (0, 6_000_000), (0, 9_000_000), (1, 2_000_000)] {
        simulate(async {
            let (world, joiner) = join().await;
            world.net.host(server, |host| host.upload = upload);
            for _ in 0..3 {
                let took = block(&world, &joiner, || {}).await;
                assert!(took < millis(200), "{took:?} with {upload} bytes a second from {server}");
            }
        });
    }
}

#[test]
fn a_server_that_falls_silent_at_the_last_slices_is_replaced_in_time() {
    simulate(async {
        let (world, joiner) = join().await;
        block(&world, &joiner, || {}).await;
        let misbehave = Misbehave { modes: vec![Spoil::Stall], share: 1.0, seed: 0 };
        let silent = Server::new(world.chain.store.clone(), ServerConfig { misbehave, ..ample() });
        let silent = silent.ok();
        let took =
            block(&world, &joiner, || world.net.host(0, |it| it.server = silent.clone())).await;
        assert!(took < millis(400), "{took:?}");
    });
}
