//! One home: the real [`Terms`], [`Standing`], [`Entry`] and [`Fence`], on what its disk says.

use commonware_consensus::types::{Epoch, Round, View};
use kestrel_safety::{
    Claim, Entry, Fence, Handover, Holding, Office, Permission, Standing, Term, Terms, Votes,
    Witness,
};

use crate::{Rule, Setup, world::members};

/// The view of the block that nobody may contradict, and that of each set's last block.
pub const BLOCK: u64 = 4;
pub const LAST: u64 = 9;

pub fn round(epoch: usize, view: u64) -> Round {
    Round::new(Epoch::new(epoch as u64), View::new(view))
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Home {
    pub key: usize,
    pub terms: Terms<usize>,
    pub votes: Votes,
    pub marked: Round,
    /// The newest set that it knows of. Each has one epoch.
    pub epoch: usize,
}

impl Home {
    pub fn new(key: usize, holding: Holding, votes: Votes) -> Self {
        Self { key, terms: Terms::new(key, holding), votes, marked: Round::zero(), epoch: 0 }
    }

    /// It is shown no block of its set, which could only make it more cautious.
    pub fn standing(&self, setup: &Setup) -> Standing {
        let was_member = self.epoch == 0 || setup.has(self.epoch - 1, self.key);
        let office = if was_member { Office::Held } else { Office::Awaited };
        match setup.rule {
            Rule::StandbysLookNew if self.votes != Votes::Kept && !was_member => Standing::Newcomer,
            Rule::NewcomersShowNoTerm if self.votes == Votes::Empty && !was_member => {
                Standing::Newcomer
            }
            _ => Standing::of(self.votes, self.terms.is_unsure(), office),
        }
    }

    /// It learns of the handover to `epoch`, after a restart.
    pub fn enter(&mut self, setup: &Setup, epoch: usize) {
        let was_member = setup.has(epoch - 1, self.key);
        let entry = Entry {
            handover: Some(Handover { round: round(epoch - 1, LAST), was_member }),
            marked: (self.votes == Votes::Kept).then_some(self.marked),
            has_tenure: false,
        };
        if !entry.keeps_its_key() && entry.marked.is_some() && setup.rule != Rule::KeepsItsKey {
            self.terms.set_missed_handover(true);
        }
        (self.epoch, self.marked) = (epoch, round(epoch, 0));
        let is_newcomer = self.standing(setup) == Standing::Newcomer;
        self.terms.set_newcomer(is_newcomer && setup.rule != Rule::NewcomersShowNoTerm);
    }

    /// Hears these peers, of which `None` is a liar, and returns its fence unless a term forbids that.
    pub fn ask(&mut self, setup: &Setup, peers: &[(usize, Option<&Self>)]) -> Option<Fence<usize>> {
        let mut fence = Fence::new(self.key, self.marked, !self.standing(setup).vouches());
        fence.catch_up(Epoch::new(self.epoch as u64), false);
        if ![Rule::KeepsItsKey, Rule::OldClaimsCount].contains(&setup.rule) {
            fence.learn_of_set(Epoch::new(self.epoch as u64));
        }
        for &(key, peer) in peers {
            let mut witness = Witness { shown: None, is_blank: false, synced: None };
            if let Some(peer) = peer {
                peer.terms.admits(&self.key, self.terms.shown()).then_some(())?;
                self.learn_from(peer);
                witness = Witness {
                    shown: peer.terms.shown(),
                    is_blank: !peer.standing(setup).vouches(),
                    synced: Some(peer.terms.highest(&self.key)),
                };
            }
            (self.terms.hear(key, witness) && self.terms.forget_deposed().is_empty())
                .then_some(())?;
            let signed = peer.map_or(round(self.epoch, 0), |it| it.marked);
            let ever_signed = (!witness.is_blank).then_some(signed);
            fence.hear(key, Claim { signed, ever_signed, timed_out: Round::zero() });
        }
        (!self.terms.is_deposed()).then_some(fence)
    }

    /// Whether those answers let it sign anything in `view`.
    pub fn opens(&mut self, setup: &Setup, peers: &[(usize, Option<&Self>)], view: u64) -> bool {
        let voters = Vec::from_iter(members(setup.sets[self.epoch]));
        let epoch = self.epoch;
        self.ask(setup, peers)
            .is_some_and(|it| it.permission(round(epoch, view), &voters) == Permission::Everything)
    }

    pub fn learn_from(&mut self, peer: &Self) {
        members(u8::MAX).for_each(|key| self.terms.learn(key, peer.terms.highest(&key)));
    }

    /// Its first vote on this disk, or since it was in doubt.
    pub fn begin_to_vote(&mut self, drawn: Term, view: u64) {
        self.terms.forget_witnesses();
        self.terms.take(self.terms.next(drawn));
        (self.votes, self.marked) = (Votes::Kept, round(self.epoch, view));
    }
}
