//! One epoch's validators, in the forms that the engine and its helpers ask for.

use std::sync::Arc;

use commonware_consensus::{
    simplex::elector::{self, Dynamic, Elector, Terms},
    types::{Epoch, Participant, Round},
};
use commonware_cryptography::{certificate::Scheme, ed25519::PublicKey};
use commonware_utils::ordered::Set;
use kestrel_ledger::{Genesis, Header, Leaders, MeshKey, Rules, ValidatorSet};

use crate::event::Turn;

/// The mesh keys of one epoch's validators, in the order of their indices.
pub(crate) type Voters = Set<PublicKey>;

#[derive(Clone)]
pub(crate) struct Roster {
    pub epoch: Epoch,
    pub set: ValidatorSet,
    voters: Arc<Voters>,
    me: Option<usize>,
    leaders: Arc<Leaders>,
}

impl Roster {
    pub fn new(epoch: Epoch, set: ValidatorSet, me: &MeshKey) -> Self {
        let (voters, leaders) = (set.participants().into_keys(), set.leaders(epoch.get()));
        Self { epoch, voters: voters.into(), me: set.index_of(me), leaders: leaders.into(), set }
    }

    /// The first epoch of a test's committee, as its node 0 sees it.
    #[cfg(test)]
    pub fn first_of(committee: &kestrel_ledger::testing::Committee) -> Self {
        let me = kestrel_ledger::testing::node_key(0).mesh_key();
        Self::new(Epoch::zero(), committee.set().clone(), &me)
    }

    /// That of the next epoch, if `header` ends this one, and the set and the protocol stay.
    pub fn after(&self, header: &Header, genesis: &Genesis) -> Option<Self> {
        let protocol = |height| self.set.rules(height, genesis).map(|rules| rules.protocol());
        let (epoch, height) = (self.epoch.next(), header.height);
        let stays =
            header.changes.is_empty() && protocol(height.saturating_add(1)) == protocol(height);
        (stays && genesis.epochs().is_last(header.height)).then(|| Self {
            epoch,
            leaders: self.set.leaders(epoch.get()).into(),
            ..self.clone()
        })
    }

    /// The rules of this epoch's block at `height`. A height before the epoch stands for its first.
    pub fn rules(&self, genesis: &Genesis, height: u64) -> Rules {
        let height = height.max(genesis.epochs().first(self.epoch.get()));
        self.set.rules(height, genesis).expect("the set signs this epoch")
    }

    pub fn voters(&self) -> &Voters {
        &self.voters
    }

    /// This node's index, if it is a member.
    pub fn me(&self) -> Option<usize> {
        self.me
    }

    pub fn turn(&self, view: u64) -> Turn {
        Turn { epoch: self.epoch.get(), view, leader: self.leaders.of(view) }
    }

    pub fn leader(&self, round: Round) -> &PublicKey {
        &self.voters()[self.leaders.of(round.view().get())]
    }
}

impl<S: Scheme<PublicKey = PublicKey>> elector::Config<S> for Roster {
    type Elector = Self;

    fn build(self, _: &Voters) -> Self {
        self
    }
}

impl<S: Scheme> Elector<S> for Roster {
    /// Though the order is fixed. This keeps the engine from proposing in a view before the one
    /// before it has a certificate, which the fence relies on.
    type Mode = Dynamic;

    fn terms(&self) -> Terms {
        Terms::rotating()
    }

    fn elect(&self, round: Round, _: Option<&S::Certificate>) -> Participant {
        Participant::from_usize(self.leaders.of(round.view().get()))
    }
}
