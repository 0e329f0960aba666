//! Rolls whenever the fill stands still, and reports what no disk had.

use std::convert::Infallible;
use std::ops::Range;
use std::time::Duration;

use kestrel_sync::Priority;
use tokio::time::{Instant, sleep};
use tracing::{info, warn};

use crate::params::{
    CALL_TIME, LEAST_GAIN_BYTES, LEAST_PACE, LONGEST_REST, LOOK_FOR_NEWER, LOOKUP_TIME,
    REPORT_A_TRICKLE_AFTER, REPORT_AFTER, RESTS_A_ROLL, STANDSTILL, SURVEY_TIME, TICK, TRICKLE,
};
use crate::report::Missing;
use crate::roll::{Stop, roll};
use crate::shared::Shared;

/// How the share that the store holds has moved. It is told the time.
struct Pace {
    /// The share now, and since when.
    last: (f64, Instant),
    /// The share when it last kept up with [`LEAST_PACE`], and when that was.
    mark: (f64, Instant),
    last_roll: Range<Instant>,
    /// Whether that ran to its end and stored nothing.
    was_in_vain: bool,
}

impl Pace {
    fn new(now: Instant, held: f64) -> Self {
        Self { last: (held, now), mark: (held, now), last_roll: now..now, was_in_vain: false }
    }

    /// The share `held` takes so many `bytes`.
    fn note(&mut self, now: Instant, held: f64, bytes: u64) {
        if held != self.last.0 {
            self.last = (held, now);
        }
        let gain = held - self.mark.0;
        let is_few_keys = gain > 0.0 && gain / held * (bytes as f64) < LEAST_GAIN_BYTES;
        if gain.abs() > LEAST_PACE * TRICKLE.as_secs_f64() && !is_few_keys {
            self.mark = (held, now);
        }
    }

    fn still_for(&self, now: Instant) -> Duration {
        now - self.last.1
    }

    fn has_rested(&self, now: Instant) -> bool {
        let took = self.last_roll.end - self.last_roll.start;
        let is_needed = !self.was_in_vain || self.still_for(now) >= STANDSTILL;
        let rest = if is_needed { took.min(LONGEST_REST) } else { took * RESTS_A_ROLL };
        now - self.last_roll.end >= rest.max(STANDSTILL)
    }

    fn stands_still(&self, now: Instant) -> bool {
        self.still_for(now) >= STANDSTILL || now - self.mark.1 >= TRICKLE
    }
}

pub(crate) async fn roll_at_standstills(shared: &Shared) -> Infallible {
    let Shared { store, config, .. } = shared;
    let mut pace = Pace::new(Instant::now(), 0.0);
    let (mut missing, mut fill_may_get_it) = (Vec::new(), false);
    // The tips of the last two seconds. A peer that is on duty has executed the first of them.
    let mut tips = [0; 8];
    loop {
        sleep(TICK).await;
        tips[0] = shared.blocks.synced_height();
        tips.rotate_left(1);
        let now = Instant::now();
        // A fill that waits for room or for duty says nothing about what peers have.
        let is_filling = config.fill && !shared.syncer.is_fill_waiting();
        if !is_filling || store.is_opening() || store.is_complete() || store.head().is_none() {
            pace = Pace::new(now, store.progress());
            *shared.look_for_newer.lock() = LOOK_FOR_NEWER;
            *shared.survey_time.lock() = SURVEY_TIME;
            missing.clear();
        }
        pace.note(now, store.progress(), store.stats().head_bytes);
        let is_starved = now - pace.mark.1 >= REPORT_A_TRICKLE_AFTER;
        let is_stuck = is_starved || !fill_may_get_it && pace.still_for(now) >= REPORT_AFTER;
        report(shared, if is_stuck { &missing } else { &[] });
        if pace.stands_still(now) && pace.has_rested(now) {
            if is_stuck && !missing.is_empty() {
                // The only copy may be on a slow disk, or beyond the working set.
                let mut patience = shared.survey_time.lock();
                *patience = CALL_TIME.min(*patience * 2);
            }
            fill_may_get_it = true;
            let rolled = || shared.report.lock().rolled_accounts;
            let before = rolled();
            let lacked = try_to_roll(shared, tips[0]).await;
            pace.was_in_vain = lacked.is_some() && rolled() == before;
            if let Some(lacked) = lacked {
                fill_may_get_it = is_held_by_a_peer(shared, &lacked).await;
                missing = lacked;
            }
            pace.last_roll = now..Instant::now();
        }
    }
}

/// `None` if it ended early.
async fn try_to_roll(shared: &Shared, tip: u64) -> Option<Vec<Missing>> {
    let set_rolling = |is_rolling| {
        let mut report = shared.report.lock();
        report.is_rolling = is_rolling;
        report.rolled_accounts
    };
    let (began, before) = (Instant::now(), set_rolling(true));
    let outcome = roll(shared, tip).await;
    let accounts = set_rolling(false) - before;
    if accounts > 0 {
        info!(accounts, took = ?began.elapsed(), "rolled pieces forward");
    }
    if let Err(Stop::Store(error)) = &outcome {
        warn!(%error, "cannot keep rolled state");
    }
    outcome.ok()
}

/// A peer gives no piece of what it holds. So if the fill is only held up, those keys seem to be lost.
async fn is_held_by_a_peer(shared: &Shared, missing: &[Missing]) -> bool {
    let (Some(Missing::Keys(keys)), Some(head)) = (missing.first(), shared.store.head()) else {
        return false;
    };
    let deadline = Instant::now() + LOOKUP_TIME;
    let Ok(path) = shared.syncer.load(&head, &[keys.first_key()], Priority::Query, deadline).await
    else {
        return false;
    };
    // Or the same path, which may be from memory, would answer every time.
    shared.on_store(|store| store.import(&[path])).await.is_ok()
}

fn report(shared: &Shared, missing: &[Missing]) {
    let mut report = shared.report.lock();
    missing.iter().filter(|it| !report.missing.contains(it)).for_each(Missing::warn);
    missing.clone_into(&mut report.missing);
}

#[cfg(test)]
mod tests {
    use super::*;

    /// After how many seconds a fill that gains so much each second stands still.
    fn stands_still_after(gain: f64) -> Option<u32> {
        let start = Instant::now();
        let mut pace = Pace::new(start, 0.0);
        (1..100).find(|second| {
            let now = start + Duration::from_secs(1) * *second;
            pace.note(now, gain * f64::from(*second), 1 << 30);
            pace.stands_still(now)
        })
    }

    #[test]
    fn a_fill_stands_still_if_it_gains_nothing_or_is_only_dripped_to() {
        assert_eq!([0.0, 1e-6, 1.0 / 1200.0].map(stands_still_after), [Some(3), Some(15), None]);
    }
}
