//! What the store reports as saved must hold at every moment, also in the middle of a change.

use std::cell::{Cell, RefCell};
use std::rc::Rc;

use kestrel_store::{Config, MemoryDisk, Store};
use kestrel_trie::{Hash, Key, Leaf, Value};

use crate::disk::{BadSectors, HOOK, HookedDisk};

#[test]
fn less_is_reported_as_saved_before_a_jump_can_reach_the_disk() {
    let (disk, config) = (MemoryDisk::new(), Config::default());
    let store = Store::open_on(HookedDisk(disk.clone(), BadSectors::default()), config).unwrap();
    store
        .load((0..200).map(|n| Leaf { key: Key([n; 32]), value: Value::new(&[n]).unwrap() }))
        .unwrap();
    assert!(store.saved().complete);

    // The jump's last write is its frame. Another thread may ask just as that write returns.
    let reported = Rc::new(Cell::new(store.saved()));
    let (asked, answer) = (store.clone(), reported.clone());
    HOOK.set(Some(Rc::new(move |_, _| {
        answer.set(asked.saved());
        Ok(())
    })));
    store.jump(9, Hash([9; 32])).unwrap();
    HOOK.set(None);

    let recovered = |seed| Store::open_on(disk.after_power_loss(seed), config).unwrap();
    let least_held = (0..20).map(|seed| recovered(seed).progress()).fold(1.0, f64::min);
    assert_eq!(least_held, 0.0, "some power cut keeps the jump");
    assert!(reported.get().share <= least_held && !reported.get().complete);
}

#[test]
fn what_a_jump_leaves_saved_is_never_told_of_the_height_before_it() {
    let disk = HookedDisk(MemoryDisk::new(), Default::default());
    let store = Store::open_on(disk, Config::default()).unwrap();
    let leaf = |n: u8| Leaf { key: Key([n; 32]), value: Value::new(&[n]).unwrap() };
    let old = store.load((0..200).map(leaf)).map(|head| (head.height(), head.root())).unwrap();
    let (new, told) = ((1, Hash([7; 32])), Rc::new(RefCell::new(Vec::new())));

    // The owner asks at every call of the disk, and once more before it has learnt of the new head.
    let ask = {
        let (store, told) = (store.clone(), told.clone());
        move || {
            let (head, saved) = store.saved_at(Some(old));
            told.borrow_mut().push((head.unwrap(), saved.share, saved.complete));
        }
    };
    ask();
    let hook = ask.clone();
    HOOK.set(Some(Rc::new(move |_, _| {
        hook();
        Ok(())
    })));
    store.jump(new.0, new.1).unwrap();
    HOOK.set(None);
    ask();
    told.borrow_mut().dedup();
    assert_eq!(*told.borrow(), [(old, 1.0, true), (new, 0.0, false)]);
}
