//! Single faults, each with the outcome that it must have.

use std::ops::Range;

use kestrel_ledger::Fees;
use kestrel_repair::{Missing, Report};
use kestrel_store::{Disk, MemoryDisk, Store};
use kestrel_sync::Spoil;
use kestrel_trie::Position;

use crate::faults::{Damage, Fault, Stop, Trouble};
use crate::run::{Run, simulate};
use crate::world::{Counts, SECOND, Setup};

pub const STORE: kestrel_store::Config = kestrel_store::Config {
    retain: 4,
    memory_bytes: 1 << 30,
    page_cache_bytes: 0,
    file_bytes: 4 << 10,
};
pub const FOUR: Setup = Setup {
    seed: 4,
    nodes: 4,
    liars: 0,
    accounts: 2000,
    least_balance: 1,
    fees: Fees { transfer: 3, account: 50 },
    upgrade_at: u64::MAX,
    pays_empty_from: 0,
    switch_at: u64::MAX,
    trailers_from: u64::MAX,
    store: STORE,
    roll_bytes: 1 << 20,
    history: u64::MAX,
};

impl Run {
    /// These nodes vote for so many blocks, and all that run execute them.
    async fn pay(&mut self, blocks: usize, transfers: usize, voters: Range<usize>) {
        for _ in 0..blocks {
            self.grow(transfers, voters.clone());
            self.wait(SECOND).await;
        }
        self.wait(2 * SECOND).await;
    }

    async fn inflict_on(&mut self, nodes: Range<usize>, faults: &[Fault]) {
        for (node, fault) in nodes.flat_map(|node| faults.iter().map(move |it| (node, *it))) {
            self.inflict(node, fault).await;
        }
    }

    fn report(&self, node: usize) -> Report {
        self.world.process(node).unwrap().repair.report()
    }

    /// A folder with pieces of the keys `within`, as they were at `height`.
    pub fn backup(&self, height: u64, within: Position) -> Option<MemoryDisk> {
        let (disk, state) = (MemoryDisk::new(), self.world.ledger.lock().state(height));
        let keys = Vec::from_iter(within.select(state.leaves()).iter().map(|leaf| leaf.key));
        let store = Store::open_on(disk.clone(), STORE).unwrap();
        store.jump(height, state.hash()).unwrap();
        store.import(&[state.prove(Position::ROOT, &keys).unwrap()]).unwrap();
        while store.maintain().unwrap() {}
        assert!(!store.pieces(within).is_empty());
        Some(disk)
    }

    fn take_counts(&self) -> Counts {
        std::mem::take(&mut self.world.counts.lock())
    }
}

pub const KILL: Fault = Fault::Stop(Stop::Kill);
const WIPE_STATE: Fault = Fault::Stop(Stop::WipeState);

#[test]
fn two_rotten_copies_of_different_heights_and_the_blocks_give_the_state() {
    simulate(async {
        let mut run = Run::new(FOUR, 4);
        for node in 0..2 {
            run.pay(30, 30, 2..4).await;
            run.inflict_on(node..node + 1, &[KILL, Fault::Damage(Damage::LostFile(".run"))]).await;
        }
        run.pay(30, 30, 2..4).await;
        run.inflict_on(2..4, &[WIPE_STATE]).await;
        assert!(run.settle().await);
    });
}

#[test]
fn pieces_of_many_heights_give_the_state_with_any_fees_and_in_any_memory() {
    for seed in 0..24 {
        let roll_bytes = [16 << 10, 64 << 10, 300 << 10, 512 << 20][seed as usize % 4];
        let fees = Fees { transfer: 3, account: [0, 1, 50][seed as usize % 3] };
        let store = kestrel_store::Config { file_bytes: 1 << 10, ..STORE };
        simulate(async {
            let setup = Setup { seed, nodes: 5, accounts: 300, fees, store, roll_bytes, ..FOUR };
            let mut run = Run::new(setup, 5);
            run.wait(2 * SECOND).await;
            for node in 0..5 {
                run.world.process(node).unwrap().store.seal_from(run.world.tip());
                run.wait(5 * SECOND).await;
                run.inflict_on(node..node + 1, &[KILL, Fault::Damage(Damage::LostFiles(".log"))])
                    .await;
                run.inflict_on(
                    node..node + 1,
                    &[Fault::Damage(Damage::LostFile(".seal"))].repeat(2 * node),
                )
                .await;
                run.pay(5, 20, 0..5).await;
            }
            assert!(run.settle().await, "seed {seed}");
        });
    }
}

#[test]
fn the_state_comes_back_when_every_log_is_lost_whatever_a_liar_does() {
    for seed in (0..16).step_by(2) {
        simulate(async {
            let mut run = Run::new(Setup { seed, liars: 1, accounts: 500, ..FOUR }, 4);
            run.pay(20, 10, 0..3).await;
            run.inflict_on(0..4, &[KILL, Fault::Damage(Damage::LostFiles(".log"))]).await;
            assert!(run.settle().await);
            assert!((0..4).any(|node| run.report(node).rolled_accounts > 0));
        });
    }
}

#[test]
fn the_state_comes_back_when_every_segment_of_every_log_has_rotted() {
    simulate(async {
        let mut run = Run::new(FOUR, 4);
        run.pay(20, 10, 0..4).await;
        let rot = Fault::Damage(Damage::RotInEveryFile(".log"));
        run.inflict_on(0..4, &[KILL, rot, rot, rot]).await;
        assert!(run.settle().await);
    });
}

#[test]
fn a_roll_passes_the_first_payment_to_an_empty_account_on_a_chain_with_an_account_fee() {
    simulate(async {
        let mut run = Run::new(Setup { nodes: 2, accounts: 300, least_balance: 0, ..FOUR }, 2);
        run.inflict_on(0..1, &[KILL, Fault::Damage(Damage::LostFiles(".log"))]).await;
        run.pay(10, 100, 0..2).await;
        run.inflict_on(1..2, &[Fault::Damage(Damage::RotInEveryFile(".run")); 4]).await;
        assert!(run.settle().await);
    });
}

#[test]
fn an_older_piece_says_which_recipients_were_empty_if_they_are_too_many_to_guess() {
    simulate(async {
        let setup = Setup { nodes: 1, least_balance: 0, roll_bytes: 512 << 20, ..FOUR };
        let mut run = Run::new(setup, 1);
        run.pay(20, 100, 0..1).await;
        run.inflict(0, KILL).await;
        let (head, quarter) = (run.world.tip(), Position::ROOT.children().0.children().0);
        let state = run.world.ledger.lock().state(head);
        let keys = state.leaves().iter().map(|leaf| leaf.key).filter(|key| !quarter.covers(key));
        let disk = MemoryDisk::new();
        let all_but_a_quarter = Store::open_on(disk.clone(), STORE).unwrap();
        all_but_a_quarter.jump(head, state.hash()).unwrap();
        let paths = state.prove(Position::ROOT, &Vec::from_iter(keys)).unwrap();
        all_but_a_quarter.import(&[paths]).unwrap();
        while all_but_a_quarter.maintain().unwrap() {}
        run.world.machine(0).disk = disk.synced_copy();
        run.world.machine(0).backup = run.backup(0, Position::ROOT);
        assert!(run.settle().await);
    });
}

/// A quarter of the keys are left only as in genesis, and the others only as at the tip.
#[test]
fn a_roll_guesses_which_recipients_were_empty_if_no_piece_is_older_than_their_payment() {
    for seed in 0..8 {
        simulate(async {
            let roll_bytes = [1 << 20, 512 << 20][seed as usize % 2];
            let setup = Setup { seed, nodes: 3, least_balance: 0, roll_bytes, ..FOUR };
            let mut run = Run::new(setup, 3);
            run.pay(4, 15, 0..3).await;
            run.inflict_on(0..3, &[WIPE_STATE]).await;
            let (left, right) = Position::ROOT.children();
            let (tip, quarters) = (run.world.tip(), left.children());
            for (node, (height, keys)) in
                [(0, quarters.0), (tip, quarters.1), (tip, right)].into_iter().enumerate()
            {
                run.world.machine(node).backup = run.backup(height, keys);
            }
            assert!(run.settle().await, "seed {seed}");
        });
    }
}

/// Half of the keys are left only as at the switch, and the others only as at the tip. Dozens of those were
/// empty until the first half paid them, which no guess would find.
#[test]
fn from_protocol_2_on_a_roll_needs_no_older_piece_of_an_empty_account() {
    for seed in 0..4 {
        simulate(async {
            let roll_bytes = [1 << 20, 512 << 20][seed as usize % 2];
            let setup =
                Setup { seed, nodes: 2, least_balance: 0, switch_at: 4, roll_bytes, ..FOUR };
            let mut run = Run::new(setup, 2);
            run.pay(20, 100, 0..2).await;
            run.inflict_on(0..2, &[WIPE_STATE]).await;
            let (left, right) = Position::ROOT.children();
            run.world.machine(0).backup = run.backup(3, left);
            run.world.machine(1).backup = run.backup(run.world.tip(), right);
            assert!(run.settle().await, "seed {seed}");
        });
    }
}

/// The same without any switch.
#[test]
fn from_the_upgrade_on_a_roll_needs_no_older_piece_of_an_empty_account() {
    for seed in 0..4 {
        simulate(async {
            let roll_bytes = [1 << 20, 512 << 20][seed as usize % 2];
            let setup =
                Setup { seed, nodes: 2, least_balance: 0, upgrade_at: 4, roll_bytes, ..FOUR };
            let mut run = Run::new(setup, 2);
            run.pay(30, 100, 0..2).await;
            run.inflict_on(0..2, &[WIPE_STATE]).await;
            let (left, right) = Position::ROOT.children();
            run.world.machine(0).backup = run.backup(3, left);
            run.world.machine(1).backup = run.backup(run.world.tip(), right);
            assert!(run.settle().await, "seed {seed}");
        });
    }
}

#[test]
fn a_roll_charges_for_empty_accounts_only_from_the_switch_to_protocol_2_on() {
    for roll_bytes in [64 << 10, 512 << 20] {
        simulate(async {
            let setup = Setup { nodes: 1, least_balance: 0, switch_at: 10, roll_bytes, ..FOUR };
            let mut run = Run::new(setup, 1);
            run.pay(20, 100, 0..1).await;
            run.inflict(0, WIPE_STATE).await;
            run.world.machine(0).backup = run.backup(0, Position::ROOT);
            assert!(run.settle().await);
            assert!(run.report(0).rolled_accounts > FOUR.accounts as u64);
        });
    }
}

#[test]
fn a_roll_waits_for_the_handovers_of_old_blocks_if_their_fees_depend_on_those() {
    for account in [50, 0] {
        simulate(async {
            let fees = Fees { transfer: 3, account };
            let mut run =
                Run::new(Setup { nodes: 1, least_balance: 0, switch_at: 10, fees, ..FOUR }, 1);
            run.pay(20, 100, 0..1).await;
            run.inflict(0, WIPE_STATE).await;
            run.world.machine(0).backup = run.backup(0, Position::ROOT);
            run.world.machine(0).archive.lacks_handovers = true;
            run.start(0);
            run.wait(60 * SECOND).await;
            let is_complete = run.world.process(0).unwrap().store.is_complete();
            let awaited = Vec::from_iter((account > 0).then_some(Missing::Handovers));
            assert_eq!((is_complete, run.report(0).missing), (account == 0, awaited));
            run.world.machine(0).archive.lacks_handovers = false;
            assert!(run.settle().await);
        });
    }
}

#[test]
fn a_pinned_node_rolls_across_three_protocols_once_it_has_their_handovers() {
    simulate(async {
        let setup = Setup { nodes: 1, upgrade_at: 0, switch_at: 7, trailers_from: 14, ..FOUR };
        let mut run = Run::new(Setup { least_balance: 0, ..setup }, 1);
        run.pay(20, 100, 0..1).await;
        run.inflict(0, WIPE_STATE).await;
        run.world.machine(0).backup = run.backup(0, Position::ROOT);
        run.world.machine(0).archive.lacks_handovers = true;
        run.start(0);
        run.wait(60 * SECOND).await;
        assert_eq!(run.report(0).missing, [Missing::Handovers]);
        run.world.machine(0).archive.lacks_handovers = false;
        assert!(run.settle().await);
    });
}

#[test]
fn lost_blocks_are_named_and_nothing_is_deleted_until_they_are_back() {
    simulate(async {
        let mut run = Run::new(FOUR, 4);
        run.pay(5, 10, 0..4).await;
        run.inflict_on(0..4, &[KILL]).await;
        (0..40).for_each(|_| run.grow(10, [3]));
        let files = run.world.machine(0).disk.list().unwrap();
        (0..3).for_each(|node| run.start(node));
        run.wait(60 * SECOND).await;
        assert_eq!(run.report(0).missing, [Missing::Blocks(6..=44)]);
        assert_eq!(run.report(0).missing[0].to_string(), "blocks 6 to 44");
        let left = run.world.machine(0).disk.list().unwrap();
        assert!(files.iter().all(|name| left.contains(name) || name.ends_with(".synced")));
        assert!(run.settle().await);
    });
}

#[test]
fn a_piece_that_has_not_changed_needs_none_of_the_later_blocks() {
    simulate(async {
        let mut run = Run::new(Setup { nodes: 1, ..FOUR }, 1);
        let backup = run.world.machine(0).disk.synced_copy();
        run.pay(10, 0, 0..1).await;
        run.inflict(0, Fault::Damage(Damage::RotInEveryFile(".run"))).await;
        run.world.machine(0).archive.blocks.remove(&5);
        assert!(!run.settle().await);

        run.world.machine(0).backup = Some(backup);
        run.inflict(0, KILL).await;
        assert!(run.settle().await);
    });
}

#[test]
fn lost_keys_are_named_and_a_backup_folder_brings_them_back() {
    simulate(async {
        let mut run = Run::new(FOUR, 4);
        let backup = run.world.machine(0).disk.synced_copy();
        run.pay(20, 10, 0..4).await;
        run.inflict_on(0..4, &[WIPE_STATE]).await;
        assert!(!run.settle().await);
        assert_eq!(run.report(0).missing[0].to_string(), "all keys at any height");

        run.world.machine(2).backup = Some(backup);
        run.inflict(2, KILL).await;
        assert!(run.settle().await);
    });
}

#[test]
fn a_node_without_the_state_keeps_the_blocks_that_an_absent_copy_needs() {
    simulate(async {
        let mut run = Run::new(Setup { history: 2, ..FOUR }, 1);
        run.inflict(0, KILL).await;
        run.pay(20, 10, 1..4).await;
        assert!(run.settle().await);
    });
}

#[test]
fn a_lag_is_replayed_if_nobody_has_the_state_of_the_tip() {
    simulate(async {
        let mut run = Run::new(FOUR, 3);
        (0..40).for_each(|_| run.grow(10, [3]));
        assert!(run.settle().await);
        assert!((0..3).all(|node| run.world.machine(node).jumped.is_none()));
    });
}

#[test]
fn a_lag_is_replayed_if_peers_have_only_the_paths_of_the_tips_transfers() {
    simulate(async {
        let mut run = Run::new(FOUR, 1);
        run.inflict(0, KILL).await;
        (0..40).for_each(|_| run.grow(10, 1..4));
        run.wait(3 * SECOND).await;
        let keys = run.world.ledger.lock().block(40).keys(kestrel_ledger::testing::FREE.chain_id());
        let paths = run.world.ledger.lock().state(40).prove(Position::ROOT, &keys).unwrap();
        (1..4).for_each(|node| run.world.process(node).unwrap().store.import(&[&paths]).unwrap());
        assert!(run.settle().await);
        assert!(run.world.machine(0).jumped.is_none());
    });
}

#[test]
fn a_whole_state_without_seals_is_sealed_before_a_jump() {
    simulate(async {
        let mut run = Run::new(FOUR, 4);
        let [cut_off, no_upkeep] = [Trouble::CutOff, Trouble::NoUpkeep].map(Fault::Trouble);
        let no_seals = Fault::Damage(Damage::LostFiles(".seal"));
        run.inflict_on(0..1, &[KILL, no_seals, cut_off, no_upkeep]).await;
        run.start(0);
        run.pay(30, 10, 1..4).await;
        run.world.machine(0).troubles.is_cut_off = false;
        run.wait(2 * SECOND).await;
        assert!(run.world.machine(0).jumped.is_some());
        assert!(run.world.is_durable(0, 0));
    });
}

#[test]
fn a_node_that_jumps_fetches_the_blocks_above_its_pieces() {
    simulate(async {
        let mut run = Run::new(FOUR, 4);
        run.inflict_on(0..1, &[Trouble::CutOff, Trouble::NoUpkeep].map(Fault::Trouble)).await;
        run.pay(30, 10, 1..4).await;
        run.world.machine(0).troubles.is_cut_off = false;
        run.wait(2 * SECOND).await;
        assert!(!run.report(0).durable);
        run.wait(5 * SECOND).await;
        assert!(run.report(0).durable && run.world.is_durable(0, 30));
    });
}

#[test]
fn a_fill_that_stands_still_beside_whole_peers_fetches_no_piece() {
    simulate(async {
        let mut run = Run::new(FOUR, 3);
        run.inflict(3, KILL).await;
        run.pay(10, 10, 0..3).await;
        // Its root is one that they no longer have.
        run.world.machine(3).archive.add(1);
        run.world.machine(3).troubles.hears_of_no_block = true;
        run.start(3);
        run.wait(20 * SECOND).await;
        assert!(run.settle().await);
        let Counts { piece_bytes, .. } = run.take_counts();
        assert!((1..100).contains(&piece_bytes), "it fetched {piece_bytes} bytes of pieces");
    });
}

#[test]
fn an_idle_chain_drops_its_old_blocks() {
    simulate(async {
        let mut run = Run::new(Setup { history: 5, accounts: 300, ..FOUR }, 4);
        run.pay(150, 0, 0..4).await;
        assert!(run.settle().await);
        assert!(run.world.machine(0).archive.blocks.first() > Some(&75));
    });
}

#[test]
fn an_ancient_piece_is_given_up_once_a_newer_one_turns_up() {
    simulate(async {
        let mut run = Run::new(Setup { liars: 1, accounts: 30, fees: Fees::ZERO, ..FOUR }, 1);
        run.inflict_on(1..4, &[KILL]).await;
        (0..3000).for_each(|height| run.grow(usize::from(height % 100 == 99), 0..1));
        run.wait(400 * SECOND).await;
        run.inflict_on(0..1, &[KILL, Fault::Damage(Damage::LostFiles(".log"))]).await;
        run.grow(5, 0..4);

        // The blocks stay in reach, and the only recent pieces do not. To fetch them all takes 150 s.
        let pieces = std::mem::take(&mut run.world.machine(0).disk);
        run.world.machine(0).troubles.has_no_repair = true;
        run.world.machine(3).troubles.has_no_repair = true;
        [0, 1, 3].into_iter().for_each(|node| run.start(node));
        run.wait(20 * SECOND).await;
        assert!(run.report(1).is_rolling);
        run.world.machine(2).disk = pieces;
        run.world.machine(2).troubles.has_no_repair = true;
        run.start(2);
        run.wait(60 * SECOND).await;
        assert!(run.world.process(1).unwrap().store.is_complete());
        assert!(run.world.machine(1).archive.blocks.len() < 1000);
    });
}

/// At the real size, each reading of the blocks takes minutes.
#[test]
fn slow_rolls_end_although_each_node_has_newer_pieces_than_the_other_of_some_keys() {
    simulate(async {
        let mut run = Run::new(Setup { nodes: 2, fees: Fees::ZERO, ..FOUR }, 2);
        run.inflict_on(0..2, &[KILL, Fault::Damage(Damage::LostFiles(".log"))]).await;
        (0..60).for_each(|_| run.grow(10, 0..2));
        for (node, half) in <[_; 2]>::from(Position::ROOT.children()).into_iter().enumerate() {
            run.world.machine(node).backup = run.backup(50, half);
            run.world.machine(node).archive.read_time = Some(5 * SECOND);
        }
        assert!(run.settle().await);
    });
}

#[test]
fn a_peer_that_shows_a_newer_piece_only_during_a_roll_cannot_end_every_roll() {
    simulate(async {
        let mut run = Run::new(Setup { nodes: 2, accounts: 30, fees: Fees::ZERO, ..FOUR }, 1);
        run.inflict_on(0..2, &[KILL, Fault::Damage(Damage::LostFiles(".log"))]).await;
        (0..8000).for_each(|height| run.grow(usize::from(height % 100 == 99), 0..2));
        run.world.machine(0).archive.read_time = Some(SECOND / 10);
        run.world.machine(1).backup = run.backup(7900, Position::ROOT);
        run.world.machine(1).troubles.has_no_repair = true;
        (0..2).for_each(|node| run.start(node));
        let mut seconds_of_roll = 0;
        for _ in 0..600 {
            run.world.machine(1).troubles.is_cut_off = seconds_of_roll < 5;
            run.wait(SECOND).await;
            seconds_of_roll = if run.report(0).is_rolling { seconds_of_roll + 1 } else { 0 };
        }
        assert!(run.world.process(0).unwrap().store.is_complete());
    });
}

#[test]
fn with_the_fill_off_a_damaged_piece_keeps_its_blocks() {
    let damages = [".seal", ".run"].map(Damage::RotInEveryFile);
    for damage in damages.into_iter().chain([Damage::Unopenable(".seal")]) {
        simulate(async {
            let store = kestrel_store::Config { file_bytes: 1 << 20, ..STORE };
            let mut run = Run::new(Setup { history: 2, store, ..FOUR }, 4);
            run.inflict(0, KILL).await;
            run.pay(30, 10, 1..4).await;
            run.world.machine(0).has_fill_off = true;
            run.start(0);
            run.wait(20 * SECOND).await;
            assert!(run.world.machine(0).jumped.is_some() && run.world.is_durable(0, 30));

            run.inflict_on(0..1, &[KILL, Fault::Damage(damage)]).await;
            // Rot at random may meet only a run's hashes, which its cells give again. So a cell rots too.
            if matches!(damage, Damage::RotInEveryFile(".run")) {
                let disk = run.world.machine(0).disk.clone();
                let runs = disk.list().unwrap().into_iter().filter(|it| it.ends_with(".run"));
                runs.for_each(|name| disk.rot(&name, 10));
            }
            run.start(0);
            run.wait(30 * SECOND).await;
            assert_eq!(run.world.process(0).unwrap().store.sealed().whole_from, None);
            assert_eq!(run.world.machine(0).archive.blocks.len(), 30, "{damage:?}");
        });
    }
}

#[test]
fn newer_pieces_of_another_chain_hide_no_true_ones_from_their_node_or_its_peers() {
    for only_serves in [false, true] {
        simulate(async {
            let other = Run::new(Setup { seed: 5, nodes: 0, ..FOUR }, 0);
            (0..8).for_each(|_| other.grow(10, []));
            let mut run = Run::new(Setup { nodes: 2, ..FOUR }, 2);
            run.pay(10, 10, 0..2).await;
            run.inflict_on(0..2, &[WIPE_STATE]).await;
            run.world.machine(0).backup = run.backup(3, Position::ROOT);
            run.world.machine(0).second_backup = other.backup(8, Position::ROOT);
            run.world.machine(0).troubles.has_no_repair = only_serves;
            (0..2).for_each(|node| run.start(node));
            run.wait(60 * SECOND).await;
            assert!(run.world.process(only_serves.into()).unwrap().store.is_complete());
        });
    }
}

#[test]
fn a_node_without_room_neither_rolls_nor_asks_for_a_restore() {
    for has_backup in [false, true] {
        simulate(async {
            let mut run = Run::new(FOUR, 3);
            run.world.machine(3).backup = run.backup(0, Position::ROOT).filter(|_| has_backup);
            run.wait(SECOND / 2000).await;
            let room = run.world.process(3).unwrap().syncer.room().clone();
            room.allow(0);
            run.pay(3, 0, 0..4).await;
            run.wait(400 * SECOND).await;
            assert_eq!(run.report(3), Report::default());
            room.allow(u64::MAX);
            assert!(run.settle().await);
        });
    }
}

#[test]
fn a_roll_stops_with_the_chunk_that_uses_up_its_room() {
    simulate(async {
        let mut run = Run::new(FOUR, 3);
        run.world.machine(3).backup = run.backup(0, Position::ROOT);
        run.wait(SECOND / 2000).await;
        let room = run.world.process(3).unwrap().syncer.room().clone();
        room.allow(0);
        run.pay(3, 0, 0..4).await;
        run.inflict_on(0..3, &[KILL]).await;
        room.allow(1000);
        run.wait(400 * SECOND).await;
        let (rolled, one_chunk) = (run.report(3).rolled_accounts, 256);
        assert!((1..one_chunk).contains(&rolled), "{rolled}");
        room.allow(u64::MAX);
        assert!(run.settle().await);
    });
}

/// A roll asks for the keys of all the holes that it has listed.
#[test]
fn a_peer_that_only_claims_pieces_makes_no_node_list_all_its_holes() {
    let [teasing, busy] = [6, 10].map(|seed| {
        simulate(async {
            let mut run = Run::new(Setup { seed, nodes: 2, liars: 1, ..FOUR }, 0);
            let (disk, state) = (MemoryDisk::new(), run.world.ledger.lock().state(0));
            let keys = Vec::from_iter(state.leaves().iter().step_by(4).map(|leaf| leaf.key));
            let sparse = Store::open_on(disk.clone(), STORE).unwrap();
            sparse.jump(0, state.hash()).unwrap();
            sparse.import(&[state.prove(Position::ROOT, &keys).unwrap()]).unwrap();
            sparse.flush().unwrap();
            run.world.machine(0).disk = disk.synced_copy();
            run.wait(60 * SECOND).await;
            run.world.machine(0).first_asked_for
        })
    });
    assert!(teasing.unwrap().depth() >= 2);
    assert_eq!(busy, None);
}

#[test]
fn the_only_pieces_are_used_although_their_node_is_slow_to_answer() {
    simulate(async {
        let mut run = Run::new(Setup { nodes: 2, accounts: 100, ..FOUR }, 0);
        run.world.machine(0).backup = run.backup(0, Position::ROOT);
        run.world.machine(0).piece_time = Some(8 * SECOND);
        run.world.machine(0).troubles.has_no_repair = true;
        run.wait(120 * SECOND).await;
        assert!(run.world.process(1).unwrap().store.is_complete());
    });
}

#[test]
fn a_long_line_of_payments_takes_no_more_sweeps_than_a_short_one() {
    let reads = |links| {
        simulate(async {
            let mut run =
                Run::new(Setup { nodes: 1, switch_at: 0, roll_bytes: 512 << 20, ..FOUR }, 0);
            let (left, right) = Position::ROOT.children();
            run.world.ledger.lock().grow_lines(links, right);
            (1..=2).for_each(|height| run.world.machine(0).archive.add(height));
            run.world.machine(0).backup = run.backup(1, left);
            run.world.machine(0).second_backup = run.backup(2, right);
            run.wait(20 * SECOND).await;
            assert!(run.world.process(0).unwrap().store.is_complete());
            run.world.machine(0).archive.reads
        })
    };
    assert_eq!(reads(101), reads(11));
}

/// The two that have them are too far apart in the list for one survey.
#[test]
fn pieces_beyond_the_working_set_are_found_and_put_together() {
    simulate(async {
        let mut run = Run::new(Setup { nodes: 80, ..FOUR }, 0);
        (1..80).for_each(|node| run.world.machine(node).is_far = true);
        for (node, half) in [1, 50].into_iter().zip(<[_; 2]>::from(Position::ROOT.children())) {
            run.world.machine(node).backup = run.backup(0, half);
            run.world.machine(node).troubles.has_no_repair = true;
        }
        for node in (2..80).filter(|node| *node != 50) {
            run.kill(node).await;
        }
        run.wait(60 * SECOND).await;
        assert!(run.world.process(0).unwrap().store.is_complete());
    });
}

/// Every state is lost, and the only backup lacks a few accounts, which a later block has or has not `touched`.
fn rebuilds_all_but_a_lost_cell(touched: bool) {
    simulate(async {
        let mut run = Run::new(Setup { nodes: 1, ..FOUR }, 0);
        run.inflict(0, KILL).await;
        (0..4).for_each(|_| run.grow(10, 0..1));
        let [old, new] = [0, 4].map(|height| run.world.ledger.lock().state(height));
        let is_touched = |it: &Position| it.select(old.leaves()) != it.select(new.leaves());
        let mut cells = old.leaves().iter().skip(900).map(|leaf| Position::of(&leaf.key, 6));
        let lost = cells.find(|it| is_touched(it) == touched).unwrap();
        let keys = old.leaves().iter().map(|leaf| leaf.key).filter(|key| !lost.covers(key));
        let disk = MemoryDisk::new();
        let store = Store::open_on(disk.clone(), STORE).unwrap();
        store.jump(0, old.hash()).unwrap();
        store.import(&[old.prove(Position::ROOT, &Vec::from_iter(keys)).unwrap()]).unwrap();
        (0..200).for_each(|_| _ = store.maintain().unwrap());
        run.world.machine(0).backup = Some(disk);
        run.start(0);
        run.wait(30 * SECOND).await;
        let held = run.world.process(0).unwrap().store.check().unwrap().leaves as usize;
        let others = new.leaves().len() - lost.select(new.leaves()).len();
        assert_eq!(held, others, "sound accounts were not rebuilt");
    });
}

#[test]
fn a_cell_that_is_lost_everywhere_keeps_no_other_from_being_rebuilt() {
    rebuilds_all_but_a_lost_cell(false);
}

/// Expected to fail: see `docs/known-issues.md`.
#[test]
#[should_panic(expected = "sound accounts were not rebuilt")]
fn a_lost_cell_that_has_changed_since_keeps_no_other_from_being_rebuilt() {
    rebuilds_all_but_a_lost_cell(true);
}

/// The only whole state is a liar's, which would drip it in one to three minutes. Returns how many
/// rolls were seen.
fn rolls_beside_a_dripping_liar(transfers: usize, read_millis: u32) -> usize {
    simulate(async {
        let store = kestrel_store::Config { file_bytes: 1 << 20, retain: 120, ..STORE };
        let large = Setup { accounts: 40_000, roll_bytes: 8 << 20, store, ..FOUR };
        let mut run =
            Run::new(Setup { seed: 14, nodes: 2, liars: 1, fees: Fees::ZERO, ..large }, 2);
        run.inflict_on(0..2, &[KILL]).await;
        run.world.machine(1).spoil = Some(Spoil::Drip);
        run.start(1);
        run.pay(30, 5, 0..2).await;
        run.inflict(0, WIPE_STATE).await;
        run.world.machine(0).backup = run.backup(0, Position::ROOT);
        run.world.machine(0).archive.read_time = Some(SECOND * read_millis / 1000);
        run.start(0);
        let mut was_rolling = Vec::new();
        for step in 0..500 {
            if step % 10 == 0 {
                run.grow(transfers, 0..2);
            }
            run.wait(SECOND / 10).await;
            was_rolling.push(run.report(0).is_rolling);
        }
        assert_eq!(run.world.process(0).unwrap().store.progress(), 1.0);
        was_rolling.windows(2).filter(|it| it == &[false, true]).count()
    })
}

#[test]
fn a_liar_that_drips_state_ends_no_roll_that_is_faster() {
    assert_eq!([5, 20].map(|transfers| rolls_beside_a_dripping_liar(transfers, 400)), [1, 1]);
}

#[test]
fn a_roll_that_has_left_holes_beside_a_drip_is_soon_tried_again() {
    assert!(rolls_beside_a_dripping_liar(30, 700) > 1);
}
