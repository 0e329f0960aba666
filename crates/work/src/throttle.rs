//! How much of the machine background work may take. Told the time; does no I/O.
//!
//! The owner reports *pressure*: the part of a deadline that a vote or a block used, or the part of
//! a bound that a queue has reached. The share is cut at once by a report above the target, the more
//! the further it is above, and grows in proportion to the slack that the latest reports left. So it
//! settles where about one report in five is over the target, and hardly any is near 1.
//!
//! Votes that wait for peers get no quicker for idle cores. So such pressure leaves the work a part of those.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use crate::params::{
    DOUBLINGS_A_SECOND, EVENT_WINDOW, HALVINGS_A_DEADLINE, MAX_PRESSURE, MIN_SHARE,
    OF_THE_IDLE_TIME, REPORT_LIFETIME, USAGE_WINDOW,
};

/// A share of the machine that follows pressure.
pub struct Throttle {
    share: f64,
    updated: Option<Instant>,
    /// The share that the work has really taken lately, if it says.
    used: Option<f64>,
    /// The reports of the last [`REPORT_LIFETIME`], without those that a later one exceeds.
    reports: VecDeque<(Instant, f64)>,
    /// When the latest event began, and the pressure for which the share has been cut since.
    event: Option<(Instant, f64)>,
    /// The part of their time for which the cores have lately been idle.
    pub(crate) idle: f64,
    /// Until when a report of the machine's own holds that was over the target, and one that was of a missed deadline.
    pressed_until: Option<Instant>,
    late_until: Option<Instant>,
}

impl Default for Throttle {
    fn default() -> Self {
        let (updated, used, reports, event, idle, pressed_until, late_until) = Default::default();
        Self { share: 1.0, updated, used, reports, event, idle, pressed_until, late_until }
    }
}

impl Throttle {
    /// The pressure that background work may cause. The rest of a deadline is for chance.
    pub const TARGET: f64 = 0.7;

    /// Above 0 and at most 1.
    pub fn share(&mut self, now: Instant) -> f64 {
        self.advance(now);
        self.share
    }

    /// Whether the latest reports have a missed deadline.
    pub fn is_late(&self, now: Instant) -> bool {
        Some(now) < self.late_until
    }

    /// The highest of the latest reports.
    pub(crate) fn pressure(&self) -> f64 {
        self.reports.front().map_or(0.0, |(_, pressure)| *pressure)
    }

    /// The work has taken the whole machine for so long.
    pub(crate) fn spend(&mut self, now: Instant, time: Duration) {
        self.advance(now);
        *self.used.get_or_insert(0.0) += time.div_duration_f64(USAGE_WINDOW);
    }

    /// Takes in pressure that may be this machine's doing.
    pub fn report(&mut self, now: Instant, pressure: f64) {
        let until = |is_so: bool| is_so.then(|| now + REPORT_LIFETIME);
        self.pressed_until = self.pressed_until.max(until(pressure > Self::TARGET));
        self.late_until = self.late_until.max(until(pressure >= 1.0));
        self.cut(now, pressure);
    }

    /// Takes in pressure that comes from waiting for peers.
    pub(crate) fn report_wait(&mut self, now: Instant, pressure: f64) {
        self.cut(now, pressure);
        if pressure > Self::TARGET && self.pressed_until <= Some(now) {
            self.share = self.share.max(OF_THE_IDLE_TIME * self.idle);
        }
    }

    /// A limit above what the work has been using changes nothing, so there it comes down three times
    /// as fast.
    fn cut(&mut self, now: Instant, pressure: f64) {
        self.advance(now);
        while self.reports.pop_back_if(|(_, earlier)| *earlier <= pressure).is_some() {}
        self.reports.push_back((now, pressure));
        let event = self.event.filter(|(began, _)| now < *began + EVENT_WINDOW);
        let (began, counted) = event.unwrap_or((now, Self::TARGET));
        if pressure > counted {
            self.event = Some((began, pressure));
            let cut = (HALVINGS_A_DEADLINE * (counted - pressure)).exp2();
            let from = self.used.unwrap_or(1.0).clamp(self.share * cut * cut, self.share);
            let least = MIN_SHARE / self.pressure().clamp(1.0, MAX_PRESSURE).powi(2);
            self.share = (from * cut).max(least);
        }
    }

    /// Begins with a small share, so that the work finds its limit from below.
    pub(crate) fn start_slowly(&mut self, now: Instant) {
        self.share = self.share(now).min(2.0 * MIN_SHARE);
    }

    /// Lets the share grow for the time that has passed.
    fn advance(&mut self, now: Instant) {
        let since = now.saturating_duration_since(self.updated.replace(now).unwrap_or(now));
        while self.reports.pop_front_if(|(at, _)| now > *at + REPORT_LIFETIME).is_some() {}
        let slack = (Self::TARGET - self.pressure()).max(0.0);
        let growth = (DOUBLINGS_A_SECOND * slack * since.as_secs_f64()).exp2();
        self.share = (self.share * growth).min(1.0);
        self.used = self.used.map(|used| used * (-since.div_duration_f64(USAGE_WINDOW)).exp());
    }
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;

    /// The mean share and the number of missed deadlines in 2,000 blocks, if a vote uses `idle` of
    /// its deadline, `cost` more for each whole share, and up to a fifth more by chance.
    fn run(idle: f64, cost: f64) -> (f64, usize) {
        let (mut throttle, mut now) = (Throttle::default(), Instant::now());
        let (mut rng, mut shares, mut missed) = (ChaCha8Rng::seed_from_u64(1), 0.0, 0);
        for _ in 0..2000 {
            let pressure = idle + cost * throttle.share(now) + rng.random_range(0.0..0.2);
            missed += usize::from(pressure >= 1.0);
            throttle.report(now, pressure.min(1.0));
            now += Duration::from_secs(1);
            shares += throttle.share(now);
        }
        (shares / 2000.0, missed)
    }

    #[test]
    fn votes_that_are_slow_but_safe_do_not_hold_the_work_back() {
        let (share, missed) = run(0.45, 0.05);
        assert!(share > 0.99 && missed == 0, "{share} {missed}");
    }

    #[test]
    fn work_that_would_make_votes_late_gets_what_they_can_spare() {
        let (share, missed) = run(0.3, 0.8);
        assert!((0.25..0.5).contains(&share) && missed <= 1, "{share} {missed}");
    }

    #[test]
    fn several_reports_of_one_event_cut_the_share_once() {
        let (mut throttle, now) = (Throttle::default(), Instant::now());
        [0.8, 0.9, 0.9, 0.8].into_iter().for_each(|it| throttle.report(now, it));
        assert!((throttle.share - 0.5).abs() < 1e-9);
    }

    #[test]
    fn a_queue_far_beyond_its_bound_all_but_stops_the_work() {
        let (mut throttle, now) = (Throttle::default(), Instant::now());
        [9.0, 0.8].into_iter().for_each(|pressure| throttle.report(now, pressure));
        assert_eq!(throttle.share, MIN_SHARE / 16.0);
    }

    #[test]
    fn waiting_for_peers_leaves_the_work_some_idle_time_unless_the_machine_is_pressed_too() {
        let share = |idle, own| {
            let (mut throttle, began) = (Throttle { idle, ..Throttle::default() }, Instant::now());
            for now in (0..20).map(|second| began + Duration::from_secs(second)) {
                throttle.report(now, own);
                throttle.report_wait(now, 0.95);
            }
            (100.0 * throttle.share).round()
        };
        assert_eq!([share(0.6, 0.3), share(0.1, 0.3), share(0.6, 0.8)], [20.0, 6.0, 6.0]);
    }

    #[test]
    fn votes_that_are_always_late_do_not_stop_the_work() {
        assert!((MIN_SHARE..1.01 * MIN_SHARE).contains(&run(2.0, 0.0).0));
    }
}
