//! Queries that are answered from peers while the store is still opening.

use kestrel_store::{Config, MemoryDisk, Opening, Store};
use kestrel_sync::{Priority, Syncer, Unavailable};
use kestrel_trie::{Key, Lookup};
use tokio::time::{Instant, sleep};

use crate::chain::{self, Chain};
use crate::world::{SECOND, World, config, millis, simulate};

/// Their paths take several times the memory that may wait to be stored.
const BATCHES: usize = 600;

fn begin_open(world: &World, disk: MemoryDisk) -> (Store, Opening, Syncer) {
    let (store, opening) = Store::begin_open(disk, Config::default()).unwrap();
    let link = world.net.link(world.net.hosts());
    (store.clone(), opening, Syncer::spawn(store, link, config(1, false)).unwrap())
}

/// Asks for batches of new keys, slowly, until one is refused. Returns those that were answered.
async fn ask(world: &World, store: &Store, syncer: &Syncer, batches: usize) -> Vec<Vec<Key>> {
    let mut answered = Vec::new();
    while answered.len() < batches {
        sleep(2 * SECOND).await;
        let keys = Vec::from_iter((0..500).map(|_| world.chain.random_key()));
        let deadline = Instant::now() + 10 * SECOND;
        match syncer.load(&store.head().unwrap(), &keys, Priority::Query, deadline).await {
            Ok(_) => answered.push(keys),
            Err(Unavailable::Overloaded) => break,
            Err(error) => panic!("{error}"),
        }
    }
    answered
}

fn world() -> World {
    let world = World::new(1, Chain::new(1, 300_000, 8, 0.0));
    world.honest(millis(10));
    world
}

#[test]
fn an_incomplete_store_that_is_opening_is_given_a_bounded_amount_and_keeps_it_all() {
    simulate(async {
        let (world, disk) = (world(), MemoryDisk::new());
        chain::open(disk.clone(), 4).jump(0, world.chain.tip().root).unwrap();
        let (store, opening, syncer) = begin_open(&world, disk);
        let answered = ask(&world, &store, &syncer, BATCHES).await;
        assert!((20..BATCHES).contains(&answered.len()), "{} were answered", answered.len());

        opening.finish().unwrap();
        sleep(30 * SECOND).await;
        let keys = answered.concat();
        let held = store.head().unwrap().prove(&keys).unwrap();
        assert!(keys.iter().all(|key| held.get(key) != Lookup::Missing));
        assert_eq!(ask(&world, &store, &syncer, 3).await.len(), 3);
    });
}

#[test]
fn a_complete_store_that_is_opening_is_given_nothing_and_so_no_query_is_refused() {
    simulate(async {
        let world = world();
        let (store, _opening, syncer) = begin_open(&world, world.chain.first_state());
        assert_eq!(ask(&world, &store, &syncer, BATCHES).await.len(), BATCHES);
    });
}
