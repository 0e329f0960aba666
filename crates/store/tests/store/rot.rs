//! Rot on every disk at once. No store has a whole peer, so each must know what it still holds.
//! Rot that leaves a part unconfirmed on all of them is made up for by the pieces and the blocks.

use kestrel_store::Disk;

use super::owner::rolled;
use super::*;

const ACCOUNTS: u64 = 40_000;
const SECTOR: u64 = 4096;
/// Its cells are small, and its log is one file.
const ROOMY: Config = Config { file_bytes: 128 << 10, memory_bytes: 1 << 32, ..SMALL };

/// The disk of a store that has executed one block of so many keys, and has synced it.
fn disk_after_block(keys: u64) -> (MemoryDisk, Version) {
    let disk = MemoryDisk::new();
    let store = Store::open_on(disk.clone(), ROOMY).unwrap();
    store.load(genesis(ACCOUNTS)).unwrap();
    let head = commit(&store, keys);
    store.flush().unwrap();
    // As if files had been deleted on the word of that frame, so that rot there is no torn end.
    disk.create("0000000000000002.synced").unwrap();
    disk.sync().unwrap();
    (disk, head)
}

fn names(disk: &MemoryDisk, kind: &str) -> Vec<String> {
    let mut names = disk.list().unwrap();
    names.retain(|name| name.ends_with(kind));
    names.sort();
    names
}

fn log_bytes(disk: &MemoryDisk) -> u64 {
    disk.open(&names(disk, "log")[0]).unwrap().size().unwrap()
}

/// Opens a copy of the disk, in whose log these `(offset, length)` are inverted.
fn with_rotten_log(disk: &MemoryDisk, places: &[(u64, u64)]) -> Store {
    let disk = disk.after_power_loss(0);
    let log = disk.open(&names(&disk, "log")[0]).unwrap();
    for &(offset, length) in places {
        let mut bytes = vec![0; length.min(log_bytes(&disk) - offset) as usize];
        assert!(log.read(offset, &mut bytes).unwrap());
        log.write(offset, &Vec::from_iter(bytes.iter().map(|byte| !byte))).unwrap();
    }
    Store::open_on(disk, ROOMY).unwrap()
}

/// Opens a copy of the disk that lacks its run with this number.
fn without_run(disk: &MemoryDisk, number: usize) -> Store {
    let disk = disk.after_power_loss(0);
    disk.remove(&names(&disk, "run")[number]).unwrap();
    Store::open_on(disk, ROOMY).unwrap()
}

/// Gives each store all that any of them holds under its head.
fn share(stores: &[Store]) {
    stores.iter().for_each(maintain);
    let held = |store: &Store| store.head()?.subtree(Position::ROOT, ALL).unwrap();
    let held = Vec::from_iter(stores.iter().filter_map(held));
    stores.iter().for_each(|store| store.import(&held).unwrap());
}

fn assert_whole(stores: &[Store]) {
    let held = Vec::from_iter(stores.iter().map(Store::progress));
    assert!(stores.iter().all(Store::is_complete), "the state is lost: {held:?}");
    stores.iter().for_each(|store| assert_eq!(store.check().unwrap().leaves, ACCOUNTS));
}

/// Makes it whole at `head` from its own pieces. The first `blocks` had so many `keys`, and the rest none.
fn roll(store: &Store, head: &Version, blocks: u64, keys: u64) {
    let changes = |height| if height <= blocks { changes_at(height, keys) } else { Vec::new() };
    let later = |height| Vec::from_iter((height + 1..=head.height()).flat_map(changes));
    store.jump(head.height(), head.root()).unwrap();
    let leaves = rolled(store.pieces(Position::ROOT), |height, _| later(height));
    store.import(&[Fragment::from_leaves(Position::ROOT, &leaves).unwrap()]).unwrap();
}

#[test]
fn stores_that_each_lost_another_run_complete_each_other() {
    let (disk, _) = disk_after_block(100);
    let runs = names(&disk, "run").len();
    let stores = [0, 1, runs - 1].map(|number| without_run(&disk, number));
    let held = stores.each_ref().map(Store::progress);
    assert_eq!(held, [1.0 - 1.0 / runs as f64; 3], "a lost run costs only its own range");
    share(&stores);
    assert_whole(&stores);
}

#[test]
fn the_crown_is_found_after_a_load_a_fill_a_restart_and_any_number_of_empty_blocks() {
    let disks = [MemoryDisk::new(), MemoryDisk::new()];
    let [founder, joiner] = disks.each_ref().map(|it| Store::open_on(it.clone(), ROOMY).unwrap());
    let check = |store: &Store, disk: &MemoryDisk| {
        store.flush().unwrap();
        let held = without_run(disk, 0).progress();
        assert!((0.5..1.0).contains(&held), "{held} is held at {:?}", store.head());
    };
    founder.load(genesis(ACCOUNTS)).unwrap();
    check(&founder, &disks[0]);
    drop(founder);
    let founder = Store::open_on(disks[0].clone(), ROOMY).unwrap();
    for _ in 0..3 * ROOMY.retain {
        apply(&founder, &[]);
        check(&founder, &disks[0]);
    }

    // A joiner's cells are in heaps, and only its log has their hashes.
    let head = founder.head().unwrap();
    joiner.jump(0, head.root()).unwrap();
    joiner.import(&[head.subtree(Position::ROOT, ALL).unwrap().unwrap()]).unwrap();
    joiner.flush().unwrap();
    // A later frame says that those of the fill were synced.
    apply(&joiner, &[]);
    let held = with_rotten_log(&disks[1], &[(4 * SECTOR, SECTOR)]).progress();
    assert!((0.5..1.0).contains(&held), "{held} of a fill is held");
}

#[test]
fn a_rotten_sector_anywhere_in_a_large_frame_costs_no_account() {
    let (disk, head) = disk_after_block(500);
    for offset in (0..log_bytes(&disk)).step_by(1021) {
        let store = with_rotten_log(&disk, &[(offset, SECTOR)]);
        assert!(store.is_suspect(), "the rot at {offset} is noticed");
        roll(&store, &head, 1, 500);
        assert_eq!(store.progress(), 1.0, "at {offset}");
    }
    let store = with_rotten_log(&disk, &[(3 * SECTOR, SECTOR)]);
    roll(&store, &head, 1, 500);
    assert_whole(&[store]);
}

#[test]
fn a_rotten_byte_anywhere_in_a_small_frame_costs_no_account() {
    let (disk, head) = disk_after_block(3);
    for offset in (0..log_bytes(&disk)).step_by(23) {
        let store = with_rotten_log(&disk, &[(offset, 1)]);
        roll(&store, &head, 1, 3);
        assert_eq!(store.progress(), 1.0, "at {offset}");
    }
}

/// The disk of a store that has executed ten blocks of so many keys each, and the size of their frames.
fn disk_after_small_blocks(keys: u64) -> (MemoryDisk, u64) {
    let disk = MemoryDisk::new();
    let store = Store::open_on(disk.clone(), ROOMY).unwrap();
    store.load(genesis(ACCOUNTS)).unwrap();
    (0..10).for_each(|_| _ = commit(&store, keys));
    store.flush().unwrap();
    let bytes = log_bytes(&disk);
    // These say that the others were synced.
    (0..30).for_each(|_| apply(&store, &[]));
    (disk, bytes)
}

/// A small block's keys lie in many parts of the crown, so any two such losses would meet in some.
#[test]
fn a_rotten_sector_anywhere_among_small_frames_costs_no_account() {
    for keys in [1, 30, 80] {
        let (disk, bytes) = disk_after_small_blocks(keys);
        let head = with_rotten_log(&disk, &[]).head().unwrap();
        for offset in (0..bytes).step_by(1021) {
            let store = with_rotten_log(&disk, &[(offset, SECTOR)]);
            roll(&store, &head, 10, keys);
            assert_eq!(store.progress(), 1.0, "with {keys} keys in a block, at {offset}");
        }
    }
}

#[test]
fn stores_that_each_lost_another_stretch_of_the_last_frame_execute_it_again() {
    let (disk, head) = disk_after_block(2000);
    let stores = [2, 14].map(|sector| with_rotten_log(&disk, &[(sector * SECTOR, 4 * SECTOR)]));
    stores.iter().for_each(|store| assert_eq!(commit(store, 2000), head));
    assert_whole(&stores);
}

/// A run may bear such a number, and a recovery lays only later frames over it.
#[test]
fn the_number_of_a_synced_frame_that_was_lost_is_not_used_again() {
    let (disk, _) = disk_after_block(2000);
    let log = disk.open(&names(&disk, "log")[0]).unwrap();
    log.write(SECTOR, &vec![0; (log_bytes(&disk) - SECTOR) as usize]).unwrap();
    commit(&Store::open_on(disk.clone(), ROOMY).unwrap(), 10);
    assert_eq!(names(&disk, "log").last().unwrap(), "0000000000000003.log");
}

#[test]
fn a_store_that_lost_the_synced_end_of_its_log_opens_whole_before_it() {
    for sector in [1, 10] {
        let (disk, head) = disk_after_block(2000);
        let log = disk.open(&names(&disk, "log")[0]).unwrap();
        let lost = vec![0; (log_bytes(&disk) - sector * SECTOR) as usize];
        log.write(sector * SECTOR, &lost).unwrap();
        for _ in 0..2 {
            let store = Store::open_on(disk.clone(), ROOMY).unwrap();
            assert_eq!((store.head().map(|head| head.height()), store.progress()), (Some(0), 1.0));
        }
        assert_eq!(commit(&Store::open_on(disk.clone(), ROOMY).unwrap(), 2000), head);
        assert_whole(&[Store::open_on(disk, ROOMY).unwrap()]);
    }
}

/// No frame says that the newest segment is there, and none follows to say that the last was synced.
#[test]
fn the_loss_of_the_newest_file_is_not_taken_for_a_power_cut() {
    for (kind, stops_cleanly) in [("log", false), ("log", true), ("heap", true)] {
        let (disk, head) = (MemoryDisk::new(), loaded(ACCOUNTS).head().unwrap());
        Store::open_on(disk.clone(), ROOMY).unwrap().jump(0, head.root()).unwrap();
        let store = Store::open_on(disk.clone(), ROOMY).unwrap();
        let fetch = |n| store.import(&[head.prove(&[leaf(n, 0).key]).unwrap()]).unwrap();
        if kind == "heap" {
            apply(&store, &[]);
        }
        fetch(1);
        if stops_cleanly {
            store.flush().unwrap()
        } else {
            maintain(&store)
        }
        assert!(!Store::open_on(disk.after_power_loss(0), ROOMY).unwrap().is_suspect());

        disk.remove(names(&disk, kind).last().unwrap()).unwrap();
        let store = Store::open_on(disk, ROOMY).unwrap();
        assert!(
            store.is_suspect() || !store.check().unwrap().is_sound(),
            "a {kind} is lost unseen"
        );
    }
}

/// The rot takes the payment's frame with its parity and its crown, and no later one changes the root.
#[test]
fn rot_at_the_last_payment_of_an_idle_chain_costs_only_its_part() {
    let disk = MemoryDisk::new();
    let store = Store::open_on(disk.clone(), ROOMY).unwrap();
    store.load(genesis(ACCOUNTS)).unwrap();
    let payment = log_bytes(&disk);
    apply(&store, &[leaf(0, 1)]);
    (0..100).for_each(|_| apply(&store, &[]));
    store.flush().unwrap();
    let held = with_rotten_log(&disk, &[(payment, 2 * SECTOR)]).progress();
    assert!((0.9..1.0).contains(&held), "{held} is held");
}
