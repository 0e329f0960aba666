//! How soon a peer would deliver more paths, by what it has delivered and still owes. Told the time; does no I/O.
//!
//! A reply takes a round trip, the time for which the server keeps the request, and its turn on the connection.
//! A server may lie about its part, but that only moves time from one of these to another.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use crate::params::pace::{
    FIRST_KEYS, KEYS_A_FIRST_ROUND_TRIP, LEAST_A_KEY, MAX_OPEN, MEMORY, ROUND_TRIPS,
};

/// Names a call: its job, and its number within that.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct CallId(pub u64, pub u32);

/// The record of one peer.
#[derive(Default)]
pub(super) struct Pace {
    open: BTreeMap<CallId, Open>,
    /// The keys that it has lately been asked for, how long it kept each, and how long all took to pass.
    keys: f64,
    kept: f64,
    passing: f64,
    /// When the last call ended. The sums fade from then on.
    ended: Option<Instant>,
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
    pub fn outlook(&self, now: Instant, round_trip: Duration) -> Outlook {
        let [keys, kept, passing] = self.sums(now);
        let first = (round_trip / KEYS_A_FIRST_ROUND_TRIP).max(LEAST_A_KEY).as_secs_f64();
        let mean = |sum: f64| Duration::from_secs_f64(sum / (keys + FIRST_KEYS));
        let a_key = mean(passing + FIRST_KEYS * first);
        let owed: usize = self.open.values().map(|call| call.keys).sum();
        // A peer that stalls has no new measurement, so this is what first turns calls away from it.
        let overdue =
            self.open.values().map(|call| (now - call.sent).saturating_sub(call.expected));
        let wait = round_trip.mul_f64(ROUND_TRIPS) + mean(kept) + overdue.max().unwrap_or_default();
        let room = MAX_OPEN.saturating_sub(self.open.len());
        Outlook { wait: wait + a_key * owed as u32, a_key, room }
    }

    pub fn on_call(&mut self, now: Instant, id: CallId, keys: usize, round_trip: Duration) {
        let expected = self.outlook(now, round_trip).time_for(keys);
        self.open.insert(id, Open { sent: now, keys, round_trip, expected });
    }

    /// The server says that it `kept` the request so long. `None` if the call ends with no reply.
    pub fn on_end(&mut self, now: Instant, id: CallId, kept: Option<Duration>) {
        let Some(Open { sent, keys, round_trip, expected }) = self.open.remove(&id) else { return };
        let beyond = (now - sent).saturating_sub(round_trip);
        let Some(kept) = kept.or((now - sent > expected).then_some(beyond)) else { return };
        let kept = kept.min(beyond);
        // Replies share their connection, so each is charged only the time since the one before.
        let passing = (beyond - kept).min(now - self.ended.unwrap_or(sent));
        let (keys, sums) = (keys as f64, self.sums(now));
        (self.keys, self.kept) = (sums[0] + keys, sums[1] + keys * kept.as_secs_f64());
        (self.passing, self.ended) = (sums[2] + passing.as_secs_f64(), Some(now));
    }

    fn sums(&self, now: Instant) -> [f64; 3] {
        let faded = (now - self.ended.unwrap_or(now)).div_duration_f64(MEMORY).exp();
        [self.keys, self.kept, self.passing].map(|sum| sum / faded)
    }
}
