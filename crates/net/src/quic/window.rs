//! Congestion control for bursts over links that lose packets. Told the time; does no I/O.
//!
//! A block's data comes in a burst each second, and has a few round trips to arrive. So the window
//! starts large, and idling does not shrink it. Once a round trip it is judged by the *queue*, which is
//! how much longer than the path's best its packets took, and by the share of them that was lost:
//!
//! - Light loss without a queue is the link's own, and means nothing.
//! - Heavy loss, loss beside a queue, or a long queue cuts the window to what the path has carried.
//! - With no queue, a window that is in use grows.
//!
//! The queue may be another's, such as the fill's, or a machine's stall. No cut shortens that, and nothing grows
//! beside it. So a cut for delay ends with its burst, and one for loss wears off.

use std::{
    any::Any,
    sync::Arc,
    time::{Duration, Instant},
};

use quinn::congestion::{Controller, ControllerFactory};
use quinn_proto::RttEstimator;

/// In bytes. The most fills a gigabit link whose round trip is 64 ms.
const FIRST: f64 = 2e6;
const LEAST: f64 = 15e3;
const MOST: f64 = 8e6;
/// Others may keep a queue long, and would take all that a window gave up for that alone.
const LEAST_WITHOUT_LOSS: f64 = 128e3;
/// A smaller burst says nothing of a larger window.
const SAMPLE: f64 = 64e3;
const LIGHT_LOSS: f64 = 0.04;
const HEAVY_LOSS: f64 = 0.1;
/// So many lost bytes can be chance, however few were sent.
const CHANCE: f64 = 3e3;
/// The link's own loss is that of about so many of the latest bytes.
const REMEMBERED: f64 = 4e6;
const SHORT_QUEUE: Duration = Duration::from_millis(20);
const LONG_QUEUE: Duration = Duration::from_millis(50);
/// For so long after a cut, the window grows slowly. And so often, what a cut for loss has left doubles.
const CAUTION: Duration = Duration::from_secs(3);
/// The path's best is that of the last one or two such spans, since routes change.
const SPAN: Duration = Duration::from_secs(10);

#[derive(Clone)]
pub(super) struct Window {
    bytes: f64,
    round: Round,
    /// What was sent before this says nothing of the present window.
    cut: Option<Instant>,
    /// The last cut for loss, and what it left.
    overflowed: Option<(Instant, f64)>,
    /// The best round trips of the last span and of this one, and when this one began.
    best: [Duration; 2],
    span: Instant,
    /// The bytes that were lately lost and sent while the path had room.
    with_room: [f64; 2],
}

/// From one acknowledgement to that of a packet sent after it, or to the end of the burst. A long queue
/// would make that too long to wait.
#[derive(Clone, Default)]
struct Round {
    began: Option<Instant>,
    ended: Option<Instant>,
    acked: f64,
    lost: f64,
    /// The sum of the seconds that each acknowledged byte took.
    took: f64,
    most_in_flight: f64,
}

impl Window {
    fn new(now: Instant) -> Self {
        let (round, best) = (Round::default(), [Duration::MAX; 2]);
        Self {
            bytes: FIRST,
            round,
            cut: None,
            overflowed: None,
            best,
            span: now,
            with_room: [0.0; 2],
        }
    }

    /// The share of packets that the link loses by itself.
    pub fn own_loss(&self) -> f64 {
        let [lost, sent] = self.with_room;
        ((lost - CHANCE) / sent.max(SAMPLE)).clamp(0.0, HEAVY_LOSS)
    }

    fn acked(&mut self, now: Instant, sent: Instant, bytes: u64) {
        // The losses that an acknowledgement shows are told after it, so its round waits for those.
        if self.round.ended.is_some_and(|ended| ended < now) {
            self.judge(now);
        }
        if now > self.span + SPAN {
            (self.best, self.span) = ([self.best[1], Duration::MAX], now);
        }
        self.best[1] = self.best[1].min(now - sent);
        if Some(sent) >= self.cut {
            self.round.acked += bytes as f64;
            self.round.took += bytes as f64 * (now - sent).as_secs_f64();
            let began = *self.round.began.get_or_insert(now);
            if sent >= began || now - began > 2 * (self.best() + LONG_QUEUE) {
                self.round.ended = Some(now);
            }
        }
    }

    fn best(&self) -> Duration {
        self.best[0].min(self.best[1])
    }

    fn judge(&mut self, now: Instant) {
        let Round { acked, lost, took, most_in_flight: used, .. } = std::mem::take(&mut self.round);
        if acked == 0.0 {
            return;
        }
        let loss = (lost - CHANCE).max(0.0) / (acked + lost);
        let (best, took) = (self.best(), Duration::from_secs_f64(took / acked));
        let queue = took.saturating_sub(best);
        if queue < SHORT_QUEUE && loss < HEAVY_LOSS {
            let [was_lost, was_sent] = self.with_room.map(|it| it / (acked / REMEMBERED).exp());
            self.with_room = [was_lost + lost, was_sent + acked + lost];
        }
        if used < SAMPLE.min(self.bytes / 4.0) {
            return;
        }
        let overflows = loss > if queue > SHORT_QUEUE { LIGHT_LOSS } else { HEAVY_LOSS };
        if overflows || queue > LONG_QUEUE {
            let drained = (best + SHORT_QUEUE).div_duration_f64(took).min(1.0);
            let carried = used.min(self.bytes) * (1.0 - loss) * drained;
            let least = if overflows { LEAST } else { LEAST_WITHOUT_LOSS.min(self.bytes) };
            (self.bytes, self.cut) = (carried.max(self.bytes / 4.0).max(least), Some(now));
            self.overflowed = overflows.then_some((now, self.bytes)).or(self.overflowed);
            tracing::debug!(bytes = self.bytes, used, ?queue, loss, overflows, "a window is cut");
        } else if queue < SHORT_QUEUE && loss < LIGHT_LOSS && used >= self.bytes / 4.0 {
            // A burst is paced over its share of a round trip, so a window that it does not fill delays it too.
            let is_cautious = self.cut.is_some_and(|cut| now < cut + CAUTION);
            self.bytes = MOST.min(self.bytes * if is_cautious { 1.25 } else { 2.0 });
        }
    }

    /// The next burst begins as a new connection's would, as far as recent loss allows.
    fn end_burst(&mut self, now: Instant) {
        let worn_off =
            |(at, bytes): (Instant, f64)| bytes * (now - at).div_duration_f64(CAUTION).exp2();
        self.bytes = self.bytes.max(self.overflowed.map_or(FIRST, worn_off).min(FIRST));
    }
}

impl Controller for Window {
    fn on_ack(&mut self, now: Instant, sent: Instant, bytes: u64, _: bool, _: &RttEstimator) {
        self.acked(now, sent, bytes);
    }

    fn on_end_acks(&mut self, now: Instant, in_flight: u64, has_sent_all: bool, _: Option<u64>) {
        if self.round.began.is_some() {
            self.round.most_in_flight = self.round.most_in_flight.max(in_flight as f64);
        }
        if in_flight == 0 {
            self.judge(now);
        }
        if has_sent_all && (in_flight as f64) < LEAST {
            self.end_burst(now);
        }
    }

    fn on_congestion_event(&mut self, now: Instant, sent: Instant, _: bool, lost: u64) {
        if Some(sent) >= self.cut {
            self.round.lost += lost as f64;
        }
        if self.round.ended.is_some() {
            self.judge(now);
        }
    }

    fn on_mtu_update(&mut self, _: u16) {}

    fn window(&self) -> u64 {
        self.bytes as u64
    }

    fn initial_window(&self) -> u64 {
        FIRST as u64
    }

    fn clone_box(&self) -> Box<dyn Controller> {
        Box::new(self.clone())
    }

    fn into_any(self: Box<Self>) -> Box<dyn Any> {
        self
    }
}

pub(super) struct Windows;

impl ControllerFactory for Windows {
    fn build(self: Arc<Self>, now: Instant, _: u16) -> Box<dyn Controller> {
        Box::new(Window::new(now))
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use rand::{RngExt, SeedableRng, rngs::StdRng};

    use super::*;

    const PACKET: u64 = 1450;
    const ROUND_TRIP: Duration = Duration::from_millis(100);
    const TICK: Duration = Duration::from_micros(50);

    /// One sender, and a link that drops what would wait for longer than its `queue`.
    struct Link {
        window: Window,
        now: Instant,
        a_packet: Duration,
        queue: Duration,
        loss: f64,
        /// How long each packet waits behind those of others.
        others: Duration,
        rng: StdRng,
        unsent: u64,
        flight: VecDeque<(Instant, Instant, bool)>,
        free: Instant,
        credit: f64,
        /// The packets that passed and that overflowed, and the sum of their waits.
        counts: (u32, u32, Duration),
    }

    impl Link {
        fn new(mbit_s: u32, queue_ms: u64, loss: f64) -> Self {
            let now = Instant::now();
            Self {
                window: Window::new(now),
                now,
                a_packet: Duration::from_micros(8 * PACKET) / mbit_s,
                queue: Duration::from_millis(queue_ms),
                loss,
                others: Duration::ZERO,
                rng: StdRng::seed_from_u64(1),
                unsent: 0,
                flight: VecDeque::new(),
                free: now,
                credit: 0.0,
                counts: Default::default(),
            }
        }

        fn tick(&mut self) {
            let Self { window, flight, unsent, free, credit, now, .. } = self;
            let (now, (passed, dropped, waited)) = (*now, &mut self.counts);
            while let Some((sent, _, is_lost)) = flight.pop_front_if(|(_, due, _)| *due <= now) {
                if is_lost {
                    *unsent += 1;
                    window.on_congestion_event(now, sent, false, PACKET);
                } else {
                    window.acked(now, sent, PACKET);
                    window.on_end_acks(now, flight.len() as u64 * PACKET, *unsent == 0, None);
                }
            }
            *credit = (*credit + 1.25 * window.bytes * TICK.div_duration_f64(ROUND_TRIP)).min(15e3);
            while *unsent > 0
                && *credit >= PACKET as f64
                && flight.len() as u64 * PACKET < window.window()
            {
                (*credit, *unsent) = (*credit - PACKET as f64, *unsent - 1);
                let overflows = *free - now > self.queue;
                if overflows {
                    *dropped += 1;
                } else {
                    (*passed, *waited) = (*passed + 1, *waited + (*free - now));
                    *free = now.max(*free) + self.a_packet;
                }
                let due = now.max(*free) + self.others + ROUND_TRIP;
                flight.push_back((now, due, overflows || self.rng.random_bool(self.loss)));
            }
            self.now += TICK;
        }

        fn run(&mut self, time: Duration) {
            (0..time.as_micros() / TICK.as_micros()).for_each(|_| self.tick());
        }

        /// One of a burst a second. Returns the milliseconds until it is acknowledged.
        fn burst(&mut self, bytes: u64) -> u128 {
            let began = self.now;
            self.unsent = bytes / PACKET;
            while self.unsent > 0 || !self.flight.is_empty() {
                self.tick();
            }
            let took = self.now - began;
            self.run(Duration::from_secs(1).saturating_sub(took));
            took.as_millis()
        }

        fn share_dropped(&self) -> f64 {
            f64::from(self.counts.1) / f64::from(self.counts.0 + self.counts.1)
        }
    }

    /// A sender that always has data. Returns, for the last 10 s of 12, the share of the link that it
    /// used, the share of its packets that overflowed the queue, and their mean wait in it.
    fn download(mbit_s: u32, queue_ms: u64, loss: f64) -> (f64, f64, Duration) {
        let mut link = Link { unsent: u64::MAX / 2, ..Link::new(mbit_s, queue_ms, loss) };
        link.run(Duration::from_secs(2));
        link.counts = Default::default();
        link.run(Duration::from_secs(10));
        let (passed, _, waited) = link.counts;
        ((link.a_packet * passed).as_secs_f64() / 10.0, link.share_dropped(), waited / passed)
    }

    /// The milliseconds for a large burst beside a short queue, after small ones have met with trouble and so many more have not.
    fn after_trouble(queue_ms: u64, loss: f64, more: usize) -> u128 {
        let mut link = Link::new(1000, 100, 0.0);
        link.burst(1500);
        (link.others, link.loss) = (Duration::from_millis(queue_ms), loss);
        (0..3).for_each(|_| _ = link.burst(200_000));
        (link.others, link.loss) = (Duration::from_millis(25), 0.0);
        (0..more).for_each(|_| _ = link.burst(20_000));
        link.burst(600_000)
    }

    #[test]
    fn a_queue_that_others_made_does_not_slow_the_next_burst() {
        let (took, usual) = (after_trouble(60, 0.0, 0), after_trouble(0, 0.0, 0));
        assert!(took <= usual, "{took} ms against {usual}");
    }

    #[test]
    fn heavy_loss_slows_the_next_burst_and_wears_off_without_large_ones() {
        let (took, usual) =
            ([0, 20].map(|it| after_trouble(25, 0.2, it)), after_trouble(0, 0.0, 0));
        assert!(took[0] > 2 * usual && took[1] <= usual, "{took:?} ms against {usual}");
    }

    #[test]
    fn bursts_on_a_thin_link_take_little_more_than_their_bytes_and_do_not_flood_it() {
        for (mbit_s, queue_ms) in
            [5, 20, 50].into_iter().flat_map(|it| [(it, 20), (it, 100), (it, 2000)])
        {
            // They take half of the link.
            let (mut link, bytes) = (Link::new(mbit_s, queue_ms, 0.0), u64::from(mbit_s) * 62_500);
            (0..5).for_each(|_| _ = link.burst(bytes));
            link.counts = Default::default();
            let longest = (0..20).map(|_| link.burst(bytes)).max();
            let (dropped, is_shallow) = (link.share_dropped(), queue_ms < 100);
            println!("{mbit_s} Mbit/s, {queue_ms} ms: {longest:?} {dropped}");
            assert!(longest < Some(if is_shallow { 850 } else { 650 }));
            assert!(dropped < if is_shallow { 0.2 } else { 0.1 });
        }
    }

    #[test]
    fn a_link_of_any_speed_is_filled_despite_light_loss_and_is_not_flooded() {
        for mbit_s in [5, 20, 100, 500] {
            for (queue_ms, loss) in [(100, 0.0), (100, 0.03), (10, 0.01), (2000, 0.0)] {
                let (used, dropped, waited) = download(mbit_s, queue_ms, loss);
                println!("{mbit_s} Mbit/s, {queue_ms} ms, {loss}: {used} {dropped} {waited:?}");
                assert!(used > 0.9 && dropped < if queue_ms < 20 { 0.2 } else { 0.01 });
                assert!(waited.as_millis() < if mbit_s < 20 { 400 } else { 50 });
            }
        }
    }
}
