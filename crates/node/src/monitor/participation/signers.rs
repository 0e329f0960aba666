//! Decides who is signing, and who holds the state. No I/O.

use std::{
    collections::{HashMap, HashSet},
    time::{Duration, Instant},
};

use kestrel_ledger::{MeshKey, Tip, ValidatorSet};

use crate::census::standing::{Standing, poorly_linked};

/// A validator has stopped signing once it has let so many blocks or proposals in a row go by.
const MISSES: u64 = 8;
/// For how long a place in a certificate outweighs what anyone says.
const PROOF_LASTS: Duration = Duration::from_secs(3);

/// This node's own votes. It counts blocks and not seconds, so that a halt of the chain does not
/// make those look absent who are waiting for the others.
#[derive(Default)]
pub struct OwnVotes {
    /// The height of the latest vote for a block.
    height: Option<u64>,
    proposals_since: u64,
    /// How many proposals it has found valid. Just after a start it may not vote for them.
    approved: u64,
    /// The height of the tip at the latest vote to end a view.
    timed_out_at: Option<u64>,
    /// The views that it has timed out since it last found a proposal valid.
    timeouts_since: u64,
    /// Whether its disk holds up a vote.
    pub is_stalled: bool,
}

impl OwnVotes {
    pub fn saw_proposal(&mut self) {
        self.proposals_since += 1;
    }

    pub fn approved(&mut self) {
        (self.approved, self.timeouts_since) = (self.approved + 1, 0);
    }

    pub fn voted(&mut self, height: u64) {
        (self.height, self.proposals_since) = (self.height.max(Some(height)), 0);
        self.timeouts_since = 0;
    }

    pub fn timed_out(&mut self, tip_height: u64) {
        self.timed_out_at = Some(tip_height);
        self.timeouts_since += 1;
    }

    /// Whether it has shown that it cannot vote for a block, even if none has come. That is so once each of the
    /// `members` has had a turn, itself too.
    pub fn is_unable(&self, members: usize) -> bool {
        self.is_stalled || self.timeouts_since > members as u64 + MISSES
    }

    pub fn is_signing(&self, tip_height: u64) -> bool {
        match self.height {
            Some(height) => self.proposals_since <= MISSES && tip_height < height + MISSES,
            // It has started during a halt, and signs what there is to sign.
            None => {
                self.proposals_since <= 1 + self.approved && self.timed_out_at == Some(tip_height)
            }
        }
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
    /// Goes by the certificates, and otherwise by the majority of `reports`, so that one liar
    /// among three changes nothing. Each report has a standing for each member.
    pub fn new(
        set: &ValidatorSet,
        reports: &[&[Standing]],
        certified: &Certified,
        now: Instant,
    ) -> Self {
        let standings = set.iter().enumerate().map(|(index, member)| {
            let most_say = |flag: fn(Standing) -> bool| {
                2 * reports.iter().filter(|report| flag(report[index])).count() > reports.len()
            };
            let has_signed = certified.has(&member.mesh_key, now);
            Standing {
                connected: has_signed || most_say(|it| it.connected),
                signing: has_signed || most_say(|it| it.signing),
                complete: most_say(|it| it.complete),
                closed: most_say(|it| it.closed),
            }
        });
        Self { set: set.clone(), standings: standings.collect() }
    }

    /// The indices of those who are not signing, or cannot be polled. Queries need a quorum as blocks do.
    pub fn missing(&self) -> impl Iterator<Item = usize> {
        let is_missing = |it: Standing| !it.signing || it.closed;
        (0..self.set.len()).filter(move |&index| is_missing(self.standings[index]))
    }

    /// Whether too few are signing for a block to be made.
    pub fn lacks_signers(&self) -> bool {
        self.standings.iter().filter(|it| it.signing).count() < self.set.quorum()
    }

    /// How many validators besides `own` can supply the whole state.
    pub fn other_copies(&self, own: &MeshKey) -> u64 {
        let others = self.set.iter().zip(&self.standings).filter(|(it, _)| it.mesh_key != *own);
        others.filter(|(_, it)| it.complete && !it.closed).count() as u64
    }

    /// How many signers must be left out so that all others but `own` have links to one another, as far as
    /// `reports` tell.
    pub fn poorly_linked(
        &self,
        own: &MeshKey,
        reports: impl Iterator<Item = (usize, Vec<Standing>)>,
    ) -> u64 {
        let absent = HashSet::<_>::from_iter(self.missing().chain(self.set.index_of(own)));
        poorly_linked(reports, |index| !absent.contains(&index)).len() as u64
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

    use super::*;

    const ABSENT: Standing =
        Standing { connected: false, signing: false, complete: false, closed: false };
    const IDLE: Standing = Standing { connected: true, ..ABSENT };
    const WELL: Standing = Standing { signing: true, complete: true, ..IDLE };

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
    fn a_validator_that_has_had_no_block_to_vote_for_signs_once_it_has_timed_out() {
        let mut own = OwnVotes::default();
        own.timed_out(0);
        assert_eq!([0, 1].map(|tip| own.is_signing(tip)), [true, false]);
        (0..2).for_each(|_| own.saw_proposal());
        assert!(!own.is_signing(0), "it has let a proposal go by");
        (0..2).for_each(|_| own.approved());
        assert!(own.is_signing(0), "only the fence kept it from voting for them");
    }

    #[test]
    fn a_broken_link_between_two_others_costs_one_of_them_and_a_liar_only_itself() {
        let set = Committee::new(7, 100, Hash([0; 32])).set().clone();
        let own = set.get(0).unwrap().mesh_key;
        let signers = Signers { set, standings: [&[WELL; 6][..], &[ABSENT]].concat() };
        let cost = |reports: &[(usize, &[usize])]| {
            let report = |(from, lacks): &(usize, &[usize])| {
                (*from, (0..7).map(|to| if lacks.contains(&to) { ABSENT } else { WELL }).collect())
            };
            signers.poorly_linked(&own, reports.iter().map(report))
        };
        assert_eq!(cost(&[(1, &[0, 6])]), 0);
        assert_eq!(cost(&[(1, &[2]), (2, &[1])]), 1);
        assert_eq!(cost(&[(1, &[2, 3, 4, 5])]), 1);
        assert_eq!(cost(&[(1, &[2]), (3, &[4])]), 2);
    }

    #[test]
    fn the_slowest_third_counts_though_no_certificate_holds_it() {
        let (mut chain, now) = (Committee::new(4, 100, Hash([0; 32])), Instant::now());
        let mut certified = Certified::default();
        certified.record(&chain.step(), now);
        let margin = |reports: &[&[Standing]], at| {
            Signers::new(chain.set(), reports, &certified, at).margin()
        };
        let (all, none) = (&[WELL; 4][..], &[ABSENT; 4][..]);
        assert_eq!(margin(&[all], now), 1);
        assert_eq!(margin(&[none], now), 0, "a certificate outweighs reports");
        let later = now + PROOF_LASTS;
        assert_eq!(margin(&[&[WELL, WELL, IDLE, ABSENT]], later), -1);
        assert_eq!([margin(&[all, none, all], later), margin(&[none, all, none], later)], [1, -3]);
    }

    #[test]
    fn a_validator_that_cannot_be_called_adds_to_neither_the_margin_nor_the_copies() {
        let (mut chain, now) = (Committee::new(4, 100, Hash([0; 32])), Instant::now());
        let (mut certified, tip) = (Certified::default(), chain.step());
        certified.record(&tip, now);
        let (hidden, mut report) = (tip.certificate.signers().next().unwrap(), [WELL; 4]);
        report[hidden] = Standing::from_byte(Standing { closed: true, ..WELL }.to_byte());
        let signers = Signers::new(chain.set(), &[&report], &certified, now);
        let own = chain.set().get((hidden + 1) % 4).unwrap().mesh_key;
        assert_eq!((signers.margin(), signers.other_copies(&own)), (0, 2));
    }
}
