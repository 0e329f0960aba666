//! One epoch's engine talks to the rest of this crate through here.
//!
//! The engine asks each question once. `false` means invalid for good, so to abstain is to leave
//! the question open until the engine withdraws it.

use std::{future::pending, sync::Arc, time::Instant};

use commonware_actor::Feedback;
use commonware_consensus::{
    Automaton, CertifiableAutomaton, Relay, Reporter,
    marshal::coding::types::hash_context,
    simplex::{
        Plan,
        types::{Activity, Attributable, Notarize},
    },
    types::Round,
};
use commonware_cryptography::{Sha256, ed25519::PublicKey};
use kestrel_ledger::engine::{Commitment, Context};
use kestrel_safety::Permission;
use tokio::sync::oneshot;

use super::evidence::Evidence;
use crate::{
    blocks::store::Blocks,
    coding::shard_counts,
    event::Event,
    proposing::{builder::Builder, proposer::Proposer},
    roster::Roster,
    signing::scheme::{AnyCertificate, Guarded},
    voting::review::Reviews,
};

#[derive(Clone)]
pub(crate) struct Adapter {
    roster: Roster,
    reviews: Arc<Reviews>,
    proposer: Arc<Proposer>,
    blocks: Blocks,
    evidence: Arc<Evidence>,
}

impl Adapter {
    pub fn new(roster: Roster, scheme: Guarded, reviews: Arc<Reviews>, builder: Builder) -> Self {
        let proposer = Arc::new(Proposer::new(reviews.clone(), roster.clone(), builder));
        let evidence = Evidence::new(scheme, roster.set.clone());
        Self { roster, blocks: reviews.blocks.clone(), reviews, proposer, evidence }
    }

    /// What can be told from the commitment alone. A block that is proposed again names itself as
    /// its parent, and keeps the context that it was made for.
    fn fits(&self, context: &Context, commitment: Commitment) -> bool {
        let (parent_view, parent) = context.parent;
        let is_for_context = match commitment == parent {
            true => !parent_view.is_zero(),
            false => commitment.context() == hash_context::<Sha256, _>(context),
        };
        is_for_context && commitment.config() == shard_counts(&self.roster.set)
    }

    /// A leader's own vote is its proposal. The engine does not ask about that once it has timed
    /// out, which a new one does at once for a leader that it has yet to hear from. The review
    /// would then begin only with the certificate, so it is opened here.
    fn saw_vote(&self, vote: &Notarize<Guarded, Commitment>) {
        let (round, commitment) = (vote.proposal.round, vote.proposal.payload);
        let leader = self.roster.turn(round.view().get()).leader;
        if usize::from(vote.signer()) == leader
            && self.roster.me() != Some(leader)
            && commitment.config() == shard_counts(&self.roster.set)
        {
            self.reviews.of(&self.roster, round, commitment);
        }
    }
}

/// Works on an answer for as long as the engine waits for it. `None` closes the question.
fn answer<T: Send + 'static>(
    work: impl Future<Output = Option<T>> + Send + 'static,
) -> oneshot::Receiver<T> {
    let (mut sender, receiver) = oneshot::channel();
    tokio::spawn(async move {
        let answer = tokio::select! {
            answer = work => answer,
            () = sender.closed() => None,
        };
        answer.map(|answer| sender.send(answer));
    });
    receiver
}

impl Automaton for Adapter {
    type Context = Context;
    type Digest = Commitment;

    async fn propose(&mut self, context: Context) -> oneshot::Receiver<Commitment> {
        let proposer = self.proposer.clone();
        answer(async move { proposer.propose(context).await })
    }

    async fn verify(
        &mut self,
        context: Context,
        commitment: Commitment,
    ) -> oneshot::Receiver<bool> {
        if !self.fits(&context, commitment) {
            return answer(async { Some(false) });
        }
        let (parent_view, parent) = context.parent;
        self.reviews.certified(Round::new(context.round.epoch(), parent_view), parent);
        let review = self.reviews.of(&self.roster, context.round, commitment);
        let (guard, roster) = (self.reviews.guard.clone(), self.roster.clone());
        let proposer = self.proposer.clone();
        answer(async move {
            let Some(review) = review else { return pending().await };
            proposer.follow(&review);
            let Some(valid) = review.verdict().await else { return pending().await };
            // The engine would not ask for a refused signature again.
            let may_vote = |permission| !valid || permission == Permission::Everything;
            guard.wait_for(context.round, roster.voters(), may_vote).await;
            Some(valid)
        })
    }
}

impl CertifiableAutomaton for Adapter {
    async fn certify(&mut self, round: Round, commitment: Commitment) -> oneshot::Receiver<bool> {
        self.reviews.certified(round, commitment);
        let (reviews, roster) = (self.reviews.clone(), self.roster.clone());
        let proposer = self.proposer.clone();
        answer(async move {
            // A review may have been given up just before the notarization arrived.
            while let Some(review) = reviews.of(&roster, round, commitment) {
                proposer.follow(&review);
                if let Some(valid) = review.verdict().await {
                    return Some(valid);
                }
            }
            // This round or a later one is final, and the engine drops the question on hearing so.
            pending().await
        })
    }
}

impl Relay for Adapter {
    type Digest = Commitment;
    type PublicKey = PublicKey;
    type Plan = Plan<PublicKey>;

    fn broadcast(&mut self, commitment: Commitment, plan: Plan<PublicKey>) -> Feedback {
        if let Plan::Propose { round } = plan {
            self.proposer.accept(round, commitment);
        }
        Feedback::Ok
    }
}

impl Reporter for Adapter {
    type Activity = Activity<Guarded, Commitment>;

    fn report(&mut self, activity: Self::Activity) -> Feedback {
        let (roster, progress) = (&self.roster, &self.reviews.progress);
        match &activity {
            Activity::Notarize(vote) => self.saw_vote(vote),
            Activity::Notarization(notarization) => {
                self.reviews.notarized(roster, &notarization.proposal);
            }
            Activity::Certification(notarization) => {
                progress.pass(roster, &AnyCertificate::Notarization(notarization.clone()));
            }
            Activity::Nullification(nullification) => {
                let entry = AnyCertificate::Nullification(nullification.clone());
                if let Some(took) = progress.pass(roster, &entry) {
                    if took >= self.reviews.timing.block {
                        self.reviews.outbox.liveness.lock().roll_call = Some(Instant::now());
                    }
                    self.reviews.block_size.lock().view_failed(took);
                    self.reviews.publish_block_limit(roster);
                }
            }
            Activity::Finalization(finalization) => {
                self.reviews.notarized(roster, &finalization.proposal);
                progress.finalize(finalization.round());
                progress.pass(roster, &AnyCertificate::Finalization(finalization.clone()));
            }
            Activity::Nullify(nullify) => self.proposer.saw_timeout(nullify.round),
            other => {
                if let Some(check) = self.evidence.check(other) {
                    let host = self.reviews.host.clone();
                    let report = move |it| host.observe(Event::Conflict(Box::new(it)));
                    tokio::task::spawn_blocking(move || check().map(report));
                }
            }
        }
        self.blocks.report(activity);
        Feedback::Ok
    }
}
