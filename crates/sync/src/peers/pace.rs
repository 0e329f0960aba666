//! How soon a peer would deliver more paths, by what it has delivered and still owes. Told the time; does no I/O.
//!
//! A reply takes a round trip, the time for which the server keeps the request, and its turn on the connection.
//! A server may lie about its part, but that only moves time from one of these to another.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use crate::params::pace::{
    FIRST_KEYS, FIRST_PATH_BYTES, KEYS_A_FIRST_ROUND_TRIP, LEAST_A_KEY, LEAST_KEYS, MAX_OPEN,
    MEMORY, ROUND_TRIPS, THIN_LINK,
};

/// Names a call: its job, and its number within that.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct CallId(pub u64, pub u32);

/// A reply with paths.
#[derive(Clone, Copy)]
pub(crate) struct Served {
    /// How long the server says that it kept the request.
    pub kept: Duration,
    pub bytes: usize,
}

/// The record of one peer.
#[derive(Default)]
pub(super) struct Pace {
    open: BTreeMap<CallId, Open>,
    /// How long it has lately kept each key's request, and how long each key then took to pass.
    kept: Sum,
    passing: Sum,
    /// The bytes of those keys' paths.
    bytes: Sum,
    /// When the last call ended. The sums fade from then on.
    ended: Option<Instant>,
}

#[derive(Clone, Copy, Default)]
struct Sum {
    keys: f64,
    total: f64,
}

impl Sum {
    fn plus(self, keys: f64, total: f64) -> Self {
        Self { keys: self.keys + keys, total: self.total + total }
    }

    fn mean(self) -> Duration {
        Duration::from_secs_f64(self.total / self.keys)
    }
}

struct Open {
    sent: Instant,
    keys: usize,
    round_trip: Duration,
    expected: Duration,
}

/// What a peer would make of a call that is sent now.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Outlook {
    /// Until it has delivered what it owes, and this reply begins.
    pub wait: Duration,
    pub a_key: Duration,
    /// How many more calls it would take.
    pub room: usize,
}

impl Outlook {
    pub fn time_for(&self, keys: usize) -> Duration {
        self.wait + self.a_key * keys as u32
    }
}

impl Pace {
    /// The time that a key has lately taken to pass, if enough have.
    pub fn measured(&self, now: Instant) -> Option<Duration> {
        let [_, passing, _] = self.sums(now);
        (passing.keys >= LEAST_KEYS).then(|| passing.mean())
    }

    /// Of a peer that has not been measured, it expects no key in less than the time `common` to the others.
    pub fn outlook(&self, now: Instant, round_trip: Duration, common: Duration) -> Outlook {
        let [kept, passing, _] = self.sums(now);
        let first = (round_trip / KEYS_A_FIRST_ROUND_TRIP).max(LEAST_A_KEY).max(common);
        let (a_key, kept) = match common > THIN_LINK {
            true => (common, Duration::ZERO),
            false => (
                passing.plus(FIRST_KEYS, FIRST_KEYS * first.as_secs_f64()).mean(),
                kept.plus(FIRST_KEYS, 0.0).mean(),
            ),
        };
        // A peer that stalls has no new measurement, so this is what first turns calls away from it.
        let overdue =
            self.open.values().map(|call| (now - call.sent).saturating_sub(call.expected));
        let wait = round_trip.mul_f64(ROUND_TRIPS) + kept + overdue.max().unwrap_or_default();
        let room = MAX_OPEN.saturating_sub(self.open.len());
        Outlook { wait: wait + a_key * self.owed_keys() as u32, a_key, room }
    }

    fn owed_keys(&self) -> usize {
        self.open.values().map(|call| call.keys).sum()
    }

    /// About how many bytes it has yet to send.
    pub fn owed_bytes(&self) -> f64 {
        let usual = self.bytes.plus(LEAST_KEYS, LEAST_KEYS * FIRST_PATH_BYTES);
        self.owed_keys() as f64 * usual.total / usual.keys
    }

    pub fn on_call(
        &mut self,
        now: Instant,
        id: CallId,
        keys: usize,
        round_trip: Duration,
        expected: Duration,
    ) {
        self.open.insert(id, Open { sent: now, keys, round_trip, expected });
    }

    /// `None` if the call ends with no paths.
    pub fn on_end(&mut self, now: Instant, id: CallId, served: Option<Served>) {
        let kept = served.map(|it| it.kept);
        let Some(Open { sent, keys, round_trip, expected }) = self.open.remove(&id) else { return };
        if kept.is_none() && now - sent <= expected {
            return;
        }
        let (keys, beyond) = (keys as f64, (now - sent).saturating_sub(round_trip));
        let waited = kept.unwrap_or(beyond).min(beyond);
        [self.kept, self.passing, self.bytes] = self.sums(now);
        self.bytes = served.map_or(self.bytes, |it| self.bytes.plus(keys, it.bytes as f64));
        self.kept = self.kept.plus(keys, keys * waited.as_secs_f64());
        // Replies share their connection, so each is charged only the time since the one before.
        let passed = beyond
            .saturating_sub(kept.unwrap_or_default())
            .min(now - self.ended.replace(now).unwrap_or(sent));
        // A call that was given up may have waited for either, and has brought no keys.
        self.passing = self.passing.plus(kept.map_or(0.0, |_| keys), passed.as_secs_f64());
    }

    fn sums(&self, now: Instant) -> [Sum; 3] {
        let left = (-(now - self.ended.unwrap_or(now)).div_duration_f64(MEMORY)).exp();
        [self.kept, self.passing, self.bytes]
            .map(|it| Sum { keys: it.keys * left, total: it.total * left })
    }
}
