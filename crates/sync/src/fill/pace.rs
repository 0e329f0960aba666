//! How many chunks may be on their way, and how fast they are asked for.
//!
//! The fill shares its link with witnesses and queries, and TCP alone would keep that link's queue
//! full. So the window follows delay: it grows while chunks come about as fast as they ever have
//! from their peers, and shrinks once they queue for longer than [`TARGET_QUEUE`].

use std::collections::VecDeque;
use std::fmt;
use std::time::{Duration, Instant};

const TARGET_QUEUE: Duration = Duration::from_millis(25);
const MIN_WINDOW: f64 = 1.0;
const FIRST_WINDOW: f64 = 2.0;
/// Enough for a gigabit link to peers 150 ms away.
const MAX_WINDOW: f64 = 128.0;
/// The median of so many delays is used, so no one peer can move the window.
const SAMPLES: usize = 5;
const LATELY: Duration = Duration::from_millis(600);
/// Time lost between two polls may be made up to this much.
const SLACK: Duration = Duration::from_millis(5);

pub(super) struct Pace {
    window: f64,
    /// From asking to having, smoothed over all peers.
    latency: Duration,
    queued: VecDeque<Duration>,
    next_send: Option<Instant>,
    /// When each chunk of the last [`LATELY`] was asked for.
    sent: VecDeque<Instant>,
    /// When the window last held a chunk back. It grows only while it is what limits the rate.
    last_full: Option<Instant>,
}

impl fmt::Debug for Pace {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            f,
            "window {:.1}, latency {:.0?}, queued {:.0?}",
            self.window, self.latency, self.queued
        )
    }
}

impl Pace {
    pub fn new() -> Self {
        Self {
            window: FIRST_WINDOW,
            latency: Duration::from_millis(100),
            queued: VecDeque::new(),
            next_send: None,
            sent: VecDeque::new(),
            last_full: None,
        }
    }

    pub fn window(&self) -> usize {
        self.window as usize
    }

    /// How many chunks were asked for lately, and so are likely to be soon.
    pub fn lately(&mut self, now: Instant) -> usize {
        while self.sent.pop_front_if(|sent| now > *sent + LATELY).is_some() {}
        self.sent.len()
    }

    /// When to give a chunk up.
    pub fn timeout(&self) -> Duration {
        Duration::from_millis(1500) + 4 * self.latency
    }

    pub fn may_send(&mut self, now: Instant, in_flight: usize) -> bool {
        if 4 * (in_flight + 1) >= 3 * self.window() {
            self.last_full = Some(now);
        }
        in_flight < self.window() && self.paced_until(now).is_none()
    }

    /// When the next chunk is to go, if that is not yet.
    pub fn paced_until(&self, now: Instant) -> Option<Instant> {
        self.next_send?.checked_sub(SLACK).filter(|at| *at > now)
    }

    /// Spreads a window over most of a round trip. Sent at once, it would all be queue.
    pub fn sent(&mut self, now: Instant) {
        self.sent.push_back(now);
        let gap = self.latency.mul_f64(0.75 / self.window);
        self.next_send = Some(self.next_send.map_or(now, |at| at.max(now)) + gap);
    }

    /// A chunk came after `latency`, of which `queued` was more than its peer's best.
    pub fn arrived(&mut self, now: Instant, latency: Duration, queued: Duration) {
        self.latency = (7 * self.latency + latency) / 8;
        if self.queued.len() == SAMPLES {
            self.queued.pop_front();
        }
        self.queued.push_back(queued);
        let mut sorted = Vec::from(self.queued.clone());
        sorted.sort_unstable();

        // Over one round trip this moves the window to what would have met the target.
        let spare = TARGET_QUEUE.as_secs_f64() - sorted[sorted.len() / 2].as_secs_f64();
        let step = (spare / self.latency.max(TARGET_QUEUE).as_secs_f64()).max(-0.5);
        if step < 0.0 || self.last_full.is_some_and(|at| now < at + 2 * self.latency) {
            self.window = (self.window + step).clamp(MIN_WINDOW, MAX_WINDOW);
        }
    }

    /// Nothing has come for a whole timeout, so the link may be far slower than it seemed.
    pub fn starved(&mut self) {
        self.window = (self.window / 2.0).max(MIN_WINDOW);
        self.latency = (2 * self.latency).min(Duration::from_secs(2));
    }
}
