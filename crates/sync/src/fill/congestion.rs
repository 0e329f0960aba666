//! How fast chunks are asked for. Told the time; does no I/O.
//!
//! The fill shares a link, cores and a disk with votes and answers, and is limited on each by what
//! is measured there.
//!
//! - **The link.** TCP alone would keep its queue full. So a window of bytes in flight follows
//!   delay: it grows while the queue is shorter than [`TARGET_QUEUE`], and shrinks once it is longer.
//!   The queue is measured by small probes on the lane that queries take. A chunk's own delay would
//!   not do, since it also waits for lost packets and for its connection's congestion window.
//!   A chunk takes up the bytes that it is expected to have, and is split if those are too many.
//!   The paths that have been asked for blocks take up the same window, and never wait for it. So the fill
//!   makes room as they set out, and not once they have met its queue.
//!   Whatever others take, the fill keeps [`LEAST_SHARE`] of what arrives.
//! - **A peer's link.** A queue there shows in no median of probes, and moves to this node's link once others serve
//!   too. So a chunk takes the window to no new height if it waited longer than usual, and its peer's probe did too.
//!   Lost packets delay only the chunk.
//! - **Cores and disk.** Chunks that have come take turns in the fill's [`Job`]. No more are asked
//!   for while too many are waiting for theirs.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, Instant};

use kestrel_work::Job;

use crate::params::congestion::{
    BACKLOG_A_THREAD, FEEDBACK, FIRST_LATENCY, FIRST_WINDOW, FULL, LATELY, LEAST_RATE, LEAST_SHARE,
    LONGEST_LATENCY, MAX_IN_FLIGHT, MAX_SPLIT_LEVELS, MAX_WINDOW, MIN_WINDOW, PROBE_EVERY, SAMPLES,
    SLACK, SLOW_START, TARGET_QUEUE, USUAL_WAIT_GROWS,
};

/// The chunks that have been asked for and are not yet stored.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct InFlight {
    /// How many are expected, and their bytes.
    pub chunks: usize,
    pub bytes: f64,
    /// The part of those bytes that is waiting for a peer, and not for this node's own threads.
    pub on_network: f64,
    /// How many have come.
    pub backlog: usize,
}

pub(super) struct Congestion {
    /// In bytes, as far as the queue allows.
    window: f64,
    largest_window: f64,
    /// The bytes a second that the whole node is receiving.
    pub link_rate: f64,
    has_met_queue: bool,
    /// From asking to having, smoothed over all peers.
    latency: Duration,
    /// The part of that beyond each peer's round trip.
    wait: Duration,
    /// The least of that, which creeps up, and as of when.
    usual_wait: Option<(Duration, Instant)>,
    /// Whether the last chunk waited in a queue on its own path.
    piles_up: bool,
    queued: VecDeque<Duration>,
    next_send: Option<Instant>,
    next_probe: Option<Instant>,
    /// When each chunk of the last [`LATELY`] was asked for, and how many of `all_sent` came before it.
    sent: VecDeque<(Instant, f64)>,
    all_sent: f64,
    /// When the window was last [`FULL`], and with how many bytes. It grows only while it is what limits the rate.
    last_full: Option<(Instant, f64)>,
    /// Since the last line of the log.
    longest_queue: Duration,
    job: Arc<Job>,
}

impl Congestion {
    pub fn new(job: Arc<Job>) -> Self {
        Self {
            window: FIRST_WINDOW,
            largest_window: FIRST_WINDOW,
            link_rate: 0.0,
            has_met_queue: false,
            latency: FIRST_LATENCY,
            wait: FIRST_LATENCY,
            usual_wait: None,
            piles_up: false,
            queued: VecDeque::new(),
            next_send: None,
            next_probe: None,
            sent: VecDeque::new(),
            all_sent: 0.0,
            last_full: None,
            longest_queue: Duration::ZERO,
            job,
        }
    }

    pub fn window(&self) -> f64 {
        self.window_beside(0.0)
    }

    /// What so many bytes of `paths` leave of the window.
    fn window_beside(&self, paths: f64) -> f64 {
        let rate = LEAST_RATE.clamp(LEAST_SHARE.0 * self.link_rate, LEAST_SHARE.1 * self.link_rate);
        // With no limit on the latency, a window that lengthens it would grow for that reason.
        let share = rate * self.latency.min(LONGEST_LATENCY).as_secs_f64();
        (self.window - paths).max(share.clamp(MIN_WINDOW, MAX_WINDOW))
    }

    /// How many bytes were asked for lately, and so are likely to be soon.
    pub fn lately(&mut self, now: Instant) -> f64 {
        while self.sent.pop_front_if(|(sent, _)| now > *sent + LATELY).is_some() {}
        self.sent.front().map_or(0.0, |(_, before)| self.all_sent - before)
    }

    /// When a chunk is late, so that others are asked for in its place.
    pub fn patience(&self) -> Duration {
        Duration::from_millis(300) + 4 * self.latency
    }

    /// When to give it up.
    pub fn timeout(&self) -> Duration {
        Duration::from_millis(1200) + self.patience()
    }

    /// Whether there is room for another chunk, while so many bytes of `paths` are on their way. That may
    /// overrun the window, by at most a half.
    pub fn may_send(&mut self, now: Instant, flights: InFlight, paths: f64) -> bool {
        // A small share takes longer over the same backlog, and the oldest chunks would grow stale.
        let room = (BACKLOG_A_THREAD * self.job.threads()) as f64 * self.job.background().share();
        if flights.backlog as f64 >= room || flights.chunks >= MAX_IN_FLIGHT {
            return false;
        }
        // Paths help to make the window full, or it would never grow where some are always on their way.
        let left = self.window_beside(paths);
        let taken = (self.window - left).max(0.0);
        if flights.on_network >= FULL * (self.window - taken) {
            self.last_full = Some((now, flights.on_network + taken));
        }
        flights.bytes < left && self.paced_until(now).is_none()
    }

    /// By how many levels to split a chunk of so many bytes, if it is too large for the link. A peer
    /// sends each at once, and at 10 Mbit/s a usual one overflows a queue of 100 ms by itself.
    pub fn split(&self, bytes: f64) -> Option<usize> {
        let halves = 2.0 * bytes / self.window();
        (halves > 1.0).then(|| (halves.log2().ceil() as usize + 1).min(MAX_SPLIT_LEVELS))
    }

    /// When the next chunk is to go, if that is not yet.
    pub fn paced_until(&self, now: Instant) -> Option<Instant> {
        self.next_send?.checked_sub(SLACK).filter(|at| *at > now)
    }

    /// A chunk of so many bytes is being asked for. Returns whether a probe should go ahead of it.
    pub fn sent(&mut self, now: Instant, bytes: f64) -> bool {
        if self.next_send.is_none() {
            self.job.background().start_slowly();
        }
        self.sent.push_back((now, self.all_sent));
        self.all_sent += bytes;
        // A window is spread over nearly a round trip. Sent at once, it would all be queue.
        let spacing = self.latency.mul_f64(0.9 * bytes / self.window());
        self.next_send = Some(self.next_send.map_or(now, |at| at.max(now)) + spacing.min(LATELY));
        let probes = self.next_probe <= Some(now);
        self.next_probe = self.next_probe.max(probes.then(|| now + PROBE_EVERY));
        probes
    }

    /// Whether so little is asked for that any delay must have another cause.
    pub fn is_idle(&self) -> bool {
        self.window() < 2.0 * MIN_WINDOW
    }

    /// A probe took so much longer than its peer's best.
    pub fn probed(&mut self, queued: Duration) {
        if self.queued.len() == SAMPLES {
            self.queued.pop_front();
        }
        self.queued.push_back(queued);
    }

    /// A chunk took so much longer than its peer's best round trip, and that peer's last probe was so long `queued`.
    pub fn waited(&mut self, now: Instant, wait: Duration, queued: Duration) {
        self.wait = (7 * self.wait + wait.min(self.patience())) / 8;
        let crept = |(usual, at): (Duration, Instant)| usual + (now - at).mul_f64(USUAL_WAIT_GROWS);
        let usual = self.usual_wait.map_or(self.wait, crept).min(self.wait);
        self.usual_wait = Some((usual, now));
        self.piles_up = (self.wait - usual).min(queued) > TARGET_QUEUE;
    }

    /// A chunk came after `latency`. It was `expected` to have so many bytes, and had `bytes`.
    pub fn arrived(&mut self, now: Instant, latency: Duration, expected: f64, bytes: f64) {
        let latency = latency.min(self.patience());
        // An estimate that timeouts have blown up must not outlast them.
        self.latency = ((7 * self.latency + latency) / 8).min(FIRST_LATENCY + 4 * latency);

        // Over one round trip this moves the window to what would have met the target.
        let delay = self.queueing_delay();
        self.longest_queue = self.longest_queue.max(delay);
        let spare = TARGET_QUEUE.as_secs_f64() - delay.as_secs_f64();
        let gain = (spare / self.latency.max(FEEDBACK).as_secs_f64()).max(-0.5);
        self.has_met_queue |= gain < 0.0;
        let gain = if self.has_met_queue { gain } else { gain.max(SLOW_START) };
        // A short queue shows room only if the window was really used. Peers that lack most of
        // what is asked for answer at once with next to nothing.
        let was_full = self.last_full.is_some_and(|(at, _)| now < at + 2 * self.latency);
        if gain < 0.0 || (was_full && bytes >= expected / 2.0) {
            let most = self.ceiling();
            self.window = (self.window + gain * bytes.min(expected)).clamp(MIN_WINDOW, most);
            self.largest_window = self.largest_window.max(self.window);
        }
    }

    /// A window that is unused, or whose chunks wait elsewhere, has shown nothing of this link.
    fn ceiling(&self) -> f64 {
        let tried = self.last_full.filter(|_| !self.piles_up).map_or(0.0, |(_, bytes)| bytes);
        (tried / FULL).clamp(self.largest_window, MAX_WINDOW)
    }

    /// Nothing has come for a whole timeout, so the link may be far slower than it seemed.
    pub fn starved(&mut self) {
        self.window = (self.window / 2.0).max(MIN_WINDOW);
        self.latency = (2 * self.latency).min(Duration::from_secs(2));
    }

    pub fn log(&mut self, now: Instant, flights: InFlight, queue: usize) {
        let longest = std::mem::take(&mut self.longest_queue);
        tracing::debug!(
            kb_a_second = (self.lately(now) / LATELY.as_secs_f64() / 1e3) as u64,
            window_kb = (self.window() / 1e3) as u64,
            in_flight = flights.chunks,
            latency_ms = self.latency.as_millis(),
            queueing_ms = self.queueing_delay().as_millis(),
            longest_ms = longest.as_millis(),
            share = format_args!("{:.2}", self.job.background().share()),
            backlog = flights.backlog,
            queue,
            "the fill's pace"
        );
    }

    fn queueing_delay(&self) -> Duration {
        let mut sorted = Vec::from(self.queued.clone());
        sorted.sort_unstable();
        sorted.get(sorted.len() / 2).copied().unwrap_or_default()
    }
}
