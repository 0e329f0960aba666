//! The constants that decide how background work gives way. The times suit a block a second.

use std::time::Duration;

/// A job waits for blocks for at most so long on end, and for at most half of the time. It also
/// rests for no longer, so that it goes on even where one piece takes seconds.
pub(crate) const MAX_WAIT: Duration = Duration::from_secs(1);
/// Up to this pressure, blocks have much slack.
pub(crate) const CALM: f64 = 0.5;
/// A shorter rest is saved up, since timers are coarse.
pub(crate) const MIN_REST: Duration = Duration::from_millis(5);

/// The share is halved for each fifth of a deadline beyond the target. One late vote says little:
/// a large block makes it late with no background work at all.
pub(crate) const HALVINGS_A_DEADLINE: f64 = 5.0;
/// It doubles each second while half of a deadline is to spare below the target.
pub(crate) const DOUBLINGS_A_SECOND: f64 = 2.0;
/// A node whose votes are late for other reasons must still become complete, and serve others.
pub(crate) const MIN_SHARE: f64 = 1.0 / 16.0;
/// While votes only wait for peers, it is at least this part of the time for which the cores are idle.
pub(crate) const OF_THE_IDLE_TIME: f64 = 1.0 / 3.0;
/// A queue that is beyond its bound lowers even that, by the square of its pressure up to this.
pub(crate) const MAX_PRESSURE: f64 = 4.0;
/// A report limits growth until the next block's has surely come.
pub(crate) const REPORT_LIFETIME: Duration = Duration::from_millis(1500);
/// Reports that come within this time are about one event, and only the highest of them counts.
pub(crate) const EVENT_WINDOW: Duration = Duration::from_millis(500);
/// What the work has used is forgotten over about so long.
pub(crate) const USAGE_WINDOW: Duration = Duration::from_secs(2);

const _: () = assert!(EVENT_WINDOW.as_millis() < REPORT_LIFETIME.as_millis());
