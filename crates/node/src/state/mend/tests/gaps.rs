//! Stores that have missed some changes of a hole and got later ones, by rot in the log or by jumps.

use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicI64, Ordering::Relaxed};

use kestrel_ledger::Address;
use kestrel_store::File;

use super::*;

/// Its cells are small, and its log is one file.
const ROOMY: Config =
    Config { retain: 3, memory_bytes: 1 << 32, page_cache_bytes: 0, file_bytes: 4 << 20 };
/// The state has so many accounts, so that each part of its crown has over a thousand.
const ALL: usize = 40_000;
const SENDERS: usize = 20;
/// What a node tries once its repair has stood still for five minutes.
const PATIENT: Scope = Scope { search: 300 * MEND_SEARCH_A_SECOND as usize, ..SEARCHING };

/// A store with a log of these blocks, and where each block's frame lies in it.
struct Logged {
    disk: MemoryDisk,
    store: Store,
    blocks: Vec<Vec<Transfer>>,
    ends: Vec<u64>,
}

fn address(index: usize) -> Address {
    if index < SENDERS {
        account_key(index).address()
    } else {
        Address(Key::of(&index.to_le_bytes()).0)
    }
}

fn pay(from: usize, to: usize, amount: u64, nonce: u64) -> Transfer {
    account_key(from).transfer(&ChainId([0; 32]), address(to), amount, nonce)
}

fn large_genesis(disk: MemoryDisk) -> Store {
    large_genesis_with(disk, ROOMY)
}

fn large_genesis_with(disk: MemoryDisk, config: Config) -> Store {
    let value = Account { balance: 1_000_000, nonce: 0 }.to_value();
    let mut leaves = Vec::from_iter((0..ALL).map(|it| Leaf { key: address(it).key(), value }));
    leaves.sort_by_key(|leaf| leaf.key);
    let store = Store::open_on(disk, config).unwrap();
    store.load(leaves).unwrap();
    store
}

fn opened(disk: MemoryDisk) -> Store {
    let store = Store::open_on(disk, ROOMY).unwrap();
    while store.maintain().unwrap() {}
    store
}

fn log(disk: &MemoryDisk) -> Arc<dyn File> {
    let name = disk.list().unwrap().into_iter().filter(|name| name.ends_with("log")).min();
    disk.open(&name.unwrap()).unwrap()
}

impl Logged {
    /// Empty blocks follow, which say that these were synced.
    fn new(mut blocks: Vec<Vec<Transfer>>) -> Self {
        let disk = MemoryDisk::new();
        let store = large_genesis(disk.clone());
        let mut ends = vec![log(&disk).size().unwrap()];
        blocks.extend(vec![Vec::new(); 30]);
        for block in &blocks {
            apply(&store, block);
            store.flush().unwrap();
            ends.push(log(&disk).size().unwrap());
        }
        Self { disk, store, blocks, ends }
    }

    /// A copy that has lost these bytes of its log, and has found the cells that this damaged.
    fn without(&self, lost: &[Range<u64>]) -> Store {
        opened(self.rotten(lost))
    }

    fn rotten(&self, lost: &[Range<u64>]) -> MemoryDisk {
        let disk = self.disk.after_power_loss(0);
        for Range { start, end } in lost {
            log(&disk).write(*start, &vec![0; (end - start) as usize]).unwrap();
        }
        disk
    }

    /// The bytes of the blocks with these numbers, from 0.
    fn frames(&self, blocks: Range<usize>) -> Range<u64> {
        self.ends[blocks.start]..self.ends[blocks.end]
    }

    fn assert_mended(&self, store: &Store) {
        self.assert_mended_within(store, PATIENT);
    }

    fn assert_mended_within(&self, store: &Store, scope: Scope) {
        assert!(has_remains(store), "a node would not try");
        let block = |height| self.blocks.get(height as usize - 1).cloned().unwrap_or_default();
        mend_with(store, scope, block);
        assert!(store.is_complete(), "the state is lost: {} is held", store.progress());
        let report = store.check().unwrap();
        assert_eq!((report.leaves, report.damaged_cells), (self.store.check().unwrap().leaves, 0));
    }
}

/// All senders but the first pay accounts from the `recipients`, of which those from `ALL` on are new.
fn busy_blocks(
    seed: u64,
    count: usize,
    size: usize,
    recipients: Range<usize>,
) -> Vec<Vec<Transfer>> {
    let (mut random, mut nonces) = (StdRng::seed_from_u64(seed), [0; SENDERS]);
    let mut transfer = || {
        let from = random.random_range(1..SENDERS);
        nonces[from] += 1;
        let (to, amount) = (random.random_range(recipients.clone()), random.random_range(1..100));
        pay(from, to, amount, nonces[from] - 1)
    };
    (0..count).map(|_| (0..size).map(|_| transfer()).collect()).collect()
}

/// Three blocks change one cell: two make an account each, and the last changes the first of those.
/// One disk has that account's key and the other its value, which names it by a prefix. The busy
/// blocks around them make the combinations of ages too many to try.
#[test]
fn an_account_that_no_disk_has_whole_does_not_cost_its_range() {
    let [cell, near] = [11, 14].map(|depth| Position::of(&address(ALL).key(), depth));
    let is_beside = |key: Key| cell.covers(&key) && !near.covers(&key);
    let beside = (ALL..).find(|index| is_beside(address(*index).key())).unwrap();
    let three = (0..).zip([ALL, beside, ALL]).map(|(nonce, to)| vec![pay(0, to, 5, nonce)]);
    let mut blocks = busy_blocks(0, 10, 100, 0..ALL);
    blocks.splice(5..5, three);
    let logged = Logged::new(blocks);
    for lost in [5..6, 7..8] {
        logged.assert_mended(&logged.without(&[logged.frames(lost)]));
    }
}

/// No other disk is needed, so it does not matter if all have lost the same.
#[test]
fn a_stretch_of_the_log_that_is_lost_is_worked_out_from_the_blocks() {
    for seed in 0..6 {
        let logged = Logged::new(busy_blocks(seed, 12, 200, ALL / 2..ALL + ALL / 10));
        let mut random = StdRng::seed_from_u64(seed);
        let start = random.random_range(logged.frames(0..9));
        let lost = start..start + random.random_range(30_000..60_000);
        logged.assert_mended(&logged.without(&[lost]));
    }
}

#[test]
fn two_lost_stretches_are_worked_out_too() {
    let logged = Logged::new(busy_blocks(1, 12, 40, ALL / 2..ALL + ALL / 10));
    logged.assert_mended(&logged.without(&[logged.frames(2..3), logged.frames(7..9)]));
}

#[test]
fn three_lost_stretches_in_one_range_are_worked_out_too() {
    let logged = Logged::new(busy_blocks(1, 7, 40, 0..ALL));
    let lost = [1..2, 3..4, 5..6].map(|blocks| logged.frames(blocks));
    logged.assert_mended(&logged.without(&lost));
}

/// They begin and end within frames, and are too many for any guess.
#[test]
fn six_lost_stretches_among_large_blocks_are_worked_out() {
    for seed in 0..3 {
        let logged = Logged::new(busy_blocks(seed, 18, 300, ALL / 2..ALL + ALL / 10));
        let mut random = StdRng::seed_from_u64(seed);
        let lost = Vec::from_iter((0..6).map(|number| {
            let start = random.random_range(logged.frames(3 * number..3 * number + 1));
            start..start + random.random_range(15_000..30_000)
        }));
        logged.assert_mended(&logged.without(&lost));
    }
}

/// Most payments make an account, so later frames repeat many of the leaves whose changes are lost.
#[test]
fn lost_stretches_among_many_new_accounts_are_worked_out() {
    let logged = Logged::new(busy_blocks(0, 12, 3000, 0..5 * ALL));
    let lost = [1..2, 6..7, 8..9].map(|blocks| logged.frames(blocks));
    logged.assert_mended_within(&logged.without(&lost), SEARCHING);
}

/// The second block pays only old accounts. The next divides every second cell, and changes only one of
/// its parts, so no account shows how old the others are.
fn with_divisions_of_old_accounts() -> Logged {
    with_new_among_paid(|key| key.0[0] < 16 && key.0[1] & 0b0111_0000 == 0, &[2400])
}

/// The second block pays all old accounts in a 16th of the keys, and each later one makes so many that are wanted.
fn with_new_among_paid(is_wanted: impl Fn(Key) -> bool, counts: &[usize]) -> Logged {
    let paid = (SENDERS..ALL).filter(|index| address(*index).key().0[0] < 16);
    let mut unused = (ALL..).filter(|index| is_wanted(address(*index).key()));
    let block = |from, to: Vec<usize>| {
        Vec::from_iter((0..).zip(to).map(|(nonce, to)| pay(from, to, 5, nonce)))
    };
    let making =
        (1..).zip(counts).map(|(from, it)| block(from, unused.by_ref().take(*it).collect()));
    Logged::new([Vec::new(), block(0, paid.collect())].into_iter().chain(making).collect())
}

#[test]
fn a_lost_stretch_is_worked_out_if_later_divisions_repeat_only_its_old_accounts() {
    let logged = with_divisions_of_old_accounts();
    logged.assert_mended_within(&logged.without(&[logged.frames(1..2)]), SEARCHING);
}

/// Has a store go on until it needs no damaged frame of this disk, and gives what a power cut then leaves.
fn merged(disk: MemoryDisk) -> MemoryDisk {
    let store = opened(disk.clone());
    store.check().unwrap();
    while store.maintain().unwrap() {}
    (0..30).for_each(|_| apply(&store, &[]));
    store.flush().unwrap();
    disk.after_power_loss(0)
}

/// The store that an earlier build would have left.
fn without_hints(disk: MemoryDisk) -> Store {
    let disk = merged(disk);
    let hints = [files(&disk, ".gap"), files(&disk, ".rewrites")].concat();
    hints.iter().for_each(|name| disk.remove(name).unwrap());
    opened(disk)
}

fn files(disk: &MemoryDisk, ending: &str) -> Vec<String> {
    disk.list().unwrap().into_iter().filter(|name| name.ends_with(ending)).collect()
}

#[test]
fn those_divisions_are_known_after_the_log_has_gone_on_and_the_power_is_cut() {
    let logged = with_divisions_of_old_accounts();
    let disk = merged(logged.rotten(&[logged.frames(1..2)]));
    let store = Store::open_on(disk.clone(), ROOMY).unwrap();
    assert!(!store.is_suspect(), "the log still has its gaps");
    logged.assert_mended_within(&store, SEARCHING);
    (0..2).for_each(|_| store.flush().unwrap());
    assert_eq!(files(&disk, ".rewrites"), [""; 0]);
}

/// The gap took the oldest changes of the log, so the next recovery begins after it although nothing is merged.
#[test]
fn a_gap_at_the_beginning_of_the_log_is_known_after_a_second_start() {
    let logged = Logged::new([vec![Vec::new()], busy_blocks(1, 7, 40, 0..ALL)].concat());
    let disk = logged.rotten(&[logged.frames(1..2), logged.frames(4..5)]);
    let open = || Store::open_on(disk.clone(), ROOMY).unwrap().gaps();
    let first = open();
    assert_eq!((first.len(), open()), (2, first));
}

/// The last new accounts find some cells with room for their own edits, but not for the leaves whose
/// places they take.
#[test]
fn a_lost_change_is_worked_out_although_a_full_cell_has_not_repeated_its_displaced_leaf() {
    let logged = with_new_among_paid(|key| key.0[0] < 16, &[1500, 1500]);
    logged.assert_mended_within(&logged.without(&[logged.frames(1..2)]), SEARCHING);
}

/// Its runs are much smaller than the parts of its crown, and it merges some of them after each block.
#[test]
fn lost_stretches_are_worked_out_although_a_range_was_merged_piece_by_piece_between_them() {
    let (config, blocks) =
        (Config { file_bytes: 8 << 10, ..ROOMY }, busy_blocks(0, 60, 40, 0..ALL));
    let disk = MemoryDisk::new();
    let store = large_genesis_with(disk.clone(), config);
    for block in &blocks {
        apply(&store, block);
        while store.maintain().unwrap() {}
    }
    store.flush().unwrap();
    let disk = disk.after_power_loss(0);
    let mut segments = files(&disk, ".log");
    segments.sort();
    for name in segments.iter().rev().skip(2).step_by(3).take(3) {
        disk.remove(name).unwrap();
    }
    let store = Store::open_on(disk, config).unwrap();
    while store.maintain().unwrap() {}
    assert!(store.gaps().len() >= 3 && has_remains(&store));
    mend_with(&store, SEARCHING, |height| blocks[height as usize - 1].clone());
    assert!(store.is_complete(), "the state is lost: {} is held", store.progress());
}

/// The list is that of another store, so it names cells that do lack their changes.
#[test]
fn a_wrong_list_of_rewrites_costs_no_range() {
    let other = with_divisions_of_old_accounts();
    let other = merged(other.rotten(&[other.frames(1..2)]));
    let name = &files(&other, ".rewrites")[0];
    let mut bytes = vec![0; other.open(name).unwrap().size().unwrap() as usize];
    assert!(other.open(name).unwrap().read(0, &mut bytes).unwrap());

    let logged = Logged::new(busy_blocks(0, 7, 1000, 0..ALL));
    let disk = logged.rotten(&[1..2, 3..4, 5..6].map(|blocks| logged.frames(blocks)));
    disk.create(name).unwrap().write(0, &bytes).unwrap();
    logged.assert_mended_within(&opened(disk), SEARCHING);
}

/// The store merges all of its log, and has then gone on for too many blocks to look back over them all.
#[test]
fn the_gaps_of_a_log_are_known_after_it_is_merged_and_the_power_is_cut() {
    let logged = Logged::new(busy_blocks(1, 7, 40, 0..ALL));
    let disk = logged.rotten(&[1..2, 3..4, 5..6].map(|blocks| logged.frames(blocks)));
    let store = opened(disk.clone());
    assert!(!store.check().unwrap().damaged_files.is_empty());
    while store.maintain().unwrap() {}
    (0..MEND_BLOCKS).for_each(|_| apply(&store, &[]));
    store.flush().unwrap();

    let disk = disk.after_power_loss(0);
    let store = Store::open_on(disk.clone(), ROOMY).unwrap();
    assert!(!store.is_suspect(), "the log still has its gaps");
    logged.assert_mended(&store);
    (0..2).for_each(|_| store.flush().unwrap());
    assert_eq!((store.gaps(), opened(disk).gaps()), (vec![], vec![]));
}

/// An earlier build would have left no such files.
#[test]
fn three_lost_stretches_that_no_noted_gaps_describe_are_worked_out() {
    let logged = Logged::new(busy_blocks(1, 7, 40, 0..ALL));
    let disk = logged.rotten(&[1..2, 3..4, 5..6].map(|blocks| logged.frames(blocks)));
    let store = opened(disk.clone());
    store.check().unwrap();
    while store.maintain().unwrap() {}
    (0..30).for_each(|_| apply(&store, &[]));
    store.flush().unwrap();
    drop(store);
    for name in disk.list().unwrap().iter().filter(|name| name.ends_with(".gap")) {
        disk.remove(name).unwrap();
    }
    logged.assert_mended(&opened(disk));
}

/// A store that has jumped over three blocks, which changed about 140 accounts, and remembers so many.
fn assert_mended_within(entries: usize) {
    let blocks = busy_blocks(0, 3, 40, 0..ALL);
    let (peer, store) = (large_genesis(MemoryDisk::new()), large_genesis(MemoryDisk::new()));
    blocks.iter().for_each(|block| apply(&peer, block));
    store.jump(3, peer.head().unwrap().root()).unwrap();
    mend_with(&store, Scope { entries, ..NARROWING }, |height| blocks[height as usize - 1].clone());
    assert!(store.is_complete(), "the state is lost");
    assert_eq!(store.check().unwrap().leaves, ALL as u64);
}

#[test]
fn a_hole_whose_changed_hashes_do_not_fit_in_memory_is_worked_out() {
    assert_mended_within(150);
}

#[test]
fn a_hole_whose_changed_accounts_do_not_fit_in_memory_is_worked_out() {
    assert_mended_within(50);
}

/// Its stale accounts are from before one of the first three blocks. The payees are inside and outside of it.
#[test]
fn the_fees_for_new_accounts_are_worked_out_in_a_hole_that_does_not_fit_in_memory() {
    let halves = [in_parts(0..32), in_parts(0..64)];
    for seed in 0..12 {
        let (blocks, peer, store) = (tangled_blocks(seed, 6), at_genesis(), at_genesis());
        blocks.iter().for_each(|block| apply(&peer, block));
        blocks[..seed as usize % 3].iter().for_each(|block| apply(&store, block));
        store.jump(6, peer.head().unwrap().root()).unwrap();
        store.import(&[without(&peer, &halves[usize::from(seed % 4 == 0)])]).unwrap();
        let scope = Scope { entries: 8, ..NARROWING };
        mend_with(&store, scope, |height| blocks[height as usize - 1].clone());
        assert!(store.is_complete(), "the state is lost with the seed {seed}");
        assert_eq!(store.check().unwrap().leaves, peer.check().unwrap().leaves);
    }
}

/// Accounts cost a fee, so the search counts the changes of all ranges. Those of each hole alone fit.
#[test]
fn lost_stretches_are_worked_out_although_the_changes_of_all_ranges_do_not_fit_in_memory() {
    let logged = Logged::new(busy_blocks(0, 12, 300, ALL / 2..ALL + ALL / 10));
    let store = logged.without(&[logged.frames(1..2), logged.frames(5..7)]);
    logged.assert_mended_within(&store, Scope { entries: 600, ..NARROWING });
}

#[test]
fn lost_stretches_are_worked_out_although_the_changes_of_one_range_do_not_fit_in_memory() {
    let logged = Logged::new(busy_blocks(0, 12, 300, ALL / 2..ALL + ALL / 10));
    let store = logged.without(&[logged.frames(1..2), logged.frames(5..7)]);
    logged.assert_mended_within(&store, Scope { entries: 100, ..NARROWING });
}

/// Neither files nor guesses give these, but the new accounts and the senders show where they lie.
#[test]
fn six_lost_stretches_among_large_blocks_are_worked_out_without_noted_gaps() {
    let logged = Logged::new(busy_blocks(0, 13, 600, ALL / 2..ALL + ALL / 2));
    let lost = Vec::from_iter((0..6).map(|it| logged.frames(2 * it + 1..2 * it + 2)));
    logged.assert_mended_within(&without_hints(logged.rotten(&lost)), SEARCHING);
}

/// A known issue: see `journal/bug-missed-changes.md`. Only old accounts are paid, and the few senders all
/// pay again later, so no account shows a gap.
#[test]
#[should_panic(expected = "the state is lost")]
fn lost_stretches_that_neither_files_nor_accounts_show_are_worked_out() {
    let logged = Logged::new(busy_blocks(0, 13, 600, 0..ALL));
    let lost = Vec::from_iter((0..6).map(|it| logged.frames(2 * it + 1..2 * it + 2)));
    logged.assert_mended_within(&without_hints(logged.rotten(&lost)), NARROWING);
}

/// A store that has executed a block of so many transfers between two jumps, and has room for 200 changes.
fn assert_mended_after_two_jumps(transfers: usize) {
    let mut blocks = busy_blocks(0, 4, 100, 0..ALL);
    let payments = (0..transfers).map(|it| pay(0, SENDERS + it, 5, it as u64));
    blocks.insert(2, payments.collect());
    let (peer, store) = (large_genesis(MemoryDisk::new()), large_genesis(MemoryDisk::new()));
    blocks[..2].iter().for_each(|block| apply(&peer, block));
    store.jump(2, peer.head().unwrap().root()).unwrap();
    store.import(&[peer.head().unwrap().prove(&keys(&blocks[2])).unwrap()]).unwrap();
    apply(&store, &blocks[2]);
    blocks[2..].iter().for_each(|block| apply(&peer, block));
    store.jump(5, peer.head().unwrap().root()).unwrap();
    mend_with(&store, Scope { entries: 200, ..NARROWING }, |height| {
        blocks[height as usize - 1].clone()
    });
    assert!(store.is_complete(), "the state is lost");
}

#[test]
fn a_hole_of_two_jumps_whose_changes_do_not_fit_in_memory_is_worked_out() {
    assert_mended_after_two_jumps(100);
}

/// One path leaves inner holes of up to half the state.
#[test]
fn so_is_one_whose_inner_holes_do_not_fit_either() {
    assert_mended_after_two_jumps(1);
}

/// It executes one payment between each two jumps, so its large inner holes have others within them.
fn after_three_jumps() -> (Store, Vec<Vec<Transfer>>) {
    let mut blocks = busy_blocks(0, 6, 60, ALL / 2..ALL + ALL / 10);
    blocks.insert(2, vec![pay(0, SENDERS, 5, 0)]);
    blocks.insert(5, vec![pay(0, SENDERS + 1, 5, 1)]);
    let (peer, store) = (large_genesis(MemoryDisk::new()), large_genesis(MemoryDisk::new()));
    for (height, block) in (0..).zip(&blocks) {
        if block.len() == 1 {
            store.jump(height, peer.head().unwrap().root()).unwrap();
            store.import(&[peer.head().unwrap().prove(&keys(block)).unwrap()]).unwrap();
            apply(&store, block);
        }
        apply(&peer, block);
    }
    store.jump(8, peer.head().unwrap().root()).unwrap();
    (store, blocks)
}

#[test]
fn large_inner_holes_of_three_jumps_are_worked_out() {
    for entries in [30, 60, 120] {
        let (store, blocks) = after_three_jumps();
        mend_with(&store, Scope { entries, ..NARROWING }, |it| blocks[it as usize - 1].clone());
        assert!(store.is_complete(), "the state is lost with room for {entries} changes");
        assert_eq!(store.check().unwrap().damaged_cells, 0);
    }
}

/// The inner holes come out right, but the last block is not the chain's.
#[test]
fn large_inner_holes_store_nothing_that_the_outer_hash_does_not_bear_out() {
    let (store, mut blocks) = after_three_jumps();
    blocks[7][0].amount += 1;
    let scope = Scope { entries: 60, search: 1000, ..USUAL };
    let mended = mend_with(&store, scope, |height| blocks[height as usize - 1].clone());
    assert_eq!((mended.holes, store.progress()), (0, 0.0));
}

/// A store that has had this `rot`, and has then skipped the last two blocks.
fn after_rot_and_a_jump(seed: u64, rot: impl Fn(&Logged) -> Store) -> (Logged, Store) {
    let mut blocks = busy_blocks(seed, 8, 300, ALL / 2..ALL + ALL / 10);
    let skipped = blocks.split_off(6);
    let mut logged = Logged::new(blocks);
    let store = rot(&logged);
    logged.blocks.resize(store.head().unwrap().height() as usize, Vec::new());
    skipped.iter().for_each(|block| apply(&logged.store, block));
    logged.blocks.extend(skipped);
    store.jump(logged.blocks.len() as u64, logged.store.head().unwrap().root()).unwrap();
    (logged, store)
}

#[test]
fn large_inner_holes_that_rot_left_before_a_jump_are_worked_out() {
    let (logged, store) = after_rot_and_a_jump(0, |logged| opened(with_two_gaps(logged)));
    logged.assert_mended_within(&store, Scope { entries: 100, ..NARROWING });
}

/// A guess that ends after the jump gives the hash of one damaged cell, which lacks a later lost change too.
#[test]
fn a_damaged_cell_is_not_taken_to_be_as_new_as_the_guess_that_gave_its_hash() {
    let (logged, store) = after_rot_and_a_jump(1, |logged| opened(with_two_gaps(logged)));
    logged.assert_mended_within(&store, Scope { entries: 100, search: 12_000, ..USUAL });
}

/// A store that has rotted, and has jumped before and after each block of so many `payments`, which it has executed.
fn after_rot_and_jumps(seed: u64, payments: &[usize]) -> (Logged, Store) {
    after_rot_of(seed, 0, payments, |logged| opened(with_two_gaps(logged)))
}

fn with_two_gaps(logged: &Logged) -> MemoryDisk {
    logged.rotten(&[logged.frames(1..2), logged.frames(3..5)])
}

/// The same for any `rot`. Before the first jump come so many `quiet` blocks, whose only sender pays again later.
fn after_rot_of(
    seed: u64,
    quiet: usize,
    payments: &[usize],
    rot: impl Fn(&Logged) -> Store,
) -> (Logged, Store) {
    let mut blocks = busy_blocks(seed, 7 + payments.len(), 60, ALL / 2..ALL + ALL / 10);
    let (mut later, mut nonces) = (blocks.split_off(6), 0..);
    let payment = |nonce: usize| pay(0, SENDERS + 211 * nonce, 5, nonce as u64);
    blocks.extend((0..quiet).map(|_| nonces.by_ref().take(3).map(payment).collect()));
    for (at, count) in payments.iter().enumerate() {
        later.insert(2 * at + 1, nonces.by_ref().take(*count).map(payment).collect());
    }
    let mut logged = Logged::new(blocks);
    let store = rot(&logged);
    logged.blocks.resize(store.head().unwrap().height() as usize, Vec::new());
    for (at, block) in later.into_iter().enumerate() {
        if at % 2 == 1 {
            let head = logged.store.head().unwrap();
            store.jump(logged.blocks.len() as u64, head.root()).unwrap();
            store.import(&[head.prove(&keys(&block)).unwrap()]).unwrap();
            apply(&store, &block);
        }
        apply(&logged.store, &block);
        logged.blocks.push(block);
    }
    store.jump(logged.blocks.len() as u64, logged.store.head().unwrap().root()).unwrap();
    (logged, store)
}

#[test]
fn large_inner_holes_that_rot_left_before_two_jumps_are_worked_out() {
    let (logged, store) = after_rot_and_jumps(0, &[1]);
    logged.assert_mended_within(&store, Scope { entries: 100, ..NARROWING });
}

/// Their paths end within many of the rotten cells, and some of them make accounts. The search is too short for those.
#[test]
fn so_are_those_that_many_payments_between_the_two_jumps_have_cut_up() {
    let (logged, store) = after_rot_and_jumps(1, &[250]);
    logged.assert_mended_within(&store, Scope { entries: 100, search: 1000, ..USUAL });
}

/// Every guess at the two jumps is right, but the last block is not the chain's.
#[test]
fn nothing_is_stored_after_rot_and_two_jumps_that_the_holes_hash_does_not_bear_out() {
    let (mut logged, store) = after_rot_and_jumps(0, &[1]);
    logged.blocks.last_mut().unwrap()[0].amount += 1;
    let scope = Scope { entries: 100, search: 1000, ..USUAL };
    let mended = mend_with(&store, scope, |height| logged.blocks[height as usize - 1].clone());
    assert_eq!((mended.holes, store.progress()), (0, 0.0));
}

#[test]
fn large_inner_holes_that_rot_left_before_three_jumps_are_worked_out() {
    let (logged, store) = after_rot_and_jumps(0, &[250, 1]);
    logged.assert_mended_within(&store, Scope { entries: 100, search: 1000, ..USUAL });
}

/// No nonce below an inner hole is from the last twelve blocks before the first jump.
#[test]
fn a_first_jump_that_no_sender_shows_is_worked_out() {
    let (logged, store) = after_rot_of(0, 12, &[1], |logged| opened(with_two_gaps(logged)));
    logged.assert_mended_within(&store, Scope { entries: 100, search: 1000, ..USUAL });
}

/// A third block could not be read at one start, and could at the next.
#[test]
fn rot_and_two_jumps_are_worked_out_although_a_noted_gap_has_lost_nothing() {
    let (logged, store) = after_rot_of(0, 0, &[1], |logged| {
        let other = merged(logged.rotten(&[logged.frames(4..5)]));
        let disk = logged.rotten(&[logged.frames(1..3)]);
        files(&other, ".gap").iter().for_each(|name| drop(disk.create(name).unwrap()));
        opened(disk)
    });
    assert_eq!(store.gaps().len(), 2);
    logged.assert_mended_within(&store, Scope { entries: 100, ..NARROWING });
}

/// It has only the first so many of the files that note its gaps.
fn with_notes(count: usize, disk: MemoryDisk) -> Store {
    let disk = merged(disk);
    let mut notes = files(&disk, ".gap");
    notes.sort();
    notes[count..].iter().for_each(|name| disk.remove(name).unwrap());
    let store = opened(disk);
    assert_eq!(store.gaps().len(), count);
    store
}

#[test]
fn rot_and_two_jumps_are_worked_out_although_one_gap_is_not_noted() {
    let (logged, store) = after_rot_of(0, 0, &[1], |logged| with_notes(1, with_two_gaps(logged)));
    logged.assert_mended_within(&store, Scope { entries: 100, ..NARROWING });
}

/// No guess at one more stretch would do.
#[test]
fn so_they_are_although_two_gaps_are_not_noted() {
    let (logged, store) = after_rot_of(0, 0, &[1], |logged| {
        with_notes(1, logged.rotten(&[0..1, 2..3, 4..5].map(|blocks| logged.frames(blocks))))
    });
    logged.assert_mended_within(&store, Scope { entries: 100, ..NARROWING });
}

#[test]
fn rot_and_a_jump_are_worked_out_although_no_gap_is_noted() {
    let (logged, store) = after_rot_of(0, 0, &[], |logged| with_notes(0, with_two_gaps(logged)));
    logged.assert_mended_within(&store, Scope { entries: 100, ..NARROWING });
}

/// A known issue: see `journal/bug-missed-changes.md`.
#[test]
#[should_panic(expected = "the state is lost")]
fn large_inner_holes_are_worked_out_although_gaps_that_nobody_noted_end_within_blocks() {
    let (logged, store) = after_rot_and_a_jump(1, |logged| {
        let mut random = StdRng::seed_from_u64(1);
        let starts = [1..2, 3..4].map(|blocks| random.random_range(logged.frames(blocks)));
        with_notes(0, logged.rotten(&starts.map(|start| start..start + 15_000)))
    });
    logged.assert_mended_within(&store, Scope { entries: 100, ..NARROWING });
}

/// An attempt has a limit of time, and the next begins anew. A count of the blocks that it reads stands for that.
#[test]
fn rot_and_two_jumps_are_worked_out_before_hopeless_guesses_have_used_up_the_time() {
    let (logged, store) = after_rot_and_jumps(0, &[30]);
    let reads = AtomicI64::new(0);
    mend_with(&store, Scope { entries: 100, search: 1000, ..USUAL }, |height| {
        reads.fetch_add(1, Relaxed);
        logged.blocks[height as usize - 1].clone()
    });
    let passes = reads.into_inner() as usize / logged.blocks.len();
    assert!(store.is_complete(), "the state is lost");
    assert!(passes < 200, "it has read all blocks {passes} times");
}

/// The store on this `disk` skips some of the `later` blocks, and executes the others from their witnesses. It then
/// loses the frames of the one with the number `lost`, and jumps once more.
fn with_rot_after_jumps(
    mut logged: Logged,
    disk: MemoryDisk,
    later: Vec<Vec<Transfer>>,
    is_skipped: impl Fn(usize) -> bool,
    lost: usize,
) -> (Logged, Store) {
    let (store, mut frames) = (opened(disk.clone()), None);
    logged.blocks.resize(store.head().unwrap().height() as usize, Vec::new());
    for (at, block) in later.into_iter().enumerate() {
        let head = logged.store.head().unwrap();
        if !is_skipped(at) {
            if store.head().unwrap().height() < head.height() {
                store.jump(head.height(), head.root()).unwrap();
            }
            let name = files(&disk, ".log").into_iter().max().unwrap();
            let start = disk.open(&name).unwrap().size().unwrap();
            store.import(&[head.prove(&keys(&block)).unwrap()]).unwrap();
            apply(&store, &block);
            store.flush().unwrap();
            if at == lost {
                frames = Some((start..disk.open(&name).unwrap().size().unwrap(), name));
            }
        }
        apply(&logged.store, &block);
        logged.blocks.push(block);
    }
    let (disk, (Range { start, end }, name)) = (disk.after_power_loss(0), frames.unwrap());
    disk.open(&name).unwrap().write(start, &vec![0; (end - start) as usize]).unwrap();
    let store = opened(disk);
    store.jump(logged.blocks.len() as u64, logged.store.head().unwrap().root()).unwrap();
    (logged, store)
}

/// After its first rot it skips four blocks, executes six and loses the third of those, and skips two more.
fn after_rot_before_and_after_a_jump(seed: u64) -> (Logged, Store) {
    let mut blocks = busy_blocks(seed, 18, 500, ALL / 2..ALL + ALL / 10);
    let mut later = blocks.split_off(6);
    later.splice(10..10, vec![Vec::new(); 30]);
    let logged = Logged::new(blocks);
    let disk = with_two_gaps(&logged);
    with_rot_after_jumps(logged, disk, later, |at| !(4..40).contains(&at), 6)
}

/// Some cells with holes have been written anew since the second rot. Others are damaged, and have lost their holes.
#[test]
fn rot_before_and_after_a_jump_is_worked_out() {
    let (logged, store) = after_rot_before_and_after_a_jump(0);
    logged.assert_mended_within(&store, Scope { search: 20_000, ..USUAL });
}

/// A known issue: see `journal/bug-rot-after-a-jump.md`. It takes the third block for skipped.
#[test]
#[should_panic(expected = "the state is lost")]
fn a_block_between_two_gaps_is_not_taken_for_skipped() {
    let (logged, store) = after_rot_before_and_after_a_jump(2);
    logged.assert_mended_within(&store, Scope { search: 20_000, ..USUAL });
}

/// A known issue, in the same entry.
#[test]
#[should_panic(expected = "the state is lost")]
fn rot_after_many_jumps_is_worked_out() {
    let mut later = busy_blocks(0, 25, 300, ALL / 2..ALL);
    later.splice(24..24, vec![Vec::new(); 30]);
    let logged = Logged::new(Vec::new());
    let (disk, is_skipped) = (logged.rotten(&[]), |at| at == 54 || (at < 20 && at % 2 == 0));
    let (logged, store) = with_rot_after_jumps(logged, disk, later, is_skipped, 21);
    logged.assert_mended_within(&store, Scope { search: 20_000, ..USUAL });
}

/// Each block takes two seconds to read, and the changes do not fit in memory, so that all are read many times.
#[tokio::test(start_paused = true)]
async fn a_kept_state_gets_a_longer_search_once_the_repair_has_stood_still_for_long() {
    for (stalled, is_enough) in [(Duration::ZERO, false), (Duration::from_secs(86_400), true)] {
        let blocks = &busy_blocks(0, 3, 4, 0..ALL);
        let (peer, view) = (large_genesis(MemoryDisk::new()), large_genesis(MemoryDisk::new()));
        blocks.iter().for_each(|block| apply(&peer, block));
        view.jump(3, peer.head().unwrap().root()).unwrap();
        let source = Source {
            kept: view.head().unwrap(),
            range: Position::ROOT,
            fees: FEES,
            entries: 6,
            ages: MEND_BLOCKS,
            anchor: None,
            is_anchor_undone: false,
        };
        let block = |height| async move {
            sleep(Duration::from_secs(2)).await;
            blocks.get(height as usize - 1).cloned()
        };
        mend_kept(&view, &source, stalled, block).await.unwrap();
        assert_eq!(view.is_complete(), is_enough, "after a standstill of {stalled:?}");
    }
}

/// Blocks that are not the chain's stand for any mistake in the parts.
#[test]
fn no_part_is_stored_that_the_holes_hash_does_not_bear_out() {
    let mut blocks = busy_blocks(0, 3, 40, 0..ALL);
    let (peer, store) = (large_genesis(MemoryDisk::new()), large_genesis(MemoryDisk::new()));
    blocks.iter().for_each(|block| apply(&peer, block));
    store.jump(3, peer.head().unwrap().root()).unwrap();
    blocks[0][0].amount += 1;
    let scope = Scope { entries: 50, search: 1000, ..USUAL };
    let mended = mend_with(&store, scope, |height| blocks[height as usize - 1].clone());
    assert_eq!((mended.holes, store.progress()), (0, 0.0));
}

/// The lost block divides a cell, and the next makes so many accounts in one of its parts that this is
/// written anew. The other parts have accounts from the genesis, which no block shows.
#[test]
fn a_part_that_is_written_anew_after_a_lost_division_does_not_cost_the_other_parts() {
    let (key, genesis) = (address(ALL).key(), large_genesis(MemoryDisk::new()));
    let cell_of =
        |store: &Store| store.head().unwrap().region(Position::ROOT).unwrap().cell_of(&key);
    let (cell, mut unused) = (cell_of(&genesis), ALL..);
    let mut nonces = 0..;
    let mut making = |part: Position| {
        let new = unused.by_ref().filter(|index| part.covers(&address(*index).key())).take(100);
        Vec::from_iter(new.zip(&mut nonces).map(|(to, nonce)| pay(0, to, 5, nonce)))
    };
    let dividing = making(cell);
    apply(&genesis, &dividing);
    let part = cell_of(&genesis);
    let filling = making(part);
    // The last block edits all parts, and so may the block that writes one anew.
    let again = |from| {
        let paid = (0..).zip(dividing.iter().step_by(5));
        let pay = |(nonce, it): (_, &Transfer)| {
            account_key(from).transfer(&ChainId([0; 32]), it.to, 5, nonce)
        };
        Vec::from_iter(paid.map(pay))
    };
    for filling in [filling.clone(), [filling, again(1)].concat()] {
        let logged = Logged::new(vec![Vec::new(), dividing.clone(), filling, again(2)]);
        assert!(cell.depth() < part.depth() && part.depth() < cell_of(&logged.store).depth());
        logged.assert_mended(&logged.without(&[logged.frames(1..2)]));
    }
}

/// The second block divides a cell, and the next changes one of its parts.
fn with_a_division() -> Logged {
    let cell = Position::of(&address(ALL).key(), 14);
    let new = Vec::from_iter((ALL..).filter(|index| cell.covers(&address(*index).key())).take(100));
    let making = Vec::from_iter((0..).zip(&new).map(|(nonce, to)| pay(0, *to, 5, nonce)));
    let blocks = [&making[..1], &making[1..], &[pay(0, ALL, 5, 100)]].map(<[_]>::to_vec);
    let logged = Logged::new(blocks.to_vec());
    let region = logged.store.head().unwrap().region(Position::ROOT).unwrap();
    assert!(region.cell_of(&address(ALL).key()).depth() > cell.depth(), "no cell was divided");
    logged
}

#[test]
fn a_cell_whose_division_is_lost_keeps_its_accounts() {
    let logged = with_a_division();
    logged.assert_mended(&logged.without(&[logged.frames(1..2)]));
}

/// A disk or one of its files. It counts the reads down, and fails the one that finds 0.
struct Failing<T>(T, Arc<AtomicI64>);

impl Disk for Failing<MemoryDisk> {
    fn list(&self) -> io::Result<Vec<String>> {
        self.0.list()
    }

    fn open(&self, name: &str) -> io::Result<Arc<dyn File>> {
        Ok(Arc::new(Failing(self.0.open(name)?, self.1.clone())))
    }

    fn create(&self, name: &str) -> io::Result<Arc<dyn File>> {
        self.0.create(name)
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.0.remove(name)
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.0.rename(from, to)
    }

    fn sync(&self) -> io::Result<()> {
        self.0.sync()
    }
}

impl File for Failing<Arc<dyn File>> {
    fn size(&self) -> io::Result<u64> {
        self.0.size()
    }

    fn read(&self, offset: u64, buffer: &mut [u8]) -> io::Result<bool> {
        match self.1.fetch_sub(1, Relaxed) {
            0 => Err(io::Error::other("the disk is away")),
            _ => self.0.read(offset, buffer),
        }
    }

    fn write(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.0.write(offset, bytes)
    }

    fn sync(&self) -> io::Result<()> {
        self.0.sync()
    }
}

#[test]
fn a_read_that_fails_once_does_not_cost_a_cell_whose_division_is_lost() {
    let logged = with_a_division();
    for failing in 0.. {
        let (disk, left) =
            (logged.rotten(&[logged.frames(1..2)]), Arc::new(AtomicI64::new(failing)));
        let first = Store::open_on(Failing(disk.clone(), Arc::clone(&left)), ROOMY);
        let has_failed = left.swap(-1, Relaxed) < 0;
        let store = first.unwrap_or_else(|_| Store::open_on(disk, ROOMY).unwrap());
        while store.maintain().unwrap() {}
        logged.assert_mended(&store);
        if !has_failed {
            break;
        }
    }
}

/// Between its jumps the store executes blocks from witnesses, and fetches some ranges.
#[test]
fn the_whole_state_is_worked_out_after_four_jumps() {
    for seed in 0..4 {
        let blocks = busy_blocks(seed, 24, 40, ALL / 2..ALL + ALL / 10);
        let (peer, store) = (large_genesis(MemoryDisk::new()), large_genesis(MemoryDisk::new()));
        let mut random = StdRng::seed_from_u64(seed);
        for (height, block) in (0..).zip(&blocks) {
            if height % 6 >= 4 && height < 20 {
                let head = peer.head().unwrap();
                if store.head().unwrap().height() < height {
                    store.jump(height, head.root()).unwrap();
                }
                let range = Position::of(&Key(random.random()), 4);
                let range = head.subtree(range, Limit::Leaves(usize::MAX)).unwrap().unwrap();
                let path = head.prove(&[range.position().first_key()]).unwrap();
                store.import(&[head.prove(&keys(block)).unwrap(), path, range]).unwrap();
                apply(&store, block);
            }
            apply(&peer, block);
        }
        store.jump(24, peer.head().unwrap().root()).unwrap();
        mend_with(&store, SEARCHING, |height| blocks[height as usize - 1].clone());
        assert!(store.is_complete(), "with the seed {seed}");
        assert_eq!(store.check().unwrap().leaves, peer.check().unwrap().leaves);
    }
}

/// Blocks that are not the chain's stand for any mistake in the search.
#[test]
fn nothing_is_stored_that_the_holes_hashes_do_not_bear_out() {
    let logged = Logged::new(busy_blocks(0, 6, 200, 0..ALL));
    let (store, mut blocks) = (logged.without(&[logged.frames(2..4)]), logged.blocks.clone());
    blocks.iter_mut().flatten().for_each(|transfer| transfer.amount += 1);
    let held = store.progress();
    let scope = Scope { search: 10_000, ..USUAL };
    let mended = mend_with(&store, scope, |height| blocks[height as usize - 1].clone());
    assert_eq!((mended.holes, store.progress()), (0, held));
}
