//! The bodies of requests, from their first byte until they are answered.
//!
//! The clients of a proxy may all have its address, and any of them can send slowly. So nothing waits long
//! for a body that is still arriving. An address's large bodies are read one after another only as long as
//! that is quick, and a body takes its turn to be worked on only once it is whole. While whole ones wait for
//! the node, the rest stay unread, since they would only overrun the room.

use std::{
    collections::{BTreeMap, BTreeSet},
    net::IpAddr,
    pin::pin,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use axum::{
    body::{Body, HttpBody},
    http::HeaderMap,
};
use http_body_util::BodyExt;
use kestrel_client::{ErrorCode, MAX_BATCH};
use kestrel_ledger::Transfer;
use kestrel_limit::{ConcurrencyLimiter, InFlight, Permit, RateLimiter, Ties};
use parking_lot::Mutex;
use serde::de::DeserializeOwned;
use tokio::{sync::oneshot, time::timeout};

use super::{
    Limits,
    reply::{BINARY, JSON, Refusal, Reply, has_type},
    sender::Sender,
};

pub(super) const MAX_JSON_BYTES: usize = 16 << 10;
pub(super) const MAX_BATCH_BYTES: usize = MAX_BATCH * Transfer::SIZE;
/// A large body waits for its address's earlier ones for this part of the time that it may take itself.
const WAITS_A_STALL: u32 = 10;
/// That wait is counted in so many steps.
const STEPS_A_WAIT: u32 = 10;

type Room = Permit<Option<IpAddr>, oneshot::Sender<()>>;
/// An address, and a number that rises with each body.
type Place = (IpAddr, u64);

/// Each kind of body is read in a line of its own, so that no query holds up a payment.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Kind {
    Query,
    Submission,
}

/// What all bodies share.
pub(super) struct Bodies {
    /// Their bytes, by address. One that is worked on belongs to none, since to evict it would free nothing.
    room: ConcurrencyLimiter<Option<IpAddr>, oneshot::Sender<()>>,
    /// Each gives an address turns for as many bytes as a full batch has. None is ever charged.
    reading: [RateLimiter<IpAddr>; 2],
    working: RateLimiter<IpAddr>,
    /// Those that have no turn, and give their room to a younger one of their address.
    out_of_turn: Mutex<BTreeMap<Place, Arc<Room>>>,
    /// The large ones that are whole, and wait only for their turn to be worked on.
    backlog: Mutex<BTreeSet<(Kind, Place)>>,
    count: AtomicU64,
    stall: Duration,
}

/// One body's share of that, until this is dropped.
pub(super) struct Upload<'a> {
    bodies: &'a Bodies,
    sender: &'a Sender,
    kind: Kind,
    place: Place,
    room: Arc<Room>,
    evicted: oneshot::Receiver<()>,
    length: usize,
    turn: Option<InFlight>,
}

impl Bodies {
    pub fn new(limits: &Limits) -> Self {
        let weight = |address: &Option<IpAddr>| usize::from(address.is_some());
        Self {
            room: ConcurrencyLimiter::weighted(limits.body_bytes, Ties::RefuseNewcomer, weight),
            reading: [1, 1].map(RateLimiter::per_second),
            working: RateLimiter::per_second(1),
            out_of_turn: Mutex::default(),
            backlog: Mutex::default(),
            count: AtomicU64::new(0),
            stall: limits.stall,
        }
    }

    #[cfg(test)]
    pub fn held_by(&self, address: Option<IpAddr>) -> usize {
        self.room.held_by(address)
    }

    /// Reads a whole body of at most `limit` bytes. Only bytes that have arrived take room.
    pub async fn read<'a>(
        &'a self,
        kind: Kind,
        sender: &'a Sender,
        mut body: Body,
        limit: usize,
    ) -> Reply<(Vec<u8>, Upload<'a>)> {
        let length = body.size_hint().upper().unwrap_or(u64::MAX).min(limit as u64) as usize;
        let mut turn = None;
        if length > MAX_JSON_BYTES {
            turn = self.turn_to_read(kind, sender.address, length).await;
        }
        let ((guard, evicted), has_turn) = (oneshot::channel(), turn.is_some());
        let room = Arc::new(self.room.acquire(Some(sender.address), 0, guard).ok_or_else(busy)?);
        let place = (sender.address, self.count.fetch_add(1, Relaxed));
        let mut upload =
            Upload { bodies: self, sender, kind, place, room: room.clone(), evicted, length, turn };
        let reading = async {
            let mut bytes = Vec::new();
            while let Some(frame) = body.frame().await {
                let Ok(data) = frame.map_err(Refusal::malformed)?.into_data() else { continue };
                if bytes.len() + data.len() > limit {
                    let why = format!("the body is over {limit} bytes");
                    return Err(Refusal::new(ErrorCode::TooLarge, why));
                }
                while !room.grow(data.len(), limit) {
                    if room.is_evicted() || !self.evict_older(place, has_turn) {
                        return Err(busy());
                    }
                }
                if bytes.is_empty() && !has_turn {
                    self.out_of_turn.lock().insert(place, room.clone());
                }
                bytes.extend_from_slice(&data);
            }
            Ok(bytes)
        };
        let slow = |_| Refusal::new(ErrorCode::Timeout, "the body came too slowly");
        let bytes = upload.wait_for(timeout(self.stall, reading)).await?.map_err(slow)??;
        upload.length = bytes.len();
        Ok((bytes, upload))
    }

    /// Reads a body that must be JSON.
    pub async fn read_json<'a, T: DeserializeOwned>(
        &'a self,
        kind: Kind,
        sender: &'a Sender,
        headers: &HeaderMap,
        body: Body,
        limit: usize,
    ) -> Reply<(T, Upload<'a>)> {
        if !has_type(headers, JSON) {
            let why =
                format!("set Content-Type to {JSON}, or for a batch of transfers to {BINARY}");
            return Err(Refusal::new(ErrorCode::UnsupportedMediaType, why));
        }
        let (bytes, upload) = self.read(kind, sender, body, limit).await?;
        // Serde would also take a struct's fields as an array.
        if !bytes.trim_ascii_start().starts_with(b"{") {
            return Err(Refusal::malformed("expected a JSON object"));
        }
        Ok((serde_json::from_slice(&bytes).map_err(Refusal::malformed)?, upload))
    }

    /// None if the address's earlier bodies are slow. Time in which they wait for the node does not count.
    async fn turn_to_read(&self, kind: Kind, address: IpAddr, length: usize) -> Option<InFlight> {
        let mut in_turn = pin!(self.reading[kind as usize].acquire(address, share(length)));
        let (step, mut steps) = (self.stall / WAITS_A_STALL / STEPS_A_WAIT, 0);
        while steps < STEPS_A_WAIT {
            if let Ok(turn) = timeout(step, &mut in_turn).await {
                return Some(turn);
            }
            let places = (kind, (address, 0))..(kind, (address, u64::MAX));
            steps += u32::from(self.backlog.lock().range(places).next().is_none());
        }
        None
    }

    /// Frees the room of the address's oldest body that has no turn, if that must give way to this one.
    fn evict_older(&self, (address, number): Place, has_turn: bool) -> bool {
        let before = (address, 0)..(address, if has_turn { u64::MAX } else { number });
        let oldest = self.out_of_turn.lock().extract_if(before, |_, _| true).next();
        oldest.map(|(_, room)| room.evict()).is_some()
    }
}

impl Upload<'_> {
    /// Waits for something, unless the body must give way meanwhile. It is of no more use then.
    pub async fn wait_for<T>(&mut self, it: impl Future<Output = T>) -> Reply<T> {
        tokio::select! {
            biased;
            _ = &mut self.evicted => Err(busy()),
            it = it => Ok(it),
        }
    }

    /// Waits until what the body brings may be handed to the mempool. No query stands in that line.
    pub async fn turn_to_submit(&mut self) -> Reply<()> {
        let (working, sender, share) = (&self.bodies.working, self.sender, share(self.length));
        self.take(async {
            let turn = working.acquire(sender.address, share).await;
            sender.ready().await;
            turn
        })
        .await
    }

    /// Waits until what the body asks for may be looked up, in one line with its address's other long queries.
    pub async fn turn_to_query(&mut self) -> Reply<()> {
        self.take(self.sender.acquire(share(self.length))).await
    }

    async fn take(&mut self, turn: impl Future<Output = InFlight>) -> Reply<()> {
        if self.length > MAX_JSON_BYTES {
            self.bodies.backlog.lock().insert((self.kind, self.place));
        }
        self.turn = Some(self.wait_for(turn).await?);
        self.stop_waiting();
        self.room.reassign(None);
        Ok(())
    }

    fn stop_waiting(&self) {
        self.bodies.out_of_turn.lock().remove(&self.place);
        self.bodies.backlog.lock().remove(&(self.kind, self.place));
    }
}

impl Drop for Upload<'_> {
    fn drop(&mut self) {
        self.stop_waiting();
    }
}

/// The part of an address's turns that so many bytes take.
fn share(bytes: usize) -> f64 {
    bytes as f64 / MAX_BATCH_BYTES as f64
}

fn busy() -> Refusal {
    Refusal::new(ErrorCode::Busy, "too many requests are being read")
}
