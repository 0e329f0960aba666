//! Builds this node's next block, beginning before its turn if need be.
//!
//! A turn opens only when a quorum has executed the parent. To begin then would put the slowest
//! voter, its vote's flight and the building in a row. So the next live leader begins as soon as
//! the parent is here, and reads its own block's accounts while it executes the parent. A draft for
//! a turn that comes out otherwise is dropped: it was neither stored nor voted for.

use std::{
    collections::BTreeMap,
    sync::Arc,
    time::{Duration, Instant, SystemTime},
};

use commonware_consensus::types::{Round, View};
use commonware_utils::SystemTimeExt;
use futures::FutureExt;
use kestrel_ledger::{Transition, Unit, engine::Context};
use kestrel_safety::Permission;
use parking_lot::Mutex;
use tokio::sync::{mpsc::unbounded_channel, oneshot};
use tokio_util::task::AbortOnDropHandle;

use super::outgoing::Outgoing;
use crate::{
    application::{Built, Slot},
    coding::Coded,
    pacing::schedule::is_full,
    roster::Roster,
    voting::review::{Review, Reviews},
};

#[derive(Clone)]
pub(crate) struct Builder {
    reviews: Arc<Reviews>,
    early: Arc<Mutex<Early>>,
    /// A draft for the next epoch may be built beside that of the present turn.
    turns: Arc<Mutex<BTreeMap<Round, Turn>>>,
}

/// Held by the draft that is being built.
type Turn = Arc<tokio::sync::Mutex<Option<Outgoing>>>;

struct Early {
    /// The latest turn that the engine has opened. It is too late to begin early for it.
    opened: Round,
    /// The round of the latest parent that was begun on.
    followed: Round,
    work: Option<(Context, AbortOnDropHandle<Option<Draft>>)>,
}

/// A block that is executed and coded.
pub(crate) struct Draft {
    pub block: Coded,
    pub transition: Transition,
    pub due: Instant,
    /// From its last take.
    pub built_in: Duration,
    pub coded_in: Duration,
}

impl Builder {
    pub fn new(reviews: Arc<Reviews>) -> Self {
        let early = Early { opened: Round::zero(), followed: Round::zero(), work: None };
        Self { reviews, early: Arc::new(Mutex::new(early)), turns: Arc::default() }
    }

    /// Begins on a child of the block under `review`, if this node is the next to lead that is neither
    /// absent nor new. That may be in the next epoch.
    pub async fn follow(self, mut roster: Roster, review: Arc<Review>) -> Option<()> {
        let Reviews { genesis, guard, blocks, outbox, .. } = &*self.reviews;
        let (parent, mut after) = (review.placed_block().await?, review.round);
        if genesis.epochs().is_last(parent.inner().height()) {
            roster = roster.after(parent.inner().header(), genesis)?;
            after = Round::new(roster.epoch, View::zero());
            blocks.relay.expect(&roster)?;
        }
        let turn = outbox.routes.turns_after(&roster, after).next()?;
        let round = Round::new(roster.epoch, View::new(turn.view));
        let leader = roster.leader(round).clone();
        let context = Context { round, leader, parent: (after.view(), review.commitment) };
        let may_lead = Some(turn.leader) == roster.me()
            && guard.permission(review.round, roster.voters()) == Permission::Everything;
        let mut early = self.early.lock();
        let has_begun = early.work.as_ref().is_some_and(|(begun, _)| *begun == context);
        if may_lead && !has_begun && round > early.opened && review.round >= early.followed {
            let work = tokio::spawn(self.clone().build(roster, context.clone(), parent));
            (early.followed, early.work) =
                (review.round, Some((context, AbortOnDropHandle::new(work))));
        }
        Some(())
    }

    /// The block for a turn that has opened. It is ready, and all of it is sent, by about the time that it is due.
    pub async fn finish(&self, roster: &Roster, context: Context, parent: Coded) -> Option<Draft> {
        let turn = self.turn(context.round);
        let draft = self.draft(roster, context, parent).await?;
        let outgoing = turn.lock().await.take()?;
        outgoing.close(draft.block.inner()).await;
        Some(draft)
    }

    fn turn(&self, round: Round) -> Turn {
        let now = self.reviews.progress.current().map_or(round, |(_, now)| now.min(round));
        let mut turns = self.turns.lock();
        turns.retain(|round, _| *round >= now);
        turns.entry(round).or_default().clone()
    }

    async fn draft(&self, roster: &Roster, context: Context, parent: Coded) -> Option<Draft> {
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
        self.clone().build(roster.clone(), context, parent).await
    }

    async fn build(self, roster: Roster, context: Context, parent: Coded) -> Option<Draft> {
        let Reviews { host, blocks, schedule, timing, genesis, .. } = &*self.reviews;
        tracing::debug!(target: "turn", "began");
        let turn = self.turn(context.round);
        let mut outgoing = turn.lock().await;
        let stream = blocks.relay.open(&roster, context.round);
        outgoing.take_if(|it| !Arc::ptr_eq(&it.stream, &stream));
        let outgoing = outgoing.get_or_insert(Outgoing::new(blocks.relay.clone(), stream));

        let (asked, parent) = (Instant::now(), parent.inner_shared());
        let (due, early, cut, deadline) = {
            let schedule = schedule.lock();
            let due = schedule.due(parent.height(), asked);
            (
                due,
                schedule.due_if_full(parent.height(), asked),
                schedule.cut(asked, due),
                schedule.deadline(asked, due),
            )
        };
        let rules = roster.rules(genesis, parent.height() + 1);
        let limit = self.reviews.block_limit(&roster).min(rules.limit());
        let (relay, round, sent) = (blocks.relay.clone(), context.round, outgoing.sent.len());
        let ((slices, chosen), named) = (unbounded_channel(), context.parent);
        let (trailer, ending) = oneshot::channel();
        let stamp =
            |at: Instant| (SystemTime::now() + at.saturating_duration_since(asked)).epoch_millis();
        let slot = Slot {
            context,
            set: roster.set.clone(),
            rules,
            timestamp: stamp(due),
            early_timestamp: stamp(early),
            sent: Unit::within(&outgoing.sent, limit).into(),
            limit: outgoing.room(limit),
            cut,
            deadline,
            slices,
            trailer,
            allowed: Box::new(move || relay.allows(round).saturating_sub(sent)),
        };
        let propose = host.propose(parent.clone(), blocks.ancestors_of(parent), slot);
        let send = outgoing.send_all(chosen, ending, named, timing.slices()).map(Ok);
        let (Built { block, transition }, chosen) =
            tokio::try_join!(propose.map(|it| it.ok_or(())), send).ok()?;
        tracing::debug!(target: "turn", "built");
        let (built, size) = (Instant::now(), block.unit_records().len());
        // The reads that were under way at the deadline count too, but no long wait for the parent.
        let last_take = chosen.min(deadline.at(size)).max(chosen - timing.block / 5);
        let due = if is_full(size, rules.limit()) { early } else { due };
        let block = blocks.encode(block, &roster.set).await;
        Some(Draft {
            block,
            transition,
            due,
            built_in: built - last_take,
            coded_in: built.elapsed(),
        })
    }
}
