//! The wall clock. It only hints at which peer to fetch a block from first, and proves nothing.

use std::time::SystemTime;

/// Three blocks, and the time that one takes to become final.
const RECENT_MS: u64 = 3500;

/// The wall clock, in milliseconds since 1970.
pub(crate) fn clock_ms() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().map_or(0, |since| since.as_millis() as u64)
}

/// Whether a block's timestamp is about now, so that a newer block is unlikely to be offered.
pub(crate) fn looks_recent(timestamp_ms: u64) -> bool {
    timestamp_ms.abs_diff(clock_ms()) < RECENT_MS
}
