//! Keeps a stranger with no funds from taking room in the pool, or much time at its door.
//!
//! To read the account of every sender would slow honest traffic, so a few transfers of each batch
//! are drawn at random. Whoever has no funds can make no transfer that is both funded and signed,
//! and so fails that test whatever is drawn. A batch that fails has all of its accounts read, since
//! it may be an honest mistake. Only so much of that is done for each block, and the rest is refused.

use std::{
    collections::{HashMap, HashSet},
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    thread,
};

use kestrel_ledger::{Account, Address, Fees, Transfer};
use rand::seq::IndexedRandom;
use tokio::sync::Semaphore;

use crate::{Full, Mempool, select::account};

/// How many transfers of a batch are drawn. It passes if half of them are funded and signed.
pub(crate) const SAMPLE: usize = 4;
/// How many transfers that seem useless are looked at for each final block, on average.
const WASTE_A_BLOCK: usize = 1024;
/// At least so many batches are worked on at once.
const LEAST_WORKERS: usize = 2;

/// One way into the pool. Clients and peers each have their own, so that a flood from one side does
/// not hold up the other, and each may use half of the cores.
pub(crate) struct Intake {
    workers: Arc<Semaphore>,
    wasted: AtomicUsize,
}

/// Some senders' accounts at a final height.
#[derive(Default)]
pub(crate) struct Accounts {
    pub height: u64,
    pub known: HashMap<Address, Account>,
    pub fees: Fees,
}

impl Intake {
    pub fn new() -> Self {
        let cores = thread::available_parallelism().map_or(1, usize::from);
        let workers = LEAST_WORKERS.max(cores / 2);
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

impl Accounts {
    /// Whether the sender's account is known, and cannot pay for this transfer, even if the
    /// recipient has an account.
    pub fn refutes(&self, transfer: &Transfer) -> bool {
        let account = self.known.get(&transfer.from);
        let cost = self.fees.cost(transfer.amount, false);
        account.is_some_and(|it| {
            transfer.nonce < it.nonce || cost.is_none_or(|cost| cost > it.balance)
        })
    }
}

impl Mempool {
    /// Decides whether a batch's `new` transfers are worth checking, and returns the accounts that
    /// were read for that. A sender whose account cannot be had counts as funded.
    pub(crate) async fn screen(&self, intake: &Intake, new: &[Transfer]) -> Result<Accounts, Full> {
        let mut sample: Vec<_> = new.sample(&mut rand::rng(), SAMPLE).copied().collect();
        let (needed, accounts) = (sample.len().div_ceil(2), self.senders_of(&sample).await);
        sample.retain(|transfer| !accounts.refutes(transfer));
        let mut good = sample.len();
        // To check all of a small batch, as the caller will, costs no more than this.
        if good >= needed && new.len() > SAMPLE {
            let Self(shared) = self.clone();
            good -= intake.work(move || shared.signatures.bad(&sample).len()).await;
        }
        if good >= needed {
            Ok(accounts)
        } else if intake.may_waste(new.len()) {
            Ok(self.senders_of(new).await)
        } else {
            Err(Full::Pool)
        }
    }

    async fn senders_of(&self, transfers: &[Transfer]) -> Accounts {
        let senders: HashSet<_> = transfers.iter().map(|transfer| transfer.from).collect();
        let senders = Vec::from_iter(senders);
        let read = async {
            let host = self.0.host.get().filter(|_| !senders.is_empty())?.upgrade()?;
            let (height, state) = host.accounts(&senders).await?;
            let known = senders.iter().filter_map(|it| Some((*it, account(&state, it)?)));
            Some(Accounts { height, known: known.collect(), fees: self.0.genesis.fees() })
        };
        read.await.unwrap_or_default()
    }
}
