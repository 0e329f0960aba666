//! Renews a node's own checkpoint, and holds the node to the chain's trusting period.
//!
//! Whenever the node is current, a quorum of its newest set has just spoken, so that set is in office.
//! The period runs from that. It does not run from the newest block's timestamp, which one leader
//! chooses, and which ages on a halted chain. A running node does not count on the wall clock, so
//! setting that cannot stop it. It does count the time for which its machine is suspended.

use std::{path::PathBuf, time::Duration};

use kestrel_ledger::{Checkpoint, Expired, Genesis, MAX_AHEAD_MS, Trust, unix_ms};
use kestrel_work::clock::{now, sleep_until};
use tokio::time::{Instant, timeout};

use super::{own_checkpoint, save_own_checkpoint};
use crate::shared::Shared;

/// The checkpoint is renewed ten times a period, and at least this often.
const RENEW_EVERY: Duration = Duration::from_mins(1);

/// Returns once the node has not been current for too long, which at first is `time_left`. On a chain
/// with no trusting period that is `None`, and this never returns.
pub(crate) async fn keep(
    shared: &Shared,
    dirs: Vec<PathBuf>,
    saved: Option<Checkpoint>,
    time_left: Option<Duration>,
) -> Expired {
    let newest = saved.unwrap_or_else(|| Trust::new(&shared.genesis).checkpoint());
    let mut own = Own { dirs, newest };
    let (Some(trusting), Some(time_left)) = (shared.genesis.trusting(), time_left) else {
        loop {
            // By time too, in case a write has failed. The first set needs no file.
            let _ = timeout(RENEW_EVERY, own.is_outdated(shared)).await;
            if signers(shared).set.serial() > 0 {
                own.save(shared, 0).await;
            }
        }
    };
    let (period, clock) = (trusting.period(), Clock::start(unix_ms(), own.newest.in_office_ms));
    let mut deadline = now() + time_left;
    *shared.trusted_until.lock() = Some(deadline);
    loop {
        let current = async {
            loop {
                tokio::select! {
                    biased;
                    () = shared.caught_up() => break,
                    () = own.is_outdated(shared) => own.save(shared, 0).await,
                }
            }
        };
        tokio::select! {
            biased;
            () = current => {}
            () = sleep_until(deadline) => {
                return Expired { age: period + (now() - deadline), is_ahead: false, period };
            }
        }
        deadline = now() + period;
        *shared.trusted_until.lock() = Some(deadline);
        let tip_ms = shared.tip.borrow().as_ref().map_or(0, |tip| tip.block.header().timestamp);
        own.save(shared, clock.date(unix_ms(), tip_ms)).await;
        tokio::select! {
            () = own.is_outdated(shared) => {}
            () = sleep_until(deadline - period + RENEW_EVERY.min(period / 10)) => {}
        }
    }
}

/// The checkpoint that is saved. Neither its set nor its date ever goes back.
struct Own {
    dirs: Vec<PathBuf>,
    newest: Checkpoint,
}

impl Own {
    /// Waits until a later set has signed the tip.
    async fn is_outdated(&self, shared: &Shared) {
        let mut tip = shared.tip.subscribe();
        while signers(shared).set.serial() <= self.newest.set.serial() {
            let _ = tip.changed().await;
        }
    }

    /// Saves the set that signed the tip, which was in office at `in_office_ms` or later.
    async fn save(&mut self, shared: &Shared, in_office_ms: u64) {
        let seen = [self.newest.clone(), Checkpoint { in_office_ms, ..signers(shared) }];
        let (dirs, genesis) = (self.dirs.clone(), shared.genesis.clone());
        self.newest = kestrel_work::blocking(move || merge_into(&dirs, &genesis, seen)).await;
    }
}

/// The set of the tip. One that has yet to sign would be no start: it leaves the tip unverifiable.
fn signers(shared: &Shared) -> Checkpoint {
    let (genesis, tip) = (&shared.genesis, shared.tip.borrow());
    let set = tip.as_ref().map_or(genesis.validators(), |tip| &tip.set).clone();
    Checkpoint { chain_id: *genesis.chain_id(), set, in_office_ms: 0 }
}

/// The files are read again, since `kestrel join` may have renewed them.
fn merge_into(dirs: &[PathBuf], genesis: &Genesis, [kept, seen]: [Checkpoint; 2]) -> Checkpoint {
    let newest =
        own_checkpoint(dirs, genesis).into_iter().fold(kept.or_newer(seen), Checkpoint::or_newer);
    for dir in dirs {
        if let Err(error) = save_own_checkpoint(dir, &newest) {
            tracing::warn!(%error, "cannot renew this node's own checkpoint in {}", dir.display());
        }
    }
    newest
}

/// The wall clock, within what the blocks and the time since the start allow. A date that is too
/// late would stand until the true time has passed it, and so lift the trusting period.
struct Clock {
    started: Instant,
    started_ms: u64,
}

impl Clock {
    fn start(now_ms: u64, saved_ms: u64) -> Self {
        Self { started: Instant::now(), started_ms: now_ms.max(saved_ms) }
    }

    fn date(&self, now_ms: u64, tip_ms: u64) -> u64 {
        let counted = self.started_ms.saturating_add(self.started.elapsed().as_millis() as u64);
        now_ms.clamp(tip_ms.saturating_sub(MAX_AHEAD_MS), counted.max(tip_ms))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_wrong_clock_dates_a_checkpoint_only_as_far_as_something_else_agrees() {
        const DAY: u64 = 86_400_000;
        let (right, slow) = (Clock::start(500 * DAY, 499 * DAY), Clock::start(DAY, 499 * DAY));
        tokio::time::advance(Duration::from_millis(20 * DAY)).await;
        let (now, halted) = (520 * DAY, 490 * DAY);
        for tip in [now, halted, 0] {
            assert_eq!(right.date(now, tip), now);
            assert_eq!(right.date(now + 400 * DAY, tip), now, "it jumped ahead");
        }
        assert_eq!(slow.date(21 * DAY, now), now - MAX_AHEAD_MS);
        assert_eq!(slow.date(now, now), now, "it was put right");
        assert_eq!(slow.date(now, halted), now - DAY);
    }
}
