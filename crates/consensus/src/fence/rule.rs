//! Which votes cannot contradict one that this validator may have forgotten. No I/O.
//!
//! An old disk looks like any other, so every process assumes that an earlier one signed votes
//! which it knows nothing of. It asks each validator for the highest round in which that validator
//! had signed when this process started. Let the *high water* be the lowest round that a quorum of
//! these claims stay at or below. No certificate for a later round can have existed then. So:
//!
//! - the earlier process entered at most the next view, and signed nothing beyond it;
//! - in that next view it held no notarization, and signed no `finalize`.
//!
//! Hence `nullify` is safe above the high water, and every vote is safe from two views above it.
//! The one exception is a `nullify` in a view where a quorum has timed out without a `finalize`,
//! for such a view never becomes final.
//!
//! Claims are believed only from a set that is still in office, so nothing opens until the node
//! has caught up. `journal/double-signing.md` has the argument in full.

use std::{collections::HashMap, sync::Arc};

use commonware_consensus::types::{Epoch, Round, View};
use commonware_cryptography::ed25519::PublicKey;
use commonware_utils::{N3f1, ordered::Quorum as _, ordered::Set};

/// The validators of one epoch.
pub(crate) type Voters = Set<PublicKey>;

/// What one validator says of itself.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Claim {
    /// It had signed in no later round when the asking process started.
    pub signed: Round,
    /// The round in which it has timed out, unless it has signed in a later one since. It never
    /// signs a `finalize` there.
    pub timed_out: Round,
}

/// What may be signed in a round.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Allowance {
    /// Nothing yet: the node has not caught up, or fewer than a quorum have answered.
    Unknown,
    /// Nothing, unless more answers lower the high water or show that the view is dead.
    Nothing,
    /// Only a `nullify`.
    Nullify,
    /// Any vote.
    Everything,
}

impl Allowance {
    pub fn admits_nullify(self) -> bool {
        matches!(self, Self::Nullify | Self::Everything)
    }
}

/// The claims gathered since this process started, its own among them.
#[derive(Debug, Default)]
pub(crate) struct Fence {
    claims: HashMap<PublicKey, Claim>,
    /// The epoch that was current when the node caught up. Earlier sets have no say: a few lost
    /// disks can be a whole quorum of a small set that has long been replaced.
    first_epoch: Option<Epoch>,
    /// The round that first proposed the newest final block, and that epoch's validators.
    newest_final: Option<(Round, Arc<Voters>)>,
    /// This epoch and all later ones began after this process did.
    clear_from: Option<Epoch>,
}

impl Fence {
    /// Records that the node has caught up, and found the chain in `epoch`.
    pub fn catch_up(&mut self, epoch: Epoch) {
        self.first_epoch = Some(epoch);
        self.look_for_clear_epoch();
    }

    /// Records an answer. `signed` speaks of one moment, so the lowest is kept. `timed_out` is
    /// replaced, since a validator that loses its disk may come back in an earlier view.
    pub fn hear(&mut self, validator: PublicKey, claim: Claim) {
        let known = self.claims.entry(validator).or_insert(claim);
        known.signed = known.signed.min(claim.signed);
        known.timed_out = claim.timed_out;
        self.look_for_clear_epoch();
    }

    /// Records that a block first proposed in `round` is final.
    pub fn observe_final(&mut self, round: Round, voters: Arc<Voters>) {
        self.newest_final = Some((round, voters));
        self.look_for_clear_epoch();
    }

    /// Whether nothing in `epoch` or after it is fenced.
    pub fn is_clear(&self, epoch: Epoch) -> bool {
        self.clear_from.is_some_and(|clear| clear <= epoch)
    }

    /// Whether `validator` has answered.
    pub fn has_heard(&self, validator: &PublicKey) -> bool {
        self.claims.contains_key(validator)
    }

    /// What may be signed in `round`, whose epoch has these `voters`.
    pub fn allowance(&self, round: Round, voters: &Voters) -> Allowance {
        if !self.believes(round.epoch()) {
            return Allowance::Unknown;
        }
        if self.is_clear(round.epoch()) {
            return Allowance::Everything;
        }
        let Some(high_water) = self.high_water(voters) else {
            return Allowance::Unknown;
        };
        // An epoch's first view is entered without a certificate of that epoch.
        let high_water = high_water.max(Round::new(round.epoch(), View::zero()));
        if round <= high_water {
            return if self.is_dead(round, voters) {
                Allowance::Nullify
            } else {
                Allowance::Nothing
            };
        }
        if round.view().previous() == Some(high_water.view()) {
            Allowance::Nullify
        } else {
            Allowance::Everything
        }
    }

    fn believes(&self, epoch: Epoch) -> bool {
        self.first_epoch.is_some_and(|first| first <= epoch)
    }

    fn claims_of<'a>(&'a self, voters: &'a Voters) -> impl Iterator<Item = &'a Claim> {
        voters.iter().filter_map(|voter| self.claims.get(voter))
    }

    /// Liars cannot hold this up: it falls as honest answers come in, and needs none of theirs.
    fn high_water(&self, voters: &Voters) -> Option<Round> {
        let mut rounds: Vec<_> = self.claims_of(voters).map(|claim| claim.signed).collect();
        rounds.sort_unstable();
        rounds.get(quorum(voters) - 1).copied()
    }

    fn is_dead(&self, round: Round, voters: &Voters) -> bool {
        self.claims_of(voters).filter(|claim| claim.timed_out == round).count() >= quorum(voters)
    }

    /// A block notarized above the high water shows that its epoch was not over at our start.
    fn look_for_clear_epoch(&mut self) {
        if self.clear_from.is_none()
            && let Some((round, voters)) = &self.newest_final
            && self.believes(round.epoch().next())
            && self.high_water(voters).is_some_and(|high_water| high_water < *round)
        {
            self.clear_from = Some(round.epoch().next());
        }
    }
}

fn quorum(voters: &Voters) -> usize {
    voters.quorum::<N3f1>() as usize
}

#[cfg(test)]
mod tests;
