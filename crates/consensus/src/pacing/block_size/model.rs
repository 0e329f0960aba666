//! A chain in which nothing runs, to try rules for a block's size. Times are in seconds, and the costs are assumed.
//!
//! A validator does one thing at a time. It reads a block's slices as they come, and executes the block once its
//! parent is notarized. A leader begins when it has executed the parent, and stops by its clock.

use std::time::Duration;

use rand::{RngExt, SeedableRng, rngs::StdRng, seq::SliceRandom};

use crate::params::Timing;

pub const TIMING: Timing = Timing { block: Duration::from_secs(1) };
const HOP: f64 = 0.07;
/// For each transfer on the usual machine: to check and read it, to execute it, and to choose it.
const READ: f64 = 22e-6;
const EXECUTE: f64 = 10e-6;
const CHOOSE: f64 = 24e-6;
/// Work for any block.
const OVERHEAD: f64 = 0.02;

/// What the leaders know and decide. All of them know the same.
pub trait Rule {
    fn limit(&self) -> usize;
    fn learn(&mut self, chain: &[Machine], view: &View);
}

#[derive(Clone, Copy, Default)]
pub struct Machine {
    /// Its costs over the usual machine's, and the deviation of their logarithm from block to block.
    pub slowness: f64,
    pub stalls: f64,
    /// Its link's time for a transfer, and a wait before each vote that takes no core.
    pub link: f64,
    pub delay: f64,
    /// It fetches its paths, and does not lead.
    pub is_joiner: bool,
    pub is_down: bool,
    pub lie: Option<Lie>,
}

/// The votes of all liars come too late to count.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Lie {
    /// It does nothing else.
    VotesLate,
    /// Its own blocks are empty and quick.
    Idles,
    /// Its own blocks are small, and notarized just in time.
    Dawdles,
    /// Its own blocks are full, and reach too few.
    Fails,
    /// Its own blocks are as large as the others', and quick, since the liars vote for those alone.
    Boasts,
}

#[derive(Clone, Default)]
pub struct View {
    pub transfers: usize,
    /// From the proposal's arrival to its notarization.
    pub took: Option<Duration>,
}

/// Of some views.
#[derive(Clone, Debug, Default)]
pub struct Figures {
    pub seconds: f64,
    pub carried: usize,
    pub blocks: usize,
    pub failed: usize,
    pub longest_gap: f64,
    /// The transfers of each block of an honest leader.
    pub sizes: Vec<usize>,
    /// The time of those leaders' views.
    pub honest_seconds: f64,
}

impl Figures {
    pub fn rate(&self) -> f64 {
        self.carried as f64 / self.seconds
    }

    pub fn pace(&self) -> f64 {
        self.blocks as f64 / self.seconds
    }

    pub fn honest_size(&self) -> f64 {
        self.sizes.iter().sum::<usize>() as f64 / self.sizes.len() as f64
    }
}

pub struct Chain {
    pub machines: Vec<Machine>,
    pub limit: usize,
    /// Transfers a second.
    pub load: f64,
    pub waiting: f64,
    rule: Box<dyn Rule>,
    dice: StdRng,
    leaders: Vec<usize>,
    /// When each validator's cores and link are free.
    free: Vec<(f64, f64)>,
    /// When the parent was proposed and notarized, when this view opened, and how far the schedule is behind.
    proposed: f64,
    notarized: f64,
    opened: f64,
    behind: f64,
    /// The next block is begun before this one is notarized.
    unlearnt: Option<View>,
}

impl Chain {
    /// Of validators that differ by a tenth, around one that executes so many transfers a second.
    pub fn new(rule: Box<dyn Rule>, validators: usize, capacity: f64, seed: u64) -> Self {
        let mut dice = StdRng::seed_from_u64(seed);
        let machine = |_| Machine {
            slowness: slowness_of(capacity) * dice.random_range(0.9..1.1),
            stalls: 0.1,
            ..Machine::default()
        };
        let (machines, free) =
            ((0..validators).map(machine).collect(), vec![(0.0, 0.0); validators]);
        let (load, waiting, leaders, proposed, notarized, opened, behind, unlearnt) =
            Default::default();
        Self {
            machines,
            limit: 32_000,
            load,
            waiting,
            rule,
            dice,
            leaders,
            free,
            proposed,
            notarized,
            opened,
            behind,
            unlearnt,
        }
    }

    /// The first f validators.
    pub fn third(&mut self) -> &mut [Machine] {
        let faults = (self.machines.len() - 1) / 3;
        &mut self.machines[..faults]
    }

    pub fn last(&mut self) -> &mut Machine {
        self.machines.last_mut().expect("there are validators")
    }

    /// Runs so many views with a proposal.
    pub fn run(&mut self, views: usize) -> Figures {
        let (mut figures, began) = (Figures::default(), self.opened);
        while figures.blocks + figures.failed < views {
            if self.leaders.is_empty() {
                self.leaders.extend(0..self.machines.len());
                self.leaders.shuffle(&mut self.dice);
            }
            let (leader, opened) = (self.leaders.pop().expect("it was filled"), self.opened);
            let machine = self.machines[leader];
            if machine.is_down || machine.is_joiner || self.free[leader].0 > opened + 1.0 {
                self.opened += 2.0 * HOP;
            } else {
                self.view(leader, &mut figures);
            }
            self.waiting += self.load * (self.opened - opened);
        }
        Figures { seconds: self.opened - began, ..figures }
    }

    fn view(&mut self, leader: usize, figures: &mut Figures) {
        let Machine { slowness, lie, .. } = self.machines[leader];
        let spacing = (1.0 - self.behind).max(0.7);
        let due = self.opened.max(self.proposed + spacing);
        let began = self.free[leader].0.max(self.proposed + HOP);
        let deadline = (due - 0.2).max(self.proposed + HOP + 0.55);
        let by_clock = (((deadline - began) / (CHOOSE * slowness)) as usize).max(256);
        let offered = (self.waiting + self.load * (due - self.opened)) as usize;
        let room = self.rule.limit().min(self.limit);
        let transfers = match lie {
            Some(Lie::Idles) => 0,
            Some(Lie::Dawdles) => 1001,
            Some(Lie::Fails) => self.limit,
            _ => room.min(by_clock).min(offered),
        };
        let count = transfers as f64;
        // A leader with room left takes what comes until its deadline.
        let chosen = (began + count * CHOOSE * slowness).min(deadline.max(began));
        let cut = if transfers == offered { chosen.max(deadline) } else { chosen };
        let proposed = due.max(cut + count * EXECUTE * slowness);

        let mut votes = Vec::new();
        for (it, (cores, link)) in self.machines.iter().zip(&mut self.free) {
            let normal = (0..12).map(|_| self.dice.random::<f64>()).sum::<f64>() - 6.0;
            let cost = count * it.slowness * (it.stalls * (normal - it.stalls / 2.0)).exp();
            let start = cores.max(began + HOP);
            *link = (link.max(began + HOP) + count * it.link).max(cut + HOP);
            let read =
                (start + cost * READ).max(*link + if it.is_joiner { 2.0 * HOP } else { 0.0 });
            *cores = read.max(self.notarized) + cost * EXECUTE + OVERHEAD;
            let vote = cores.max(proposed + HOP) + it.delay;
            if !it.is_down && it.lie.is_none() {
                votes.push(vote);
            }
        }
        votes.sort_by(f64::total_cmp);
        let (timeout, quorum) = (self.opened + 3.0, quorum_of(self.machines.len()));
        let notarized = match lie {
            Some(Lie::Dawdles) => timeout - 0.05,
            Some(Lie::Fails) => f64::INFINITY,
            Some(Lie::Boasts) => proposed + 3.0 * HOP,
            _ => votes[quorum - 1] + 2.0 * HOP,
        };
        let is_notarized = notarized < timeout;
        let took = is_notarized.then(|| Duration::from_secs_f64(notarized - proposed - HOP));
        let view = View { transfers, took };
        let earlier = self.unlearnt.replace(view);
        // After a failed view, the next leader begins again.
        for view in earlier.into_iter().chain(self.unlearnt.take_if(|_| !is_notarized)) {
            self.rule.learn(&self.machines, &view);
        }

        let ended = notarized.min(timeout + 2.0 * HOP);
        // Work on a failed block is dropped, and a validator that is far behind jumps.
        let latest = ended + if is_notarized { 2.0 } else { 0.0 };
        self.free.iter_mut().for_each(|it| *it = (it.0.min(latest), it.1.min(ended + 2.0)));
        if lie.is_none() {
            figures.sizes.push(if is_notarized { transfers } else { 0 });
            figures.honest_seconds += ended - self.opened;
        }
        self.behind = (self.behind + proposed - self.proposed - f64::from(u8::from(is_notarized)))
            .clamp(0.0, 8.0);
        (self.proposed, self.opened) = (if is_notarized { proposed } else { ended - 0.7 }, ended);
        if is_notarized {
            figures.longest_gap = figures.longest_gap.max(ended - self.notarized);
            (figures.blocks, figures.carried) = (figures.blocks + 1, figures.carried + transfers);
            (self.waiting, self.notarized) = (self.waiting - count, ended);
        } else {
            figures.failed += 1;
        }
    }
}

pub fn quorum_of(validators: usize) -> usize {
    validators - (validators - 1) / 3
}

/// Of a machine that executes so many transfers a second.
pub fn slowness_of(capacity: f64) -> f64 {
    1.0 / (capacity * (READ + EXECUTE))
}
