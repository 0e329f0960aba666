//! Bounds what validators can cost this node: the bytes held, and the rate at which each is read.
//!
//! The transport's queues count messages, and a message may be as long as a block. So each long
//! one carries its own charge, which is given back when its last byte is dropped, in whatever queue
//! or cache that is.
//!
//! Each member has an even *share* of one budget, which nobody can take from it, and which holds all that an honest
//! one sends unasked. Only whole blocks need more, and those come out of common pools:
//!
//! | Beyond its sender's or receiver's share | When the pool is full |
//! |---|---|
//! | A message that is arriving | The peer that was asked longest ago, or never, is hung up on |
//! | One that has arrived | It is lost, as from a full queue. So is any but a reply to a request for a block |
//! | One that is to be sent | The peer that has read nothing for longest is hung up on |
//!
//! The rate is one leaky bucket for each peer, which pays for its messages on every channel, for
//! their bytes, and for the blocks that it asks for. A peer over its rate is not read, so nothing is lost.

use std::{
    collections::HashMap,
    sync::{
        Arc, OnceLock, Weak,
        atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use bytes::{Buf, Bytes};
use commonware_cryptography::ed25519::PublicKey;
use commonware_runtime::{Error, IoBuf, IoBufs, Sink, Stream};
use kestrel_limit::LeakyBucket;
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::params::MAX_MESSAGE;

/// Messages up to this long are bounded well enough by their number. Votes are, so they never
/// suffer for a peer's blocks.
const SHORT: usize = 1024;
/// All shares together. In the largest set, each is still a piece of the largest slice.
const SHARES: usize = 512 << 20;
const MOST_SHARE: usize = 64 << 20;
/// The pools. A validator asks for four blocks at once.
const ARRIVING: usize = 8 * MAX_MESSAGE;
const ARRIVED: usize = 8 * MAX_MESSAGE;
const LEAVING: usize = 256 << 20;
/// A long message is written in steps of this size. It is also the least stake in a pool, so those are few.
const STEP: usize = 128 << 10;
/// More than the four blocks that a validator asks for at once, unless they are very full.
const REPLIES_A_PEER: usize = 2 * MAX_MESSAGE;
/// To find, encode and send a block takes about so many times the CPU of receiving its bytes.
const REPLY_WEIGHT: usize = 4;
/// A peer may spend this much of its rate at once, which pays for half its share, within these bounds.
const BURST: Duration = Duration::from_secs(2);
const LEAST_AT_ONCE: usize = 2 * MAX_MESSAGE;
const MOST_AT_ONCE: usize = 32 << 20;
/// The channel of requests for blocks, and how the transport begins its messages.
pub(super) const BLOCKS: u8 = 4;
const OF_BLOCKS: [u8; 2] = [0, BLOCKS];

pub(super) struct Backlogs {
    /// How many may connect.
    pub members: AtomicUsize,
    peers: Mutex<HashMap<PublicKey, Arc<Usage>>>,
    arriving: Pool,
    arrived: Counter,
    leaving: Pool,
    hang_up: Box<dyn Fn(&PublicKey) + Send + Sync>,
}

/// One peer's part. Its usage outlives the peer's connection until nothing is held or owed.
#[derive(Clone)]
pub(super) struct Backlog(Arc<Usage>, Arc<Backlogs>);

struct Usage {
    peer: PublicKey,
    received: Counter,
    unsent: Counter,
    rate: Mutex<LeakyBucket>,
    /// When it was last asked for a block, and when it last took bytes or was given its first to take.
    asked: Mutex<Option<Instant>>,
    moved: Mutex<Option<Instant>>,
    is_writing: AtomicBool,
}

type Counter = Arc<AtomicUsize>;

/// Bytes that hanging up on their peer would free.
struct Pool {
    capacity: usize,
    /// The least loses first.
    rank: fn(&Usage) -> Option<Instant>,
    stakes: Mutex<Vec<Weak<Stake>>>,
}

struct Stake(usize, Arc<Usage>);

struct Charged {
    message: IoBuf,
    counter: Counter,
    _stake: Option<Arc<Stake>>,
}

impl Backlogs {
    pub fn new(hang_up: impl Fn(&PublicKey) + Send + Sync + 'static) -> Arc<Self> {
        let pool = |capacity, rank| Pool { capacity, rank, stakes: Mutex::default() };
        let (arriving, leaving) =
            (pool(ARRIVING, |it| *it.asked.lock()), pool(LEAVING, |it| *it.moved.lock()));
        let (members, peers, arrived) = Default::default();
        Arc::new(Self { members, peers, arriving, arrived, leaving, hang_up: Box::new(hang_up) })
    }

    pub fn of(self: &Arc<Self>, peer: &PublicKey) -> Backlog {
        let mut peers = self.peers.lock();
        if !peers.contains_key(peer) {
            let now = Instant::now().into_std();
            peers.retain(|_, it| {
                Arc::strong_count(it) > 1
                    || it.received.load(Relaxed) + it.unsent.load(Relaxed) > 0
                    || !it.rate.lock().level(now).is_zero()
            });
        }
        let usage = peers.entry(peer.clone()).or_insert_with(|| {
            let (received, unsent, rate, asked, moved, is_writing) = Default::default();
            Arc::new(Usage { peer: peer.clone(), received, unsent, rate, asked, moved, is_writing })
        });
        Backlog(usage.clone(), self.clone())
    }

    fn share(&self) -> usize {
        MOST_SHARE.min(SHARES / self.members.load(Relaxed).max(1))
    }
}

impl Backlog {
    /// Counts so many `bytes` and that much `more` against the peer's rate. Returns for how long it must not be read, if at all.
    pub fn spend(&self, bytes: usize, more: Duration) -> Option<Duration> {
        let at_once = (self.1.share() / 2).clamp(LEAST_AT_ONCE, MOST_AT_ONCE);
        let bursts = if bytes > SHORT { bytes as f64 / at_once as f64 } else { 0.0 };
        let (mut rate, now) = (self.0.rate.lock(), Instant::now().into_std());
        rate.add(now, more + BURST.mul_f64(bursts));
        rate.level(now).checked_sub(BURST)
    }

    /// Records a request for a block to this peer.
    pub fn ask(&self) {
        *self.0.asked.lock() = Some(Instant::now());
    }

    /// A message from the peer, charged until it is dropped, if there is room for it.
    pub fn receive(&self, message: IoBufs) -> Option<IoBufs> {
        let (Self(usage, all), length) = (self, message.len());
        if length <= SHORT {
            return Some(message);
        }
        let is_reply = || message.chunk().starts_with(&OF_BLOCKS) && usage.asked.lock().is_some();
        let counter = add(&usage.received, length, all.share())
            .or_else(|| is_reply().then(|| add(&all.arrived, length, ARRIVED))?)?;
        Some(Charged::wrap(message, counter, None))
    }

    /// A reply to the peer, which pays for it, unless too many are waiting for it.
    pub fn reply(&self, message: IoBufs) -> Option<IoBufs> {
        let (Self(usage, all), length) = (self, message.len());
        self.spend(REPLY_WEIGHT * length, Duration::ZERO);
        if length <= SHORT {
            return Some(message);
        }
        let counter = add(&usage.unsent, length, REPLIES_A_PEER)?;
        if !usage.is_writing.load(Relaxed) {
            *usage.moved.lock() = Some(Instant::now());
        }
        let stake = (counter.load(Relaxed) > all.share()).then(|| self.stake(&all.leaving, length));
        Some(Charged::wrap(message, counter, stake))
    }

    /// Counts in `pool` until it is dropped, or its peer is hung up on, which may be at once.
    fn stake(&self, pool: &Pool, bytes: usize) -> Arc<Stake> {
        let stake = Arc::new(Stake(bytes.max(STEP), self.0.clone()));
        let mut stakes = pool.stakes.lock();
        let mut live = Vec::from_iter(stakes.iter().filter_map(Weak::upgrade));
        live.push(stake.clone());
        while live.iter().map(|it| it.0).sum::<usize>() > pool.capacity
            && let Some(loser) = live.iter().map(|it| &it.1).min_by_key(|it| (pool.rank)(it))
        {
            let peer = loser.peer.clone();
            tracing::debug!(%peer, "hanging up on a validator, to make room for others' blocks");
            (self.1.hang_up)(&peer);
            live.retain(|it| it.1.peer != peer);
        }
        *stakes = live.iter().map(Arc::downgrade).collect();
        stake
    }
}

/// The same counter, unless it would be over `most`.
fn add(counter: &Counter, length: usize, most: usize) -> Option<Counter> {
    let within = |held: usize| Some(held + length).filter(|held| *held <= most);
    counter.fetch_update(Relaxed, Relaxed, within).ok().map(|_| counter.clone())
}

impl Charged {
    fn wrap(message: IoBufs, counter: Counter, _stake: Option<Arc<Stake>>) -> IoBufs {
        Bytes::from_owner(Self { message: message.coalesce(), counter, _stake }).into()
    }
}

impl AsRef<[u8]> for Charged {
    fn as_ref(&self) -> &[u8] {
        self.message.as_ref()
    }
}

impl Drop for Charged {
    fn drop(&mut self) {
        self.counter.fetch_sub(self.message.len(), Relaxed);
    }
}

/// Either half of a connection, below its encryption. It counts what is under way, once the peer is known.
pub(super) struct Staked<T>(pub T, pub Arc<OnceLock<Backlog>>);

impl<T> Staked<T> {
    fn stake(&self, pool: fn(&Backlogs) -> &Pool, length: usize) -> Option<Arc<Stake>> {
        let backlog = self.1.get().filter(|it| length > it.1.share())?;
        Some(backlog.stake(pool(&backlog.1), length))
    }

    fn moved(&self, is_writing: bool) {
        if let Some(Backlog(usage, _)) = self.1.get() {
            *usage.moved.lock() = Some(Instant::now());
            usage.is_writing.store(is_writing, Relaxed);
        }
    }
}

impl<I: Stream> Stream for Staked<I> {
    async fn recv(&mut self, length: usize) -> Result<IoBufs, Error> {
        let _stake = self.stake(|it| &it.arriving, length);
        self.0.recv(length).await
    }

    fn peek(&self, most: usize) -> &[u8] {
        self.0.peek(most)
    }
}

impl<O: Sink> Sink for Staked<O> {
    async fn send(&mut self, bytes: impl Into<IoBufs> + Send) -> Result<(), Error> {
        let mut bytes = bytes.into();
        self.moved(true);
        let _stake = self.stake(|it| &it.leaving, bytes.len());
        while !bytes.is_empty() {
            self.0.send(bytes.split_to(bytes.len().min(STEP))).await?;
            self.moved(!bytes.is_empty());
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests;
