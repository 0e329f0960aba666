//! Recently used cells stay in memory when the state is too large for the page cache.

use super::*;

const ACCOUNTS: u64 = 400_000;
/// An eighth of this, 2 MB, is for the cells, of which the state has 16 MB.
const CONFIG: Config = Config { memory_bytes: 16 << 20, page_cache_bytes: 0, ..SMALL };

fn reopened(config: Config) -> Store {
    let disk = MemoryDisk::new();
    Store::open_on(disk.clone(), config).unwrap().load(genesis(ACCOUNTS)).unwrap();
    Store::open_on(disk, config).unwrap()
}

/// The reads that a proof of these accounts takes.
fn reads(store: &Store, accounts: impl Iterator<Item = u64>) -> u64 {
    let (before, keys) = (store.stats().reads, Vec::from_iter(accounts.map(|n| leaf(n, 0).key)));
    assert!(store.head().unwrap().prove(&keys).unwrap().holes(&keys).is_empty());
    store.stats().reads - before
}

#[test]
fn hot_accounts_and_a_block_that_was_read_ahead_cost_no_reads_among_cold_ones_and_scans() {
    let store = reopened(CONFIG);
    (0..2).for_each(|_| _ = reads(&store, 0..200));
    for block in 1..60 {
        let cold = || block * 1000..block * 1000 + 300;
        assert!(reads(&store, cold()) > 200);
        assert_eq!(reads(&store, cold().chain(0..200)), 0, "block {block}");
        if block % 20 == 0 {
            store.head().unwrap().subtree(Position::ROOT, ALL).unwrap();
        }
        assert!(store.stats().cache_bytes <= CONFIG.memory_bytes / 8);
    }
}

#[test]
fn a_state_that_fits_the_page_cache_is_not_kept_twice() {
    let store = reopened(Config { page_cache_bytes: u64::MAX, ..CONFIG });
    reads(&store, 0..200);
    assert_eq!(store.stats().cache_bytes, 0);
}

#[test]
fn a_cell_whose_reader_keeps_the_path_is_kept_from_its_second_read_on() {
    let store = reopened(CONFIG);
    let read = |_| {
        store.head().unwrap().paths_with(
            &[leaf(7, 0).key],
            kestrel_store::Reads::All,
            &Default::default(),
        );
        store.stats().cache_bytes > 0
    };
    assert_eq!([1, 2].map(read), [false, true]);
}
