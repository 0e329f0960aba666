//! How long a validator set may be believed after it was last known to be in office.
//!
//! Keys that were retired long ago may have leaked, and a quorum of them can make up a history in
//! which they never retired. Nothing in that history gives it away. So a genesis can set a *trusting
//! period*, for which retired validators are expected to keep their keys safe or destroy them.

use std::{fmt, time::Duration};

use serde::{Deserialize, Serialize};

/// A chain's trusting period.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Trusting {
    /// Its length in seconds, among [`Self::PERIODS_S`].
    pub period_s: u64,
    /// When the chain was founded, in milliseconds since 1970. Genesis itself is believed from then.
    pub since_ms: u64,
}

/// No true block is dated further ahead than this, since validators would not vote for it.
pub const MAX_AHEAD_MS: u64 = 3_600_000;

/// The date of a genesis or a checkpoint is further from now than the trusting period.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "the genesis or checkpoint is {} {} by this machine's clock, and the chain's trusting period \
     is {}, so retired keys could forge a history for it. Get a newer checkpoint from a node that \
     you trust, with `kestrel validator checkpoint`, whose `--digest` is what `kestrel join` takes",
    Span(*age), if *is_ahead { "ahead" } else { "old" }, Span(*period)
)]
pub struct Expired {
    /// The time between now and when its validators were last known to be in office.
    pub age: Duration,
    /// Whether that date is in the future.
    pub is_ahead: bool,
    /// The most that this may be.
    pub period: Duration,
}

impl Trusting {
    /// From ten seconds, for tests, to a hundred years.
    pub const PERIODS_S: std::ops::RangeInclusive<u64> = 10..=36_525 * 86_400;

    /// The period's length.
    pub fn period(self) -> Duration {
        Duration::from_secs(self.period_s)
    }

    /// For how much longer a set that was in office at `in_office_ms` may be believed. A date in the
    /// future would put off the expiry, so one is refused that a slow clock hardly explains.
    pub fn time_left(self, in_office_ms: u64, now_ms: u64) -> Result<Duration, Expired> {
        let period = self.period();
        let ahead = Duration::from_millis(in_office_ms.saturating_sub(now_ms.max(self.since_ms)));
        if ahead > period + Duration::from_millis(MAX_AHEAD_MS) {
            return Err(Expired { age: ahead, is_ahead: true, period });
        }
        let age = Duration::from_millis(now_ms.saturating_sub(in_office_ms.max(self.since_ms)));
        period.checked_sub(age).ok_or(Expired { age, is_ahead: false, period })
    }
}

/// The wall clock, in milliseconds since 1970.
pub fn unix_ms() -> u64 {
    std::time::UNIX_EPOCH.elapsed().map_or(0, |since| since.as_millis() as u64)
}

/// A duration for people.
struct Span(Duration);

impl fmt::Display for Span {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.0.as_secs_f64() {
            seconds @ ..7200.0 => write!(f, "{seconds:.0} s"),
            seconds @ ..172_800.0 => write!(f, "{:.1} hours", seconds / 3600.0),
            seconds => write!(f, "{:.1} days", seconds / 86_400.0),
        }
    }
}
