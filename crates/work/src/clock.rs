//! The clock by which evidence ages. Unlike [`Instant::now`] and all timers, it runs while the machine is suspended.

use std::{
    sync::LazyLock,
    time::{Duration, Instant},
};

use nix::time::ClockId;

#[cfg(target_os = "linux")]
const SINCE_BOOT: ClockId = ClockId::CLOCK_BOOTTIME;
/// On macOS this one counts sleep.
#[cfg(not(target_os = "linux"))]
const SINCE_BOOT: ClockId = ClockId::CLOCK_MONOTONIC;
/// How soon after waking a sleeper notices that its time has come.
const LOOK_EVERY: Duration = Duration::from_secs(1);

/// It can be compared only with other readings of this clock.
pub fn now() -> Instant {
    static FIRST: LazyLock<(Instant, Duration)> = LazyLock::new(|| (Instant::now(), since_boot()));
    let (first, then) = *FIRST;
    first + since_boot().saturating_sub(then)
}

/// Waits until [`now`] has reached `deadline`.
pub async fn sleep_until(deadline: Instant) {
    while now() < deadline {
        tokio::time::sleep(LOOK_EVERY.min(deadline - now())).await;
    }
}

fn since_boot() -> Duration {
    SINCE_BOOT.now().expect("every kernel has this clock").into()
}
