//! What the chain's tasks share, and how they read and write blocks.

use std::{
    collections::{BTreeMap, HashMap},
    io,
    ops::RangeInclusive,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64},
    },
    time::Duration,
};

use bytes::Bytes;
use kestrel_ledger::{Certified, Genesis, MeshKey, NodeKey, Tip, Validator};
use kestrel_net::{Network, Peer, PeerInfo};
use kestrel_safety::{Attestation, Freshness};
use parking_lot::Mutex;
use rand::seq::SliceRandom;
use tokio::{
    sync::{Notify, Semaphore, SetOnce, oneshot, watch},
    task::JoinHandle,
    time::Instant,
};

use crate::{
    archive::{Archive, Lookup},
    blank::Blank,
    error::{Absent, Conflict, Fault},
    lineage::Lineage,
    params::{DISTRUST, RECENT, RELAY_GRACE, SMALL_SET},
    record::Record,
    undecided::Undecided,
};

pub(crate) struct Shared {
    pub(crate) genesis: Genesis,
    pub(crate) key: NodeKey,
    pub(crate) keep_blocks: Option<u64>,
    pub(crate) network: Network,
    pub(crate) archive: Archive,
    pub(crate) blank: Blank,
    pub(crate) undecided: Undecided,
    /// Set once a quorum has attested to the tip, some of it provisionally.
    pub(crate) provisionally_current: SetOnce<()>,
    pub(crate) writes: Arc<Semaphore>,
    /// How many handovers are on disk. Held while they are written.
    pub(crate) saved_handovers: Mutex<usize>,
    /// How long the disk took over the latest sync.
    pub(crate) sync_time: Mutex<Duration>,
    /// The highest verified header. Held while certificates are checked, so that the same one from
    /// many peers is checked once; never taken on an async thread.
    pub(crate) verified: Mutex<Option<Certified>>,
    pub(crate) lineage: watch::Sender<Arc<Lineage>>,
    pub(crate) recent: Mutex<BTreeMap<u64, Record>>,
    pub(crate) tip: watch::Sender<Option<Tip>>,
    pub(crate) freshness: watch::Sender<Freshness>,
    /// When consensus last delivered a block at the tip.
    pub(crate) consensus_heard: Mutex<Option<Instant>>,
    /// Whether the peer that last answered a request for a block is a follower.
    pub(crate) relayed: AtomicBool,
    /// The peers that have lately lied, and when each last did.
    pub(crate) liars: Mutex<HashMap<Peer, Instant>>,
    /// The validators that have lately asked for this node's attestation, and when each last did.
    pub(crate) aggregators: Mutex<HashMap<MeshKey, Instant>>,
    /// Whether this node is an aggregator itself.
    pub(crate) aggregates: AtomicBool,
    /// Signalled when the archive may have gained a gap.
    pub(crate) gaps: Notify,
    /// Whether gaps may be fetched in the background now.
    pub(crate) may_backfill: watch::Sender<bool>,
    pub(crate) backfill: kestrel_work::Job,
    /// How many of the blocks that it is to keep the archive lacks.
    pub(crate) missing_blocks: AtomicU64,
    pub(crate) conflict: SetOnce<Conflict>,
    pub(crate) expired: SetOnce<kestrel_ledger::Expired>,
}

/// Where a validator serves the state and the chain.
pub(crate) fn address(validator: &Validator) -> Option<Peer> {
    validator.state_address.to_string().parse().ok()
}

/// A write under way.
pub(crate) struct Saving {
    written: oneshot::Receiver<()>,
    synced: JoinHandle<io::Result<()>>,
}

impl Saving {
    /// Waits until the records can be read back. False if the write failed.
    pub(crate) async fn written(self) -> bool {
        self.written.await.is_ok()
    }

    pub(crate) async fn synced(self) -> io::Result<()> {
        self.synced.await?
    }
}

impl Shared {
    pub(crate) fn height(&self) -> u64 {
        self.tip.borrow().as_ref().map_or(0, Tip::height)
    }

    /// The newest protocol that is known to be in force.
    pub(crate) fn protocol(&self) -> u32 {
        let lineage = self.lineage();
        let set_begins = self.genesis.epochs().first(lineage.latest().first_epoch());
        lineage.protocol_at(set_begins.max(self.height().saturating_add(1)))
    }

    /// The lowest height that the operator keeps.
    pub(crate) fn floor(&self) -> u64 {
        self.keep_blocks.map_or(0, |keep| self.height().saturating_sub(keep.max(1))) + 1
    }

    pub(crate) fn lineage(&self) -> Arc<Lineage> {
        self.lineage.borrow().clone()
    }

    pub(crate) fn is_current(&self) -> bool {
        self.freshness.borrow().is_current(Instant::now().into()) && !self.conflict.initialized()
    }

    pub(crate) async fn caught_up(&self) {
        let mut freshness = self.freshness.subscribe();
        while !self.is_current() {
            let _ = freshness.changed().await;
        }
    }

    /// Whether to go on following and relaying as if current.
    pub(crate) fn is_in_touch(&self) -> bool {
        let is_large = self.lineage().latest().len() > SMALL_SET;
        let grace = if is_large { RELAY_GRACE } else { Duration::ZERO };
        self.freshness.borrow().was_current_within(grace, Instant::now().into())
            && !self.conflict.initialized()
    }

    /// Where this node believes the chain to end.
    pub(crate) fn attestation(&self) -> Attestation {
        // Read before the tip, so that it never vouches for an earlier one.
        let blank = self.blank.is_set();
        Attestation { height: self.height(), blank }
    }

    pub(crate) fn distrust(&self, peer: &Peer, why: &Fault) {
        tracing::warn!(%peer, "avoiding a peer that sent {why}");
        self.liars.lock().retain(|_, at| at.elapsed() < DISTRUST);
        self.liars.lock().insert(peer.clone(), Instant::now());
        self.network.shun(peer);
    }

    pub(crate) fn is_distrusted(&self, peer: &Peer) -> bool {
        self.liars.lock().get(peer).is_some_and(|at| at.elapsed() < DISTRUST)
    }

    /// The working set in random order, without those that have lately lied.
    pub(crate) fn peers(&self) -> Vec<PeerInfo> {
        let mut peers = self.network.peers();
        peers.retain(|info| !self.is_distrusted(&info.peer));
        peers.shuffle(&mut rand::rng());
        peers
    }

    /// Runs disk or CPU work off the async threads.
    pub(crate) async fn blocking<T: Send + 'static>(
        self: &Arc<Self>,
        work: impl FnOnce(&Self) -> T + Send + 'static,
    ) -> T {
        let this = self.clone();
        kestrel_work::blocking(move || work(&this)).await
    }

    /// Keeps a final block in memory, if it is among the newest.
    pub(crate) fn remember(&self, record: &Record) {
        let mut recent = self.recent.lock();
        let held = recent.entry(record.height()).or_insert_with(|| record.clone());
        if held.certificate.is_none() {
            *held = record.clone();
        }
        if recent.len() > RECENT {
            recent.pop_first();
        }
    }

    pub(crate) fn remembered(&self, height: u64) -> Option<Record> {
        self.recent.lock().get(&height).cloned()
    }

    /// Starts to write final blocks, once the disk has room in its queue. The write goes on if the
    /// result is dropped.
    pub(crate) async fn save(self: &Arc<Self>, records: Vec<Record>) -> Saving {
        let permit = self.writes.clone().acquire_owned().await;
        let (this, (done, written)) = (self.clone(), oneshot::channel());
        let synced = tokio::task::spawn_blocking(move || {
            let _permit = permit;
            this.write(&records, done).inspect_err(|error| {
                tracing::error!(%error, "cannot write to the block archive");
                this.gaps.notify_one();
            })
        });
        Saving { written, synced }
    }

    fn write(&self, records: &[Record], done: oneshot::Sender<()>) -> io::Result<()> {
        // A block is of no use after a restart without the set that signed it.
        let mut saved = self.saved_handovers.lock();
        let lineage = self.lineage();
        if *saved != lineage.since(0).len() {
            self.archive.save_handovers(lineage.since(0))?;
            *saved = lineage.since(0).len();
        }
        drop(saved);
        let unsynced = self.archive.put(records)?;
        let _ = done.send(());
        let began = Instant::now();
        unsynced.sync()?;
        *self.sync_time.lock() = began.elapsed();
        self.archive.drop_below(self.floor())
    }

    /// A block's encoded record. Blocks on the disk.
    pub(crate) fn read(&self, height: u64) -> Result<Bytes, Absent> {
        if height < self.floor() {
            return Err(Absent::Dropped);
        }
        if let Some(record) = self.remembered(height) {
            return Ok(record.bytes().clone());
        }
        match self.archive.get(height) {
            Ok(Lookup::Found(bytes)) => return Ok(bytes),
            Ok(Lookup::Absent) => {}
            Ok(Lookup::Damaged) => {
                tracing::warn!(height, "a block on disk is damaged, and will be fetched again");
                self.gaps.notify_one();
            }
            Err(error) => tracing::error!(height, %error, "cannot read the block archive"),
        }
        Err(Absent::NotYet)
    }

    pub(crate) async fn record(self: &Arc<Self>, height: u64) -> Result<Record, Absent> {
        match self.remembered(height).filter(|_| height >= self.floor()) {
            Some(record) => Ok(record),
            None => self.blocking(move |this| this.read_record(height)).await,
        }
    }

    /// Blocks on the disk.
    pub(crate) fn read_record(&self, height: u64) -> Result<Record, Absent> {
        Record::decode(self.read(height)?).or(Err(Absent::NotYet))
    }

    /// The highest run of missing blocks `within`.
    pub(crate) async fn newest_gap(
        self: &Arc<Self>,
        within: RangeInclusive<u64>,
    ) -> Option<RangeInclusive<u64>> {
        let held: Vec<u64> = self.recent.lock().keys().copied().collect();
        let gap = self.blocking(move |this| this.archive.newest_gap(within, |h| held.contains(&h)));
        gap.await
            .inspect_err(|error| tracing::error!(%error, "cannot read the block archive"))
            .ok()?
    }
}
