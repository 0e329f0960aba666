//! The chain of validator sets, with the handovers that prove it. No I/O.
//!
//! With a pinned checkpoint the chain starts there. The handovers before it are fetched later, only
//! to be passed on and to check old certificates: no head from before the checkpoint is believed.

use kestrel_ledger::{Checkpoint, Genesis, Handover, Header, ProofError, Trust, ValidatorSet};

use crate::error::Conflict;

#[derive(Clone)]
pub(crate) struct Lineage {
    trust: Trust,
    /// Ascending, without a gap, and ending at the newest set.
    handovers: Vec<Handover>,
    /// The checkpoint's set, or that of genesis.
    trusted_set: ValidatorSet,
}

impl Lineage {
    /// From the handovers that were saved. Those that do not lead to or from the checkpoint are
    /// left out.
    pub(crate) fn restore(
        genesis: &Genesis,
        checkpoint: Option<&Checkpoint>,
        saved: Vec<Handover>,
    ) -> Result<Self, ProofError> {
        let trust =
            checkpoint.map_or(Ok(Trust::new(genesis)), |pin| Trust::pinned(genesis, pin))?;
        let bare = Self { trusted_set: trust.latest().clone(), trust, handovers: Vec::new() };
        let (past, since): (Vec<_>, Vec<_>) = saved
            .into_iter()
            .partition(|handover| handover.epoch() < bare.trusted_set.first_epoch());
        Ok(bare.with_past(past).unwrap_or(bare).replay(since))
    }

    fn replay(mut self, handovers: Vec<Handover>) -> Self {
        let fitting = handovers.into_iter().take_while(|next| self.trust.restore(next).is_ok());
        self.handovers.extend(fitting);
        self
    }

    /// This lineage continued back to genesis, if the verified handovers `past` lead to its trusted set.
    fn with_past(&self, past: Vec<Handover>) -> Option<Self> {
        let trust = Trust::new(self.trust.genesis());
        let whole = Self { trust, handovers: Vec::new(), trusted_set: self.trusted_set.clone() }
            .replay(past);
        (*whole.latest() == self.trusted_set)
            .then(|| whole.replay(self.since(self.trusted_set.first_epoch()).to_vec()))
    }

    /// This lineage with the verified handovers `past` in place of those before `set`, which is one of
    /// its own. They must lead to that, and pass through the trusted set.
    pub(crate) fn with_list(&self, set: &ValidatorSet, past: Vec<Handover>) -> Option<Self> {
        let whole = Self { trusted_set: set.clone(), ..self.clone() }.with_past(past)?;
        let fits = *whole.trust.set_for(self.trusted_set.first_epoch())? == self.trusted_set
            && whole.latest() == self.latest();
        fits.then(|| Self { trusted_set: self.trusted_set.clone(), ..whole })
    }

    /// Whether this lineage has another set for the epoch of `header` than that names, and a retired one.
    pub(crate) fn has_another_set_for(&self, header: &Header) -> bool {
        let set = self.trust.set_for(self.trust.genesis().epochs().of(header.height));
        set.is_some_and(|set| set.digest() != header.set && set != self.latest())
    }

    pub(crate) fn reaches_genesis(&self) -> bool {
        self.trust.set_for(0).is_some()
    }

    pub(crate) fn trust(&self) -> &Trust {
        &self.trust
    }

    pub(crate) fn trusted_set(&self) -> &ValidatorSet {
        &self.trusted_set
    }

    pub(crate) fn latest(&self) -> &ValidatorSet {
        self.trust.latest()
    }

    /// The lowest height at which a certificate alone is believed.
    pub(crate) fn first_height(&self) -> u64 {
        self.trust.genesis().epochs().first(self.trusted_set.first_epoch())
    }

    /// The handovers of `epoch` and later.
    pub(crate) fn since(&self, epoch: u64) -> &[Handover] {
        &self.handovers[self.handovers.partition_point(|handover| handover.epoch() < epoch)..]
    }

    pub(crate) fn is_news(&self, handover: &Handover) -> bool {
        handover.epoch() >= self.latest().first_epoch()
    }

    /// How the `newest` header that was taken for final contradicts a handover. Either the set that the
    /// handover ended went on to sign it, or it is not the block that a later handover is or names.
    pub(crate) fn conflict_with(&self, newest: &Header) -> Option<Conflict> {
        self.handovers.iter().map(|handover| &handover.0.header).find_map(|last| {
            if newest.height <= last.height {
                return Conflict::between(newest, last)
                    .filter(|_| last.height >= self.first_height());
            }
            let conflict =
                || Conflict { height: newest.height, held: newest.digest(), other: None };
            (newest.set == last.set).then(conflict)
        })
    }

    /// Verifies the next handover and learns its set.
    pub(crate) fn advance(&mut self, handover: &Handover) -> Result<(), ProofError> {
        self.trust.advance(handover)?;
        self.handovers.push(handover.clone());
        Ok(())
    }
}
