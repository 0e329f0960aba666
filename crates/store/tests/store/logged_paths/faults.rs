//! The log of paths beside cells that are newer than it, and on disks that fail for a moment.

use super::*;

impl Rig {
    /// Gives both joiners all of these slots.
    fn fill(&self, slots: impl Iterator<Item = u8>) {
        let head = self.full.head().unwrap();
        let top = head.subtree(Position::ROOT, Limit::Levels(8)).unwrap().unwrap();
        let all = |slot| head.subtree(Position::of(&Key([slot; 32]), 8), ALL).unwrap().unwrap();
        let pieces = Vec::from_iter(slots.map(all).chain([top]));
        [&self.direct, &self.store].iter().for_each(|store| store.import(&pieces).unwrap());
    }

    /// Does `work` as the release without this log would, which passes over its files.
    fn rolled_back(&mut self, work: impl FnOnce(&mut Self)) {
        self.store.flush().unwrap();
        let logs = self.logs();
        logs.iter().for_each(|name| self.disk.rename(name, &format!("{name}.aside")).unwrap());
        self.restart(self.disk.clone());
        work(self);
        self.store.flush().unwrap();
        assert!(self.logs().is_empty());
        logs.iter().for_each(|name| self.disk.rename(&format!("{name}.aside"), name).unwrap());
        self.restart(self.disk.clone());
    }

    /// Does `work` until the disk fails or is full, within about so many `writes`, and starts again.
    fn crash_in(&mut self, writes: u64, work: impl FnOnce(&Store) -> Result<(), Error>) {
        self.store.flush().unwrap();
        match self.rng.random_range(0..writes) {
            left if self.rng.random() => self.disk.fail_after(Some(left)),
            left => self.disk.set_capacity(Some(self.disk.used_bytes() + left * 100_000)),
        }
        _ = work(&self.store);
        self.disk.fail_after(None);
        self.disk.set_capacity(None);
        let after_cut = self.disk.after_power_loss(self.rng.random());
        let disk = if self.rng.random() { after_cut } else { self.disk.clone() };
        self.restart(disk);
    }

    fn fill_some(&mut self, slots: u8) {
        let from: u8 = self.rng.random();
        self.fill(from..from.saturating_add(slots));
    }

    fn assert_holds_as_much_as_the_other(&mut self) {
        self.fold();
        let held = |store: &Store| store.held_map(0).unwrap()[0];
        assert_eq!(held(&self.store), held(&self.direct));
        assert_eq!(self.lost(), 0);
    }
}

#[test]
fn an_old_log_takes_nothing_from_a_complete_state() {
    let mut rig = Rig::new(11);
    rig.block(LARGE);
    rig.rolled_back(|rig| rig.fill(0..=255));
    assert!(rig.store.is_complete());
    rig.block(100);
    rig.assert_holds_as_much_as_the_other();
}

#[test]
fn an_old_log_takes_nothing_from_newer_cells_after_a_jump_and_a_restart() {
    let mut rig = Rig::new(12);
    rig.block(LARGE);
    rig.rolled_back(|rig| {
        rig.keys.clear();
        rig.fill(0..128);
        (0..10).for_each(|_| rig.block(500));
        rig.jump(20, false);
    });
    rig.jump(20, false);
    rig.restart(rig.disk.clone());
    rig.show(&rig.keys[rig.keys.len() - 40..]);
    rig.fold();
    assert_eq!(rig.lost(), 0);
    assert_eq!(rig.store.held_map(1).unwrap()[0], 1.0);
}

#[test]
fn paths_whose_frame_a_crash_took_stay_void() {
    let mut rig = Rig::new(13);
    rig.block(LARGE);
    rig.store.flush().unwrap();
    let (changes, parent) = (rig.changes(LARGE), rig.full.head().unwrap());
    let (before, logs) = (rig.disk.synced_copy(), rig.logs());
    finalize(&rig.store, &parent, &changes).unwrap();
    for name in rig.logs().iter().filter(|name| !logs.contains(name)) {
        let file = rig.disk.open(name).unwrap();
        let mut bytes = vec![0; file.size().unwrap() as usize];
        assert!(file.is_read(0, &mut bytes));
        before.create(name).unwrap().write(0, &bytes).unwrap();
    }
    rig.restart(before);
    // The opening has noted that they are void, and no power cut can take that note.
    let note = rig.logs().into_iter().max().unwrap();
    let size = |disk: &MemoryDisk| disk.open(&note).and_then(|it| it.size()).ok();
    assert_eq!(size(&rig.disk.synced_copy()), size(&rig.disk));
    rig.fill(0..128);
    for store in [&rig.full, &rig.direct, &rig.store] {
        finalize(store, &parent, &changes).unwrap();
    }
    (0..5).for_each(|_| rig.block(500));
    rig.jump(20, false);
    rig.restart(rig.disk.clone());
    rig.show(&rig.keys[rig.keys.len() - 20..]);
    rig.assert_holds_as_much_as_the_other();
}

#[test]
fn a_heap_that_gets_the_number_of_a_deleted_log_is_not_called_damaged() {
    let mut rig = Rig::new(16);
    (0..2).for_each(|_| rig.block(LARGE));
    rig.rolled_back(|rig| {
        rig.fill(0..64);
        assert!(rig.store.check().unwrap().is_sound());
    });
}

#[test]
fn a_check_finds_a_damaged_slice() {
    let mut rig = Rig::new(17);
    rig.block(LARGE);
    rig.store.flush().unwrap();
    assert!(rig.store.check().unwrap().is_sound());
    rig.disk.rot(&rig.logs()[0], 20_000);
    assert_eq!(rig.store.check().unwrap().damaged_files, rig.logs());
    rig.fold();
    assert!(rig.store.check().unwrap().is_sound());
}

#[test]
fn a_check_finds_a_damaged_head_of_a_block_or_a_query() {
    for is_query in [false, true] {
        let mut rig = Rig::new(18);
        rig.block(LARGE);
        rig.restart(rig.disk.clone());
        if is_query {
            (0..2).for_each(|_| rig.query(20))
        } else {
            rig.block(LARGE)
        }
        rig.store.flush().unwrap();
        let last = rig.logs().into_iter().max().unwrap();
        rig.disk.rot(&last, 10);
        rig.restart(rig.disk.clone());
        assert_eq!(rig.store.check().unwrap().damaged_files, [last]);
    }
}

#[test]
fn a_file_that_cannot_be_opened_is_kept_and_read_once_it_can_be() {
    for (which, restarts) in [(0, false), (1, false), (2, false), (1, true)] {
        let mut rig = Rig::new(19);
        (0..3).for_each(|_| rig.block(LARGE));
        rig.store.flush().unwrap();
        let name = rig.logs()[which].clone();
        rig.disk.set_unopenable(&name, true);
        rig.restart(rig.disk.clone());
        assert_eq!(rig.store.check().unwrap().damaged_files, std::slice::from_ref(&name));
        rig.block(LARGE);
        rig.fold();
        assert!(rig.lost() > 0);
        rig.disk.set_unopenable(&name, false);
        if restarts {
            rig.restart(rig.disk.clone());
        }
        rig.fold();
        rig.assert_holds_as_much_as_the_other();
        assert!(rig.logs().is_empty());
    }
}

#[test]
fn a_rollback_finds_all_that_was_folded_for_it() {
    let mut rig = Rig::new(20);
    (0..2).for_each(|_| rig.block(LARGE));
    rig.store.fold_all(None).unwrap();
    rig.rolled_back(|rig| assert_eq!(rig.lost(), 0));
}

/// A known issue.
#[test]
#[should_panic(expected = "logged paths are hidden")]
fn a_rollback_straight_after_a_crash_finds_the_logged_paths() {
    let mut rig = Rig::new(20);
    rig.block(LARGE);
    rig.rolled_back(|rig| assert_eq!(rig.lost(), 0, "logged paths are hidden"));
}

#[test]
fn an_outage_while_the_log_is_opened_drops_nothing() {
    let mut rig = Rig::new(14);
    (0..2).for_each(|_| rig.block(LARGE));
    rig.store.flush().unwrap();
    let logs = rig.logs();
    logs.iter().for_each(|name| rig.disk.set_unopenable(name, true));
    let (_, opening) = Store::begin_open(rig.disk.clone(), CONFIG).unwrap();
    rig.disk.fail_reads_under_cache(true);
    assert!(matches!(opening.finish(), Err(Error::DiskAway)));
    rig.disk.fail_reads_under_cache(false);
    logs.iter().for_each(|name| rig.disk.set_unopenable(name, false));
    rig.restart(rig.disk.clone());
    rig.assert_holds_as_much_as_the_other();
}

#[test]
fn reads_that_fail_now_and_then_drop_no_slice() {
    let mut rig = Rig::new(15);
    (0..2).for_each(|_| rig.block(LARGE));
    rig.store.flush().unwrap();
    rig.disk.fail_reads(0.01, 1);
    rig.fold();
    rig.disk.fail_reads(0.0, 0);
    rig.assert_holds_as_much_as_the_other();
}

#[test]
fn nothing_is_lost_in_any_order_of_crashes_fills_jumps_and_rollbacks() {
    for seed in 0..std::env::var("KESTREL_SEEDS").map_or(2, |it| it.parse().unwrap()) {
        let (mut rig, mut skipped) = (Rig::new(seed), Vec::new());
        rig.busy = [3000, rig.busy][seed as usize % 2];
        for step in 0..30 {
            let (size, action) =
                ([20, LARGE, 2 * LARGE][rig.rng.random_range(0..3)], rig.rng.random_range(0..16));
            println!("seed {seed}, step {step}: {action} of {size}");
            match action {
                0..4 => rig.block(size),
                4 => rig.query(size),
                5 => rig.jump(size, true),
                6 => {
                    rig.jump(20, false);
                    skipped.extend_from_slice(&rig.keys[rig.keys.len() - 20..]);
                }
                7 | 8 => rig.restart(rig.disk.clone()),
                9 | 10 => rig.fill_some(40),
                11 | 12 => {
                    let (changes, parent) = (rig.changes(size), rig.full.head().unwrap());
                    rig.crash_in(6, |store| finalize(store, &parent, &changes));
                    rig.keys.extend(keys_of(&changes));
                    for store in [&rig.full, &rig.direct, &rig.store] {
                        if store.head().unwrap().height() == parent.height() {
                            finalize(store, &parent, &changes).unwrap();
                        }
                    }
                }
                13 => rig.crash_in(200, |store| (0..300).try_for_each(|_| store.fold().map(drop))),
                14 => rig.rolled_back(|rig| {
                    let top = rig.full.head().unwrap().subtree(Position::ROOT, Limit::Levels(9));
                    rig.store.import(&[top.unwrap().unwrap()]).unwrap();
                    rig.fill_some(100);
                    rig.block(size);
                    // That release fetches those paths again.
                    rig.keys.clear();
                }),
                _ => _ = rig.store.maintain().unwrap(),
            }
        }
        rig.show(&skipped);
        rig.fold();
        let [ours, theirs] = [&rig.store, &rig.direct].map(|store| store.held_map(8).unwrap());
        let spoilt =
            ours.iter().zip(theirs).filter(|(ours, theirs)| *theirs == 1.0 && **ours < 1.0);
        assert_eq!((rig.lost(), spoilt.count(), rig.logs().len()), (0, 0, 0), "seed {seed}");
        assert!(rig.store.check().unwrap().is_sound(), "seed {seed}");
    }
}
