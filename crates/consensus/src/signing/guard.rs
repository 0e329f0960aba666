//! The one place that decides whether a vote is signed.
//!
//! The vote key is reachable only through [`Guarded`](super::scheme::Guarded), which asks the [`Guard`] first. The guard
//! wants an [`Executed`] for a `notarize` or a `finalize`, and the fence's leave for any vote. The
//! engine treats a refusal as a vote that was lost on the way, and goes on following the chain.

use std::{collections::BTreeMap, time::Duration};

use commonware_consensus::{
    simplex::types::Subject,
    types::{Epoch, Round, View},
};
use commonware_cryptography::{Digest, ed25519::PublicKey};
use kestrel_ledger::engine::Commitment;
use kestrel_safety::{Claim, Fence, Permission};
use parking_lot::Mutex;
use tokio::sync::watch;

use super::{
    evidence::Executed,
    history::{History, Moment},
};
use crate::{event::Voted, roster::Voters};

/// Rounds for which executed blocks are remembered. Votes in older ones are refused.
pub(super) const ROUNDS_KEPT: usize = 64;

#[derive(Debug)]
pub(crate) struct Guard {
    state: Mutex<State>,
    /// Signalled when the fence may have moved, and when the engine times out.
    changed: watch::Sender<()>,
}

#[derive(Debug)]
struct State {
    fence: Fence<PublicKey>,
    history: History,
    rounds: BTreeMap<Round, Signable>,
    /// Everything up to here has been dropped from `rounds`.
    forgotten: Round,
    /// The engine journals only its first attempt at a `nullify`. If that was refused, the round
    /// must be marked on disk before a later attempt is signed.
    unmarked: Option<Round>,
}

/// What may be, and has been, voted for in one round.
#[derive(Debug, Default)]
struct Signable {
    /// The leader's proposal, and the notarized one if the leader equivocated.
    executed: Vec<Executed>,
    /// What our `notarize` was for, with its parent's view: a block that is proposed again can name
    /// more than one.
    notarized: Option<(View, Commitment)>,
}

impl Guard {
    /// `on_disk` is a round above which this disk holds no vote.
    pub fn new(me: PublicKey, on_disk: Round, is_blank: bool) -> Self {
        let state = State {
            fence: Fence::new(me, on_disk, is_blank),
            history: History::new(on_disk),
            rounds: BTreeMap::new(),
            forgotten: Round::zero(),
            unmarked: None,
        };
        Self { state: Mutex::new(state), changed: watch::Sender::default() }
    }

    /// Lets this block be voted for, in its round.
    pub fn admit(&self, executed: Executed) {
        let mut state = self.state.lock();
        if executed.round() > state.forgotten {
            state.rounds.entry(executed.round()).or_default().executed.push(executed);
        }
        if state.rounds.len() > ROUNDS_KEPT
            && let Some((oldest, _)) = state.rounds.pop_first()
        {
            state.forgotten = oldest;
        }
    }

    /// What a vote for `commitment` in `round` stands for.
    pub fn voted(&self, round: Round, commitment: &Commitment) -> Option<Voted> {
        Some(self.state.lock().rounds.get(&round)?.find(commitment)?.voted())
    }

    pub fn has_notarized(&self, round: Round) -> bool {
        self.state.lock().rounds.get(&round).is_some_and(|round| round.notarized.is_some())
    }

    pub fn permission(&self, round: Round, voters: &Voters) -> Permission {
        self.state.lock().fence.permission(round, voters.as_ref())
    }

    /// Waits for a permission that is `wanted`.
    pub async fn wait_for(
        &self,
        round: Round,
        voters: &Voters,
        wanted: impl Fn(Permission) -> bool,
    ) -> Permission {
        let mut changes = self.changes();
        loop {
            let permission = self.permission(round, voters);
            if wanted(permission) {
                return permission;
            }
            let _ = changes.changed().await;
        }
    }

    pub fn changes(&self) -> watch::Receiver<()> {
        self.changed.subscribe()
    }

    /// Our answer to a validator that started `age` ago.
    pub fn claim(&self, age: Duration) -> Claim {
        let state = self.state.lock();
        state.fence.claim(state.history.signed_by(age, Moment::now()))
    }

    /// See [`Fence::is_blank`].
    pub fn is_blank(&self) -> bool {
        self.state.lock().fence.is_blank()
    }

    /// See [`Fence::catch_up`].
    pub fn catch_up(&self, epoch: Epoch, established: Option<&Voters>) {
        self.state
            .lock()
            .fence
            .catch_up(epoch, established.map(|voters| voters.iter().cloned().collect()));
        self.changed.send_replace(());
    }

    /// Records that the tip has entered `epoch`. Claims then show that the earlier ones are over,
    /// even if this validator missed their last views.
    pub fn begin_epoch(&self, epoch: Epoch) {
        self.state.lock().history.record(Round::new(epoch, View::zero()), Moment::now());
    }

    /// Records a validator's answer to this process.
    pub fn hear(&self, validator: PublicKey, claim: Claim) {
        self.state.lock().fence.hear(validator, claim);
        self.changed.send_replace(());
    }

    /// Whether an answer from `validator` could still open something in `round` or after it.
    pub fn wants_answer(&self, validator: &PublicKey, round: Round) -> bool {
        let state = self.state.lock();
        !state.fence.is_clear(round.epoch())
            && (state.unmarked == Some(round) || state.fence.lacks_answer(validator))
    }

    /// Records that a block first proposed in `round` is final.
    pub fn observe_final(&self, round: Round, voters: &Voters) {
        self.state.lock().fence.observe_final(round, voters.iter().cloned().collect());
        self.changed.send_replace(());
    }

    /// Whether the engine has timed out in `round` and is being refused its `nullify`.
    pub fn is_stuck(&self, round: Round) -> bool {
        self.state.lock().unmarked == Some(round)
    }

    /// Records that the disk now shows that this node may have signed in `round`.
    pub fn marked(&self, round: Round) {
        self.state.lock().unmarked.take_if(|unmarked| *unmarked == round);
    }

    /// Decides on one signature, and takes it as made if the answer is yes.
    pub(super) fn permit<D: Digest>(&self, subject: &Subject<'_, D>, voters: &Voters) -> bool {
        let mut state = self.state.lock();
        let (round, permitted) = match *subject {
            Subject::Nullify { round } => {
                let permitted = state.permit_nullify(round, voters);
                self.changed.send_replace(());
                (round, permitted)
            }
            Subject::Notarize { proposal } => {
                let found = state.signable(proposal.round, &proposal.payload, voters);
                // Only one proposal a round, however often it is asked for.
                let is_the_one = found.is_some_and(|(signable, commitment)| {
                    let vote = (proposal.parent, commitment);
                    *signable.notarized.get_or_insert(vote) == vote
                });
                (proposal.round, is_the_one)
            }
            Subject::Finalize { proposal } => (
                proposal.round,
                state.signable(proposal.round, &proposal.payload, voters).is_some(),
            ),
        };
        if permitted {
            state.history.record(round, Moment::now());
            state.fence.record_vote(round, voters.as_ref());
        }
        permitted
    }
}

impl State {
    /// The round's record and the block's commitment, if the fence is open and it was executed.
    fn signable(
        &mut self,
        round: Round,
        payload: &[u8],
        voters: &Voters,
    ) -> Option<(&mut Signable, Commitment)> {
        if self.fence.permission(round, voters.as_ref()) != Permission::Everything {
            return None;
        }
        let signable = self.rounds.get_mut(&round)?;
        let commitment = signable.find(payload)?.commitment();
        Some((signable, commitment))
    }

    /// Also records the timeout, refused or not, as that may be what shows the view to be dead.
    fn permit_nullify(&mut self, round: Round, voters: &Voters) -> bool {
        self.fence.time_out(round);
        if !self.fence.permission(round, voters.as_ref()).admits_nullify() {
            self.unmarked = Some(round);
        }
        self.unmarked != Some(round)
    }
}

impl Signable {
    fn find(&self, payload: &[u8]) -> Option<&Executed> {
        self.executed.iter().find(|executed| *executed.commitment() == *payload)
    }
}
