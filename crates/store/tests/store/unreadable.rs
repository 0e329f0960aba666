//! What cannot be opened or read is missing for now: nothing is given up for it, and no start fails.

use kestrel_store::Disk;

use super::owner::{ACCOUNTS, CACHED, Owner};
use super::*;

fn after_blocks(mut owner: Owner) -> Owner {
    for _ in 0..3 {
        owner.restart();
        owner.block(50);
    }
    owner.store.flush().unwrap();
    owner
}

fn set_failing(disk: &MemoryDisk, name: &str, is_unopenable: bool, fails: bool) {
    match is_unopenable {
        true => disk.set_unopenable(name, fails),
        false => disk.set_bad_sectors(name, 0..if fails { u64::MAX } else { 0 }),
    }
}

#[test]
fn files_that_are_away_for_long_end_no_start_and_give_their_accounts_once_they_are_back() {
    for kind in ["run", "heap", "seal", "log", ""] {
        for (is_unopenable, step) in [(true, 1), (true, 2), (false, 1), (false, 2)] {
            println!("{kind}, {is_unopenable}, {step}");
            let first = if kind == "heap" { Owner::joiner() } else { Owner::founder() };
            let mut owner = after_blocks(first);
            let away = Vec::from_iter(owner.names(kind).into_iter().step_by(step));
            away.iter().for_each(|name| set_failing(&owner.disk, name, is_unopenable, true));
            for _ in 0..2 {
                owner.restart();
                let tip = owner.blocks.len() - 1;
                owner.store.jump(tip as u64, owner.blocks[tip].0).unwrap();
                (0..20).for_each(|_| drop(owner.block(0)));
                owner.scrub_all();
            }
            assert!(!["run", "heap"].contains(&kind) || owner.store.sealed().whole_from.is_none());

            let left = owner.names("").into_iter().filter(|name| away.contains(name));
            left.for_each(|name| set_failing(&owner.disk, &name, is_unopenable, false));
            owner.repair();
            owner.boot(0).repair();
        }
    }
}

#[test]
fn files_that_stay_unreadable_go_once_a_peer_has_replaced_their_accounts() {
    for is_unopenable in [true, false] {
        let (peer, mut owner) = (after_blocks(Owner::founder()), after_blocks(Owner::founder()));
        let dead = [&owner.names("run")[..4], &owner.names("seal")[3..5]].concat();
        dead.iter().for_each(|name| set_failing(&owner.disk, name, is_unopenable, true));
        owner.restart();
        maintain(&owner.store);
        fill(&owner.store, &peer.store.head().unwrap());
        (0..2 * CACHED.retain).for_each(|_| drop(owner.block(1)));

        assert!(owner.names("").iter().all(|name| !dead.contains(name)));
        let booted = owner.boot(0).store;
        assert!(booted.is_complete() && booted.check().unwrap().leaves == ACCOUNTS);
    }
}

#[test]
fn an_outage_of_the_whole_disk_costs_nothing_once_it_is_over() {
    let (peer, owner) = (loaded(ACCOUNTS), Owner::founder());
    let key = leaf(7777, 0).key;
    owner.disk.fail_reads(1.0, 0);
    for _ in 0..5 {
        assert_eq!(owner.store.head().unwrap().prove(&[key]).unwrap().get(&key), Lookup::Missing);
        assert_eq!(execute(&owner.store, &peer.head().unwrap(), 10), commit(&peer, 10));
        owner.scrub_all();
        assert!(!owner.store.is_complete() && matches!(owner.store.check(), Err(Error::DiskAway)));
    }
    owner.disk.fail_reads(0.0, 0);
    maintain(&owner.store);
    let stats = owner.store.stats();
    assert!(owner.store.is_complete() && (stats.merged_bytes, stats.damaged_reads) == (0, 0));
    assert!(owner.store.check().unwrap().is_sound());
}

#[test]
fn an_opening_during_an_outage_of_the_whole_disk_fails_and_changes_nothing() {
    let owner = after_blocks(Owner::founder());
    let before = owner.contents("");
    owner.disk.fail_reads(1.0, 0);
    assert!(matches!(Store::open_on(owner.disk.clone(), CACHED), Err(Error::DiskAway)));
    owner.disk.fail_reads(0.0, 0);
    assert!(owner.contents("") == before);
}

#[test]
fn an_end_of_the_log_that_could_not_be_read_counts_again_unless_a_frame_was_written_meanwhile() {
    let mut owner = after_blocks(Owner::founder());
    let newest = owner.names("log").pop().unwrap();
    for (fails, height) in [(true, 2), (false, 3)] {
        set_failing(&owner.disk, &newest, false, fails);
        owner.restart();
        maintain(&owner.store);
        assert_eq!((owner.store.head().unwrap().height(), owner.store.progress()), (height, 1.0));
    }
}

#[test]
fn reads_that_fail_at_random_during_merges_and_restarts_cost_no_account() {
    for (seed, share) in (0..).zip([0.05, 0.3, 0.6, 0.9]) {
        let (mut peer, mut owner) = (Owner::founder(), Owner::founder());
        owner.disk.fail_reads(share, seed);
        for height in 1..=30 {
            let parent = peer.store.head().unwrap();
            peer.block(400);
            let changes = &peer.blocks[height].1;
            let witness = parent.prove(&Vec::from_iter(changes.iter().map(|leaf| leaf.key)));
            let head = owner.store.jump(parent.height(), parent.root()).unwrap();
            let next = owner.store.stage(&head, witness.unwrap().update(changes).unwrap()).unwrap();
            owner.store.finalize(&next).unwrap();
            (0..10).for_each(|_| _ = owner.store.maintain().unwrap());
            if height % 10 == 0 {
                let open = |_| Store::open_on(owner.disk.clone(), CACHED).ok();
                owner.store = (0..1000).find_map(open).unwrap();
            }
        }
        owner.blocks = peer.blocks;
        owner.boot(seed).repair();
    }
}

#[test]
fn a_gap_in_the_log_takes_no_file_but_those_of_the_next_frame() {
    let mut owner = after_blocks(Owner::founder());
    owner.names("log")[1..3].iter().for_each(|name| owner.disk.remove(name).unwrap());
    let before = owner.names("");
    owner.restart();
    let mut new = owner.names("").into_iter().filter(|name| !before.contains(name));
    assert!(owner.store.is_suspect() && new.all(|it| it.ends_with("log") || it.ends_with("heap")));
    owner.repair();
}

#[test]
fn a_search_for_damage_that_has_ended_is_not_repeated_although_no_block_has_come() {
    let mut owner = after_blocks(Owner::founder());
    let run = owner.names("run").remove(0);
    for (fails, is_suspect) in [(true, true), (false, false)] {
        owner.disk.set_unopenable(&run, fails);
        owner.restart();
        assert_eq!(owner.store.is_suspect(), is_suspect);
        maintain(&owner.store);
    }
}

#[test]
fn a_segment_or_a_heap_that_takes_no_more_is_followed_by_a_new_one() {
    for kind in [".log", ".heap"] {
        let (disk, head) = (MemoryDisk::new(), loaded(20_000).head().unwrap());
        let store = Store::open_on(disk.clone(), Config::default()).unwrap();
        store.jump(0, head.root()).unwrap();
        for half in <[_; 2]>::from(Position::ROOT.children()) {
            let keys = (0..20_000).map(|it| leaf(it, 0).key).filter(|it| half.covers(it));
            store.import(&[head.prove(&Vec::from_iter(keys)).unwrap()]).unwrap();
            store.flush().unwrap();
            let names = disk.list().unwrap().into_iter().filter(|it| it.ends_with(kind));
            names.for_each(|name| disk.refuse_writes(&name));
        }
        let booted = Store::open_on(disk.after_power_loss(0), Config::default()).unwrap();
        assert!(booted.is_complete() && booted.check().unwrap().leaves == 20_000);
    }
}
