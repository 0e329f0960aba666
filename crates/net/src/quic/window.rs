//! Congestion control for bursts over links that lose packets. Told the time; does no I/O.
//!
//! A block's data comes in a burst each second, and has a few round trips to arrive. So the window
//! starts large, and idling does not shrink it. Once a round trip it is judged by the *queue*, which is
//! how much longer than the path's best its packets took, and by the share of them that was lost:
//!
//! - Light loss without a queue is the link's own, and means nothing.
//! - Heavy loss, loss beside a queue, or a long queue cuts the window to what the path has carried.
//! - With no queue, a window that is in use grows.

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
/// For so long after a cut, the window grows slowly.
const CAUTION: Duration = Duration::from_secs(3);
/// The path's best is that of the last one or two such spans, since routes change.
const SPAN: Duration = Duration::from_secs(10);

#[derive(Clone)]
pub(super) struct Window {
    bytes: f64,
    round: Round,
    /// What was sent before this says nothing of the present window.
    cut: Option<Instant>,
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
        Self { bytes: FIRST, round, cut: None, best, span: now, with_room: [0.0; 2] }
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
        } else if queue < SHORT_QUEUE && loss < LIGHT_LOSS && used >= self.bytes / 4.0 {
            // A burst is paced over its share of a round trip, so a window that it does not fill delays it too.
            let is_cautious = self.cut.is_some_and(|cut| now < cut + CAUTION);
            self.bytes = MOST.min(self.bytes * if is_cautious { 1.25 } else { 2.0 });
        }
    }
}

impl Controller for Window {
    fn on_ack(&mut self, now: Instant, sent: Instant, bytes: u64, _: bool, _: &RttEstimator) {
        self.acked(now, sent, bytes);
    }

    fn on_end_acks(&mut self, now: Instant, in_flight: u64, _: bool, _: Option<u64>) {
        if self.round.began.is_some() {
            self.round.most_in_flight = self.round.most_in_flight.max(in_flight as f64);
        }
        if in_flight == 0 {
            self.judge(now);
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

    /// A sender that always has data. Returns, for the last 10 s of 12, the share of the link that it
    /// used, the share of its packets that overflowed the queue, and their mean wait in it.
    fn download(mbit_s: u32, queue_ms: u64, loss: f64) -> (f64, f64, Duration) {
        let (start, mut rng) = (Instant::now(), StdRng::seed_from_u64(1));
        let (mut window, mut flight) = (Window::new(start), VecDeque::new());
        let a_packet = Duration::from_micros(8 * PACKET) / mbit_s;
        let (mut free, mut credit) = (start, 0.0);
        let (mut passed, mut dropped, mut waited) = (0, 0, Duration::ZERO);
        for now in (0..240_000).map(|tick| start + tick * TICK) {
            if now == start + Duration::from_secs(2) {
                (passed, dropped, waited) = (0, 0, Duration::ZERO);
            }
            while let Some((sent, _, is_lost)) = flight.pop_front_if(|(_, due, _)| *due <= now) {
                if is_lost {
                    window.on_congestion_event(now, sent, false, PACKET);
                } else {
                    window.acked(now, sent, PACKET);
                    window.on_end_acks(now, flight.len() as u64 * PACKET, false, None);
                }
            }
            credit = (credit + 1.25 * window.bytes * TICK.div_duration_f64(ROUND_TRIP)).min(15e3);
            while credit >= PACKET as f64 && flight.len() as u64 * PACKET < window.window() {
                credit -= PACKET as f64;
                let overflows = free - now > Duration::from_millis(queue_ms);
                if overflows {
                    dropped += 1;
                } else {
                    (passed, waited) = (passed + 1, waited + (free - now));
                    free = free.max(now) + a_packet;
                }
                flight.push_back((now, free + ROUND_TRIP, overflows || rng.random_bool(loss)));
            }
        }
        let used = (a_packet * passed).as_secs_f64() / 10.0;
        (used, f64::from(dropped) / f64::from(passed + dropped), waited / passed)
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
