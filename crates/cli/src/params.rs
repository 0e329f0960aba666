//! How long the commands wait.

use std::time::Duration;

/// For how long a command repeats a request that a node refuses as retryable.
pub const RETRY_TIMEOUT: Duration = Duration::from_secs(30);
/// The same for `kestrel transfer`, which gives up sooner since it changes nothing.
pub const LOOKUP_TIMEOUT: Duration = Duration::from_secs(10);
/// For how long the validators are counted again while too few answer, since one may have only just
/// started.
pub const SURVEY_TIMEOUT: Duration = Duration::from_secs(5);
/// How long the nodes of `kestrel devnet` get to stop by themselves.
pub const STOP_TIMEOUT: Duration = Duration::from_secs(15);
/// A block is due every second, and a dead leader costs a few. After so many the chain has stalled.
pub const STALLED_SECONDS: u64 = 10;
