//! The handle that the rest of a node holds.
//!
//! Signatures are checked on blocking threads and outside the lock, which is held for
//! about a microsecond a transfer.

use std::{collections::HashSet, sync::Arc};

use kestrel_ledger::{
    Block, ChainId, Change, ChangeError, Genesis, Transfer, TransferId, ValidatorSet, all_signed,
    badly_signed,
};
use parking_lot::Mutex;
use tokio::{
    runtime::Handle,
    sync::{Notify, Semaphore},
};

use crate::{
    Config, Counts, Fate, Forwarding, Full, Rejection,
    changes::Changes,
    pool::{Identified, Origin, Pool},
    wire::Forwarded,
};

/// Batches whose signatures are checked at once. Clients and peers each have as many, so that a
/// flood from one side does not hold up the other, or take every core.
const CHECKS: usize = 2;

/// A node's mempool. Clones share it. It takes transfers at once, and forwards them from
/// [`Mempool::start`] on.
#[derive(Clone)]
pub struct Mempool(pub(crate) Arc<Shared>);

pub(crate) struct Shared {
    pub genesis: Genesis,
    pub pool: Mutex<Pool>,
    pub changes: Mutex<Changes>,
    /// The newest final block, and the set that signs its child.
    pub head: Mutex<(Arc<Block>, ValidatorSet)>,
    pub forwarding: Mutex<Forwarding>,
    /// Signals that there may be something to forward.
    pub work: Notify,
    client_checks: Arc<Semaphore>,
    pub peer_checks: Arc<Semaphore>,
}

impl Mempool {
    /// An empty mempool.
    pub fn new(genesis: &Genesis, config: Config) -> Self {
        Self(Arc::new(Shared {
            genesis: genesis.clone(),
            pool: Mutex::new(Pool::new(config)),
            changes: Mutex::default(),
            head: Mutex::new((genesis.block().clone(), genesis.validators().clone())),
            forwarding: Mutex::default(),
            work: Notify::new(),
            client_checks: Arc::new(Semaphore::new(CHECKS)),
            peer_checks: Arc::new(Semaphore::new(CHECKS)),
        }))
    }

    /// Takes on a client's batch, except for those that can never apply, which it returns by
    /// ascending index. When there is no room it takes none.
    pub async fn submit(&self, transfers: Vec<Transfer>) -> Result<Vec<(usize, Rejection)>, Full> {
        self.checking(&self.0.client_checks, &Handle::current(), move |mempool| {
            mempool.admit(&transfers)
        })
        .await
    }

    /// Takes on a client's change of the validator set, if it applies after the final changes and
    /// those that this node holds.
    pub async fn submit_change(&self, change: Change) -> Result<(), ChangeError> {
        self.checking(&self.0.client_checks, &Handle::current(), move |Self(shared)| {
            change.authorize(&shared.genesis)?;
            let (head, set) = &*shared.head.lock();
            let accepted = head.header().carried_changes(shared.genesis.epochs());
            shared.changes.lock().add_own(change, set, accepted)?;
            shared.work.notify_one();
            Ok(())
        })
        .await
    }

    /// What became of a recent transfer, if this node knows.
    pub fn fate(&self, id: &TransferId) -> Option<Fate> {
        self.0.pool.lock().fate(id)
    }

    /// Tells the pool of a final block. Heights may be skipped; old ones are ignored.
    pub fn on_final(&self, block: &Block) {
        let transfers = identify(block.transfers());
        self.0.pool.lock().on_final(block.height(), &transfers);
        self.0.work.notify_one();
    }

    /// Up to `limit` transfers for [`crate::select()`], once their accounts are loaded. Some may be
    /// in blocks that are not final yet: see [`Self::candidates_after`].
    pub fn candidates(&self, limit: usize) -> Vec<Transfer> {
        self.0.pool.lock().candidates(limit)
    }

    /// The same for a child of `pending` blocks. Their transfers are still held, since those blocks
    /// may yet lose, but they are the oldest and would otherwise take all the places.
    pub fn candidates_after(&self, pending: &[Arc<Block>], limit: usize) -> Vec<Transfer> {
        let transfers = pending.iter().flat_map(|block| block.transfers());
        let used: HashSet<_> = transfers.map(|transfer| (transfer.from, transfer.nonce)).collect();
        let mut candidates = self.candidates(limit + used.len());
        candidates.retain(|transfer| !used.contains(&(transfer.from, transfer.nonce)));
        candidates.truncate(limit);
        candidates
    }

    /// The changes to offer a block, ascending by serial number.
    pub fn changes(&self) -> Vec<Change> {
        self.0.changes.lock().all()
    }

    /// The changes from this node's clients that are not final yet.
    pub fn own_changes(&self) -> Vec<Change> {
        self.0.changes.lock().own().to_vec()
    }

    /// Whether every signature holds. Those that the pool has checked are not checked again.
    /// Blocks the thread.
    pub fn all_signed(&self, transfers: &[Transfer]) -> bool {
        let mut unchecked = identify(transfers);
        let pool = self.0.pool.lock();
        unchecked.retain(|transfer| !pool.holds(transfer));
        drop(pool);
        all_signed(self.chain_id(), unchecked.iter().map(|(_, transfer)| transfer))
    }

    /// How many transfers are held.
    pub fn counts(&self) -> Counts {
        self.0.pool.lock().counts()
    }

    /// What forwarding has cost.
    pub fn forwarding(&self) -> Forwarding {
        *self.0.forwarding.lock()
    }

    /// Keeps what a peer sent, and returns how many of its transfers need not come again.
    /// Blocks the thread.
    pub(crate) fn relay(&self, origin: Origin, forwarded: Forwarded) -> usize {
        // An honest peer has checked all that it sends, so one bad signature ends the work.
        if !forwarded.changes.into_iter().all(|change| self.relay_change(change)) {
            return 0;
        }
        let sent = forwarded.transfers.len().min(self.0.pool.lock().relay_room(origin));
        let mut batch = identify(&forwarded.transfers[..sent]);
        let pool = self.0.pool.lock();
        batch.retain(|(_, transfer)| !pool.is_used(transfer));
        let unchecked: Vec<_> = batch.iter().filter(|it| !pool.holds(it)).collect();
        drop(pool);
        if !all_signed(self.chain_id(), unchecked.iter().map(|(_, transfer)| transfer)) {
            return 0;
        }
        let done = self.0.pool.lock().add_relayed(origin, &batch);
        // Places in `batch` are no later than in what was sent, so at worst some come again.
        if done == batch.len() { sent } else { done }
    }

    /// False if the change is not authorized.
    fn relay_change(&self, change: Change) -> bool {
        let checked = self.0.changes.lock().holds(&change);
        if !checked && change.authorize(&self.0.genesis).is_err() {
            return false;
        }
        let (head, set) = &*self.0.head.lock();
        let accepted = head.header().carried_changes(self.0.genesis.epochs());
        let next_serial = set.serial() + accepted.len() as u64;
        self.0.changes.lock().add_relayed(change, head.height(), next_serial);
        true
    }

    fn admit(&self, transfers: &[Transfer]) -> Result<Vec<(usize, Rejection)>, Full> {
        let batch = identify(transfers);
        let pool = self.0.pool.lock();
        if pool.is_swamped() {
            return Err(Full::Pool);
        }
        let mut verdicts: Vec<_> = batch.iter().map(|it| pool.rejection(it)).collect();
        let (places, unchecked): (Vec<usize>, Vec<Transfer>) = (0..batch.len())
            .filter(|&index| !pool.holds(&batch[index]))
            .map(|index| (index, transfers[index]))
            .unzip();
        drop(pool);
        for bad in badly_signed(self.chain_id(), &unchecked) {
            verdicts[places[bad]] = Some(Rejection::BadSignature);
        }
        let mut seen = HashSet::new();
        let good = batch.into_iter().zip(&verdicts).filter(|(_, verdict)| verdict.is_none());
        let good: Vec<_> = good.map(|(it, _)| it).filter(|(id, _)| seen.insert(*id)).collect();
        self.0.pool.lock().add_own(&good)?;
        self.0.work.notify_one();
        Ok(verdicts.into_iter().enumerate().filter_map(|(at, why)| Some((at, why?))).collect())
    }

    /// Runs signature checks on a blocking thread of `runtime`. The slot is held until they end,
    /// even if the caller gives up.
    pub(crate) async fn checking<T: Send + 'static>(
        &self,
        slots: &Arc<Semaphore>,
        runtime: &Handle,
        work: impl FnOnce(Self) -> T + Send + 'static,
    ) -> T {
        let (slot, mempool) = (slots.clone().acquire_owned().await, self.clone());
        kestrel_work::finished(runtime.spawn_blocking(move || {
            let _slot = slot;
            work(mempool)
        }))
        .await
    }

    fn chain_id(&self) -> &ChainId {
        self.0.genesis.chain_id()
    }
}

fn identify(transfers: &[Transfer]) -> Vec<Identified> {
    transfers.iter().map(|transfer| (transfer.id(), *transfer)).collect()
}
