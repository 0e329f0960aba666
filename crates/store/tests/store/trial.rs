//! A rewind that is to happen only if rot has left enough of the anchor.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use kestrel_store::{Disk, File};

use super::*;

/// The disk of a store that has jumped from height 1 to 3, and asks to go back if so much is left.
fn asking_for(least: f64) -> MemoryDisk {
    let (disk, peer) = (MemoryDisk::new(), loaded(100_000));
    let store = Store::open_on(disk.clone(), SMALL).unwrap();
    store.load(genesis(100_000)).unwrap();
    commit(&store, 10);
    let [.., tip] = [(); 3].map(|()| commit(&peer, 10));
    store.jump(tip.height(), tip.root()).unwrap();
    store.flush().unwrap();
    assert!(store.rewind_if_held(least).unwrap());
    disk
}

/// Spoils about half of the cells of the last `count` runs, which recovery does not notice.
fn rot_cells(disk: &MemoryDisk, count: usize) {
    let mut names = disk.list().unwrap();
    names.retain(|name| name.ends_with("run"));
    names.sort();
    for name in names.iter().rev().take(count) {
        let run = disk.open(name).unwrap();
        run.write(0, &vec![0x55; run.size().unwrap() as usize / 2]).unwrap();
        run.sync().unwrap();
    }
}

fn height(store: &Store) -> u64 {
    store.head().unwrap().height()
}

#[test]
fn an_anchor_is_gone_back_to_only_if_enough_of_its_cells_are_sound() {
    for (least, runs, goes) in
        [(1.0, 0, true), (1.0, 1, false), (0.9, 1, true), (0.9, 99, false), (0.3, 99, true)]
    {
        let disk = asking_for(least);
        rot_cells(&disk, runs);
        let store = Store::open_on(disk.clone(), SMALL).unwrap();
        assert_eq!((store.is_rewound(), height(&store)), (goes, if goes { 1 } else { 3 }));
        assert_eq!(store.anchor().is_some(), !goes);
        // The store must have noted the rot, which shows in that it does not look a second time.
        assert!(goes || ask_again(store, &disk, least).is_rewound());
    }
}

/// Does what a node does when nobody supplies its state: it asks to go back, and starts again.
fn ask_again(store: Store, disk: &MemoryDisk, least: f64) -> Store {
    assert_eq!((store.is_rewound(), height(&store)), (false, 3));
    assert_eq!(store.anchor().unwrap().held(), 1.0, "a node would not ask again");
    assert!(store.rewind_if_held(least).unwrap());
    drop(store);
    Store::open_on(disk.clone(), SMALL).unwrap()
}

/// Peers may have the rest of it, and can give that only to a store that has gone back.
#[test]
fn rot_puts_a_rewind_off_only_once() {
    let disk = asking_for(0.9);
    rot_cells(&disk, 99);
    let store = ask_again(Store::open_on(disk.clone(), SMALL).unwrap(), &disk, 0.9);
    assert_eq!((store.is_rewound(), height(&store)), (true, 1));
}

/// Fails the first opening of a run.
struct FailsOnce(MemoryDisk, AtomicBool);

impl Disk for FailsOnce {
    fn open(&self, name: &str) -> io::Result<Arc<dyn File>> {
        if name.ends_with("run") && !self.1.swap(true, Ordering::Relaxed) {
            return Err(io::Error::other("too many open files"));
        }
        self.0.open(name)
    }

    fn list(&self) -> io::Result<Vec<String>> {
        self.0.list()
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

#[test]
fn a_trial_that_meets_an_error_is_repeated_at_the_next_request() {
    for (runs, goes) in [(0, true), (99, false)] {
        let disk = asking_for(0.9);
        rot_cells(&disk, runs);
        let store = Store::open_on(FailsOnce(disk.clone(), false.into()), SMALL).unwrap();
        assert_eq!(ask_again(store, &disk, 0.9).is_rewound(), goes);
    }
}

#[test]
fn a_trial_that_fails_deletes_nothing_but_its_request() {
    let disk = asking_for(0.9);
    rot_cells(&disk, 99);
    let sorted = |disk: &MemoryDisk| std::collections::BTreeSet::from_iter(disk.list().unwrap());
    let mut before = sorted(&disk);
    before.retain(|name| !name.ends_with("trial"));
    drop(Store::open_on(disk.clone(), SMALL).unwrap());
    assert_eq!(sorted(&disk), before);
}

/// Rot comes after each crash, so a second trial would fail.
#[test]
fn a_crash_at_any_step_leaves_the_head_or_the_anchor_and_nothing_between() {
    let asked = asking_for(0.9);
    for (writes, seed) in (0..8).flat_map(|writes| (0..4).map(move |seed| (writes, seed))) {
        let disk = asked.after_power_loss(0);
        disk.fail_after(Some(writes));
        drop(Store::open_on(disk.clone(), SMALL));
        let disk = disk.after_power_loss(seed);
        rot_cells(&disk, 99);
        let store = Store::open_on(disk, SMALL).unwrap();
        let found = (height(&store), store.anchor().is_some(), store.is_suspect());
        assert!(matches!(found, (1, false, false) | (3, true, false)), "{found:?} at {writes}");
    }
}

/// A known issue: see `journal/bug-rot-under-the-page-cache.md`.
#[test]
#[should_panic(expected = "went back to a state that the device has lost")]
fn a_trial_sees_rot_that_the_page_cache_hides() {
    let disk = asking_for(1.0);
    let runs = disk.list().unwrap().into_iter().filter(|name| name.ends_with("run"));
    runs.for_each(|name| disk.rot_under_cache(&name, 10));
    let store = Store::open_on(disk, Config { page_cache_bytes: u64::MAX, ..SMALL }).unwrap();
    assert!(!store.is_rewound(), "it went back to a state that the device has lost");
}
