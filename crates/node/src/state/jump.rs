//! Whether a node that would like to jump over a gap may do so.
//!
//! The store keeps an anchor, and `rewind` goes back to it if nobody can supply the newer state. So
//! nothing here decides whether the state survives. It only makes that slow way back rare, also
//! beside f validators that lie.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use kestrel_ledger::Block;
use kestrel_sync::{Priority, Unavailable};
use kestrel_trie::Key;
use tokio::time::{Instant, timeout};

use super::State;
use super::catch_up::Situation;
use super::download::Download;
use super::params::{ASK_AGAIN, MAX_LAG, NEARLY_WHOLE, PATIENCE, Waits};
use crate::census::Health;

/// How the replay of a gap is going.
pub(super) struct Replay {
    /// Tries from this head that failed although peers were in reach.
    pub failures: u32,
    /// When the first of them failed.
    failing_since: Option<Instant>,
    /// The same, put off by the time that the download has earned.
    starved_since: Option<Instant>,
    pub download: Download,
    /// When a jump was last refused, unless a try has failed since.
    refused: Option<Instant>,
    /// The store went back to its anchor at this start, and has not reached the tip since.
    pub is_rewound: bool,
}

impl Replay {
    pub fn new(is_rewound: bool) -> Self {
        let (failing_since, starved_since, download) = Default::default();
        Self { failures: 0, failing_since, starved_since, download, refused: None, is_rewound }
    }

    pub fn moved(&mut self) {
        *self = Self { refused: self.refused, ..Self::new(self.is_rewound) };
    }

    /// The download has `missing` blocks to go.
    pub fn still_lacks(&mut self, missing: u64) {
        let earned = self.download.earned(missing);
        self.starved_since = self.starved_since.map(|since| Instant::now().min(since + earned));
    }

    pub fn failed(&mut self, counts: bool) {
        self.refused = None;
        if counts {
            self.failures += 1;
            self.failing_since.get_or_insert_with(Instant::now);
            self.starved_since.get_or_insert_with(Instant::now);
        }
    }

    fn stalled(&self) -> Duration {
        self.failing_since.map_or(Duration::ZERO, |since| since.elapsed())
    }

    fn starved(&self) -> Duration {
        self.starved_since.map_or(Duration::ZERO, |since| since.elapsed())
    }
}

/// What a node must hear before it jumps. All but the first two also need a peer that serves the tip.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Needs {
    Nothing,
    /// f + 1 other validators are complete and further on.
    Holders,
    /// f + 1 other validators are further on, so that a liar alone cannot start it.
    Leaders,
    /// The same, and they are complete.
    ServingHolders,
    /// As for `Leaders`, and one of them is complete.
    LeadersAndOneHolder,
    /// One other validator is complete and further on.
    OneHolder,
    /// No more than that peer.
    Server,
}

#[derive(Clone, Copy)]
struct Case {
    is_validator: bool,
    is_rewound: bool,
    complete: bool,
    held: f64,
    /// How long the head has failed to move.
    stalled: Duration,
    /// The part of that time which no blocks that came have made up for.
    starved: Duration,
    /// Some peer may still be sending blocks.
    is_downloading: bool,
    /// The next block is so old that peers may have dropped it.
    is_beyond_history: bool,
}

impl Case {
    /// `None` if the replay must go on whatever peers say.
    fn needs(self, waits: Waits) -> Option<Needs> {
        let is_nearly_whole = self.held >= NEARLY_WHOLE;
        // A peer that has long been sending blocks is more likely to be restarting than to have dropped
        // the rest. Waiting for it adds at most half to the time that the download has taken anyway.
        let outage = waits.brief_failure().max(self.stalled.saturating_sub(self.starved) / 2);
        Some(match self {
            // The last jump came to nothing. Those who have the cells that this node lacks may still
            // be waiting to go back to their own anchors.
            Self { is_rewound: true, stalled, .. } => match stalled {
                _ if stalled >= waits.replay_after_rewind() => Needs::Server,
                _ if stalled < waits.replay() => return None,
                _ if is_nearly_whole => Needs::ServingHolders,
                _ => Needs::OneHolder,
            },
            Self { is_validator: false, .. } => Needs::Nothing,
            Self { starved, .. } if !is_nearly_whole || starved >= waits.replay() => Needs::Server,
            // While a replay works, it leaves the others a whole state to fetch from.
            Self { complete: true, stalled, .. } if stalled < waits.brief_failure() => {
                Needs::Holders
            }
            // The last whole state is not given up for blocks that are only late, or on their way.
            Self { complete: true, is_beyond_history, is_downloading, starved, .. }
                if !is_beyond_history || is_downloading || starved < outage =>
            {
                Needs::LeadersAndOneHolder
            }
            _ => Needs::Leaders,
        })
    }
}

/// The lowest height at which another validator is a reason to jump from `head` to `tip`. Those that
/// are stuck at the same height would else all jump on each other's word.
fn further_on(head: u64, tip: u64) -> u64 {
    tip.saturating_sub(MAX_LAG).max(head + 1)
}

impl State {
    pub(super) async fn may_jump(
        &self,
        situation: &Situation,
        tip: &Block,
        replay: &mut Replay,
    ) -> bool {
        if self.store.stats().head_bytes == 0 && !self.store.is_opening() {
            return true;
        }
        // Asking takes seconds if a validator is silent, which a replay that works must not pay for.
        if replay.refused.is_some_and(|at| at.elapsed() < ASK_AGAIN) {
            return false;
        }
        let set = self.chain.validators();
        let case = Case {
            is_validator: set.index_of(&self.census.own).is_some(),
            is_rewound: replay.is_rewound,
            complete: situation.complete,
            held: situation.held,
            stalled: replay.stalled(),
            starved: replay.starved(),
            is_downloading: replay.download.is_running(),
            is_beyond_history: self.chain.is_beyond_history(situation.head + 1),
        };
        let recent = further_on(situation.head, tip.height());
        let say = async |count: usize, complete: bool| {
            let holds = |it: Health| it.height >= recent && (it.complete || !complete);
            timeout(PATIENCE, self.census.finds(&set, count, holds)).await == Ok(true)
        };
        let honest_one = set.faults() + 1;
        // Reports can be forged, so they only put it off.
        let awaits_undo =
            self.awaits_undo.load(Relaxed) && case.stalled < self.waits.promised_repair();
        let mut may = match case.needs(self.waits) {
            None => false,
            Some(Needs::Nothing) => true,
            Some(Needs::Holders) => say(honest_one, true).await,
            Some(Needs::Leaders) => say(honest_one, false).await && self.is_served(tip).await,
            Some(Needs::ServingHolders) => say(honest_one, true).await && self.is_served(tip).await,
            Some(Needs::LeadersAndOneHolder) => {
                say(1, true).await && say(honest_one, false).await && self.is_served(tip).await
            }
            Some(Needs::OneHolder) => say(1, true).await && self.is_served(tip).await,
            Some(Needs::Server) if awaits_undo => false,
            Some(Needs::Server) => self.is_served(tip).await,
        };
        if may && !case.complete && self.must_undo_to_jump(situation.head).await {
            may = false;
            if case.stalled >= self.waits.replay() {
                self.undo_to_jump.notify_one();
            }
        }
        replay.refused = (!may).then(Instant::now);
        may
    }

    /// Whether a jump from an incomplete state at this `height` would leave behind what this validator
    /// had fetched before a rewind, which may be the only copy.
    pub(super) async fn must_undo_to_jump(&self, height: u64) -> bool {
        self.given_up_above(height).is_some()
            && self.store.anchor().is_none()
            && self.chain.validators().index_of(&self.census.own).is_some()
            && !self.has_holders().await
    }

    /// Whether f + 1 other validators say that they hold all of the newest state.
    pub(super) async fn has_holders(&self) -> bool {
        let (set, recent) = (self.chain.validators(), self.tip_height().saturating_sub(MAX_LAG));
        let holds = |it: Health| it.complete && it.height >= recent;
        timeout(2 * PATIENCE, self.census.finds(&set, set.faults() + 1, holds)).await == Ok(true)
    }

    /// Whether a peer shows the node below the root of `tip`. Nobody can if every node that executed
    /// that block has lost its state, and it must then be executed again from an older one.
    pub(super) async fn is_served(&self, tip: &Block) -> bool {
        let version = self.store.bare(tip.height(), tip.header().state_root);
        let key = tip.transfers().first().map_or(Key(rand::random()), |it| it.from.key());
        let deadline = Instant::now() + PATIENCE;
        match self.syncer.load(&version, &[key], Priority::Witness, deadline).await {
            Ok(_) => true,
            Err(Unavailable::Late { partial, .. }) => !partial.root().is_stub(),
            Err(_) => false,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const WAITS: Waits = Waits(Duration::from_secs(300));

    fn validator(held: f64, stalled_s: u64) -> Case {
        let (complete, stalled) = (held == 1.0, Duration::from_secs(stalled_s));
        Case {
            is_validator: true,
            is_rewound: false,
            complete,
            held,
            stalled,
            starved: stalled,
            is_downloading: false,
            is_beyond_history: false,
        }
    }

    /// After how many seconds a complete validator jumps though no other is complete, if `gap` blocks
    /// beyond its history come at `pace(second)` a second. `None` if it gets them all first.
    async fn gives_up(gap: u64, pace: impl Fn(u64) -> Option<u64>) -> Option<u64> {
        let (mut replay, mut missing) = (Replay::new(false), gap);
        for second in 0.. {
            missing = missing.checked_sub(pace(second).unwrap_or(0))?;
            replay.still_lacks(missing);
            replay.failed(true);
            let case = Case {
                stalled: replay.stalled(),
                starved: replay.starved(),
                is_downloading: pace(second).is_some(),
                is_beyond_history: true,
                ..validator(1.0, 0)
            };
            if matches!(case.needs(WAITS), Some(Needs::Leaders | Needs::Server)) {
                return Some(second);
            }
            tokio::time::advance(Duration::from_secs(1)).await;
        }
        unreachable!()
    }

    #[tokio::test(start_paused = true)]
    async fn the_last_whole_state_is_not_given_up_while_its_blocks_are_coming() {
        assert_eq!(gives_up(10_000, |_| Some(10)).await, None);
        let in_bursts = |second| Some(if second % 9 == 8 { 24 } else { 0 });
        assert_eq!(gives_up(10_000, in_bursts).await, None);
        let with_a_failure = |second| (second != 100).then_some(10);
        assert_eq!(gives_up(10_000, with_a_failure).await, None);
    }

    #[tokio::test(start_paused = true)]
    async fn the_last_whole_state_is_kept_while_the_node_with_its_blocks_restarts() {
        let restarts = |second| (!(100..110).contains(&second)).then_some(10);
        assert_eq!(gives_up(10_000, restarts).await, None, "the last whole state was given up");
    }

    #[tokio::test(start_paused = true)]
    async fn a_node_that_does_not_return_is_awaited_for_half_the_download_and_a_minute_at_most() {
        for (last, jump) in [(20, 30), (100, 150), (500, 560)] {
            assert_eq!(gives_up(10_000, |second| (second <= last).then_some(10)).await, Some(jump));
        }
    }

    /// Peers that all fail look the same whether they have dropped the blocks or will be back.
    #[tokio::test(start_paused = true)]
    #[should_panic(expected = "the last whole state was given up")]
    async fn the_last_whole_state_is_kept_if_that_node_restarts_as_the_download_begins() {
        let restarts = |second| (!(2..12).contains(&second)).then_some(10);
        assert_eq!(gives_up(10_000, restarts).await, None, "the last whole state was given up");
    }

    #[tokio::test(start_paused = true)]
    async fn blocks_that_drip_or_stop_do_not_keep_a_validator_from_jumping() {
        assert_eq!(gives_up(10_000, |_| None).await, Some(3));
        assert_eq!(gives_up(10_000, |second| (second <= 5).then_some(1000)).await, Some(8));
        assert_eq!(gives_up(10_000, |_| Some(0)).await, Some(60));
        let drips = |second| Some(u64::from(second % 2 == 0));
        assert_eq!(gives_up(10_000, drips).await, Some(119));
        let falls_silent = |second| Some(if second == 1 { 9000 } else { 0 });
        assert_eq!(gives_up(10_000, falls_silent).await, Some(61));
    }

    #[test]
    fn validators_at_one_height_are_no_reason_for_each_other_to_jump() {
        assert_eq!([11, 12, 13, 20].map(|tip| further_on(10, tip)), [11, 11, 11, 18]);
    }

    #[test]
    fn a_validator_that_lacks_a_few_cells_does_not_wait_for_others_to_be_complete() {
        assert_eq!(validator(0.999, 0).needs(WAITS), Some(Needs::Leaders));
    }

    #[test]
    fn a_complete_validator_asks_for_less_the_longer_its_replay_fails() {
        let needs = [2, 3, 59, 60].map(|seconds| validator(1.0, seconds).needs(WAITS).unwrap());
        let between = Needs::LeadersAndOneHolder;
        assert_eq!(needs, [Needs::Holders, between, between, Needs::Server]);
        let long_away = Case { is_beyond_history: true, ..validator(1.0, 3) };
        assert_eq!(long_away.needs(WAITS), Some(Needs::Leaders));
    }

    #[test]
    fn after_a_rewind_no_liar_makes_a_node_jump_before_the_others_have_gone_back_too() {
        for is_validator in [true, false] {
            let needs = |seconds| {
                Case { is_rewound: true, is_validator, ..validator(0.999, seconds) }.needs(WAITS)
            };
            assert_eq!(needs(59), None);
            assert_eq!(needs(599), Some(Needs::ServingHolders));
            assert_eq!(needs(600), Some(Needs::Server));
        }
    }
}
