//! When this validator first signed in each recent round, to answer other validators' inquiries.
//!
//! An inquiry asks about the moment when its sender started, not about now. That keeps the time spent
//! dialing out of the sender's fence. Every doubt is settled towards the later round.

use std::{
    collections::VecDeque,
    time::{Duration, Instant, SystemTime},
};

use commonware_consensus::types::Round;

/// Rounds whose times are remembered. An older question gets the newest round that was forgotten.
const KEPT: usize = 256;

/// A moment on both clocks: the monotonic one may miss a pause of the machine, and
/// the wall clock can be set.
#[derive(Clone, Copy, Debug)]
pub struct Moment(Instant, SystemTime);

impl Moment {
    /// The present, given the reading of a monotonic clock that counts suspensions.
    pub fn at(now: Instant) -> Self {
        Self(now, SystemTime::now())
    }

    /// The monotonic clock's reading.
    pub(crate) fn instant(self) -> Instant {
        self.0
    }

    /// The longer of the two clocks' readings.
    pub(crate) fn since(self, earlier: Self) -> Duration {
        let wall = self.1.duration_since(earlier.1).unwrap_or_default();
        self.0.duration_since(earlier.0).max(wall)
    }
}

#[derive(Debug)]
pub(crate) struct History {
    /// Covers everything signed before the oldest entry.
    before: Round,
    /// Rising in both round and time.
    entries: VecDeque<(Round, Moment)>,
}

impl History {
    /// Starts from the highest round that the disk knows of.
    pub fn new(on_disk: Round) -> Self {
        Self { before: on_disk, entries: VecDeque::new() }
    }

    pub fn latest(&self) -> Round {
        self.entries.back().map_or(self.before, |(latest, _)| *latest)
    }

    pub fn record(&mut self, round: Round, now: Moment) {
        if round <= self.latest() {
            return;
        }
        self.entries.push_back((round, now));
        if self.entries.len() > KEPT
            && let Some((oldest, _)) = self.entries.pop_front()
        {
            self.before = oldest;
        }
    }

    /// A round above which nothing had been signed `age` ago.
    pub fn signed_by(&self, age: Duration, now: Moment) -> Round {
        let old_enough = self.entries.iter().rev().find(|(_, at)| now.since(*at) >= age);
        old_enough.map_or(self.before, |(round, _)| *round)
    }
}

#[cfg(test)]
mod tests {
    use commonware_consensus::types::{Epoch, View};

    use super::*;

    fn round(view: u64) -> Round {
        Round::new(Epoch::zero(), View::new(view))
    }

    fn after(start: Moment, monotonic: u64, wall: u64) -> Moment {
        Moment(start.0 + Duration::from_secs(monotonic), start.1 + Duration::from_secs(wall))
    }

    #[test]
    fn answers_for_the_moment_asked_about_and_never_too_low() {
        let (start, mut history) = (Moment::at(Instant::now()), History::new(round(0)));
        for view in 1..=1000 {
            history.record(round(view), after(start, view, view));
        }
        let ask = |age, now| history.signed_by(Duration::from_secs(age), now);
        assert_eq!(ask(0, after(start, 1000, 1000)), round(1000));
        assert_eq!(ask(3, after(start, 1000, 1000)), round(997));
        assert!(ask(900, after(start, 1000, 1000)) >= round(100), "older than what is kept");
        assert_eq!(ask(3, after(start, 1000, 2000)), round(1000), "the machine was suspended");
    }
}
