//! Rot that the page cache hides costs no account: cells are saved from the cache, and whatever the log
//! loses, the pieces and the blocks give back.

use std::io;
use std::sync::{Arc, Mutex, Weak};

use kestrel_store::{Disk, File};

use super::owner::{ACCOUNTS, CACHED, Owner};
use super::*;

fn rot_account(owner: &Owner, kind: &str, account: u64) -> String {
    let (name, at) = owner.place_of(kind, account);
    owner.disk.rot_under_cache(&name, at);
    name
}

#[test]
fn after_a_lap_of_the_scrub_the_device_has_every_account() {
    for (kind, blocks) in [("run", 0), ("run", 2), ("run", 9), ("heap", 0), ("heap", 2)] {
        let mut owner = if kind == "run" { Owner::founder() } else { Owner::joiner() };
        (0..blocks).for_each(|_| drop(owner.block(10)));
        owner.store.flush().unwrap();
        [7777, 1230, 19_000].into_iter().for_each(|it| drop(rot_account(&owner, kind, it)));
        assert!(owner.accounts_after_a_boot() < ACCOUNTS);

        owner.scrub_all();
        assert!(owner.store.is_complete() && !owner.store.is_suspect());
        assert_eq!(owner.accounts_after_a_boot(), ACCOUNTS);
        assert_eq!(owner.boot(0).rolled().len() as u64, ACCOUNTS);
        let merged = owner.store.stats().merged_bytes;
        owner.scrub_all();
        assert_eq!(owner.store.stats().merged_bytes, merged);
    }
}

#[test]
fn a_check_names_the_file_and_saves_its_cells_beside_one_that_the_cache_has_lost_too() {
    let owner = Owner::founder();
    let name = rot_account(&owner, "run", 7777);
    owner.disk.drop_cache();
    let left = owner.accounts_after_a_boot();
    owner.disk.rot_under_cache(&name, 10);
    assert!(owner.accounts_after_a_boot() < left);

    let report = owner.store.check().unwrap();
    assert_eq!((report.damaged_cells, report.damaged_files), (1, vec![name]));
    maintain(&owner.store);
    assert_eq!(owner.accounts_after_a_boot(), left);
    assert_eq!(owner.boot(0).rolled().len() as u64, left);
}

#[test]
fn a_check_finds_rot_in_the_log_in_the_outline_of_a_run_and_in_a_seal() {
    for kind in ["log", "run", "seal"] {
        let mut owner = Owner::founder();
        let frames = Vec::from_iter((0..9).map(|_| owner.block(10).1));
        let (name, content) = owner.contents(kind).remove(0);
        let at = if kind == "log" { frames[3].start + 60 } else { content.len() - 8 };
        owner.disk.rot_under_cache(&name, at);
        assert_eq!(owner.store.check().unwrap().damaged_files, [name]);
    }
}

#[test]
fn a_disk_that_is_full_or_fails_every_read_gets_no_copies_and_the_cell_is_saved_afterwards() {
    for obstacle in [Obstacle::Full, Obstacle::Away] {
        let mut owner = Owner::founder();
        (0..2).for_each(|_| drop(owner.block(10)));
        rot_account(&owner, "run", 7777);
        let used = owner.disk.used_bytes();
        obstacle.during(&owner.disk, || owner.scrub_all());
        assert_eq!(owner.disk.used_bytes(), used);
        owner.scrub_all();
        assert_eq!(owner.accounts_after_a_boot(), ACCOUNTS);
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Obstacle {
    None,
    Full,
    /// The device fails every read, and the cache has every file.
    Away,
}

impl Obstacle {
    const ALL: [Self; 3] = [Self::None, Self::Full, Self::Away];

    fn during<T>(self, disk: &MemoryDisk, work: impl FnOnce() -> T) -> T {
        disk.set_capacity((self == Self::Full).then(|| disk.used_bytes()));
        disk.fail_reads_under_cache(self == Self::Away);
        let outcome = work();
        disk.set_capacity(None);
        disk.fail_reads_under_cache(false);
        outcome
    }
}

/// A store whose every block has a segment of its own.
fn with_many_segments() -> Owner {
    let mut owner = Owner::founder();
    for _ in 0..4 {
        owner.restart();
        owner.block(200);
    }
    owner.store.flush().unwrap();
    owner
}

fn rot_whole(disk: &MemoryDisk, name: &str) {
    let bytes = disk.open(name).unwrap().size().unwrap() as usize;
    (0..bytes).for_each(|at| disk.rot_under_cache(name, at));
}

#[test]
fn segments_that_are_lost_under_a_running_store_cost_nothing_while_the_chain_is_halted() {
    for (loss, segments) in ["deleted", "hidden", "lost"].iter().flat_map(|it| [(*it, 1), (*it, 5)])
    {
        for obstacle in Obstacle::ALL {
            println!("{segments} {loss}, {obstacle:?}");
            let owner = with_many_segments();
            for name in owner.names("log").iter().rev().take(segments) {
                match loss {
                    "deleted" => owner.disk.remove(name).and_then(|()| owner.disk.sync()).unwrap(),
                    _ => rot_whole(&owner.disk, name),
                }
            }
            if loss == "lost" {
                owner.disk.drop_cache();
            }
            // The last frame has changed this account.
            rot_account(&owner, "run", 11);
            obstacle.during(&owner.disk, || owner.scrub_all());
            owner.store.check().unwrap();
            maintain(&owner.store);
            owner.boot(0).repair();
        }
    }
}

#[test]
fn later_blocks_make_a_deleted_segment_needless() {
    let mut owner = with_many_segments();
    owner.disk.remove(owner.names("log").last().unwrap()).unwrap();
    owner.disk.sync().unwrap();
    // This frame goes into the deleted file.
    owner.block(1);
    owner.scrub_all();
    (0..30).for_each(|_| drop(owner.block(1)));
    owner.store.flush().unwrap();
    let booted = owner.boot(0).store;
    assert!(booted.head() == owner.store.head() && booted.is_complete() && !booted.is_suspect());
    assert!(booted.check().unwrap().is_sound() && owner.store.check().unwrap().is_sound());
}

#[test]
fn a_crash_at_any_step_of_replacing_a_rotten_segment_loses_nothing() {
    let sound = with_many_segments();
    for changes in 0..24 {
        let owner = sound.boot(0);
        rot_whole(&owner.disk, owner.names("log").last().unwrap());
        owner.disk.fail_after(Some(changes));
        owner.store.check().unwrap();
        while owner.store.maintain().unwrap_or(false) {}
        (0..2).for_each(|seed| owner.boot(changes + seed).repair());
    }
}

/// A part of a frame.
#[derive(Clone, Copy, Debug)]
enum Part {
    Whole,
    Byte,
    MiddleThird,
    LastThird,
}

/// Those parts of the frames at these heights.
type Rot = (std::ops::RangeInclusive<usize>, Part);

/// After six blocks of 20 accounts come these. Some rot is also in the cache, and some on the device alone.
fn rotten_ends() -> Vec<(&'static [u64], Vec<Rot>, Vec<Rot>)> {
    use Part::*;
    let mut cases = vec![
        (&[][..], vec![(2..=2, Byte)], vec![(3..=3, Whole), (6..=6, Byte)]),
        (&[], vec![(6..=6, Byte)], vec![(3..=3, Whole), (6..=6, MiddleThird)]),
        (&[], vec![(5..=5, Whole)], vec![(6..=6, Whole)]),
        (&[], vec![(4..=4, Whole)], vec![(5..=6, Whole)]),
        (&[], vec![(5..=5, Whole)], vec![(3..=4, Whole), (6..=6, Whole)]),
        (&[], vec![(1..=1, Whole)], vec![(2..=6, Whole)]),
        (&[400, 1, 1], vec![(7..=7, MiddleThird)], vec![(8..=9, Whole)]),
        (&[400, 1, 1, 1], vec![(7..=7, MiddleThird)], vec![(8..=10, Whole)]),
        (&[400, 1, 1, 1], vec![(7..=7, MiddleThird)], vec![(5..=5, Whole), (8..=10, Whole)]),
        (
            &[300, 20, 1, 1],
            vec![(7..=7, MiddleThird), (8..=8, Byte)],
            vec![(7..=7, LastThird), (9..=10, Whole)],
        ),
        (&[300, 1, 1, 1], vec![], vec![(7..=7, MiddleThird), (8..=10, Whole)]),
        (&[300, 300], vec![(2..=2, Whole)], vec![(7..=7, Whole), (8..=8, Byte)]),
        (&[20; 5], vec![(7..=7, Whole), (8..=8, Byte)], vec![(9..=11, Whole)]),
        (&[IN_A_NEW_SEGMENT], vec![(6..=6, Whole)], vec![(7..=7, Whole)]),
    ];
    let cached_end = |first| (&[IN_A_NEW_SEGMENT; 2][..], vec![], vec![(first..=8, Whole)]);
    cases.extend((4..=8).map(cached_end));
    cases
}

/// A block of this size comes after a restart.
const IN_A_NEW_SEGMENT: u64 = 2;

fn with_a_rotten_end(later: &[u64], lost: &[Rot], hidden: &[Rot], is_merged: bool) -> Owner {
    let mut owner = Owner::founder();
    let mut frames = Vec::from_iter((0..6).map(|_| owner.block(20)));
    if is_merged {
        rot_account(&owner, "run", 7777);
        owner.scrub_all();
    }
    owner.store.flush().unwrap();
    for &accounts in later {
        if accounts == IN_A_NEW_SEGMENT {
            owner.restart();
        }
        frames.push(owner.block(accounts));
    }
    let rot = |(heights, part): &Rot| {
        for (name, place) in heights.clone().map(|height| &frames[height - 1]) {
            let bytes = match part {
                Part::Whole => place.clone(),
                Part::Byte => place.start + 130..place.start + 131,
                Part::MiddleThird => place.start + place.len() / 3..place.end - place.len() / 3,
                Part::LastThird => place.end - place.len() / 3..place.end,
            };
            bytes.for_each(|at| owner.disk.rot_under_cache(name, at));
        }
    };
    lost.iter().for_each(rot);
    owner.disk.drop_cache();
    hidden.iter().for_each(rot);
    owner
}

#[test]
fn an_opening_loses_no_account_whatever_the_cache_and_the_device_have_of_the_end_of_the_log() {
    for (later, lost, hidden) in rotten_ends() {
        let variants = [(Obstacle::None, true)].into_iter();
        for (obstacle, is_merged) in variants.chain(Obstacle::ALL.map(|it| (it, false))) {
            println!("{later:?}, {lost:?}, {hidden:?}, {obstacle:?}, {is_merged}");
            let mut owner = with_a_rotten_end(later, &lost, &hidden, is_merged);
            let left = owner.accounts_after_a_boot();
            let open = || Store::open_on(owner.disk.clone(), CACHED)?.flush();
            assert!(obstacle.during(&owner.disk, open).is_ok() || obstacle != Obstacle::None);
            assert!(owner.accounts_after_a_boot() >= left, "the opening has lost accounts");

            owner.restart();
            owner.store.check().unwrap();
            maintain(&owner.store);
            owner.boot(0).repair();
        }
    }
}

#[test]
fn an_opening_leaves_the_cache_as_it_is_and_builds_on_no_failed_sync() {
    for end in ["stop", "kill", "failed sync"] {
        let mut owner = Owner::joiner();
        let (segment, frame) = Vec::from_iter((0..11).map(|_| owner.block(10))).remove(2);
        owner.disk.rot_under_cache(&segment, frame.start + 60);
        let heap = rot_account(&owner, "heap", 7777);
        let height = commit(&owner.store, 10).height();
        match end {
            "stop" => owner.store.flush().unwrap(),
            "failed sync" => {
                owner.disk.fail_one_sync_after(0);
                owner.store.flush().unwrap_err();
            }
            _ => {}
        }
        let before = owner.contents("");

        owner.restart();
        assert!(owner.contents("") == before, "{end}");
        assert_eq!(owner.store.head().unwrap().height(), height - u64::from(end == "failed sync"));
        let report = owner.store.check().unwrap();
        assert_eq!((report.leaves, report.damaged_files), (ACCOUNTS, vec![segment, heap]), "{end}");
    }
}

#[test]
fn repeated_checks_write_the_state_only_once_for_a_damaged_file() {
    for damage in ["slice", "older segment", "last frame", "outline", "cell"] {
        let owner = with_many_segments();
        let ((run, content), names) = (owner.contents("run").remove(0), owner.names("log"));
        let (last, older) = (&names[names.len() - 1], &names[names.len() - 2]);
        match damage {
            "slice" => owner.disk.rot_under_cache(last, 100),
            "older segment" => rot_whole(&owner.disk, older),
            "last frame" => rot_whole(&owner.disk, last),
            "outline" => owner.disk.rot_under_cache(&run, content.len() - 16),
            _ => drop(rot_account(&owner, "run", 7777)),
        }
        let disk = owner.disk.after_power_loss(0);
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

/// Its free space has a bad sector, which each new draft takes if no open file lies on it.
#[derive(Default)]
struct WithBadFreeSector {
    disk: MemoryDisk,
    /// The draft that lies on it, and whether that is the newest file.
    occupant: Mutex<(Option<Weak<dyn File>>, bool)>,
}

impl Disk for WithBadFreeSector {
    fn list(&self) -> io::Result<Vec<String>> {
        self.disk.list()
    }

    fn open(&self, name: &str) -> io::Result<Arc<dyn File>> {
        self.disk.open(name)
    }

    fn open_on_device(&self, name: &str) -> io::Result<Arc<dyn File>> {
        if name.ends_with("draft") && self.occupant.lock().unwrap().1 {
            self.disk.rot_under_cache(name, 0);
        }
        self.disk.open_on_device(name)
    }

    fn create(&self, name: &str) -> io::Result<Arc<dyn File>> {
        let (file, mut bad) = (self.disk.create(name)?, self.occupant.lock().unwrap());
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
        assert!(!self.occupant.lock().unwrap().1, "{to} lies on the bad sector");
        self.disk.rename(from, to)
    }

    fn sync(&self) -> io::Result<()> {
        self.disk.sync()
    }
}

#[test]
fn a_bad_sector_in_the_free_space_does_not_keep_a_rotten_run_from_being_replaced() {
    let owner = Owner::founder();
    let disk = WithBadFreeSector { disk: owner.disk.clone(), ..Default::default() };
    let store = Store::open_on(disk, CACHED).unwrap();
    rot_account(&owner, "run", 7777);
    store.check().unwrap();
    maintain(&store);
    assert_eq!(owner.accounts_after_a_boot(), ACCOUNTS);
}

#[test]
fn a_heap_that_has_rotted_gets_no_more_cells() {
    let (head, disk) = (loaded(ACCOUNTS).head().unwrap(), MemoryDisk::new());
    let (store, (left, right)) =
        (Store::open_on(disk.clone(), CACHED).unwrap(), Position::ROOT.children());
    let import = |at, limit| store.import(&[head.subtree(at, limit).unwrap().unwrap()]).unwrap();
    store.jump(0, head.root()).unwrap();
    import(Position::ROOT, Limit::Levels(1));
    import(left, ALL);
    maintain(&store);
    let name = disk.list().unwrap().into_iter().rfind(|name| name.ends_with("heap")).unwrap();
    let heap = disk.open(&name).unwrap();
    disk.rot_under_cache(&name, 0);
    assert_eq!(store.check().unwrap().damaged_files, [name]);

    let before = heap.size().unwrap();
    import(right, ALL);
    assert_eq!(heap.size().unwrap(), before);
}

/// What `kestrel db verify` does. Returns the damaged files, and the store after a boot.
fn verify_and_boot(mut owner: Owner) -> (Vec<String>, Store) {
    owner.restart();
    let damaged = owner.store.check().unwrap().damaged_files;
    maintain(&owner.store);
    owner.store.flush().unwrap();
    (damaged, owner.boot(0).store)
}

#[test]
fn a_check_saves_the_frames_that_only_the_cache_has() {
    for (skipped, segments) in [(0, 1), (1, 1), (0, 4)] {
        let owner = with_many_segments();
        let head = owner.store.head();
        for name in owner.names("log").iter().rev().skip(skipped).take(segments) {
            rot_whole(&owner.disk, name);
        }
        let (damaged, booted) = verify_and_boot(owner);
        assert!(booted.head() == head && booted.is_complete() && !booted.is_suspect());
        assert_eq!(damaged.len(), segments);
        assert!(booted.check().unwrap().is_sound());
    }
}

#[test]
fn a_check_reads_the_cells_that_no_piece_has_from_the_device_too() {
    let (disk, head) = (MemoryDisk::new(), loaded(ACCOUNTS).head().unwrap());
    let store = Store::open_on(disk.clone(), CACHED).unwrap();
    store.jump(0, head.root()).unwrap();
    store.import(&[head.prove(&[leaf(7777, 0).key]).unwrap()]).unwrap();
    store.flush().unwrap();
    let owner = Owner { disk, store, blocks: Vec::new() };
    let held = owner.accounts_after_a_boot();
    let heap = rot_account(&owner, "heap", 7777);
    let (damaged, booted) = verify_and_boot(owner);
    assert_eq!((damaged, booted.check().unwrap().leaves), (vec![heap], held));
}
