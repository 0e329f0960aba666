//! The network around the nodes: what is certified, and what an adversary may do next.
//!
//! The engine is reduced to its certificates. Epoch 0 has blocks 1 and 2, and block 2 hands over to
//! another set, whose epoch has block 3. That may hand over to a third, which makes block 4. Two blocks of one view are not told apart: if no honest
//! validator can contradict itself, the engine's own argument gives one chain.
//!
//! Answers are not messages in flight. One more answer never closes a fence or fails a tally, so
//! the worst order is that in which every node hears every answer that could mislead it, and none
//! that would teach it of a newer block. The liar signs everything and claims nothing.

use std::sync::Arc;

use commonware_consensus::types::{Epoch, Round, View};
use kestrel_safety::{Attestation, Claim, Fence, Permission, Tally};

use crate::{
    Setup, assumptions,
    node::{Disk, Node},
};

pub const NODES: usize = 5;
/// f, for sets of four and of five.
const FAULTS: usize = 1;
/// The height after which each epoch begins.
pub const BEGINNINGS: [u64; 3] = [0, 2, 3];
/// A set of nodes, one bit each.
pub type Group = u8;

pub fn members(group: Group) -> impl Iterator<Item = usize> + Clone {
    (0..NODES).filter(move |node| group >> node & 1 == 1)
}

pub fn round(epoch: usize, view: u64) -> Round {
    Round::new(Epoch::new(epoch as u64), View::new(view))
}

pub fn epoch_of(round: Round) -> usize {
    round.epoch().get() as usize
}

/// The epoch that a node with this tip takes part in, where there are so many `sets`.
pub fn epoch_after(sets: usize, tip: u64) -> usize {
    BEGINNINGS[1..sets].iter().filter(|handover| **handover <= tip).count()
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    /// These nodes make a certificate in the newest view of the epoch.
    Notarize {
        epoch: usize,
        signers: Group,
    },
    Nullify {
        epoch: usize,
        signers: Group,
    },
    /// These nodes make the newest notarized block final, and those that are `told` learn of it.
    Finalize {
        epoch: usize,
        signers: Group,
        told: Group,
    },
    /// A node times out where it has forgotten a `finalize`, along `with` others. It asks them, and
    /// signs a `nullify` if it may. No other timeout outside a certificate can do harm.
    TimeOut {
        node: usize,
        with: Group,
    },
    /// The node signs a last vote that is in no certificate yet, and starts again on some disk.
    Restart {
        node: usize,
        last_vote: Option<Vote>,
        disk: Disk,
    },
    /// The node is given a final block, and polls. Clocks may be wrong and leaders choose stamps, so
    /// any block may look recent.
    Fetch {
        node: usize,
        height: u64,
        looks_recent: bool,
    },
    /// A node that has been current, and is now behind the chain, polls again.
    Renew {
        node: usize,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Vote {
    /// A `notarize` or a `nullify`.
    First,
    Finalize,
}

/// How far one epoch has come.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Progress {
    /// The first view without a certificate.
    pub view: u64,
    /// Those that have a vote there already.
    voted: Group,
    /// The newest notarized view that is not final, with those that have a `finalize` there already.
    notarized: Option<(u64, Group)>,
    /// The views that have a quorum of `finalize`, one bit each.
    pub finalized: u8,
    /// The views in which somebody signed a `nullify` against its own `finalize`.
    pub contradicted: u8,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct World {
    pub nodes: [Arc<Node>; NODES],
    pub epochs: [Progress; 3],
    /// The round that first proposed each block, from height 1.
    proposed: [Option<Round>; 4],
    pub height: u64,
    pub restarts: u8,
    /// Those that have lost a disk since the last moment at which all had voted again.
    pub lost: Group,
    /// The members of the first two sets that have been behind the end of that set at some time since then.
    pub behind: [Group; 2],
    /// Whether a node became or stayed current behind the chain.
    pub fooled: bool,
}

impl World {
    /// A new network of newcomers.
    pub fn genesis(setup: &Setup) -> Self {
        let progress =
            Progress { view: 1, voted: 0, notarized: None, finalized: 0, contradicted: 0 };
        let mut world = Self {
            nodes: std::array::from_fn(|node| {
                Arc::new(Node::first(node, setup.sets.len(), setup.victims >> node & 1 == 1))
            }),
            epochs: [progress; 3],
            proposed: [None; 4],
            height: 0,
            restarts: 0,
            lost: 0,
            behind: [0; 2],
            fooled: false,
        };
        (0..NODES).for_each(|node| world.introduce(setup, node));
        // The fifth catches up only once the founders are decided.
        for _ in 0..2 {
            (0..NODES).for_each(|node| world.poll(setup, node));
            (0..NODES).for_each(|node| world.look_past_earlier_votes(setup, node));
        }
        world
    }

    pub fn actions(&self, setup: &Setup, actions: &mut Vec<Action>) {
        for (epoch, progress) in
            self.epochs.iter().enumerate().take(epoch_after(setup.sets.len(), self.height) + 1)
        {
            for signers in setup.quorums(epoch) {
                if progress.view <= setup.views[epoch] {
                    actions.push(Action::Notarize { epoch, signers });
                    actions.push(Action::Nullify { epoch, signers });
                }
                if progress.notarized.is_some() {
                    let fewest = if setup.signers_are_told { signers } else { 0 };
                    let audiences = [fewest, signers, (1 << NODES) - 1];
                    actions.extend(audiences.map(|told| Action::Finalize { epoch, signers, told }));
                }
            }
        }
        for node in members(setup.honest()) {
            let this = &self.nodes[node];
            if let Some(round) = this.forgotten_finalize {
                let groups = setup.quorums(epoch_of(round)).filter(|it| it >> node & 1 == 1);
                actions.extend(groups.chain([0]).map(|with| Action::TimeOut { node, with }));
            }
            if this.has_caught_up() && this.tip < self.height {
                actions.push(Action::Renew { node });
            }
            let lowest = this.tip + u64::from(this.has_caught_up());
            for height in (lowest..=self.height).filter(|_| this.has_restarted) {
                let fetch = |looks_recent| Action::Fetch { node, height, looks_recent };
                actions.extend([false, true].map(fetch));
            }
        }
        for node in members(setup.victims).filter(|_| self.restarts < setup.restarts) {
            for &disk in setup.disks {
                let restart = |last_vote| Action::Restart { node, last_vote, disk };
                actions.extend([None, Some(Vote::First), Some(Vote::Finalize)].map(restart));
            }
        }
    }

    /// `None` if the engine or a fence does not let it happen.
    pub fn apply(mut self, setup: &Setup, action: Action) -> Option<Self> {
        match action {
            Action::Notarize { epoch, signers } => {
                let Progress { view, voted, .. } = self.epochs[epoch];
                for node in members(signers & setup.honest() & !voted) {
                    self.vote(setup, node, round(epoch, view), Vote::First)?;
                }
                // An epoch's last block is proposed again until it is known to be final.
                let mut blocks = self.proposed[[0..2, 2..3, 3..4][epoch].clone()].iter_mut();
                if let Some(block) = blocks.find(|block| block.is_none()) {
                    *block = Some(round(epoch, view));
                }
                let progress = &mut self.epochs[epoch];
                (progress.view, progress.voted, progress.notarized) =
                    (view + 1, 0, Some((view, 0)));
            }
            Action::Nullify { epoch, signers } => {
                let Progress { view, voted, .. } = self.epochs[epoch];
                let (round, signers) =
                    (round(epoch, view), members(signers & setup.honest() & !voted));
                signers.clone().try_for_each(|node| self.time_out(setup, node, round))?;
                signers.clone().try_for_each(|node| self.nullify(setup, node, round))?;
                (self.epochs[epoch].view, self.epochs[epoch].voted) = (view + 1, 0);
            }
            Action::Finalize { epoch, signers, told } => {
                let (view, voted) = self.epochs[epoch].notarized.take()?;
                for node in members(signers & setup.honest() & !voted) {
                    self.vote(setup, node, round(epoch, view), Vote::Finalize)?;
                }
                self.epochs[epoch].finalized |= 1 << view;
                let height = self.height_of(round(epoch, view));
                self.height = self.height.max(height);
                members(told & setup.honest()).for_each(|node| self.learn(setup, node, height));
            }
            Action::TimeOut { node, with } => {
                let round = self.nodes[node].forgotten_finalize?;
                members((with | 1 << node) & setup.honest())
                    .try_for_each(|node| self.time_out(setup, node, round))?;
                self.nullify(setup, node, round);
            }
            Action::Restart { node, last_vote, disk } => {
                if let Some(vote) = last_vote {
                    self.vote_alone(setup, node, vote)?;
                }
                self.nodes[node] = Arc::new(self.nodes[node].restart(node, disk)?);
                self.restarts += 1;
                self.lost |= Group::from(disk != Disk::Kept && !setup.has_no_bound) << node;
                self.introduce(setup, node);
            }
            Action::Fetch { node, height, looks_recent } => {
                let is_new = height > self.nodes[node].tip;
                self.learn(setup, node, height);
                if setup.trusts_stamps && looks_recent && is_new {
                    self.catch_up(setup, node);
                    self.become_current(setup, node);
                }
                self.poll(setup, node);
            }
            Action::Renew { node } => self.poll(setup, node),
        }
        (0..NODES).for_each(|node| self.look_past_earlier_votes(setup, node));
        if members(self.lost).all(|node| self.nodes[node].has_recovered()) {
            self.lost = 0;
        }
        let is_former = |epoch| self.lost != 0 && epoch + 1 < setup.sets.len();
        self.behind =
            [0, 1].map(|it| if is_former(it) { assumptions::behind(setup, &self, it) } else { 0 });
        Some(self)
    }

    fn node(&mut self, node: usize) -> &mut Node {
        Arc::make_mut(&mut self.nodes[node])
    }

    /// A process that has just started asks everybody. It also answers those that started before
    /// it, whose questions were delayed.
    fn introduce(&mut self, setup: &Setup, node: usize) {
        for other in (0..NODES).filter(|other| *other != node) {
            let claim = self.claim(setup, other, Round::zero());
            self.node(node).fence.hear(other, claim);
        }
        self.answer_again(setup, node, self.nodes[node].signed);
    }

    fn answer_again(&mut self, setup: &Setup, node: usize, signed: Round) {
        let claim = Claim { timed_out: Round::zero(), ..self.nodes[node].fence.claim(signed) };
        for other in members(setup.honest() & !(1 << node)) {
            self.node(other).fence.hear(node, claim);
        }
    }

    fn claim(&self, setup: &Setup, node: usize, lie: Round) -> Claim {
        if setup.liar == Some(node) {
            return Claim {
                signed: Round::zero(),
                ever_signed: Some(Round::zero()),
                timed_out: lie,
            };
        }
        self.nodes[node].fence.claim(self.nodes[node].signed)
    }

    fn learn(&mut self, setup: &Setup, node: usize, height: u64) {
        if height > self.nodes[node].tip {
            let round = self.proposed[height as usize - 1].unwrap();
            self.node(node).learn(height, round, setup.voters(epoch_of(round)));
        }
    }

    /// The node's fence as it would be in its present epoch, if blank claims counted there.
    pub fn fence_with_blank_claims(&self, node: usize) -> Fence<usize> {
        let mut fence = Fence::new(node, self.nodes[node].signed, false);
        fence.catch_up(Epoch::new(self.nodes[node].epoch() as u64), false);
        for (other, it) in self.nodes.iter().enumerate() {
            fence.hear(other, Claim { ever_signed: Some(it.signed), ..it.fence.claim(it.signed) });
        }
        fence
    }

    /// That of the block which was notarized in `round`.
    fn height_of(&self, round: Round) -> u64 {
        self.proposed.iter().flatten().filter(|proposed| **proposed <= round).count() as u64
    }

    /// The round that proposed the node's tip, or the start of the epoch after it.
    fn round_of_tip(&self, node: usize) -> Round {
        let tip = self.nodes[node].tip;
        let proposed = tip.checked_sub(1).and_then(|index| self.proposed[index as usize]);
        proposed.unwrap_or_default().max(round(self.nodes[node].epoch(), 0))
    }

    /// As consensus's guard does whenever its fence or its tip has changed.
    fn look_past_earlier_votes(&mut self, setup: &Setup, node: usize) {
        let (this, tip) = (&self.nodes[node], self.round_of_tip(node));
        if !this.is_past_earlier_votes
            && this.fence.is_past_earlier_votes(tip, &setup.voters(epoch_of(tip)))
        {
            self.node(node).is_past_earlier_votes = true;
        }
    }

    /// As `kestrel-chain` polls. The mark on disk for a set's last block is left out, as it only adds caution.
    fn poll(&mut self, setup: &Setup, node: usize) {
        let (this, epoch) = (&self.nodes[node], self.nodes[node].epoch());
        let attestation = |member: usize| match setup.liar {
            Some(liar) if liar == member => Attestation { height: 0, blank: false },
            _ => self.nodes[member].attestation(),
        };
        let is_decided = |member: &usize| {
            let it = &self.nodes[*member];
            setup.liar == Some(*member)
                || ((it.is_past_earlier_votes || setup.restarts_decided)
                    && (it.awaited <= this.tip || setup.voters_decided))
        };
        let holds = |signers: &mut dyn Iterator<Item = usize>| {
            let mut tally = Tally::new(setup.voters(epoch).len(), BEGINNINGS[epoch] + 1);
            signers.for_each(|member| tally.hear(attestation(member)));
            tally.lacking(this.freshness.known()) == 0
        };
        let set = members(setup.sets[epoch]);
        let agreeing = set.clone().map(attestation).filter(|it| it.height <= this.tip && !it.blank);
        let is_renewed = setup.renews_with_few && this.has_caught_up() && agreeing.count() > FAULTS;
        let is_current = is_renewed || holds(&mut set.clone().filter(is_decided));
        if is_current || (setup.sets[epoch] >> node & 1 == 1 && holds(&mut set.clone())) {
            self.catch_up(setup, node);
        }
        if is_current {
            self.become_current(setup, node);
        }
    }

    fn catch_up(&mut self, setup: &Setup, node: usize) {
        let was_blank = self.nodes[node].fence.is_blank();
        self.node(node).catch_up(setup, node);
        if was_blank && !self.nodes[node].fence.is_blank() {
            self.answer_again(setup, node, self.nodes[node].signed);
        }
    }

    fn become_current(&mut self, setup: &Setup, node: usize) {
        let this = &self.nodes[node];
        let is_honest = setup.liar != Some(node);
        self.fooled |= is_honest && this.would_be_current() && this.tip < self.height;
    }

    /// Whether the node's engine can be in this round. It fetches the handover if it has to.
    fn enter(&mut self, setup: &Setup, node: usize, round: Round) -> Option<()> {
        let epoch = epoch_of(round);
        self.learn(setup, node, BEGINNINGS[epoch]);
        (self.nodes[node].epoch() == epoch && setup.sets[epoch] >> node & 1 == 1).then_some(())
    }

    fn vote(&mut self, setup: &Setup, node: usize, round: Round, vote: Vote) -> Option<()> {
        self.enter(setup, node, round)?;
        let this = &self.nodes[node];
        let is_open = this.fence.permission(round, &setup.voters(epoch_of(round)));
        (is_open == Permission::Everything && this.timed_out < round).then_some(())?;
        self.sign(setup, node, round, vote);
        Some(())
    }

    fn vote_alone(&mut self, setup: &Setup, node: usize, vote: Vote) -> Option<()> {
        let epoch = epoch_after(setup.sets.len(), self.height);
        let progress = &mut self.epochs[epoch];
        let (view, voted) = match vote {
            Vote::First => (progress.view, &mut progress.voted),
            Vote::Finalize => progress.notarized.as_mut().map(|(view, voted)| (*view, voted))?,
        };
        *voted |= 1 << node;
        self.vote(setup, node, round(epoch, view), vote)
    }

    fn time_out(&mut self, setup: &Setup, node: usize, round: Round) -> Option<()> {
        self.enter(setup, node, round)?;
        self.node(node).time_out(round)
    }

    fn nullify(&mut self, setup: &Setup, node: usize, round: Round) -> Option<()> {
        let voters = setup.voters(epoch_of(round));
        if self.nodes[node].fence.permission(round, &voters) == Permission::Nothing {
            for other in voters.iter().filter(|other| **other != node) {
                let claim = self.claim(setup, *other, round);
                if claim.timed_out == round {
                    self.node(node).fence.hear(*other, claim);
                }
            }
        }
        self.nodes[node].fence.permission(round, &voters).admits_nullify().then_some(())?;
        if self.nodes[node].forgotten_finalize == Some(round) {
            self.epochs[epoch_of(round)].contradicted |= 1 << round.view().get();
        }
        self.sign(setup, node, round, Vote::First);
        Some(())
    }

    fn sign(&mut self, setup: &Setup, node: usize, round: Round, vote: Vote) {
        let (was_blank, before) = (self.nodes[node].fence.is_blank(), self.nodes[node].signed);
        self.node(node).sign(round, vote, &setup.voters(epoch_of(round)));
        let height = self.height_of(round);
        if vote == Vote::Finalize && height > self.nodes[node].tip {
            self.node(node).awaited = height.max(self.nodes[node].awaited);
        }
        // Those who heard it say that it was blank ask again.
        if was_blank && !self.nodes[node].fence.is_blank() {
            self.answer_again(setup, node, before);
        }
    }
}
