//! A leader chooses its block's transfers, a batch at a time.
//!
//! From the arrival of the parent until the *cut*, it takes what is new in its mempool, reads the accounts,
//! and hands those transfers that apply to consensus, which sends them on. A batch that has not been read
//! in time is left to the next leader, and no more is taken than the link carries. So a slow disk, peer or
//! link makes a block smaller, and hardly later.
//!
//! Most transfers do not depend on the parent. Those leave before it is executed, so the others are never idle.

use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use futures::future::{BoxFuture, Either::Left, Shared, select};
use futures::{FutureExt, StreamExt, stream};
use kestrel_consensus::Slot;
use kestrel_ledger::{Transfer, Unit, keys};
use kestrel_mempool::{Candidates, Draft, Mempool};
use kestrel_store::Version;
use kestrel_work::{blocking, finished};
use tokio::sync::mpsc::{UnboundedSender, unbounded_channel};
use tokio::sync::{Semaphore, watch};
use tokio::time::{Instant, sleep, sleep_until};

use crate::params::{CUT_GRACE, TAKE_INTERVAL};
use crate::state::{Failure, State};

/// A batch is of use only once all of it is read. So the first is small enough for any disk, and each
/// next may be so many times as large, up to what a core reads in about 30 ms for each core.
const FIRST_BATCH: usize = 256;
const GROWTH: usize = 4;
const BATCH_A_CORE: usize = 1024;
const LARGEST_BATCH: usize = 8192;
/// How many batches may be being read at once, and how many fetched: those wait for peers, and leave the cores idle.
const MOST_READS: usize = 3;
const MOST_FETCHES: usize = 8;

/// Candidates, once their accounts have been read.
type Batch = BoxFuture<'static, Arc<Candidates>>;

struct Choosing<'a> {
    state: &'a Arc<State>,
    slot: &'a Slot,
    draft: Arc<Draft>,
    parent: Shared<BoxFuture<'a, Result<Version, Failure>>>,
    /// The slot's limit, less the candidates that are chosen or may yet be.
    room: AtomicUsize,
}

fn largest_batch() -> usize {
    LARGEST_BATCH.min(BATCH_A_CORE * std::thread::available_parallelism().map_or(1, usize::from))
}

/// A leader has more to do than a voter, and only part of a block time for it. So it reads what it has
/// been sent for its turn whenever nobody is subscribed to `busy`.
pub async fn read_when_idle(state: &State, mempool: &Mempool, busy: watch::Sender<()>) -> ! {
    loop {
        let transfers = mempool.unread(largest_batch()).await;
        busy.closed().await;
        if state.is_ready() && !state.syncer.is_disk_slow() {
            state.read_ahead(blocking(move || keys(&transfers)).await).await;
        }
    }
}

/// What a block is made of.
pub struct Chosen {
    /// The state after its parent.
    pub parent: Version,
    pub transfers: Vec<Transfer>,
    /// The draft that has selected them.
    pub draft: Arc<Draft>,
}

/// Chooses the transfers of a child of `parent`.
pub async fn choose(
    state: &Arc<State>,
    draft: Draft,
    slot: &Slot,
    parent: impl Future<Output = Result<Version, Failure>> + Send,
) -> Result<Chosen, Failure> {
    let (draft, parent) = (Arc::new(draft), parent.boxed().shared());
    let choosing = Choosing { state, slot, draft, parent, room: slot.limit.into() };
    let (taken, mut batches) = unbounded_channel::<Batch>();
    let sift = async {
        let mut chosen = choosing.select(candidates_of(slot.sent.clone()).await).await?;
        let limit = chosen.len() + slot.limit;
        let too_late = choosing.time_is_up(None).then(|()| sleep(CUT_GRACE)).shared();
        let in_time = |batch: Batch| {
            select(batch, too_late.clone())
                .map(|it| if let Left((read, _)) = it { Some(read) } else { None })
        };
        let mut read = pin!(stream::poll_fn(|it| batches.poll_recv(it)).filter_map(in_time));
        let mut send = |applied: Vec<Transfer>| {
            chosen.extend(&applied);
            let _ = slot.slices.send(applied);
            chosen.len() < limit && !slot.is_full(chosen.len())
        };

        let (mut early, mut left) = (read.as_mut().take_until(choosing.parent.clone()), Vec::new());
        while let Some(batch) = early.next().await {
            let (applied, others) = choosing.select_early(batch).await;
            left.extend(others);
            send(applied);
        }
        let parent = choosing.parent.clone().await?;
        let mut candidates = candidates_of(left).await;
        loop {
            let (tried, applied) = (candidates.len(), choosing.select(candidates).await?);
            choosing.room.fetch_add(tried - applied.len(), Relaxed);
            let next = if send(applied) { read.next().await } else { None };
            let Some(next) = next else {
                return Ok(Chosen { parent, transfers: chosen, draft: choosing.draft.clone() });
            };
            candidates = next;
        }
    };
    tokio::select! {
        chosen = sift => chosen,
        never = choosing.take(taken).then(|()| std::future::pending()) => never,
    }
}

async fn candidates_of(transfers: Vec<Transfer>) -> Arc<Candidates> {
    let is_empty = transfers.is_empty();
    let hash = move || Arc::new(transfers.into());
    if is_empty { hash() } else { blocking(hash).await }
}

impl Choosing<'_> {
    /// Takes a batch at intervals and at the cut, and behind a backlog whenever one has been read.
    async fn take(&self, taken: UnboundedSender<Batch>) {
        let Slot { cut, limit, allowed, .. } = self.slot;
        let reads = if self.state.store.is_complete() { MOST_READS } else { MOST_FETCHES };
        let (readers, mut size) = (Arc::new(Semaphore::new(reads)), FIRST_BATCH);
        let (largest, mut has_more) = (largest_batch(), false);
        loop {
            let reader = tokio::select! {
                biased;
                reader = readers.clone().acquire_owned() => reader,
                () = self.time_is_up(None) => return,
            };
            let began = Instant::now();
            let [is_cut, is_over] = [*cut, self.deadline()]
                .map(|at| self.parent.peek().is_some() && began.into_std() >= at);
            // Behind the reads under way it would come too late, and take the cores that finish the block.
            if is_over && has_more && readers.available_permits() < reads - 1 {
                return;
            }
            let room = self.room.load(Relaxed);
            let most = size.min(room).min(allowed().saturating_sub(limit - room));
            let waits_for_link = most < size.min(room);
            let (draft, state) = (self.draft.clone(), self.state.clone());
            let transfers = blocking(move || draft.take(most)).await;
            let count = transfers.len();
            // The next bundle may not have fitted.
            has_more = room > 0 && (count == most || count > 0 && count + Unit::LONGEST > most);
            // A leader that keeps up has the time to wait for the nodes that share its reads.
            let hurry = if has_more { began } else { Instant::from(*cut) - TAKE_INTERVAL };
            // It outlasts the turn, since the next leader may send what this one leaves.
            let read = tokio::spawn(async move {
                let candidates = candidates_of(transfers).await;
                state.read_soon(candidates.keys().to_vec(), hurry).await;
                drop(reader);
                candidates
            });
            if count > 0 {
                self.room.fetch_sub(count, Relaxed);
                let _ = taken.send(finished(read).boxed());
            }
            if is_over || (is_cut && !has_more) {
                return;
            }
            size = largest.min(GROWTH * size);
            if has_more && !waits_for_link {
                continue;
            }
            tokio::select! {
                () = sleep_until(began + TAKE_INTERVAL) => {}
                () = sleep(TAKE_INTERVAL / 8), if has_more => {}
                () = self.time_is_up(Some(*cut).filter(|_| !is_cut)) => {}
            }
        }
    }

    /// Those of `candidates` that have been read, and apply after all that were chosen before.
    async fn select(&self, candidates: Arc<Candidates>) -> Result<Vec<Transfer>, Failure> {
        if candidates.is_empty() {
            return Ok(Vec::new());
        }
        let parent = self.parent.clone().await?;
        let accounts = self.state.syncer.in_memory(&parent, candidates.keys()).await;
        let (draft, rules) = (self.draft.clone(), self.slot.rules);
        Ok(blocking(move || draft.select(&candidates, &accounts, rules)).await)
    }

    /// Those that apply whatever the parent's execution finds, and the others.
    async fn select_early(&self, candidates: Arc<Candidates>) -> (Vec<Transfer>, Vec<Transfer>) {
        // Under protocol 1 a recipient's account decides whether a transfer may go in.
        let (draft, rules) = (self.draft.clone(), self.slot.rules);
        let Some(head) = self.state.head().filter(|_| !rules.spares_empty()) else {
            return (Vec::new(), candidates.to_vec());
        };
        let accounts = self.state.syncer.in_memory(&head, candidates.keys()).await;
        blocking(move || draft.select_early(&candidates, &accounts, rules)).await
    }

    /// That for all that has been taken.
    fn deadline(&self) -> std::time::Instant {
        let Slot { deadline, sent, limit, .. } = self.slot;
        deadline.at(sent.len() + limit - self.room.load(Relaxed))
    }

    /// Waits for the deadline, or for an earlier `cut`. The block cannot be executed before its parent, so until
    /// then there is always time.
    async fn time_is_up(&self, cut: Option<std::time::Instant>) {
        let _ = self.parent.clone().await;
        let time = || Instant::from(cut.into_iter().fold(self.deadline(), Ord::min));
        // The deadline comes nearer with each batch.
        while Instant::now() < time() {
            sleep_until(time().min(Instant::now() + TAKE_INTERVAL / 4)).await;
        }
    }
}
