//! Whether to replay the blocks between the head and the tip, or to jump over them.
//!
//! A jump harms no piece, so nothing here decides whether the state survives. But if no peer has the state
//! of the tip, all of it must be rolled, which takes minutes. So that lag is replayed, unless it cannot
//! be or that would take longer still.

mod situation;

use std::iter::successors;
use std::sync::Arc;
use std::time::Duration;

use kestrel_ledger::Block;
use kestrel_store::Store;
use kestrel_sync::{Priority, Unavailable};
use kestrel_trie::{Fragment, Key};
use parking_lot::Mutex;
use tokio::time::{Instant, timeout};

pub use self::situation::Step;
use self::situation::{Jumps, Situation};
use crate::keep::{Durability, Wanted};
use crate::params::{
    A_TRANSFER, ASK_AGAIN, LONG_REPLAY, LOOKUP_TIME, NEARLY_WHOLE, REPORT_AFTER,
    ROLLED_BYTES_A_SECOND, SAMPLED_KEYS, SEAL_TIME, STANDSTILL,
};
use crate::report::Missing;
use crate::shared::Shared;
use crate::sources::Sources;

/// How far the state is behind.
#[derive(Clone, Copy)]
pub struct Lag<'a> {
    /// The height of the newest state, which may be on its way to the store.
    pub head: u64,
    /// The newest final block, which is above it.
    pub tip: &'a Block,
    /// Replays from this head that failed although peers were in reach.
    pub failures: u32,
    /// Whether the head has not moved since the start.
    pub is_starting: bool,
}

#[derive(Default)]
pub(crate) struct CatchUp {
    /// The blocks of a lag that is replayed because it may not be jumped over.
    pub wanted: Wanted,
    stay: Mutex<Option<Stay>>,
    refused: Mutex<Option<Instant>>,
    jumps: Mutex<Jumps>,
}

/// A head that is behind the tip.
struct Stay {
    head: u64,
    since: Instant,
    missing: Option<Missing>,
}

impl CatchUp {
    pub async fn step(&self, shared: &Shared, lag: Lag<'_>) -> Step {
        let situation = situation(shared, lag, &self.jumps).await;
        let is_stuck = self.stuck_for(shared, &situation).await >= STANDSTILL;
        self.wanted.send_modify(|wanted| {
            *wanted = wanted.take().map(|it| lag.head + 1..=*it.end()).filter(|it| !it.is_empty());
        });
        let step = situation.step();
        if step != Step::Jump && !is_stuck && !is_rolling_faster(shared, &situation) {
            return step;
        }
        // Asking takes seconds if nobody answers, which a replay that works must not pay for.
        let is_refused = self.refused.lock().is_some_and(|at| at.elapsed() < ASK_AGAIN);
        if is_stuck || lag.failures > 0 || !is_refused {
            // A roll may have made the state whole while the head was stuck, or while peers were asked.
            let needs_no_peer =
                || situation.tip == situation.head + 1 && shared.store.is_complete();
            if self.may_jump(shared, &situation, lag.tip, is_stuck).await && !needs_no_peer() {
                self.wanted.send_replace(None);
                if shared.config.fill {
                    self.jumps.lock().add(situation.transfers);
                }
                return Step::Jump;
            }
            *self.refused.lock() = Some(Instant::now());
        }
        self.wanted.send_replace(Some(situation.head + 1..=situation.tip));
        situation.replay()
    }

    /// How long the head has been where it is. After a while it notes which blocks keep it there.
    async fn stuck_for(&self, shared: &Shared, situation: &Situation) -> Duration {
        let Situation { head, tip, has_next_block, .. } = *situation;
        let since = self.stay.lock().as_ref().filter(|it| it.head == head).map(|it| it.since);
        let (since, mut missing) = (since.unwrap_or_else(Instant::now), None);
        if !has_next_block && since.elapsed() >= REPORT_AFTER && !shared.blocks.lacks_room() {
            missing = shared.blocks.lacking(head + 1..=tip).await.map(Missing::Blocks);
        }
        let mut stay = self.stay.lock();
        if stay.as_ref().is_some_and(|stay| stay.missing.is_none()) {
            missing.iter().for_each(Missing::warn);
        }
        *stay = Some(Stay { head, since, missing });
        since.elapsed()
    }

    /// The blocks for want of which the head of `store` does not move.
    pub fn missing(&self, store: &Store) -> Option<Missing> {
        let head = store.head()?.height();
        self.stay.lock().as_ref().filter(|stay| stay.head == head)?.missing.clone()
    }

    async fn may_jump(
        &self,
        shared: &Shared,
        situation: &Situation,
        tip: &Block,
        is_stuck: bool,
    ) -> bool {
        let store = &shared.store;
        if situation.step() == Step::Jump {
            let is_empty = store.stats().head_bytes == 0 && !store.is_opening();
            // Even a peer that holds nothing else serves the paths of the tip's own transfers.
            let can_replay = situation.held >= NEARLY_WHOLE && !is_stuck;
            let peers_have_it = async {
                if can_replay {
                    is_widely_held(shared, tip).await
                } else {
                    is_served(shared, tip).await
                }
            };
            if is_empty || peers_have_it.await {
                return held(store) < NEARLY_WHOLE || seal(shared).await;
            }
        }
        // Pieces are never rolled back, so those above the head are of use only after a jump.
        let may_roll_here =
            !situation.complete && shared.config.fill && shared.report.lock().missing.is_empty();
        let newer = situation.head + 1..=situation.tip;
        let helps = is_rolling_faster(shared, situation)
            || is_stuck
                && !may_roll_here
                && Sources::new(shared, situation.tip).offer_any(newer).await;
        helps && !store.is_opening() && seal(shared).await
    }
}

async fn situation(shared: &Shared, lag: Lag<'_>, jumps: &Mutex<Jumps>) -> Situation {
    let (Shared { store, blocks, .. }, Lag { head, tip, failures, is_starting }) = (shared, lag);
    let has_next_block =
        tip.height() == head + 1 || blocks.highest_lacking(head + 1..=head + 1).await.is_none();
    let other = if has_next_block { tip.height() - 1 } else { head };
    let last = if tip.height() > head + 1 { blocks.block(other).await } else { None };
    let transfers = tip.records().len().max(last.map_or(0, |it| it.records().len()));
    let jumps = jumps.lock().note(head, tip.height(), transfers);
    Situation {
        head,
        tip: tip.height(),
        transfers,
        complete: store.is_complete() || store.saved().complete,
        held: held(store),
        has_next_block,
        disk_is_slow: shared.syncer.is_disk_slow(),
        window: shared.config.retain,
        failures,
        is_starting,
        jumps,
    }
}

/// A store that is opening holds nothing yet, but a jump would cost it all the same.
fn held(store: &Store) -> f64 {
    store.progress().max(store.saved().share)
}

/// Whether a peer shows the node below the root of `tip`.
pub(crate) async fn is_served(shared: &Shared, tip: &Block) -> bool {
    let key = tip.units().next().map_or(Key(tip.digest().0), |it| it.sender().key());
    match look_up(shared, tip, &[key]).await {
        Ok(_) => true,
        Err(Unavailable::Late { partial, .. }) => !partial.root().is_stub(),
        Err(_) => false,
    }
}

/// Whether peers have some arbitrary keys of the state after `tip`.
async fn is_widely_held(shared: &Shared, tip: &Block) -> bool {
    let keys = successors(Some(Key(tip.digest().0)), |key| Some(Key::of(&key.0)));
    look_up(shared, tip, &Vec::from_iter(keys.take(SAMPLED_KEYS))).await.is_ok()
}

async fn look_up(shared: &Shared, tip: &Block, keys: &[Key]) -> Result<Arc<Fragment>, Unavailable> {
    let version = shared.store.bare(tip.height(), tip.header().state_root);
    shared.syncer.load(&version, keys, Priority::Witness, Instant::now() + LOOKUP_TIME).await
}

/// Whether a whole state gets to the tip sooner by a roll than by a replay. With an account fee, a roll
/// takes several times as long.
fn is_rolling_faster(Shared { store, config, .. }: &Shared, situation: &Situation) -> bool {
    let transfers = (situation.tip - situation.head) as f64 * situation.transfers as f64;
    let roll = || Duration::from_secs(store.stats().head_bytes / ROLLED_BYTES_A_SECOND);
    let replay = A_TRANSFER.mul_f64(transfers);
    let can_roll = situation.complete && config.fill && config.fees.account == 0;
    can_roll && replay > LONG_REPLAY && replay > roll()
}

/// Dates all that the head holds and the pieces cannot rebuild. Says whether that is done.
async fn seal(shared: &Shared) -> bool {
    let (store, durability) = (&shared.store, Durability::of(shared).await);
    if store.is_opening() {
        // The names of its files are all that it has read.
        return store.sealed().oldest.is_some() && durability.useful_from() == 0;
    }
    if durability.is_durable() {
        return true;
    }
    store.seal_from(durability.useful_from());
    let maintain = async {
        while shared.on_store(Store::maintain).await? {}
        Ok::<_, kestrel_store::Error>(())
    };
    matches!(timeout(SEAL_TIME, maintain).await, Ok(Ok(())))
}
