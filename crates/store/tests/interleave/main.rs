//! Runs blocks, jumps and imports *inside* the disk calls of merges, syncs and imports, and cuts the
//! power at any call. What is recovered must equal, node for node, a state that the store once had.
//!
//! The test is on one thread, so on one core a seed replays a race. `STORE_SEEDS=100..200` runs other seeds.

#![allow(clippy::unwrap_used)]

mod bad_sector;
mod collisions;
mod disk;
mod saved;
mod world;

use std::cell::Cell;
use std::ops::Range;
use std::rc::Rc;

use disk::{BadSectors, HOOK, HookedDisk};
use kestrel_store::{MemoryDisk, Piece, Store};
use kestrel_trie::{Fragment, Key, Leaf, NodeId, Position};
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use world::{ALL, Block, Inside, Lag, World, config, value};

fn run(seed: u64, rot: bool, lag: Option<Lag>) -> [u64; 5] {
    let mut rng = ChaCha8Rng::seed_from_u64(seed);
    let (mut keys, crowd): (Vec<Key>, f64) = (vec![], *[0.0, 0.1, 0.7].choose(&mut rng).unwrap());
    for _ in 0..*[200, 1500, 4000].choose(&mut rng).unwrap() {
        let mut k = Key(rng.random());
        if let Some(o) = keys.choose(&mut rng).filter(|_| rng.random_bool(crowd)) {
            let n = *[1, 1, 1, 2, 2, 3, 5].choose(&mut rng).unwrap();
            k.0[..n].copy_from_slice(&o.0[..n])
        }
        keys.push(k);
    }
    let grown = keys.len() / *[1, 2, 100].choose(&mut rng).unwrap();
    let mut leaves: Vec<_> =
        keys[..grown].iter().map(|k| Leaf { key: *k, value: value(&mut rng) }).collect();
    leaves.sort_by_key(|l| l.key);
    let (c, disk) = (config(&mut rng), HookedDisk(MemoryDisk::new(), BadSectors::default()));
    let full = Fragment::from_leaves(Position::ROOT, &leaves).unwrap();
    let store = Store::open_on(disk.clone(), c).unwrap();
    if rng.random() {
        store.load(leaves).unwrap();
    } else {
        store.jump(0, full.hash()).unwrap();
        store.flush().unwrap();
    }
    let world = Rc::new(World {
        jump_chance: *[0.0, 0.2, 1.0].choose(&mut rng).unwrap(),
        full_disk: (rng.random::<bool>() && lag.is_none()) || lag == Some(Lag::FullDisk),
        rng: rng.into(),
        keys,
        grown: grown.into(),
        chain: vec![Rc::new(Block { full, changes: vec![] })].into(),
        config: c.into(),
        disk: disk.into(),
        store: store.into(),
        rot,
        must_lag: lag.is_some().into(),
        has_logged: true.into(),
        inside: Inside::Nothing.into(),
        busy: Default::default(),
        seen: Default::default(),
        durable: 0.into(),
        image: None.into(),
        pins: Default::default(),
        backups: Default::default(),
        counts: Default::default(),
        by_height: Default::default(),
    });
    world.note(true);
    let me = world.clone();
    HOOK.set(Some(Rc::new(move |op, name| me.on_disk(op, name))));
    if let Some(lag) = lag {
        let lags = (0..200).any(|_| {
            world.act();
            !world.must_lag.get()
        });
        assert!(lags, "merging never fell behind");
        match lag {
            Lag::PowerCut => world.restart(),
            Lag::FullDisk => drop(world.image.take()),
        }
    }
    let highest = world.store().head().unwrap().height() + 250;
    for _ in 0..150 {
        if rot && world.chance(0.02) {
            let disk = world.disk.borrow().clone();
            disk.0.flip_bit(world.draw(|rng| rng.random()))
        }
        if world.store().head().unwrap().height() > highest {
            break;
        }
        world.act();
        if world.image.borrow().is_some() && world.chance(0.5) {
            world.image.take();
        }
        if world.image.borrow().is_some() || world.chance(0.02) {
            world.restart()
        }
    }
    HOOK.take();
    world.pins.borrow_mut().clear();
    // With faults over: the fill ends, maintenance ends, garbage goes, and a restart finds nothing wrong.
    let store = world.store();
    let tip = world.chain.borrow().len() as u64;
    let truth = world.block_at(tip);
    store.jump(tip, truth.full.hash()).unwrap();
    let calm =
        || assert!((0..20_000).any(|_| !store.maintain().unwrap()), "maintenance never ends");
    for round in 0.. {
        assert!(round < 6, "the fill never ends");
        store.check().unwrap();
        calm();
        if store.is_complete() {
            break;
        }
        store.import(&[&truth.full]).unwrap();
    }
    for _ in 0..=world.config.get().retain + 1 {
        let head = store.head().unwrap();
        store
            .finalize(&store.stage(&head, head.prove(&[]).unwrap().update(&[]).unwrap()).unwrap())
            .unwrap();
        calm();
    }
    let id = NodeId::root(truth.full.hash());
    if let Some(bytes) = store.head().unwrap().export(id, usize::MAX).unwrap() {
        kestrel_store::verify_export(&bytes, id, usize::MAX, usize::MAX).unwrap();
    } else {
        assert!(truth.full.leaves().is_empty(), "it never exports again")
    }
    let disk = HookedDisk(world.disk.borrow().0.after_power_loss(1), world.disk.borrow().1.clone());
    let again = Store::open_on(disk, world.config.get()).unwrap();
    assert!(again.head().is_some(), "a restart after healing has no head");
    assert!(again.is_complete(), "a restart after healing is not complete");
    assert!(
        again.head().unwrap().subtree(Position::ROOT, ALL).unwrap().unwrap() == truth.full,
        "a restart after healing lacks cells"
    );
    let st = store.stats();
    // Each seal has a path to the root, which outweighs a file of a few bytes. None is garbage unless two overlap.
    let is_alone = |it: &Piece| store.pieces(it.position()).len() == 1;
    let are_needed = world.config.get().file_bytes < 1 << 10
        && store.pieces(Position::ROOT).iter().all(is_alone);
    let counted = st.disk_bytes - if are_needed { st.seal_bytes } else { 0 };
    assert!(
        counted < 8 * st.head_bytes + 6 * world.config.get().file_bytes + 40_000,
        "garbage stays: {st:?} {:?}",
        world.config.get()
    );
    world.counts.each_ref().map(Cell::get)
}

fn seeds(usual: Range<u64>) -> Range<u64> {
    let Ok(seeds) = std::env::var("STORE_SEEDS") else { return usual };
    let (first, end) = seeds.split_once("..").expect("STORE_SEEDS is FIRST..END");
    first.parse().unwrap()..end.parse().unwrap()
}

fn many(rot: bool) {
    let seeds = seeds(0..8);
    let (mut total, mut failed) = ([0; 4], vec![]);
    for seed in seeds.clone() {
        match std::thread::Builder::new()
            .name(format!("seed {seed}"))
            .spawn(move || run(seed, rot, None))
            .unwrap()
            .join()
        {
            Ok(c) => (0..4).for_each(|i| total[i] += c[i]),
            Err(_) => failed.push(seed),
        }
    }
    println!(
        "{seeds:?}: [interleavings, power cuts, kills, old versions compared] {total:?}, failed {failed:?}"
    );
    assert!(failed.is_empty());
}

#[test]
fn every_interleaving_recovers_a_state_that_the_store_once_had() {
    many(false)
}

/// In these, so many blocks run inside one call of `maintain` that the edits pass their budget.
/// That is forced, and the seeds only choose a state with enough cells to hold so many edits.
#[test]
fn interleavings_in_which_merging_falls_behind_recover_too() {
    std::thread::scope(|scope| {
        for seed in [424_000_145, 424_000_188] {
            scope.spawn(move || {
                for lag in [Lag::PowerCut, Lag::FullDisk] {
                    let counts @ [interleavings, power_cuts, .., behind] =
                        run(seed, false, Some(lag));
                    println!("{seed}: {counts:?}");
                    assert!(interleavings > 0 && power_cuts > 0 && behind >= 100);
                }
            });
        }
    });
}

#[test]
fn on_a_ruined_disk_nothing_is_wrong_and_the_store_heals() {
    many(true)
}

#[test]
fn a_store_with_hundreds_of_tiny_pieces_keeps_no_garbage() {
    for seed in [7112, 7161] {
        run(seed, true, None);
    }
}
