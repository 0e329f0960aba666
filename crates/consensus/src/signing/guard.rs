//! Shares the [signing rule](kestrel_safety) between tasks, and tells it of the node's tip.

use std::{convert::Infallible, io, sync::Arc, time::Instant};

use commonware_consensus::{
    simplex::types::Subject,
    types::{Epoch, Round, View},
};
use commonware_cryptography::{Digest, ed25519::PublicKey};
use kestrel_ledger::{Genesis, Tip, ValidatorSet};
use kestrel_safety::{Connection, Fence, Moment, Permission, Refusal, Standing, Vote};
use kestrel_work::clock;
use parking_lot::Mutex;
use tokio::sync::{SetOnce, watch};

use super::evidence::Executed;
use crate::{roster::Voters, terms::book::TermBook, vote_store::Marks};

type Rule = kestrel_safety::Guard<PublicKey, Executed>;

pub(crate) struct Guard {
    rule: watch::Sender<Rule>,
    /// Held while the mark is removed, so that no other vote overtakes that.
    blank_mark: Mutex<Option<(Arc<Marks>, TermBook)>>,
    /// Why it could not be removed. Nothing is signed after that.
    failure: SetOnce<io::Error>,
    is_founder: SetOnce<bool>,
    is_past_earlier_votes: watch::Sender<bool>,
}

impl Guard {
    /// `on_disk` is a round above which this disk holds no vote. `blank_mark` is given if it is blank.
    /// `started` is on the [`clock`] of leases.
    pub fn new(
        me: PublicKey,
        on_disk: Round,
        blank_mark: Option<(Arc<Marks>, TermBook)>,
        started: Instant,
    ) -> Self {
        let rule = watch::Sender::new(Rule::new(me, on_disk, blank_mark.is_some(), started));
        Self {
            rule,
            blank_mark: blank_mark.into(),
            failure: SetOnce::new(),
            is_founder: SetOnce::new(),
            is_past_earlier_votes: watch::Sender::new(false),
        }
    }

    /// Decides on one signature, and takes it as made unless it is refused.
    pub(super) fn permit<D: Digest>(
        &self,
        subject: &Subject<'_, D>,
        voters: &Voters,
    ) -> Result<(), Refusal> {
        let (round, vote) = match *subject {
            Subject::Notarize { proposal: it } => {
                (it.round, Vote::Notarize { block: &it.payload, parent: it.parent })
            }
            Subject::Finalize { proposal: it } => (it.round, Vote::Finalize { block: &it.payload }),
            Subject::Nullify { round } => (round, Vote::Nullify),
        };
        let mut outcome = Err(Refusal::Fenced);
        self.update(|rule| {
            outcome = rule.permit(round, vote, voters.as_ref(), Moment::at(clock::now()))
        });
        let outcome = outcome.and_then(|()| self.end_blankness());
        outcome.inspect_err(|refusal| tracing::debug!(%round, ?refusal, "a vote was not signed"))
    }

    /// Once the rule no longer counts this validator as blank, the disk must say so before anything is signed.
    /// A set whose first block was made by members that are blank after a crash would never vote again.
    /// That blocks on the disk, also on an async thread, but only once.
    fn end_blankness(&self) -> Result<(), Refusal> {
        let mut mark = self.blank_mark.lock();
        let first_vote = self.read().fence.claim(Round::zero()).ever_signed;
        if let Some(round) = first_vote
            && let Some(Err(error)) =
                mark.take().map(|(marks, terms)| terms.end_blankness_at(&marks, round))
        {
            let _ = self.failure.set(error);
        }
        if self.failure.initialized() { Err(Refusal::Fenced) } else { Ok(()) }
    }

    /// Waits for an error of the disk that keeps this process from signing.
    pub async fn failed(&self) -> io::Error {
        let error = self.failure.wait().await;
        io::Error::new(error.kind(), format!("cannot remove the mark of a blank disk: {error}"))
    }

    /// Takes the connections that are open now.
    pub(super) fn review(
        &self,
        open: Vec<(PublicKey, Connection)>,
        has_twin: bool,
        round: Round,
        voters: &Voters,
    ) {
        self.rule.send_if_modified(|rule| {
            if has_twin {
                rule.expect_twin();
            }
            rule.review(open, round, voters.as_ref(), Moment::at(clock::now()))
        });
    }

    /// Whether only a [hold](Self::hold) keeps this process from signing in `epoch`, or views that must pass first.
    pub fn is_ready(&self, epoch: Epoch, voters: &Voters) -> bool {
        let rule = self.read();
        rule.has_tenure() && rule.fence.is_known(epoch, voters.as_ref())
    }

    /// Nothing is signed while the votes are held.
    pub fn hold(&self, is_held: bool) {
        self.update(|rule| rule.fence.hold(is_held));
    }

    /// Lets a block be voted for, in its round.
    pub fn admit(&self, executed: Executed) {
        self.update(|rule| rule.admit(executed));
    }

    /// Records that the node has caught up, to this tip or an earlier one. Nothing is signed before.
    pub fn catch_up(&self, tip: Option<&Tip>, genesis: &Genesis, standing: Standing) {
        let epoch = Epoch::new(genesis.epochs().of(tip.map_or(0, Tip::height) + 1));
        self.learn_of_set(tip.map_or(genesis.validators(), |tip| &tip.next_set));
        self.update(|rule| rule.fence.catch_up(epoch, standing == Standing::Newcomer));
        let _ = self.is_founder.set(tip.is_none());
    }

    /// Call it before anything is asked about that set.
    pub fn learn_of_set(&self, set: &ValidatorSet) {
        self.update(|rule| rule.fence.learn_of_set(Epoch::new(set.first_epoch())));
    }

    pub(super) fn has_tenure_in(&self, epoch: Epoch) -> bool {
        self.read().has_tenure_in(epoch, Moment::at(clock::now()))
    }

    /// Whether no other process with this key has signed a `finalize` above the tip, or can now.
    pub(super) fn knows_all_votes(&self) -> bool {
        *self.is_past_earlier_votes.borrow() && self.read().has_tenure()
    }

    /// Whether the node has caught up, and the chain had no block then.
    pub(super) fn is_founder(&self) -> bool {
        self.is_founder.get() == Some(&true)
    }

    /// Makes this validator blank until its next vote, which removes the marks that say so.
    pub(super) fn stop_vouching(&self, blank_mark: (Arc<Marks>, TermBook)) {
        let mut mark = self.blank_mark.lock();
        self.update(|rule| rule.stop_vouching(Moment::at(clock::now())));
        self.is_past_earlier_votes.send_replace(false);
        *mark = Some(blank_mark);
    }

    /// Finds out when no other process can have signed a `finalize` above the tip.
    pub async fn watch_earlier_votes(
        &self,
        tips: watch::Receiver<Option<Tip>>,
        genesis: &Genesis,
    ) -> Infallible {
        loop {
            self.past_earlier_votes(tips.clone(), genesis).await;
            self.is_past_earlier_votes.send_replace(true);
            let _ = self.is_past_earlier_votes.subscribe().wait_for(|is_past| !is_past).await;
        }
    }

    async fn past_earlier_votes(&self, mut tips: watch::Receiver<Option<Tip>>, genesis: &Genesis) {
        let mut changes = self.rule.subscribe();
        loop {
            let tip = tips.borrow_and_update().clone();
            let (height, set) =
                tip.as_ref().map_or((0, genesis.validators()), |it| (it.height(), &it.next_set));
            let begun = Round::new(Epoch::new(genesis.epochs().of(height + 1)), View::zero());
            let round = tip.as_ref().map_or(begun, |it| it.block.header().context.round.max(begun));
            let voters = keys(set);
            // The engine's own loop may not have seen this tip yet.
            let first = Epoch::new(set.first_epoch());
            while !tips.has_changed().unwrap_or(false) {
                let is_past = |fence: &Fence<_>| {
                    fence.knows_of_set(first) && fence.is_past_earlier_votes(round, &voters)
                };
                if is_past(&changes.borrow_and_update().fence) {
                    return;
                }
                tokio::select! {
                    Ok(()) = tips.changed() => break,
                    _ = changes.changed() => {}
                }
            }
        }
    }

    /// Records that a block first proposed in `round` is final.
    pub fn observe_final(&self, round: Round, voters: &Voters) {
        self.update(|rule| rule.fence.observe_final(round, voters.as_ref().into()));
    }

    /// Records that the tip has entered `epoch`.
    pub fn begin_epoch(&self, epoch: Epoch) {
        self.update(|rule| rule.begin_epoch(epoch, Moment::at(clock::now())));
    }

    pub fn permission(&self, round: Round, voters: &Voters) -> Permission {
        self.read().permission(round, voters.as_ref())
    }

    /// Waits for a permission that is `wanted`.
    pub async fn wait_for(
        &self,
        round: Round,
        voters: &Voters,
        wanted: impl Fn(Permission) -> bool,
    ) -> Permission {
        let mut changes = self.rule.subscribe();
        loop {
            let permission = self.permission(round, voters);
            if wanted(permission) {
                return permission;
            }
            let _ = changes.changed().await;
        }
    }

    /// Holds a lock.
    pub fn read(&self) -> watch::Ref<'_, Rule> {
        self.rule.borrow()
    }

    pub(super) fn update(&self, change: impl FnOnce(&mut Rule)) {
        self.rule.send_modify(change);
    }
}

fn keys(set: &ValidatorSet) -> Arc<[PublicKey]> {
    set.participants().into_keys().into_iter().collect()
}
