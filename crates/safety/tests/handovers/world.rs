//! The homes together, and what an adversary may do next.
//!
//! Homes learn of terms only where they must: from those whom they ask, and as witnesses. Clocks all show zero.

use std::sync::Arc;

use kestrel_safety::{Holding, Standing, Term, Votes};

use crate::{
    Rule, Setup,
    home::{BLOCK, Home, LAST, round},
};

/// Key k has the homes k and k + `KEYS`.
const KEYS: usize = 8;
/// A set of keys, one bit each.
pub type Group = u8;

pub fn members(group: Group) -> impl Iterator<Item = usize> + Clone {
    (0..KEYS).filter(move |it| group >> it & 1 == 1)
}

fn faults(set: Group) -> usize {
    (set.count_ones() as usize - 1) / 3
}

fn quorum(set: Group) -> usize {
    set.count_ones() as usize - faults(set)
}

fn drawn(home: usize) -> Term {
    Term { draw: (home as u32) << 16, ..Term::FIRST }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Action {
    /// A standby takes a term, which these sync, and votes. It is not forced.
    Promote {
        home: usize,
        peers: Vec<usize>,
    },
    /// These vote for the last block of the set.
    HandOver {
        signers: Vec<usize>,
    },
    /// The home learns of the newest set.
    Enter {
        home: usize,
    },
    /// The home of a key that is about to be added gains tenure with these, and shows them a new term.
    Prepare {
        home: usize,
        peers: Vec<usize>,
    },
    /// A home that is blank or a newcomer asks these, and votes.
    Vote {
        home: usize,
        peers: Vec<usize>,
    },
    /// These make the block final, in the last set.
    Finalize {
        signers: Vec<usize>,
    },
    Wipe {
        home: usize,
    },
    /// The home that has the key is started with `--standby`.
    KeepTheFlag {
        home: usize,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct World {
    homes: [Option<Arc<Home>>; 2 * KEYS],
    /// For each key, the home that its operator means to sign.
    holders: [usize; KEYS],
    epoch: usize,
    /// The keys that have signed the block.
    pub block: Option<Group>,
    /// The keys that a wipe, or a takeover without a promotion, has made count as lost.
    lost: Group,
    has_wiped: bool,
}

impl World {
    pub fn new(setup: &Setup) -> Self {
        let home = |index: usize| {
            let (key, is_first) = (index % KEYS, index < KEYS);
            let has = |group: Group| group >> key & 1 == 1;
            let (holding, votes) = match is_first {
                true if setup.has(0, key) => (Holding::Term(Term::FIRST), Votes::Kept),
                true if has(setup.reused) && setup.rule == Rule::MarksOutliveTheKey => {
                    (Holding::Nothing, Votes::Lacking)
                }
                true => (Holding::Nothing, Votes::Empty),
                false if has(setup.doubled) => (Holding::Standby, Votes::Lacking),
                false if has(setup.rebuilt) => (Holding::Nothing, Votes::Empty),
                false => return None,
            };
            Some(Arc::new(Home::new(key, holding, votes)))
        };
        let (homes, holders) = (std::array::from_fn(home), std::array::from_fn(|key| key));
        Self { homes, holders, epoch: 0, block: None, lost: 0, has_wiped: false }
    }

    pub fn actions(&self, setup: &Setup, actions: &mut Vec<Action>) {
        let set = setup.sets[self.epoch];
        let is_last = self.epoch + 1 == setup.sets.len();
        for (home, this) in self.honest(setup) {
            let (key, others) = (this.key, set & !(1 << this.key));
            let groups = |size| self.groups(setup, others, size).into_iter();
            if !setup.has(self.epoch, key) {
                let is_awaited = !is_last && setup.has(self.epoch + 1, key);
                if is_awaited && this.terms.holding() == Holding::Standby {
                    actions
                        .extend(groups(quorum(set)).map(|peers| Action::Promote { home, peers }));
                }
                // A new key can only gain by preparing.
                let may = is_awaited
                    && setup.has(0, key)
                    && self.holders[key] == home
                    && this.terms.may_sign();
                if may && this.marked < round(self.epoch, 1) {
                    actions
                        .extend(groups(quorum(set)).map(|peers| Action::Prepare { home, peers }));
                }
            } else if this.epoch < self.epoch {
                actions.push(Action::Enter { home });
            } else if this.terms.holding() == Holding::Standby {
                // It counts as lost meanwhile.
                if ((setup.liars & set).count_ones() as usize) + 1 < quorum(set) - faults(set) {
                    actions
                        .extend(groups(quorum(set)).map(|peers| Action::Promote { home, peers }));
                }
            } else if this.terms.may_sign() && this.standing(setup) != Standing::Sound {
                actions.extend(groups(quorum(set) - 1).map(|peers| Action::Vote { home, peers }));
            }
            if self.holders[key] == home && setup.has(self.epoch, key) && is_last {
                let may_wipe = setup.victims >> key & 1 == 1 && !self.has_wiped;
                actions.extend(may_wipe.then_some(Action::Wipe { home }));
                let may_slip = setup.keeps_flags && home >= KEYS && this.terms.may_sign();
                actions.extend(may_slip.then_some(Action::KeepTheFlag { home }));
            }
        }
        for signers in self.groups(setup, set, quorum(set)) {
            match is_last {
                true => {
                    actions.extend(self.block.is_none().then_some(Action::Finalize { signers }))
                }
                false => actions.push(Action::HandOver { signers }),
            }
        }
    }

    /// `None` if the rules do not let it happen.
    pub fn apply(mut self, setup: &Setup, action: Action) -> Option<Self> {
        let (epoch, first_view) = (self.epoch, if self.block.is_some() { BLOCK + 2 } else { 1 });
        match action {
            Action::Promote { home, peers } => self.promote(setup, home, &peers, first_view)?,
            Action::HandOver { signers } => {
                self.sign(setup, &signers, LAST)?;
                self.epoch += 1;
                // The operator of a key that has left builds its node anew.
                for key in members(setup.rebuilt).filter(|it| !setup.has(epoch + 1, *it)) {
                    self.holders[key] = key + KEYS;
                }
            }
            Action::Enter { home } => self.home(home).enter(setup, epoch),
            Action::Prepare { home, peers } => self.prepare(setup, home, &peers)?,
            Action::Vote { home, peers } => {
                let mut this = self.get(home).clone();
                this.opens(setup, &self.describe(setup, &peers), LAST + 2).then_some(())?;
                let is_old = this.opens(setup, &self.describe(setup, &peers), BLOCK);
                this.begin_to_vote(drawn(home), if is_old { 1 } else { first_view });
                let is_unprepared =
                    home >= KEYS && self.get(home).terms.holding() == Holding::Nothing;
                let takes_over = self.holders[this.key] != home || is_unprepared;
                self.lost |= Group::from(takes_over) << this.key;
                *self.home(home) = this;
            }
            Action::Finalize { signers } => {
                self.sign(setup, &signers, BLOCK)?;
                self.block = Some(signers.iter().fold(0, |all, it| all | 1 << (it % KEYS)));
            }
            Action::Wipe { home } => {
                let empty = Home::new(home % KEYS, Holding::Nothing, Votes::Lacking);
                *self.home(home) = Home { epoch, marked: round(epoch, 0), ..empty };
                (self.lost, self.has_wiped) = (self.lost | 1 << (home % KEYS), true);
            }
            Action::KeepTheFlag { home } => {
                self.home(home).terms.stand_by();
                if setup.rule == Rule::TheFlagMarks {
                    self.home(home).votes = Votes::Lacking;
                }
            }
        }
        Some(self)
    }

    /// Fewer than n - 2f members lie or count as lost. A home that is only in doubt does not count.
    pub fn few_are_faulty(&self, setup: &Setup) -> bool {
        let set = setup.sets[self.epoch];
        (((self.lost | setup.liars) & set).count_ones() as usize) < quorum(set) - faults(set)
    }

    /// Those that did not sign the block may sign anything.
    pub fn can_fork(&self, setup: &Setup) -> bool {
        let Some(signers) = self.block else { return false };
        let set = setup.sets[self.epoch];
        let could = |(_, this): &(usize, &Home)| {
            let opens = |peers: Vec<usize>| {
                Home::clone(this).opens(setup, &self.describe(setup, &peers), BLOCK)
            };
            signers >> this.key & 1 == 1
                && this.epoch == self.epoch
                && this.terms.may_sign()
                && self
                    .groups(setup, set & !(1 << this.key), quorum(set) - 1)
                    .into_iter()
                    .any(opens)
        };
        let second_votes = self.honest(setup).filter(could).fold(0, |all, it| all | 1 << it.1.key);
        ((!signers | second_votes | setup.liars) & set).count_ones() as usize >= quorum(set)
    }

    /// Whether f + 1 vouch once all holders are up. One that is in doubt gets `promote --resume`.
    pub fn can_go_on(&self, setup: &Setup) -> bool {
        let set = setup.sets[self.epoch];
        let vouches = |key: &usize| {
            let mut this = self.get(self.holders[*key]).clone();
            if this.epoch < self.epoch {
                this.enter(setup, self.epoch);
            }
            if !this.terms.may_sign() {
                this.terms.promote();
            }
            this.terms.allow_resuming();
            this.terms.resume();
            this.standing(setup).vouches()
        };
        self.lost | setup.liars != 0 || members(set).filter(vouches).count() > faults(set)
    }

    fn prepare(&mut self, setup: &Setup, home: usize, peers: &[usize]) -> Option<()> {
        let mut this = self.get(home).clone();
        this.ask(setup, &self.describe(setup, peers))?;
        this.terms.forget_witnesses();
        this.terms.take(this.terms.next(drawn(home)));
        this.marked = round(self.epoch, 1);
        peers
            .iter()
            .for_each(|it| self.home(*it).terms.learn(this.key, this.terms.highest(&this.key)));
        *self.home(home) = this;
        Some(())
    }

    /// Hears them, takes a term, has them sync it, and hears them again.
    fn promote(&mut self, setup: &Setup, home: usize, peers: &[usize], view: u64) -> Option<()> {
        let mut this = self.get(home).clone();
        let is_pending = !setup.has(self.epoch, this.key);
        let voters = match is_pending && setup.rule == Rule::OldSetsPromote {
            true => Vec::from_iter(peers.iter().map(|it| it % KEYS).chain([this.key])),
            false => Vec::from_iter(members(setup.sets[self.epoch])),
        };
        this.terms.promote();
        for _ in 0..2 {
            this.opens(setup, &self.describe(setup, peers), LAST + 2).then_some(())?;
            this.terms.advance(&voters, drawn(home));
            let term = this.terms.shown()?;
            peers.iter().for_each(|it| self.home(*it).terms.learn(this.key, term));
        }
        this.terms.may_sign().then_some(())?;
        let is_old = this.opens(setup, &self.describe(setup, peers), BLOCK);
        this.terms.forget_witnesses();
        (this.votes, this.marked) = (Votes::Kept, round(self.epoch, if is_old { 1 } else { view }));
        if is_pending {
            // It prepares for office, and has no vote yet.
            this.votes = Votes::Empty;
        }
        self.holders[this.key] = home;
        *self.home(home) = this;
        Some(())
    }

    /// They ask each other, and all vote in `view`.
    fn sign(&mut self, setup: &Setup, signers: &[usize], view: u64) -> Option<()> {
        let before = self.clone();
        for &home in signers.iter().filter(|it| setup.liars >> (*it % KEYS) & 1 == 0) {
            let others = Vec::from_iter(signers.iter().copied().filter(|it| *it != home));
            let this = self.home(home);
            let is_ready = this.epoch == before.epoch && this.votes == Votes::Kept;
            (is_ready && !this.terms.is_unsure()).then_some(())?;
            this.opens(setup, &before.describe(setup, &others), view).then_some(())?;
            this.terms.forget_witnesses();
            this.marked = round(before.epoch, view);
        }
        Some(())
    }

    /// The homes that run at some time. A rebuilt one does only once its key has left.
    fn honest(&self, setup: &Setup) -> impl Iterator<Item = (usize, &Home)> {
        let homes =
            self.homes.iter().enumerate().filter_map(|(at, it)| Some((at, &**it.as_ref()?)));
        homes.filter(|(at, it)| {
            let is_unbuilt = *at >= KEYS && self.holders[it.key] != *at;
            (setup.liars | if is_unbuilt { setup.rebuilt } else { 0 }) >> it.key & 1 == 0
        })
    }

    /// All ways to choose a home on the mesh for each of so many of these keys. Liars are always chosen.
    fn groups(&self, setup: &Setup, keys: Group, size: usize) -> Vec<Vec<usize>> {
        let homes_of = |key: usize| -> Vec<usize> {
            if setup.liars >> key & 1 == 1 {
                return vec![key];
            }
            // Standbys that are promoted at once answer each other.
            let is_there =
                |it: &Home| it.terms.may_sign() || it.terms.holding() == Holding::Standby;
            self.honest(setup)
                .filter(|(_, it)| it.key == key && is_there(it))
                .map(|it| it.0)
                .collect()
        };
        let extend = |groups: Vec<Vec<usize>>, key| {
            let with = |home| groups.iter().map(move |it| [it, &[home][..]].concat());
            homes_of(key).into_iter().flat_map(with).collect()
        };
        let liars = keys & setup.liars;
        let chosen = (0..=keys).filter(|it| it & !keys == 0 && it & liars == liars);
        let chosen = chosen.filter(|it| it.count_ones() as usize == size);
        chosen.flat_map(|it| members(it).fold(vec![Vec::new()], extend)).collect()
    }

    fn describe(&self, setup: &Setup, peers: &[usize]) -> Vec<(usize, Option<&Home>)> {
        let honest = |home: usize| (setup.liars >> (home % KEYS) & 1 == 0).then(|| self.get(home));
        peers.iter().map(|home| (home % KEYS, honest(*home))).collect()
    }

    fn get(&self, home: usize) -> &Home {
        self.homes[home].as_ref().unwrap()
    }

    fn home(&mut self, home: usize) -> &mut Home {
        Arc::make_mut(self.homes[home].as_mut().unwrap())
    }
}
