//! One rate, divided between the callers that want it. Told the time; does no I/O.
//!
//! Work is charged to its caller's *backlog*, in seconds of the whole rate. The backlogs drain
//! together at one second a second, in equal parts or by weight. (This is generalized processor
//! sharing, kept by a virtual clock as in fair queueing.) So a caller that asks for less than an
//! equal part has almost no backlog, and one that asks for more builds one up.
//!
//! One rule decides who may go on. It weighs the total backlog against the caller's own, which is
//! measured by the time that it will take to drain:
//!
//! ```text
//!   total
//!   ceiling |*.         refused
//!           |   '*.
//!   burst   |       '*.
//!           | admitted  '*.
//!           +--------+-------  the caller's own
//!           0      burst
//! ```
//!
//! Greedy callers therefore stop when the total reaches `burst`, however many they are, and leave
//! the room up to `ceiling` to modest ones. Nobody is admitted above the ceiling, so the rate also
//! holds against an attacker that is a new caller each time.
//!
//! Some work overruns, or cannot be held back. The total is capped a burst above the ceiling, so
//! that this holds the others up only briefly. What does not fit is a *penalty* on its caller alone.

#[cfg(test)]
mod tests;

use std::{
    collections::{BTreeMap, BTreeSet},
    time::{Duration, Instant},
};

use crate::LeakyBucket;

/// Further callers get none, until some of these have ended.
const MAX_PENALTIES: usize = 16_384;

/// How far callers may run ahead of a rate, in seconds of that rate.
#[derive(Clone, Copy, Debug)]
pub struct Quota {
    /// Anyone without a penalty is admitted while the total backlog is at most this.
    pub burst: Duration,
    /// Nobody is admitted while it is above this.
    pub ceiling: Duration,
}

/// The backlogs of the callers of one rate. An operation takes logarithmic time in their number.
pub struct FairShare<K> {
    quota: Quota,
    /// The sum of the backlogs.
    total: LeakyBucket,
    /// How much has drained for each unit of weight since the start.
    virtual_time: Duration,
    /// The moment of `virtual_time`. It is in the future while the rate is preempted.
    drained_until: Option<Instant>,
    /// Those that have a backlog.
    callers: BTreeMap<K, Caller>,
    by_finish: BTreeSet<(Duration, K)>,
    total_weight: u32,
    /// Those that have one, and some whose penalty has lately ended.
    penalties: BTreeMap<K, LeakyBucket>,
    /// Drains between two sweeps of those.
    sweep: LeakyBucket,
}

#[derive(Clone, Copy)]
struct Caller {
    /// The virtual time at which its backlog will have drained.
    finish: Duration,
    weight: u32,
}

impl<K: Ord + Copy> FairShare<K> {
    /// # Panics
    ///
    /// Unless the burst is above zero and the ceiling above the burst.
    pub fn new(quota: Quota) -> Self {
        assert!(Duration::ZERO < quota.burst && quota.burst < quota.ceiling);
        Self {
            quota,
            total: LeakyBucket::default(),
            virtual_time: Duration::ZERO,
            drained_until: None,
            callers: BTreeMap::new(),
            by_finish: BTreeSet::new(),
            total_weight: 0,
            penalties: BTreeMap::new(),
            sweep: LeakyBucket::default(),
        }
    }

    /// The backlog of all callers together.
    pub fn total(&self, now: Instant) -> Duration {
        self.total.level(now)
    }

    /// How long the caller's backlog will take to drain, at its present part of the rate, and with
    /// any penalty.
    pub fn drain_time(&mut self, now: Instant, key: K) -> Duration {
        self.drain(now);
        let at_present_part = |it: &Caller| (it.finish - self.virtual_time) * self.total_weight;
        let backlog = self.callers.get(&key).map(at_present_part).unwrap_or_default();
        let penalty = self.penalties.get(&key).map(|it| it.level(now)).unwrap_or_default();
        backlog.min(self.total(now)) + penalty
    }

    /// Whether the caller may begin work that is expected to cost `estimate`.
    ///
    /// The larger that is beside one caller's part, the sooner it is refused. So small requests
    /// still get in after many callers have each had a large one.
    pub fn admits(&mut self, now: Instant, key: K, estimate: Duration) -> bool {
        let demand = self.demand(now, key) + self.margin(estimate);
        self.retry_after(now, key).is_zero() || demand <= self.quota.ceiling
    }

    /// How long it is until the total has room for such work, from a caller with no backlog.
    pub fn time_to_fit(&mut self, now: Instant, estimate: Duration) -> Duration {
        self.drain(now);
        (self.total(now) + self.margin(estimate)).saturating_sub(self.quota.ceiling)
    }

    /// When a refused caller should come back, if the others ask for nothing meanwhile.
    pub fn retry_after(&mut self, now: Instant, key: K) -> Duration {
        self.total(now).max(self.drain_time(now, key)).saturating_sub(self.quota.burst)
    }

    /// How long the caller must pause until its own backlog no longer stands in its way, if the
    /// others keep theirs. The total may then still be above the ceiling.
    pub fn pause(&mut self, now: Instant, key: K) -> Duration {
        let excess = self.demand(now, key).saturating_sub(self.quota.ceiling);
        // While it pauses, its drain time falls at a second a second, and the total at its part.
        let part = |it: &Caller| f64::from(it.weight) / f64::from(self.total_weight);
        let part = self.callers.get(&key).map_or(0.0, part);
        excess.div_f64(self.slope() + part).min(self.drain_time(now, key))
    }

    /// Adds to the caller's backlog, which from now on drains with this `weight`, usually 1.
    pub fn charge(&mut self, now: Instant, key: K, cost: Duration, weight: u32) {
        self.drain(now);
        let cap = self.quota.ceiling + self.quota.burst;
        let fits = cost.min(cap.saturating_sub(self.total(now)));
        self.total.add(now, fits);
        let backlog = self.remove(key);
        self.insert(key, backlog + fits, weight);

        if self.sweep.try_add(now, self.quota.burst, Duration::ZERO) {
            self.penalties.retain(|_, penalty| !penalty.level(now).is_zero());
        }
        if fits < cost && self.penalties.len() < MAX_PENALTIES {
            let mut penalty = *self.penalties.entry(key).or_default();
            penalty.add(now, (cost - fits) * self.parts() / weight);
            self.penalties.insert(key, penalty);
        }
    }

    /// Takes back a charge, as far as it has not drained yet.
    pub fn refund(&mut self, now: Instant, key: K, mut cost: Duration) {
        self.drain(now);
        let parts = self.parts();
        if let Some(penalty) = self.penalties.get_mut(&key) {
            let from_penalty = cost.min(penalty.level(now) / parts);
            penalty.refund(now, from_penalty * parts);
            cost -= from_penalty;
        }
        let Some(&Caller { weight, .. }) = self.callers.get(&key) else { return };
        let backlog = self.remove(key);
        self.total.refund(now, cost.min(backlog));
        self.insert(key, backlog.saturating_sub(cost), weight);
    }

    /// More urgent work has taken the whole rate for this `time`, during which no backlog drains.
    pub fn preempt(&mut self, now: Instant, time: Duration) {
        self.drain(now);
        self.total.add(now, time);
        self.drained_until = self.drained_until.map(|until| until + time);
    }

    /// How many parts the rate would have, if all who have a penalty wanted one too.
    fn parts(&self) -> u32 {
        self.total_weight + self.penalties.len() as u32
    }

    /// What the rule compares with the ceiling.
    fn demand(&mut self, now: Instant, key: K) -> Duration {
        self.total(now) + self.drain_time(now, key).mul_f64(self.slope())
    }

    /// How far below the ceiling work of this size is refused: what it would add if all did the same.
    fn margin(&self, estimate: Duration) -> Duration {
        (estimate * (self.total_weight + 1)).min(self.quota.ceiling - self.quota.burst)
    }

    /// Of the line in the module's picture.
    fn slope(&self) -> f64 {
        (self.quota.ceiling - self.quota.burst).div_duration_f64(self.quota.burst)
    }

    /// Advances the virtual time to `now`. It runs faster with each caller that finishes.
    fn drain(&mut self, now: Instant) {
        let until = self.drained_until.unwrap_or(now);
        self.drained_until = Some(until.max(now));
        let mut elapsed = now.saturating_duration_since(until);
        while let Some(&(finish, key)) = self.by_finish.first() {
            let needed = (finish - self.virtual_time) * self.total_weight;
            if needed > elapsed {
                // What the division leaves is kept, or frequent calls would drain nothing.
                let step = elapsed / self.total_weight;
                self.virtual_time += step;
                self.drained_until = Some(until.max(now) - (elapsed - step * self.total_weight));
                return;
            }
            elapsed -= needed;
            self.virtual_time = finish;
            self.remove(key);
        }
    }

    /// Forgets a caller, and returns its backlog.
    fn remove(&mut self, key: K) -> Duration {
        let Some(Caller { finish, weight }) = self.callers.remove(&key) else {
            return Duration::ZERO;
        };
        self.by_finish.remove(&(finish, key));
        self.total_weight -= weight;
        (finish - self.virtual_time) * weight
    }

    fn insert(&mut self, key: K, backlog: Duration, weight: u32) {
        let finish = self.virtual_time + backlog / weight;
        self.callers.insert(key, Caller { finish, weight });
        self.by_finish.insert((finish, key));
        self.total_weight += weight;
    }
}
