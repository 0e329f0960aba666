//! Builds this node's next block, beginning before its turn if need be.
//!
//! A turn opens only when a quorum has executed the parent. To begin then would put the slowest
//! voter, its vote's flight and the building in a row. So the next live leader begins as soon as
//! the parent is here, and reads its own block's accounts while it executes the parent. A draft for
//! a turn that comes out otherwise is dropped: it was neither stored nor voted for.

use std::{
    sync::Arc,
    time::{Duration, Instant, SystemTime},
};

use commonware_consensus::types::{Round, View};
use commonware_utils::SystemTimeExt;
use futures::FutureExt;
use kestrel_ledger::{Transition, engine::Context};
use parking_lot::Mutex;
use tokio::sync::mpsc::unbounded_channel;
use tokio_util::task::AbortOnDropHandle;

use super::outgoing::Outgoing;
use crate::{
    application::{Built, Slot},
    coding::Coded,
    roster::Roster,
    voting::review::{Review, Reviews},
};

#[derive(Clone)]
pub(crate) struct Builder {
    reviews: Arc<Reviews>,
    roster: Roster,
    early: Arc<Mutex<Early>>,
    /// Held by the draft that is being built.
    outgoing: Arc<tokio::sync::Mutex<Option<Outgoing>>>,
}

struct Early {
    /// The latest turn that the engine has opened. It is too late to begin early for it.
    opened: Round,
    work: Option<(Context, AbortOnDropHandle<Option<Draft>>)>,
}

/// A block that is executed and coded.
pub(crate) struct Draft {
    pub block: Coded,
    pub transition: Transition,
    pub due: Instant,
    pub coded_in: Duration,
}

impl Builder {
    pub fn new(reviews: Arc<Reviews>, roster: Roster) -> Self {
        let early = Early { opened: Round::zero(), work: None };
        Self { reviews, roster, early: Arc::new(Mutex::new(early)), outgoing: Arc::default() }
    }

    /// Begins on a child of the block under `review`, if this node is the next to lead that is neither
    /// absent nor new.
    pub fn follow(&self, review: Arc<Review>) {
        let next = self.reviews.outbox.routes.turns_after(&self.roster, review.round).next();
        if let Some(turn) = next.filter(|turn| Some(turn.leader) == self.roster.me()) {
            self.begin(Round::new(review.round.epoch(), View::new(turn.view)), review);
        }
    }

    fn begin(&self, turn: Round, review: Arc<Review>) {
        let (leader, view) = (self.roster.leader(turn).clone(), review.round.view());
        let context = Context { round: turn, leader, parent: (view, review.commitment) };
        let mut early = self.early.lock();
        let has_begun = |(begun, _): &(Context, _)| *begun == context || begun.parent.0 > view;
        if turn <= early.opened || early.work.as_ref().is_some_and(has_begun) {
            return;
        }
        let (builder, expected) = (self.clone(), context.clone());
        let work = tokio::spawn(async move {
            let parent = review.placed_block().await?;
            let is_last = builder.reviews.genesis.epochs().is_last(parent.inner().height());
            if is_last { None } else { builder.build(context, parent).await }
        });
        early.work = Some((expected, AbortOnDropHandle::new(work)));
    }

    /// The block for a turn that has opened. It is ready, and all of it is sent, by about the time that it is due.
    pub async fn finish(&self, context: Context, parent: Coded) -> Option<Draft> {
        let draft = self.draft(context, parent).await?;
        let outgoing = self.outgoing.lock().await.take()?;
        outgoing.close(draft.block.inner()).await;
        Some(draft)
    }

    async fn draft(&self, context: Context, parent: Coded) -> Option<Draft> {
        let early = {
            let mut early = self.early.lock();
            early.opened = early.opened.max(context.round);
            early.work.take().filter(|(expected, _)| *expected == context)
        };
        // After views that timed out, its timestamp would be far from the truth.
        if let Some((_, work)) = early
            && let Ok(Some(draft)) = work.await
            && draft.due.elapsed() < self.reviews.timing.grace()
        {
            return Some(draft);
        }
        self.clone().build(context, parent).await
    }

    async fn build(self, context: Context, parent: Coded) -> Option<Draft> {
        let Reviews { host, blocks, schedule, timing, .. } = &*self.reviews;
        tracing::debug!(target: "turn", "began");
        let mut outgoing = self.outgoing.lock().await;
        outgoing.take_if(|it| it.stream.round != context.round);
        let stream = blocks.relay.open(&self.roster, context.round);
        let outgoing = outgoing.get_or_insert(Outgoing::new(blocks.relay.clone(), stream));

        let (asked, parent) = (Instant::now(), parent.inner_shared());
        let due = schedule.lock().due(parent.height(), asked);
        let cut = due.checked_sub(schedule.lock().head_start()).map_or(asked, |cut| cut.max(asked));
        let limit = self.reviews.block_limit(&self.roster);
        let (relay, round, sent) = (blocks.relay.clone(), context.round, outgoing.sent.len());
        let ((slices, chosen), named) = (unbounded_channel(), context.parent);
        let slot = Slot {
            context,
            set: self.roster.set.clone(),
            timestamp: (SystemTime::now() + due.saturating_duration_since(asked)).epoch_millis(),
            sent: outgoing.sent.iter().take(limit).copied().collect(),
            limit: outgoing.room(limit),
            cut,
            // Behind a backlog the head start also counts the time by which this node's reading trailed others.
            deadline: cut.max(asked + timing.reading()).max(due - timing.reading()),
            slices,
            allowed: Box::new(move || relay.allows(round).saturating_sub(sent)),
        };
        let propose = host.propose(parent.clone(), blocks.ancestors_of(parent), slot);
        let send = outgoing.send_all(chosen, named, timing.slices()).map(Ok);
        let (Built { block, transition }, ()) =
            tokio::try_join!(propose.map(|it| it.ok_or(())), send).ok()?;
        tracing::debug!(target: "turn", "built");
        let built = Instant::now();
        let block = blocks.encode(block, &self.roster.set).await;
        Some(Draft { block, transition, due, coded_in: built.elapsed() })
    }
}
