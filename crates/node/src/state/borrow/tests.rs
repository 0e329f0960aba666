//! Kept states in real folders, which no attempt may change.

mod changed;

use std::collections::BTreeSet;

use kestrel_ledger::testing::account_key;
use kestrel_ledger::{Account, Address, ChainId, execute, keys};
use kestrel_store::MemoryDisk;
use kestrel_trie::{Fragment, Hash, Key, Leaf, Lookup, Value};
use kestrel_work::Background;

use super::*;

const FEES: Fees = Fees { transfer: 1, account: 7 };
/// A state of some megabytes has many runs and segments.
const SMALL_FILES: Config =
    Config { retain: 3, memory_bytes: 1 << 32, page_cache_bytes: 1 << 32, file_bytes: 32 << 10 };
const ACCOUNTS: usize = 40_000;
const SENDERS: usize = 40;

/// The last has this `value`.
fn leaves(value: u8) -> Vec<Leaf> {
    let leaf = |number: u16| {
        let mut key = Key([0; 32]);
        key.0[..2].copy_from_slice(&number.to_be_bytes());
        Leaf { key, value: Value::new(&[if number == u16::MAX { value } else { 0 }]).unwrap() }
    };
    (0..=u16::MAX).map(leaf).collect()
}

fn bare(root: Hash, folder: &Path) -> Store {
    let store = Store::open(folder, Config::default()).unwrap();
    store.jump(9, root).unwrap();
    store
}

fn borrow(store: &Store, kept: &Path) {
    borrow_with(store, kept, 0, &[]);
}

/// In ranges of this `depth`, and with these `blocks` from height 1 on.
fn borrow_with(store: &Store, kept: &Path, depth: usize, blocks: &[Vec<Transfer>]) {
    let block = |height: u64| std::future::ready(blocks.get(height as usize - 1).cloned());
    borrow_by(store, (kept, SMALL_FILES, depth), block);
}

fn borrow_by<F: Future<Output = Option<Vec<Transfer>>>>(
    store: &Store,
    (kept, config, depth): (&Path, Config, usize),
    block: impl Fn(u64) -> F,
) {
    let files = || {
        let files = fs::read_dir(kept).unwrap().map(|it| it.unwrap().path());
        BTreeSet::from_iter(files.map(|it| (fs::read(&it).ok(), it)))
    };
    let before = files();
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    runtime.block_on(async {
        let job = Background::default().job(1);
        super::borrow(store, (kept, config, depth), (FEES, 100, Duration::ZERO), block, &job)
            .await
            .unwrap();
    });
    assert!(files() == before, "the kept state has changed");
}

#[test]
fn all_that_has_not_changed_is_taken_and_nothing_else() {
    let kept = tempfile::tempdir().unwrap();
    Store::open(kept.path(), Config::default()).unwrap().load(leaves(1)).unwrap();
    let state = Fragment::from_leaves(Position::ROOT, &leaves(2)).unwrap();
    let store = Store::open_on(MemoryDisk::new(), Config::default()).unwrap();
    store.jump(9, state.hash()).unwrap();
    borrow(&store, kept.path());
    assert_eq!(store.progress(), 0.0);

    let changed = leaves(2).pop().unwrap().key;
    store.import(&[state.prove(Position::ROOT, &[changed]).unwrap()]).unwrap();
    borrow(&store, kept.path());
    assert!(store.is_complete() && store.check().unwrap().leaves == 65_536);
}

#[test]
fn a_single_path_that_a_kept_state_had_fetched_is_taken() {
    let [kept, home] = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let (state, leaf) =
        (Fragment::from_leaves(Position::ROOT, &leaves(1)).unwrap(), &leaves(1)[777]);
    let fetched = bare(state.hash(), kept.path());
    fetched.import(&[state.prove(Position::ROOT, &[leaf.key]).unwrap()]).unwrap();
    fetched.flush().unwrap();
    drop(fetched);

    let store = bare(state.hash(), home.path());
    borrow(&store, kept.path());
    let found = store.head().unwrap().prove(&[leaf.key]).unwrap().get(&leaf.key);
    assert_eq!(found, Lookup::Present(leaf.value));
}

/// An empty folder would pass for a kept state.
#[test]
fn a_state_that_has_just_been_put_back_is_not_made_again() {
    let home = tempfile::tempdir().unwrap();
    let gone = home.path().join("rewound-1");
    assert!(Store::view_of(&gone, Config::default()).is_err() && !gone.exists());
}

fn address(index: usize) -> Address {
    match index {
        ..SENDERS => account_key(index).address(),
        _ => Address(Key::of(&index.to_le_bytes()).0),
    }
}

/// A chain of 40 blocks, in which every third payment makes an account. Its state was kept at height 30.
struct Chain {
    kept: tempfile::TempDir,
    blocks: Vec<Vec<Transfer>>,
    /// It is at height 40.
    peer: Store,
    /// The root at each height.
    roots: Vec<Hash>,
}

impl Chain {
    fn new() -> Self {
        Self::of(SENDERS, |number| number * 7919 % (ACCOUNTS / 2 * 3))
    }

    /// The same with so many `senders`, who take turns, and this `payee` for the payment of each number.
    fn of(senders: usize, payee: impl Fn(usize) -> usize) -> Self {
        let block = |block: usize| {
            let pay = |number: usize| {
                let (to, nonce) = (address(payee(number)), (number / senders) as u64);
                account_key(number % senders).transfer(&ChainId([0; 32]), to, 5, nonce)
            };
            Vec::from_iter((SENDERS * block..SENDERS * (block + 1)).map(pay))
        };
        Self::with((0..40).map(block).collect())
    }

    fn with(blocks: Vec<Vec<Transfer>>) -> Self {
        let kept = tempfile::tempdir().unwrap();
        let value = Account { balance: 1_000_000, nonce: 0 }.to_value();
        let mut leaves =
            Vec::from_iter((0..ACCOUNTS).map(|it| Leaf { key: address(it).key(), value }));
        leaves.sort_by_key(|leaf| leaf.key);
        let grown = |store: Store, blocks: &[Vec<Transfer>]| {
            let mut head = store.load(leaves.clone()).unwrap();
            let mut roots = vec![head.root()];
            for (number, block) in blocks.iter().enumerate() {
                let update = execute(head.prove(&keys(block)).unwrap(), block, FEES).unwrap();
                head = store.stage(&head, update).unwrap();
                store.finalize(&head).unwrap();
                roots.push(head.root());
                // So its runs have different ages.
                while number % 10 == 4 && store.maintain().unwrap() {}
            }
            store.flush().unwrap();
            (store, roots)
        };
        grown(Store::open(kept.path(), SMALL_FILES).unwrap(), &blocks[..30]);
        let all_versions = Config { retain: 40, ..SMALL_FILES };
        let (peer, roots) =
            grown(Store::open_on(MemoryDisk::new(), all_versions).unwrap(), &blocks);
        Self { kept, blocks, peer, roots }
    }

    /// A store that holds nothing of the kept state's root.
    fn blank_at_30(&self) -> Store {
        self.blank_at(30)
    }

    fn blank_at(&self, height: u64) -> Store {
        let store = Store::open_on(MemoryDisk::new(), Config::default()).unwrap();
        store.jump(height, self.roots[height as usize]).unwrap();
        store
    }

    /// A store that has only so many levels of the newest state.
    fn blank_at_40(&self, levels: usize) -> Store {
        let (store, head) = (self.blank_at_30(), self.peer.head().unwrap());
        store.jump(40, head.root()).unwrap();
        let top = head.subtree(Position::ROOT, Limit::Levels(levels)).unwrap();
        store.import(top.filter(|_| levels > 0).as_slice()).unwrap();
        store
    }

    fn files(&self, extension: &str) -> Vec<PathBuf> {
        let all = fs::read_dir(self.kept.path()).unwrap().map(|it| it.unwrap().path());
        let mut all = Vec::from_iter(all.filter(|it| it.extension().unwrap() == extension));
        all.sort();
        all
    }

    fn assert_whole(&self, store: &Store) {
        assert!(store.is_complete(), "its accounts stay unavailable: {}", store.progress());
        let report = store.check().unwrap();
        assert_eq!((report.leaves, report.damaged_cells), (self.peer.check().unwrap().leaves, 0));
    }
}

#[test]
fn the_unchanged_accounts_of_a_hole_that_has_changed_are_taken() {
    let chain = Chain::new();
    for levels in [0, 4, 13] {
        let store = chain.blank_at_40(levels);
        borrow_with(&store, chain.kept.path(), 0, &chain.blocks);
        chain.assert_whole(&store);
    }
}

/// A block that is not the chain's stands for any mistake.
#[test]
fn nothing_is_taken_from_a_changed_hole_that_its_hash_does_not_bear_out() {
    let mut chain = Chain::new();
    chain.blocks[35][0].amount += 1;
    let store = chain.blank_at_40(0);
    borrow_with(&store, chain.kept.path(), 0, &chain.blocks);
    assert_eq!(store.missing(Position::ROOT, 9, 9).unwrap().unwrap().subtrees.len(), 1);
    assert_eq!(store.progress(), 0.0);
}

/// A known issue: see `journal/bug-state-put-back-with-new-damage.md`. One account of the hole has changed.
#[test]
#[should_panic(expected = "its accounts stay unavailable")]
fn a_hole_that_has_changed_is_filled_without_the_blocks() {
    let kept = tempfile::tempdir().unwrap();
    Store::open(kept.path(), Config::default()).unwrap().load(leaves(1)).unwrap();
    let store = Store::open_on(MemoryDisk::new(), Config::default()).unwrap();
    store.jump(9, Fragment::from_leaves(Position::ROOT, &leaves(2)).unwrap().hash()).unwrap();
    borrow(&store, kept.path());
    assert!(store.progress() > 0.5, "its accounts stay unavailable");
}

#[test]
fn a_hole_that_has_changed_is_filled_although_it_is_larger_than_a_range() {
    let chain = Chain::new();
    let store = chain.blank_at_40(0);
    borrow_with(&store, chain.kept.path(), 4, &chain.blocks);
    chain.assert_whole(&store);
}

/// Which payments made an account, and so paid its fee, shows only in the other ranges.
#[test]
fn large_holes_that_have_changed_are_filled_although_they_have_made_accounts_in_each_other() {
    let chain = Chain::new();
    let store = chain.blank_at_40(4);
    borrow_with(&store, chain.kept.path(), 4, &chain.blocks);
    chain.assert_whole(&store);
}

/// A small state stands in for one of 12 GB. Its segments are 256 times smaller, and so is the room for them.
#[test]
fn a_large_kept_state_is_borrowed_from_with_little_memory_to_spare() {
    let chain = Chain::new();
    for megabytes in [2200, 2000, 64] {
        let config = Config { page_cache_bytes: megabytes << 20, ..Config::default() };
        assert!(depth_of_ranges(60_000_000_000, config).is_some(), "with {megabytes} MB");
        let depth = depth_of_ranges(12_000_000_000, config).unwrap();
        let config = Config { page_cache_bytes: megabytes << 12, ..SMALL_FILES };
        let store = chain.blank_at_30();
        borrow_by(&store, (chain.kept.path(), config, depth.min(5)), |_| std::future::ready(None));
        assert!(store.is_complete() && store.check().unwrap().is_sound());
    }
}

/// The kept state has all accounts of height 30, below a hole of height 35.
#[test]
fn the_stale_accounts_of_a_kept_state_that_had_jumped_are_brought_up_to_date() {
    let chain = Chain::new();
    let kept = Store::open(chain.kept.path(), SMALL_FILES).unwrap();
    kept.jump(35, chain.roots[35]).unwrap();
    kept.flush().unwrap();
    drop(kept);
    let view = Store::view_of(chain.kept.path(), SMALL_FILES).unwrap();
    assert!(view.head().unwrap().height() == 35 && view.stats().head_bytes > 0);

    let store = chain.blank_at_40(13);
    borrow_with(&store, chain.kept.path(), 0, &chain.blocks);
    chain.assert_whole(&store);
}

/// The blocks between the two are undone.
#[test]
fn a_hole_that_has_changed_is_filled_from_a_kept_state_that_is_newer_than_the_head() {
    let chain = Chain::new();
    let store = chain.blank_at(29);
    borrow_with(&store, chain.kept.path(), 0, &chain.blocks);
    assert!(store.is_complete(), "its accounts stay unavailable: {}", store.progress());
}

/// Each of the ten blocks puts the clock forward.
#[test]
fn a_hole_that_has_changed_is_filled_although_the_blocks_take_over_ten_minutes_to_read() {
    let chain = &Chain::new();
    let with_seconds_a_block = |seconds: u64| {
        let block = |height: u64| async move {
            tokio::time::pause();
            tokio::time::advance(Duration::from_secs(seconds)).await;
            tokio::time::resume();
            chain.blocks.get(height as usize - 1).cloned()
        };
        let store = chain.blank_at_40(0);
        borrow_by(&store, (chain.kept.path(), SMALL_FILES, 0), block);
        store
    };
    assert!(with_seconds_a_block(1).is_complete(), "it fails with quick blocks too");
    chain.assert_whole(&with_seconds_a_block(70));
}

/// A small state stands in for it, in as many ranges. The first hole is larger than those, and the others have changed.
#[test]
fn a_kept_state_of_the_real_size_is_borrowed_from() {
    let depth = depth_of_ranges(60_000_000_000, Config::default());
    let (depth, chain) = (depth.expect("its accounts stay unavailable"), Chain::new());
    let store = chain.blank_at_30();
    borrow_with(&store, chain.kept.path(), depth, &[]);
    assert!(store.is_complete() && store.check().unwrap().damaged_cells == 0);

    let (all_but_one, head) = (chain.blank_at_40(depth), chain.peer.head().unwrap());
    let ranges = BTreeSet::from_iter((0..=u8::MAX).map(|it| Position::of(&Key([it; 32]), depth)));
    for range in ranges.into_iter().filter(|it| !it.covers(&address(0).key())) {
        let piece = head.subtree(range, Limit::Leaves(usize::MAX)).unwrap();
        all_but_one.import(piece.as_slice()).unwrap();
    }
    for store in [all_but_one, chain.blank_at_40(13)] {
        borrow_with(&store, chain.kept.path(), depth, &chain.blocks);
        chain.assert_whole(&store);
    }
}

/// Some of the ranges lie within a run, and others have several.
#[test]
fn a_range_of_a_kept_state_has_its_true_hash_and_little_else_in_memory() {
    let chain = Chain::new();
    let whole = Store::view_of(chain.kept.path(), SMALL_FILES).unwrap().head().unwrap();
    let cells = |it: &Version| it.region(Position::ROOT).unwrap().parts(64).len();
    for range in [2, 4, 8].map(|depth| Position::of(&Key([0x5a; 32]), depth)) {
        let (part, _) = Store::view_of_range(chain.kept.path(), SMALL_FILES, range).unwrap();
        let hash = |it: &Version| it.subtree(range, Limit::Levels(1)).unwrap().unwrap().hash();
        assert_eq!((part.height(), hash(&part)), (30, hash(&whole)));
        assert!(cells(&part) < (2 * cells(&whole)) >> range.depth().min(4));
    }
}

/// A link to nothing cannot be opened, and a folder cannot be read.
#[test]
fn one_unreadable_run_of_a_kept_state_costs_only_its_own_accounts() {
    let spoilers: [fn(&Path); 2] = [
        |file| std::os::unix::fs::symlink("nothing", file).unwrap(),
        |file| fs::create_dir_all(file.join("a name that gives the folder a size")).unwrap(),
    ];
    for spoil in spoilers {
        let chain = Chain::new();
        let run = chain.files("run").pop().unwrap();
        fs::remove_file(&run).unwrap();
        spoil(&run);
        for depth in [0, 4] {
            let store = chain.blank_at_30();
            borrow_with(&store, chain.kept.path(), depth, &[]);
            assert!(store.progress() > 0.9, "{} is held", store.progress());
            assert_eq!(store.check().unwrap().damaged_cells, 0);
        }
    }
}

#[test]
fn a_kept_state_whose_log_is_unreadable_still_gives_its_runs() {
    let [kept, home] = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let root = Store::open(kept.path(), SMALL_FILES).unwrap().load(leaves(1)).unwrap().root();
    let log = kept.path().join("0000000000000001.log");
    fs::remove_file(&log).unwrap();
    fs::create_dir(&log).unwrap();
    let store = bare(root, home.path());
    borrow(&store, kept.path());
    assert!(store.is_complete() && store.check().unwrap().leaves == 65_536);
}
