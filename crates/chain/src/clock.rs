//! The wall clock, which is read only to judge whether a block's timestamp is recent.

use std::time::SystemTime;

/// The wall clock, in milliseconds since 1970.
pub(crate) fn clock_ms() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().map_or(0, |since| since.as_millis() as u64)
}
