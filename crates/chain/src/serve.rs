//! Answers peers: the head with the way to it, new blocks for a few, and old blocks at a pace.

mod slots;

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
    framing::encode_list,
    history::vouching::{self, Word},
    params::{FOLLOWER_SLOTS, LONG_POLL, SHORT_GAP, VALIDATOR_SLOTS},
    poll::attestation::attestation_signature,
    shared::Shared,
    undecided::nonce_to_sign,
    wire::{
        BLOCK_BYTES, BLOCKS, BlocksRequest, HANDOVER_BYTES, HEAD, HeadReply, HeadRequest,
        MAX_BLOCKS, MAX_HANDOVERS, Nonce, Slot, VouchRequest, Want,
    },
};

/// KiB served a second, to all strangers together, and as many to all validators.
const URGENT_RATE: u32 = 32 << 10;
const BULK_RATE: u32 = 4 << 10;
/// What a request for old blocks costs beside its reply, in KiB.
const A_READ: u32 = 64;
/// Reads of the archive at once, for strangers and for validators.
const READERS: usize = 2;
/// A caller that would wait longer for its turn is sent elsewhere.
const QUEUE_TIME: Duration = Duration::from_secs(1);

pub(crate) struct Server {
    shared: Arc<Shared>,
    slots: Mutex<Slots>,
    urgent: PerClass<RateLimiter<Origin>>,
    bulk: PerClass<RateLimiter<Origin>>,
    readers: PerClass<Arc<Semaphore>>,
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
    });
    let heads = server.clone();
    shared.network.register(HEAD, move |caller, _, request| {
        let server = heads.clone();
        async move {
            let Ok(request) = HeadRequest::decode(request) else { return Bytes::new() };
            server.head(caller, request).await
        }
    });
    let blocks = server.clone();
    shared.network.register(BLOCKS, move |caller, lane, request| {
        let server = blocks.clone();
        async move {
            let Ok(request) = BlocksRequest::decode(request) else { return Bytes::new() };
            let read = move |shared: &Shared| {
                let records = collect_records(request, |height| shared.read(height).ok());
                (records.iter().map(Bytes::len).sum(), records)
            };
            encode_list(server.in_turn(caller, lane, read).await.iter())
        }
    });
    for &word in Word::ALL {
        let vouches = server.clone();
        shared.network.register(word.service(), move |caller, _, request| {
            let server = vouches.clone();
            async move {
                let Ok(request) = VouchRequest::decode(request) else { return Bytes::new() };
                server.in_turn(caller, Lane::Bulk, move |shared| vouch(shared, word, request)).await
            }
        });
    }
    server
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
        let decided_from = shared.undecided.decided_from(Instant::now());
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
            reply.records = collect_records(BlocksRequest { top, bottom }, held);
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

    /// Runs `read`, which also says how many bytes of the archive it took. Empty if this node is busy.
    async fn in_turn<T: Default + Send + 'static>(
        &self,
        caller: Caller,
        lane: Lane,
        read: impl FnOnce(&Shared) -> (usize, T) + Send + 'static,
    ) -> T {
        if lane == Lane::Bulk && self.shared.network.bulk_wait(caller).is_some() {
            return T::default();
        }
        let origin = caller.origin();
        let rate = if lane == Lane::Urgent { &self.urgent } else { &self.bulk }.of(origin).clone();
        let readers = self.readers.of(origin).clone();
        let turn = async { (rate.acquire(origin, 1.0).await, readers.acquire_owned().await) };
        let Ok(turn) = timeout(QUEUE_TIME, turn).await else { return T::default() };
        // The reader keeps the turn and pays, or a caller could have the disk read for nothing by
        // hanging up.
        let read = move |shared: &Shared| {
            let (bytes, reply) = read(shared);
            rate.charge(origin, A_READ + kibibytes(bytes));
            drop(turn);
            reply
        };
        self.shared.blocking(read).await
    }
}

/// The size of the record that was read, and the reply.
fn vouch(shared: &Shared, word: Word, request: VouchRequest) -> (usize, Bytes) {
    if shared.ensure_undisputed(request.height).is_err() != (word == Word::Withheld) {
        return Default::default();
    }
    let Ok(record) = shared.read_record(request.height) else { return Default::default() };
    let reply = vouching::sign(
        word,
        record.block.digest(),
        &shared.key,
        shared.genesis.chain_id(),
        request,
    );
    (record.bytes().len(), reply)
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

/// The records asked for, highest first, until one is missing or the reply is full.
fn collect_records(request: BlocksRequest, held: impl Fn(u64) -> Option<Bytes>) -> Vec<Bytes> {
    let mut size = 0;
    let heights = (request.bottom..=request.top).rev().take(MAX_BLOCKS);
    let within_size = |height| {
        let record = (size < BLOCK_BYTES).then(|| held(height))??;
        size += record.len();
        Some(record)
    };
    heights.map_while(within_size).collect()
}

fn first_handovers(handovers: &[Handover]) -> Vec<Handover> {
    let mut size = 0;
    let fits = |handover: &&Handover| {
        let fits = size < HANDOVER_BYTES;
        size += handover.to_bytes().len();
        fits
    };
    handovers.iter().take(MAX_HANDOVERS).take_while(fits).cloned().collect()
}
