//! Finds out whether the chain would go on without this validator. No I/O: time is an argument.
//!
//! The evidence is what others send: certificates of finality that lack this validator's signature, and their
//! votes. A fast validator is in most certificates, so it *rehearses*: it withholds its `finalize` votes for a few
//! blocks. Anyone may ask for that, so it must be harmless:
//!
//! - A `notarize` is never withheld. So that vote is never late, and blocks keep their pace.
//! - No vote is withheld for longer than [`PATIENCE`], however many validators rehearse at once.
//! - Every validator that sees finality come late rests, so the whole set delays it at most once a minute.
//!
//! `journal/bugs/operating/bug-margin-counts-a-liar.md` has the reasons.

use std::{
    collections::{BTreeMap, HashMap, VecDeque},
    time::{Duration, Instant},
};

use commonware_consensus::types::Round;
use kestrel_ledger::{BLOCK_TIME, MeshKey, ValidatorSet, engine::Proposal};

use crate::event::Step;

/// So many blocks must become final without this validator.
const BLOCKS: usize = 5;
/// It sends its votes once the oldest has waited this long for such a block.
const PATIENCE: Duration = BLOCK_TIME.saturating_mul(2);
/// Finality is *late* if it comes this long after this validator's vote. Any longer delay is a halt.
const LATE: std::ops::Range<Duration> = Duration::from_millis(1500)..Duration::from_secs(5);
/// No rehearsal begins for this long after the last began, or after a failure or late finality.
const REST: Duration = Duration::from_secs(20);
const LONG_REST: Duration = Duration::from_secs(60);
/// Longer than a rest and a rehearsal, so that a gate which is asked without end stays open.
const EVIDENCE_LASTS: Duration = Duration::from_secs(30);
/// After this long without a question, the evidence is dropped and no more is gathered.
const QUESTION_LASTS: Duration = Duration::from_secs(8);
/// Votes and certificates are matched over so many rounds.
const ROUNDS: usize = 8;

/// Whether the chain has shown that it goes on without a validator.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rehearsed {
    /// It has.
    Passed,
    /// Not yet.
    Pending,
    /// No block became final while that validator withheld its votes.
    Failed,
}

#[derive(Debug, Default)]
pub(crate) struct Rehearsal {
    asked: Option<Instant>,
    evidence: Evidence,
    /// When the rehearsal began that is under way.
    began: Option<Instant>,
    withheld: BTreeMap<Round, Instant>,
    rests_until: Option<Instant>,
    /// The latest `finalize` votes that were sent at once.
    sent: BTreeMap<Round, Instant>,
}

#[derive(Debug, Default)]
struct Evidence {
    /// The latest rounds that became final without this validator.
    finals: BTreeMap<Round, Instant>,
    /// When each other validator last cast each kind of vote for a block that was notarized.
    voted: HashMap<(MeshKey, Step), Instant>,
    /// Each one's latest votes, while their blocks are not known to be.
    unmatched: HashMap<(MeshKey, Step), Proposal>,
    notarized: VecDeque<Proposal>,
    failed: Option<Instant>,
}

impl Rehearsal {
    /// Has evidence gathered for the next few seconds, and with `may_withhold` rehearses if it needs more.
    pub fn ask(&mut self, may_withhold: bool, now: Instant) {
        if !self.is_asked(now) {
            self.forget();
        }
        self.asked = Some(now);
        self.end_if_overdue(now);
        let is_due = self.finals_within(REST, now) < BLOCKS && self.rests_until <= Some(now);
        if may_withhold && is_due && self.began.is_none() {
            (self.began, self.rests_until) = (Some(now), Some(now + REST));
        }
    }

    /// Drops the evidence, and withholds nothing more. A rest goes on.
    pub fn forget(&mut self) {
        self.evidence = Evidence::default();
        self.end();
    }

    pub fn is_asked(&self, now: Instant) -> bool {
        self.asked.is_some_and(|at| now - at < QUESTION_LASTS)
    }

    /// For a `set` that is to do without all the `leavers` too.
    pub fn verdict(&self, set: &ValidatorSet, leavers: &[MeshKey], now: Instant) -> Rehearsed {
        let is_recent = |at: Option<&Instant>| at.is_some_and(|at| now - *at < EVIDENCE_LASTS);
        let has_quorum = |step| {
            let staying = set.iter().filter(|it| !leavers.contains(&it.mesh_key));
            let voters =
                staying.filter(|it| is_recent(self.evidence.voted.get(&(it.mesh_key, step))));
            voters.count() >= set.quorum()
        };
        if self.finals_within(EVIDENCE_LASTS, now) >= BLOCKS
            && [Step::Notarize, Step::Finalize].into_iter().all(has_quorum)
        {
            Rehearsed::Passed
        } else if self.evidence.failed.is_some_and(|at| now - at < LONG_REST) {
            Rehearsed::Failed
        } else {
            Rehearsed::Pending
        }
    }

    /// Takes this validator's own `finalize`, and says whether it is withheld.
    pub fn cast(&mut self, round: Round, now: Instant) -> bool {
        let withholds = self.is_under_way(now);
        let votes = if withholds { &mut self.withheld } else { &mut self.sent };
        remember(votes, round, now);
        withholds
    }

    /// Whether the vote that was [cast](Self::cast) in `round` still is.
    pub fn withholds(&mut self, round: Round, now: Instant) -> bool {
        self.is_under_way(now) && self.withheld.contains_key(&round)
    }

    /// Takes another validator's vote, as it has sent it.
    pub fn saw_vote(&mut self, voter: MeshKey, step: Step, proposal: Proposal, now: Instant) {
        if self.evidence.notarized.contains(&proposal) {
            self.evidence.voted.insert((voter, step), now);
        } else {
            self.evidence.unmatched.insert((voter, step), proposal);
        }
    }

    /// Takes a certificate that this validator's engine has, whoever has signed it.
    pub fn saw_certified(&mut self, step: Step, proposal: &Proposal, now: Instant) {
        let sent = (step == Step::Finalize).then(|| self.sent.remove(&proposal.round)).flatten();
        if sent.is_some_and(|at| LATE.contains(&(now - at))) {
            self.rests_until = Some(now + LONG_REST);
        }
        let Evidence { notarized, unmatched, voted, .. } = &mut self.evidence;
        if !notarized.contains(proposal) {
            notarized.truncate(ROUNDS - 1);
            notarized.push_front(proposal.clone());
            voted.extend(unmatched.extract_if(|_, it| it == proposal).map(|(vote, _)| (vote, now)));
        }
    }

    /// Whether a certificate would tell anything new, and so is worth verifying.
    pub fn lacks(&self, step: Step, signers: &[MeshKey], now: Instant) -> bool {
        let is_known = |it| self.evidence.voted.get(&(it, step)).is_some_and(|at| now - *at < REST);
        !signers.iter().copied().all(is_known)
    }

    /// Takes the other validators among the signers of a verified certificate.
    pub fn saw_signers(&mut self, step: Step, signers: &[MeshKey], now: Instant) {
        self.evidence.voted.extend(signers.iter().map(|it| ((*it, step), now)));
    }

    /// Whether a certificate of finality for `round` without this validator would be news.
    pub fn lacks_final(&self, round: Round) -> bool {
        self.evidence.finals.last_key_value().is_none_or(|(newest, _)| *newest < round)
    }

    /// Takes the round of a verified certificate of finality that this validator has not signed.
    pub fn saw_final_without_it(&mut self, round: Round, now: Instant) {
        remember(&mut self.evidence.finals, round, now);
        self.withheld.retain(|withheld, _| *withheld > round);
        if self.began.is_some_and(|began| self.finals_within(now - began, now) >= BLOCKS) {
            self.end();
        }
    }

    fn is_under_way(&mut self, now: Instant) -> bool {
        self.end_if_overdue(now);
        self.began.is_some()
    }

    fn end_if_overdue(&mut self, now: Instant) {
        let Some(began) = self.began else { return };
        if self.withheld.values().any(|at| now - *at >= PATIENCE) {
            // After a first block, it is likelier that no peer has passed the next certificates on to this one.
            if self.finals_within(now - began, now) == 0 {
                self.evidence = Evidence { failed: Some(now), ..Evidence::default() };
                self.rests_until = Some(now + LONG_REST);
            }
            self.end();
        } else if now - began >= REST / 2 {
            self.end();
        }
    }

    fn end(&mut self) {
        self.began = None;
        self.withheld.clear();
    }

    fn finals_within(&self, time: Duration, now: Instant) -> usize {
        self.evidence.finals.values().filter(|at| now - **at <= time).count()
    }
}

fn remember(rounds: &mut BTreeMap<Round, Instant>, round: Round, now: Instant) {
    rounds.insert(round, now);
    if rounds.len() > ROUNDS {
        rounds.pop_first();
    }
}

#[cfg(test)]
mod tests;
