//! How fast chunks are asked for. Told the time; does no I/O.
//!
//! The fill shares a link, cores and a disk with votes and answers, and is limited on each by what
//! is measured there.
//!
//! - **The link.** TCP alone would keep its queue full. So the window of chunks in flight follows
//!   delay: it grows while the queue is shorter than [`TARGET_QUEUE`], and shrinks once it is longer.
//!   The queue is measured by small probes on the lane that queries take. A chunk's own delay would
//!   not do, since it also waits for lost packets and for its connection's congestion window.
//!   Where one chunk is too much for the link, the window counts chunks of an eighth the size.
//! - **Cores and disk.** Chunks that have come take turns in the fill's [`Job`]. No more are asked
//!   for while too many are waiting for theirs.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, Instant};

use kestrel_work::Job;

const TARGET_QUEUE: Duration = Duration::from_millis(15);
const MIN_WINDOW: f64 = 1.0;
const FIRST_WINDOW: f64 = 2.0;
/// Small chunks lie so many levels below the usual ones.
const SMALL_CHUNK_LEVELS: usize = 3;
const FIRST_LATENCY: Duration = Duration::from_millis(100);
/// Enough for a gigabit link to peers that answer in 300 ms.
const MAX_WINDOW: f64 = 256.0;
/// The median of so many delays is used, so a few peers cannot move the window.
const SAMPLES: usize = 7;
const PROBE_EVERY: Duration = Duration::from_millis(10);
const LATELY: Duration = Duration::from_millis(600);
/// Time lost between two polls may be made up to this much.
const SLACK: Duration = Duration::from_millis(5);
/// Chunks that may wait for each thread, so that the link keeps running while a block is executed
/// and then stored, which together can take over half a second.
const BACKLOG_A_THREAD: usize = 128;

pub(super) struct Congestion {
    window: f64,
    has_small_chunks: bool,
    /// From asking to having, smoothed over all peers.
    latency: Duration,
    queued: VecDeque<Duration>,
    next_send: Option<Instant>,
    next_probe: Option<Instant>,
    /// When each chunk of the last [`LATELY`] was asked for.
    sent: VecDeque<Instant>,
    /// When the window last held a chunk back. It grows only while it is what limits the rate.
    last_full: Option<Instant>,
    /// Since the last line of the log.
    longest_queue: Duration,
    job: Arc<Job>,
}

impl Congestion {
    pub fn new(job: Arc<Job>) -> Self {
        Self {
            window: FIRST_WINDOW,
            has_small_chunks: false,
            latency: FIRST_LATENCY,
            queued: VecDeque::new(),
            next_send: None,
            next_probe: None,
            sent: VecDeque::new(),
            last_full: None,
            longest_queue: Duration::ZERO,
            job,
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

    /// When a chunk is late, so that others are asked for in its place.
    pub fn patience(&self) -> Duration {
        Duration::from_millis(300) + 4 * self.latency
    }

    /// When to give it up.
    pub fn timeout(&self) -> Duration {
        Duration::from_millis(1200) + self.patience()
    }

    /// So many chunks are on the network, and a `backlog` of others has come and is not yet stored.
    pub fn may_send(&mut self, now: Instant, in_flight: usize, backlog: usize) -> bool {
        // A small share takes longer over the same backlog, and the oldest chunks would grow stale.
        if backlog as f64
            >= (BACKLOG_A_THREAD * self.job.threads()) as f64 * self.job.background().share()
        {
            return false;
        }
        if 4 * (in_flight + 1) >= 3 * self.window() {
            self.last_full = Some(now);
        }
        in_flight < self.window() && self.paced_until(now).is_none()
    }

    /// When the next chunk is to go, if that is not yet.
    pub fn paced_until(&self, now: Instant) -> Option<Instant> {
        self.next_send?.checked_sub(SLACK).filter(|at| *at > now)
    }

    /// A chunk is being asked for. Returns whether a probe should go ahead of it.
    pub fn sent(&mut self, now: Instant) -> bool {
        if self.next_send.is_none() {
            self.job.background().start_slowly();
        }
        self.sent.push_back(now);
        // A window is spread over nearly a round trip. Sent at once, it would all be queue.
        let gap = self.latency.mul_f64(0.9 / self.window);
        self.next_send = Some(self.next_send.map_or(now, |at| at.max(now)) + gap.min(LATELY));
        let probes = self.next_probe <= Some(now);
        self.next_probe = self.next_probe.max(probes.then(|| now + PROBE_EVERY));
        probes
    }

    /// Whether so little is asked for that any delay must have another cause.
    pub fn is_idle(&self) -> bool {
        self.window() < FIRST_WINDOW as usize
    }

    /// A probe took so much longer than its peer's best.
    pub fn probed(&mut self, queued: Duration) {
        if self.queued.len() == SAMPLES {
            self.queued.pop_front();
        }
        self.queued.push_back(queued);
    }

    /// A chunk came after `latency`. Its reply had this `share` of the bytes of a whole chunk. The
    /// smaller they are, the more of them fit into the queue that is to spare.
    pub fn arrived(&mut self, now: Instant, latency: Duration, share: f64) {
        let latency = latency.min(self.patience());
        // An estimate that timeouts have blown up must not outlast them.
        self.latency = ((7 * self.latency + latency) / 8).min(FIRST_LATENCY + 4 * latency);

        // Over one round trip this moves the window to what would have met the target.
        let delay = self.queueing_delay();
        self.longest_queue = self.longest_queue.max(delay);
        let spare = TARGET_QUEUE.as_secs_f64() - delay.as_secs_f64();
        let step = (spare / self.latency.max(TARGET_QUEUE).as_secs_f64()).max(-0.5);
        let step = step.max((step / share).min(1.0));
        if step < 0.0 || self.last_full.is_some_and(|at| now < at + 2 * self.latency) {
            self.window = (self.window + step).clamp(MIN_WINDOW, MAX_WINDOW);
        }
        // At 10 Mbit/s a usual chunk overflows a queue of 100 ms by itself, and votes lose packets.
        self.has_small_chunks |= self.window < FIRST_WINDOW && delay > 4 * TARGET_QUEUE;
        if self.has_small_chunks && self.window() >> SMALL_CHUNK_LEVELS >= FIRST_WINDOW as usize {
            (self.has_small_chunks, self.window) = (false, FIRST_WINDOW);
        }
    }

    /// How many levels below the usual chunks to ask for.
    pub fn levels_down(&self) -> usize {
        if self.has_small_chunks { SMALL_CHUNK_LEVELS } else { 0 }
    }

    /// Nothing has come for a whole timeout, so the link may be far slower than it seemed.
    pub fn starved(&mut self) {
        self.window = (self.window / 2.0).max(MIN_WINDOW);
        self.latency = (2 * self.latency).min(Duration::from_secs(2));
    }

    pub fn log(&mut self, now: Instant, in_flight: usize, backlog: usize, queue: usize) {
        let longest = std::mem::take(&mut self.longest_queue);
        tracing::debug!(
            chunks_a_second = (self.lately(now) as f64 / LATELY.as_secs_f64()) as u64,
            window = self.window(),
            in_flight,
            latency_ms = self.latency.as_millis(),
            queueing_ms = self.queueing_delay().as_millis(),
            longest_ms = longest.as_millis(),
            share = format_args!("{:.2}", self.job.background().share()),
            times = ?self.job.take_times(),
            backlog,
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
