//! Which few validators do a job for all the others in one view. No I/O.
//!
//! Each validator draws them by itself, walking the epoch's shuffled order from a place that the
//! view and the job fix. It passes over those that it is not connected to, and puts last those that
//! signed none of the latest certificates, as they are slow or still joining. So draws agree
//! nearly always. Where they do not, time is lost and nothing else.

use std::collections::HashMap;

use commonware_consensus::types::View;
use commonware_cryptography::ed25519::PublicKey;

use crate::{Step, roster::Roster};

/// A validator counts as prompt while it has signed one of so many latest certificates.
const CERTIFICATES_REMEMBERED: u64 = 8;
/// Places between the starts of two jobs. A prime, so that small sets take turns too.
const STRIDE: u64 = 37;

#[derive(Clone, Copy, Debug)]
pub(crate) enum Job {
    /// Turning one kind of vote into a certificate.
    Collect(Step),
}

/// Who has signed the latest certificates.
#[derive(Debug, Default)]
pub(crate) struct Prompt {
    certificates: u64,
    last_signed: HashMap<PublicKey, u64>,
}

impl Prompt {
    pub fn record<'a>(&mut self, signers: impl Iterator<Item = &'a PublicKey>) {
        self.certificates += 1;
        let now = self.certificates;
        self.last_signed.extend(signers.map(|signer| (signer.clone(), now)));
        self.last_signed.retain(|_, last| now - *last < CERTIFICATES_REMEMBERED);
    }

    pub fn contains(&self, validator: &PublicKey) -> bool {
        self.last_signed.contains_key(validator)
    }

    /// The indices of this node and of the `connected`, which is sorted. The first do the job.
    pub fn draw(
        &self,
        roster: &Roster,
        view: View,
        job: Job,
        connected: &[PublicKey],
    ) -> Vec<usize> {
        let place = match job {
            Job::Collect(step) => step as u64,
        };
        let (voters, me) = (roster.voters(), roster.me());
        let size = voters.len() as u64;
        let start = (view.get() % size * 4 + place) * STRIDE;
        let mut drawn: Vec<_> = (start..start + size)
            .map(|place| roster.turn(place).leader)
            .filter(|&index| Some(index) == me || connected.binary_search(&voters[index]).is_ok())
            .collect();
        drawn.sort_by_cached_key(|&index| !self.contains(&voters[index]));
        drawn
    }
}
