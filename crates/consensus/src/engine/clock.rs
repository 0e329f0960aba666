//! Notices when the wall clock is set back.
//!
//! The engine's timeouts and the mesh's rate limits run on the wall clock. If that goes back by an
//! hour they wait an hour longer, and f + 1 such validators halt the chain. Going forward only
//! times one view out early.

use std::time::{Duration, Instant, SystemTime};

use crate::params::{MAX_STEP_BACK, SLOW_TICK};

/// Returns by how much, once the clock has been set back by more than is tolerated.
pub(crate) async fn set_back(wall: impl Fn() -> SystemTime) -> Duration {
    loop {
        // The wall clock's span encloses the steady one's, so a pause cannot look like a step.
        let (before, began) = (wall(), Instant::now());
        tokio::time::sleep(SLOW_TICK).await;
        let due = before + began.elapsed();
        match due.duration_since(wall()) {
            Ok(lost) if lost > MAX_STEP_BACK => return lost,
            _ => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;

    #[tokio::test]
    async fn only_a_long_step_back_is_reported() {
        // Two readings a tick: a step ahead, a short step back, and then a long one.
        let (offsets, readings) = ([0, 9000, 9000, 8999, 8999, 0], Cell::new(0));
        let wall = || {
            let offset = offsets[readings.replace(readings.get() + 1)];
            SystemTime::now() + Duration::from_secs(offset)
        };
        assert!(set_back(wall).await > Duration::from_secs(8000));
    }
}
