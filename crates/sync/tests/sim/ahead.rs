//! Paths that are loaded before their block, and served from memory.

use std::sync::Arc;

use kestrel_store::{MemoryDisk, Store};
use kestrel_sync::{Config, Priority, Server, Spoil};
use kestrel_trie::{Fragment, Key, Leaf, Lookup, Position, Update, Value};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tokio::time::{Instant, sleep, timeout};

use crate::chain::{self, Block, Chain};
use crate::world::{Joiner, SECOND, World, config, millis, server_config, simulate};

fn world() -> World {
    let world = World::new(1, Chain::new(1, 100_000, 8, 0.0));
    (0..4).for_each(|_| _ = world.honest(millis(100)));
    world
}

/// Loads the first 8 bytes of each key under the head.
async fn hint(node: &Joiner, keys: &[Key]) {
    let prefixes: Vec<_> = keys.iter().map(|key| Position::of(key, 64).first_key()).collect();
    let (head, deadline) = (node.store.head().unwrap(), Instant::now() + SECOND);
    node.syncer.read_ahead(&head, prefixes, deadline).await;
}

#[test]
fn a_block_that_was_hinted_three_blocks_before_needs_no_peer() {
    simulate(async {
        let world = world();
        let joiner = world.join(config(1, false));
        let blocks = [(); 4].map(|()| world.chain.grow(6000));
        for keys in blocks[3].keys().chunks(2000) {
            hint(&joiner, keys).await;
        }
        for _ in 0..3 {
            joiner.execute(&blocks[joiner.height() as usize]).await.unwrap();
        }
        let (head, keys, before) =
            (joiner.store.head().unwrap(), blocks[3].keys(), joiner.syncer.stats());
        let least = world.chain.store.version(head.root()).unwrap().prove(&keys).unwrap();
        assert_eq!(joiner.syncer.in_memory(&head, &keys).await.to_fragment(), least);
        let mut asked = [keys[0], world.chain.random_key()];
        asked.sort_unstable();
        assert_eq!(joiner.syncer.not_in_memory(&head, &asked).len(), 1);
        joiner.execute(&blocks[3]).await.unwrap();
        assert_eq!(joiner.syncer.stats().witness, before.witness);
    });
}

#[test]
fn paths_that_were_hinted_and_came_in_no_block_are_kept() {
    simulate(async {
        let world = world();
        let joiner = world.join(config(1, false));
        let [expired, last] = [(); 2].map(|()| [(); 50].map(|()| world.chain.random_key()));
        let holes = |keys: &[Key]| joiner.store.head().unwrap().holes(keys).unwrap().len();
        hint(&joiner, &expired).await;
        for _ in 0..7 {
            joiner.execute(&world.chain.grow(20)).await.unwrap();
        }
        hint(&joiner, &last).await;
        sleep(SECOND).await;
        assert_eq!(holes(&expired), 0);
        joiner.syncer.flush().unwrap();
        assert_eq!(holes(&last), 0);
    });
}

#[test]
fn keys_that_no_hint_named_are_fetched_alone_and_a_hint_on_its_way_is_not_fetched_again() {
    simulate(async {
        let world = world();
        let joiner = world.join(config(1, false));
        let keys = world.chain.grow(2000).keys();
        let block = async {
            sleep(millis(50)).await;
            let before = joiner.syncer.stats().witness;
            assert!(joiner.step().await.unwrap() < millis(150));
            let after = joiner.syncer.stats().witness;
            assert!(after.calls == before.calls + 1 && after.sent < before.sent + 100);
        };
        tokio::join!(hint(&joiner, &keys[3..]), block);
    });
}

#[test]
fn a_false_hint_holds_up_no_block_and_is_never_stored() {
    simulate(async {
        let world = world();
        let joiner = world.join(config(1, false));
        let (head, keys) = (joiner.store.head().unwrap(), world.chain.grow(10).keys());
        let false_keys: Vec<_> =
            (0..20_000).map(|_| world.chain.random_key()).chain([keys[0]]).collect();
        let block = async {
            sleep(millis(1)).await;
            let needed = Instant::now() + SECOND;
            let before = joiner.syncer.stats().witness.calls;
            let load = joiner.syncer.load(&head, &keys[..1], Priority::Witness, needed);
            let asked = async {
                sleep(millis(1)).await;
                assert_eq!(joiner.syncer.stats().witness.calls, before + 1);
            };
            tokio::join!(load, asked).0.unwrap();
        };
        tokio::join!(hint(&joiner, &false_keys), block);
        let others: Vec<_> = (0..100).map(|_| world.chain.random_key()).collect();
        assert!(timeout(millis(10), hint(&joiner, &others)).await.is_err());
        sleep(5 * SECOND).await;
        assert!(head.prove(&false_keys).unwrap().root().is_stub());
        assert!(head.prove(&others).unwrap().root().is_stub());
    });
}

#[test]
fn a_hint_is_still_good_after_a_rival_block_has_changed_its_keys() {
    simulate(async {
        let world = world();
        let joiner = world.join(config(1, false));
        let (head, Block { changes, .. }) = (joiner.store.head().unwrap(), world.chain.grow(500));
        let keys: Vec<_> = changes.iter().map(|leaf| leaf.key).collect();
        hint(&joiner, &keys).await;
        let paths = Arc::new(joiner.syncer.in_memory(&head, &keys).await.to_fragment());
        joiner.syncer.stage(&head, Update::new(paths.clone(), &changes).unwrap()).unwrap();
        assert_eq!(joiner.syncer.in_memory(&head, &keys).await.to_fragment(), *paths);
        assert!(!paths.get_many(&keys).contains(&Lookup::Missing));
    });
}

#[test]
fn a_node_serves_what_it_has_loaded_without_its_store() {
    simulate(async {
        let world = world();
        let (first, second) = (world.join(config(1, false)), world.join(config(2, false)));
        let server = Server::beside(&first.syncer, server_config()).unwrap();
        world.net.host(first.host, |host| host.server = Some(server));
        hint(&first, &world.chain.grow(2000).keys()).await;
        (0..4).for_each(|host| world.net.host(host, |host| host.server = None));
        second.step().await.unwrap();
    });
}

#[test]
fn what_was_read_for_a_peer_is_not_read_again_for_the_block() {
    simulate(async {
        let world = World::new(1, Chain::new(1, 20_000, 8, 0.0));
        let full = world.start(0, world.chain.first_state(), config(1, false));
        let server = Server::beside(&full.syncer, server_config()).unwrap();
        world.net.host(full.host, |host| host.server = Some(server));
        let (joiner, block) = (world.join(config(2, false)), world.chain.grow(1000));
        hint(&joiner, &block.keys()).await;
        let (head, reads) = (full.store.head().unwrap(), full.store.stats().reads);
        let (keys, deadline) = (block.keys(), Instant::now() + SECOND);
        full.syncer.load(&head, &keys, Priority::Witness, deadline).await.unwrap();
        assert!(reads > 0 && full.store.stats().reads == reads);
    });
}

/// A state with deep cells, and some keys that are far apart in it.
fn deep_state() -> (Store, Vec<Key>, Fragment) {
    let leaf = |number: u32| {
        let mut key = Key::of(&number.to_le_bytes());
        key.0[..3].fill(0);
        Leaf { key, value: Value::new(&[1]).unwrap() }
    };
    let mut leaves = Vec::from_iter((0..100_000).map(leaf));
    leaves.sort_by_key(|leaf| leaf.key);
    let keys = Vec::from_iter(leaves.iter().step_by(350).map(|leaf| leaf.key));
    let full = chain::open(MemoryDisk::new(), 4);
    let least = full.load(leaves).unwrap().prove(&keys).unwrap();
    (full, keys, least)
}

#[test]
fn a_block_reads_sparse_cells_itself_while_the_load_ahead_waits_for_a_stalled_peer() {
    let (full, keys, least) = deep_state();
    simulate(async {
        let world = World::new(1, Chain::new(1, 1, 8, 0.0));
        world.serve(&full, 60 * SECOND, server_config());
        let joiner = world.join(config(1, false));
        let head = joiner.store.jump(0, least.hash()).unwrap();
        joiner.store.import(&[&least]).unwrap();
        let deadline = Instant::now() + 2 * SECOND;
        let vote = async {
            sleep(millis(100)).await;
            timeout(SECOND, joiner.syncer.load(&head, &keys, Priority::Witness, deadline)).await
        };
        let (_, proof) =
            tokio::join!(joiner.syncer.read_ahead(&head, keys.clone(), deadline), vote);
        assert_eq!(*proof.expect("the vote is late").unwrap(), least);
    });
}

#[test]
fn sparse_cells_are_read_ahead_only_if_no_peer_answers() {
    let (full, keys, least) = deep_state();
    for has_peer in [true, false] {
        simulate(async {
            let world = World::new(1, Chain::new(1, 1, 8, 0.0));
            has_peer.then(|| world.serve(&full, millis(50), server_config()));
            let joiner = world.join(config(1, false));
            let head = joiner.store.jump(0, least.hash()).unwrap();
            joiner.store.import(&[&least]).unwrap();
            let reads = joiner.store.stats().reads;
            hint(&joiner, &keys).await;
            assert_eq!(joiner.store.stats().reads == reads, has_peer);
            assert_eq!(joiner.syncer.in_memory(&head, &keys).await.to_fragment(), least);
        });
    }
}

/// Hints that are true, false, late or given up, rival blocks, jumps, ground keys, a liar, and
/// sometimes too little memory. Whatever is kept, each block gets exactly its least proof.
async fn any_mix(seed: u64) {
    let rng = &mut ChaCha8Rng::seed_from_u64(seed);
    let world = World::new(seed, Chain::new(seed, 2000, 30, 0.5));
    world.honest(millis(60));
    world.liar(millis(20), &Spoil::ALL, 0.3);
    let recent_bytes = if seed.is_multiple_of(3) { 400_000 } else { usize::MAX };
    let joiner = world.join(Config { recent_bytes, ..config(seed, false) });
    let blocks: Vec<_> = (0..24).map(|_| world.chain.grow(rng.random_range(0..400))).collect();
    while let [block, later @ ..] = &blocks[joiner.height() as usize..] {
        let head = joiner.store.head().unwrap();
        for hinted in [block].into_iter().chain(later).take(3) {
            let mut keys = hinted.keys();
            keys.retain(|_| rng.random_bool(0.6));
            keys.extend((0..rng.random_range(0..50)).map(|_| world.chain.random_key()));
            let keys = keys.iter().map(|key| Position::of(key, 64).first_key()).collect();
            let (syncer, head, patience) =
                (joiner.syncer.clone(), head.clone(), rng.random_range(0..400));
            tokio::spawn(timeout(millis(patience), async move {
                syncer.read_ahead(&head, keys, Instant::now() + SECOND).await;
            }));
        }
        sleep(millis(rng.random_range(0..100))).await;
        let (keys, deadline) = (block.keys(), Instant::now() + 9 * SECOND);
        let proof = joiner.syncer.load(&head, &keys, Priority::Witness, deadline).await.unwrap();
        let least = world.chain.store.version(head.root()).unwrap().prove(&keys).unwrap();
        assert_eq!(*proof, least, "seed {seed}");
        if rng.random_bool(0.3) {
            let rival = Update::new(proof.clone(), &block.changes[..keys.len() / 2]).unwrap();
            joiner.syncer.stage(&head, rival).unwrap();
        }
        if rng.random_bool(0.1) {
            joiner.store.jump(block.height, block.root).unwrap();
        } else {
            let next = joiner.syncer.stage(&head, Update::new(proof, &block.changes).unwrap());
            joiner.store.finalize(&next.unwrap()).unwrap();
        }
    }
}

#[test]
fn no_mix_of_hints_forks_and_jumps_changes_a_proof() {
    (0..12).for_each(|seed| simulate(any_mix(seed)));
}
