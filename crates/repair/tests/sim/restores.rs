//! Restores from sound pieces, whose heights come in any order of the keys.

use std::sync::Arc;

use kestrel_ledger::Fees;
use kestrel_repair::{Config, roll_alone};
use kestrel_store::{Disk, MemoryDisk, Store, pieces_in};
use kestrel_sync::Threads;
use rand::RngExt;

use crate::archive::NodeBlocks;
use crate::cases::FOUR;
use crate::run::simulate;
use crate::world::{Setup, World};

const TIP: u64 = 16;

/// A disk for each height. Each range that has a seal at the tip keeps only that of one drawn height.
fn scatter(world: &World) -> Vec<Arc<dyn Disk>> {
    let range = |name: &str| Vec::from_iter(name.split('-').skip(1).take(2)).join("-");
    let seals =
        |disk: &MemoryDisk| disk.list().unwrap().into_iter().filter(|it| it.ends_with(".seal"));
    let disks = Vec::from_iter((0..=TIP).map(|height| {
        let (disk, state) = (MemoryDisk::new(), world.ledger.lock().state(height));
        let store = Store::open_on(disk.clone(), world.setup.store).unwrap();
        store.load_at(height, state.leaves().iter().copied()).unwrap();
        disk.synced_copy()
    }));
    assert!(seals(&disks[0]).count() >= 8);
    let mut ranges = Vec::from_iter(seals(&disks[TIP as usize]).map(|name| range(&name)));
    ranges.sort_by_key(|range| range.split_once('-').unwrap().1.to_owned());
    let mut rng = world.rng.lock();
    let mut heights = Vec::from_iter(ranges.iter().map(|_| rng.random_range(0..=TIP)));
    // A store renews its pieces in laps, so their heights mostly rise with the keys and fall once.
    if rng.random_bool(0.75) {
        heights.sort_unstable();
        heights.rotate_left(rng.random_range(0..ranges.len()));
    }
    for (wanted, kept) in ranges.into_iter().zip(heights) {
        // Genesis stays whole, since ranges split as the state grows.
        for (_, disk) in (0..).zip(&disks).filter(|(height, _)| ![0, kept].contains(height)) {
            for name in seals(disk).filter(|name| range(name) == wanted) {
                disk.rename(&name, &format!("{name}.lost")).unwrap();
            }
        }
    }
    disks.into_iter().rev().map(|disk| Arc::new(disk) as Arc<dyn Disk>).collect()
}

#[test]
fn pieces_of_any_heights_in_any_order_roll_to_the_executed_state() {
    for seed in 0..24 {
        simulate(async {
            let switch_at = [0, u64::MAX][seed as usize % 2];
            // With so high a fee, many accounts hold less than it until a later payment.
            let fees = Fees { transfer: 3, account: 30_000 };
            let store = kestrel_store::Config { file_bytes: 2 << 10, ..FOUR.store };
            let world = Arc::new(World::new(Setup {
                seed,
                nodes: 1,
                accounts: 1200 + 200 * (seed as usize % 7),
                fees,
                store,
                switch_at,
                ..FOUR
            }));
            for height in 1..=TIP {
                if seed % 3 == 2 {
                    world.ledger.lock().grow(400);
                } else {
                    world.ledger.lock().grow_cohorts();
                }
                world.machine(0).archive.add(height);
            }
            world.machine(0).archive.headers.insert(0);
            world.machine(0).archive.sync();
            let (disks, root) = (scatter(&world), world.ledger.lock().root(TIP));
            let config = Config {
                fees: world.setup.fees,
                // The state must be many chunks, or the first has the oldest piece already.
                memory_bytes: 256 << 10,
                threads: Threads::Inline,
                backups: Arc::new(move || {
                    disks.iter().flat_map(|it| pieces_in(it.clone())).flatten().collect()
                }),
                ..Default::default()
            };
            let store = Store::open_on(MemoryDisk::new(), world.setup.store).unwrap();
            let blocks = NodeBlocks { world, node: 0 };
            let missing = roll_alone(store.clone(), root, blocks, config, |_| ()).await.unwrap();
            assert!(missing.is_empty() && store.is_complete(), "seed {seed}: {missing:?}");
            assert_eq!(store.head().unwrap().root(), root);
        });
    }
}
