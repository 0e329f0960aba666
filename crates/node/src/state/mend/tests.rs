//! Stores that have jumped, and whose only peer lacks some of the newer state.

mod gaps;

use kestrel_ledger::testing::account_key;
use kestrel_ledger::{Account, ChainId, execute, keys};
use kestrel_store::{Config, Disk, Limit, MemoryDisk};
use kestrel_trie::{Fragment, Key, Leaf, Lookup};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use super::*;

const ACCOUNTS: usize = 2400;
const FEES: Fees = Fees { transfer: 1, account: 7 };
const USUAL: Scope = Scope {
    holes: MEND_HOLES,
    entries: MEND_ENTRIES,
    takes_large: true,
    search: 0,
    narrow: Duration::from_secs(86_400),
};
/// What a node tries first, once its repair has stood still for 5 s. It then also narrows for 5 s, but
/// no test may count on how far a busy machine gets in those.
const SEARCHING: Scope = Scope { narrow: Duration::ZERO, ..NARROWING };
/// The same search, with all the time that it takes to narrow. A node allows longer in each attempt.
const NARROWING: Scope = Scope { search: 5 * MEND_SEARCH_A_SECOND as usize, ..USUAL };

fn at_genesis() -> Store {
    let value = Account { balance: 1000, nonce: 0 }.to_value();
    let leaf = |index| Leaf { key: account_key(index).address().key(), value };
    let mut leaves = Vec::from_iter((0..ACCOUNTS).map(leaf));
    leaves.sort_by_key(|leaf| leaf.key);
    let store = Store::open_on(MemoryDisk::new(), Config::default()).unwrap();
    store.load(leaves).unwrap();
    store
}

/// Forty accounts each pay once, and every fourth of them pays a new account.
fn block(nonce: u64) -> Vec<Transfer> {
    let pay = |from: usize| {
        let to = if from.is_multiple_of(4) { ACCOUNTS } else { 0 } + 40 * nonce as usize + from;
        account_key(from).transfer(&ChainId([0; 32]), account_key(to + 1).address(), 5, nonce)
    };
    (0..40).map(pay).collect()
}

fn apply(store: &Store, transfers: &[Transfer]) {
    let head = store.head().unwrap();
    let update = execute(head.prove(&keys(transfers)).unwrap(), transfers, FEES).unwrap();
    store.finalize(&store.stage(&head, update).unwrap()).unwrap();
}

/// All that `store` holds, but for the 64ths of the keys in which these accounts lie.
fn without(store: &Store, accounts: &[usize]) -> Fragment {
    let part = |index: &usize| Position::of(&account_key(*index).address().key(), 6);
    let (head, lost) = (store.head().unwrap(), Vec::from_iter(accounts.iter().map(part)));
    let all = head.subtree(Position::ROOT, Limit::Leaves(usize::MAX)).unwrap().unwrap();
    let mut left = Vec::from_iter(all.leaves().iter().map(|leaf| leaf.key));
    left.retain(|key| !lost.iter().any(|it| it.covers(key)));
    head.prove(&left).unwrap()
}

/// A store that lacked some accounts at height 2 and has jumped to height 5, where its only peer
/// has lost others.
fn jumped(lacked: &[usize], lost: &[usize]) -> Store {
    let peer = at_genesis();
    let store = Store::open_on(MemoryDisk::new(), Config::default()).unwrap();
    for (blocks, holes) in [(0..2, lacked), (2..5, lost)] {
        blocks.clone().for_each(|nonce| apply(&peer, &block(nonce)));
        store.jump(blocks.end, peer.head().unwrap().root()).unwrap();
        store.import(&[without(&peer, holes)]).unwrap();
    }
    assert!(!store.is_complete());
    store
}

fn mend_with(store: &Store, scope: Scope, block: impl Fn(u64) -> Vec<Transfer>) -> Mended {
    mend_after(Duration::ZERO, store, scope, block)
}

fn mend_after(
    stalled: Duration,
    store: &Store,
    scope: Scope,
    block: impl Fn(u64) -> Vec<Transfer>,
) -> Mended {
    let runtime = tokio::runtime::Builder::new_current_thread().build().unwrap();
    let block = |height| std::future::ready(Some(block(height)));
    runtime.block_on(sweep(store, FEES, scope, lowest_block(store, stalled), block)).unwrap()
}

fn mend(store: &Store) -> Mended {
    mend_with(store, USUAL, |height| block(height - 1))
}

#[test]
fn cells_that_skipped_blocks_changed_and_that_no_peer_has_are_worked_out() {
    // Those of a sender, of one that makes accounts, of a recipient, and of a new account.
    let store = jumped(&[501], &[1, 4, 122, ACCOUNTS + 161]);
    mend(&store);
    assert!(store.is_complete(), "{} is held", store.progress());
    assert_eq!(store.check().unwrap().leaves, ACCOUNTS as u64 + 50);
}

#[test]
fn an_anchor_that_lacks_what_the_head_lacks_is_not_gone_back_to() {
    let store = jumped(&[1], &[1]);
    let mended = mend(&store);
    assert!(mended.holes == 0 && mended.rules_out(store.anchor().unwrap()));
}

#[test]
fn a_hole_that_is_too_large_to_be_worked_out_leaves_the_way_back_open() {
    let store = jumped(&[1], &[1]);
    store.jump(6, kestrel_trie::Hash([7; 32])).unwrap();
    for takes_large in [false, true] {
        let scope = Scope { takes_large, ..USUAL };
        assert!(!mend_with(&store, scope, |height| block(height - 1)).is_thorough);
    }
}

/// Other anchors may have the rest of it, and only a replay can put the pieces together.
#[test]
fn a_hole_of_which_the_anchor_has_a_part_leaves_the_way_back_open() {
    let part = |index| Position::of(&account_key(index).address().key(), 5);
    let lost = Vec::from_iter((0..ACCOUNTS).filter(|index| part(*index) == part(1)));
    let store = jumped(&[1], &lost);
    assert!(!mend(&store).rules_out(store.anchor().unwrap()));
}

/// The peer has only the part that this store lacked before its jump.
#[test]
fn a_large_hole_is_worked_out_too() {
    let part = |index| Position::of(&account_key(index).address().key(), 6);
    let kept = part(501);
    let lost = Vec::from_iter((0..ACCOUNTS).filter(|index| part(*index) != kept));
    let store = jumped(&[501], &lost);
    mend(&store);
    assert!(store.is_complete(), "the large hole is left");
}

fn key(index: usize) -> Key {
    account_key(index).address().key()
}

/// One account in each of the 64ths of the keys whose numbers are given.
fn in_parts(parts: impl Iterator<Item = u8>) -> Vec<usize> {
    parts.map(|part| (0..ACCOUNTS).find(|index| key(*index).0[0] >> 2 == part).unwrap()).collect()
}

/// Neither store has the early parts. The late ones have stale accounts, and the peer lacks them.
#[test]
fn holes_that_cannot_be_worked_out_do_not_hide_the_later_ones() {
    let (hopeless, late) = (in_parts((0..40).step_by(2)), in_parts((40..64).step_by(2)));
    for scope in [Scope { holes: 4, ..USUAL }, Scope { entries: 30, ..USUAL }] {
        let store = jumped(&hopeless, &[&hopeless[..], &late].concat());
        let late = Vec::from_iter(late.iter().copied().map(key));
        assert_ne!(store.head().unwrap().holes(&late).unwrap(), []);
        let scope = Scope { takes_large: false, ..scope };
        mend_with(&store, scope, |height| block(height - 1));
        assert_eq!(store.head().unwrap().holes(&late).unwrap(), []);
    }
}

/// Blocks in which new accounts are paid again, pay others and themselves, and are emptied.
fn tangled_blocks(seed: u64, count: usize) -> Vec<Vec<Transfer>> {
    let mut random = StdRng::seed_from_u64(seed);
    let old = Some(Account { balance: 1000, nonce: 0 });
    let mut accounts = [[old; 20], [None; 20], [None; 20], [None; 20]].concat();
    let mut blocks = vec![Vec::new(); count];
    for block in &mut blocks {
        while block.len() < 25 {
            let places = [0; 2].map(|_| random.random_range(0..accounts.len()));
            let [from, to] = places.map(|place| account_key(ACCOUNTS - 20 + place));
            let Some(Account { balance, nonce }) = accounts[places[0]] else { continue };
            let most = balance.saturating_sub(FEES.transfer + FEES.account);
            let amount = [most, most / 2, most / 3, FEES.account][random.random_range(0..4)];
            let transfer = from.transfer(&ChainId([0; 32]), to.address(), amount, nonce);
            if FEES.apply(&transfer, &mut accounts, places).is_ok() {
                block.push(transfer);
            }
        }
    }
    blocks
}

/// No guess could find which of its many senders made accounts.
#[test]
fn the_fees_for_new_accounts_are_worked_out_inside_and_outside_a_large_hole() {
    let halves = [in_parts(0..32), in_parts(0..64)];
    for seed in 0..12 {
        let (blocks, peer, store) = (tangled_blocks(seed, 6), at_genesis(), at_genesis());
        blocks.iter().for_each(|block| apply(&peer, block));
        blocks[..seed as usize % 3].iter().for_each(|block| apply(&store, block));
        store.jump(6, peer.head().unwrap().root()).unwrap();
        store.import(&[without(&peer, &halves[usize::from(seed % 4 == 0)])]).unwrap();
        assert!(store.progress() <= 0.5);
        mend_with(&store, USUAL, |height| blocks[height as usize - 1].clone());
        assert!(store.is_complete(), "with the seed {seed}");
        assert_eq!(store.check().unwrap().leaves, peer.check().unwrap().leaves);
    }
}

/// A copy of the disk after a power cut, in whose log three sectors are lost from `offset` on.
fn with_rotten_log(disk: &MemoryDisk, segment: &str, offset: u64, config: Config) -> Store {
    let disk = disk.after_power_loss(0);
    disk.open(segment).unwrap().write(offset, &[0; 3 * 4096]).unwrap();
    Store::open_on(disk, config).unwrap()
}

/// Neither can confirm the other's cells, since they are at different heights. Each part of the crown
/// has about 1,250 accounts.
#[test]
fn a_store_that_fell_behind_and_one_that_lost_the_later_blocks_complete_each_other() {
    let config =
        Config { retain: 3, memory_bytes: 1 << 32, page_cache_bytes: 0, file_bytes: 128 << 10 };
    let others = (ACCOUNTS..40_000).map(|index| Key::of(&index.to_le_bytes()));
    let value = Account { balance: 1000, nonce: 0 }.to_value();
    let mut leaves =
        Vec::from_iter((0..ACCOUNTS).map(key).chain(others).map(|key| Leaf { key, value }));
    leaves.sort_by_key(|leaf| leaf.key);
    let block_at = |height: u64| match height {
        1..=10 => block(height - 1)[..15].to_vec(),
        41 => block(10)[..15].to_vec(),
        _ => Vec::new(),
    };
    let disk = MemoryDisk::new();
    let segments = || {
        let mut names = disk.list().unwrap();
        names.retain(|name| name.ends_with("log"));
        names.sort();
        names
    };
    let grow = |store: &Store, to: u64| {
        for height in store.head().unwrap().height() + 1..=to {
            apply(store, &block_at(height));
            store.flush().unwrap();
        }
    };
    let store = Store::open_on(disk.clone(), config).unwrap();
    store.load(leaves).unwrap();
    grow(&store, 10);
    let bytes = disk.open(&segments()[0]).unwrap().size().unwrap();
    grow(&store, 40);
    drop(store);
    let behind = with_rotten_log(&disk, &segments()[0], bytes / 2, config);
    grow(&Store::open_on(disk.clone(), config).unwrap(), 141);
    let ahead = with_rotten_log(&disk, &segments()[1], 0, config);

    let all = |store: &Store| {
        store.head().unwrap().subtree(Position::ROOT, Limit::Leaves(usize::MAX)).unwrap().unwrap()
    };
    let held = [all(&behind), all(&ahead)];
    [&behind, &ahead].iter().for_each(|store| store.import(&held).unwrap());
    let next = keys(&block_at(41));
    let witness = behind.head().unwrap().prove(&next).unwrap();
    assert!(next.iter().any(|key| witness.get(key) == Lookup::Missing) && !ahead.is_complete());

    mend_with(&ahead, USUAL, block_at);
    assert!(ahead.is_complete(), "the state is lost");
    behind.jump(141, ahead.head().unwrap().root()).unwrap();
    behind.import(&[all(&ahead)]).unwrap();
    assert_eq!(behind.check().unwrap().leaves, ahead.check().unwrap().leaves);
}

/// A store that has jumped over the blocks 1 and 2, has executed the next from a witness, and has jumped
/// over two more. Each of those five names other accounts in the 64ths of the keys that are `lost`.
fn jumped_twice(lost: &[usize]) -> (Store, Vec<Vec<Transfer>>) {
    let is_lost = |index: &usize| lost.iter().any(|it| key(*it).0[0] >> 2 == key(*index).0[0] >> 2);
    let paid = Vec::from_iter((0..ACCOUNTS).filter(is_lost));
    let pay = |from: usize, to: usize| {
        account_key(paid[from]).transfer(&ChainId([0; 32]), account_key(paid[to]).address(), 5, 0)
    };
    let blocks = Vec::from_iter((0..5).map(|n| vec![pay(10 + n, 2 * n), pay(15 + n, 2 * n + 1)]));
    let (peer, store) = (at_genesis(), at_genesis());
    blocks[..2].iter().for_each(|block| apply(&peer, block));
    store.jump(2, peer.head().unwrap().root()).unwrap();
    store.import(&[peer.head().unwrap().prove(&keys(&blocks[2])).unwrap()]).unwrap();
    apply(&store, &blocks[2]);
    blocks[2..].iter().for_each(|block| apply(&peer, block));
    store.jump(5, peer.head().unwrap().root()).unwrap();
    store.import(&[without(&peer, lost)]).unwrap();
    (store, blocks)
}

#[test]
fn a_small_hole_whose_stale_accounts_have_different_ages_is_worked_out() {
    let (store, blocks) = jumped_twice(&[1]);
    assert!(!store.is_complete());
    mend_with(&store, USUAL, |height| blocks[height as usize - 1].clone());
    assert!(store.is_complete(), "the hole is left");
}

#[test]
fn a_large_hole_whose_stale_accounts_have_different_ages_is_worked_out_too() {
    let (store, blocks) = jumped_twice(&in_parts(0..32));
    mend_with(&store, SEARCHING, |height| blocks[height as usize - 1].clone());
    assert!(store.is_complete(), "the large hole is left");
}

#[test]
fn a_hole_is_worked_out_however_old_its_changes_are() {
    let (peer, store) = (at_genesis(), at_genesis());
    apply(&peer, &block(0));
    store.jump(3 * MEND_BLOCKS, peer.head().unwrap().root()).unwrap();
    let block_at = |height| if height == 1 { block(0) } else { Vec::new() };
    mend_after(3 * MEND_TIME, &store, USUAL, block_at);
    assert!(store.is_complete(), "the state is lost");
}
