//! Has the syncer pool what all disks have left of the holes, once no peer supplies them.
//!
//! That needs to know which of two values of an account is the more recent. An account says so
//! itself: its nonce never falls, and its balance falls only as its nonce rises.

use std::convert::Infallible;
use std::future::pending;
use std::pin::pin;
use std::time::Duration;

use kestrel_ledger::Account;
use kestrel_trie::Value;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};
use tracing::{info, warn};

use super::State;
use super::mend::has_remains;
use super::params::{CHECK_REPAIR, LEAST_PROGRESS, Waits};

fn recency(value: &Value) -> u128 {
    Account::from_value(value).map_or(0, |it| u128::from(it.nonce) << 64 | u128::from(it.balance))
}

/// What the timing of attempts needs of a node.
trait Salvager {
    /// The share of the state that is missing, if anything may lie below the holes.
    fn lacks(&self) -> Option<f64>;
    /// Makes one attempt after a standstill of this `time`, unless enough peers say that they are complete.
    async fn attempt(&self, time: Duration);
}

impl Salvager for State {
    fn lacks(&self) -> Option<f64> {
        let lacks = 1.0 - self.store.progress();
        has_remains(&self.store).then_some(lacks)
    }

    async fn attempt(&self, time: Duration) {
        // Reports can be forged, so they only put it off.
        if time >= self.waits.repair() || !self.has_holders().await {
            self.salvage(time).await;
        }
    }
}

/// The time that the fill has to itself after a jump.
///
/// A jump makes the whole state one hole, and usually gives the fill a root that peers can serve. An
/// attempt would then fetch the same accounts as the fill.
struct HeadStart {
    /// The share that was missing when the fill last gained, counting only from the jump.
    missing: f64,
    stalled: Duration,
    lasted: Duration,
}

impl HeadStart {
    const NEW: Self = Self { missing: 1.0, stalled: Duration::ZERO, lasted: Duration::ZERO };

    /// Takes one look. It has a limit, since a liar can reveal what the jump hid bit by bit.
    fn is_over(&mut self, lacks: f64, waits: Waits) -> bool {
        self.lasted += CHECK_REPAIR;
        self.stalled += CHECK_REPAIR;
        if lacks <= self.missing * (1.0 - LEAST_PROGRESS) {
            (self.missing, self.stalled) = (lacks, Duration::ZERO);
        }
        self.stalled >= waits.mend() || self.lasted >= waits.salvage_again()
    }
}

/// Tries whenever the fill stands still. An attempt may take as long as the fill has stood still
/// before it, so a short stall costs the peers little, and no hole is too large in the end.
///
/// A jump ends the attempt, and gives the fill a head start. It does not shorten the standstill, and
/// further jumps neither raise the head start's limit nor end the next attempt. So a node that jumps
/// often still finishes.
async fn keep_trying(
    node: &impl Salvager,
    waits: Waits,
    mut jumps: watch::Receiver<()>,
) -> Infallible {
    let (mut missing, mut stalled, mut due) = (1.0, Duration::ZERO, waits.mend());
    // It is kept until the fill has gained on what it had before, or an attempt has had its time.
    let mut head_start = None;
    loop {
        sleep(CHECK_REPAIR).await;
        let has_jumped = jumps.borrow_and_update().has_changed();
        let lacks = node.lacks();
        let Some(lacks) = lacks.filter(|lacks| *lacks > missing * (1.0 - LEAST_PROGRESS)) else {
            missing = lacks.unwrap_or(1.0);
            (stalled, due, head_start) = (Duration::ZERO, waits.mend(), None);
            continue;
        };
        stalled += CHECK_REPAIR;
        if has_jumped {
            let head_start = head_start.get_or_insert(HeadStart::NEW);
            *head_start = HeadStart { lasted: head_start.lasted, ..HeadStart::NEW };
        }
        if head_start.as_mut().is_some_and(|it| !it.is_over(lacks, waits)) || stalled < due {
            continue;
        }
        let began = Instant::now();
        head_start = tokio::select! {
            biased;
            Ok(()) = jumps.changed(), if head_start.is_none() => Some(HeadStart::NEW),
            () = node.attempt(stalled) => None,
        };
        stalled += began.elapsed();
        if head_start.is_none() {
            due = stalled + stalled.min(waits.salvage_again()).max(began.elapsed());
        }
    }
}

impl State {
    /// Runs for good. Without the `fill`, no hole is expected to close.
    pub async fn salvage_holes(&self, fill: bool) -> Infallible {
        if fill {
            keep_trying(self, self.waits, self.jumps.subscribe()).await
        } else {
            pending().await
        }
    }

    /// One attempt, which is given its `time` again for as long as it makes progress.
    pub(super) async fn salvage(&self, time: Duration) {
        let mut attempt = pin!(self.syncer.salvage(recency));
        loop {
            let missing = 1.0 - self.store.progress();
            match timeout(time, &mut attempt).await {
                Ok(Ok(holes @ 1..)) => info!(holes, "pooled accounts that no node could confirm"),
                Ok(Err(error)) => warn!(%error, "cannot pool accounts with peers"),
                Err(_) if 1.0 - self.store.progress() < missing * (1.0 - LEAST_PROGRESS) => {
                    continue;
                }
                Ok(Ok(0)) | Err(_) => {}
            }
            return;
        }
    }
}

#[cfg(test)]
mod tests {
    use std::cell::{Cell, RefCell};

    use kestrel_ledger::ChainId;
    use kestrel_ledger::testing::account_key;

    use super::*;

    const WAITS: Waits = Waits(Duration::from_secs(300));

    /// A node with one large hole, at which each attempt takes all of its time.
    struct Node {
        started: Instant,
        lacks: Cell<f64>,
        jumps: watch::Sender<()>,
        /// The second at which each attempt began, and the last at which it was running.
        attempts: RefCell<Vec<(f64, f64)>>,
    }

    impl Salvager for Node {
        fn lacks(&self) -> Option<f64> {
            Some(self.lacks.get()).filter(|lacks| *lacks > 0.0)
        }

        async fn attempt(&self, time: Duration) {
            let (now, end) = (|| self.started.elapsed().as_secs_f64(), Instant::now() + time);
            self.attempts.borrow_mut().push((now(), now()));
            while Instant::now() < end {
                sleep(Duration::from_millis(50)).await;
                self.attempts.borrow_mut().last_mut().unwrap().1 = now();
            }
        }
    }

    impl Node {
        async fn jump_after(&self, seconds: f64) {
            sleep(Duration::from_secs_f64(seconds)).await;
            self.lacks.set(1.0);
            self.jumps.send_replace(());
        }

        /// The fill gains a tenth of what is missing in each of so many seconds.
        async fn gain(&self, seconds: u32) {
            for _ in 0..seconds {
                sleep(Duration::from_secs(1)).await;
                self.lacks.set(self.lacks.get() * 0.9);
            }
        }
    }

    /// The attempts during the `story` of a node that at first `lacks` so much.
    async fn attempts(lacks: f64, story: impl AsyncFnOnce(&Node)) -> Vec<(f64, f64)> {
        let (jumps, attempts) = Default::default();
        let node = Node { started: Instant::now(), lacks: lacks.into(), jumps, attempts };
        tokio::select! {
            biased;
            () = story(&node) => node.attempts.take(),
            never = keep_trying(&node, WAITS, node.jumps.subscribe()) => match never {},
        }
    }

    #[tokio::test(start_paused = true)]
    async fn no_attempt_runs_beside_a_fill_that_a_jump_has_set_going() {
        for lacks in [0.69, 0.01] {
            for jump in (0..400).map(|second| f64::from(second) + 0.75) {
                let story = async |node: &Node| {
                    node.jump_after(jump).await;
                    node.gain(100).await;
                };
                let attempts = attempts(lacks, story).await;
                assert!(attempts.iter().all(|it| it.1 <= jump), "jump at {jump}: {attempts:?}");
            }
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_jump_that_does_not_help_the_fill_puts_the_attempt_off_by_five_seconds() {
        let story = async |node: &Node| {
            node.jump_after(7.0).await;
            sleep(Duration::from_secs(20)).await;
        };
        assert_eq!(attempts(0.69, story).await, [(5.5, 6.95), (12.0, 23.5)]);
    }

    #[tokio::test(start_paused = true)]
    async fn attempts_grow_however_often_the_node_jumps_and_a_liar_reveals_what_that_hid() {
        for period in [1, 3, 7, 20, 61, 100, 130] {
            for reveals in [0, period / 2, period] {
                let story = async |node: &Node| {
                    sleep(Duration::from_secs(1)).await;
                    for _ in 0..3600 / period {
                        node.jump_after((period - reveals).into()).await;
                        node.gain(reveals).await;
                    }
                };
                let attempts = attempts(1e-9, story).await;
                let first_of = |time| attempts.iter().find(|it| it.1 - it.0 >= time);
                for (time, by) in [(5.0, 66.0), (500.0, 2500.0)] {
                    let is_in_time = first_of(time).is_some_and(|it| it.0 <= by);
                    assert!(is_in_time, "every {period} s, {reveals} gains: {attempts:?}");
                }
            }
        }
    }

    #[test]
    fn every_change_makes_an_account_more_recent() {
        let all = account_key(0).transfer(&ChainId([0; 32]), account_key(1).address(), u64::MAX, 0);
        let new = Account::default().credit(1).unwrap();
        let rich = new.credit(u64::MAX - 1).unwrap();
        let poor = rich.debit(&all, Some(u64::MAX)).unwrap();
        let ages = [new, rich, poor, poor.credit(1).unwrap()].map(|it| recency(&it.to_value()));
        assert!(ages.is_sorted_by(|earlier, later| earlier < later), "{ages:?}");
    }
}
