//! Who gets our clients' transfers, and when. Told the time, and asked what to send.
//!
//! Transfers go to the next [`WINDOW`] turns whose leaders will really propose: the first may have
//! cut its block already. Nobody is trusted to say who those are. Each leader answers for itself
//! whether its turn is still coming, and one that says no, fails or is slow stops counting, which
//! widens the window by one. So a follower, which only knows of final blocks, finds the live edge
//! of the chain by itself, and a lying leader can lose a transfer no more than its own turn.
//!
//! Each turn has a cursor into the outbox. A turn that enters the window starts at zero, so it
//! gets all that is not final yet. That is the whole of retrying. Behind a backlog it gets only the
//! front of the outbox, as far as its leader has [demand](Demand) for it.

mod schedule;
#[cfg(test)]
mod tests;

use std::{
    collections::HashMap,
    time::{Duration, Instant},
};

use kestrel_ledger::{MAX_TRANSFERS, Transfer};
use kestrel_net::Peer;

pub(crate) use self::schedule::coming_turns;
use crate::pool::Pool;

/// How many coming leaders hold each transfer.
const WINDOW: usize = 2;
/// How many leaders beyond those are greeted, so that their connections are open and the dead
/// among them known when their time comes.
const SCOUTED: usize = 2;
/// A leader that takes longer to answer does not count, though the call goes on.
const PATIENCE: Duration = Duration::from_millis(400);
/// How long a leader that failed or is not voting is left alone.
const RETRY: Duration = Duration::from_millis(500);
/// How many times longer a batch is gathered for a turn that is not the first in line. That turn
/// is brought up to date when it becomes the first, which is nearly always before its cut.
const LATER_GATHER: u32 = 5;
const LONGEST_GATHER: Duration = Duration::from_secs(1);
/// A turn enters the window as a block is proposed. Unless it is the first in line, a large outbox
/// waits for so long, so that it does not share the leader's link with that block.
const AFTER_THE_BLOCK: Duration = Duration::from_millis(300);
/// The most transfers in one call.
pub(crate) const BATCH: usize = 16_384;
/// The most in a turn's first call. Batches double for as long as the leader takes them whole.
const FIRST_BATCH: usize = 4096;
/// The least, for a leader that had no room for the last.
const LEAST_BATCH: usize = 64;
/// The most transfers for one turn: its own block's, and those of the blocks not yet final.
const TURN_LIMIT: usize = 3 * MAX_TRANSFERS;

/// A view of an epoch. Later ones are greater.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Round {
    /// The epoch.
    pub epoch: u64,
    /// The view, which starts again in each epoch.
    pub view: u64,
}

/// One leader's chance to propose.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Turn {
    pub round: Round,
    /// The leader's state address, or `None` if the turn is our own.
    pub leader: Option<Peer>,
}

/// What a leader says of its turn.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Standing {
    Coming,
    Over,
    /// It is not voting, so it will be skipped.
    Absent,
}

/// A leader's answer to a [`Parcel`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Receipt {
    pub standing: Standing,
    /// How many transfers from the front need not be sent again.
    pub taken: usize,
    pub demand: Demand,
    /// How long it asks us to gather the next batch.
    pub pause: Duration,
}

/// How much of a backlog a leader wants for its turn.
///
/// Its room comes free as blocks become final. To fill that again would take its link for
/// transfers that its one block cannot hold.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Demand {
    /// So many in all.
    pub share: usize,
    /// And so many more now in any case, because it is short, as when many were copies of each other.
    pub lacking: usize,
}

/// One call to make.
pub(crate) struct Parcel {
    pub turn: Turn,
    pub transfers: Vec<Transfer>,
    /// How many are in the outbox, by which the leader sets our share.
    pub backlog: usize,
    /// Whether the pending changes of the validator set go along.
    pub with_changes: bool,
}

/// What one turn's leader has had from us.
#[derive(Default)]
struct Delivery {
    /// `None` until the leader answers.
    standing: Option<Standing>,
    is_in_window: bool,
    /// The place in the outbox up to which the leader has everything.
    cursor: u64,
    delivered: usize,
    /// As in the latest receipt.
    demand: Option<Demand>,
    /// The next batch's size, once the leader has taken a whole one or left part of one.
    batch: Option<usize>,
    /// The revision of the pending changes that the leader has.
    revision: u64,
    call: Option<Call>,
    /// When the next call may begin.
    not_before: Option<Instant>,
    /// The same, while it is not the first in line.
    later_not_before: Option<Instant>,
}

/// A call that has not been answered yet.
struct Call {
    began: Instant,
    /// Where in the outbox its transfers stand.
    places: Vec<u64>,
    revision: u64,
}

#[derive(Default)]
pub(crate) struct Router {
    deliveries: HashMap<Turn, Delivery>,
}

impl Router {
    /// The calls to make now. Each must be answered through [`Router::on_receipt`].
    ///
    /// `legs` are the coming turns in order: this epoch's, and near its end also the next one's,
    /// since nobody knows in which view it will end. `revision` grows with each new set change.
    pub fn poll(
        &mut self,
        now: Instant,
        legs: &[Vec<Turn>],
        pool: &Pool,
        revision: u64,
    ) -> Vec<Parcel> {
        self.deliveries.retain(|turn, _| legs.iter().any(|leg| leg.contains(turn)));
        let mut parcels = Vec::new();
        for leg in legs {
            let mut live = 0;
            for turn in leg {
                if live == WINDOW + SCOUTED {
                    break;
                }
                if turn.leader.is_none() {
                    live += 1;
                    continue;
                }
                let delivery = self.deliveries.entry(turn.clone()).or_default();
                if live < WINDOW && !std::mem::replace(&mut delivery.is_in_window, true) {
                    let is_burst = pool.counts().outbox > FIRST_BATCH;
                    delivery.later_not_before = is_burst.then_some(now + AFTER_THE_BLOCK);
                }
                if delivery.is_free(now, live == 0) {
                    let load = (live < WINDOW).then_some((pool, revision));
                    parcels.extend(delivery.next(now, turn, load));
                }
                live += usize::from(delivery.counts(now));
            }
        }
        parcels
    }

    /// Notes how a call ended. `None` is a failure.
    pub fn on_receipt(&mut self, now: Instant, turn: &Turn, receipt: Option<Receipt>) {
        let Some(delivery) = self.deliveries.get_mut(turn) else { return };
        let Some(call) = delivery.call.take() else { return };
        let Some(Receipt { standing: Standing::Coming, taken, demand, pause }) = receipt else {
            // It may be restarting, and have lost what it took.
            *delivery = Delivery {
                standing: Some(receipt.map_or(Standing::Absent, |receipt| receipt.standing)),
                not_before: Some(now + RETRY),
                ..Delivery::default()
            };
            return;
        };
        delivery.demand = Some(demand);
        delivery.on_taken(now, &call, taken, pause);
    }
}

impl Delivery {
    /// A leader whose turn is coming took the first `taken` transfers of `call`.
    fn on_taken(&mut self, now: Instant, call: &Call, taken: usize, pause: Duration) {
        let taken = taken.min(call.places.len());
        self.standing = Some(Standing::Coming);
        self.cursor = call.places[..taken].last().copied().unwrap_or(self.cursor);
        self.delivered += taken;
        self.revision = call.revision;

        let took_whole_batch = taken == self.batch.unwrap_or(FIRST_BATCH);
        let ran_out_of_room = taken < call.places.len();
        if took_whole_batch || ran_out_of_room {
            self.batch = Some((2 * taken).clamp(LEAST_BATCH, BATCH));
        }
        self.not_before = if took_whole_batch {
            None
        } else if ran_out_of_room {
            Some(now + RETRY)
        } else {
            Some(call.began + pause.min(RETRY))
        };
        // Only a large batch spares a later turn its wait. A smaller one means that the leader
        // was short of room, and until it is the first in line there is no hurry to fill it again.
        let gather = LONGEST_GATHER.min(LATER_GATHER * pause);
        self.later_not_before = (1..FIRST_BATCH).contains(&taken).then(|| call.began + gather);
    }

    /// Whether a call may begin.
    fn is_free(&self, now: Instant, is_first: bool) -> bool {
        self.call.is_none()
            && self.standing != Some(Standing::Over)
            && self.not_before.is_none_or(|at| at <= now)
            && (is_first || self.later_not_before.is_none_or(|at| at <= now))
    }

    /// Whether the leader takes up a place in the window.
    fn counts(&self, now: Instant) -> bool {
        matches!(self.standing, None | Some(Standing::Coming))
            && self.call.as_ref().is_none_or(|call| now < call.began + PATIENCE)
    }

    /// How many more the leader may be sent, if so many are in the outbox.
    fn allowance(&self, backlog: usize) -> usize {
        let most = TURN_LIMIT.saturating_sub(self.delivered);
        let binding = self.demand.filter(|demand| backlog > demand.share);
        binding.map_or(most, |it| it.share.saturating_sub(self.delivered).max(it.lacking).min(most))
    }

    /// Begins a call if there is anything to tell or to learn. `load` is the pool and the revision
    /// of the changes; without it the leader is only greeted.
    fn next(&mut self, now: Instant, turn: &Turn, load: Option<(&Pool, u64)>) -> Option<Parcel> {
        let (mut places, mut transfers, mut revision) = (Vec::new(), Vec::new(), self.revision);
        if let Some((pool, newest)) = load
            && self.standing != Some(Standing::Absent)
        {
            let room = self.batch.unwrap_or(FIRST_BATCH).min(self.allowance(pool.counts().outbox));
            let waiting = pool.outbox_after(self.cursor).take(room);
            (places, transfers) = waiting.map(|(place, transfer)| (place, *transfer)).unzip();
            revision = newest;
        }
        let with_changes = revision != self.revision;
        if transfers.is_empty() && !with_changes && self.standing == Some(Standing::Coming) {
            return None;
        }
        self.call = Some(Call { began: now, places, revision });
        let backlog = load.map_or(0, |(pool, _)| pool.counts().outbox);
        Some(Parcel { turn: turn.clone(), transfers, backlog, with_changes })
    }
}

/// How long a leader asks its senders to gather a batch, when `origins` of them are sending.
///
/// A message costs a small machine more than its bytes do, so this keeps a leader under about
/// 800 calls a second however the clients spread over the nodes.
pub(crate) fn pause_for(origins: usize) -> Duration {
    Duration::from_micros(1250 * origins as u64).clamp(Duration::from_millis(40), RETRY)
}
