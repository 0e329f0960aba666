//! Complete nodes whose disks do too few reads.

use std::time::Duration;

use futures::future::join_all;
use kestrel_sync::{Config, Server, SlowDisk, Transport};
use kestrel_trie::Key;
use tokio::time::{Instant, sleep, sleep_until};

use crate::chain::Chain;
use crate::world::{Joiner, SECOND, World, config, millis, server_config, simulate};

/// In each block.
const KEYS: usize = 2000;
/// What a vote's second leaves for the paths.
const IN_TIME: Duration = Duration::from_millis(700);

struct Full {
    node: Joiner,
    disk: SlowDisk,
}

/// Complete nodes whose disks take so many milliseconds for a block's keys.
fn network(block_millis: &[u64]) -> (World, Vec<Full>) {
    let world = World::new(1, Chain::new(1, 30_000, 8, 0.0));
    let start = |(host, &block): (usize, &u64)| {
        let disk = SlowDisk::default();
        disk.set(millis(block) / KEYS as u32);
        let config = Config { slow_disk: Some(disk.clone()), ..config(host as u64, true) };
        let node = world.start(host, world.chain.first_state(), config);
        let server = Server::beside(&node.syncer, server_config()).unwrap();
        world.net.host(host, |host| (host.server, host.delay) = (Some(server), millis(50)));
        Full { node, disk }
    };
    let nodes = block_millis.iter().enumerate().map(start).collect();
    (world, nodes)
}

/// Makes a block and has all execute it, each beside a query. Returns how long each block took.
async fn block(world: &World, nodes: &[Full], must_answer: bool) -> Vec<Duration> {
    let (block, ends) = (world.chain.grow(KEYS), Instant::now() + SECOND);
    let each = nodes.iter().map(|Full { node, .. }| async {
        let query = async {
            sleep(millis(100)).await;
            node.query(world.chain.random_key()).await
        };
        let (took, answered) = tokio::join!(node.execute(&block), query);
        assert!(answered.is_ok() || !must_answer);
        took.unwrap()
    });
    let times = join_all(each).await;
    sleep_until(ends).await;
    times
}

#[test]
fn a_quarter_of_the_reads_makes_nothing_late_and_the_disk_is_left_alone_until_it_recovers() {
    simulate(async {
        let (world, nodes) = network(&[4000, 4000, 50, 50, 50]);
        for _ in 0..20 {
            let times = block(&world, &nodes, true).await;
            assert!(times.iter().all(|time| *time < IN_TIME), "{times:?}");
        }
        // Three tries of the disk, each given up.
        assert!(nodes[0].disk.keys_read() < 3 * KEYS, "{}", nodes[0].disk.keys_read());
        assert!(nodes[2..].iter().all(|full| full.node.syncer.stats().witness.calls == 0));

        nodes[0].disk.set(Duration::ZERO);
        sleep(40 * SECOND).await;
        let before = nodes[0].node.syncer.stats().witness;
        block(&world, &nodes, true).await;
        assert_eq!(nodes[0].node.syncer.stats().witness, before);
    });
}

#[test]
fn disks_that_are_in_time_ask_no_peer() {
    simulate(async {
        let (world, nodes) = network(&[450, 300, 50]);
        for _ in 0..3 {
            block(&world, &nodes, true).await;
        }
        assert!(nodes.iter().all(|full| full.node.syncer.stats().witness.calls == 0));
    });
}

#[test]
fn when_every_disk_is_slow_nodes_neither_wait_for_each_other_nor_keep_asking() {
    simulate(async {
        let (world, nodes) = network(&[1500; 4]);
        for _ in 0..12 {
            let times = block(&world, &nodes, false).await;
            assert!(times.iter().all(|time| *time < millis(1600)), "{times:?}");
        }
        for Full { node, .. } in &nodes {
            let stats = node.syncer.stats();
            assert!(stats.disk_races <= 6 && stats.witness.received < 10_000, "{stats:?}");
        }
    });
}

#[test]
fn a_node_whose_peers_have_gone_turns_back_to_its_disk() {
    simulate(async {
        let (world, nodes) = network(&[900, 50]);
        block(&world, &nodes, true).await;
        assert!(nodes[0].node.syncer.stats().witness.received > 0);
        world.net.host(1, |host| host.cut_off = true);
        for _ in 0..3 {
            assert!(block(&world, &nodes[..1], false).await[0] < millis(1400));
        }
    });
}

#[test]
fn a_disk_that_was_slow_once_is_tried_again_although_queries_never_pause() {
    simulate(async {
        let (world, nodes) = network(&[2_000_000, 50]);
        let Full { node, disk } = &nodes[0];
        node.query(world.chain.random_key()).await.unwrap();
        disk.set(Duration::ZERO);
        let query = |index: u32| {
            let key = world.chain.random_key();
            async move {
                sleep(millis(30) * index).await;
                node.query(key).await.unwrap()
            }
        };
        let times = join_all((0..200).map(query)).await;
        assert!(times[0] >= millis(100) && times[100..].iter().all(|time| *time < millis(30)));
    });
}

#[test]
fn false_hints_do_not_stop_sound_disks_from_serving_a_joiner() {
    simulate(async {
        // The last is a faulty validator, which has the paths that it hints and serves no joiner.
        let (world, nodes) = network(&[300, 300, 300, 0]);
        let joiner = world.join(config(9, false));
        let honest = world.net.link(joiner.host).peers().into_iter().filter(|it| it.peer < 3);
        let honest = honest.collect();
        world.net.host(joiner.host, |host| host.peers = Some(honest));
        let mut answered = 0;
        for turn in 0..60 {
            if turn % 4 == 0 {
                let hint = |_| Key::of(&world.chain.random_key().0);
                let hint: Vec<_> = (0..8192).map(hint).collect();
                join_all(nodes[..3].iter().map(|Full { node, .. }| async {
                    let (head, deadline) =
                        (node.store.head().unwrap(), Instant::now() + 2 * SECOND);
                    node.syncer.read_ahead(&head, hint.clone(), deadline).await;
                }))
                .await;
            }
            block(&world, &nodes, true).await;
            let tip = world.chain.tip();
            joiner.store.jump(tip.height, tip.root).unwrap();
            answered += usize::from(joiner.query(world.chain.random_key()).await.is_ok());
        }
        assert_eq!(answered, 60);
    });
}
