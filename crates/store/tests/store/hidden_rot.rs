//! Rot on the device is found although the page cache hides it, and the cached copy is saved.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex, Weak};

use kestrel_store::{Disk, File};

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

/// A store whose scrub has come by since its newest segment was deleted.
fn without_its_last_segment(disk: &MemoryDisk) -> Store {
    let store = loaded_on(disk);
    (0..3).for_each(|_| drop(commit(&store, 10)));
    store.flush().unwrap();
    disk.remove(&contents(disk, "log").pop().unwrap().0).unwrap();
    disk.sync().unwrap();
    for _ in 0..disk.list().unwrap().len() {
        let _ = store.scrub(Position::ROOT.first_key(), 1);
        maintain(&store);
    }
    store
}

fn assert_head_survives_a_boot(store: &Store, disk: &MemoryDisk) {
    let booted = Store::open_on(disk.after_power_loss(0), CACHED).unwrap();
    maintain(&booted);
    let root = |store: &Store| store.head().map(|head| head.root());
    assert!(root(&booted) == root(store) && booted.is_complete(), "the head is lost");
    assert_eq!(booted.check().unwrap().leaves, ACCOUNTS);
}

#[test]
fn a_segment_that_is_deleted_under_the_store_is_replaced() {
    let disk = MemoryDisk::new();
    let store = without_its_last_segment(&disk);
    (0..30).for_each(|_| apply(&store, &[leaf(0, 0)]));
    store.flush().unwrap();
    assert_head_survives_a_boot(&store, &disk);
    assert!(store.check().unwrap().is_sound());
}

#[test]
fn a_deleted_segment_is_replaced_while_the_chain_is_halted() {
    let disk = MemoryDisk::new();
    let store = without_its_last_segment(&disk);
    store.flush().unwrap();
    assert_head_survives_a_boot(&store, &disk);
}

/// A store whose every block has a segment of its own, and the names of those.
fn with_many_segments(disk: &MemoryDisk) -> (Store, Vec<String>) {
    let store = loaded_on(disk);
    for height in 1..=4 {
        store.with_files_at_rest(|_| ()).unwrap();
        apply(&store, &Vec::from_iter((0..200).map(|it| leaf(it * 7 + height, height))));
    }
    store.flush().unwrap();
    (store, contents(disk, "log").into_iter().map(|(name, _)| name).collect())
}

fn scrub_every_file(store: &Store, disk: &MemoryDisk) {
    for _ in 0..2 * disk.list().unwrap().len() {
        let _ = store.scrub(Position::ROOT.first_key(), 1);
    }
}

/// Rots all of a file on the device alone.
fn rot_whole(disk: &MemoryDisk, name: &str) {
    let bytes = disk.open(name).unwrap().size().unwrap() as usize;
    (0..bytes).for_each(|at| disk.rot_under_cache(name, at));
}

#[test]
fn segments_from_before_a_restart_are_copied_without_blocks_and_other_links_are_left_alone() {
    for (is_deleted, is_checked) in [(true, false), (false, false), (true, true), (false, true)] {
        let disk = MemoryDisk::new();
        let (_, names) = with_many_segments(&disk);
        let (store, before) =
            (Store::open_on(disk.clone(), CACHED).unwrap(), contents(&disk, "log"));
        let link = disk.open(names.last().unwrap()).unwrap();
        // The copies must be held open in their turn.
        for _ in 0..2 {
            for name in &names {
                if is_deleted { disk.remove(name).unwrap() } else { rot_whole(&disk, name) }
            }
            disk.sync().unwrap();
            match is_checked {
                true => assert!(!store.check().unwrap().is_sound()),
                false => scrub_every_file(&store, &disk),
            }
            assert_head_survives_a_boot(&store, &disk);
        }
        apply(&store, &[leaf(0, 9)]);
        store.flush().unwrap();
        assert_head_survives_a_boot(&store, &disk);
        assert_eq!(link.size().unwrap() as usize, before.last().unwrap().1.len());
    }
}

/// The old file has lost only spare bytes, so any loss is the copy's doing.
#[test]
fn a_crash_at_any_step_of_copying_a_segment_loses_nothing() {
    for (changes, seed) in (0..7).flat_map(|changes| (0..6).map(move |seed| (changes, seed))) {
        let disk = MemoryDisk::new();
        let (store, names) = with_many_segments(&disk);
        let (name, content) = contents(&disk, "log").pop().unwrap();
        disk.rot_under_cache(&name, content.len() - 1);
        disk.fail_after(Some(changes));
        assert!(!store.has_sound_files().unwrap());
        let booted = disk.after_power_loss(seed);
        assert!(names.iter().all(|name| booted.open(name).is_ok()));
        assert_head_survives_a_boot(&store, &booted);
    }
}

#[test]
fn a_copy_of_a_segment_that_cannot_be_kept_takes_no_room_and_is_tried_again() {
    for is_full in [true, false] {
        let disk = MemoryDisk::new();
        let (store, names) = with_many_segments(&disk);
        disk.remove(names.last().unwrap()).unwrap();
        disk.sync().unwrap();
        let used = disk.used_bytes();
        disk.set_capacity(is_full.then_some(used + 100));
        disk.fail_reads_under_cache(!is_full);
        (0..10).for_each(|_| assert!(!store.has_sound_files().unwrap()));
        assert_eq!(disk.used_bytes(), used);

        disk.set_capacity(None);
        disk.fail_reads_under_cache(false);
        scrub_every_file(&store, &disk);
        assert_head_survives_a_boot(&store, &disk);
    }
}

#[test]
fn a_copy_of_a_segment_has_the_frames_that_were_not_synced_and_later_ones_follow_it() {
    let disk = MemoryDisk::new();
    let (store, names) = with_many_segments(&disk);
    disk.remove(names.last().unwrap()).unwrap();
    disk.sync().unwrap();
    apply(&store, &[leaf(0, 8)]);
    assert!(!store.has_sound_files().unwrap());
    apply(&store, &[leaf(1, 9)]);
    store.flush().unwrap();
    assert!(store.has_sound_files().unwrap());
    assert_head_survives_a_boot(&store, &disk);
}

/// A known issue: see `journal/bug-deleted-segment.md`.
#[test]
#[should_panic(expected = "the head is lost")]
fn a_segment_that_the_cache_has_lost_too_is_replaced_while_the_chain_is_halted() {
    let disk = MemoryDisk::new();
    let (store, names) = with_many_segments(&disk);
    rot_whole(&disk, names.last().unwrap());
    disk.open(names.last().unwrap()).unwrap().uncache();
    scrub_every_file(&store, &disk);
    maintain(&store);
    store.flush().unwrap();
    assert_head_survives_a_boot(&store, &disk);
}

/// Rots the last of six blocks in one segment, on the device alone. Returns the segment's name.
fn without_its_last_frame(disk: &MemoryDisk) -> (Store, String) {
    let store = loaded_on(disk);
    let mut before = 0;
    for height in 1..=6 {
        before = contents(disk, "log").pop().unwrap().1.len();
        apply(&store, &Vec::from_iter((0..20).map(|it| leaf(it * 7 + height, height))));
    }
    store.flush().unwrap();
    let (name, content) = contents(disk, "log").pop().unwrap();
    (before..content.len()).for_each(|at| disk.rot_under_cache(&name, at));
    (store, name)
}

/// The height of the head, and how many accounts it has.
fn left_after_a_boot(disk: &MemoryDisk) -> (u64, u64) {
    let booted = Store::open_on(disk.after_power_loss(0), CACHED).unwrap();
    (booted.head().unwrap().height(), booted.check().unwrap().leaves)
}

#[test]
fn no_repair_writes_a_run_as_of_a_frame_that_the_device_lacks() {
    for repair in ["check", "wait", "rescue"] {
        for obstacle in ["lost by the cache", "full", "failing reads"] {
            let disk = MemoryDisk::new();
            let (store, name) = without_its_last_frame(&disk);
            if repair == "rescue" {
                // This account is one that the lost frame has changed.
                rot_account(&disk, "run", 13);
            }
            let left = left_after_a_boot(&disk);
            assert!(left.0 == 5 && left.1 > ACCOUNTS * 9 / 10, "{left:?}");
            match obstacle {
                "lost by the cache" => disk.open(&name).unwrap().uncache(),
                "full" => disk.set_capacity(Some(disk.used_bytes())),
                _ => disk.fail_reads_under_cache(true),
            }
            match repair {
                "check" => drop(store.check()),
                "wait" => assert!(!store.has_sound_files().unwrap()),
                _ => drop(store.scrub(leaf(13, 0).key, 1)),
            }
            disk.set_capacity(None);
            disk.fail_reads_under_cache(false);
            for _ in 0..100 {
                store.pay_for_rewrite();
                maintain(&store);
            }
            let now = left_after_a_boot(&disk);
            assert!(now.0 >= left.0 && now.1 >= left.1, "{repair}, {obstacle}: {now:?}");

            // The repair goes on once there is a later frame.
            apply(&store, &[leaf(0, 9)]);
            scrub_a_lap(&store);
            assert!(is_repaired_without_blocks(&store), "{repair}, {obstacle}");
            assert_head_survives_a_boot(&store, &disk);
        }
    }
}

#[test]
fn a_rescue_of_cells_first_copies_a_last_frame_that_only_the_cache_has() {
    let disk = MemoryDisk::new();
    let (store, _) = without_its_last_frame(&disk);
    rot_account(&disk, "run", 13);
    store.scrub(leaf(13, 0).key, 1).unwrap();
    assert_head_survives_a_boot(&store, &disk);
}

/// Applies six blocks. Returns the name of their segment, and where in it each lies, by its height.
fn six_blocks(store: &Store, disk: &MemoryDisk) -> (String, BTreeMap<u64, Range<usize>>) {
    let newest = || contents(disk, "log").pop().unwrap();
    let places = BTreeMap::from_iter((1..=6).map(|height| {
        let start = newest().1.len();
        apply(store, &Vec::from_iter((0..20).map(|it| leaf(it * 7 + height, height))));
        (height, start..newest().1.len())
    }));
    store.flush().unwrap();
    (newest().0, places)
}

/// Rots the `lost` bytes in the cache too, and the `hidden` ones on the device alone.
fn rot_partly_cached(
    disk: &MemoryDisk,
    name: &str,
    lost: impl IntoIterator<Item = usize>,
    hidden: impl IntoIterator<Item = usize>,
) {
    lost.into_iter().for_each(|at| disk.rot_under_cache(name, at));
    disk.open(name).unwrap().uncache();
    hidden.into_iter().for_each(|at| disk.rot_under_cache(name, at));
}

#[test]
fn a_segment_is_saved_although_the_cache_lacks_a_sector_that_parity_makes_up_for() {
    for (repair, lost) in [("check", 2), ("check", 6), ("scrub", 2), ("scrub", 6)] {
        let disk = MemoryDisk::new();
        let store = loaded_on(&disk);
        let (name, blocks) = six_blocks(&store, &disk);
        let hidden = blocks[&3].clone().chain([blocks[&6].start + 300]);
        rot_partly_cached(&disk, &name, [blocks[&lost].start + 200], hidden);
        assert!(left_after_a_boot(&disk).1 < ACCOUNTS);
        if repair == "check" {
            drop(store);
            let store = Store::open_on(disk.clone(), CACHED).unwrap();
            store.check().unwrap();
            maintain(&store);
            assert_eq!(left_after_a_boot(&disk), (6, ACCOUNTS), "{lost}");
            assert!(store.has_saved_the_cache());
        } else {
            scrub_every_file(&store, &disk);
            assert_eq!(left_after_a_boot(&disk), (6, ACCOUNTS), "{lost}");
            let copy = disk.open(&name).unwrap();
            scrub_every_file(&store, &disk);
            copy.write(0, b"same file").unwrap();
            assert!(contents(&disk, &name)[0].1.starts_with(b"same file"), "it is copied again");
        }
    }
}

#[test]
fn no_copy_that_lacks_a_record_replaces_a_segment_that_gives_an_earlier_root_whole() {
    let disk = MemoryDisk::new();
    let store = loaded_on(&disk);
    let (name, blocks) = six_blocks(&store, &disk);
    rot_partly_cached(&disk, &name, blocks[&5].clone(), blocks[&6].clone());
    store.check().unwrap();
    maintain(&store);
    assert!(!store.has_saved_the_cache());
    assert_eq!(left_after_a_boot(&disk), (4, ACCOUNTS));
}

#[test]
fn an_opening_builds_on_no_cached_end_of_the_log_that_has_a_gap() {
    for (first_rotten, lost) in [(5, 5), (4, 4), (3, 5), (1, 1)] {
        for is_checked in [false, true] {
            let disk = MemoryDisk::new();
            let (name, blocks) = six_blocks(&loaded_on(&disk), &disk);
            let hidden = (first_rotten..=6).filter(|it| *it != lost);
            let hidden = hidden.flat_map(|it| blocks[&it].clone());
            rot_partly_cached(&disk, &name, blocks[&lost].clone(), hidden);
            assert_eq!(left_after_a_boot(&disk), (first_rotten - 1, ACCOUNTS));

            let store = Store::open_on(disk.clone(), CACHED).unwrap();
            if is_checked {
                store.check().unwrap();
                maintain(&store);
                assert!(store.has_saved_the_cache());
            }
            store.flush().unwrap();
            assert_eq!(left_after_a_boot(&disk), (lost - 1, ACCOUNTS), "{first_rotten}, {lost}");
        }
    }
}

/// After a kill only later frames say that a frame was synced, so a boot takes the damaged one for torn.
#[test]
fn an_opening_builds_on_no_damaged_frame_that_only_the_cache_shows_as_synced() {
    for later_frames in [2, 3] {
        let disk = MemoryDisk::new();
        let store = loaded_on(&disk);
        let (name, blocks) = six_blocks(&store, &disk);
        let size = || contents(&disk, "log").pop().unwrap().1.len();
        apply(&store, &Vec::from_iter((0..400).map(|it| leaf(it * 41, 7))));
        let (start, end) = (blocks[&6].end, size());
        for value in 0..later_frames {
            maintain(&store);
            apply(&store, &[leaf(2, 8 + value)]);
        }
        maintain(&store);
        drop(store);
        let third = (end - start) / 3;
        rot_partly_cached(&disk, &name, start + third..end - third, end..size());
        assert_eq!(left_after_a_boot(&disk), (6, ACCOUNTS));

        Store::open_on(disk.clone(), CACHED).unwrap().flush().unwrap();
        assert_eq!(left_after_a_boot(&disk), (6, ACCOUNTS), "{later_frames}");
    }
}

#[test]
fn an_opening_that_goes_back_before_a_damaged_frame_saves_the_cached_ones_before_it() {
    let disk = MemoryDisk::new();
    let store = loaded_on(&disk);
    let (name, blocks) = six_blocks(&store, &disk);
    let size = || contents(&disk, &name).remove(0).1.len();
    apply(&store, &Vec::from_iter((0..400).map(|it| leaf(it * 41, 7))));
    let (start, end) = (blocks[&6].end, size());
    for value in 8..11 {
        maintain(&store);
        apply(&store, &[leaf(2, value)]);
    }
    maintain(&store);
    drop(store);
    let (third, hidden) = ((end - start) / 3, blocks[&5].clone().chain(end..size()));
    rot_partly_cached(&disk, &name, start + third..end - third, hidden);
    assert!(left_after_a_boot(&disk).1 < ACCOUNTS);

    Store::open_on(disk.clone(), CACHED).unwrap().flush().unwrap();
    assert_eq!(left_after_a_boot(&disk), (6, ACCOUNTS));
}

/// A known issue: see `journal/bug-cached-frames-vouched-for-a-torn-one.md`.
#[test]
#[should_panic(expected = "the opening has lost accounts")]
fn an_opening_builds_on_no_damaged_frame_whose_crown_only_the_cache_has() {
    let disk = MemoryDisk::new();
    let store = loaded_on(&disk);
    let (name, blocks) = six_blocks(&store, &disk);
    let ends = [(7, 300), (8, 20), (9, 1), (10, 1)].map(|(height, accounts)| {
        apply(&store, &Vec::from_iter((0..accounts).map(|it| leaf(it * 41, height))));
        maintain(&store);
        contents(&disk, &name).remove(0).1.len()
    });
    drop(store);
    let (start, third) = (blocks[&6].end, (ends[0] - blocks[&6].end) / 3);
    let lost = (start + third..ends[0] - third).chain([ends[0] + 200]);
    rot_partly_cached(&disk, &name, lost, (ends[0] - third..ends[0]).chain(ends[1]..ends[3]));
    assert_eq!(left_after_a_boot(&disk), (6, ACCOUNTS));

    Store::open_on(disk.clone(), CACHED).unwrap().flush().unwrap();
    let left = left_after_a_boot(&disk).1;
    assert!(left == ACCOUNTS, "the opening has lost accounts: {left} are left");
}

/// A known issue: see `journal/bug-cached-frames-vouched-for-a-torn-one.md`.
#[test]
#[should_panic(expected = "the opening has lost accounts")]
fn an_opening_with_no_room_for_a_copy_builds_on_no_damaged_frame() {
    let disk = MemoryDisk::new();
    let store = loaded_on(&disk);
    let (name, blocks) = six_blocks(&store, &disk);
    let ends = [(7, 300), (8, 1), (9, 1), (10, 1)].map(|(height, accounts)| {
        apply(&store, &Vec::from_iter((0..accounts).map(|it| leaf(it * 41, height))));
        maintain(&store);
        contents(&disk, &name).remove(0).1.len()
    });
    drop(store);
    let (start, third) = (blocks[&6].end, (ends[0] - blocks[&6].end) / 3);
    rot_partly_cached(&disk, &name, [], (start + third..ends[0] - third).chain(ends[0]..ends[3]));
    assert_eq!(left_after_a_boot(&disk), (6, ACCOUNTS));

    disk.set_capacity(Some(disk.used_bytes() + 30_000));
    Store::open_on(disk.clone(), CACHED).unwrap().flush().unwrap();
    disk.set_capacity(None);
    let left = left_after_a_boot(&disk).1;
    assert!(left == ACCOUNTS, "the opening has lost accounts: {left} are left");
}

/// A known issue: see `journal/bug-cached-frames-vouched-for-a-torn-one.md`.
#[test]
#[should_panic(expected = "the opening has lost accounts")]
fn an_opening_after_an_older_gap_ends_the_log_at_a_frame_that_has_its_crown() {
    let disk = MemoryDisk::new();
    let store = loaded_on(&disk);
    let (name, blocks) = six_blocks(&store, &disk);
    let ends = [(7, 300), (8, 300)].map(|(height, accounts)| {
        apply(&store, &Vec::from_iter((0..accounts).map(|it| leaf(it * 41, height))));
        maintain(&store);
        contents(&disk, &name).remove(0).1.len()
    });
    drop(store);
    let hidden = blocks[&6].end..ends[0].next_multiple_of(4096);
    rot_partly_cached(&disk, &name, blocks[&2].clone(), hidden);
    let left = left_after_a_boot(&disk).1;

    Store::open_on(disk.clone(), CACHED).unwrap().flush().unwrap();
    let now = left_after_a_boot(&disk).1;
    assert!(now >= left, "the opening has lost accounts: {now} of {left} are left");
}

/// The frame after the lost one says that it was synced, but is not whole, so a boot uses neither.
#[test]
fn an_opening_does_not_turn_a_lost_frame_that_a_boot_ends_before_into_a_gap() {
    let disk = MemoryDisk::new();
    let store = loaded_on(&disk);
    let (name, blocks) = six_blocks(&store, &disk);
    let ends = [7, 8, 9, 10, 11].map(|height| {
        apply(&store, &Vec::from_iter((0..20).map(|it| leaf(it * 7 + height, height))));
        maintain(&store);
        contents(&disk, &name).remove(0).1.len()
    });
    drop(store);
    let lost = (blocks[&6].end..ends[0]).chain([ends[0] + 200]);
    rot_partly_cached(&disk, &name, lost, ends[1]..ends[4]);
    assert_eq!(left_after_a_boot(&disk), (6, ACCOUNTS));

    Store::open_on(disk.clone(), CACHED).unwrap().flush().unwrap();
    assert_eq!(left_after_a_boot(&disk), (6, ACCOUNTS));
}

#[test]
fn an_opening_keeps_a_cached_end_of_the_log_whose_gap_the_runs_cover() {
    let disk = MemoryDisk::new();
    let store = loaded_on(&disk);
    let (name, blocks) = six_blocks(&store, &disk);
    let (run, content) = contents(&disk, "run").remove(0);
    disk.rot_under_cache(&run, content.len() - 8);
    store.check().unwrap();
    maintain(&store);
    store.flush().unwrap();
    drop(store);
    rot_partly_cached(&disk, &name, blocks[&5].clone(), blocks[&6].clone());

    let store = Store::open_on(disk.clone(), CACHED).unwrap();
    store.check().unwrap();
    maintain(&store);
    assert_eq!(left_after_a_boot(&disk), (6, ACCOUNTS));
}

/// Rots the last `frames` of eight blocks on the device alone. The last two have a segment each.
fn with_a_cached_end(disk: &MemoryDisk, frames: u64) {
    let store = loaded_on(disk);
    let mut places = Vec::new();
    let (name, blocks) = six_blocks(&store, disk);
    places.extend(blocks.into_values().map(|bytes| (name.clone(), bytes)));
    for height in 7..=8 {
        store.with_files_at_rest(|_| ()).unwrap();
        apply(&store, &[leaf(height, height)]);
        let (name, content) = contents(disk, "log").pop().unwrap();
        places.push((name, 0..content.len()));
    }
    store.flush().unwrap();
    for (name, bytes) in places.into_iter().rev().take(frames as usize) {
        bytes.for_each(|at| disk.rot_under_cache(&name, at));
    }
    assert_eq!(left_after_a_boot(disk), (8 - frames, ACCOUNTS));
}

#[test]
fn an_opening_builds_on_no_end_of_the_log_that_only_the_cache_has() {
    for (frames, is_full) in (0..6).flat_map(|frames| [(frames, false), (frames, true)]) {
        let disk = MemoryDisk::new();
        with_a_cached_end(&disk, frames);
        disk.set_capacity(is_full.then_some(disk.used_bytes()));
        let (store, opening) = Store::begin_open(disk.clone(), CACHED).unwrap();
        disk.set_capacity(None);
        opening.finish().unwrap();
        let height = store.head().unwrap().height();
        assert_eq!(height, if is_full { 8 - frames } else { 8 });
        assert!(frames > 0 || store.stats().written_bytes == 0);

        apply(&store, &[leaf(0, 9)]);
        store.flush().unwrap();
        assert_eq!(left_after_a_boot(&disk), (height + 1, ACCOUNTS), "{frames}, {is_full}");
    }
}

#[test]
fn a_crash_at_any_step_of_saving_the_cached_end_loses_no_account() {
    for (changes, seed) in (0..24).flat_map(|changes| (0..2).map(move |seed| (changes, seed))) {
        let disk = MemoryDisk::new();
        with_a_cached_end(&disk, 4);
        disk.fail_after(Some(changes));
        drop(Store::open_on(disk.clone(), CACHED));
        assert_eq!(accounts_after_a_boot(&disk.after_power_loss(seed)), ACCOUNTS, "{changes}");
    }
}

#[test]
fn an_opening_whose_copy_does_not_read_back_fails_and_keeps_the_cached_end() {
    let disk = MemoryDisk::new();
    with_a_cached_end(&disk, 4);
    let before = contents(&disk, "");
    disk.fail_reads_under_cache(true);
    assert!(Store::open_on(disk.clone(), CACHED).is_err());
    assert!(contents(&disk, "") == before);

    disk.fail_reads_under_cache(false);
    drop(Store::open_on(disk.clone(), CACHED).unwrap());
    assert_eq!(left_after_a_boot(&disk), (8, ACCOUNTS));
}

/// A known issue: see `journal/bug-partly-cached-log.md`.
#[test]
#[should_panic(expected = "the opening has lost accounts")]
fn an_opening_builds_on_no_cached_end_whose_gap_a_run_covers_only_in_part() {
    let disk = MemoryDisk::new();
    let store = loaded_on(&disk);
    let (name, blocks) = six_blocks(&store, &disk);
    rot_account(&disk, "run", 7777);
    store.scrub(leaf(7777, 0).key, 1).unwrap();
    store.flush().unwrap();
    drop(store);
    rot_partly_cached(&disk, &name, blocks[&5].clone(), blocks[&6].clone());
    let left = left_after_a_boot(&disk).1;

    Store::open_on(disk.clone(), CACHED).unwrap().flush().unwrap();
    let now = left_after_a_boot(&disk).1;
    assert!(now >= left, "the opening has lost accounts: {now} of {left} are left");
}

#[test]
fn an_opening_builds_on_no_cached_segment_that_follows_a_gap() {
    let disk = MemoryDisk::new();
    let store = loaded_on(&disk);
    let (name, blocks) = six_blocks(&store, &disk);
    store.with_files_at_rest(|_| ()).unwrap();
    apply(&store, &[leaf(0, 9)]);
    store.flush().unwrap();
    drop(store);
    rot_partly_cached(&disk, &name, blocks[&6].clone(), []);
    rot_whole(&disk, &contents(&disk, "log").pop().unwrap().0);
    assert_eq!(left_after_a_boot(&disk), (5, ACCOUNTS));

    Store::open_on(disk.clone(), CACHED).unwrap().flush().unwrap();
    assert_eq!(left_after_a_boot(&disk), (5, ACCOUNTS));
}

#[test]
fn a_check_that_cannot_copy_the_last_frame_does_not_pass_for_one_that_has_saved_it() {
    let disk = MemoryDisk::new();
    let (store, _) = without_its_last_frame(&disk);
    disk.set_capacity(Some(disk.used_bytes()));
    store.check().unwrap();
    maintain(&store);
    assert!(!store.has_saved_the_cache());

    disk.set_capacity(None);
    store.check().unwrap();
    maintain(&store);
    assert!(store.has_saved_the_cache());
    assert_head_survives_a_boot(&store, &disk);
}

/// What a node does while it waits to delete a kept state. Returns whether it may.
fn is_repaired_without_blocks(store: &Store) -> bool {
    (0..100).any(|_| {
        store.pay_for_rewrite();
        maintain(store);
        store.has_sound_files().unwrap()
    })
}

#[test]
fn the_files_are_sound_only_once_a_boot_would_lose_nothing() {
    let build = || {
        let disk = MemoryDisk::new();
        let store = loaded_on(&disk);
        for height in 1..=6 {
            apply(&store, &Vec::from_iter((0..200).map(|it| leaf(it * 7 + height, height))));
            store.with_files_at_rest(|_| ()).unwrap();
        }
        store.flush().unwrap();
        (disk, store)
    };
    let (disk, store) = build();
    assert!(store.has_sound_files().unwrap());
    let (segments, runs) = (contents(&disk, "log"), contents(&disk, "run"));
    let mut refusals = 0;
    let hidden = (0..segments.len() + runs.len()).map(|at| (at, true));
    for (at, is_cached) in hidden.chain((0..segments.len()).map(|at| (at, false))) {
        let (disk, store) = build();
        let (name, content) = &[contents(&disk, "log"), contents(&disk, "run")].concat()[at];
        let rotten = if name.ends_with("log") { 0 } else { content.len() - 16 };
        (rotten..content.len()).for_each(|at| disk.rot_under_cache(name, at));
        if !is_cached {
            disk.open(name).unwrap().uncache();
        }
        refusals += usize::from(!store.has_sound_files().unwrap() && is_cached);

        // Only the last frame tells what the head is.
        let is_lost = !is_cached && *name == segments.last().unwrap().0;
        assert_eq!(is_repaired_without_blocks(&store), !is_lost, "{name}");
        if is_lost {
            let merged = store.stats().merged_bytes;
            assert!(!is_repaired_without_blocks(&store));
            assert_eq!(store.stats().merged_bytes, merged, "the state is written again and again");
            apply(&store, &[leaf(0, 9)]);
            assert!(store.has_sound_files().unwrap());
        }
        assert_head_survives_a_boot(&store, &disk);
    }
    assert!(refusals > runs.len());
}

#[test]
fn waiting_for_sound_files_on_a_device_that_fails_every_read_costs_one_copy() {
    let disk = MemoryDisk::new();
    let store = loaded_on(&disk);
    let used = disk.used_bytes();
    disk.fail_reads_under_cache(true);
    assert!(!is_repaired_without_blocks(&store));
    assert!(disk.used_bytes() < used * 5 / 2);

    disk.fail_reads_under_cache(false);
    assert!(store.has_sound_files().unwrap());
}

/// A file system that serves every read from its cache, as ext4 does with `data=journal`.
struct WithoutDirectReads(MemoryDisk);

/// One of its files, which can only be dropped from the cache as a whole.
struct OnlyCached(Arc<dyn File>);

impl File for OnlyCached {
    fn size(&self) -> io::Result<u64> {
        self.0.size()
    }

    fn read(&self, offset: u64, buffer: &mut [u8]) -> io::Result<bool> {
        self.0.read(offset, buffer)
    }

    fn write(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.0.write(offset, bytes)
    }

    fn sync(&self) -> io::Result<()> {
        self.0.sync()
    }

    fn uncache(&self) {
        self.0.uncache();
    }

    fn lacks_direct_reads(&self) -> bool {
        true
    }
}

impl Disk for WithoutDirectReads {
    fn list(&self) -> io::Result<Vec<String>> {
        self.0.list()
    }

    fn open(&self, name: &str) -> io::Result<Arc<dyn File>> {
        Ok(Arc::new(OnlyCached(self.0.open(name)?)))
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

/// A known issue: see `journal/bug-rot-under-the-page-cache.md`.
#[test]
#[should_panic(expected = "a rotten state is called sound")]
fn a_check_finds_hidden_rot_without_direct_reads() {
    let disk = MemoryDisk::new();
    drop(loaded_on(&disk));
    let store = Store::open_on(WithoutDirectReads(disk.clone()), CACHED).unwrap();
    rot_account(&disk, "run", 7777);
    assert!(!store.check().unwrap().is_sound(), "a rotten state is called sound");
}

/// The newest segment has nine synced blocks, of which the third has rotted under the cache.
fn with_rot_in_the_log(disk: &MemoryDisk) -> (Store, String) {
    let store = loaded_on(disk);
    let roots = Vec::from_iter((0..9).map(|_| commit(&store, 10).root()));
    store.maintain().unwrap();
    (store, rot(disk, "log", &roots[2].0))
}

#[test]
fn an_opening_keeps_the_cached_copy_of_the_synced_log() {
    for end in ["stop", "kill", "failed sync"] {
        let disk = MemoryDisk::new();
        let (store, name) = with_rot_in_the_log(&disk);
        // Only a frame says that this block was synced.
        let rotten = commit(&store, 10).root();
        commit(&store, 10);
        store.maintain().unwrap();
        assert_eq!(rot(&disk, "log", &rotten.0), name);
        let synced = disk.open(&name).unwrap().size().unwrap() as usize;
        let height = commit(&store, 10).height();
        match end {
            "stop" => store.flush().unwrap(),
            "failed sync" => {
                disk.fail_one_sync_after(0);
                store.flush().unwrap_err();
            }
            _ => {}
        }
        let cached = || contents(&disk, &name).remove(0).1[..synced].to_vec();
        let before = cached();
        drop(store);

        let store = Store::open_on(disk.clone(), CACHED).unwrap();
        assert!(cached() == before, "{end}");
        assert_eq!(store.head().unwrap().height(), height - u64::from(end == "failed sync"));
        let report = store.check().unwrap();
        assert_eq!((report.leaves, report.damaged_files), (ACCOUNTS, vec![name]), "{end}");
    }
}

#[test]
fn an_opening_keeps_the_cached_copy_of_the_synced_cells_of_a_heap() {
    let (source, disk) = (loaded(5000), MemoryDisk::new());
    let config = Config { file_bytes: 1 << 24, ..CACHED };
    let store = Store::open_on(disk.clone(), config).unwrap();
    let head = commit(&source, 1);
    store.jump(head.height(), head.root()).unwrap();
    store.import(&[head.subtree(Position::ROOT, Limit::Levels(5)).unwrap().unwrap()]).unwrap();
    let import = |first_byte| {
        let part = head.subtree(Position::of(&Key([first_byte; 32]), 5), ALL);
        store.import(&[part.unwrap().unwrap()]).unwrap();
    };
    import(0);
    store.flush().unwrap();
    let (name, synced) = contents(&disk, "heap").into_iter().max_by_key(|it| it.1.len()).unwrap();
    disk.rot_under_cache(&name, 100);
    import(8);
    drop(store);

    let _store = Store::open_on(disk.clone(), config).unwrap();
    let (_, cached) = contents(&disk, &name).remove(0);
    assert!(cached.len() > synced.len() && cached.starts_with(&synced));
}

/// A known issue: see `journal/bug-cached-copy-dropped.md`.
#[test]
#[should_panic(expected = "the cached copy is dropped")]
fn an_opening_after_a_crash_keeps_the_cached_copy_without_direct_reads() {
    let disk = MemoryDisk::new();
    let (store, name) = with_rot_in_the_log(&disk);
    commit(&store, 10);
    drop(store);
    let before = contents(&disk, &name);
    let _store = Store::open_on(WithoutDirectReads(disk.clone()), CACHED).unwrap();
    assert!(contents(&disk, &name) == before, "the cached copy is dropped");
}

#[test]
fn an_opening_without_direct_reads_sees_rot_in_the_newest_segment() {
    let disk = MemoryDisk::new();
    let (store, name) = with_rot_in_the_log(&disk);
    store.flush().unwrap();
    drop(store);
    let store = Store::open_on(WithoutDirectReads(disk), CACHED).unwrap();
    assert_eq!(store.check().unwrap().damaged_files, [name]);
}

#[test]
fn restarts_on_a_halted_chain_write_the_state_only_once_for_a_rotten_segment() {
    let disk = MemoryDisk::new();
    let (store, names) = with_many_segments(&disk);
    drop(store);
    // Parity makes up for the loss, so the head stays.
    let name = names.last().unwrap();
    disk.rot_under_cache(name, 100);
    disk.open(name).unwrap().uncache();
    let used = [(); 3].map(|()| {
        let store = Store::open_on(disk.clone(), CACHED).unwrap();
        assert!(!is_repaired_without_blocks(&store));
        contents(&disk, "run").len()
    });
    assert_eq!(used, [used[0]; 3]);
}

#[test]
fn repeated_checks_write_the_state_only_once_for_a_damaged_file() {
    for damage in ["parity", "older segment", "last frame", "outline", "cell"] {
        let disk = MemoryDisk::new();
        let (store, names) = with_many_segments(&disk);
        drop(store);
        let (run, content) = contents(&disk, "run").remove(0);
        let (last, older) = (&names[names.len() - 1], &names[names.len() - 2]);
        match damage {
            "parity" => disk.rot_under_cache(last, 100),
            "older segment" => rot_whole(&disk, older),
            "last frame" => rot_whole(&disk, last),
            "outline" => disk.rot_under_cache(&run, content.len() - 16),
            _ => drop(rot_account(&disk, "run", 7777)),
        }
        let disk = disk.after_power_loss(0);
        // What `kestrel db verify` does.
        let checks = [(); 4].map(|()| {
            let store = Store::open_on(disk.clone(), CACHED).unwrap();
            let report = store.check().unwrap();
            maintain(&store);
            store.flush().unwrap();
            (store.stats().merged_bytes, report.leaves)
        });
        assert_eq!(checks[1..], [(0, checks[0].1); 3], "{damage}");
    }
}

/// A disk with one of two faults.
#[derive(Default)]
struct Faulty {
    disk: MemoryDisk,
    /// The device gives nothing of this file, whose first sector is cached.
    away: String,
    /// The draft that lies on a bad sector, and whether it is the newest. A new one takes that sector if it is free.
    on_bad_sector: Mutex<(Option<Weak<dyn File>>, bool)>,
}

/// With whether its first sector is still cached.
struct Away(Arc<dyn File>, AtomicBool);

impl File for Away {
    fn size(&self) -> io::Result<u64> {
        self.0.size()
    }

    fn read(&self, offset: u64, buffer: &mut [u8]) -> io::Result<bool> {
        let is_cached = self.1.load(Relaxed) && offset as usize + buffer.len() <= 4096;
        Ok(is_cached && self.0.read(offset, buffer)?)
    }

    fn write(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.0.write(offset, bytes)
    }

    fn sync(&self) -> io::Result<()> {
        self.0.sync()
    }

    fn uncache(&self) {
        self.1.store(false, Relaxed);
    }
}

impl Disk for Faulty {
    fn list(&self) -> io::Result<Vec<String>> {
        self.disk.list()
    }

    fn open(&self, name: &str) -> io::Result<Arc<dyn File>> {
        let file = self.disk.open(name)?;
        Ok(if name == self.away { Arc::new(Away(file, true.into())) } else { file })
    }

    fn create(&self, name: &str) -> io::Result<Arc<dyn File>> {
        let (file, mut bad) = (self.disk.create(name)?, self.on_bad_sector.lock().unwrap());
        bad.1 = name.ends_with("draft") && bad.0.as_ref().and_then(Weak::upgrade).is_none();
        if bad.1 {
            bad.0 = Some(Arc::downgrade(&file));
        }
        Ok(file)
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.disk.remove(name)
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        assert!(!self.on_bad_sector.lock().unwrap().1, "{to} lies on the bad sector");
        self.disk.rename(from, to)
    }

    fn sync(&self) -> io::Result<()> {
        self.disk.sync()
    }

    fn hides_rot(&self, name: &str, bytes: Range<u64>) -> io::Result<bool> {
        let is_bad = name.ends_with("draft") && self.on_bad_sector.lock().unwrap().1;
        Ok(is_bad || self.disk.hides_rot(name, bytes)?)
    }
}

#[test]
fn a_bad_sector_in_the_free_space_does_not_stop_a_rescue() {
    let disk = MemoryDisk::new();
    drop(loaded_on(&disk));
    let store = Store::open_on(Faulty { disk: disk.clone(), ..Faulty::default() }, CACHED).unwrap();
    rot_account(&disk, "run", 7777);
    store.check().unwrap();
    maintain(&store);
    assert_eq!(accounts_after_a_boot(&disk), ACCOUNTS);
}

#[test]
fn a_cached_sector_of_an_older_segment_does_not_make_an_outage_pass_for_rot() {
    let disk = MemoryDisk::new();
    let (_, names) = with_many_segments(&disk);
    let away = names[names.len() - 2].clone();
    assert!(Store::open_on(Faulty { disk, away, ..Faulty::default() }, CACHED).is_err());
}
