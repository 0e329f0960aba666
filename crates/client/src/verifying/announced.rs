//! Learns of a change of the set from the blocks themselves, since a lying node need never give the handover.
//!
//! A header lists its epoch's changes so far. So one that has any shows that its set signs no later epoch, and
//! the epoch's last is the handover.

use kestrel_ledger::{Certificate, Certified, FinalProof, Handover, Header, ProofError};

use super::VerifyingClient;
use crate::{AccountProof, VerifyError};

/// The header that a proof's certificate is for.
#[derive(Clone, Copy)]
pub(super) struct Signed<'a>(&'a Header, &'a Certificate);

impl<'a> Signed<'a> {
    pub fn of_block(proof: &'a FinalProof) -> Option<Self> {
        Some(Self(proof.headers.last()?, &proof.certificate))
    }

    pub fn of_state(proof: &'a AccountProof) -> Option<Self> {
        Some(Self(proof.headers.last()?, proof.certificate.as_ref()?))
    }
}

impl VerifyingClient {
    /// The highest header with changes that the newest set is known to have signed.
    fn announcement(&self) -> Option<Certified> {
        self.announced.lock().clone().filter(|it| it.header.height >= self.set_begins())
    }

    /// Takes note of a proof that has been verified.
    pub(super) fn note_changes(&self, Signed(header, certificate): Signed) {
        if header.changes.is_empty() || header.height < self.set_begins() {
            return;
        }
        let mut announced = self.announced.lock();
        let known = announced.as_ref().map(|it| &it.header);
        if known.is_none_or(|it| it.height < header.height) {
            *announced =
                Some(Certified { header: header.clone(), certificate: certificate.clone() });
        }
    }

    /// Moves on to the next set, if the newest one's last block has been verified.
    pub(super) fn take_announced_handover(&mut self) {
        let epochs = self.trust.genesis().epochs();
        if let Some(last) = self.announcement().filter(|it| epochs.is_last(it.header.height)) {
            // It fails only if a clone has taken it, or if its signers have certified changes that cannot apply.
            _ = self.shared.lock().advance(&Handover(last));
            self.share_trust();
        }
    }

    /// Keeps the newest set from signing anything in place of the changes that it has announced, or after them.
    pub(super) fn hold_to_announcement(
        &mut self,
        Signed(header, _): Signed,
    ) -> Result<(), VerifyError> {
        if self
            .announcement()
            .is_some_and(|it| header.height >= it.header.height && *header != it.header)
        {
            self.take_announced_handover();
        }
        let epochs = self.trust.genesis().epochs();
        match self
            .announcement()
            .is_some_and(|it| epochs.of(header.height) > epochs.of(it.header.height))
        {
            true => Err(ProofError::UnknownSet.into()),
            false => Ok(()),
        }
    }
}
