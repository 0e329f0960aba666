//! Builds this node's next block, beginning before its turn if need be.
//!
//! A turn opens only when a quorum has executed the parent. To begin then would put the slowest
//! voter, its vote's flight and the building in a row. So the next live leader begins as soon as
//! it has executed the parent itself. A draft for a turn that comes out otherwise is dropped: it
//! was neither stored nor signed.

use std::{
    sync::Arc,
    time::{Duration, Instant, SystemTime},
};

use commonware_consensus::types::{Round, View};
use commonware_cryptography::Committable;
use commonware_utils::SystemTimeExt;
use kestrel_ledger::{Transition, engine::Context};
use parking_lot::Mutex;
use tokio::time::sleep_until;
use tokio_util::task::AbortOnDropHandle;

use crate::{Built, Slot, blocks::Coded, review::Reviews, roster::Roster};

/// With a third of the leaders absent, a longer run of them comes once in 6,000 blocks.
const VIEWS_AHEAD: u64 = 8;

#[derive(Clone)]
pub(crate) struct Drafter {
    reviews: Arc<Reviews>,
    roster: Roster,
    early: Arc<Mutex<Early>>,
}

struct Early {
    /// The latest turn that the engine has opened. It is too late to begin early for it.
    opened: Round,
    work: Option<(Context, AbortOnDropHandle<Option<Draft>>)>,
}

/// A block that is executed and cut into shards.
pub(crate) struct Draft {
    pub block: Coded,
    pub transition: Transition,
    pub due: Instant,
    pub took: Duration,
}

impl Drafter {
    pub fn new(reviews: Arc<Reviews>, roster: Roster) -> Self {
        let early = Early { opened: Round::zero(), work: None };
        Self { reviews, roster, early: Arc::new(Mutex::new(early)) }
    }

    /// This node's turn, if it is the next after `round` but for leaders that are absent or new.
    fn turn_after(&self, round: Round) -> Option<Round> {
        let (me, Reviews { outbox, timing, .. }) = (self.roster.me()?, &*self.reviews);
        let newcomers = outbox.routes.newcomers(&self.roster, timing.settling());
        let views = (1..=VIEWS_AHEAD).map(|ahead| round.view().get() + ahead);
        let mut turns = views.map(|view| self.roster.turn(view));
        let is_there =
            |leader| leader == me || outbox.routes.is_connected(&self.roster.voters()[leader]);
        let is_live = |leader| is_there(leader) && !newcomers.contains(&leader);
        let next = turns.find(|turn| is_live(turn.leader))?;
        (next.leader == me).then(|| Round::new(round.epoch(), View::new(next.view)))
    }

    /// Begins on a child of the block that was proposed in `round`, if this node leads next.
    pub fn executed(&self, round: Round, parent: Coded) {
        let is_last = self.reviews.epochs.is_last(parent.inner().height());
        let Some(turn) = self.turn_after(round).filter(|_| !is_last) else { return };
        let mut early = self.early.lock();
        let has_begun = |(context, _): &(Context, _)| context.parent.0 >= round.view();
        if turn <= early.opened || early.work.as_ref().is_some_and(has_begun) {
            return;
        }
        let leader = self.roster.leader(turn).clone();
        let context = Context { round: turn, leader, parent: (round.view(), parent.commitment()) };
        let work = tokio::spawn(self.clone().build(context.clone(), parent));
        early.work = Some((context, AbortOnDropHandle::new(work)));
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
        let Reviews { host, blocks, pace, gauge, timing, .. } = &*self.reviews;
        let (asked, parent) = (Instant::now(), parent.inner_shared());
        let due = pace.lock().due(parent.height(), asked);
        let head_start = pace.lock().build_time();
        sleep_until(due.checked_sub(head_start).unwrap_or(asked).into()).await;

        let began = Instant::now();
        let slot = Slot {
            context,
            set: self.roster.set.clone(),
            timestamp: (SystemTime::now() + due.saturating_duration_since(began)).epoch_millis(),
            room: gauge.lock().room(due),
            deadline: due.max(asked + timing.build()),
        };
        let Built { block, transition } =
            host.propose(parent.clone(), blocks.ancestors_of(parent), slot).await?;
        let block = blocks.encode(block, &self.roster.set).await;
        Some(Draft { block, transition, due, took: began.elapsed() })
    }
}
