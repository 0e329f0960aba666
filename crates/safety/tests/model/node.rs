//! One node: the real [`Fence`] and [`Freshness`], its disk, and the votes that it has forgotten.

use std::{
    hash::{Hash, Hasher},
    sync::{Arc, LazyLock},
    time::Instant,
};

use commonware_consensus::types::{Epoch, Round};
use kestrel_safety::{Attestation, Fence, Freshness, Office, Standing, Votes};

use crate::{
    Setup,
    world::{Vote, epoch_after, epoch_of, round},
};

/// No time passes. Each poll is judged at the moment when it holds, and as if every vote's grace were over.
static NOW: LazyLock<Instant> = LazyLock::new(Instant::now);

/// What a node finds when it starts again.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Disk {
    Kept,
    Wiped,
    /// A copy from just after the chain's first vote, with the blocks up to this height. Any later
    /// copy would tell more of the truth.
    Old(u64),
    /// It has its blocks, and finds that all its votes are lost.
    Damaged,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Node {
    pub fence: Fence<usize>,
    pub freshness: Freshness,
    /// The newest round in which this process's engine has timed out.
    pub timed_out: Round,
    /// Whether a tally has held, if only with provisional attestations.
    may_vote: bool,
    /// Whether the fence has shown that no earlier process signed a `finalize` above the tip.
    pub is_past_earlier_votes: bool,
    /// The height of this process's highest `finalize`, while the tip is below it.
    pub awaited: u64,

    // On the disk.
    pub tip: u64,
    pub is_chain_blank: bool,
    pub signed: Round,
    pub finalized: Round,
    pub is_damaged: bool,
    /// Whether it stopped being blank while it was in office.
    wiped_in_office: bool,

    // Known only to the model.
    /// How many validator sets there are.
    sets: usize,
    /// The epoch in which this process caught up.
    first_epoch: usize,
    /// For each epoch, the highest round of a vote, and of one that the disk has lost.
    voted: [Option<Round>; 3],
    pub forgotten: [Option<Round>; 3],
    pub forgotten_finalize: Option<Round>,
    /// Whether it has voted since it last lost its disk.
    has_voted: bool,
    can_lose_disk: bool,
    pub has_restarted: bool,
    pub was_wiped: bool,
    pub has_old_disk: bool,
}

/// The search tells states apart by this, so it leaves out what can no longer make a difference.
impl Hash for Node {
    fn hash<H: Hasher>(&self, state: &mut H) {
        // A process that began with the network heard that nothing was signed, and keeps the lowest.
        if self.has_restarted {
            (&self.fence, self.forgotten, self.forgotten_finalize).hash(state);
            (self.has_voted, self.was_wiped, self.has_old_disk, self.is_damaged).hash(state);
            self.wiped_in_office.hash(state);
        } else {
            self.fence.claim(self.signed).hash(state);
            (1..self.sets as u64).for_each(|it| self.fence.is_clear(Epoch::new(it)).hash(state));
        }
        // The engine never goes back to an epoch that its tip has left.
        let since = round(self.epoch(), 0);
        (self.timed_out.max(since), self.tip, self.has_caught_up(), self.is_chain_blank)
            .hash(state);
        (self.is_past_earlier_votes, self.awaited).hash(state);
        (
            self.signed,
            self.voted,
            if self.can_lose_disk { self.finalized } else { self.finalized.max(since) },
        )
            .hash(state);
    }
}

impl Node {
    pub fn first(me: usize, sets: usize, can_lose_disk: bool) -> Self {
        Self {
            fence: Fence::new(me, Round::zero(), true),
            freshness: Freshness::new(0),
            timed_out: Round::zero(),
            may_vote: false,
            is_past_earlier_votes: false,
            awaited: 0,
            tip: 0,
            is_chain_blank: false,
            signed: Round::zero(),
            finalized: Round::zero(),
            is_damaged: false,
            wiped_in_office: false,
            voted: [None; 3],
            forgotten: [None; 3],
            forgotten_finalize: None,
            has_voted: false,
            can_lose_disk,
            sets,
            first_epoch: 0,
            has_restarted: false,
            was_wiped: false,
            has_old_disk: false,
        }
    }

    /// `None` if this node never had such a disk.
    pub fn restart(&self, me: usize, disk: Disk) -> Option<Self> {
        let mut next = Self { timed_out: Round::zero(), has_restarted: true, ..self.clone() };
        (next.may_vote, next.is_past_earlier_votes, next.awaited) = (false, false, 0);
        let mut is_blank = self.fence.is_blank();
        match disk {
            Disk::Kept => {}
            Disk::Wiped => {
                (next.tip, next.signed, next.is_chain_blank, is_blank) =
                    (0, Round::zero(), true, true);
                (next.was_wiped, next.has_old_disk, next.wiped_in_office) = (true, false, false);
            }
            Disk::Old(tip) => {
                self.voted[0].filter(|_| tip <= self.tip)?;
                (next.tip, next.signed, next.is_chain_blank, is_blank) =
                    (tip, round(0, 1), false, false);
                next.has_old_disk = true;
            }
            Disk::Damaged => (next.signed, is_blank) = (round(self.epoch(), 0), true),
        }
        next.is_damaged =
            disk == Disk::Damaged || (disk == Disk::Kept && self.is_damaged && is_blank);
        if disk != Disk::Kept {
            next.has_voted = false;
            next.forgotten = self.voted.map(|voted| voted.filter(|voted| *voted > next.signed));
            let finalized = std::mem::replace(&mut next.finalized, Round::zero());
            next.forgotten_finalize =
                self.forgotten_finalize.max(Some(finalized).filter(|it| *it > next.signed));
        }
        (next.fence, next.freshness) =
            (Fence::new(me, next.signed, is_blank), Freshness::new(next.tip));
        Some(next)
    }

    pub fn epoch(&self) -> usize {
        epoch_after(self.sets, self.tip)
    }

    /// Whether it has restarted, and has caught up in an earlier epoch than its present one.
    pub fn has_left_first_epoch(&self) -> bool {
        self.has_restarted && self.may_vote && self.first_epoch < self.epoch()
    }

    pub fn attestation(&self) -> Attestation {
        Attestation { height: self.tip, blank: self.is_chain_blank }
    }

    pub fn has_caught_up(&self) -> bool {
        self.may_vote
    }

    /// Whether it has voted since it lost its disk, in a round as high as any that it forgot.
    pub fn has_recovered(&self) -> bool {
        !self.fence.is_blank()
            && self.has_voted
            && self.forgotten.iter().flatten().all(|round| *round <= self.signed)
    }

    pub fn learn(&mut self, height: u64, proposed: Round, voters: Arc<[usize]>) {
        self.tip = height;
        self.awaited = if height < self.awaited { self.awaited } else { 0 };
        // As `Guard::begin_epoch` does.
        self.signed = self.signed.max(round(self.epoch(), 0));
        self.freshness.advanced(height, *NOW);
        self.fence.observe_final(proposed, voters);
    }

    /// Does what `Chain::open` and consensus's wiring do when a tally first holds.
    pub fn catch_up(&mut self, setup: &Setup, me: usize) {
        if !std::mem::replace(&mut self.may_vote, true) {
            let is_in = |epoch: usize| setup.sets[epoch] >> me & 1 == 1;
            let epoch = self.epoch();
            self.first_epoch = epoch;
            self.wiped_in_office |= std::mem::take(&mut self.is_chain_blank) && is_in(epoch);
            let is_in_office = self.tip > 0 && is_in(epoch_after(self.sets, self.tip - 1));
            let has_lost_votes = (self.wiped_in_office && !setup.wiped_look_new)
                || (self.is_damaged && !setup.damaged_look_new);
            let votes = Votes::of(self.fence.is_blank(), has_lost_votes);
            let office = if is_in_office { Office::Held } else { Office::Awaited };
            let is_newcomer = Standing::of(votes, false, office) == Standing::Newcomer
                || setup.counts_blank_claims;
            self.fence.catch_up(Epoch::new(epoch as u64), is_newcomer);
        }
    }

    /// Whether a poll that holds now would make the node current.
    pub fn would_be_current(&self) -> bool {
        let mut freshness = self.freshness.clone();
        freshness.attested(freshness.known(), *NOW, *NOW);
        freshness.is_current(*NOW)
    }

    /// `None` if the engine has left the round, or its journal holds a `finalize` there.
    pub fn time_out(&mut self, round: Round) -> Option<()> {
        (round >= self.signed.max(self.timed_out) && round > self.finalized).then(|| {
            self.timed_out = round;
            self.fence.time_out(round);
        })
    }

    pub fn sign(&mut self, round: Round, vote: Vote, voters: &[usize]) {
        self.fence.record_vote(round, voters);
        (self.signed, self.has_voted) = (self.signed.max(round), true);
        if self.can_lose_disk {
            self.voted[epoch_of(round)] = self.voted[epoch_of(round)].max(Some(round));
        }
        if vote == Vote::Finalize {
            self.finalized = round;
        }
    }
}
