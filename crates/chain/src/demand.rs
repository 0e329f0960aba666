//! Fetches a block that somebody asks for and the disk lacks, from an archive or a peer, as a cold account is.
//!
//! It stays in memory for a while and is not written, so no client can fill the disk. Nor can one fill the link, since
//! all of them share one rate.

use std::{io::ErrorKind, sync::Arc};

use bytes::Bytes;
use futures::{FutureExt, StreamExt, stream::FuturesUnordered};
use kestrel_ledger::ProofError;
use tokio::{
    sync::oneshot,
    time::{Instant, timeout, timeout_at},
};

use crate::{
    demanded::Asker,
    error::{Absent, Fault},
    history::{URGENT, download, link_down_to, shortcut},
    offsite::{
        Found, Remote, Trouble,
        pack::{self, Object},
    },
    params::{DEMAND_PATIENCE, HEDGE, MAX_LIES},
    record::Record,
    shared::Shared,
    wire::{BLOCK_BYTES, BLOCKS, MAX_BLOCKS, Span},
};

/// The first read of an object takes so much, and one that is no larger than `WHOLE_BYTES` is then read whole.
const FIRST_BYTES: usize = 64 << 10;
const WHOLE_BYTES: usize = 4 << 20;
/// What the check of a certificate counts as.
const CERTIFICATE_BYTES: usize = 32 << 10;
/// So many fetches are under way for all clients, and as many for all peers.
const FETCHES: f64 = 8.0;

/// For a thread of the runtime that may block. `None` if the runtime ends, at which a timer that this thread polled
/// itself would panic.
pub(crate) fn wait_for<T: Send + 'static>(
    work: impl Future<Output = T> + Send + 'static,
) -> Option<T> {
    let (done, result) = oneshot::channel();
    tokio::spawn(async { done.send(work.await).is_ok() });
    result.blocking_recv().ok()
}

impl Shared {
    /// A final block that this node believes, from wherever it is. Peers are asked for none beyond the history.
    pub(crate) async fn demand(
        self: &Arc<Self>,
        height: u64,
        asker: Asker,
    ) -> Result<Record, Absent> {
        shortcut::prove(self, height..=height).await;
        let absent = match self.believed_record(height).await {
            Err(absent) if (1..=self.height()).contains(&height) => absent,
            own => return own,
        };
        let found = self.fetch(height, height >= self.floor(), asker).await;
        found.ok_or(if self.offsite.sources_of(height).is_empty() {
            absent
        } else {
            Absent::NotYet
        })
    }

    /// From memory, or else from an archive or a peer, in the asker's turn.
    pub(crate) async fn fetch(
        self: &Arc<Self>,
        height: u64,
        asks_peers: bool,
        asker: Asker,
    ) -> Option<Record> {
        let (this, end) = (self.clone(), Instant::now() + DEMAND_PATIENCE);
        let race = timeout_at(end, async move { this.race(height, asks_peers, asker).await });
        let cached = self.demanded.cache.lock().records.get(&height).cloned();
        let found = match cached {
            None if asker == Asker::Node => race.await.ok()?,
            None => {
                let turn = self.demanded.rate.acquire(asker as u8, 1.0 / FETCHES);
                let turn = timeout_at(end, turn).await.ok()?;
                // It keeps the turn and pays, or an asker could have blocks fetched for nothing by hanging up.
                kestrel_work::finished(tokio::spawn(async { (race.await.ok(), turn).0 })).await?
            }
            cached => cached,
        };
        found.filter(|_| !self.conflict.initialized())
    }

    /// From the first source that gives it. Each has a head start on the next.
    async fn race(self: &Arc<Self>, height: u64, asks_peers: bool, asker: Asker) -> Option<Record> {
        let archives = self.offsite.sources_of(height).into_iter();
        let (failing, working): (Vec<_>, Vec<_>) = archives.partition(|it| it.is_failing());
        let read = |remote| from_archive(self, remote, height, asker).boxed();
        let mut sources = Vec::from_iter(working.into_iter().map(read));
        sources.extend(asks_peers.then(|| from_peers(self, height, asker).boxed()));
        sources.extend(failing.into_iter().map(read));
        let mut calls = FuturesUnordered::new();
        for source in sources {
            calls.push(source);
            if let Ok(Some(Some(record))) = timeout(HEDGE, calls.next()).await {
                return Some(record);
            }
        }
        calls.filter_map(std::future::ready).next().await
    }

    fn charge(&self, asker: Asker, bytes: usize) {
        if asker != Asker::Node {
            let cost = (bytes >> 10) as f64 / self.backfill.background().share();
            self.demanded.rate.charge(asker as u8, cost as u32);
        }
    }

    /// The record in `bytes`, if it has the proven header of `height` or a certificate of the newest set. The fault is
    /// no lie if it has neither for lack of that header. Blocks on the disk.
    pub(crate) fn verify_record(&self, height: u64, bytes: Bytes) -> Result<Record, Fault> {
        let (record, digest) = (Record::decode(bytes)?, self.digest_at(height));
        if record.height() != height || digest.is_some_and(|it| it != record.block.digest()) {
            return Err(Fault::OffChain);
        }
        let is_of_newest_set = record.block.header().set == self.lineage().latest().digest();
        let record = (digest.is_some() || is_of_newest_set).then(|| self.check_certificate(record));
        let record = record.transpose()?.filter(|it| digest.is_some() || it.certificate.is_some());
        record.ok_or(ProofError::UnknownSet.into())
    }
}

/// Verifies the record of `height`, and keeps it in memory with those of its `neighbours` that are true.
async fn take(
    shared: &Arc<Shared>,
    (height, bytes): (u64, Bytes),
    neighbours: Vec<(u64, Bytes)>,
    asker: Asker,
) -> Result<Record, Fault> {
    let verify = async |bytes| shared.blocking(move |it| it.verify_record(height, bytes)).await;
    let record = match verify(bytes.clone()).await {
        Err(fault) if !fault.is_lie() => {
            let _walk = shared.demanded.walk.lock().await;
            link_down_to(shared, height, URGENT).await;
            verify(bytes).await?
        }
        verified => verified?,
    };
    let wanted = record.clone();
    let keep = move |it: &Shared| {
        let others =
            neighbours.into_iter().filter_map(|(at, bytes)| it.verify_record(at, bytes).ok());
        // A certificate from before the checkpoint is left out until its set is known.
        let is_final =
            |record: &Record| record.certificate.is_some() || it.lineage().reaches_genesis();
        for record in others.chain([wanted]).filter(is_final) {
            it.charge(asker, record.certificate.as_ref().map_or(0, |_| CERTIFICATE_BYTES));
            it.demanded.cache.lock().insert(&record);
        }
    };
    shared.blocking(keep).await;
    Ok(record)
}

async fn from_archive(
    shared: &Arc<Shared>,
    remote: Arc<Remote>,
    height: u64,
    asker: Asker,
) -> Option<Record> {
    for object in remote.objects_with(height) {
        let (bytes, start) = read_part(shared, &remote, object, height, asker).await?;
        let others = pack::around(height).filter(|it| *it != height);
        let others = others.filter_map(|at| Some((at, pack::record_in(&start, at)?))).collect();
        match take(shared, (height, bytes), others, asker).await {
            Err(fault) if fault.is_lie() => {}
            taken => return taken.ok(),
        }
    }
    remote.doubt(height);
    None
}

/// What an `object` has in the place of the record of `height`, which may be nothing, and the start of the object.
/// `None` if the archive does not answer in time.
async fn read_part(
    shared: &Shared,
    remote: &Remote,
    object: Object,
    height: u64,
    asker: Asker,
) -> Option<(Bytes, Bytes)> {
    let name = object.name(shared.genesis.chain_id());
    let get = async |part: std::ops::Range<usize>| {
        shared.charge(asker, remote.place.cost(&part));
        match remote.read(&name, Some(part)).await.ok()? {
            Found::Bytes(bytes, size) => Some((bytes, size)),
            Found::Unreadable(error) if error.kind() == ErrorKind::TimedOut => None,
            Found::Absent | Found::Unreadable(_) => Some(Default::default()),
        }
    };
    let (mut start, size) = get(0..FIRST_BYTES).await?;
    if (start.len() + 1..=WHOLE_BYTES).contains(&size) {
        start = get(0..size).await?.0;
    }
    let mut bytes = pack::record_in(&start, height);
    if let Some(part) =
        pack::place_of(height, &start).filter(|it| bytes.is_none() && it.end <= size)
    {
        bytes = Some(get(part).await?.0);
    }
    Some((bytes.unwrap_or_default(), start))
}

/// Whether a client would get this block, which the archive has just given in a whole object. If not, that is reported.
pub(crate) async fn is_served(shared: &Arc<Shared>, remote: &Remote, height: u64) -> bool {
    let serve = async {
        for object in remote.objects_with(height) {
            if let Some((bytes, _)) = read_part(shared, remote, object, height, Asker::Node).await
                && shared.blocking(move |it| it.verify_record(height, bytes).is_ok()).await
            {
                return true;
            }
        }
        false
    };
    let is_served = timeout(DEMAND_PATIENCE, serve).await.unwrap_or(false);
    let why = "it gives whole objects, but a part of one comes wrong, late or not at all";
    // That is not the trouble if the archive has gone.
    if is_served || remote.place.has(&remote.mark).await.is_ok() {
        remote.report(Trouble::Serving, (!is_served).then_some(why));
    }
    is_served
}

/// A stream wants the next blocks too, so it asks for as many as would have fitted the last reply.
async fn from_peers(shared: &Arc<Shared>, height: u64, asker: Asker) -> Option<Record> {
    let size = shared.demanded.cache.lock().order.back().map_or(BLOCK_BYTES, |it| it.1);
    let more = (BLOCK_BYTES / size).clamp(1, MAX_BLOCKS) as u64 - 1;
    let (mut span, mut liars) =
        (Span { top: shared.height().min(height + more), bottom: height }, Vec::new());
    while liars.len() < MAX_LIES {
        let reply = download(shared, BLOCKS, span, URGENT, &liars).await;
        let bytes = reply.iter().flat_map(|it| &it.1).map(Bytes::len).sum();
        shared.charge(asker, FIRST_BYTES.max(bytes));
        let Some((peer, mut reply)) = reply.filter(|it| it.1.len() as u64 > span.top - height)
        else {
            (std::mem::replace(&mut span.top, height) > height).then_some(())?;
            continue;
        };
        let bytes = reply.pop()?;
        match take(shared, (height, bytes), span.heights().rev().zip(reply).collect(), asker).await
        {
            Err(lie) if lie.is_lie() => shared.distrust(&peer, &lie),
            Err(_) => {}
            Ok(record) => return Some(record),
        }
        liars.push(peer);
    }
    None
}
