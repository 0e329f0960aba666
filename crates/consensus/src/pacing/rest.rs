//! Slows the views down while none of them becomes final.
//!
//! The engine keeps every view since the last final one, on disk and in memory, and a validator that
//! returns must fetch a certificate for each. A quorum that can time views out but cannot finalize
//! would add views for ever. So in a long halt every eighth view is a *rest*, in which a validator
//! holds its votes back for half as long as the halt has lasted, up to five minutes or a hundredth of
//! the halt, whichever is more. So the number of views grows with the logarithm of a very long halt.
//! A vote that is held back is only a late vote, so safety is not touched.
//!
//! A validator that connects, or says that it can vote again, *wakes* the others, and views go on for
//! a while. Each may do so only a few times in one halt, since it may be a liar, or after a long silence.
//! Once all together have kept the views going for long, a wake gives only one try.
//!
//! A rest also ends when the network has cleared: a quorum was late in answering pings, and has now
//! been prompt for a while. That gives one try, and each time after the first few it takes longer.

use std::{collections::HashMap, mem::replace, time::Instant};

use commonware_consensus::types::{Round, View};
use commonware_cryptography::ed25519::PublicKey;

use crate::{
    event::Step,
    params::{SHORT_RESTS_A_HALT, Timing, VIEWS_A_TRY, VIEWS_BEFORE_REST, WAKES_A_HALT},
};

pub(crate) struct Rests {
    timing: Timing,
    /// The length of a rest, as a share of the halt's.
    share: f64,
    /// The newest final round, and since when it has been that.
    finalized: (Round, Instant),
    /// The latest rest, and when this node first had a vote in it.
    rest: Option<(Round, Instant)>,
    wakes: HashMap<PublicKey, Wakes>,
    /// Whether a wake has counted since one last shortened a rest.
    is_woken: bool,
    /// The latest rest that wakes have shortened, and how many they have in this halt.
    shortened: (Round, u32),
    delays: Delays,
    /// The latest rest that ended because the network had cleared, and how many have in this halt.
    cleared: (Round, u32),
}

/// One validator's.
struct Wakes {
    /// When the last came, and the last that counted.
    heard: Instant,
    counted: Instant,
    /// How many have counted in this halt.
    count: u32,
}

/// What the pings of this halt have shown.
#[derive(Clone, Copy)]
enum Delays {
    /// Nothing that gives more hope than the last try had.
    Unchanged,
    Long,
    /// Short again since this time, which was in the try that ends with this rest.
    Short(Instant, Round),
}

impl Rests {
    pub fn new(timing: Timing, share: f64, now: Instant) -> Self {
        let finalized = (Round::zero(), now);
        let (delays, cleared) = (Delays::Unchanged, (Round::zero(), 0));
        let (wakes, shortened) = (HashMap::new(), cleared);
        Self {
            timing,
            share,
            finalized,
            rest: None,
            wakes,
            is_woken: false,
            shortened,
            delays,
            cleared,
        }
    }

    /// Ends the halt, if `round` is news.
    pub fn saw_final(&mut self, round: Round, now: Instant) {
        if round > self.finalized.0 {
            (self.finalized, self.rest) = ((round, now), None);
            (self.delays, self.cleared) = (Delays::Unchanged, (Round::zero(), 0));
            self.wakes.retain(|_, it| now < it.counted + self.timing.awake());
            self.wakes.values_mut().for_each(|it| it.count = 0);
            (self.is_woken, self.shortened) = (false, (Round::zero(), 0));
        }
    }

    /// The rest that ends the try to which `round` belongs, if so many views will have passed by then
    /// that there is one.
    pub fn next_rest(&self, round: Round) -> Option<Round> {
        let (last, rest) = (self.finalized.0, round.view().get().next_multiple_of(VIEWS_A_TRY));
        let since = if last.epoch() == round.epoch() { last.view().get() } else { 0 };
        (round > last && rest - since >= VIEWS_BEFORE_REST)
            .then(|| Round::new(round.epoch(), View::new(rest)))
    }

    /// Whether this node's vote must not be sent now. The engine repeats a `nullify`, which is what
    /// ends the view after the rest.
    pub fn holds(&mut self, round: Round, step: Step, now: Instant) -> bool {
        if step == Step::Finalize || self.next_rest(round) != Some(round) {
            return false;
        }
        let began = match self.rest {
            Some((rest, began)) if rest == round => began,
            Some((rest, _)) if rest > round => return false,
            _ => self.rest.insert((round, now)).1,
        };
        let halt = began - self.finalized.1;
        if self.is_awake(round, now) || halt < self.timing.long_halt() {
            // Views in which every leader passes would otherwise go by as fast as messages do.
            return step == Step::Nullify && now < began + self.timing.short_rest();
        }
        if let Delays::Short(since, rest) = self.delays
            && rest == round
            && self.cleared.0 != round
            && now.saturating_duration_since(since) >= self.timing.calm(self.cleared.1)
        {
            self.cleared = (round, self.cleared.1 + 1);
        }
        if self.cleared.0 == round {
            return false;
        }
        if now == began {
            tracing::warn!(?halt, "nothing has become final for long, so views are slowed down");
        }
        now < began + self.timing.counted_of(halt).mul_f64(self.share).max(self.timing.short_rest())
    }

    fn has_spells_left(&self) -> bool {
        self.shortened.1 < SHORT_RESTS_A_HALT
    }

    /// Whether wakes make this `rest` a short one.
    fn is_awake(&mut self, rest: Round, now: Instant) -> bool {
        let is_awake = match self.has_spells_left() {
            true => self.wakes.values().any(|it| now < it.counted + self.timing.awake()),
            false => self.is_woken || self.shortened.0 == rest,
        };
        if is_awake && self.shortened.0 != rest {
            (self.is_woken, self.shortened) = (false, (rest, self.shortened.1 + 1));
        }
        is_awake
    }

    /// Notes whether a quorum has just answered a ping in time, while this node is in `round`.
    pub fn pinged(&mut self, round: Round, is_prompt: bool, now: Instant) {
        let Some(rest) = self.next_rest(round) else { return };
        if !is_prompt {
            self.delays = Delays::Long;
        } else if matches!(self.delays, Delays::Long) {
            self.delays = Delays::Short(now, rest);
        }
    }

    /// Takes a sign that `validator` may be able to vote, and was not before.
    pub fn wake(&mut self, validator: &PublicKey, now: Instant) {
        let cost = u32::from(self.rest.is_some());
        let has_spells_left = self.has_spells_left();
        let Some(wakes) = self.wakes.get_mut(validator) else {
            self.wakes.insert(validator.clone(), Wakes { heard: now, counted: now, count: cost });
            self.is_woken = true;
            return;
        };
        // A burst of signs, as from a link that flaps, does not use up the validator's share.
        let is_needless = match has_spells_left {
            true => now < wakes.counted + self.timing.awake() / 2,
            false => self.is_woken,
        };
        let was_away = now >= replace(&mut wakes.heard, now) + self.timing.repair();
        if !is_needless && (wakes.count < WAKES_A_HALT || (was_away && has_spells_left)) {
            (wakes.counted, wakes.count, self.is_woken) = (now, wakes.count + cost, true);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use commonware_cryptography::Signer;
    use kestrel_ledger::{BLOCK_TIME, engine::round, testing::node_key};

    use super::*;
    use crate::params::{CALMS_A_HALT, REST_SHARE};

    const HOUR: Duration = Duration::from_hours(1);

    /// A halt in which a view fails every `pace`, but for the rests.
    struct Halt {
        rests: Rests,
        now: Instant,
        view: u64,
        pace: Duration,
    }

    impl Halt {
        fn new(pace: Duration) -> Self {
            let now = Instant::now();
            let rests = Rests::new(Timing { block: BLOCK_TIME }, REST_SHARE, now);
            Self { rests, now, view: 1, pace }
        }

        /// Returns the views that pass, while `liar` wakes this node all the time.
        fn last(&mut self, time: Duration, liar: Option<&PublicKey>) -> u64 {
            let (end, first) = (self.now + time, self.view);
            while self.now < end {
                liar.into_iter().for_each(|liar| self.rests.wake(liar, self.now));
                let is_held = self.rests.holds(round(0, self.view), Step::Nullify, self.now);
                self.view += u64::from(!is_held);
                self.now += if is_held { BLOCK_TIME } else { self.pace };
            }
            self.view - first
        }

        /// The same with no liar, while every ping is answered promptly, or none is.
        fn last_pinging(&mut self, time: Duration, is_prompt: bool) -> u64 {
            let (end, first) = (self.now + time, self.view);
            while self.now < end {
                self.rests.pinged(round(0, self.view), is_prompt, self.now);
                self.last(2 * BLOCK_TIME, None);
            }
            self.view - first
        }

        fn until_a_rest_begins(&mut self) {
            while self.last(BLOCK_TIME, None) == 0 {}
            while self.last(BLOCK_TIME, None) > 0 {}
        }
    }

    fn validator(index: usize) -> PublicKey {
        node_key(index).mesh().public_key()
    }

    /// Their reviews go on through it, which is how a validator finds out that it can vote again.
    #[test]
    fn the_first_rest_is_foreseen_in_all_views_of_its_try() {
        for finalized in 0..2 * VIEWS_A_TRY {
            let Halt { mut rests, now, .. } = Halt::new(BLOCK_TIME);
            rests.saw_final(round(0, finalized), now);
            let first =
                (1..).find(|&view| rests.holds(round(0, view), Step::Nullify, now)).unwrap();
            assert_eq!(first, (finalized + VIEWS_BEFORE_REST).next_multiple_of(VIEWS_A_TRY));
            for view in first + 1 - VIEWS_A_TRY..=first {
                assert_eq!(rests.next_rest(round(0, view)), Some(round(0, first)));
            }
        }
    }

    #[test]
    fn a_halt_of_a_month_takes_a_few_thousand_views_also_beside_a_liar() {
        let month = 30 * 24 * HOUR;
        assert!(Halt::new(2 * BLOCK_TIME).last(month, None) < 4500);
        assert!(Halt::new(BLOCK_TIME / 20).last(month, None) < 4700);
        assert!(Halt::new(2 * BLOCK_TIME).last(month, Some(&validator(0))) < 4600);
    }

    #[test]
    fn a_validator_that_returns_ends_a_rest_whatever_a_liar_has_done() {
        let mut halt = Halt::new(2 * BLOCK_TIME);
        halt.last(5 * HOUR, Some(&validator(0)));
        halt.until_a_rest_begins();
        assert_eq!(halt.last(30 * BLOCK_TIME, Some(&validator(0))), 0);
        halt.rests.wake(&validator(1), halt.now);
        assert!(halt.last(30 * BLOCK_TIME, None) > VIEWS_A_TRY);
    }

    #[test]
    fn a_validator_that_has_used_up_its_wakes_ends_a_rest_when_it_returns_after_a_repair() {
        let mut halt = Halt::new(2 * BLOCK_TIME);
        halt.last(HOUR, Some(&validator(0)));
        halt.last(HOUR / 6, None);
        halt.until_a_rest_begins();
        halt.rests.wake(&validator(0), halt.now);
        assert!(halt.last(30 * BLOCK_TIME, None) > VIEWS_A_TRY);
    }

    #[test]
    fn a_third_of_300_add_few_views_each_and_do_not_keep_another_from_ending_a_rest() {
        let liars = Vec::from_iter((0..99).map(validator));
        let (mut halt, spell) = (Halt::new(BLOCK_TIME / 20), 30 * BLOCK_TIME);
        for liar in liars.iter().cycle().take(24 * 120) {
            halt.rests.wake(liar, halt.now);
            halt.last(spell, None);
        }
        assert!(halt.view < 9000, "{} views in a day", halt.view);
        halt.until_a_rest_begins();
        halt.rests.wake(&validator(99), halt.now);
        assert!(halt.last(5 * BLOCK_TIME, None) >= VIEWS_A_TRY);
        // It has connected, and now it has caught up.
        halt.rests.wake(&validator(99), halt.now);
        assert!(halt.last(5 * BLOCK_TIME, None) >= VIEWS_A_TRY);
    }

    #[test]
    fn with_nobody_to_wake_it_a_chain_tries_every_five_minutes_or_hundredth_of_the_halt() {
        for (lasted, wait) in [(HOUR, HOUR / 12), (8 * HOUR, HOUR / 12), (100 * HOUR, HOUR)] {
            let mut halt = Halt::new(2 * BLOCK_TIME);
            halt.last(lasted, None);
            halt.until_a_rest_begins();
            assert!(halt.last(wait.mul_f64(1.02), None) > 0, "no try after {lasted:?}");
        }
    }

    #[test]
    fn a_long_halt_is_tried_again_soon_after_the_network_clears_though_all_wakes_are_used_up() {
        let mut halt = Halt::new(2 * BLOCK_TIME);
        halt.last(HOUR, Some(&validator(0)));
        for _ in 0..CALMS_A_HALT {
            halt.last_pinging(HOUR, false);
            halt.until_a_rest_begins();
            assert_eq!(halt.last_pinging(2 * BLOCK_TIME, true), 0, "one ping shows little");
            assert_eq!(halt.last_pinging(30 * BLOCK_TIME, false), 0);
            assert!(halt.last_pinging(6 * BLOCK_TIME, true) > 0, "no view was tried");
        }
    }

    #[test]
    fn a_network_that_is_steady_adds_no_views_to_a_month_and_one_that_flaps_adds_few() {
        let month = 30 * 24 * HOUR;
        let usual = Halt::new(2 * BLOCK_TIME).last(month, None);
        for is_prompt in [false, true] {
            assert_eq!(Halt::new(2 * BLOCK_TIME).last_pinging(month, is_prompt), usual);
        }
        for calm in [6, 60, 6000] {
            let mut halt = Halt::new(2 * BLOCK_TIME);
            let end = halt.now + month;
            while halt.now < end {
                halt.last_pinging(2 * BLOCK_TIME, false);
                halt.last_pinging(calm * BLOCK_TIME, true);
            }
            assert!(halt.view < usual + 200, "{} views", halt.view);
        }
    }

    /// A known issue. With no sign at all, only a try every few seconds would do, and that would add
    /// views without bound.
    #[test]
    #[should_panic(expected = "no view was tried")]
    fn a_long_halt_whose_cause_ends_without_a_sign_is_over_within_15_seconds() {
        let mut halt = Halt::new(2 * BLOCK_TIME);
        halt.last(HOUR, None);
        halt.until_a_rest_begins();
        assert!(halt.last(15 * BLOCK_TIME, None) > 0, "no view was tried");
    }

    #[test]
    fn views_go_on_with_nobody_to_wake_them_and_finality_ends_the_rests() {
        let mut halt = Halt::new(2 * BLOCK_TIME);
        halt.last(2 * HOUR, None);
        assert!(halt.last(HOUR, None) >= VIEWS_A_TRY);
        halt.rests.saw_final(round(0, halt.view - 1), halt.now);
        assert_eq!(halt.last(100 * BLOCK_TIME, None), 50);
    }
}
