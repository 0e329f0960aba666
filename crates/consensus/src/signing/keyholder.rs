//! Gives the rules of [standing](kestrel_safety::Standing) what this home's disk says, and carries out their verdicts.

use std::{convert::Infallible, io, sync::Arc};

use commonware_consensus::types::{Epoch, Round, View};
use kestrel_ledger::{Genesis, MeshKey, Tip, ValidatorSet};
use kestrel_safety::{Entry, Handover, Office, Standing, Term, Votes};
use kestrel_work::blocking;
use tokio::time::sleep;

use super::guard::Guard;
use crate::{
    error::Error,
    params::TICK,
    progress::Progress,
    roster::Roster,
    terms::book::{State, TermBook},
    transport::members::Members,
    vote_store::VoteStore,
};

/// This home, as the one that signs with its key.
#[derive(Clone)]
pub(crate) struct Keyholder {
    pub me: MeshKey,
    pub genesis: Genesis,
    pub guard: Arc<Guard>,
    pub votes: Arc<VoteStore>,
    pub terms: TermBook,
    pub progress: Arc<Progress>,
    pub members: Members,
}

impl Keyholder {
    /// Records that the node has caught up, to this tip or an earlier one. Nothing is signed before.
    pub fn catch_up(&self, tip: Option<&Tip>, was_wiped: bool) {
        let marks = &self.votes.marks;
        let votes = Votes::of(marks.is_blank(), marks.is_damaged() || was_wiped);
        let is_in_office = tip.is_some_and(|tip| tip.set.index_of(&self.me).is_some());
        let office = if is_in_office { Office::Held } else { Office::Awaited };
        let standing = {
            let State { rule: terms, floor, .. } = &mut *self.terms.state();
            *floor = tip.map_or(Term::FIRST, |tip| self.floor_from(&tip.next_set));
            let standing = Standing::of(votes, terms.is_unsure(), office);
            terms.set_newcomer(standing == Standing::Newcomer);
            standing
        };
        self.guard.catch_up(tip, &self.genesis, standing);
    }

    /// Call it with each tip that begins an epoch, before the mesh or the guard hears of that.
    pub async fn enter(&self, tip: &Tip) -> Result<(), Error> {
        let (marks, first) = (&self.votes.marks, Epoch::new(tip.next_set.first_epoch()));
        if tip.next_set.index_of(&self.me).is_none()
            || marks.highest() >= Round::new(first, View::zero())
        {
            return Ok(());
        }
        let (round, was_member) =
            (tip.block.header().context.round, tip.set.index_of(&self.me).is_some());
        let marked = (!self.terms.is_marked_blank().map_err(Error::Disk)?).then(|| marks.highest());
        let entry = Entry {
            handover: (round.epoch() < first).then_some(Handover { round, was_member }),
            marked,
            has_tenure: self.with_tenure().is_some_and(|it| Some(it.epoch) == first.previous()),
        };
        if entry.keeps_its_key() {
            return Ok(());
        }
        self.stop_vouching();
        if marked.is_some() {
            tracing::info!(
                "the set has changed without this node, which must vote before it vouches"
            );
            self.terms.miss_handover();
            self.on_disk(TermBook::save).await?;
        }
        Ok(())
    }

    /// The least term of a newcomer whose key is in this set, or joins with a later change.
    fn floor_from(&self, set: &ValidatorSet) -> Term {
        Term::floor(set.serial() + u64::from(set.index_of(&self.me).is_none()))
    }

    fn stop_vouching(&self) {
        self.terms.state().rule.set_newcomer(false);
        if !self.guard.read().fence.is_blank() {
            self.guard.stop_vouching((self.votes.marks.clone(), self.terms.clone()));
        }
    }

    /// A key that is about to be added has no vote that could matter, whatever this disk has lost. The first home to have
    /// tenure then is the key's first in the new set, and its disk must say so in case it restarts across the handover.
    pub async fn prepare_for_office(&self) -> Result<Infallible, Error> {
        let mut prepared = None;
        loop {
            let is_awaited = |it: &Roster| it.me().is_none() && !self.members.keys().is_empty();
            if let Some(Roster { epoch, set, .. }) = self.with_tenure().filter(is_awaited)
                && self.terms.state().rule.may_prepare(self.floor_from(&set))
                && prepared.replace(epoch) != Some(epoch)
            {
                let (marks, begun) = (self.votes.marks.clone(), Round::new(epoch, View::zero()));
                let floor = self.floor_from(&set);
                self.on_disk(move |terms| {
                    terms.begin_anew(floor)?;
                    if terms.is_marked_blank()? { Ok(()) } else { marks.raise(begun) }
                })
                .await?;
                self.guard.update(|rule| rule.fence.catch_up(epoch, true));
            }
            sleep(TICK).await;
        }
    }

    /// Returns once the operator has ended this home's doubt. Meanwhile a newcomer that hears of another home becomes blank.
    pub async fn until_resumed(&self) -> Result<(), Error> {
        while !self.resumes() {
            if self.terms.state().rule.is_false_newcomer() {
                self.stop_vouching();
            }
            sleep(TICK).await;
        }
        tracing::warn!("on the operator's word, no other home has signed with this node's key");
        self.on_disk(TermBook::save).await
    }

    /// Whether the operator's word has ended this home's doubt. That counts only if a quorum has answered, in
    /// which too few vouch, and none knows of a higher term.
    fn resumes(&self) -> bool {
        let is_stuck = |(roster, _): (Roster, _)| {
            let rule = self.guard.read();
            rule.has_tenure() && rule.fence.is_too_blank(roster.voters().as_ref())
        };
        self.progress.current().is_some_and(is_stuck) && self.terms.resume()
    }

    /// The present roster, if only the record of its promotion keeps this home from signing.
    ///
    /// The earlier home may have voted for the set's last block, and so would keep its key in the next. So near a handover
    /// a promotion first waits for a block that was proposed after that home's time.
    pub fn ready_to_take_over(&self, tip: Option<&Tip>) -> Option<Roster> {
        let ((roster, _), epochs) = (self.progress.current()?, self.genesis.epochs());
        let next = tip.map_or(0, Tip::height) + 1;
        let set_may_end = epochs.is_last(next)
            || tip.is_some_and(|tip| !tip.block.header().carried_changes(epochs).is_empty());
        let must_wait = set_may_end
            && !self.terms.state().rule.is_forced()
            && !self.guard.read().fence.is_clear(Epoch::new(epochs.of(next) + 1));
        let is_present = epochs.of(next) == roster.epoch.get();
        (is_present && !must_wait && self.guard.is_ready(roster.epoch, roster.voters()))
            .then_some(roster)
    }

    /// The present roster, while no other home can sign under it.
    fn with_tenure(&self) -> Option<Roster> {
        let (roster, _) = self.progress.current()?;
        (self.terms.may_sign() && self.guard.has_tenure_in(roster.epoch)).then_some(roster)
    }

    async fn on_disk(
        &self,
        work: impl FnOnce(&TermBook) -> io::Result<()> + Send + 'static,
    ) -> Result<(), Error> {
        let terms = self.terms.clone();
        blocking(move || work(&terms)).await.map_err(Error::Disk)
    }
}
