//! The time by which the engine's timeouts and the mesh's rate limits run. No step of the wall clock moves it.

use std::{
    sync::{Arc, LazyLock},
    time::{Duration, Instant, SystemTime},
};

use commonware_runtime::{Clock, Supervisor};
use futures::{FutureExt, future::BoxFuture};

use super::Context;

/// The part of the engine that votes. It sleeps only until its view times out, and anew after each event.
/// The protocol is safe whenever a timeout comes.
pub(super) const VOTER: &str = "voter";

/// Makes what ends a sleep before its time.
pub(crate) type Alarm = Arc<dyn Fn() -> BoxFuture<'static, ()> + Send + Sync>;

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
        let alarm = self.alarm.as_ref().map_or_else(|| std::future::pending().boxed(), |it| it());
        tokio::time::timeout(deadline.duration_since(self.current()).unwrap_or_default(), alarm)
            .map(drop)
    }
}

impl governor::clock::Clock for Context {
    type Instant = SystemTime;

    fn now(&self) -> SystemTime {
        self.current()
    }
}

impl governor::clock::ReasonablyRealtime for Context {}
