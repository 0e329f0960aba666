//! Tells a peer that is slow from a link that is full.
//!
//! A fixed timeout cannot. On a full link it asks again for what is already coming, which keeps the
//! link full. So a reply that is overdue is excused for as long as its connection *keeps pace*:
//!
//! - a reply has begun on it, and has not ended;
//! - it has its share of what the fastest connection has;
//! - and all together have their share of the link's *capacity*, the most that it has carried.
//!
//! A silent peer fails the first test, and one that drips fails one of the others. The capacity is
//! halved whenever connections fail the last test together, or a reply that was arriving is given up.
//! Neither excuses the reply that caused it, so another peer gets to show that the link is faster.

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
/// How often an overdue reply is looked at.
const TICK: Duration = Duration::from_millis(50);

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
    fastest: Rate,
    capacity: f64,
    slow_connections: usize,
}

#[derive(Debug, Default)]
struct Connection {
    rate: Rate,
    bytes: u64,
    arriving: usize,
    /// Since it was last idle, it has had its share of a link that seemed to have room.
    is_slow: bool,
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

    fn raise(&mut self, now: Instant, least: f64) -> f64 {
        self.0.insert((self.at(now).max(least), now)).0
    }
}

impl Default for Link {
    fn default() -> Self {
        let (total, fastest) = Default::default();
        Self { total, fastest, capacity: FIRST_CAPACITY, slow_connections: 0 }
    }
}

impl Link {
    fn halve_capacity(&mut self) {
        self.capacity = (self.capacity / 2.0).max(LEAST_CAPACITY);
    }
}

impl Downlink {
    /// For a new connection.
    pub fn flow(&self) -> Flow {
        Flow { link: self.clone(), own: Arc::default() }
    }
}

impl Flow {
    /// Counts bytes as they are read from the connection.
    pub fn received(&self, now: Instant, bytes: usize) {
        let (mut own, mut link) = (self.own.lock(), self.link.0.lock());
        own.bytes += bytes as u64;
        link.fastest.raise(now, own.rate.add(now, bytes));
        link.capacity = link.total.add(now, bytes).max(link.capacity);
    }

    /// The bytes a second that all connections on its link have lately received.
    pub fn link_rate(&self, now: Instant) -> f64 {
        self.link.0.lock().total.at(now)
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
        self.own.lock().arriving += 1;
        Arriving(self)
    }

    /// Whether an overdue reply is coming as fast as the link allows, so that to ask another peer
    /// would only slow it. Ask only about one that is overdue: the answer counts as a measurement.
    pub fn keeps_pace(&self, now: Instant) -> bool {
        let (mut own, mut link) = (self.own.lock(), self.link.0.lock());
        if own.arriving == 0 || own.rate.at(now) < SHARE * link.fastest.at(now) {
            return false;
        }
        let is_full = link.total.at(now) >= SHARE * link.capacity;
        if !is_full && !std::mem::replace(&mut own.is_slow, true) {
            link.slow_connections += 1;
            if link.slow_connections > 1 {
                link.halve_capacity();
            }
        }
        is_full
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
        if own.arriving == 0 && std::mem::take(&mut own.is_slow) {
            self.0.link.0.lock().slow_connections -= 1;
        }
    }
}

#[cfg(test)]
mod tests;
