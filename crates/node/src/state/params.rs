//! The limits that several parts of the state's handling share.

use std::time::Duration;

/// How long a node that was away may replay. With its start, it is then on duty within 3 s.
pub const REPLAY_TIME: Duration = Duration::from_millis(1500);
/// How long a block's paths are waited for. Longer than a vote may take: a late block is still the
/// next one's parent.
pub const PATIENCE: Duration = Duration::from_secs(2);
/// The pause before blocks or paths that did not come are asked for again.
pub const RETRY: Duration = Duration::from_millis(100);
/// A gap of so many blocks is just a late block or two.
pub const BARE_GAP: u64 = 3;
/// How many states may wait to be written. A read passes through each of them.
pub const MOST_UNWRITTEN: usize = 16;
/// More blocks than a crash can set back the state of a node that was voting.
pub const BEYOND_A_CRASH: u64 = 64;

const _: () = assert!(BEYOND_A_CRASH > MOST_UNWRITTEN as u64 + BARE_GAP);
/// How far the head may be behind the tip: the blocks that are being executed.
pub(super) const MAX_LAG: u64 = 2;
