//! Decides who is signing. No I/O.

use std::{
    collections::HashMap,
    time::{Duration, Instant},
};

use kestrel_ledger::{MeshKey, Tip, ValidatorSet};

/// A validator has stopped signing once it has let so many blocks or proposals in a row go by.
const MISSES: u64 = 8;
/// For how long a place in a certificate outweighs what anyone says.
const PROOF_LASTS: Duration = Duration::from_secs(3);

/// What is known of a validator, the worst first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Standing {
    Unreachable,
    Connected,
    Signing,
}

/// This node's own votes. It counts blocks and not seconds, so that a halt of the chain does not
/// make those look absent who are waiting for the others.
#[derive(Default)]
pub struct OwnVotes {
    /// The height of the latest vote for a block.
    height: Option<u64>,
    proposals_since: u64,
}

impl OwnVotes {
    pub fn saw_proposal(&mut self) {
        self.proposals_since += 1;
    }

    pub fn voted(&mut self, height: u64) {
        *self = Self { height: self.height.max(Some(height)), proposals_since: 0 };
    }

    pub fn is_signing(&self, tip_height: u64) -> bool {
        self.proposals_since <= MISSES && self.height.is_some_and(|it| tip_height < it + MISSES)
    }
}

/// Who was in the latest certificates. Those have surely signed, but the slowest third is left out.
#[derive(Default)]
pub struct Certified(HashMap<MeshKey, Instant>);

impl Certified {
    pub fn record(&mut self, tip: &Tip, now: Instant) {
        self.0.retain(|_, at| now - *at < PROOF_LASTS);
        let signers = tip.certificate.signers().filter_map(|index| tip.set.get(index));
        self.0.extend(signers.map(|signer| (signer.mesh_key, now)));
    }

    fn has(&self, key: &MeshKey, now: Instant) -> bool {
        self.0.get(key).is_some_and(|at| now - *at < PROOF_LASTS)
    }
}

/// The standing of each validator of a set.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Signers {
    pub set: ValidatorSet,
    pub standings: Vec<Standing>,
}

impl Signers {
    /// Goes by the certificates, and otherwise by the middle one of `reports`, so that one liar
    /// among three changes nothing. Each report has a standing for each member.
    pub fn new(
        set: &ValidatorSet,
        reports: &[&[Standing]],
        certified: &Certified,
        now: Instant,
    ) -> Self {
        let standings = set.iter().enumerate().map(|(index, member)| {
            let mut said: Vec<_> = reports.iter().map(|report| report[index]).collect();
            said.sort();
            let middle = said.get(said.len().saturating_sub(1) / 2).copied();
            match certified.has(&member.mesh_key, now) {
                true => Standing::Signing,
                false => middle.unwrap_or(Standing::Unreachable),
            }
        });
        Self { set: set.clone(), standings: standings.collect() }
    }

    /// The indices of those who are not signing.
    pub fn missing(&self) -> impl Iterator<Item = usize> {
        (0..self.set.len()).filter(|&index| self.standings[index] != Standing::Signing)
    }

    /// How many more may fail before the chain halts. Negative if it has.
    pub fn margin(&self) -> i64 {
        self.set.faults() as i64 - self.missing().count() as i64
    }
}

#[cfg(test)]
mod tests {
    use kestrel_ledger::testing::Committee;
    use kestrel_trie::Hash;

    use super::{Standing::*, *};

    #[test]
    fn a_validator_signs_until_blocks_or_proposals_go_by_without_it() {
        let mut own = OwnVotes::default();
        assert!(!own.is_signing(0));
        own.voted(20);
        assert_eq!([20, 27, 28].map(|tip| own.is_signing(tip)), [true, true, false]);
        (0..=MISSES).for_each(|_| own.saw_proposal());
        assert!(!own.is_signing(20), "the chain stands still because it abstains");
    }

    #[test]
    fn the_slowest_third_counts_though_no_certificate_holds_it() {
        let (mut chain, now) = (Committee::new(4, 100, Hash([0; 32])), Instant::now());
        let mut certified = Certified::default();
        certified.record(&chain.step(), now);
        let margin = |reports: &[&[Standing]], at| {
            Signers::new(chain.set(), reports, &certified, at).margin()
        };
        let (all, none) = (&[Signing; 4][..], &[Unreachable; 4][..]);
        assert_eq!(margin(&[all], now), 1);
        assert_eq!(margin(&[none], now), 0, "a certificate outweighs reports");
        let later = now + PROOF_LASTS;
        assert_eq!(margin(&[&[Signing, Signing, Connected, Unreachable]], later), -1);
        assert_eq!([margin(&[all, none, all], later), margin(&[none, all, none], later)], [1, -3]);
    }
}
