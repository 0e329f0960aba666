//! Shares the [signing rule](kestrel_safety) between tasks, and tells it of the node's tip.

use std::sync::Arc;

use commonware_consensus::{
    simplex::types::Subject,
    types::{Epoch, Round, View},
};
use commonware_cryptography::{Digest, ed25519::PublicKey};
use kestrel_ledger::{Epochs, Genesis, Tip, ValidatorSet};
use kestrel_safety::{Moment, Permission, Refusal, Vote};
use tokio::sync::watch;

use super::evidence::Executed;
use crate::roster::Voters;

type Rule = kestrel_safety::Guard<PublicKey, Executed>;

pub(crate) struct Guard(watch::Sender<Rule>);

impl Guard {
    /// `on_disk` is a round above which this disk holds no vote.
    pub fn new(me: PublicKey, on_disk: Round, is_blank: bool) -> Self {
        Self(watch::Sender::new(Rule::new(me, on_disk, is_blank)))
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
        self.update(|rule| outcome = rule.permit(round, vote, voters.as_ref(), Moment::now()));
        outcome.inspect_err(|refusal| tracing::debug!(%round, ?refusal, "a vote was not signed"))
    }

    /// Records that the disk is blank because it may have lost a vote.
    pub fn found_damage(&self) {
        self.update(|rule| rule.fence.found_damage());
    }

    /// Lets a block be voted for, in its round.
    pub fn admit(&self, executed: Executed) {
        self.update(|rule| rule.admit(executed));
    }

    /// Records that the node has caught up, to this tip or an earlier one. Nothing is signed before.
    pub fn catch_up(&self, tip: Option<&Tip>, epochs: Epochs) {
        let epoch = Epoch::new(epochs.of(tip.map_or(0, Tip::height) + 1));
        let established = tip.filter(|tip| tip.set == tip.next_set).map(|tip| keys(&tip.set));
        self.update(|rule| rule.fence.catch_up(epoch, established));
    }

    /// Waits until no earlier process can have signed a `finalize` above the tip.
    pub async fn past_earlier_votes(
        &self,
        mut tips: watch::Receiver<Option<Tip>>,
        genesis: &Genesis,
    ) {
        let mut changes = self.0.subscribe();
        loop {
            let tip = tips.borrow_and_update().clone();
            let (height, set) =
                tip.as_ref().map_or((0, genesis.validators()), |it| (it.height(), &it.next_set));
            let begun = Round::new(Epoch::new(genesis.epochs().of(height + 1)), View::zero());
            let round = tip.as_ref().map_or(begun, |it| it.block.header().context.round.max(begun));
            let voters = keys(set);
            while !tips.has_changed().unwrap_or(false) {
                if changes.borrow_and_update().fence.is_past_earlier_votes(round, &voters) {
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
        self.update(|rule| rule.begin_epoch(epoch, Moment::now()));
    }

    pub fn permission(&self, round: Round, voters: &Voters) -> Permission {
        self.read().fence.permission(round, voters.as_ref())
    }

    /// Waits for a permission that is `wanted`.
    pub async fn wait_for(
        &self,
        round: Round,
        voters: &Voters,
        wanted: impl Fn(Permission) -> bool,
    ) -> Permission {
        let mut changes = self.0.subscribe();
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
        self.0.borrow()
    }

    pub(super) fn update(&self, change: impl FnOnce(&mut Rule)) {
        self.0.send_modify(change);
    }
}

fn keys(set: &ValidatorSet) -> Arc<[PublicKey]> {
    set.participants().into_keys().into_iter().collect()
}
