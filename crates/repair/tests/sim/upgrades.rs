//! Rolls over the blocks of an earlier build, which do not say who paid the account fee.

use std::sync::Arc;

use kestrel_store::{MemoryDisk, Store};
use kestrel_trie::Position;

use crate::cases::{FOUR, KILL, STORE};
use crate::restores::assert_salvaged;
use crate::run::{Run, simulate};
use crate::world::{SECOND, Setup};

impl Run {
    /// One node, of whose state half of the keys are left only as at height 3, and the others only as at the
    /// tip. Blocks up to 3 are lost.
    async fn across_an_upgrade(setup: Setup, grows_there: bool) -> Self {
        let mut run =
            Run::new(Setup { nodes: 1, least_balance: 0, roll_bytes: 512 << 20, ..setup }, 0);
        run.inflict(0, KILL).await;
        let within = Position::ROOT.children().0;
        run.world.ledger.lock().no_new_accounts_in = Some(within).filter(|_| !grows_there);
        (0..setup.upgrade_at + 50).for_each(|_| run.grow(60, 0..1));
        let (head, disk) = (run.world.tip(), MemoryDisk::new());
        let state = run.world.ledger.lock().state(head);
        let keys = state.leaves().iter().map(|leaf| leaf.key).filter(|key| !within.covers(key));
        let store = Store::open_on(disk.clone(), STORE).unwrap();
        store.jump(head, state.hash()).unwrap();
        store.import(&[state.prove(Position::ROOT, &Vec::from_iter(keys)).unwrap()]).unwrap();
        while store.maintain().unwrap() {}
        run.world.machine(0).disk = disk.synced_copy();
        run.world.machine(0).backup = run.backup(3, within);
        run.world.machine(0).archive.blocks.retain(|height| *height > 3);
        run
    }
}

#[test]
fn a_roll_passes_any_number_of_an_earlier_builds_blocks_that_paid_no_empty_account() {
    for upgrade_at in [36, 50, 200] {
        simulate(async {
            let setup = Setup { upgrade_at, pays_empty_from: upgrade_at, ..FOUR };
            assert!(Run::across_an_upgrade(setup, true).await.settle().await);
        });
    }
}

#[test]
fn the_state_of_genesis_settles_an_earlier_builds_blocks_without_the_blocks_between() {
    simulate(async {
        let setup = Setup { upgrade_at: 50, ..FOUR };
        let mut run = Run::across_an_upgrade(setup, true).await;
        run.world.machine(0).second_backup = run.backup(0, Position::ROOT);
        run.start(0);
        run.wait(7 * SECOND).await;
        assert!(run.world.process(0).unwrap().store.is_complete());
        assert!(run.settle().await);
    });
}

/// No new account falls in the old piece, so that shows of no block that the earlier build made it.
#[test]
fn each_roll_goes_on_guessing_where_an_earlier_builds_blocks_end() {
    simulate(async {
        let setup = Setup { upgrade_at: 45, pays_empty_from: 45, ..FOUR };
        assert!(Run::across_an_upgrade(setup, false).await.settle().await);
    });
}

/// A known issue. `journal/recovery/deriving-account-fees.md` shows why.
#[test]
#[should_panic(expected = "the state has not come back")]
fn a_roll_passes_an_earlier_builds_blocks_that_paid_many_empty_accounts_without_an_older_piece() {
    simulate(async {
        let mut run = Run::across_an_upgrade(Setup { upgrade_at: 50, ..FOUR }, true).await;
        run.start(0);
        run.wait(7 * SECOND).await;
        assert!(run.world.process(0).unwrap().store.is_complete(), "the state has not come back");
    });
}

#[test]
fn a_salvage_brings_back_that_state_to_within_the_fees_that_it_names() {
    simulate(async {
        let run = Run::across_an_upgrade(Setup { upgrade_at: 50, ..FOUR }, true).await;
        let disks = {
            let machine = run.world.machine(0);
            [machine.disk.synced_copy(), machine.backup.as_ref().unwrap().synced_copy()]
                .map(Arc::new)
        };
        let losses = assert_salvaged(&run.world, disks.into()).await;
        assert!(losses.keys.is_empty() && !losses.fees.is_empty());
    });
}
