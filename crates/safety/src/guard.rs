//! The decision on each signature: the process must have [`Tenure`] and an open [`Fence`], and a vote for a block needs that
//! block executed. The engine treats a refusal as a vote that was lost on the way.

use std::{
    collections::BTreeMap,
    time::{Duration, Instant},
};

use commonware_consensus::types::{Epoch, Round, View};

use crate::{
    fence::{Claim, Fence, Permission},
    history::{History, Moment},
    tenure::{Connection, Sharing, Tenure},
};

/// Rounds for which executed blocks are remembered. Votes in older ones are refused.
pub const ROUNDS_KEPT: usize = 64;

/// A process whose connections have gone without a review for so long has been paused.
pub const PAUSE: Duration = Duration::from_secs(1);
/// The least time between two new beginnings. The honest answer within it, whatever liars say first.
const BEGIN_AGAIN_AFTER: Duration = Duration::from_secs(3);

/// What the other validators are to be asked.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Question {
    /// Answers count only for the newest question.
    pub number: u64,
    /// The moment of which the fence speaks: the start of the process, or when it last began again.
    pub about: Instant,
}

/// Proof that a proposed block is on this node's disk, and that this node computed its state root.
pub trait Evidence {
    /// The round in which the block was proposed.
    fn round(&self) -> Round;
    /// The bytes by which a vote names the block.
    fn block(&self) -> &[u8];
}

/// What one validator has answered.
#[derive(Clone, Copy, Debug)]
pub struct Answer {
    /// To which question.
    pub question: Question,
    /// On which [`Connection`].
    pub connection: u64,
    /// Whether it may have been with another process that has this key.
    pub sharing: Sharing,
    /// What it had signed by that moment.
    pub claim: Claim,
}

/// A vote that the engine asks to have signed.
#[derive(Clone, Copy, Debug)]
#[expect(missing_docs, reason = "docs/consensus.md defines the votes")]
pub enum Vote<'a> {
    Notarize { block: &'a [u8], parent: View },
    Finalize { block: &'a [u8] },
    Nullify,
}

/// Why a vote is not signed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Refusal {
    /// An earlier process may have signed against it.
    Fenced,
    /// There is no evidence for its block in that round.
    NotExecuted,
    /// Another proposal has had this validator's `notarize` in that round.
    SecondProposal,
}

/// All that one process knows about what it may sign. `K` names a validator.
#[derive(Debug)]
pub struct Guard<K, E> {
    /// Takes the other validators' claims, and what the node learns of the chain.
    pub fence: Fence<K>,
    tenure: Tenure<K>,
    question: Question,
    has_begun_again: bool,
    /// When the process was last known to be running.
    awake: Option<Moment>,
    history: History,
    rounds: BTreeMap<Round, Signable<E>>,
    /// Everything up to here has been dropped from `rounds`.
    forgotten: Round,
    /// The engine journals only its first attempt at a `nullify`. If that was refused, the round
    /// must be marked on disk before a later attempt is signed.
    unmarked: Option<Round>,
}

/// What may be, and has been, voted for in one round.
#[derive(Debug)]
struct Signable<E> {
    /// The leader's proposal, and the notarized one if the leader equivocated.
    executed: Vec<E>,
    /// The block that our `notarize` was for, with its parent's view: a block that is proposed again
    /// can name more than one.
    notarized: Option<(Vec<u8>, View)>,
}

impl<K: Ord + Clone, E: Evidence> Guard<K, E> {
    /// `on_disk` is a round above which this disk holds no vote.
    pub fn new(me: K, on_disk: Round, is_blank: bool, started: Instant) -> Self {
        Self {
            fence: Fence::new(me.clone(), on_disk, is_blank),
            tenure: Tenure::new(me),
            question: Question { number: 0, about: started },
            has_begun_again: false,
            awake: None,
            history: History::new(on_disk),
            rounds: BTreeMap::new(),
            forgotten: Round::zero(),
            unmarked: None,
        }
    }

    /// What may be signed in `round`, whose epoch has these `voters`.
    pub fn permission(&self, round: Round, voters: &[K]) -> Permission {
        self.tenure.permission(&self.fence, round, voters)
    }

    /// Whether no other process with this key can be signing.
    pub fn has_tenure(&self) -> bool {
        self.tenure.is_held()
    }

    /// The same at this very moment, in the set of `epoch`.
    pub fn has_tenure_in(&self, epoch: Epoch, now: Moment) -> bool {
        self.tenure.is_held() && self.fence.believes(epoch) && !self.was_paused(now)
    }

    /// See [`Tenure::expect_twin`].
    pub fn expect_twin(&mut self) {
        self.tenure.expect_twin();
    }

    /// The newest question.
    pub fn question(&self) -> Question {
        self.question
    }

    /// Takes the connections that are `open`. Call it many times a second, or the process counts as paused.
    /// Returns whether it has gained or lost tenure.
    pub fn review(
        &mut self,
        open: Vec<(K, Connection)>,
        round: Round,
        voters: &[K],
        now: Moment,
    ) -> bool {
        let was_held = self.tenure.is_held();
        self.notice_pause(now);
        self.awake = Some(now);
        self.tenure.review(open, (round, voters), &self.fence);
        let is_due =
            !self.has_begun_again || now.instant() >= self.question.about + BEGIN_AGAIN_AFTER;
        let was_shared = self.tenure.should_begin_again(voters);
        if is_due && (was_shared || self.fence.should_begin_again(round, voters)) {
            if was_shared {
                self.tenure.begin_again();
            }
            self.begin_again(now);
            self.has_begun_again = true;
        }
        was_held != self.tenure.is_held()
    }

    /// Makes this validator blank, since another home may have signed at any time until `now`.
    pub fn stop_vouching(&mut self, now: Moment) {
        self.fence.stop_vouching();
        self.begin_again(now);
    }

    fn begin_again(&mut self, now: Moment) {
        self.fence.begin_again(self.history.latest());
        self.question = Question { number: self.question.number + 1, about: now.instant() };
    }

    /// Takes `validator`'s answer, unless a newer question has been put.
    pub fn hear(&mut self, validator: K, answer: Answer, voters: &[K], now: Moment) {
        self.notice_pause(now);
        if answer.question == self.question {
            self.tenure.hear(validator.clone(), answer.connection, answer.sharing, voters);
            self.fence.hear(validator, answer.claim);
        }
    }

    /// Records that `validator`'s answers came from a home that is [deposed](crate::Terms). With tenure they stay, since
    /// every failover would otherwise shut the fences of the others.
    pub fn disbelieve(&mut self, validator: &K) {
        if !self.tenure.is_held() {
            self.tenure.forget(validator);
            self.fence.forget(validator);
        }
    }

    fn was_paused(&self, now: Moment) -> bool {
        self.awake.is_some_and(|awake| now.since(awake) >= PAUSE)
    }

    /// Answers that waited in a socket during a pause say nothing of the time since.
    fn notice_pause(&mut self, now: Moment) {
        if self.was_paused(now) {
            self.tenure.was_paused();
            self.question.number += 1;
            self.awake = Some(now);
        }
    }

    /// Decides on one vote in an epoch with these `voters`, and takes it as signed unless it refuses.
    pub fn permit(
        &mut self,
        round: Round,
        vote: Vote<'_>,
        voters: &[K],
        now: Moment,
    ) -> Result<(), Refusal> {
        self.notice_pause(now);
        match vote {
            Vote::Notarize { block, parent } => {
                let proposal = (block.to_vec(), parent);
                let first = &mut self.signable(round, block, voters)?.notarized;
                if *first.get_or_insert_with(|| proposal.clone()) != proposal {
                    return Err(Refusal::SecondProposal);
                }
            }
            Vote::Finalize { block } => _ = self.signable(round, block, voters)?,
            Vote::Nullify => {
                // Recorded also if it is refused, as that may be what shows the view to be dead.
                self.fence.time_out(round);
                if !self.permission(round, voters).admits_nullify() {
                    self.unmarked = Some(round);
                }
                if self.is_stuck(round) {
                    return Err(Refusal::Fenced);
                }
            }
        }
        self.history.record(round, now);
        self.fence.record_vote(round, voters);
        Ok(())
    }

    /// The round's record, if the fence is open and `block` was executed.
    fn signable(
        &mut self,
        round: Round,
        block: &[u8],
        voters: &[K],
    ) -> Result<&mut Signable<E>, Refusal> {
        if self.permission(round, voters) != Permission::Everything {
            return Err(Refusal::Fenced);
        }
        self.evidence(round, block).ok_or(Refusal::NotExecuted)?;
        self.rounds.get_mut(&round).ok_or(Refusal::NotExecuted)
    }

    /// Lets a block be voted for, in its round.
    pub fn admit(&mut self, executed: E) {
        if executed.round() > self.forgotten {
            let new = || Signable { executed: Vec::new(), notarized: None };
            self.rounds.entry(executed.round()).or_insert_with(new).executed.push(executed);
        }
        if self.rounds.len() > ROUNDS_KEPT
            && let Some((oldest, _)) = self.rounds.pop_first()
        {
            self.forgotten = oldest;
        }
    }

    /// What was admitted for `block` in `round`.
    pub fn evidence(&self, round: Round, block: &[u8]) -> Option<&E> {
        self.rounds.get(&round)?.executed.iter().find(|executed| executed.block() == block)
    }

    /// Whether this process has signed a `notarize` in `round`.
    pub fn has_notarized(&self, round: Round) -> bool {
        self.rounds.get(&round).is_some_and(|round| round.notarized.is_some())
    }

    /// Our answer to a validator that started `age` ago.
    pub fn claim(&self, age: Duration, now: Moment) -> Claim {
        self.fence.claim(self.history.signed_by(age, now))
    }

    /// Records that the tip has entered `epoch`. Claims then show that the earlier ones are over,
    /// even if this validator missed their last views.
    pub fn begin_epoch(&mut self, epoch: Epoch, now: Moment) {
        self.history.record(Round::new(epoch, View::zero()), now);
    }

    /// Whether an answer from `validator` could still open something in `round` or after it.
    pub fn wants_answer(&self, validator: &K, round: Round) -> bool {
        self.tenure.lacks_answer(validator)
            || (!self.fence.is_clear(round.epoch())
                && (self.is_stuck(round) || self.fence.lacks_answer(validator)))
    }

    /// Whether the engine has timed out in `round` and is being refused its `nullify`.
    pub fn is_stuck(&self, round: Round) -> bool {
        self.unmarked == Some(round)
    }

    /// Records that the disk now shows that this node may have signed in `round`.
    pub fn marked(&mut self, round: Round) {
        self.unmarked.take_if(|unmarked| *unmarked == round);
    }
}
