//! The time that a client sends with each request, by which a node notices a pause that its own clocks hide.
//!
//! It is a parameter of `Accept`. A header of its own would cost a browser a preflight for each URL, and a
//! query parameter would be refused by nodes of `728ee5cb`.

use std::{
    fmt,
    hash::{BuildHasher, RandomState},
    sync::LazyLock,
};

use kestrel_ledger::unix_ms;

/// A reading of a client's wall clock. It is shown as the value of `Accept`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ClockReading {
    /// Milliseconds since 1970.
    pub unix_ms: u64,
    /// A random name of that clock. With it, a clock that is ahead costs one poll, and not one for each request.
    pub clock: Option<u64>,
}

impl ClockReading {
    /// That of this process.
    pub fn now() -> Self {
        static CLOCK: LazyLock<u64> = LazyLock::new(|| RandomState::new().hash_one(()));
        Self { unix_ms: unix_ms(), clock: Some(*CLOCK) }
    }

    /// The reading in a value of `Accept`, if it has one.
    pub fn parse(accept: &str) -> Option<Self> {
        let value = |name| accept.split([';', ',']).find_map(|it| it.trim().strip_prefix(name));
        let clock = value("kestrel-clock=").and_then(|it| u64::from_str_radix(it, 16).ok());
        Some(Self { unix_ms: value("kestrel-time=")?.parse().ok()?, clock })
    }
}

impl fmt::Display for ClockReading {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "*/*;kestrel-time={}", self.unix_ms)?;
        self.clock.map_or(Ok(()), |clock| write!(f, ";kestrel-clock={clock:x}"))
    }
}
