//! Keeps a stranger with no funds from taking room in the pool, or much CPU time.
//!
//! To read the account of every sender would slow honest traffic, so a few transfers of each batch
//! are drawn at random. Whoever has no funds can make no transfer that is both funded and signed,
//! and so fails that test whatever is drawn. A batch that fails has all of its accounts read, since
//! it may be an honest mistake. Only so much of that is done for each block, and the rest is refused.

use std::{
    collections::HashSet,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    thread,
};

use kestrel_ledger::{Address, Transfer};
use rand::seq::IndexedRandom;
use tokio::sync::Semaphore;

use crate::{
    Full, Mempool,
    params::{SAMPLE, WASTE_A_BLOCK},
    select::{Accounts, account},
};

/// One way into the pool. Clients and peers each have their own, so that a flood from one side does
/// not hold up the other, and each may use half of the cores, or two threads.
pub(crate) struct Ingress {
    workers: Arc<Semaphore>,
    wasted: AtomicUsize,
}

impl Ingress {
    pub fn new() -> Self {
        let cores = thread::available_parallelism().map_or(1, usize::from);
        let workers = (cores / 2).max(2);
        Self { workers: Arc::new(Semaphore::new(workers)), wasted: AtomicUsize::new(0) }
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
    pub fn may_waste(&self, transfers: usize) -> bool {
        let add = |wasted| (wasted < WASTE_A_BLOCK).then_some(wasted + transfers);
        self.wasted.fetch_update(Relaxed, Relaxed, add).is_ok()
    }

    pub fn on_final(&self) {
        let _ =
            self.wasted.fetch_update(Relaxed, Relaxed, |it| Some(it.saturating_sub(WASTE_A_BLOCK)));
    }
}

impl Mempool {
    /// Decides whether a batch's `new` transfers are worth checking, and returns the accounts that
    /// were read for that. A sender whose account cannot be had counts as funded.
    pub(crate) async fn prefilter(
        &self,
        ingress: &Ingress,
        new: &[Transfer],
    ) -> Result<Accounts, Full> {
        let mut sample: Vec<_> = new.sample(&mut rand::rng(), SAMPLE).copied().collect();
        let (needed, accounts) = (sample.len().div_ceil(2), self.senders_of(&sample).await);
        sample.retain(|transfer| !accounts.refutes(transfer));
        let mut good = sample.len();
        // To check all of a small batch, as the caller will, costs no more than this.
        if good >= needed && new.len() > SAMPLE {
            let Self(shared) = self.clone();
            good -= ingress.work(move || shared.signatures.bad(&sample).len()).await;
        }
        if good >= needed {
            Ok(accounts)
        } else if ingress.may_waste(new.len()) {
            Ok(self.senders_of(new).await)
        } else {
            Err(Full::Pool)
        }
    }

    async fn senders_of(&self, transfers: &[Transfer]) -> Accounts {
        self.accounts_of(transfers, HashSet::new()).await
    }

    /// The accounts of the senders, and which of the `recipients` have none.
    pub(super) async fn accounts_of(
        &self,
        transfers: &[Transfer],
        mut recipients: HashSet<Address>,
    ) -> Accounts {
        let senders: HashSet<_> = transfers.iter().map(|transfer| transfer.from).collect();
        let wanted = Vec::from_iter(senders.union(&recipients).copied());
        let read = async {
            let host = self.0.host.get().filter(|_| !senders.is_empty())?.upgrade()?;
            let (height, state) = host.accounts(&wanted).await?;
            let known = senders.iter().filter_map(|it| Some((*it, account(&state, it)?))).collect();
            recipients.retain(|it| account(&state, it).is_some_and(|it| it.is_empty()));
            Some(Accounts { height, known, absent: recipients, fees: self.0.genesis.fees() })
        };
        read.await.unwrap_or_default()
    }
}
