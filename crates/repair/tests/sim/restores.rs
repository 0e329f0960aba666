//! Restores from sound pieces, whose heights come in any order of the keys.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::Arc;

use kestrel_ledger::{Account, Fees};
use kestrel_repair::{Config, Losses, roll_alone, salvage};
use kestrel_store::{Disk, MemoryDisk, Store, pieces_in};
use kestrel_sync::Threads;
use kestrel_trie::{Leaf, Lookup, Position};
use rand::RngExt;

use crate::archive::NodeBlocks;
use crate::cases::FOUR;
use crate::run::simulate;
use crate::world::{Setup, World};

const TIP: u64 = 16;

/// A disk for each height. Each range that has a seal at the tip keeps only that of one drawn height.
fn scatter(world: &World, all: RangeInclusive<u64>) -> Vec<Arc<MemoryDisk>> {
    let range = |name: &str| Vec::from_iter(name.split('-').skip(1).take(2)).join("-");
    let seals =
        |disk: &MemoryDisk| disk.list().unwrap().into_iter().filter(|it| it.ends_with(".seal"));
    let disks = Vec::from_iter(all.clone().map(|height| {
        let (disk, state) = (MemoryDisk::new(), world.ledger.lock().state(height));
        let store = Store::open_on(disk.clone(), world.setup.store).unwrap();
        store.load_at(height, state.leaves().iter().copied()).unwrap();
        disk.synced_copy()
    }));
    assert!(seals(&disks[0]).count() >= 8);
    let mut ranges = Vec::from_iter(seals(disks.last().unwrap()).map(|name| range(&name)));
    ranges.sort_by_key(|range| range.split_once('-').unwrap().1.to_owned());
    let mut rng = world.rng.lock();
    let mut heights = Vec::from_iter(ranges.iter().map(|_| rng.random_range(all.clone())));
    // A store renews its pieces in laps, so their heights mostly rise with the keys and fall once.
    if rng.random_bool(0.75) {
        heights.sort_unstable();
        heights.rotate_left(rng.random_range(0..ranges.len()));
    }
    for (wanted, kept) in ranges.into_iter().zip(heights) {
        // The oldest stays whole, since ranges split as the state grows.
        for (_, disk) in
            all.clone().zip(&disks).filter(|(height, _)| ![*all.start(), kept].contains(height))
        {
            for name in seals(disk).filter(|name| range(name) == wanted) {
                disk.rename(&name, &format!("{name}.lost")).unwrap();
            }
        }
    }
    disks.into_iter().rev().map(Arc::new).collect()
}

fn grown(seed: u64) -> Arc<World> {
    grown_with([0, u64::MAX][seed as usize % 2], u64::MAX, seed)
}

fn grown_with(switch_at: u64, trailers_from: u64, seed: u64) -> Arc<World> {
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
        trailers_from,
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
    world
}

fn config(world: &World, disks: Vec<Arc<MemoryDisk>>) -> Config {
    Config {
        fees: world.setup.fees,
        // The state must be many chunks, or the first has the oldest piece already.
        memory_bytes: 256 << 10,
        threads: Threads::Inline,
        backups: Arc::new(move || {
            disks.iter().flat_map(|it| pieces_in(it.clone())).flatten().collect()
        }),
        ..Default::default()
    }
}

#[test]
fn pieces_of_any_heights_in_any_order_roll_to_the_executed_state() {
    for seed in 0..36 {
        simulate(async {
            let world =
                if seed < 24 { grown(seed) } else { grown_with(seed % 2 * 3, seed - 21, seed) };
            let (disks, root) = (scatter(&world, 0..=TIP), world.ledger.lock().root(TIP));
            let config = config(&world, disks);
            let store = Store::open_on(MemoryDisk::new(), world.setup.store).unwrap();
            let blocks = NodeBlocks { world, node: 0 };
            let missing = roll_alone(store.clone(), root, blocks, config, |_| ()).await.unwrap();
            assert!(missing.is_empty() && store.is_complete(), "seed {seed}: {missing:?}");
            assert_eq!(store.head().unwrap().root(), root);
        });
    }
}

#[test]
fn a_chain_with_trailers_rolls_in_one_sweep_and_needs_no_handover() {
    simulate(async {
        let world = grown_with(0, 0, 2);
        world.machine(0).archive.lacks_handovers = true;
        let config = Config { memory_bytes: 64 << 20, ..config(&world, scatter(&world, 2..=2)) };
        let store = Store::open_on(MemoryDisk::new(), world.setup.store).unwrap();
        let (root, blocks) =
            (world.ledger.lock().root(TIP), NodeBlocks { world: world.clone(), node: 0 });
        let missing = roll_alone(store.clone(), root, blocks, config, |_| ()).await.unwrap();
        assert!(missing.is_empty() && store.is_complete(), "{missing:?}");
        assert_eq!(world.counts.lock().read_blocks, TIP - 2);
    });
}

/// Damages the middle of every third range, at all heights.
fn spoil(disks: &[Arc<MemoryDisk>]) {
    for disk in disks {
        let mut runs = disk.list().unwrap();
        runs.retain(|name| name.ends_with(".run"));
        runs.sort_by_key(|name| name.split('-').nth(2).map(str::to_owned));
        for name in runs.iter().step_by(3) {
            let size = disk.open(name).unwrap().size().unwrap();
            disk.set_bad_sectors(name, size / 3..size / 3 + 1);
        }
    }
}

#[test]
fn a_salvage_differs_from_the_executed_state_by_exactly_what_it_names() {
    let (mut with_lost_keys, mut with_spared_fees) = (0, 0);
    for seed in 0..24 {
        simulate(async {
            let (world, is_damaged) = (grown(seed), seed % 8 < 6);
            let disks = scatter(&world, 0..=TIP);
            if is_damaged {
                spoil(&disks);
            }
            let losses = assert_salvaged(&world, disks).await;
            with_lost_keys += usize::from(!losses.keys.is_empty());
            with_spared_fees += usize::from(!losses.fees.is_empty());
            assert!(is_damaged || losses.keys.is_empty(), "seed {seed}");
            assert!(is_damaged || world.setup.switch_at > 0 || losses == Losses::default());
        });
    }
    assert!(with_lost_keys >= 12 && with_spared_fees >= 6, "{with_lost_keys} {with_spared_fees}");
}

/// Every other account of a line held just the fee before it was paid, and then made the next, which may be lost.
#[test]
fn a_salvage_charges_no_fee_that_rests_on_a_lost_account() {
    for seed in 0..8 {
        simulate(async {
            let store = kestrel_store::Config { file_bytes: 2 << 10, ..FOUR.store };
            let world = Arc::new(World::new(Setup { seed, nodes: 1, store, switch_at: 0, ..FOUR }));
            world.ledger.lock().grow_lines(500, Position::ROOT);
            (1..=2).for_each(|height| world.machine(0).archive.add(height));
            world.machine(0).archive.headers.insert(0);
            world.machine(0).archive.sync();
            let disks = scatter(&world, 1..=2);
            spoil(&disks);
            assert_salvaged(&world, disks).await;
        });
    }
}

#[test]
fn a_salvage_uses_no_piece_from_below_a_rotten_block() {
    simulate(async {
        let world = grown(0);
        let disks = scatter(&world, 0..=TIP);
        world.machine(0).archive.blocks.remove(&8);
        let losses = assert_salvaged(&world, disks).await;
        assert!(losses.block == Some(8) && !losses.keys.is_empty(), "{losses:?}");
    });
}

pub async fn assert_salvaged(world: &Arc<World>, disks: Vec<Arc<MemoryDisk>>) -> Losses {
    let store = Store::open_on(MemoryDisk::new(), world.setup.store).unwrap();
    let (blocks, config) = (NodeBlocks { world: world.clone(), node: 0 }, config(world, disks));
    let collect = |leaves: &mut dyn Iterator<Item = Leaf>| Vec::from_iter(leaves);
    let (leaves, losses) = salvage(store, blocks, config, |_| (), collect).await.unwrap().unwrap();
    assert!(leaves == expected(world, &losses), "seed {}: {losses:?}", world.setup.seed);
    losses
}

/// The true state without the lost keys, in which each spared fee that was paid is given back.
fn expected(world: &World, losses: &Losses) -> Vec<Leaf> {
    let (ledger, mut refunds) = (world.ledger.lock(), BTreeMap::<_, u64>::new());
    for fee in &losses.fees {
        let block = ledger.block(fee.height);
        let (earlier, transfer) =
            (&block.records()[..fee.index as usize], &block.records()[fee.index as usize]);
        let is_first = earlier.iter().all(|it| it.to != transfer.to);
        let has_paid = is_first && ledger.get(&transfer.to.key(), fee.height - 1) == Lookup::Absent;
        assert_eq!(fee.sender, transfer.from);
        *refunds.entry(fee.sender.key()).or_default() +=
            world.setup.fees.account * u64::from(has_paid);
    }
    let mut leaves = ledger.state(ledger.tip()).leaves().to_vec();
    leaves.retain(|leaf| !losses.keys.iter().any(|lost| lost.covers(&leaf.key)));
    assert!(leaves.len() > world.setup.accounts / 4);
    for leaf in &mut leaves {
        let account = Account::from_value(&leaf.value).unwrap();
        let balance = account.balance + refunds.get(&leaf.key).unwrap_or(&0);
        leaf.value = Account { balance, ..account }.to_value();
    }
    leaves
}
