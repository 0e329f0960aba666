//! When the state is sealed, what a piece gives, and the one rule by which it goes.

use std::sync::Arc;

use kestrel_store::{Disk, pieces_in};

use super::owner::{ACCOUNTS, Owner};
use super::*;

fn heights(store: &Store) -> [Option<u64>; 3] {
    let sealed = store.sealed();
    [sealed.oldest, sealed.whole_from, sealed.newest]
}

#[test]
fn a_load_and_a_fill_give_every_account_back_without_the_log_and_the_outlines() {
    for (first, blocks) in [Owner::founder, Owner::joiner].iter().flat_map(|it| [(it, 2), (it, 40)])
    {
        let mut owner = first();
        (0..blocks).for_each(|_| drop(owner.block(300)));
        assert_eq!(owner.store.stats().merged_bytes > 0, blocks == 40);
        owner.names("log").iter().for_each(|name| owner.disk.remove(name).unwrap());
        owner.contents("run").iter().for_each(|(name, it)| owner.disk.rot(name, it.len() - 1));
        owner.restart();
        assert_eq!(owner.store.head(), None);
        owner.repair();
    }
}

#[test]
fn a_rotten_piece_stops_counting_though_no_head_is_left_to_read_it() {
    let mut owner = Owner::joiner();
    let (name, at) = owner.place_of("heap", 7777);
    owner.disk.rot(&name, at);
    owner.names("log").iter().for_each(|name| owner.disk.remove(name).unwrap());
    for _ in 0..2 {
        owner.restart();
        maintain(&owner.store);
        assert_eq!(owner.store.sealed().whole_from, None);
    }
}

#[test]
fn one_step_of_the_scrub_notices_a_deleted_file_of_any_piece() {
    for is_seal in [false, true] {
        let owner = Owner::founder();
        let files = owner.store.pieces(Position::of(&Key([255; 32]), 256))[0].files();
        owner.disk.remove(&files[if is_seal { files.len() - 1 } else { 0 }]).unwrap();
        assert_eq!(owner.store.sealed().whole_from, Some(0));

        owner.store.scrub(Key([1; 32]), 1).unwrap();
        assert_eq!(owner.store.sealed().whole_from, None);
    }
}

#[test]
fn a_piece_gives_just_the_cells_that_are_asked_for_and_sound() {
    let owner = Owner::founder();
    let key = leaf(7777, 0).key;
    let [piece] = &owner.store.pieces(Position::of(&key, 256))[..] else { panic!("not one piece") };
    let [cell, all] = [256, 0].map(|depth| piece.read(Position::of(&key, depth)).unwrap());
    assert!(cell.leaves().contains(&leaf(7777, 0)) && cell.leaves().len() < 30);
    assert_eq!(all.leaves(), piece.position().select(&genesis(ACCOUNTS)));

    let (name, at) = owner.place_of("run", 7777);
    owner.disk.rot(&name, at);
    let left = piece.read(Position::ROOT).unwrap();
    assert_eq!((left.hash(), left.get(&key)), (all.hash(), Lookup::Missing));
    assert_eq!(left.leaves().len(), all.leaves().len() - cell.leaves().len());

    maintain(&owner.store);
    let [lacking] = owner.store.unsealed(10)[..] else { panic!("not one subtree") };
    assert_eq!(lacking.select(all.leaves()), cell.leaves());
    for owner in [owner.boot(0), owner] {
        maintain(&owner.store);
        assert_eq!(owner.store.sealed().whole_from, None, "the loss is forgotten");
    }
}

#[test]
fn a_bad_sector_costs_a_piece_only_the_cells_on_it_and_a_seal_nothing() {
    let owner = Owner::founder();
    let (name, content) = owner.contents("seal").remove(0);
    for at in (0..content.len() as u64).step_by(4096) {
        owner.disk.set_bad_sectors(&name, 0..0);
        owner.disk.set_bad_sectors(&name, at..at + 4096);
        assert_eq!(owner.rolled().len() as u64, ACCOUNTS, "at {at}");
    }
    owner.disk.set_bad_sectors(&owner.names("run")[0], 10_000..10_001);
    assert!((1..70).contains(&(ACCOUNTS - owner.rolled().len() as u64)));
}

#[test]
fn a_seal_with_rot_in_both_of_its_copies_is_read_and_then_replaced() {
    let owner = Owner::founder();
    let (name, content) = owner.contents("seal").remove(0);
    [0, 600, content.len() / 2 + 300].into_iter().for_each(|at| owner.disk.rot(&name, at));
    assert_eq!(owner.rolled().len() as u64, ACCOUNTS);
    owner.scrub_all();
    assert!(!owner.names("seal").contains(&name) && owner.store.stats().merged_bytes == 0);
    assert!(owner.store.check().unwrap().is_sound() && owner.store.sealed().share == 1.0);
}

#[test]
fn no_piece_is_replaced_by_one_whose_block_is_not_synced() {
    let mut owner = Owner::founder();
    owner.store.set_synced_blocks(4);
    (0..5).for_each(|_| drop(owner.block(10)));
    owner.store.seal_from(5);
    maintain(&owner.store);
    assert_eq!(heights(&owner.store), [0, 5, 5].map(Some));
    owner.store.set_synced_blocks(5);
    maintain(&owner.store);
    assert_eq!(heights(&owner.store), [Some(5); 3]);
    assert_eq!(owner.store.stats().merged_bytes, 0, "sealing needs no merge");
}

#[test]
fn no_piece_is_replaced_by_one_that_has_rotted_since_it_was_written() {
    for kind in ["run", "seal"] {
        let mut owner = Owner::founder();
        let first = owner.names("");
        owner.store.set_synced_blocks(0);
        (0..20).for_each(|_| drop(owner.block(400)));
        let new = owner.contents(kind).into_iter().filter(|(name, _)| !first.contains(name));
        for (name, content) in new {
            [0, content.len() / 2].into_iter().for_each(|at| owner.disk.rot_under_cache(&name, at));
        }
        // With no room, nothing can be saved from the cache.
        owner.disk.set_capacity(Some(0));
        owner.store.set_synced_blocks(20);
        (0..200).for_each(|_| drop(owner.store.maintain()));
        owner.disk.sync().unwrap();
        assert!(owner.store.sealed().newest > Some(0));
        owner.boot(0).repair();
    }
}

#[test]
fn no_piece_is_replaced_by_one_whose_cell_has_a_right_checksum_and_a_wrong_hash() {
    let disk = MemoryDisk::new();
    let store = Store::open_on(disk.clone(), Config { memory_bytes: 0, ..SMALL }).unwrap();
    store.load(genesis(10)).unwrap();
    store.set_synced_blocks(0);
    apply(&store, &[leaf(1, 1)]);
    // The merge seems to have forgotten the edit: its only cell is the old one.
    let mut runs = disk.list().unwrap().into_iter().filter(|name| name.ends_with("run"));
    let [old, new] = [(); 2].map(|()| disk.open(&runs.next().unwrap()).unwrap());
    let mut cell = vec![0; store.stats().head_bytes as usize];
    old.read(0, &mut cell).and_then(|_| new.write(0, &cell)).unwrap();

    store.set_synced_blocks(1);
    maintain(&store);
    assert_eq!(heights(&store)[..2], [Some(0); 2]);
    assert!(!store.is_complete());
}

#[test]
fn no_piece_is_replaced_by_one_whose_rot_only_an_unsynced_write_has_put_right() {
    let (head, disk) = (loaded(10).head().unwrap(), MemoryDisk::new());
    let store = Store::open_on(disk.clone(), SMALL).unwrap();
    store.load([]).unwrap();
    store.jump(1, head.root()).unwrap();
    store.import(&[head.subtree(Position::ROOT, ALL).unwrap().unwrap()]).unwrap();
    store.flush().unwrap();
    // A draft appends to the sector, which the cache then writes as a whole.
    let name = disk.list().unwrap().into_iter().rfind(|name| name.ends_with("heap")).unwrap();
    let heap = disk.open(&name).unwrap();
    disk.rot_under_cache(&name, 0);
    heap.write(heap.size().unwrap(), &[7]).unwrap();

    store.seal_from(1);
    maintain(&store);
    assert_eq!(heights(&store), [Some(1); 3]);
    let newest = pieces_in(Arc::new(disk.synced_copy())).unwrap().remove(0);
    assert_eq!(newest.read(Position::ROOT).unwrap().leaves().len(), 10);
}

#[test]
fn jumps_and_any_number_of_blocks_after_them_harm_no_piece() {
    let (mut peer, mut owner) = (Owner::founder(), Owner::founder());
    for height in 1..=150 {
        let parent = peer.store.head().unwrap();
        peer.blocks.push((commit(&peer.store, 30).root(), changes(&parent, 30)));
        if height % 50 > 10 {
            owner.store.jump(parent.height(), parent.root()).unwrap();
            execute(&owner.store, &parent, 30);
            maintain(&owner.store);
        }
    }
    assert!(!owner.store.is_complete() && owner.store.stats().merged_bytes > 0);
    owner.blocks = peer.blocks;
    let booted = owner.boot(0);
    booted.repair();
    booted.store.seal_from(150);
    maintain(&booted.store);
    assert_eq!(heights(&booted.store), [Some(150); 3]);
}

#[test]
fn empty_blocks_renew_the_pieces_without_a_merge_and_with_little_room() {
    let mut owner = Owner::founder();
    let run = owner.contents("run")[0].1.len() as u64;
    owner.disk.set_capacity(Some(owner.disk.used_bytes() + run * 3 / 4));
    for height in 1..=150 {
        owner.block(0);
        assert!(owner.store.sealed().oldest.unwrap() + 80 > height, "at {height}");
    }
    assert_eq!(owner.store.stats().merged_bytes, 0);
}

#[test]
fn a_range_that_a_fill_has_left_half_done_is_sealed_once_the_fill_stands_still() {
    let (head, store) = (loaded(1000).head().unwrap(), blank());
    let (left, right) = Position::ROOT.children();
    store.jump(0, head.root()).unwrap();
    let parts = [(Position::ROOT, Limit::Levels(1)), (left, ALL)];
    store.import(&parts.map(|(at, limit)| head.subtree(at, limit).unwrap().unwrap())).unwrap();
    maintain(&store);
    assert_eq!(store.unsealed(10), [Position::ROOT]);
    (0..100).for_each(|_| maintain(&store));
    assert_eq!((store.unsealed(10), store.sealed().share), (vec![right], 0.5));
    assert_eq!(store.pieces(Position::ROOT).len(), 1);
}

#[test]
fn copies_of_the_files_of_a_store_that_is_in_use_give_its_pieces() {
    let [folder, backup] = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let list = |path| pieces_in(Arc::new(Folder::unlocked(path).unwrap())).unwrap();
    let store = Store::open(folder.path(), SMALL).unwrap();
    store.load(genesis(ACCOUNTS)).unwrap();
    let head = commit(&store, 100);
    store.seal_from(1);
    maintain(&store);
    for name in list(folder.path()).iter().flat_map(|piece| piece.files()) {
        fs::copy(folder.path().join(&name), backup.path().join(&name)).unwrap();
    }
    let held = list(backup.path()).into_iter().map(|piece| piece.read(Position::ROOT).unwrap());
    let all = Fragment::stub(NodeId::root(head.root())).merge(&Vec::from_iter(held));
    assert_eq!(Some(all), head.subtree(Position::ROOT, ALL).unwrap());
}

#[test]
fn a_disk_on_which_every_run_gets_a_bad_sector_is_not_filled_with_merges() {
    let (disk, source) = (MemoryDisk::new(), loaded(2000));
    let store = Store::open_on(disk.clone(), Config::default()).unwrap();
    store.load(genesis(2000)).unwrap();
    let mut runs = std::collections::BTreeSet::new();
    for _ in 0..10 {
        for name in kestrel_store::Disk::list(&disk).unwrap() {
            if name.ends_with(".run") {
                disk.set_bad_sectors(&name, 5120..5121);
                runs.insert(name);
            }
        }
        store.check().unwrap();
        maintain(&store);
        fill(&store, &source.head().unwrap());
    }
    assert_eq!(runs.len(), 2);
    assert!(store.is_complete() && store.check().unwrap().is_sound());
}
