//! Notices when the wall clock is set back.
//!
//! The engine's timeouts and the mesh's rate limits run on the wall clock. If that goes back by an
//! hour they wait an hour longer, and f + 1 such validators halt the chain. Going forward only
//! times one view out early.
//!
//! One reading from a clock that was ahead for a moment is enough for such a wait. So every reading that
//! they take is compared with the one before.

use std::time::{Duration, Instant, SystemTime};

use parking_lot::Mutex;

use crate::params::{MAX_STEP_BACK, SLOW_TICK};

/// The wall clock, as one run of the engine has seen it.
pub(crate) struct WallClock {
    wall: Box<dyn Fn() -> SystemTime + Send + Sync>,
    seen: Mutex<Seen>,
}

#[derive(Default)]
struct Seen {
    /// The last reading, and a moment just after it.
    last: Option<(SystemTime, Instant)>,
    /// The longest step back between two readings.
    lost: Duration,
}

impl WallClock {
    pub fn new(wall: impl Fn() -> SystemTime + Send + Sync + 'static) -> Self {
        Self { wall: Box::new(wall), seen: Mutex::default() }
    }

    pub fn read(&self) -> SystemTime {
        let mut seen = self.seen.lock();
        // The wall clock's span encloses the steady one's, so a pause cannot look like a step.
        let due = seen.last.map(|(wall, steady)| wall + steady.elapsed());
        let now = (self.wall)();
        let lost = due.and_then(|due| due.duration_since(now).ok()).unwrap_or_default();
        *seen = Seen { last: Some((now, Instant::now())), lost: lost.max(seen.lost) };
        now
    }

    /// Returns by how much, once the clock has been set back by more than is tolerated.
    pub async fn set_back(&self) -> Duration {
        loop {
            self.read();
            let lost = self.seen.lock().lost;
            if lost > MAX_STEP_BACK {
                return lost;
            }
            tokio::time::sleep(SLOW_TICK).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn only_a_long_step_back_is_reported() {
        // A step ahead, a short step back, and then a long one.
        let offsets = Mutex::new([0, 9000, 9000, 8999, 8999, 0].into_iter());
        let wall = move || SystemTime::now() + Duration::from_secs(offsets.lock().next().unwrap());
        assert!(WallClock::new(wall).set_back().await > Duration::from_secs(8000));
    }
}
