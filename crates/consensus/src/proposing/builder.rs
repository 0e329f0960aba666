//! Builds this node's next block, beginning before its turn if need be.
//!
//! A turn opens only when a quorum has executed the parent. To begin then would put the slowest
//! voter, its vote's flight and the building in a row. So the next live leader begins as soon as
//! the parent's *transfers* are here, before their root exists, and its slices follow the parent's without
//! a pause. A draft for a turn that comes out otherwise is dropped: it was neither stored nor voted for.

use std::{
    collections::BTreeMap,
    sync::Arc,
    time::{Duration, Instant, SystemTime},
};

use commonware_consensus::types::{Round, View};
use commonware_utils::SystemTimeExt;
use futures::FutureExt;
use kestrel_ledger::{Block, Transition, Unit, engine::Context};
use kestrel_safety::Permission;
use parking_lot::Mutex;
use tokio::{
    sync::{SetOnce, mpsc::unbounded_channel, oneshot},
    time::timeout,
};
use tokio_util::task::AbortOnDropHandle;

use super::outgoing::Outgoing;
use crate::{
    application::{Built, Due, Slot},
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
    work: Option<Work>,
}

/// A block that is being built.
struct Work {
    round: Round,
    /// It may be a draft.
    parent: Arc<Block>,
    proposed: Proposed,
    task: AbortOnDropHandle<Option<Draft>>,
}

/// A parent as it was proposed, and the context of its child.
type Proposed = Arc<SetOnce<(Context, Arc<Block>)>>;

impl Work {
    /// Whether this is the work for `context`. It becomes that if it began on a true draft of `parent`.
    fn goes_on(&self, context: &Context, parent: &Coded) -> bool {
        let [draft, header] = [self.parent.header(), parent.inner().header()];
        let is_true = (draft.parent, draft.body) == (header.parent, header.body);
        if is_true && self.round == context.round && !self.task.is_finished() {
            let _ = self.proposed.set((context.clone(), parent.inner_shared()));
        }
        self.proposed.get().is_some_and(|(known, _)| known == context)
    }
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

    /// Begins on a child of a block that has yet to be proposed, if this node is the next to lead.
    pub fn follow_draft(&self, roster: &Roster, draft: Arc<Block>) {
        let after = draft.header().context.round;
        let mut early = self.early.lock();
        // Only its header tells who leads after an epoch's last block.
        if !self.reviews.genesis.epochs().is_last(draft.height())
            && let Some(round) = self.next_turn(roster, after, after)
            && round > early.opened
            && after > early.followed
        {
            let work = self.begin(roster, round, after.view(), draft, Proposed::default());
            (early.followed, early.work) = (after, Some(work));
        }
    }

    /// The same for the block under `review`, whose child may be in the next epoch.
    pub async fn follow(self, mut roster: Roster, review: Arc<Review>) -> Option<()> {
        let Reviews { genesis, blocks, .. } = &*self.reviews;
        let (parent, mut after) = (review.placed_block().await?, review.round);
        if genesis.epochs().is_last(parent.inner().height()) {
            roster = roster.after(parent.inner().header(), genesis)?;
            after = Round::new(roster.epoch, View::zero());
            blocks.relay.expect(&roster)?;
        }
        let round = self.next_turn(&roster, after, review.round)?;
        let leader = roster.leader(round).clone();
        let context = Context { round, leader, parent: (after.view(), review.commitment) };
        let mut early = self.early.lock();
        if round > early.opened
            && review.round >= early.followed
            && !early.work.as_ref().is_some_and(|it| it.goes_on(&context, &parent))
        {
            (early.followed, early.work) =
                (review.round, Some(self.begin_on(&roster, context, &parent)));
        }
        Some(())
    }

    /// The next turn `after` a round whose leader is neither absent nor new, if it is this node's, and that may sign `now`.
    fn next_turn(&self, roster: &Roster, after: Round, now: Round) -> Option<Round> {
        let Reviews { guard, outbox, .. } = &*self.reviews;
        let turn = outbox.routes.turns_after(roster, after).next()?;
        let may_lead = Some(turn.leader) == roster.me()
            && guard.permission(now, roster.voters()) == Permission::Everything;
        may_lead.then(|| Round::new(roster.epoch, View::new(turn.view)))
    }

    fn begin_on(&self, roster: &Roster, context: Context, parent: &Coded) -> Work {
        let (round, after, parent) = (context.round, context.parent.0, parent.inner_shared());
        let proposed = SetOnce::new_with(Some((context, parent.clone())));
        self.begin(roster, round, after, parent, proposed.into())
    }

    fn begin(
        &self,
        roster: &Roster,
        round: Round,
        after: View,
        parent: Arc<Block>,
        proposed: Proposed,
    ) -> Work {
        let build =
            self.clone().build(roster.clone(), round, after, parent.clone(), proposed.clone());
        Work { round, parent, proposed, task: AbortOnDropHandle::new(tokio::spawn(build)) }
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
            early.work.take().filter(|it| it.goes_on(&context, &parent))
        };
        // After views that timed out, its timestamp would be far from the truth.
        if let Some(work) = early
            && let Ok(Some(draft)) = work.task.await
            && draft.due.elapsed() < self.reviews.timing.grace()
        {
            return Some(draft);
        }
        self.begin_on(roster, context, &parent).task.await.ok()?
    }

    /// Waits for the parent to be proposed. Also returns when its child is, if that is not full and if it is.
    async fn due(self, proposed: Proposed) -> (Due, [Instant; 2]) {
        let (context, parent) = proposed.wait().await.clone();
        tracing::debug!(target: "turn", "placed");
        let (now, schedule) = (Instant::now(), self.reviews.schedule.lock());
        let times @ [at, _] =
            [schedule.due(parent.height(), now), schedule.due_if_full(parent.height(), now)];
        let [timestamp, early_timestamp] =
            times.map(|at| (SystemTime::now() + at.saturating_duration_since(now)).epoch_millis());
        let (cut, deadline) = (schedule.cut(now, at), schedule.deadline(now, at));
        (Due { parent, context, timestamp, early_timestamp, cut, deadline }, times)
    }

    /// The block for `round`, whose `parent` is of the view `after`.
    async fn build(
        self,
        roster: Roster,
        round: Round,
        after: View,
        parent: Arc<Block>,
        proposed: Proposed,
    ) -> Option<Draft> {
        let Reviews { host, blocks, timing, genesis, .. } = &*self.reviews;
        tracing::debug!(target: "turn", "began");
        let turn = self.turn(round);
        let mut outgoing = turn.lock().await;
        let stream = blocks.relay.open(&roster, round);
        outgoing.take_if(|it| !Arc::ptr_eq(&it.stream, &stream));
        let outgoing = outgoing.get_or_insert(Outgoing::new(blocks.relay.clone(), stream));

        let due = self.clone().due(proposed.clone()).boxed().shared();
        let rules = roster.rules(genesis, parent.height() + 1);
        let limit = self.reviews.block_limit(&roster).min(rules.limit());
        let (relay, sent) = (blocks.relay.clone(), outgoing.sent.len());
        let ((slices, chosen), (trailer, ending)) = (unbounded_channel(), oneshot::channel());
        let slot = Slot {
            round,
            is_first_try: round.view() == after.next(),
            due: due.clone().map(|(due, _)| due).boxed().shared(),
            set: roster.set.clone(),
            rules,
            sent: Unit::within(&outgoing.sent, limit).into(),
            limit: outgoing.room(limit),
            slices,
            trailer,
            allowed: Box::new(move || relay.allows(round).saturating_sub(sent)),
        };
        let propose = host.propose(parent.clone(), blocks.ancestors_of(parent), slot);
        let named = || proposed.get().map(|(context, _)| context.parent);
        let send = outgoing.send_all(chosen, ending, named, timing.slices()).map(Ok);
        let due = timeout(timing.leader(), due).map(|it| it.or(Err(())));
        let (Built { block, transition }, chosen, (Due { deadline, .. }, [due, early])) =
            tokio::try_join!(propose.map(|it| it.ok_or(())), send, due).ok()?;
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
