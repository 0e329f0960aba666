//! Builds this node's next block, beginning before its turn if need be.
//!
//! A turn opens only when a quorum has executed the parent. To begin then would put the slowest
//! voter, its vote's flight and the building in a row. So the next live leader begins as soon as
//! the parent is here, and reads its own block's accounts while it executes the parent. A draft for
//! a turn that comes out otherwise is dropped: it was neither stored nor signed.

use std::{
    sync::Arc,
    time::{Duration, Instant, SystemTime},
};

use commonware_consensus::types::{Round, View};
use commonware_utils::SystemTimeExt;
use kestrel_ledger::{Transition, engine::Context};
use parking_lot::Mutex;
use tokio::time::timeout;
use tokio_util::task::AbortOnDropHandle;

use crate::{
    application::{Built, ComingTurn, Slot},
    coding::Coded,
    hints::Notice,
    roster::Roster,
    voting::review::{Review, Reviews},
};

#[derive(Clone)]
pub(crate) struct Builder {
    reviews: Arc<Reviews>,
    roster: Roster,
    early: Arc<Mutex<Early>>,
}

struct Early {
    /// The latest turn that the engine has opened. It is too late to begin early for it.
    opened: Round,
    work: Option<(Context, AbortOnDropHandle<Option<Draft>>)>,
    /// The application's work for a turn after next, and the round of that turn's grandparent.
    expecting: Option<(Round, AbortOnDropHandle<Option<()>>)>,
}

/// A block that is executed and cut into shards.
pub(crate) struct Draft {
    pub block: Coded,
    pub transition: Transition,
    pub due: Instant,
    pub coded_in: Duration,
}

impl Builder {
    pub fn new(reviews: Arc<Reviews>, roster: Roster) -> Self {
        let early = Early { opened: Round::zero(), work: None, expecting: None };
        Self { reviews, roster, early: Arc::new(Mutex::new(early)) }
    }

    /// This node's next turn after `round`, and how many others lead before it that are neither
    /// absent nor new.
    fn turn_after(&self, round: Round) -> Option<(usize, Round)> {
        let (me, routes) = (self.roster.me()?, &self.reviews.outbox.routes);
        let live = routes.turns_after(&self.roster, round);
        let (others, own) = live.enumerate().find(|(_, turn)| turn.leader == me)?;
        Some((others, Round::new(round.epoch(), View::new(own.view))))
    }

    /// Begins on a child or a grandchild of the block under `review`, if this node is to lead then.
    pub fn follow(&self, review: Arc<Review>) {
        match self.turn_after(review.round) {
            Some((0, turn)) => self.begin(turn, review),
            Some((1, turn)) => self.expect_turn(turn, review),
            _ => {}
        }
    }

    fn expect_turn(&self, turn: Round, review: Arc<Review>) {
        let (mut early, round) = (self.early.lock(), review.round);
        if early.expecting.as_ref().is_some_and(|(begun, _)| *begun >= round) {
            return;
        }
        let (reviews, roster) = (self.reviews.clone(), self.roster.clone());
        let work = tokio::spawn(async move {
            let Reviews { host, blocks, hints, timing, .. } = &*reviews;
            let block = review.placed_block().await?.inner_shared();
            let limit = reviews.block_limit(&roster);
            let expect = hints.sending(&roster, turn, Notice::Early, |hints| {
                let turn = ComingTurn { round: turn, limit, hints };
                host.expect_turn(block.clone(), blocks.ancestors_of(block), turn)
            });
            timeout(timing.grace(), expect).await.ok()
        });
        early.expecting = Some((round, AbortOnDropHandle::new(work)));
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

    /// The block for a turn that has opened. It is ready by about the time that it is due.
    pub async fn finish(&self, context: Context, parent: Coded) -> Option<Draft> {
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
        let Reviews { host, blocks, schedule, hints, timing, .. } = &*self.reviews;
        tracing::debug!(target: "turn", "began");
        self.early.lock().expecting = None;
        let (asked, parent) = (Instant::now(), parent.inner_shared());
        let due = schedule.lock().due(parent.height(), asked);
        let cut = due.checked_sub(schedule.lock().head_start()).map_or(asked, |cut| cut.max(asked));
        let propose = hints.sending(&self.roster, context.round, Notice::Due, |hints| {
            let wait = due.saturating_duration_since(asked);
            let slot = Slot {
                context,
                set: self.roster.set.clone(),
                timestamp: (SystemTime::now() + wait).epoch_millis(),
                limit: self.reviews.block_limit(&self.roster),
                cut,
                deadline: cut.max(asked + timing.reading()),
                hints,
            };
            host.propose(parent.clone(), blocks.ancestors_of(parent), slot)
        });
        let Built { block, transition } = propose.await?;
        tracing::debug!(target: "turn", "built");
        let built = Instant::now();
        let block = blocks.encode(block, &self.roster.set).await;
        Some(Draft { block, transition, due, coded_in: built.elapsed() })
    }
}
