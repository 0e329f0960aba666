//! A model check of the real terms and fence together, with `stateright`.
//!
//! Some keys have two homes. An adversary promotes, wipes and brings back any of them, chooses who answers each, and may
//! control validators. One block becomes final at some point, which is enough, since later ones would only tell more
//! homes the truth. `journal/consensus/terms.md` has the results and the limits.
//!
//!     cargo test --release -p kestrel-safety --test terms -- --ignored --nocapture    # the larger runs
#![allow(clippy::unwrap_used)]

mod home;
mod world;

use std::{collections::BTreeSet, time::Instant};

use stateright::{Checker, HasDiscoveries, Model, Property};

use self::world::{Action, Group, World};

const NO_SECOND_VOTE: &str = "no key that signed the block can sign against it";
const NO_FORK: &str = "no quorum can sign against the block";
const DEPOSES: &str = "a promotion that is on record outranks the former holder";
const TAKES_OVER: &str = "a second home has signed the block, and its first does not know";

/// When a takeover is said to be on record.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Rule {
    /// Once n - f others have synced its term.
    Real,
    /// A rule that forked the chain: at once, as there are no terms.
    NoTerms,
    /// A design that would have: the promoted home counts among the n - f.
    CountsItself,
    /// Another: as the real one, but a home learns only of the terms that it is shown by their own homes.
    NoHearsay,
}

#[derive(Clone, Copy, Debug)]
struct Setup {
    rule: Rule,
    /// The validators at first, and after a change if the two differ.
    sets: [Group; 2],
    liars: Group,
    /// The keys with a standby, and how many promotions in all.
    doubled: Group,
    promotions: u8,
    may_force: bool,
    /// The keys whose homes may be wiped, and how often in all. A wiped standby is a blank home that takes over.
    victims: Group,
    wipes: u8,
    /// Whether a founder may get an old image in place of a wipe.
    has_images: bool,
    /// Whether the search goes on where n - 2f validators lie or count as lost.
    has_no_bound: bool,
}

const FOUR: Setup = Setup {
    rule: Rule::Real,
    sets: [0b1111; 2],
    liars: 0,
    doubled: 0b0111,
    promotions: 3,
    may_force: false,
    victims: 0,
    wipes: 0,
    has_images: false,
    has_no_bound: false,
};
/// The smallest set that bears a liar and a failover at once.
const FIVE: Setup = Setup { sets: [0b11111; 2], liars: 0b10000, ..FOUR };
/// The smallest in which a promotion can leave somebody out.
const SEVEN: Setup = Setup { sets: [0b111_1111; 2], liars: 0b100_0000, ..FOUR };

impl Setup {
    /// Visits every state, and fails if a promise breaks in one.
    fn check(self) {
        assert_eq!(self.search(HasDiscoveries::AnyFailures), [TAKES_OVER].into());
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
        for (promise, path) in found.iter().filter(|(property, _)| **property != TAKES_OVER) {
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
        self.has_no_bound || world.few_are_faulty(self)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(NO_SECOND_VOTE, |_, world: &World| world.second_votes == 0),
            Property::always(NO_FORK, |setup: &Self, world: &World| !world.can_fork(setup)),
            Property::always(DEPOSES, |_, world: &World| !world.promoted_in_vain),
            Property::sometimes(TAKES_OVER, |_, world: &World| world.has_unaware_primary()),
        ]
    }
}

#[test]
fn without_terms_returning_primaries_forked_the_chain() {
    assert!(Setup { rule: Rule::NoTerms, ..FOUR }.breaks(NO_FORK));
}

#[test]
fn a_promoted_home_that_counted_itself_would_have_let_them() {
    assert!(Setup { rule: Rule::CountsItself, promotions: 4, ..FOUR }.breaks(NO_FORK));
}

#[test]
fn so_would_homes_that_passed_no_terms_on() {
    let setup = Setup { rule: Rule::NoHearsay, victims: 0b1100, wipes: 2, ..FOUR };
    assert!(Setup { doubled: 0b0001, promotions: 1, ..setup }.breaks(NO_SECOND_VOTE));
}

#[test]
fn two_takeovers_that_are_not_on_record_are_two_lost_disks() {
    let beyond = Setup { doubled: 0b0011, has_no_bound: true, ..FOUR };
    assert!(Setup { may_force: true, promotions: 2, ..beyond }.breaks(NO_FORK));
    assert!(Setup { promotions: 0, victims: 0b0011, wipes: 2, ..beyond }.breaks(NO_FORK));
}

#[test]
fn terms_keep_their_promises() {
    for setup in [
        Setup { doubled: 0b1111, promotions: 4, ..FOUR },
        Setup { has_no_bound: true, ..FOUR },
        Setup { sets: [0b111; 2], ..FOUR },
        Setup { doubled: 0b11, promotions: 2, may_force: true, ..FOUR },
        Setup { doubled: 0b11, promotions: 1, victims: 0b0101, wipes: 2, ..FOUR },
        Setup { sets: [0b01111, 0b10111], promotions: 2, victims: 0b00100, wipes: 1, ..FOUR },
        Setup { doubled: 0b1, promotions: 2, victims: 0b0011, wipes: 2, has_images: true, ..FOUR },
        FIVE,
        Setup { doubled: 0b1, promotions: 1, may_force: true, victims: 0b0011, wipes: 2, ..FIVE },
        Setup { doubled: 0b11, promotions: 2, ..SEVEN },
    ] {
        setup.check();
    }
}

#[test]
#[ignore = "takes minutes, so it is run by hand when the rule changes"]
fn terms_keep_their_promises_in_larger_runs() {
    for setup in [
        Setup { doubled: 0b1111, promotions: 4, ..FIVE },
        Setup { sets: [0b01111, 0b11111], liars: 0b10000, victims: 0b0100, wipes: 1, ..FOUR },
        Setup { doubled: 0b1111, promotions: 5, ..FOUR },
        Setup { doubled: 0b11, promotions: 2, victims: 0b1100, wipes: 2, ..FIVE },
        Setup { doubled: 0b11, promotions: 2, may_force: true, victims: 0b0101, wipes: 1, ..FOUR },
        Setup { doubled: 0b1, promotions: 1, victims: 0b110, wipes: 2, ..SEVEN },
        Setup { doubled: 0b11, promotions: 2, victims: 0b100, wipes: 1, ..SEVEN },
        SEVEN,
    ] {
        setup.check();
    }
}
