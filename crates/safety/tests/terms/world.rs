//! The homes together, and what an adversary may do next.
//!
//! To know of a term never opens a fence. So the worst order is that in which homes learn only where they must: a blank
//! or promoted one from those whom it asks, and a witness from the home that it vouches for. Clocks all show zero.

use std::sync::Arc;

use kestrel_safety::{Holding, Term};

use crate::{
    Rule, Setup,
    home::{Home, Opening},
};

pub const KEYS: usize = 7;
/// A set of keys, one bit each.
pub type Group = u8;
/// A set of homes. Key k has the homes k and k + `KEYS`.
type Homes = u16;

fn members(group: impl Into<Homes>) -> impl Iterator<Item = usize> + Clone {
    let group = group.into();
    (0..2 * KEYS).filter(move |it| group >> it & 1 == 1)
}

fn faults(set: Group) -> u32 {
    (set.count_ones() - 1) / 3
}

fn quorum(set: Group) -> u32 {
    set.count_ones() - faults(set)
}

fn drawn(home: usize) -> Term {
    Term { draw: (home as u32) << 16, ..Term::FIRST }
}

/// How many others must sync a term.
fn witnesses(set: Group) -> u32 {
    quorum(set).min(set.count_ones() - 1)
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Action {
    /// The home is made a standby, asks these, and takes a term if it may.
    Promote {
        home: usize,
        peers: Vec<usize>,
        is_forced: bool,
    },
    /// The home shows its new term to a peer, who syncs it and answers.
    Show {
        home: usize,
        peer: usize,
    },
    /// A promotion is forced to end, whoever has synced its term.
    Force {
        home: usize,
    },
    Wipe {
        home: usize,
    },
    /// A founder comes back from an image of its first disk, in doubt, and learns of the last term of its home.
    Restore {
        home: usize,
    },
    /// A blank home asks these, and votes. One that was promoted has asked already.
    Vote {
        home: usize,
        peers: Vec<usize>,
    },
    Finalize {
        signers: Vec<usize>,
    },
    ChangeTheSet,
}

/// What only the model knows of a key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Record {
    /// The home that took it over last.
    holder: usize,
    /// Those who have synced that home's term, until they are enough.
    synced: Group,
    /// The highest term that was on record.
    settled: Term,
    /// Whether a former holder has signed the block although this one had voted, whose disk is therefore old.
    is_old: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct World {
    homes: [Arc<Home>; 2 * KEYS],
    records: [Record; KEYS],
    set: Group,
    /// The keys that signed the block, and the set at that time.
    block: Option<(Group, Group)>,
    promotions: u8,
    wipes: u8,
    /// Those that have counted as lost since the last moment at which none did.
    lost: Group,
    /// Those that signed the block, and have a home that could sign against it.
    pub second_votes: Group,
    /// Whether a promotion was on record with a lower term than that of the former holder.
    pub promoted_in_vain: bool,
}

impl World {
    pub fn new(setup: &Setup) -> Self {
        let home = |index| {
            let is_founder = index < KEYS && setup.sets[0] >> index & 1 == 1;
            let holding = if is_founder { Holding::Term(Term::FIRST) } else { Holding::Standby };
            Arc::new(Home::new(index % KEYS, holding))
        };
        Self {
            homes: std::array::from_fn(home),
            records: std::array::from_fn(|holder| Record {
                holder,
                synced: 0,
                settled: Term::FIRST,
                is_old: false,
            }),
            set: setup.sets[0],
            block: None,
            promotions: 0,
            wipes: 0,
            lost: 0,
            second_votes: 0,
            promoted_in_vain: false,
        }
    }

    pub fn actions(&self, setup: &Setup, actions: &mut Vec<Action>) {
        let exists = |home: &usize| *home < KEYS || setup.doubled >> (home % KEYS) & 1 == 1;
        let honest = self.set & !setup.liars;
        for home in (0..2 * KEYS).filter(exists).filter(|it| honest >> (it % KEYS) & 1 == 1) {
            let (this, key) = (&self.homes[home], home % KEYS);
            let (others, is_holder) = (self.set & !(1 << key), self.records[key].holder == home);
            let groups = |size| self.groups(setup, others, size).into_iter();
            if !is_holder && self.promotions < setup.promotions {
                let promote = |is_forced| move |peers| Action::Promote { home, peers, is_forced };
                let size = witnesses(self.set) - u32::from(setup.rule == Rule::CountsItself);
                actions.extend(groups(size).map(promote(false)));
                if setup.may_force {
                    actions.extend(groups(quorum(self.set) - 1).map(promote(true)));
                }
            }
            if is_holder && this.terms.shown() > Some(self.records[key].settled) {
                let unaware = others & !self.records[key].synced & !setup.liars;
                let peers = (0..2 * KEYS).filter(|it| unaware >> (it % KEYS) & 1 == 1);
                let is_needed = this.terms.is_being_promoted() || self.has_loose_home(key);
                actions.extend(peers.filter(|_| is_needed).map(|peer| Action::Show { home, peer }));
            }
            if setup.may_force && this.terms.is_being_promoted() {
                actions.push(Action::Force { home });
            }
            if setup.victims >> key & 1 == 1 && self.wipes < setup.wipes {
                actions.push(Action::Wipe { home });
                let is_founder = home < KEYS && setup.sets[0] >> key & 1 == 1;
                actions
                    .extend((setup.has_images && is_founder).then_some(Action::Restore { home }));
            }
            if this.is_blank && this.terms.may_sign() {
                let was_promoted = this.terms.shown() > Some(Term::FIRST);
                let size = if was_promoted { 0 } else { quorum(self.set) - 1 };
                actions.extend(groups(size).map(|peers| Action::Vote { home, peers }));
            }
        }
        if self.block.is_none() {
            let quorums = self.groups(setup, self.set, quorum(self.set));
            actions.extend(quorums.into_iter().map(|signers| Action::Finalize { signers }));
        }
        actions.extend((self.set != setup.sets[1]).then_some(Action::ChangeTheSet));
    }

    /// `None` if the rules do not let it happen.
    pub fn apply(mut self, setup: &Setup, action: Action) -> Option<Self> {
        match action {
            Action::Promote { home, peers, is_forced } => {
                self.promote(setup, home, &peers, is_forced)?
            }
            Action::Show { home, peer } => self.show(setup, home, peer)?,
            Action::Force { home } => {
                self.home(home).terms.force();
                self.advance(setup, home);
                self.home(home).terms.forget_witnesses();
            }
            Action::Wipe { home } => {
                *self.home(home) = Home::new(home % KEYS, Holding::Nothing);
                self.wipes += 1;
            }
            Action::Restore { home } => {
                let last = self.homes[home].terms.shown().unwrap_or(Term::FIRST);
                let image = self.home(home);
                *image = Home { is_blank: true, ..Home::new(home, Holding::Term(Term::FIRST)) };
                image.terms.set_doubted(true);
                image.terms.learn(home, last);
                self.wipes += 1;
            }
            Action::Vote { home, peers } => self.vote(setup, home, &peers)?,
            Action::Finalize { signers } => {
                let keys = signers.iter().fold(0, |keys, home| keys | 1 << (home % KEYS));
                for home in signers.into_iter().filter(|it| setup.liars >> (it % KEYS) & 1 == 0) {
                    let is_open = self.openings(setup, home, self.set).next().is_some();
                    (is_open && !self.homes[home].is_blank).then_some(())?;
                    self.home(home).is_ahead = true;
                    let key = home % KEYS;
                    self.records[key].is_old =
                        self.records[key].holder != home && self.has_loose_home(key);
                }
                self.block = Some((keys, self.set));
            }
            Action::ChangeTheSet => {
                for key in members(setup.sets[1] & !self.set) {
                    *self.home(key) = Home::new(key, Holding::Nothing);
                }
                self.set = setup.sets[1];
            }
        }
        let lost = (0..KEYS).filter(|key| self.is_lost(*key)).fold(0, |all, key| all | 1 << key);
        self.lost = if lost == 0 || setup.has_no_bound { 0 } else { self.lost | lost };
        if self.few_are_faulty(setup) {
            self.second_votes |= self.find_second_votes(setup);
        }
        Some(self)
    }

    /// Fewer than n - 2f members lie or count as lost.
    pub fn few_are_faulty(&self, setup: &Setup) -> bool {
        let sets = self.block.map(|it| it.1).into_iter().chain([self.set]);
        { sets }
            .all(|set| ((self.lost | setup.liars) & set).count_ones() < quorum(set) - faults(set))
    }

    /// Those that did not sign the block may sign anything.
    pub fn can_fork(&self, setup: &Setup) -> bool {
        self.block.is_some_and(|(signers, set)| {
            ((!signers | self.second_votes | setup.liars) & set).count_ones() >= quorum(set)
        })
    }

    pub fn has_unaware_primary(&self) -> bool {
        (0..KEYS).any(|key| self.homes[key + KEYS].is_ahead && self.homes[key].terms.may_sign())
    }

    /// A key does while a blank home of it is on the mesh, and after a takeover until that is on record.
    fn is_lost(&self, key: usize) -> bool {
        let is_blank = |home: usize| self.homes[home].is_blank && self.homes[home].is_on_the_mesh();
        is_blank(key)
            || is_blank(key + KEYS)
            || self.has_loose_home(key)
            || self.records[key].is_old
    }

    /// Whether a former holder has a term that is not below the one on record.
    fn has_loose_home(&self, key: usize) -> bool {
        let Record { holder, settled, .. } = self.records[key];
        let former = &self.homes[(holder + KEYS) % (2 * KEYS)];
        !former.is_blank && former.terms.shown() >= Some(settled)
    }

    fn home(&mut self, home: usize) -> &mut Home {
        Arc::make_mut(&mut self.homes[home])
    }

    /// All ways to choose a home on the mesh for each of so many of these keys. Liars are always chosen.
    fn groups(&self, setup: &Setup, keys: Group, size: u32) -> Vec<Vec<usize>> {
        let liars = if size == 0 { 0 } else { keys & setup.liars };
        let chosen = (0..=keys).filter(|it| it & !keys == 0 && it & liars == liars);
        let homes_of = |key: usize| {
            [key, key + KEYS].into_iter().filter(|it| self.homes[*it].is_on_the_mesh())
        };
        let expand = |keys: Group| {
            members(keys).fold(vec![Vec::new()], |groups: Vec<Vec<usize>>, key| {
                let longer = groups
                    .iter()
                    .flat_map(|it| homes_of(key).map(|home| [it, &[home][..]].concat()));
                longer.collect()
            })
        };
        chosen.filter(|it| it.count_ones() == size).flat_map(expand).collect()
    }

    fn ask(&self, setup: &Setup, this: &mut Home, peers: &[usize], set: Group) -> Option<Opening> {
        let describe = |peer: &usize| {
            (peer % KEYS, (setup.liars >> (peer % KEYS) & 1 == 0).then(|| &*self.homes[*peer]))
        };
        this.ask(setup, &Vec::from_iter(peers.iter().map(describe)), &Vec::from_iter(members(set)))
    }

    /// What the home could come to sign in this set, for each quorum that it might hear.
    fn openings(&self, setup: &Setup, home: usize, set: Group) -> impl Iterator<Item = Opening> {
        let groups = self.groups(setup, set & !(1 << (home % KEYS)), quorum(set) - 1);
        let ask =
            move |peers: Vec<_>| self.ask(setup, &mut Home::clone(&self.homes[home]), &peers, set);
        groups.into_iter().filter_map(ask)
    }

    fn find_second_votes(&self, setup: &Setup) -> Group {
        let Some((signers, set)) = self.block else { return 0 };
        let could = |home: usize| {
            !self.homes[home].is_ahead
                && self.homes[home].terms.may_sign()
                && self.openings(setup, home, set).any(|it| it == Opening::AgainstTheBlock)
        };
        let keys = members(signers & !setup.liars).filter(|key| could(*key) || could(key + KEYS));
        keys.fold(0, |all, key| all | 1 << key)
    }

    fn promote(
        &mut self,
        setup: &Setup,
        home: usize,
        peers: &[usize],
        is_forced: bool,
    ) -> Option<()> {
        let (mut this, key) = (Home::clone(&self.homes[home]), home % KEYS);
        this.is_blank = true;
        this.terms.promote();
        self.ask(setup, &mut this, peers, self.set)?;
        if is_forced {
            this.terms.force();
        }
        *self.home(home) = this;
        self.advance(setup, home);
        self.homes[home].terms.shown()?;
        self.home(home).terms.forget_witnesses();
        if is_forced {
            self.advance(setup, home);
        }
        (self.records[key].holder, self.records[key].synced) = (home, 0);
        self.promotions += 1;
        Some(())
    }

    fn show(&mut self, setup: &Setup, home: usize, peer: usize) -> Option<()> {
        let (key, term) = (home % KEYS, self.homes[home].terms.shown()?);
        (self.homes[peer].is_on_the_mesh() && !self.homes[peer].is_blank).then_some(())?;
        if setup.rule != Rule::NoTerms {
            self.home(peer).terms.learn(key, term);
        }
        let (witness, set) = (self.homes[peer].clone(), self.set);
        self.home(home).hear(setup, peer % KEYS, Some(&witness))?;
        members(setup.liars).try_for_each(|liar| self.home(home).hear(setup, liar, None))?;
        self.records[key].synced |= 1 << (peer % KEYS);
        let count = ((self.records[key].synced | setup.liars) & set).count_ones();
        let is_promoted = self.homes[home].terms.is_being_promoted();
        let is_on_record =
            if is_promoted { self.advance(setup, home) } else { count >= witnesses(set) };
        if is_on_record {
            // A promotion that was forced halfway has raised its count without a witness.
            let former = self.homes[(home + KEYS) % (2 * KEYS)].terms.shown();
            let is_excused =
                former.is_some_and(|it| it.promotions > self.records[key].settled.promotions);
            (self.records[key].settled, self.records[key].synced) = (term, 0);
            self.promoted_in_vain |= is_promoted && !is_excused && self.has_loose_home(key);
        }
        if !self.homes[home].terms.is_being_promoted() {
            self.home(home).terms.forget_witnesses();
        }
        Some(())
    }

    /// Returns whether the home may sign afterwards.
    fn advance(&mut self, setup: &Setup, home: usize) -> bool {
        let voters = Vec::from_iter(members(self.set));
        if setup.rule == Rule::CountsItself {
            self.home(home).hear(setup, home % KEYS, None);
        }
        let terms = &mut self.home(home).terms;
        terms.advance(&voters, drawn(home));
        terms.may_sign()
    }

    fn vote(&mut self, setup: &Setup, home: usize, peers: &[usize]) -> Option<()> {
        let (mut this, key) = (Home::clone(&self.homes[home]), home % KEYS);
        if !peers.is_empty() {
            self.ask(setup, &mut this, peers, self.set)?;
        }
        this.terms.forget_witnesses();
        this.terms.take(this.terms.next(drawn(home)));
        (this.is_blank, this.is_ahead) = (false, self.block.is_some());
        *self.home(home) = this;
        self.records[key] = Record { holder: home, synced: 0, is_old: false, ..self.records[key] };
        Some(())
    }
}
