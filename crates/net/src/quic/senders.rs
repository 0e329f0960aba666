//! Holds each address to the datagrams that its connections have use for. Told the time.
//!
//! A fill takes as many datagrams as a flood, so no one rate can tell them apart. But what a connection
//! reads and writes has limits of its own. So each address has a low rate, and earns more by those bytes.
//! The rest is dropped before it is decrypted. All addresses without a connection count as one.

use std::{
    collections::HashMap,
    net::IpAddr,
    sync::Arc,
    time::{Duration, Instant},
};

use kestrel_limit::LeakyBucket;
use parking_lot::Mutex;

/// 5,000 a second, which is for acknowledgements, short messages and their parity.
const DATAGRAM: Duration = Duration::from_micros(200);
/// 50,000 datagrams, which fill all of one validator's windows before anything is read.
const BURST: Duration = Duration::from_secs(10);
/// About a third of a full one, which leaves room for parity and repeats.
const BYTES_A_DATAGRAM: u32 = 512;

#[derive(Debug, Default)]
pub(crate) struct Senders {
    known: Mutex<HashMap<IpAddr, Ration>>,
    unknown: Ration,
}

/// What one address may send. Each of its connections holds a clone.
#[derive(Clone, Debug, Default)]
pub(crate) struct Ration(Arc<Mutex<LeakyBucket>>);

impl Senders {
    /// It outlives the connections until it has drained, so connecting again gains nothing.
    pub fn ration(&self, ip: IpAddr, now: Instant) -> Ration {
        let mut known = self.known.lock();
        known.retain(|_, Ration(it)| Arc::strong_count(it) > 1 || !it.lock().level(now).is_zero());
        known.entry(ip).or_default().clone()
    }

    /// Counts so many datagrams, unless they are to be dropped.
    pub fn admit(&self, ip: IpAddr, datagrams: usize, now: Instant) -> bool {
        let known = self.known.lock();
        let Ration(bucket) = known.get(&ip).unwrap_or(&self.unknown);
        bucket.lock().try_add(now, DATAGRAM * datagrams as u32, BURST)
    }
}

impl Ration {
    /// So many bytes have been read from a stream, or written to one.
    pub fn earn(&self, bytes: usize, now: Instant) {
        self.0.lock().refund(now, DATAGRAM * bytes as u32 / BYTES_A_DATAGRAM);
    }
}
