//! A model check of what disks vouch for across changes of the set, with `stateright`.
//!
//! An adversary promotes standbys, chooses who is there for each handover, and brings back any home. Keys leave, return on
//! new machines, and join with standbys. One block becomes final in the last set. Promotions are single steps here, since
//! `tests/terms` takes them apart. `journal/consensus/what-a-disk-vouches-for.md` has the results and the limits.
#![allow(clippy::unwrap_used)]

mod home;
mod world;

use std::collections::BTreeSet;

use stateright::{Checker, HasDiscoveries, Model, Property};

use self::world::{Action, Group, World};

const NO_FORK: &str = "no quorum can sign against the block";
const GOES_ON: &str = "a set that has lost no vote can vote";
const FINALIZES: &str = "the last set makes the block";

/// The real one, or one that it has replaced.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Rule {
    Real,
    /// A sound disk stays so in any set.
    KeepsItsKey,
    /// It does not, but what it has said before it knew of the set still counts.
    OldClaimsCount,
    /// A standby is a newcomer if its key is.
    StandbysLookNew,
    /// A newcomer vouches without a term until it has voted.
    NewcomersShowNoTerm,
    /// The old set records the promotion of a key that is yet to be added.
    OldSetsPromote,
    /// A disk that was lost under one key is so under the next.
    MarksOutliveTheKey,
    /// A start with `--standby` marks any disk as lost.
    TheFlagMarks,
}

#[derive(Clone, Copy, Debug)]
struct Setup {
    rule: Rule,
    sets: &'static [Group],
    liars: Group,
    /// The keys with a standby.
    doubled: Group,
    /// Those that get a new machine while they are out of the set.
    rebuilt: Group,
    /// Newcomers whose machines were standbys of other keys.
    reused: Group,
    /// Those of which one may be wiped.
    victims: Group,
    /// Whether promoted standbys may restart with their flag.
    keeps_flags: bool,
}

const PLAIN: Setup = Setup {
    rule: Rule::Real,
    sets: &[0b1111],
    liars: 0,
    doubled: 0,
    rebuilt: 0,
    reused: 0,
    victims: 0,
    keeps_flags: false,
};
const SHRUNK: &[Group] = &[0b111_1111, 0b1111];
/// Three of four at one handover.
const REPLACED: &[Group] = &[0b1111, 0b111_0001];

impl Setup {
    fn has(&self, epoch: usize, key: usize) -> bool {
        self.sets[epoch] >> key & 1 == 1
    }

    /// Fails unless the real rule keeps all promises in every state, and `old` breaks this one.
    fn tells_apart(self, old: Rule, promise: &'static str) {
        let until = HasDiscoveries::AnyOf([promise].into());
        assert!(Self { rule: old, ..self }.search(until).contains(promise));
        self.check();
    }

    fn check(self) {
        assert_eq!(self.search(HasDiscoveries::AnyFailures), [FINALIZES].into());
    }

    /// Returns the properties for which it met a telling state, and prints the ways there.
    fn search(self, until: HasDiscoveries) -> BTreeSet<&'static str> {
        let search = self.checker().threads(4).finish_when(until).spawn_dfs().join();
        println!("{self:?}: {} states", search.unique_state_count());
        let found = search.discoveries();
        for (promise, path) in found.iter().filter(|(property, _)| **property != FINALIZES) {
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
        vec![World::new(self)]
    }

    fn actions(&self, world: &World, actions: &mut Vec<Action>) {
        world.actions(self, actions);
    }

    fn next_state(&self, world: &World, action: Action) -> Option<World> {
        world.clone().apply(self, action)
    }

    fn within_boundary(&self, world: &World) -> bool {
        world.few_are_faulty(self)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(NO_FORK, |setup: &Self, world: &World| !world.can_fork(setup)),
            Property::always(GOES_ON, |setup: &Self, world: &World| world.can_go_on(setup)),
            Property::sometimes(FINALIZES, |_, world: &World| world.block.is_some()),
        ]
    }
}

#[test]
fn replaced_primaries_forked_a_set_that_had_shrunk() {
    let setup = Setup { sets: SHRUNK, doubled: 0b11, victims: 0b1000, ..PLAIN };
    setup.tells_apart(Rule::KeepsItsKey, NO_FORK);
}

#[test]
fn so_did_one_beside_a_liar_and_a_validator_that_was_away() {
    let setup = Setup { sets: SHRUNK, doubled: 0b1, liars: 0b1000, ..PLAIN };
    setup.tells_apart(Rule::KeepsItsKey, NO_FORK);
    setup.tells_apart(Rule::OldClaimsCount, NO_FORK);
}

#[test]
fn the_old_homes_of_keys_that_had_returned_forked_the_chain() {
    let sets = &[0b1111, 0b1100, 0b1111];
    Setup { sets, rebuilt: 0b11, ..PLAIN }.tells_apart(Rule::KeepsItsKey, NO_FORK);
    Setup { sets, ..PLAIN }.check();
}

#[test]
fn the_standbys_of_newcomers_forked_the_chain() {
    let setup = Setup { sets: REPLACED, doubled: 0b111_0000, ..PLAIN };
    setup.tells_apart(Rule::StandbysLookNew, NO_FORK);
    setup.tells_apart(Rule::NewcomersShowNoTerm, NO_FORK);
}

#[test]
fn so_did_newcomers_that_had_failed_over_before_their_handover() {
    let setup = Setup { sets: &[0b1111, 0b11_0011], doubled: 0b11_0000, ..PLAIN };
    setup.tells_apart(Rule::OldSetsPromote, NO_FORK);
}

#[test]
fn new_keys_on_former_standbys_halted_it() {
    let setup = Setup { sets: REPLACED, reused: 0b111_0000, ..PLAIN };
    setup.tells_apart(Rule::MarksOutliveTheKey, GOES_ON);
}

#[test]
fn so_did_promoted_standbys_that_kept_their_flag() {
    Setup { doubled: 0b111, keeps_flags: true, ..PLAIN }.tells_apart(Rule::TheFlagMarks, GOES_ON);
}

#[test]
fn failovers_beside_other_changes_keep_both_promises() {
    for setup in [
        Setup { sets: &[0b1111, 0b1111], doubled: 0b111, ..PLAIN },
        Setup { sets: &[0b1111, 0b1_0111], doubled: 0b1_0011, victims: 0b100, ..PLAIN },
        Setup { sets: &[0b1111, 0b11_0011], doubled: 0b11, ..PLAIN },
        Setup { sets: &[0b1_1111, 0b1111], doubled: 0b11, liars: 0b1000, ..PLAIN },
    ] {
        setup.check();
    }
}
