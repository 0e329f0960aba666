//! Rot on the device is found although the page cache hides it, and the cached copy is saved.

use kestrel_store::Disk;

use super::*;

const ACCOUNTS: u64 = 20_000;
const CACHED: Config = Config { page_cache_bytes: u64::MAX, ..SMALL };

fn loaded_on(disk: &MemoryDisk) -> Store {
    let store = Store::open_on(disk.clone(), CACHED).unwrap();
    store.load(genesis(ACCOUNTS)).unwrap();
    store.flush().unwrap();
    store
}

/// Each file of this kind, with its content.
fn contents(disk: &MemoryDisk, kind: &str) -> Vec<(String, Vec<u8>)> {
    let read = |name: String| {
        let file = disk.open(&name).unwrap();
        let mut content = vec![0; file.size().unwrap() as usize];
        assert!(file.read(0, &mut content).unwrap());
        (name, content)
    };
    disk.list().unwrap().into_iter().filter(|name| name.ends_with(kind)).map(read).collect()
}

/// Rots the newest copy of `bytes` in a file of this kind, and returns the name of that file.
fn rot(disk: &MemoryDisk, kind: &str, bytes: &[u8]) -> String {
    let find = |(name, content): (String, Vec<u8>)| {
        Some((name, content.windows(bytes.len()).rposition(|window| window == bytes)?))
    };
    let (name, at) = contents(disk, kind).into_iter().rev().find_map(find).unwrap();
    disk.rot_under_cache(&name, at + bytes.len() / 2);
    name
}

fn rot_account(disk: &MemoryDisk, kind: &str, account: u64) -> String {
    rot(disk, kind, &leaf(account, 0).key.0[4..])
}

fn scrub_a_lap(store: &Store) {
    let first = Position::ROOT.first_key();
    let mut from = store.scrub(first, 30_000).unwrap();
    while from != first {
        from = store.scrub(from, 30_000).unwrap();
    }
}

fn accounts_after_a_boot(disk: &MemoryDisk) -> u64 {
    Store::open_on(disk.after_power_loss(0), CACHED).unwrap().check().unwrap().leaves
}

#[test]
fn after_a_lap_of_the_scrub_the_device_has_every_account() {
    for blocks in [0, 2, 9] {
        let disk = MemoryDisk::new();
        let store = loaded_on(&disk);
        (0..blocks).for_each(|_| drop(commit(&store, 10)));
        store.flush().unwrap();
        [7777, 1230, 19_000].into_iter().for_each(|it| drop(rot_account(&disk, "run", it)));
        assert!(accounts_after_a_boot(&disk) < ACCOUNTS);

        scrub_a_lap(&store);
        assert!(store.is_complete() && !store.is_suspect());
        assert_eq!(accounts_after_a_boot(&disk), ACCOUNTS);
        let merged = store.stats().merged_bytes;
        scrub_a_lap(&store);
        assert_eq!(store.stats().merged_bytes, merged);
    }
}

#[test]
fn the_cells_of_a_fill_are_saved_too() {
    let (source, disk) = (loaded(ACCOUNTS), MemoryDisk::new());
    let (head, store) = (commit(&source, 10), Store::open_on(disk.clone(), CACHED).unwrap());
    store.jump(head.height(), head.root()).unwrap();
    store.import(&[head.subtree(Position::ROOT, ALL).unwrap().unwrap()]).unwrap();
    store.flush().unwrap();
    rot_account(&disk, "heap", 7777);
    assert!(accounts_after_a_boot(&disk) < ACCOUNTS);

    scrub_a_lap(&store);
    assert_eq!(accounts_after_a_boot(&disk), ACCOUNTS);
}

#[test]
fn a_check_names_the_file_and_saves_its_cells_beside_one_that_the_cache_has_lost_too() {
    let disk = MemoryDisk::new();
    let store = loaded_on(&disk);
    let name = rot_account(&disk, "run", 7777);
    disk.open(&name).unwrap().uncache();
    let left = accounts_after_a_boot(&disk);
    disk.rot_under_cache(&name, 10);
    assert!(accounts_after_a_boot(&disk) < left);

    let report = store.check().unwrap();
    assert_eq!((report.damaged_cells, report.damaged_files), (1, vec![name]));
    assert_eq!(accounts_after_a_boot(&disk), left);
}

#[test]
fn a_check_finds_rot_in_the_log_and_in_the_outline_of_a_run() {
    for kind in ["log", "run"] {
        let disk = MemoryDisk::new();
        let store = loaded_on(&disk);
        let roots: Vec<_> = (0..9).map(|_| commit(&store, 10).root()).collect();
        store.flush().unwrap();
        let (_, run) = contents(&disk, "run").remove(0);
        let name =
            rot(&disk, kind, if kind == "log" { &roots[3].0 } else { &run[run.len() - 16..] });
        assert_eq!(store.check().unwrap().damaged_files, [name]);
    }
}

#[test]
fn a_scrub_that_cannot_save_a_cell_fails_and_keeps_the_cached_copy() {
    let disk = MemoryDisk::new();
    let store = loaded_on(&disk);
    rot_account(&disk, "run", 7777);
    disk.set_capacity(Some(disk.used_bytes()));
    assert!(matches!(store.scrub(leaf(7777, 0).key, 1), Err(Error::DiskFull)));

    disk.set_capacity(None);
    store.scrub(leaf(7777, 0).key, 1).unwrap();
    assert_eq!(accounts_after_a_boot(&disk), ACCOUNTS);
}

#[test]
fn a_device_that_fails_every_read_is_not_filled_with_copies() {
    let disk = MemoryDisk::new();
    let store = loaded_on(&disk);
    (0..2).for_each(|_| drop(commit(&store, 10)));
    store.flush().unwrap();
    rot_account(&disk, "run", 7777);
    let (used, key) = (disk.used_bytes(), leaf(7777, 0).key);

    disk.fail_reads_under_cache(true);
    let failures = (0..10).filter(|_| store.scrub(key, 1).is_err()).count();
    maintain(&store);
    assert_eq!((disk.used_bytes(), failures), (used, 10));

    disk.fail_reads_under_cache(false);
    store.scrub(key, 1).unwrap();
    assert_eq!(accounts_after_a_boot(&disk), ACCOUNTS);
}
