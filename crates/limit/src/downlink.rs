//! Tells a peer that is slow from a link that is full.
//!
//! A fixed timeout cannot. On a full link it asks again for what is already coming, which keeps the
//! link full. So a reply that is overdue is excused for as long as its connection *keeps pace*:
//!
//! - a reply has begun on it, and has not ended;
//! - it has its share of what the fastest connection has;
//! - and all such connections together have their share of the link's *capacity*, the most that it has carried.
//!
//! A silent peer fails the first test, and one that drips fails one of the others. The capacity is
//! halved whenever connections fail the last test together, or a reply that was arriving is given up.
//! Neither excuses the reply that caused it, so another peer gets to show that the link is faster.
//!
//! On a link that overflows, TCP shares too unevenly for the second test. Such a link is *jammed*: most
//! pings wait in its queue, which no minority of peers can feign. The second test is then
//! left out, and a connection that fails another has some grace, in proportion to that wait. So have
//! [short exchanges](Downlink::allow).

use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio::time::sleep;

/// The time over which rates are averaged. It bridges the wait for a lost packet.
const MEMORY: Duration = Duration::from_millis(200);
const SHARE: f64 = 0.25;
/// In bytes a second: 100 and 0.25 Mbit/s.
const FIRST_CAPACITY: f64 = 12.5e6;
const LEAST_CAPACITY: f64 = 31.25e3;
/// A link is jammed if most pings take so much longer than their connections' best.
const LONG_QUEUE: Duration = Duration::from_millis(50);
/// A packet that such a link drops is sent again after several times the wait in its queue.
const GRACE_IN_QUEUES: u32 = 8;
const LONGEST_GRACE: Duration = Duration::from_secs(2);
/// A ping counts for so long, and another of the same connection only after two thirds of that.
const PING_COUNTS: Duration = Duration::from_secs(6);
/// How often an overdue reply is looked at.
const TICK: Duration = Duration::from_millis(50);

/// Which of a peer's connections carries a call. A reply on one lane must never wait behind a reply
/// on another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Lane {
    /// Someone is waiting: heads, new blocks, witnesses, transfers.
    Urgent,
    /// Someone is waiting for a short reply: queries and probes. A server treats it as [`Self::Urgent`].
    Short,
    /// Background work: the fill and the block history.
    Bulk,
}

/// The link into a node, which all of its connections share. So do clones.
#[derive(Clone, Debug, Default)]
pub struct Downlink(Arc<Mutex<Link>>);

/// What arrives on one connection. Clones share it. The default has a link to itself.
#[derive(Clone, Debug, Default)]
pub struct Flow {
    link: Downlink,
    own: Arc<Mutex<Connection>>,
}

/// Counts a reply as arriving until it is dropped.
#[derive(Debug)]
pub struct Arriving<'a>(&'a Flow);

#[derive(Debug)]
struct Link {
    total: Rate,
    /// Of the connections on which a reply is arriving.
    active: Rate,
    fastest: Rate,
    capacity: f64,
    /// The most that it has ever carried.
    peak: f64,
    slow_connections: usize,
    /// How long each had waited, and when it came back. In order.
    pings: Vec<(Duration, Instant)>,
}

#[derive(Debug, Default)]
struct Connection {
    rate: Rate,
    bytes: u64,
    arriving: usize,
    /// Since it was last idle, it has had its share of a link that seemed to have room.
    is_slow: bool,
    /// Since when it has failed the tests.
    failed: Option<Instant>,
    /// The best round trip, and when the last one was counted.
    pinged: Option<(Duration, Instant)>,
}

/// Bytes a second, as of some time. It fades.
#[derive(Clone, Copy, Debug, Default)]
struct Rate(Option<(f64, Instant)>);

impl Rate {
    fn at(self, now: Instant) -> f64 {
        self.0.map_or(0.0, |(rate, then)| rate / (now - then).div_duration_f64(MEMORY).exp())
    }

    fn add(&mut self, now: Instant, bytes: usize) -> f64 {
        self.raise(now, self.at(now) + bytes as f64 / MEMORY.as_secs_f64())
    }

    /// Adds another rate, or with a `sign` of -1 takes it away.
    fn join(&mut self, other: Self, sign: f64) {
        let latest = [self.0, other.0].into_iter().flatten().map(|(_, at)| at).max();
        self.0 = latest.map(|now| (self.at(now) + sign * other.at(now), now));
    }

    fn raise(&mut self, now: Instant, least: f64) -> f64 {
        self.0.insert((self.at(now).max(least), now)).0
    }
}

impl Default for Link {
    fn default() -> Self {
        let (total, active, fastest, pings) = Default::default();
        let (capacity, peak) = (FIRST_CAPACITY, 0.0);
        Self { total, active, fastest, capacity, peak, slow_connections: 0, pings }
    }
}

impl Link {
    /// By how much most recent pings were slower than their connections' best.
    fn queue(&self, now: Instant) -> Duration {
        let recent = self.pings.iter().filter(|(_, at)| now < *at + PING_COUNTS);
        let median =
            (recent.clone().count() / 2).checked_sub(1).and_then(|n| recent.clone().nth(n));
        median.map_or(Duration::ZERO, |(waited, _)| *waited)
    }

    fn grace(&self, now: Instant) -> Duration {
        LONGEST_GRACE.min(GRACE_IN_QUEUES * self.queue(now).saturating_sub(LONG_QUEUE / 2))
    }

    fn halve_capacity(&mut self) {
        self.capacity = (self.capacity / 2.0).max(LEAST_CAPACITY);
    }
}

impl Downlink {
    /// For a new connection.
    pub fn flow(&self) -> Flow {
        Flow { link: self.clone(), own: Arc::default() }
    }

    /// The `patience` for a dial or a ping, lengthened by the wait in this link's queue. An idle link has
    /// none: its pings met one that has drained, or waited for a core.
    pub fn allow(&self, now: Instant, patience: Duration) -> Duration {
        let link = self.0.lock();
        let is_busy = link.total.at(now) > SHARE * link.capacity.min(link.peak);
        patience + link.grace(now) * u32::from(is_busy)
    }
}

impl Flow {
    /// Counts bytes as they are read from the connection.
    pub fn received(&self, now: Instant, bytes: usize) {
        let (mut own, mut link) = (self.own.lock(), self.link.0.lock());
        own.bytes += bytes as u64;
        link.fastest.raise(now, own.rate.add(now, bytes));
        link.active.add(now, if own.arriving > 0 { bytes } else { 0 });
        let total = link.total.add(now, bytes);
        (link.capacity, link.peak) = (total.max(link.capacity), total.max(link.peak));
    }

    /// The bytes a second that all connections on its link have lately received.
    pub fn link_rate(&self, now: Instant) -> f64 {
        self.link.0.lock().total.at(now)
    }

    /// Takes the time of a ping. Every connection should have one at least every 6 s.
    pub fn pinged(&self, now: Instant, round_trip: Duration) {
        let (mut own, mut link) = (self.own.lock(), self.link.0.lock());
        let (best, counted) = own.pinged.get_or_insert((round_trip, now));
        *best = round_trip.min(*best);
        if now >= *counted + PING_COUNTS * 2 / 3 {
            *counted = now;
            link.pings.retain(|(_, at)| now < *at + PING_COUNTS);
            link.pings.push((round_trip - *best, now));
            link.pings.sort_unstable();
        }
    }

    /// Whether most pings on its link have lately waited in a long queue.
    pub fn is_jammed(&self, now: Instant) -> bool {
        self.link.0.lock().queue(now) > LONG_QUEUE
    }

    /// How many bytes it has received.
    pub fn bytes(&self) -> u64 {
        self.own.lock().bytes
    }

    /// Whether a reply has begun and not ended.
    pub fn is_arriving(&self) -> bool {
        self.own.lock().arriving > 0
    }

    /// Says that a reply has begun.
    pub fn arriving(&self) -> Arriving<'_> {
        let mut own = self.own.lock();
        own.arriving += 1;
        if own.arriving == 1 {
            self.link.0.lock().active.join(own.rate, 1.0);
        }
        Arriving(self)
    }

    /// Whether an overdue reply is coming as fast as the link allows, so that to ask another peer
    /// would only slow it. Ask only about one that is overdue: the answer counts as a measurement.
    pub fn keeps_pace(&self, now: Instant) -> bool {
        let (mut own, mut link) = (self.own.lock(), self.link.0.lock());
        let queue = link.queue(now);
        let has_share = own.rate.at(now) >= SHARE * link.fastest.at(now) || queue > LONG_QUEUE;
        if own.arriving > 0 && has_share {
            let together = if queue > LONG_QUEUE { link.total } else { link.active };
            if together.at(now) >= SHARE * link.capacity {
                own.failed = None;
                return true;
            }
            if !std::mem::replace(&mut own.is_slow, true) {
                link.slow_connections += 1;
                if link.slow_connections > 1 {
                    link.halve_capacity();
                }
            }
        }
        own.failed.take_if(|at| now >= *at + 2 * LONGEST_GRACE);
        now - *own.failed.get_or_insert(now) < link.grace(now)
    }

    /// Says that a reply is being thrown away for its lateness. The next try then has a better chance.
    pub fn give_up(&self) {
        let mut own = self.own.lock();
        if std::mem::take(&mut own.is_slow) {
            let mut link = self.link.0.lock();
            link.slow_connections -= 1;
            link.halve_capacity();
        }
    }

    /// Returns when another peer should be asked too: after `patience`, once this does not keep pace.
    pub async fn late(&self, patience: Duration) {
        sleep(patience).await;
        while self.keeps_pace(tokio::time::Instant::now().into_std()) {
            sleep(TICK).await;
        }
    }

    /// A timeout for a `reply` on this connection, whose second half runs only while that does not keep pace.
    pub async fn timeout<T>(
        &self,
        patience: Duration,
        reply: impl Future<Output = T>,
    ) -> Option<T> {
        let expiry = async {
            sleep(patience / 2).await;
            for _ in 0..(patience / 2).div_duration_f64(TICK) as u32 {
                self.late(TICK).await;
            }
            self.give_up();
        };
        tokio::select! {
            biased;
            reply = reply => Some(reply),
            () = expiry => None,
        }
    }
}

impl Drop for Arriving<'_> {
    fn drop(&mut self) {
        let mut own = self.0.own.lock();
        own.arriving -= 1;
        if own.arriving == 0 {
            let mut link = self.0.link.0.lock();
            link.active.join(own.rate, -1.0);
            link.slow_connections -= usize::from(std::mem::take(&mut own.is_slow));
        }
    }
}

#[cfg(test)]
mod tests;
