//! The time by which the engine's timeouts and the mesh's rate limits run. No step of the wall clock moves it.

use std::{
    sync::LazyLock,
    time::{Duration, Instant, SystemTime},
};

use commonware_runtime::{Clock, Supervisor};

use super::Context;

/// The wall clock's first reading, plus the monotonic time since.
pub(crate) fn steady() -> SystemTime {
    static START: LazyLock<(SystemTime, Instant)> =
        LazyLock::new(|| (SystemTime::now(), Instant::now()));
    START.0 + START.1.elapsed()
}

impl Context {
    /// For a handshake, whose timestamps another machine checks. A clock that is put right must count there.
    pub fn on_wall_clock(&self) -> Self {
        Self { clock: SystemTime::now, ..self.child("handshake") }
    }
}

impl Clock for Context {
    fn current(&self) -> SystemTime {
        (self.clock)()
    }

    fn sleep(&self, duration: Duration) -> impl Future<Output = ()> + Send + 'static + use<> {
        tokio::time::sleep(duration)
    }

    fn sleep_until(
        &self,
        deadline: SystemTime,
    ) -> impl Future<Output = ()> + Send + 'static + use<> {
        tokio::time::sleep(deadline.duration_since(self.current()).unwrap_or_default())
    }
}

impl governor::clock::Clock for Context {
    type Instant = SystemTime;

    fn now(&self) -> SystemTime {
        self.current()
    }
}

impl governor::clock::ReasonablyRealtime for Context {}
