//! A model check of the real tenure and fence, for two processes with one key.
//!
//! The key is validator 0 of four. An adversary decides which process each peer is connected to, which answers
//! arrive and who signs each certificate. It also cuts links one way, pauses the processes, and restarts them and their peers.
//! Each signs all that it may, as soon as it may.
//! `journal/consensus/one-key-twice.md` has the results and the limits.
#![allow(clippy::unwrap_used)]

use std::collections::BTreeSet;

use commonware_consensus::types::{Epoch, Round, View};
use kestrel_safety::{Claim, Connection, Fence, Permission, Sharing, Tenure};
use stateright::{Checker, HasDiscoveries, Model, Property};

const NO_CONFLICT: &str = "no two processes sign against each other";
const TAKES_OVER: &str = "both processes have voted for blocks";
const VOTERS: &[usize] = &[0, 1, 2, 3];
const PEERS: [usize; 3] = [1, 2, 3];

#[derive(Clone, Copy, Debug, Default)]
struct Setup {
    /// How many connections may end, and processes be paused or restarted.
    faults: u8,
    last_view: u8,
    /// This peer claims that it has signed nothing, and has met no other process.
    liar: Option<usize>,
    /// The old rule: a fence speaks of the start of its process, whoever has had the peers since.
    never_begins_again: bool,
    /// Another: a process that was paused believes in its connections.
    ignores_pauses: bool,
    /// A running process may take any time to notice that a peer has hung up.
    notices_late: bool,
    /// An old rule: a connection counts while bytes arrive, and a peer that has hung up owes it nothing.
    has_no_leases: bool,
    restarts_peers: bool,
    /// An old rule: a peer that has restarted takes itself to owe no lease.
    forgets_leases: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Action {
    Connect {
        process: usize,
        peer: usize,
    },
    HangUp {
        peer: usize,
    },
    /// The peer hears nothing and hangs up, while its bytes still arrive.
    CutOneWay {
        peer: usize,
    },
    /// The process that it was with notices nothing.
    RestartPeer {
        peer: usize,
    },
    /// The lease that it had given before that cut or restart runs out.
    Expire {
        peer: usize,
    },
    Notice {
        process: usize,
        peer: usize,
    },
    Answer {
        process: usize,
        peer: usize,
    },
    Pause {
        process: usize,
    },
    Resume {
        process: usize,
    },
    Restart {
        process: usize,
    },
    /// All but one validator make a certificate for the newest view.
    Certify {
        absent: usize,
    },
}

/// The views of each kind of vote, one bit each.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Votes {
    notarize: u8,
    finalize: u8,
    nullify: u8,
}

impl Votes {
    fn conflict_with(self, other: Self) -> bool {
        let against =
            |one: Self, two: Self| one.notarize & two.notarize | one.finalize & two.nullify;
        against(self, other) | against(other, self) != 0
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Process {
    fence: Fence<usize>,
    tenure: Tenure<usize>,
    /// The peers that it takes itself to be connected to.
    open: [bool; 4],
    /// Those of them whose lease has run out.
    overdue: [bool; 4],
    /// The view that each peer had signed in at the fence's moment.
    claims: [u8; 4],
    /// The peers at which a connection with this key has ended since.
    shared: [bool; 4],
    is_paused: bool,
    votes: Votes,
}

impl Process {
    /// It starts on a disk that knows of no vote, and does not say so.
    fn start(claims: [u8; 4]) -> Self {
        let mut fence = Fence::new(0, Round::zero(), false);
        fence.catch_up(Epoch::zero(), false);
        let (open, overdue, shared, is_paused, votes) = Default::default();
        Self { fence, tenure: Tenure::new(0), open, overdue, claims, shared, is_paused, votes }
    }

    /// Does what the inquirer does at each tick, and then signs in every view up to the newest.
    fn run(&mut self, newest: u8, signed: [u8; 4]) {
        let open = PEERS.into_iter().filter(|peer| self.open[*peer]);
        let open = open.map(|peer| (peer, Connection { id: 0, is_overdue: self.overdue[peer] }));
        self.tenure.review(open, (round(newest), VOTERS), &self.fence);
        if self.tenure.should_begin_again(VOTERS) {
            self.tenure.begin_again();
            self.fence.begin_again(round(self.votes.nullify.checked_ilog2().unwrap_or(0) as u8));
            (self.claims, self.shared) = (signed, [false; 4]);
        }
        for view in 1..=newest {
            let permission = self.tenure.permission(&self.fence, round(view), VOTERS);
            if permission.admits_nullify() {
                self.fence.record_vote(round(view), VOTERS);
                self.votes.nullify |= 1 << view;
            }
            if permission == Permission::Everything {
                self.votes.notarize |= 1 << view;
                self.votes.finalize |= u8::from(view < newest) << view;
            }
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct World {
    processes: [Process; 2],
    /// The votes of the processes that have ended.
    earlier: Vec<Votes>,
    /// The process that each peer is connected to.
    seats: [Option<usize>; 4],
    /// The process that each has hung up on, while its lease runs.
    owed: [Option<usize>; 4],
    /// Those that have restarted since, and so cannot tell which process that is.
    forgot: [bool; 4],
    signed: [u8; 4],
    /// The first view without a certificate.
    view: u8,
    faults: u8,
}

impl World {
    fn apply(mut self, setup: &Setup, action: Action) -> Option<Self> {
        let ensure = |holds: bool| holds.then_some(());
        match action {
            Action::Connect { process, peer } => {
                let this = &mut self.processes[process];
                ensure(self.seats[peer].is_none() && !this.open[peer] && !this.is_paused)?;
                (self.seats[peer], this.open[peer]) = (Some(process), true);
            }
            Action::HangUp { peer } => {
                let process = self.hang_up(peer)?;
                let this = &mut self.processes[process];
                this.open[peer] = this.is_paused || setup.notices_late;
                self.faults += 1;
            }
            Action::CutOneWay { peer } => {
                ensure(self.owed[peer].is_none())?;
                self.owed[peer] = Some(self.hang_up(peer)?);
                self.faults += 1;
            }
            Action::RestartPeer { peer } => {
                ensure(setup.restarts_peers)?;
                self.owed[peer] = Some(self.owed[peer].xor(self.hang_up(peer))?);
                self.forgot[peer] = true;
                self.faults += 1;
            }
            Action::Expire { peer } => {
                if std::mem::take(&mut self.forgot[peer]) {
                    self.processes.iter_mut().for_each(|process| process.shared[peer] = true);
                }
                let process = self.owed[peer].take()?;
                let this = &mut self.processes[process];
                this.overdue[peer] = this.open[peer] && self.seats[peer] != Some(process);
                self.processes[1 - process].shared[peer] = true;
            }
            Action::Notice { process, peer } => {
                let this = &mut self.processes[process];
                ensure(this.open[peer] && self.seats[peer] != Some(process) && !this.is_paused)?;
                (this.open[peer], this.overdue[peer]) = (false, false);
            }
            Action::Answer { process, peer } => {
                let (this, is_honest) = (&mut self.processes[process], setup.liar != Some(peer));
                ensure(self.seats[peer] == Some(process) && !this.is_paused)?;
                let refuses = self.owed[peer] == Some(1 - process) && !self.forgot[peer];
                ensure(!refuses || setup.has_no_leases)?;
                let signed = round(this.claims[peer] * u8::from(is_honest));
                let claim = Claim { signed, ever_signed: Some(signed), timed_out: Round::zero() };
                this.fence.hear(peer, claim);
                let was_shared = this.shared[peer] && is_honest && !setup.never_begins_again;
                let sharing = match (self.forgot[peer] && !setup.forgets_leases, was_shared) {
                    (true, _) => Sharing::MayGoOn,
                    (false, true) => Sharing::Over,
                    (false, false) => Sharing::Never,
                };
                this.tenure.hear(peer, 0, sharing, VOTERS);
            }
            Action::Pause { process } => {
                ensure(!std::mem::replace(&mut self.processes[process].is_paused, true))?;
                self.faults += 1;
            }
            Action::Resume { process } => {
                ensure(std::mem::take(&mut self.processes[process].is_paused))?;
                if !setup.ignores_pauses {
                    self.processes[process].tenure.was_paused();
                }
            }
            Action::Restart { process } => {
                for peer in PEERS {
                    if self.seats[peer] == Some(process) {
                        self.hang_up(peer);
                    }
                }
                self.earlier.push(self.processes[process].votes);
                self.processes[process] = Process::start(self.signed);
                self.faults += 1;
            }
            Action::Certify { absent } => {
                let has_voted = self.votes().any(|votes| votes.nullify >> self.view & 1 == 1);
                ensure(self.view < setup.last_view && (absent == 0 || has_voted))?;
                PEERS
                    .iter()
                    .filter(|it| **it != absent)
                    .for_each(|it| self.signed[*it] = self.view);
                self.view += 1;
            }
        }
        ensure(self.faults <= setup.faults)?;
        let running = self.processes.iter_mut().filter(|process| !process.is_paused);
        running.for_each(|process| process.run(self.view, self.signed));
        Some(self)
    }

    /// Returns the process that `peer` was connected to.
    fn hang_up(&mut self, peer: usize) -> Option<usize> {
        self.processes.iter_mut().for_each(|process| process.shared[peer] = true);
        self.seats[peer].take()
    }

    fn votes(&self) -> impl Iterator<Item = Votes> {
        self.processes.iter().map(|process| process.votes).chain(self.earlier.iter().copied())
    }
}

fn round(view: u8) -> Round {
    Round::new(Epoch::zero(), View::new(view.into()))
}

impl Model for Setup {
    type State = World;
    type Action = Action;

    /// The first process has all peers, and the second has just started.
    fn init_states(&self) -> Vec<World> {
        let (processes, seats) = ([(); 2].map(|()| Process::start([0; 4])), [None; 4]);
        let world = World {
            processes,
            earlier: Vec::new(),
            seats,
            owed: seats,
            forgot: [false; 4],
            signed: [0; 4],
            view: 1,
            faults: 0,
        };
        let steps =
            |peer| [Action::Connect { process: 0, peer }, Action::Answer { process: 0, peer }];
        vec![
            PEERS
                .into_iter()
                .flat_map(steps)
                .fold(world, |world, step| world.apply(self, step).unwrap()),
        ]
    }

    fn actions(&self, _: &World, actions: &mut Vec<Action>) {
        use Action::*;
        actions.extend(VOTERS.iter().map(|&absent| Certify { absent }));
        for peer in PEERS {
            actions.extend([
                HangUp { peer },
                CutOneWay { peer },
                RestartPeer { peer },
                Expire { peer },
            ]);
        }
        for process in 0..2 {
            actions.extend([Pause { process }, Resume { process }, Restart { process }]);
            for peer in PEERS {
                actions.extend([
                    Connect { process, peer },
                    Notice { process, peer },
                    Answer { process, peer },
                ]);
            }
        }
    }

    fn next_state(&self, world: &World, action: Action) -> Option<World> {
        world.clone().apply(self, action)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(NO_CONFLICT, |_, world: &World| {
                let later = |index: usize| world.votes().skip(index + 1);
                world
                    .votes()
                    .enumerate()
                    .all(|(index, it)| later(index).all(|other| !it.conflict_with(other)))
            }),
            Property::sometimes(TAKES_OVER, |_, world: &World| {
                world.processes.iter().all(|process| process.votes.notarize != 0)
            }),
        ]
    }
}

impl Setup {
    /// The properties for which it meets a telling state.
    fn search(self) -> BTreeSet<&'static str> {
        let threads = std::thread::available_parallelism().unwrap().get().min(8);
        let search = self.checker().threads(threads).finish_when(HasDiscoveries::AnyFailures);
        let search = search.spawn_dfs().join();
        println!("{self:?}: {} states", search.unique_state_count());
        search.discovery(NO_CONFLICT).inspect(|path| println!("{:?}", path.clone().into_actions()));
        search.discoveries().into_keys().collect()
    }
}

/// Three faults in four views are 32 million states.
fn with_faults(faults: u8) -> Setup {
    Setup { faults, last_view: if faults < 3 { 4 } else { 2 }, ..Setup::default() }
}

#[test]
fn two_processes_with_one_key_never_sign_against_each_other() {
    assert_eq!(with_faults(2).search(), [TAKES_OVER].into());
    // Two views leave room for only one block.
    assert_eq!(with_faults(3).search(), [].into());
}

#[test]
fn a_fence_from_the_start_of_a_standby_let_it_sign_against_its_primary() {
    assert!(Setup { never_begins_again: true, ..with_faults(1) }.search().contains(NO_CONFLICT));
}

#[test]
fn a_primary_that_ignored_its_pause_signed_against_its_standby() {
    assert!(Setup { ignores_pauses: true, ..with_faults(3) }.search().contains(NO_CONFLICT));
}

#[test]
fn a_primary_that_counted_on_arriving_bytes_signed_against_its_standby() {
    assert!(Setup { has_no_leases: true, ..with_faults(2) }.search().contains(NO_CONFLICT));
}

#[test]
fn peers_that_restart_let_twins_conflict_only_if_they_take_themselves_to_owe_no_lease() {
    let setup = Setup { restarts_peers: true, last_view: 3, ..with_faults(2) };
    assert!(Setup { forgets_leases: true, ..setup }.search().contains(NO_CONFLICT));
    assert_eq!(Setup { last_view: 4, ..setup }.search(), [TAKES_OVER].into());
}

/// Leases rule out the first. The second makes two faulty validators of four.
#[test]
fn twins_can_conflict_if_a_lost_connection_goes_unnoticed_or_one_validator_of_four_lies() {
    assert!(Setup { notices_late: true, ..with_faults(2) }.search().contains(NO_CONFLICT));
    assert!(Setup { liar: Some(3), ..with_faults(1) }.search().contains(NO_CONFLICT));
}
