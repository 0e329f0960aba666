//! Keeps a stranger with no funds from taking room in the pool, or much CPU time.
//!
//! To read the account of every sender would slow honest traffic, so a few transfers of each batch
//! are drawn at random. Whoever has no funds can make no transfer that is both funded and signed,
//! and so fails that test whatever is drawn. A batch that fails has all of its accounts read, since
//! it may be an honest mistake. Only so much of that is done for each block, and the rest is refused.
//! That allowance is shared by origin, and so are the reads of a node that must ask its peers for accounts.

use std::{
    collections::HashSet,
    sync::Arc,
    thread,
    time::{Duration, Instant},
};

use kestrel_ledger::{Address, Transfer, Unit};
use kestrel_limit::Allowance;
use parking_lot::Mutex;
use tokio::sync::Semaphore;

use crate::{
    Mempool, Unread,
    params::{SAMPLE, WASTE_A_BLOCK},
    pool::Origin,
    select::{Accounts, exists},
};

/// What a final block adds to the clock of the allowance, which knows no other time.
const A_BLOCK: Duration = Duration::from_secs(1);

/// One way into the pool. Clients and peers each have their own, so that a flood from one side does
/// not hold up the other, and each may use half of the cores, or two threads.
pub(crate) struct Ingress {
    pub workers: Arc<Semaphore>,
    /// How many those are.
    pub most: usize,
    /// For transfers that seem useless, with its clock.
    waste: Mutex<(Allowance<Origin>, Instant)>,
    /// Whose forgeries have gone beyond that allowance since the last final block.
    forgers: Mutex<HashSet<Forger>>,
}

/// A validator is told apart by its key, so that nobody at its address can have it refused.
pub(crate) type Forger = (Origin, Option<[u8; 32]>);

/// A batch is not worth checking. These accounts were read to find that out.
pub(crate) struct Junk(pub Accounts);

impl Ingress {
    pub fn new(largest_batch: usize) -> Self {
        let cores = thread::available_parallelism().map_or(1, usize::from);
        let most = (cores / 2).max(2);
        let waste = (Allowance::per_second(WASTE_A_BLOCK, A_BLOCK, largest_batch), Instant::now());
        let workers = Arc::new(Semaphore::new(most));
        Self { workers, most, waste: waste.into(), forgers: Mutex::default() }
    }

    /// Runs `work` on a blocking thread. Its slot is held until it ends, even if the caller gives up.
    pub async fn work<T: Send + 'static>(&self, work: impl FnOnce() -> T + Send + 'static) -> T {
        let slot = self.workers.clone().acquire_owned().await;
        kestrel_work::blocking(move || {
            let _slot = slot;
            work()
        })
        .await
    }

    /// Whether so many useless transfers may be looked at. Later blocks pay for any excess.
    pub fn may_waste(&self, origin: Origin, transfers: usize) -> bool {
        let (allowance, clock) = &mut *self.waste.lock();
        allowance.take(*clock, origin, transfers)
    }

    /// So many signatures were checked in vain, since one of them was bad.
    pub fn on_forgery(&self, forger: Forger, transfers: usize) {
        if !self.may_waste(forger.0, transfers) {
            self.forgers.lock().insert(forger);
        }
    }

    pub fn refuses(&self, forger: &Forger) -> bool {
        self.forgers.lock().contains(forger)
    }

    pub fn on_final(&self) {
        self.forgers.lock().clear();
        self.waste.lock().1 += A_BLOCK;
    }
}

impl Mempool {
    /// Decides whether a batch's `new` transfers are worth checking, and returns the accounts that
    /// were read for that. A sender whose account cannot be had counts as funded, unless the origin
    /// has brought that about.
    pub(crate) async fn prefilter(
        &self,
        ingress: &Ingress,
        origin: Origin,
        new: &[Transfer],
    ) -> Result<Accounts, Junk> {
        let all = Vec::from_iter(Unit::all(new));
        let mut drawn = Vec::from_iter(rand::seq::index::sample(
            &mut rand::rng(),
            all.len(),
            SAMPLE.min(all.len()),
        ));
        // In their order, so that a malformed unit at either end runs into no other.
        drawn.sort_unstable();
        let mut sample = Vec::from_iter(drawn.into_iter().map(|at| all[at]));
        let firsts = Vec::from_iter(sample.iter().map(|unit| unit.records()[0]));
        let (needed, read) = (sample.len().div_ceil(2), self.senders_of(origin, &firsts).await);
        let is_over_share = matches!(read, Err(Unread::OverShare));
        let accounts = read.unwrap_or_default();
        sample.retain(|unit| !is_over_share && !accounts.refutes(unit.records()));
        let mut good = sample.len();
        // To check all of a small batch, as the caller will, costs no more than this.
        if good >= needed && all.len() > SAMPLE {
            let Self(shared) = self.clone();
            let sample = Vec::from_iter(sample.into_iter().flat_map(Unit::records).copied());
            good -= ingress.work(move || shared.signatures.bad(&sample).len()).await;
        }
        if good >= needed {
            Ok(accounts)
        } else if ingress.may_waste(origin, new.len()) {
            Ok(self.senders_of(origin, new).await.unwrap_or(accounts))
        } else {
            Err(Junk(accounts))
        }
    }

    async fn senders_of(&self, origin: Origin, transfers: &[Transfer]) -> Result<Accounts, Unread> {
        self.accounts_of(origin, transfers, HashSet::new()).await
    }

    /// The accounts of the senders, and which of the `recipients` have none.
    pub(super) async fn accounts_of(
        &self,
        origin: Origin,
        transfers: &[Transfer],
        mut recipients: HashSet<Address>,
    ) -> Result<Accounts, Unread> {
        let senders: HashSet<_> = Unit::all(transfers).map(Unit::sender).collect();
        let wanted = Vec::from_iter(senders.union(&recipients).copied());
        let host = self.0.host.get().filter(|_| !senders.is_empty()).and_then(|it| it.upgrade());
        let (height, state) =
            host.ok_or(Unread::Unavailable)?.accounts(&wanted, Some(origin)).await?;
        let rules = self.next_rules();
        recipients.retain(|it| exists(&state, it, rules) == Some(false));
        Ok(Accounts {
            absent: recipients,
            ..Accounts::of(senders, height, &state, self.0.genesis.fees())
        })
    }
}
