//! The wall clock. It only hints at which peer to fetch a block from first, and proves nothing.

use kestrel_ledger::unix_ms;

/// Three blocks, and the time that one takes to become final.
const RECENT_MS: u64 = 3500;

/// Whether a block's timestamp is about now, so that a newer block is unlikely to be offered.
pub(crate) fn looks_recent(timestamp_ms: u64) -> bool {
    timestamp_ms.abs_diff(unix_ms()) < RECENT_MS
}
