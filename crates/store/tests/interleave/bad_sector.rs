//! Sectors that cannot be read.

use std::cell::Cell;
use std::rc::Rc;
use std::sync::mpsc;
use std::thread;
use std::time::Duration;

use kestrel_store::{Config, Disk, Limit, MemoryDisk, Store};
use kestrel_trie::{Fragment, Key, Leaf, Position, Value};

use crate::disk::{BadSectors, HOOK, HookedDisk};

/// A heap does not say what it holds, so its cells are lost with the records that name them.
#[test]
fn an_unreadable_sector_of_the_log_costs_only_the_cells_that_it_named() {
    let leaf = |n: u32| Leaf { key: Key::of(&n.to_le_bytes()), value: Value::new(&[1]).unwrap() };
    let leaves = Vec::from_iter((0..100_000).map(leaf));
    let (full, disk) = (Fragment::from_leaves(Position::ROOT, &leaves).unwrap(), MemoryDisk::new());
    let store = Store::open_on(disk.clone(), Config::default()).unwrap();
    store.jump(0, full.hash()).unwrap();
    // One frame names every cell, and a later one says that it was synced.
    store.import(&[&full]).unwrap();
    store.flush().unwrap();
    store.jump(1, full.hash()).unwrap();
    store.flush().unwrap();
    drop(store);

    let log = disk.list().unwrap().into_iter().find(|name| name.ends_with(".log")).unwrap();
    let sectors = disk.open(&log).unwrap().size().unwrap() / 512;
    for sector in [0, 1, sectors / 2] {
        let bad = BadSectors::default();
        bad.lock().unwrap().insert((log.clone(), sector));
        let disk = HookedDisk(disk.after_power_loss(0), bad);
        let (store, mut fetched) = (Store::open_on(disk, Config::default()).unwrap(), 0);
        assert_eq!(store.head().map(|head| head.root()), Some(full.hash()));
        while !store.is_complete() {
            let holes = store.missing(Position::ROOT, 256, usize::MAX).unwrap().unwrap().subtrees;
            let top = holes.iter().map(|id| full.subtree(id.position).unwrap().top(1));
            let pieces = Vec::from_iter(top);
            fetched += pieces.iter().map(|piece| piece.leaves().len()).sum::<usize>();
            store.import(&pieces).unwrap();
        }
        // The sector lies in up to two slices, each of about 90 cells of 20 leaves.
        assert!(
            (1..4500).contains(&fetched),
            "sector {sector}: {fetched} leaves were fetched again"
        );
        let held = store.head().unwrap().subtree(Position::ROOT, Limit::Leaves(usize::MAX));
        assert!(held.unwrap().unwrap() == full);
    }
}

/// The fill, the maintenance and a block may each find that a damaged cell is waiting.
#[test]
fn two_threads_may_turn_the_same_damaged_cell_into_a_hole() {
    let disk = HookedDisk(MemoryDisk::new(), BadSectors::default());
    let store = Store::open_on(disk.clone(), Config::default()).unwrap();
    let leaf = |n: u8| Leaf { key: Key([n; 32]), value: Value::new(&[n]).unwrap() };
    store.load((0..200).map(leaf)).unwrap();
    let run = disk.list().unwrap().into_iter().find(|name| name.ends_with(".run")).unwrap();
    disk.open(&run).unwrap().write(1000, b"rot").unwrap();
    assert!(!store.check().unwrap().is_sound());

    let (finished, holes) = mpsc::channel();
    let list_holes = move || {
        let missing = store.missing(Position::ROOT, 256, usize::MAX).unwrap().unwrap();
        finished.send(missing.subtrees.len()).unwrap();
    };
    thread::spawn(move || {
        // The second begins while the first is writing its frame, and so has the writer's lock.
        let second = Cell::new(Some(list_holes.clone()));
        HOOK.set(Some(Rc::new(move |_, file| {
            if file.ends_with(".log")
                && let Some(second) = second.take()
            {
                thread::spawn(second);
                thread::sleep(Duration::from_millis(200));
            }
            Ok(())
        })));
        list_holes();
    });
    for _ in 0..2 {
        assert!(holes.recv_timeout(Duration::from_secs(60)).expect("a deadlock") > 0);
    }
}
