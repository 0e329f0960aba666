//! Holes that have changed, where the kept state has jumped or is the newer one, or memory or time is short.

use super::*;

/// Room for 300 changed accounts. The last ten blocks change about 400.
const LITTLE_MEMORY: Config =
    Config { page_cache_bytes: 4 * 300 * BYTES_A_MEND_ENTRY, ..SMALL_FILES };

/// Room for all changed accounts, but not for a copy of the kept state.
const LARGE_STATE: Config = Config { page_cache_bytes: 4 << 20, ..SMALL_FILES };

/// Half of these payments go to 300 accounts again and again, of which half are new.
fn mixed(number: usize) -> usize {
    let random = Key::of(&number.to_be_bytes()).0;
    let random = usize::from(u16::from_le_bytes([random[0], random[1]]));
    if number.is_multiple_of(2) { ACCOUNTS - 150 + random % 300 } else { random }
}

impl Chain {
    fn busy() -> Self {
        Self::of(SENDERS, mixed)
    }

    fn at(&self, height: u64) -> Version {
        self.peer.version(self.roots[height as usize]).unwrap()
    }

    /// A store that has only so many levels of the state at this `height`.
    fn top_at(&self, height: u64, levels: usize) -> Store {
        let store = self.blank_at(height);
        let top = self.at(height).subtree(Position::ROOT, Limit::Levels(levels)).unwrap();
        store.import(top.filter(|_| levels > 0).as_slice()).unwrap();
        store
    }

    /// A store that lacks only the subtree of the first sender at this `depth`.
    fn without_the_sender(&self, height: u64, depth: usize) -> Store {
        let (store, sender) = (self.top_at(height, depth), address(0).key());
        for depth in 1..=depth {
            let (left, right) = Position::of(&sender, depth - 1).children();
            let other = if left.covers(&sender) { right } else { left };
            let piece = self.at(height).subtree(other, Limit::Leaves(usize::MAX)).unwrap();
            store.import(piece.as_slice()).unwrap();
        }
        store
    }

    /// For a head at each height, with ranges of that depth.
    fn assert_sender_filled(&self, cases: &[(u64, usize)]) {
        for &(height, depth) in cases {
            let store = self.without_the_sender(height, 4);
            let block = |at: u64| std::future::ready(self.blocks.get(at as usize - 1).cloned());
            borrow_by(&store, (self.kept.path(), FEW_PAYEES, depth), block);
            assert!(store.is_complete(), "its accounts stay unavailable: {height} {depth}");
            assert!(store.check().unwrap().is_sound());
        }
    }

    /// The kept state jumps to the first of these `heights`, and executes the other blocks from their witnesses.
    fn jump_kept(&self, heights: std::ops::RangeInclusive<u64>) {
        let (kept, first) = (Store::open(self.kept.path(), SMALL_FILES).unwrap(), *heights.start());
        kept.jump(first, self.roots[first as usize]).unwrap();
        for height in heights.skip(1) {
            let block = &self.blocks[height as usize - 1];
            let update = execute(self.at(height - 1).prove(&keys(block)).unwrap(), block, FEES);
            kept.finalize(&kept.stage(&kept.head().unwrap(), update.unwrap()).unwrap()).unwrap();
        }
        kept.flush().unwrap();
        assert!(!kept.is_complete());
    }

    /// Rot takes a block or two from the kept state's log.
    fn rot_kept_log(&self) {
        let logs = self.files("log");
        let (file, mut bytes) = (&logs[logs.len() - 2], fs::read(&logs[logs.len() - 2]).unwrap());
        bytes[5000..20_000].fill(0xa5);
        fs::write(file, bytes).unwrap();
    }

    /// For a head at this `height` that has so many levels, with ranges of that depth.
    fn assert_filled(&self, height: u64, config: Config, cases: &[(usize, usize)]) {
        for &(levels, depth) in cases {
            let store = self.top_at(height, levels);
            let block = |at: u64| std::future::ready(self.blocks.get(at as usize - 1).cloned());
            borrow_by(&store, (self.kept.path(), config, depth), block);
            let held = store.progress();
            assert!(store.is_complete(), "its accounts stay unavailable: {held} {levels} {depth}");
            assert!(store.check().unwrap().is_sound());
        }
    }
}

/// Holes of each size, and ranges that are larger, as large and smaller.
const ALL_SIZES: [(usize, usize); 6] = [(0, 0), (4, 0), (11, 0), (0, 2), (2, 2), (11, 2)];

#[test]
fn a_kept_state_that_had_jumped_gives_holes_of_any_size() {
    let chain = Chain::busy();
    chain.jump_kept(33..=33);
    chain.assert_filled(40, LARGE_STATE, &ALL_SIZES);
    chain.assert_filled(33, LARGE_STATE, &[(0, 0)]);
}

#[test]
fn so_does_one_that_has_executed_blocks_since() {
    let chain = Chain::busy();
    chain.jump_kept(33..=36);
    chain.assert_filled(40, LARGE_STATE, &ALL_SIZES);
    chain.assert_filled(40, LITTLE_MEMORY, &[(0, 0), (0, 2)]);
}

#[test]
fn one_that_had_jumped_twice_gives_small_holes() {
    let chain = Chain::busy();
    chain.jump_kept(32..=33);
    chain.jump_kept(36..=37);
    chain.assert_filled(40, LARGE_STATE, &[(11, 0), (11, 2)]);
}

#[test]
fn one_that_had_jumped_twice_gives_large_holes() {
    let chain = Chain::busy();
    chain.jump_kept(32..=33);
    chain.jump_kept(36..=37);
    chain.assert_filled(40, SMALL_FILES, &[(0, 0), (4, 0)]);
}

#[test]
fn a_newer_kept_state_gives_holes_of_any_size() {
    let chain = Chain::busy();
    chain.assert_filled(20, LARGE_STATE, &ALL_SIZES);
    chain.assert_filled(20, LITTLE_MEMORY, &[(0, 0), (0, 2)]);
}

/// That is what a rewind leaves, whose replay has got to some height.
#[test]
fn so_does_one_that_had_jumped_over_the_head() {
    let chain = Chain::busy();
    chain.jump_kept(36..=38);
    chain.assert_filled(30, LARGE_STATE, &[(0, 0), (11, 0)]);
    chain.assert_filled(33, LARGE_STATE, &ALL_SIZES);
}

/// An account is made in block 31 and pays in block 33. So it is overdrawn at age 32, which is tried before the true one.
#[test]
fn a_wrong_age_at_which_an_account_is_overdrawn_does_not_spoil_the_right_one() {
    let (mut blocks, id, poor) = (Chain::busy().blocks, ChainId([0; 32]), account_key(SENDERS));
    blocks[30][0] = account_key(0).transfer(&id, poor.address(), 100, 30);
    blocks[32].push(poor.transfer(&id, address(1), 5, 0));
    let chain = Chain::with(blocks);
    chain.jump_kept(36..=38);
    chain.assert_filled(33, LARGE_STATE, &[(0, 0)]);
}

#[test]
fn a_kept_state_that_had_jumped_from_above_the_head_gives_its_accounts() {
    let chain = Chain::busy();
    chain.jump_kept(36..=38);
    chain.assert_filled(25, SMALL_FILES, &[(0, 0), (11, 0)]);
}

#[test]
fn a_kept_state_whose_log_has_lost_changes_gives_its_accounts() {
    let chain = Chain::busy();
    chain.rot_kept_log();
    chain.assert_filled(40, SMALL_FILES, &[(0, 0), (7, 0)]);
}

/// Its runs are of different ages, and each of these holes lies within one.
#[test]
fn so_does_one_that_has_lost_all_of_its_log() {
    let chain = Chain::busy();
    chain.files("log").into_iter().for_each(|file| fs::remove_file(file).unwrap());
    chain.assert_filled(40, LARGE_STATE, &[(11, 0), (7, 2)]);
}

/// A known issue: see `journal/bug-state-put-back-with-new-damage.md`.
#[test]
#[should_panic(expected = "its accounts stay unavailable")]
fn a_large_kept_state_that_had_jumped_twice_gives_large_holes() {
    let chain = Chain::busy();
    chain.jump_kept(32..=33);
    chain.jump_kept(36..=37);
    chain.assert_filled(40, LARGE_STATE, &[(4, 0)]);
}

#[test]
fn a_large_kept_state_that_had_jumped_from_above_the_head_gives_its_stale_accounts() {
    let chain = Chain::busy();
    chain.jump_kept(36..=38);
    chain.assert_filled(25, LARGE_STATE, &ALL_SIZES);
    chain.assert_filled(25, LITTLE_MEMORY, &[(0, 0), (0, 2)]);
}

/// A known issue, in the same entry.
#[test]
#[should_panic(expected = "its accounts stay unavailable")]
fn a_large_kept_state_that_had_jumped_from_above_the_head_needs_no_anchor() {
    let chain = Chain::busy();
    chain.jump_kept(36..=38);
    Store::open(chain.kept.path(), SMALL_FILES).unwrap().drop_anchor().unwrap();
    chain.assert_filled(25, LARGE_STATE, &[(11, 0)]);
}

/// A known issue, in the same entry.
#[test]
#[should_panic(expected = "its accounts stay unavailable")]
fn a_large_kept_state_whose_log_has_lost_changes_gives_its_accounts() {
    let chain = Chain::busy();
    chain.rot_kept_log();
    chain.assert_filled(40, LARGE_STATE, &[(7, 0)]);
}

/// A known issue, in the same entry. The hole covers runs of different ages.
#[test]
#[should_panic(expected = "its accounts stay unavailable")]
fn a_kept_state_that_has_lost_all_of_its_log_gives_large_holes() {
    let chain = Chain::busy();
    chain.files("log").into_iter().for_each(|file| fs::remove_file(file).unwrap());
    chain.assert_filled(40, SMALL_FILES, &[(0, 0)]);
}

/// A known issue, in the same entry. The blocks make 400 accounts, and the ranges can tell each other of 160.
#[test]
#[should_panic(expected = "its accounts stay unavailable")]
fn a_hole_over_several_ranges_is_filled_however_many_accounts_it_has_made() {
    Chain::of(1, |number| ACCOUNTS + number).assert_filled(40, FEW_PAYEES, &[(0, 2)]);
}

/// Block 21 makes an account that makes others in block 22. It shows as new only once the ranges know that those are.
#[test]
fn ranges_tell_each_other_of_new_accounts_that_have_made_new_accounts() {
    let (mut blocks, id) = (Chain::busy().blocks, ChainId([0; 32]));
    for from in 0..SENDERS {
        let new = account_key(SENDERS + from);
        blocks[20][from] = account_key(from).transfer(&id, new.address(), 100, 20);
        blocks[21].push(new.transfer(&id, address(2 * ACCOUNTS + from), 5, 0));
    }
    Chain::with(blocks).assert_filled(20, LARGE_STATE, &[(0, 2)]);
}

/// Each sender pays ten accounts, and there is room for eight.
#[test]
fn a_hole_is_filled_although_the_payees_of_one_sender_do_not_fit_in_memory() {
    let config = Config { page_cache_bytes: 4 * 10 * BYTES_A_MEND_ENTRY, ..SMALL_FILES };
    Chain::new().assert_filled(40, config, &[(11, 0)]);
}

/// Each of the last ten blocks has 40 payees of one sender, and there is room for 30.
const FEW_PAYEES: Config = Config { page_cache_bytes: 4 * 40 * BYTES_A_MEND_ENTRY, ..SMALL_FILES };

#[test]
fn a_sender_whose_payees_are_all_old_takes_no_pass_to_count_them() {
    let chain = Chain::of(1, |number| 100 + number);
    let (store, reads) = (chain.without_the_sender(40, 4), std::cell::Cell::new(0));
    borrow_by(&store, (chain.kept.path(), FEW_PAYEES, 0), |at| {
        reads.set(reads.get() + usize::from(at == 40));
        std::future::ready(chain.blocks.get(at as usize - 1).cloned())
    });
    chain.assert_whole(&store);
    assert_eq!(reads.get(), 2);
}

/// The hole is too large for its fees to be guessed. In ranges it is also taken in parts.
#[test]
fn the_accounts_that_one_sender_has_made_are_counted_a_range_at_a_time() {
    let chain = Chain::of(1, mixed);
    chain.assert_sender_filled(&[(40, 0), (40, 2), (40, 6), (20, 0), (20, 2)]);
}

/// Its count differs from age to age. Some senders are stale, and others are not.
#[test]
fn so_they_are_if_the_kept_state_had_jumped() {
    for heights in [33..=33, 33..=36] {
        let chain = Chain::of(1, mixed);
        chain.jump_kept(heights);
        chain.assert_sender_filled(&[(40, 0), (40, 2), (33, 0), (32, 0)]);
    }
}

/// A range of the kept state takes the accounts of that run for absent, but the head has them.
#[test]
fn payees_in_a_run_that_the_kept_state_has_lost_do_not_pass_for_new() {
    let (chain, sender) = (Chain::of(1, mixed), address(0).key());
    let (range, hole) = (Position::of(&sender, 1), Position::of(&sender, 4));
    let is_beside_the_hole = |run: &PathBuf| {
        let bytes = fs::read(run).unwrap();
        fs::remove_file(run).unwrap();
        let kept = Store::view_of(chain.kept.path(), SMALL_FILES).unwrap().head().unwrap();
        let holes = kept.holes(&keys(&chain.blocks[30..].concat())).unwrap();
        let lost = Vec::from_iter(holes.into_iter().flat_map(|it| it.keys));
        fs::write(run, bytes).unwrap();
        !lost.is_empty() && lost.iter().all(|key| range.covers(key) && !hole.covers(key))
    };
    fs::remove_file(chain.files("run").into_iter().find(is_beside_the_hole).unwrap()).unwrap();
    let store = chain.without_the_sender(40, 4);
    let block = |at: u64| std::future::ready(chain.blocks.get(at as usize - 1).cloned());
    borrow_by(&store, (chain.kept.path(), FEW_PAYEES, 1), block);
    chain.assert_whole(&store);
}

/// The blocks make nearly all accounts, so that most branches were not there before them.
#[test]
fn branches_that_only_the_newer_state_has_are_undone() {
    let (kept, value) = (tempfile::tempdir().unwrap(), Account { balance: 1 << 30, nonce: 0 });
    let pay =
        |at: usize| account_key(0).transfer(&ChainId([0; 32]), address(99 + at), 5, at as u64);
    let (block, newer) =
        (Vec::from_iter((0..2000).map(pay)), Store::open(kept.path(), SMALL_FILES));
    let mut leaves =
        Vec::from_iter((0..9).map(|it| Leaf { key: address(it).key(), value: value.to_value() }));
    leaves.sort_by_key(|leaf| leaf.key);
    let (newer, store) = (newer.unwrap(), Store::open_on(MemoryDisk::new(), SMALL_FILES).unwrap());
    let head = newer.load(leaves).unwrap();
    let update = execute(head.prove(&keys(&block)).unwrap(), &block, Fees { account: 0, ..FEES });
    newer.finalize(&newer.stage(&head, update.unwrap()).unwrap()).unwrap();
    newer.flush().unwrap();
    store.jump(0, head.root()).unwrap();
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    runtime.block_on(async {
        let (job, fees) = (Background::default().job(1), Fees { account: 0, ..FEES });
        let (kept, block) = ((kept.path(), SMALL_FILES, 0), |_| async { Some(block.clone()) });
        crate::state::borrow::borrow(&store, kept, (fees, 0, Duration::ZERO), block, &job)
            .await
            .unwrap();
    });
    assert!(store.is_complete() && store.check().unwrap().leaves == 9);
}

#[test]
fn a_hole_whose_changed_accounts_do_not_fit_in_memory_is_filled() {
    Chain::busy().assert_filled(40, LITTLE_MEMORY, &ALL_SIZES);
}

#[test]
fn a_block_that_is_late_once_does_not_end_a_long_attempt() {
    let (chain, asked) = (&Chain::busy(), &std::cell::Cell::new(0));
    let block = |height: u64| async move {
        tokio::time::pause();
        tokio::time::advance(Duration::from_secs(200)).await;
        tokio::time::resume();
        chain
            .blocks
            .get(height as usize - 1)
            .cloned()
            .filter(|_| asked.replace(height) == height || height == 40)
    };
    let store = chain.blank_at_40(0);
    borrow_by(&store, (chain.kept.path(), SMALL_FILES, 0), block);
    chain.assert_whole(&store);
}

/// A block that is not the chain's stands for any mistake.
#[test]
fn no_part_is_stored_unless_all_combine_to_the_hash_of_their_hole() {
    let mut chain = Chain::busy();
    chain.jump_kept(33..=36);
    [25, 32, 38].into_iter().for_each(|at| chain.blocks[at][0].amount += 1);
    for (height, config, depth) in
        [(40, LITTLE_MEMORY, 0), (40, SMALL_FILES, 2), (35, SMALL_FILES, 2), (20, SMALL_FILES, 2)]
    {
        let store = chain.blank_at(height);
        let block = |at: u64| std::future::ready(chain.blocks.get(at as usize - 1).cloned());
        borrow_by(&store, (chain.kept.path(), config, depth), block);
        assert_eq!(store.missing(Position::ROOT, 9, 9).unwrap().unwrap().subtrees.len(), 1);
        assert_eq!(store.progress(), 0.0);
    }
}
