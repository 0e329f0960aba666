//! Answers peers: the head with the way to it, new blocks for a few, and old blocks and headers as
//! fast as this node's votes allow.

pub(crate) mod slots;

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use kestrel_ledger::{Handover, MeshKey, Tip, Wire};
use kestrel_limit::RateLimiter;
use kestrel_net::{Caller, Lane, Origin, PerClass};
use kestrel_safety::Attestation;
use parking_lot::Mutex;
use tokio::{
    sync::Semaphore,
    time::{Instant, timeout},
};

use self::slots::{Slots, slots_for_a_crowd};
use crate::{
    archive::clip,
    demand::wait_for,
    demanded::Asker,
    framing::encode_list,
    params::{FOLLOWER_SLOTS, LONG_POLL, SHORT_GAP, VALIDATOR_SLOTS},
    poll::attestation::attestation_signature,
    shared::Shared,
    undecided::nonce_to_sign,
    wire::{
        BLOCK_BYTES, BLOCKS, HANDOVER_BYTES, HEAD, HEADER_BYTES, HEADERS, HELD, HeadReply,
        HeadRequest, MAX_BLOCKS, MAX_HANDOVERS, MAX_HEADERS, MAX_RANGES, Nonce, Slot, Span, Want,
    },
};

/// KiB served a second, to all strangers together, and as many to all validators.
const URGENT_RATE: u32 = 32 << 10;
/// Of this one, only the share that background work has, which is a sixteenth while votes are late.
const BULK_RATE: u32 = 256 << 10;
/// What a request for old blocks costs beside its reply, in KiB.
const A_READ: u32 = 64;
/// And each block from a folder of backups, whose certificate is verified.
const A_BACKED_UP_BLOCK: u32 = 128;
/// Reads of the archive at once, for strangers and for validators.
const READERS: usize = 2;
/// A caller that would wait longer for its turn is sent elsewhere.
const QUEUE_TIME: Duration = Duration::from_secs(1);

type Read = fn(&Arc<Shared>, Span) -> Vec<Bytes>;

pub(crate) struct Server {
    shared: Arc<Shared>,
    slots: Mutex<Slots>,
    urgent: PerClass<RateLimiter<Origin>>,
    bulk: PerClass<RateLimiter<Origin>>,
    readers: PerClass<Arc<Semaphore>>,
    /// A folder of backups may be slow, and must keep nobody from the archive.
    backup_readers: PerClass<Arc<Semaphore>>,
}

pub(crate) fn register(shared: &Arc<Shared>) -> Arc<Server> {
    let server = Arc::new(Server {
        shared: shared.clone(),
        slots: Mutex::default(),
        urgent: PerClass::new(|| {
            RateLimiter::per_second(URGENT_RATE).warn_as("the service of new blocks")
        }),
        bulk: PerClass::new(|| RateLimiter::per_second(BULK_RATE)),
        readers: PerClass::new(|| Arc::new(Semaphore::new(READERS))),
        backup_readers: PerClass::new(|| Arc::new(Semaphore::new(READERS))),
    });
    let heads = server.clone();
    shared.network.register(HEAD, move |caller, _, request| {
        let server = heads.clone();
        async move {
            let Ok(request) = HeadRequest::decode(request) else { return Bytes::new() };
            server.head(caller, request).await
        }
    });
    // Governors ask for certificates with no node's key. A header tells of no account.
    shared.network.open_to_all(HEAD, |request| {
        HeadRequest::decode(Bytes::copy_from_slice(request))
            .is_ok_and(|it| it.want == Want::Announcement)
    });
    let reads: [(_, Read); 2] = [(BLOCKS, read_blocks), (HEADERS, read_headers)];
    for (service, read) in reads {
        let server = server.clone();
        shared.network.register(service, move |caller, lane, request| {
            let server = server.clone();
            async move {
                let Ok(span) = Span::decode(request) else { return Bytes::new() };
                let mut first = span.heights().rev().take(MAX_BLOCKS);
                let uses_backups =
                    service == BLOCKS && first.any(|it| server.shared.is_only_backed_up(it));
                let shared = server.shared.clone();
                let read = move |_: &Shared| read(&shared, span);
                encode_list(server.in_turn(caller, lane, uses_backups, read).await.iter())
            }
        });
    }
    let holder = shared.clone();
    shared.network.register(HELD, move |_, _, request| {
        let spans = Span::decode(request).ok().and_then(|span| held(&holder, span));
        std::future::ready(spans.unwrap_or_default())
    });
    crate::history::claim::register(shared);
    server
}

fn read_blocks(shared: &Arc<Shared>, span: Span) -> Vec<Bytes> {
    let archived = |height| {
        shared.offered_from_archives().contains(&height).then_some(())?;
        let shared = shared.clone();
        let record = wait_for(async move { shared.fetch(height, false, Asker::Peer).await })??;
        Some(record.bytes().clone())
    };
    let records =
        span.heights().rev().map_while(|it| shared.read(it).ok().or_else(|| archived(it)));
    first_within(records, MAX_BLOCKS, BLOCK_BYTES, Bytes::len)
}

/// They need not be proven, since the caller follows the hashes itself.
fn read_headers(shared: &Arc<Shared>, span: Span) -> Vec<Bytes> {
    let headers = shared.archive.headers.read_down(span.heights());
    first_within(headers, MAX_HEADERS, HEADER_BYTES, Bytes::len)
}

/// The highest ranges of blocks in `span` that this node serves, and of those in its own archive. `None`
/// until it knows.
fn held(shared: &Shared, span: Span) -> Option<Bytes> {
    let kept = span.bottom.max(shared.lowest_kept())..=span.top.min(shared.height());
    let mut served = shared.backups.held(span.bottom..=*kept.end());
    served.extend(clip(&shared.offered_from_archives(), span.heights()));
    let inventory = shared.archive.blocks.inventory();
    let archived = inventory.held(kept.clone());
    served.extend(archived.clone());
    let lists = [Vec::from_iter(served), archived].map(|ranges| {
        encode_list(ranges.into_iter().rev().take(MAX_RANGES).map(|it| Span::from(it).encode()))
    });
    let is_listed = inventory.unlisted(kept).next().is_none();
    is_listed.then(|| encode_list(lists.iter()))
}

impl Server {
    pub(crate) async fn head(&self, caller: Caller, request: HeadRequest) -> Bytes {
        let (shared, HeadRequest { epoch, after, want }) = (&self.shared, request);
        if let (Want::Attestation(_), Some(key)) = (want, caller.validator) {
            shared.aggregators.lock().insert(MeshKey(key), Instant::now());
        }
        let claimed =
            matches!(want, Want::Feed | Want::Blocks).then(|| self.slot(caller, Slots::claim));
        let fed = claimed == Some(Slot::Granted);
        if want == Want::Announcement || (want == Want::Feed && fed) {
            let mut tip = shared.tip.subscribe();
            let newer = tip.wait_for(|tip| tip.as_ref().is_some_and(|tip| tip.height() > after));
            let _ = timeout(LONG_POLL, newer).await;
        }

        let (with_blocks, height) = (fed || want == Want::Blocks, shared.height());
        let extra_copy = with_blocks && height > after && !self.slots.lock().covers(caller, height);
        let slot = claimed.unwrap_or_else(|| self.slot(caller, Slots::peek));
        if !extra_copy && shared.lineage().since(epoch).is_empty() {
            return self.head_now(request, slot, with_blocks).encode();
        }
        // Handovers, and blocks that no slot pays for, wait their turn.
        let (origin, rate) = (caller.origin(), self.urgent.of(caller.origin()));
        let _turn = rate.acquire(origin, 1.0).await;
        let reply = self.head_now(request, slot, with_blocks).encode();
        rate.charge(origin, kibibytes(reply.len()));
        reply
    }

    fn head_now(&self, request: HeadRequest, slot: Slot, with_blocks: bool) -> HeadReply {
        let (shared, HeadRequest { epoch, after, want }) = (&self.shared, request);
        let blank = shared.attestation().blank;
        let decided_from = shared.undecided.decided_from(kestrel_work::clock::now());
        let tip = shared.tip.borrow().clone();
        let mut reply = HeadReply {
            slot,
            handovers: first_handovers(shared.lineage().since(epoch)),
            head: tip.as_ref().map(Tip::certified),
            signature: None,
            records: Vec::new(),
        };
        if with_blocks && reply.height() > after {
            let top = reply.height();
            let bottom = if top - after <= SHORT_GAP { after + 1 } else { top };
            let held = |height| shared.remembered(height).map(|record| record.bytes().clone());
            let records = (bottom..=top).rev().map_while(held);
            reply.records = first_within(records, MAX_BLOCKS, BLOCK_BYTES, Bytes::len);
        }
        if let Want::Attestation(nonce) = want {
            let nonce = nonce_to_sign(nonce, reply.height().max(after), decided_from);
            attest(shared, &mut reply, after, blank, &nonce);
        }
        reply
    }

    fn slot(&self, caller: Caller, how: fn(&mut Slots, Caller, usize, Instant) -> Slot) -> Slot {
        let shared = &self.shared;
        let slots = match shared.lineage().latest().index_of(&shared.key.mesh_key()) {
            _ if !shared.is_in_touch() => 0,
            Some(index) if shared.network.is_crowded() => {
                let validators = shared.lineage().latest().len();
                slots_for_a_crowd(index, validators, shared.height()).min(VALIDATOR_SLOTS)
            }
            Some(_) => VALIDATOR_SLOTS,
            None => FOLLOWER_SLOTS,
        };
        how(&mut self.slots.lock(), caller, slots, Instant::now())
    }

    /// Runs `read`. Empty if this node is busy.
    async fn in_turn(
        &self,
        caller: Caller,
        lane: Lane,
        uses_backups: bool,
        read: impl FnOnce(&Shared) -> Vec<Bytes> + Send + 'static,
    ) -> Vec<Bytes> {
        if lane == Lane::Bulk && self.shared.network.bulk_wait(caller).is_some() {
            return Vec::new();
        }
        let origin = caller.origin();
        let rate = if lane == Lane::Urgent { &self.urgent } else { &self.bulk }.of(origin).clone();
        let readers = if uses_backups { &self.backup_readers } else { &self.readers };
        let readers = readers.of(origin).clone();
        let turn = async { (rate.acquire(origin, 1.0).await, readers.acquire_owned().await) };
        let Ok(turn) = timeout(QUEUE_TIME, turn).await else { return Vec::new() };
        // The reader keeps the turn and pays, or a caller could have the disk read for nothing by
        // hanging up.
        let read = move |shared: &Shared| {
            let reply = read(shared);
            let mut cost = A_READ + kibibytes(reply.iter().map(Bytes::len).sum());
            cost += if uses_backups { A_BACKED_UP_BLOCK * reply.len() as u32 } else { 0 };
            if lane == Lane::Bulk {
                let share = shared.backfill.background().share();
                cost = (f64::from(cost.max(kibibytes(BLOCK_BYTES))) / share) as u32;
            }
            rate.charge(origin, cost);
            drop(turn);
            reply
        };
        self.shared.blocking(read).await
    }
}

/// Signs that nothing is final above the reply's head, or above the caller's tip if that is higher.
pub(crate) fn attest(
    shared: &Shared,
    reply: &mut HeadReply,
    after: u64,
    blank: bool,
    nonce: &Nonce,
) {
    reply.head.take_if(|head| head.header.height <= after);
    let attestation = Attestation { height: reply.height().max(after), blank };
    reply.signature =
        Some(attestation_signature(attestation, &shared.key, shared.genesis.chain_id(), nonce));
}

fn kibibytes(bytes: usize) -> u32 {
    bytes.div_ceil(1 << 10) as u32
}

/// The first of `items`, until there are `most` or they have reached so many `bytes`.
fn first_within<T>(
    mut items: impl Iterator<Item = T>,
    most: usize,
    bytes: usize,
    size_of: impl Fn(&T) -> usize,
) -> Vec<T> {
    let (mut first, mut size) = (Vec::new(), 0);
    while first.len() < most
        && size < bytes
        && let Some(item) = items.next()
    {
        size += size_of(&item);
        first.push(item);
    }
    first
}

fn first_handovers(handovers: &[Handover]) -> Vec<Handover> {
    first_within(handovers.iter().cloned(), MAX_HANDOVERS, HANDOVER_BYTES, |it| it.to_bytes().len())
}
