//! Old versions under traffic that an attacker chooses.

use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};

use super::*;

const WINDOW: u64 = 120;

fn random(seed: u64, number: u64) -> u64 {
    let Key(bytes) = Key::of(&(seed << 32 | number).to_le_bytes());
    u64::from_le_bytes(*bytes.first_chunk().unwrap())
}

/// The changes of a block, all to keys among `accounts`.
fn block(accounts: &[Leaf], count: u64, height: u64) -> Vec<Leaf> {
    let pick = |n| accounts[random(height, n) as usize % accounts.len()].key;
    (0..count).map(|n| Leaf { key: pick(n), ..leaf(0, height) }).collect()
}

fn keys(leaves: &[Leaf]) -> Vec<Key> {
    leaves.iter().map(|leaf| leaf.key).collect()
}

/// The accounts whose keys begin with so many zero bits.
fn crowd(all: &[Leaf], bits: usize) -> &[Leaf] {
    let position = Position::of(&Key([0; 32]), bits);
    &all[..all.partition_point(|leaf| position.covers(&leaf.key))]
}

fn finalize(store: &Store, prover: &Version, changes: &[Leaf]) {
    let update = prover.prove(&keys(changes)).unwrap().update(changes).unwrap();
    store.finalize(&store.stage(&store.head().unwrap(), update).unwrap()).unwrap();
}

/// More blocks than a branch's one-byte stamp can count, in a range of over 14 levels.
#[test]
fn every_kept_version_of_a_deep_range_reads_as_it_did_when_it_was_the_head() {
    let store =
        Store::open_on(MemoryDisk::new(), Config { retain: 300, ..Config::default() }).unwrap();
    let (mut all, mut seen) = (genesis(5000), Vec::new());
    store.load(all.clone()).unwrap();
    // These keys are new, and share two bytes, so the cells there divide as the blocks go by.
    all.extend((5000..7000).map(|account| leaf(account, 0)));
    all[5000..].iter_mut().for_each(|leaf| leaf.key.0[..2].fill(0));
    for height in 1..=400 {
        finalize(&store, &store.head().unwrap(), &block(&all, height % 13, height));
        let sample = keys(&block(&all, 20, 1000 + height));
        seen.push((store.head().unwrap().prove(&sample).unwrap(), sample));
    }
    for (height, (proof, sample)) in (1..).zip(seen).skip(99) {
        assert_eq!(store.version_at(height).unwrap().prove(&sample).unwrap(), proof);
        let on_path = |depth| Position::of(&sample[0], depth);
        for node in (0..24).filter_map(|depth| Some((on_path(depth), proof.node(on_path(depth))?)))
        {
            let id = NodeId { position: node.0, hash: node.1.hash() };
            let found = store.node(id, Limit::Levels(1)).unwrap();
            assert!(id.hash == Hash::EMPTY || found.is_some_and(|found| found.id() == id));
        }
    }
}

fn cpu<T>(work: impl FnOnce() -> T) -> Duration {
    let now = || Duration::try_from(clock_gettime(ClockId::ProcessCPUTime)).unwrap();
    let began = now();
    work();
    now() - began
}

/// `cargo test --release -p kestrel-store --all-features dearest -- --ignored --nocapture`
#[test]
#[ignore = "prints the figures of journal/runs/attacks.md, and takes two minutes"]
fn the_dearest_requests() {
    println!(
        "accounts | shared bits | changes | commit | a node | head's paths | oldest paths | partial"
    );
    for (accounts, bits, count) in [
        (200_000, 0, 6000),
        (20_000_000, 0, 6000),
        (20_000_000, 7, 6000),
        (20_000_000, 7, 30_000),
        (20_000_000, 14, 6000),
    ] {
        let open = || Store::open_on(MemoryDisk::new(), Config::default()).unwrap();
        let (all, store, joiner) = (genesis(accounts), open(), open());
        joiner.jump(0, store.load(all.iter().copied()).unwrap().root()).unwrap();
        let (crowd, mut commit) = (crowd(&all, bits), Duration::ZERO);
        for height in 1..=WINDOW {
            let (head, changes) = (store.head().unwrap(), block(crowd, count, height));
            finalize(&joiner, &head, &changes);
            let update = head.prove(&keys(&changes)).unwrap().update(&changes).unwrap();
            let staged = store.stage(&head, update).unwrap();
            commit += cpu(|| store.finalize(&staged).unwrap()) / WINDOW as u32;
        }
        let at = |depth| Position::of(&crowd[0].key, depth);
        let unknown = |depth| NodeId { position: at(depth), hash: Hash([7; 32]) };
        let node = (0..28).map(|depth| cpu(|| store.node(unknown(depth), ALL).unwrap())).max();
        let paths = |height| {
            let (version, keys) = (store.version_at(height).unwrap(), keys(&block(crowd, 4096, 0)));
            cpu(|| version.prove(&keys).unwrap())
        };
        let subtree = |(height, depth)| {
            let version = joiner.version_at(height).unwrap();
            cpu(|| version.subtree(at(depth), Limit::Leaves(16_000)).unwrap())
        };
        let partial = [(WINDOW, 0), (WINDOW, 8), (WINDOW / 2, 0), (WINDOW / 2, 8)].map(subtree);
        println!(
            "{accounts} | {bits} | {count} | {commit:.1?} | {:.1?} | {:.1?} | {:.1?} | {:.1?}",
            node.unwrap(),
            paths(WINDOW),
            paths(0),
            partial.iter().max().unwrap()
        );
    }
}

#[test]
fn old_versions_give_way_to_the_bound_on_memory_and_come_back_when_changes_are_small() {
    let config = Config { retain: 86_400, memory_bytes: 8 << 20, ..Config::default() };
    let store = Store::open_on(MemoryDisk::new(), config).unwrap();
    let leaf = |number: u32, value: u8| {
        let mut key = [0; 32];
        key[..4].copy_from_slice(&(number << 16).to_be_bytes());
        let value = Value::new(&[value]).unwrap();
        Leaf { key: Key(key), value }
    };
    let mut head = store.load((0..1 << 16).map(|it| leaf(it, 0))).unwrap();
    let mut kept_after = |values: std::ops::Range<u8>, step: usize| {
        for value in values {
            let changes = Vec::from_iter((0..1 << 16).step_by(step).map(|it| leaf(it, value)));
            let paths = head.prove(&Vec::from_iter(changes.iter().map(|it| it.key))).unwrap();
            head = store.stage(&head, paths.update(&changes).unwrap()).unwrap();
            store.finalize(&head).unwrap();
        }
        (0..head.height()).filter(|it| store.version_at(*it).is_some()).count()
    };
    assert_eq!(kept_after(1..41, 16), 16);
    assert!(kept_after(41..241, 1 << 16) >= 200);
}
