//! One epoch's validators, in the forms that the engine and its helpers ask for.

use std::{collections::BTreeMap, sync::Arc};

use commonware_consensus::{
    simplex::elector::{self, Dynamic, Elector, Terms},
    types::{Epoch, Participant, Round},
};
use commonware_cryptography::{
    certificate::{Provider, Scheme, Scoped},
    ed25519::PublicKey,
};
use kestrel_ledger::{Leaders, ValidatorSet, engine::Votes};
use parking_lot::Mutex;

use crate::{Turn, fence::Voters, guard::Guarded};

const EPOCHS_KEPT: usize = 4;

#[derive(Clone)]
pub(crate) struct Roster {
    pub epoch: Epoch,
    pub set: ValidatorSet,
    pub scheme: Guarded,
    leaders: Arc<Leaders>,
}

impl Roster {
    pub fn new(epoch: Epoch, set: ValidatorSet, scheme: Guarded) -> Self {
        Self { epoch, leaders: Arc::new(set.leaders(epoch.get())), set, scheme }
    }

    /// The first epoch of a test's committee, as its node 0 sees it.
    #[cfg(test)]
    pub fn first_of(committee: &kestrel_ledger::testing::Committee) -> Self {
        use commonware_cryptography::Signer;

        let key = kestrel_ledger::testing::node_key(0);
        let guard =
            Arc::new(crate::guard::Guard::new(key.mesh().public_key(), Round::zero(), false));
        let scheme = Guarded::new(committee.genesis(), committee.set(), &key, guard);
        Self::new(Epoch::zero(), committee.set().clone(), scheme)
    }

    pub fn voters(&self) -> &Voters {
        self.scheme.participants()
    }

    /// This node's index, if it is a member.
    pub fn me(&self) -> Option<usize> {
        self.scheme.me().map(|me| me.index().into())
    }

    pub fn turn(&self, view: u64) -> Turn {
        Turn { epoch: self.epoch.get(), view, leader: self.leaders.of(view) }
    }

    pub fn leader(&self, round: Round) -> &PublicKey {
        &self.voters()[self.leaders.of(round.view().get())]
    }
}

impl elector::Config<Guarded> for Roster {
    type Elector = Self;

    fn build(self, _: &Voters) -> Self {
        self
    }
}

impl Elector<Guarded> for Roster {
    /// Though the order is fixed. This keeps the engine from proposing in a view before the one
    /// before it has a certificate, which the fence relies on.
    type Mode = Dynamic;

    fn terms(&self) -> Terms {
        Terms::rotating()
    }

    fn elect(&self, round: Round, _: Option<&Votes>) -> Participant {
        Participant::from_usize(self.leaders.of(round.view().get()))
    }
}

/// The schemes of the last few epochs, for checking the certificates that come with blocks.
#[derive(Clone, Default)]
pub(crate) struct Schemes(Arc<Mutex<BTreeMap<Epoch, Arc<Guarded>>>>);

impl Schemes {
    pub fn ensure(&self, epoch: Epoch, scheme: impl FnOnce() -> Guarded) -> Guarded {
        let mut schemes = self.0.lock();
        let scheme = Guarded::clone(schemes.entry(epoch).or_insert_with(|| Arc::new(scheme())));
        if schemes.len() > EPOCHS_KEPT {
            schemes.pop_first();
        }
        scheme
    }
}

impl Provider for Schemes {
    type Scope = Epoch;
    type Scheme = Guarded;

    fn scoped(&self, epoch: Epoch) -> Option<Scoped<Guarded>> {
        self.0.lock().get(&epoch).cloned().map(Scoped::scheme)
    }
}
