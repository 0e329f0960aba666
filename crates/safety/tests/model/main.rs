//! A model check of the real fence, tally and freshness together, with `stateright`.
//!
//! Four founders hand over to a second set, and that perhaps to a third. An adversary chooses every quorum and who learns of each
//! block, restarts nodes on good, empty and old disks, and may control one validator. Every reachable
//! state within [`assumptions`] is visited. `journal/consensus/model-check.md` has the results and the limits.
//!
//!     cargo test --release -p kestrel-safety --test model -- --ignored --nocapture    # the larger runs
#![allow(clippy::unwrap_used)]

mod assumptions;
mod node;
mod world;

use std::{
    collections::BTreeSet,
    sync::{Arc, LazyLock},
    time::Instant,
};

use kestrel_safety::Permission;
use stateright::{Checker, HasDiscoveries, Model, Property};

use self::{
    node::Disk,
    world::{Action, Group, NODES, World, members},
};

const NO_SECOND_VOTE: &str = "no fence is open where a vote was forgotten";
const NO_FINAL_TIMEOUT: &str = "no forgotten finalize is contradicted in a view that is final";
const NOT_FOOLED: &str = "no node is current behind a final block";
const RECOVERS: &str = "a validator that forgot a vote has voted again, and its attestations count";

/// The founders and a fifth.
const GROWN: &[Group] = &[0b01111, 0b11111];
/// A fifth in the place of founder 0.
const REPLACED: &[Group] = &[0b01111, 0b11110];
/// A fifth in the place of founder 3, and then both.
const THREE_SETS: &[Group] = &[0b01111, 0b10111, 0b11111];

#[derive(Clone, Copy, Debug)]
struct Setup {
    sets: &'static [Group],
    liar: Option<usize>,
    /// The nodes that may restart, the disks that they may find, and how many restarts in all.
    victims: Group,
    disks: &'static [Disk],
    restarts: u8,
    /// Whether any number of disks may be lost. That is for searches in which nobody lies or hides a loss.
    has_no_bound: bool,
    /// The last view of each epoch.
    views: &'static [u64],
    /// Whether the search begins at genesis, and not once block 1 is final everywhere.
    from_genesis: bool,
    /// What has happened after that.
    then: &'static [Action],
    /// Whether the signers of a final block always learn that it is final.
    signers_are_told: bool,
    /// A rule that forked the chain: a new block whose stamp is about now makes a node current.
    trusts_stamps: bool,
    /// Another: the fence counts a blank validator's claim like any other.
    counts_blank_claims: bool,
    /// Another: a validator that has found its votes damaged acts as a newcomer does.
    damaged_look_new: bool,
    /// The same for one that was wiped.
    wiped_look_new: bool,
    /// Another: blank claims count in any set after the one in which a node caught up.
    later_sets_look_new: bool,
    /// A rule that gave old answers: f + 1 attestations, the node's own among them, renew a lease.
    renews_with_few: bool,
    /// Another: a validator attests to its tip although it has sent a `finalize` above it.
    voters_decided: bool,
    /// The same, if the `finalize` was an earlier process's.
    restarts_decided: bool,
}

const OLD_TOO: &[Disk] = &[Disk::Wiped, Disk::Old(1)];

const SMALL: Setup = Setup {
    sets: GROWN,
    liar: None,
    victims: 0b00011,
    disks: &[Disk::Wiped],
    restarts: 2,
    has_no_bound: false,
    views: &[3, 1],
    from_genesis: false,
    then: &[],
    signers_are_told: false,
    trusts_stamps: false,
    counts_blank_claims: false,
    damaged_look_new: false,
    wiped_look_new: false,
    later_sets_look_new: false,
    renews_with_few: false,
    voters_decided: false,
    restarts_decided: false,
};

impl Setup {
    fn honest(&self) -> Group {
        ((1 << NODES) - 1) & !self.liar.map_or(0, |liar| 1 << liar)
    }

    fn voters(&self, epoch: usize) -> Arc<[usize]> {
        static ALL: LazyLock<Vec<Arc<[usize]>>> =
            LazyLock::new(|| (0..1 << NODES).map(|group| members(group).collect()).collect());
        ALL[usize::from(self.sets[epoch])].clone()
    }

    /// The smallest quorums. The liar is in all of them, since its vote leaves no honest witness.
    fn quorums(&self, epoch: usize) -> impl Iterator<Item = Group> {
        let (set, liar) = (self.sets[epoch], self.liar);
        members(set)
            .filter(move |absent| Some(*absent) != liar)
            .map(move |absent| set & !(1 << absent))
    }

    /// Visits every state, and fails if a promise breaks in one.
    fn check(self) {
        let mut found = self.search(HasDiscoveries::AnyFailures);
        let recovers = found.remove(RECOVERS);
        assert_eq!(found, BTreeSet::new());
        assert!(recovers, "a rule that never opens would keep every promise");
    }

    fn breaks(self, promise: &'static str) -> bool {
        self.search(HasDiscoveries::AnyOf([promise].into())).contains(promise)
    }

    /// Returns the properties for which it met a telling state, and prints the ways there.
    fn search(self, until: HasDiscoveries) -> BTreeSet<&'static str> {
        let (started, threads) = (Instant::now(), std::thread::available_parallelism().unwrap());
        let search = self.checker().threads(threads.get().min(8)).finish_when(until);
        let search = search.spawn_dfs().join();
        println!("{self:?}: {} states in {:.0?}", search.unique_state_count(), started.elapsed());
        let found = search.discoveries();
        for (promise, path) in found.iter().filter(|(property, _)| **property != RECOVERS) {
            println!("not so: {promise}");
            path.clone().into_actions().iter().for_each(|action| println!("    {action:?}"));
        }
        found.into_keys().collect()
    }
}

impl Model for Setup {
    type State = World;
    type Action = Action;

    fn init_states(&self) -> Vec<World> {
        let (epoch, signers) = (0, self.sets[0]);
        let first_block = [
            Action::Nullify { epoch, signers },
            Action::Notarize { epoch, signers },
            Action::Finalize { epoch, signers, told: self.honest() },
        ];
        let steps =
            first_block.into_iter().filter(|_| !self.from_genesis).chain(self.then.iter().copied());
        vec![steps.fold(World::genesis(self), |world, step| world.apply(self, step).unwrap())]
    }

    fn actions(&self, world: &World, actions: &mut Vec<Action>) {
        world.actions(self, actions);
    }

    fn next_state(&self, world: &World, action: Action) -> Option<World> {
        world.clone().apply(self, action)
    }

    fn within_boundary(&self, world: &World) -> bool {
        assumptions::hold(self, world)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(NO_SECOND_VOTE, |setup: &Self, world: &World| {
                world.nodes.iter().enumerate().all(|(index, node)| {
                    let is_lax = setup.later_sets_look_new && node.has_left_first_epoch();
                    let lax = is_lax.then(|| world.fence_with_blank_claims(index));
                    let (epoch, fence) = (node.epoch(), lax.as_ref().unwrap_or(&node.fence));
                    let permission = |round| fence.permission(round, &setup.voters(epoch));
                    node.forgotten[epoch].map(permission) != Some(Permission::Everything)
                })
            }),
            Property::always(NO_FINAL_TIMEOUT, |_, world: &World| {
                world.epochs.iter().all(|epoch| epoch.finalized & epoch.contradicted == 0)
            }),
            Property::always(NOT_FOOLED, |_, world: &World| !world.fooled),
            Property::sometimes(RECOVERS, |_, world: &World| {
                let mut forgetful = world.nodes.iter().filter(|node| node.forgotten != [None; 3]);
                forgetful.any(|node| node.has_recovered() && node.is_past_earlier_votes)
            }),
        ]
    }
}

#[test]
fn a_stamp_that_made_a_node_current_let_wiped_founders_sign_twice() {
    let old =
        Setup { trusts_stamps: true, counts_blank_claims: true, signers_are_told: true, ..SMALL };
    Setup { trusts_stamps: false, ..old }.check();
    assert!(old.breaks(NO_SECOND_VOTE));
    assert!(old.breaks(NOT_FOOLED));
}

#[test]
fn blank_claims_outvoted_a_founder_that_had_signed_the_handover_and_never_saw_it_final() {
    assert!(Setup { counts_blank_claims: true, ..SMALL }.breaks(NO_SECOND_VOTE));
}

#[test]
fn validators_with_damaged_votes_skipped_the_first_block_of_a_new_set() {
    let setup = Setup {
        sets: REPLACED,
        victims: 0b10010,
        disks: &[Disk::Damaged],
        has_no_bound: true,
        ..SMALL
    };
    assert!(Setup { damaged_look_new: true, ..setup }.breaks(NO_FINAL_TIMEOUT));
    setup.check();
    Setup { victims: 0b00110, ..setup }.check();
}

#[test]
fn wiped_validators_that_passed_for_newcomers_skipped_the_first_block_of_a_new_set() {
    let setup = Setup { sets: REPLACED, victims: 0b10010, has_no_bound: true, ..SMALL };
    assert!(Setup { wiped_look_new: true, ..setup }.breaks(NO_FINAL_TIMEOUT));
    setup.check();
}

#[test]
fn wiped_validators_that_caught_up_in_one_former_set_signed_twice_in_the_next() {
    let then = &[
        Action::Notarize { epoch: 0, signers: 0b00111 },
        Action::Finalize { epoch: 0, signers: 0b00111, told: 0 },
    ];
    let setup = Setup { sets: THREE_SETS, views: &[3, 2, 0], then, ..SMALL };
    assert!(Setup { later_sets_look_new: true, ..setup }.breaks(NO_SECOND_VOTE));
    Setup { later_sets_look_new: true, sets: &THREE_SETS[..2], ..setup }.check();
    setup.check();
}

#[test]
fn a_renewal_by_few_let_one_liar_keep_a_validator_current() {
    assert!(
        Setup { renews_with_few: true, liar: Some(3), restarts: 0, ..SMALL }.breaks(NOT_FOOLED)
    );
}

#[test]
fn voters_that_attested_to_their_tips_hid_a_final_block() {
    assert!(Setup { voters_decided: true, restarts: 0, ..SMALL }.breaks(NOT_FOOLED));
    assert!(Setup { restarts_decided: true, disks: &[Disk::Kept], ..SMALL }.breaks(NOT_FOOLED));
}

#[test]
fn the_rule_keeps_its_promises() {
    for setup in [
        SMALL,
        Setup { victims: 0b00111, disks: &[Disk::Old(1)], restarts: 3, views: &[3, 0], ..SMALL },
        Setup { victims: 0b00001, disks: OLD_TOO, restarts: 1, views: &[3, 2], ..SMALL },
        Setup { liar: Some(3), disks: OLD_TOO, from_genesis: true, ..SMALL },
        Setup { liar: Some(4), disks: OLD_TOO, ..SMALL },
        Setup { liar: Some(3), disks: &[Disk::Kept, Disk::Wiped], ..SMALL },
    ] {
        setup.check();
    }
}

#[test]
#[ignore = "takes minutes: `cargo xtask test` runs it"]
fn the_rule_keeps_its_promises_in_larger_runs() {
    let any_disk = &[Disk::Kept, Disk::Wiped, Disk::Old(0), Disk::Old(1)];
    let setups = [
        Setup { disks: OLD_TOO, ..SMALL },
        Setup { sets: REPLACED, disks: OLD_TOO, ..SMALL },
        Setup { liar: Some(3), disks: any_disk, restarts: 3, ..SMALL },
        Setup { liar: Some(3), disks: any_disk, from_genesis: true, ..SMALL },
        Setup { liar: Some(3), victims: 0b10001, disks: OLD_TOO, views: &[3, 2], ..SMALL },
        Setup {
            liar: Some(3),
            victims: 0b00001,
            disks: OLD_TOO,
            restarts: 1,
            views: &[4, 3],
            ..SMALL
        },
        Setup { liar: Some(3), disks: OLD_TOO, views: &[4, 2], ..SMALL },
        Setup { victims: 0b00111, restarts: 3, ..SMALL },
        Setup {
            disks: &[Disk::Damaged],
            has_no_bound: true,
            from_genesis: true,
            views: &[3, 0],
            ..SMALL
        },
        Setup { disks: &[Disk::Damaged, Disk::Wiped], liar: Some(3), ..SMALL },
    ];
    // The last three have as many states as the first seven.
    std::thread::scope(|scope| {
        for half in setups.chunks(7) {
            scope.spawn(|| half.iter().for_each(|setup| setup.check()));
        }
    });
}
