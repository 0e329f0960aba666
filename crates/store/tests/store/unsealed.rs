//! Folders from before there were seals open whole, and are sealed where they lie.
//!
//! The store of commit `385e602` wrote those in `unsealed/`, with [`CONFIG`] and the blocks of [`chain`]:
//!
//! | Folder | What that store did |
//! |---|---|
//! | `complete` | Loaded the state, applied and maintained all blocks, and flushed |
//! | `killed` | The same, but it neither maintained nor flushed the last two |
//! | `jumped` | Loaded the state, applied 3 blocks, jumped to height 10, and applied the rest |
//! | `half-filled` | Began blank at height 10, and imported the left half at 11 |

use std::sync::Arc;

use kestrel_store::{Disk, pieces_in};

use super::*;

const ACCOUNTS: u64 = 1700;
const CONFIG: Config = Config { file_bytes: 4 << 10, ..SMALL };

fn chain() -> Vec<Version> {
    let source = loaded(ACCOUNTS);
    [source.head().unwrap()].into_iter().chain((0..12).map(|_| commit(&source, 10))).collect()
}

fn copy_of(folder: &str) -> MemoryDisk {
    let (disk, path) = (MemoryDisk::new(), Path::new("tests/store/unsealed").join(folder));
    for entry in fs::read_dir(path).unwrap().map(Result::unwrap) {
        let file = disk.create(entry.file_name().to_str().unwrap()).unwrap();
        file.write(0, &fs::read(entry.path()).unwrap()).and_then(|()| file.sync()).unwrap();
    }
    disk.sync().unwrap();
    disk
}

/// How many accounts of this version the pieces on the disk have.
fn sealed_accounts(disk: &MemoryDisk, version: &Version) -> u64 {
    let pieces = pieces_in(Arc::new(disk.synced_copy())).unwrap().into_iter();
    let pieces = pieces.filter(|piece| piece.height() == version.height());
    let held = Vec::from_iter(pieces.filter_map(|piece| piece.read(Position::ROOT)));
    Fragment::stub(NodeId::root(version.root())).merge(&held).leaves().len() as u64
}

#[test]
fn each_folder_opens_with_all_that_it_held_and_ends_sealed() {
    let tip = chain().pop().unwrap();
    // As that store reported it.
    let shares = [1.0, 1.0, 0.31494140625, 0.5081710815429688];
    for (folder, share) in ["complete", "killed", "jumped", "half-filled"].into_iter().zip(shares) {
        let disk = copy_of(folder);
        let store = Store::open_on(disk.clone(), CONFIG).unwrap();
        assert_eq!((store.head(), store.progress()), (Some(tip.clone()), share), "{folder}");
        assert!(!store.is_suspect() && store.check().unwrap().is_sound(), "{folder}");
        (0..100).for_each(|_| maintain(&store));
        assert!(store.sealed().share >= if folder == "half-filled" { 0.5 } else { 1.0 });

        fill(&store, &tip);
        store.seal_from(tip.height());
        maintain(&store);
        assert_eq!(sealed_accounts(&disk, &tip), ACCOUNTS, "{folder}");
    }
}

#[test]
fn the_folder_that_had_jumped_fetches_no_more_than_a_new_one_would() {
    let (chain, new) = (chain(), Store::open_on(MemoryDisk::new(), CONFIG).unwrap());
    new.load(genesis(ACCOUNTS)).unwrap();
    for parent in chain[..3].iter().chain(&chain[10..12]) {
        new.jump(parent.height(), parent.root()).unwrap();
        execute(&new, parent, 10);
    }
    let old = Store::open_on(copy_of("jumped"), CONFIG).unwrap();
    assert_eq!(fill(&old, &chain[12]), fill(&new, &chain[12]));
}

#[test]
fn the_state_from_before_a_jump_becomes_pieces_whenever_the_power_is_cut() {
    let before_the_jump = &chain()[3];
    for changes in (0..90).step_by(3) {
        let disk = copy_of("jumped");
        disk.fail_after(Some(changes));
        drop(Store::open_on(disk.clone(), CONFIG).and_then(|store| store.maintain()));
        let disk = disk.after_power_loss(changes);
        let store = Store::open_on(disk.clone(), CONFIG).unwrap();
        (0..10).for_each(|_| apply(&store, &[]));
        assert_eq!(sealed_accounts(&disk, before_the_jump), ACCOUNTS, "after {changes}");
        assert!(disk.list().unwrap().iter().all(|name| !name.ends_with("anchor")));
    }
}

#[test]
fn a_folder_in_the_middle_of_a_repair_is_refused_with_the_step_to_take_and_left_as_it_is() {
    for name in ["0000000000000004.rewind", "0000000000000004-00000000.trial", "unread-sectors"] {
        let disk = copy_of("jumped");
        disk.create(name).unwrap();
        let before = (disk.list().unwrap(), disk.used_bytes());
        let error = Store::open_on(disk.clone(), CONFIG).err().unwrap().to_string();
        assert!(error.contains(name) && error.contains("run that release"), "{error}");
        assert_eq!((disk.list().unwrap(), disk.used_bytes()), before);
    }
}

#[test]
fn the_state_from_before_a_jump_outlasts_a_file_that_cannot_be_read_for_a_while() {
    let before_the_jump = &chain()[3];
    for name in copy_of("jumped").list().unwrap() {
        let disk = copy_of("jumped");
        disk.set_unopenable(&name, true);
        drop(Store::open_on(disk.clone(), CONFIG).and_then(|store| store.maintain()));
        if disk.list().unwrap().contains(&name) {
            disk.set_unopenable(&name, false);
        }
        Store::open_on(disk.clone(), CONFIG).unwrap();
        assert_eq!(sealed_accounts(&disk, before_the_jump), ACCOUNTS, "{name}");
    }
}
