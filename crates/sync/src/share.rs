//! Shared reads. All complete nodes read and hash the same cells, so a few near ones divide that work.
//!
//! Each *offers* to read some ranges of keys (`partners`). A load asks those *partners* for the *tails* of its
//! other keys: their paths below the cells, which take an eighth of the hashing and no disk (`wire`, `lend`).
//!
//! A tail counts only if it has the hash of the asker's own cell. Whatever is false, stale or late is read
//! from the own disk, and a load that somebody waits for reads all that has not come by then. So partners can
//! take no more from a node than they gave it.

mod lend;
pub(crate) mod partners;
pub(crate) mod wire;

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use futures::future::join_all;
use kestrel_store::Reads;
use kestrel_trie::{Key, LoosePaths};
use tokio::time::Instant;

pub use self::lend::Lender;
use self::partners::{Loan, Ranges};
use self::wire::{MAX_KEYS, Reply, Request};
use crate::load::{Load, Phase};
use crate::local::reading::{KeyGroup, Read};
use crate::params::share::{LEAST_KEYS, LONGEST_QUEUE};

/// Whether anybody waits for a load.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Haste {
    /// Not yet. It waits for its partners, and a block that needs its keys sooner reads them.
    Patient,
    /// It reads whatever its partners have not sent.
    Hurried,
}

/// The keys of a load, by who is to read them.
pub(crate) struct Division {
    /// All of them. Those that nobody is asked for come first.
    pub groups: Arc<[Arc<KeyGroup>]>,
    asks: Vec<Ask>,
}

struct Ask {
    loan: Loan,
    request: Request,
    groups: Arc<[Arc<KeyGroup>]>,
}

impl Load {
    /// Divides the `sorted` keys between this node and its partners. Without `haste`, none is asked.
    pub fn divide(&self, sorted: &[Key], reads: Reads, haste: Option<Haste>) -> Division {
        let (now, partners) = (Instant::now().into_std(), &self.shared.partners);
        let haste = haste.filter(|_| sorted.len() >= LEAST_KEYS && self.shared.may_share());
        let Some((depth, owners)) = haste.and_then(|haste| {
            partners.lock().owners(now, (haste == Haste::Hurried).then_some(sorted.len()))
        }) else {
            return Division { groups: self.groups(sorted, reads), asks: Vec::new() };
        };
        let (mut own, mut asks) = (Vec::with_capacity(sorted.len()), Vec::new());
        let others = owners.iter().fold(Ranges::NONE, |all, (_, ranges)| all.with(*ranges));
        own.extend(sorted.iter().filter(|key| !others.covers(key)));
        for (partner, ranges) in owners {
            let keys = Vec::from_iter(sorted.iter().filter(|key| ranges.covers(key)).copied());
            let Some(mut loan) = partner.borrow(keys.len()) else {
                own.extend(keys);
                continue;
            };
            let (asked, left) = keys.split_at(loan.keys);
            own.extend(left);
            for keys in asked.chunks(asked.len().div_ceil(asked.len().div_ceil(MAX_KEYS))) {
                let groups = self.groups(keys, reads);
                groups.iter().for_each(|group| group.is_awaited.store(true, Relaxed));
                let (loan, request) = (loan.split_off(keys.len()), Request::new(depth, keys));
                asks.push(Ask { loan, request, groups });
            }
        }
        own.sort();
        // A load in a hurry begins with the last, so of each partner's the first are left for longest.
        asks.sort_by_key(|ask| ask.loan.before);
        let own = self.groups(&own, reads);
        let groups = own.iter().chain(asks.iter().flat_map(|ask| &*ask.groups)).cloned().collect();
        Division { groups, asks }
    }

    /// [`Self::obtain`] for a `division`, and for the groups of other loads that it needs `too`.
    pub async fn obtain_shared(
        &self,
        Division { groups, asks }: Division,
        too: Vec<Arc<KeyGroup>>,
        haste: Option<Haste>,
        enter: impl Fn(Phase),
    ) -> Read<Vec<LoosePaths>> {
        if haste == Some(Haste::Patient) {
            let own = groups.len() - asks.iter().map(|ask| ask.groups.len()).sum::<usize>();
            let asked = asks.into_iter().map(async |ask| {
                let came = self.hand(&ask).await;
                let pieces = self.obtain(ask.groups.clone(), Vec::new(), |_| {}).await;
                self.judge(ask, came);
                pieces
            });
            let own = self.obtain(groups[..own].into(), self.tops(), enter);
            let (asked, own) = tokio::join!(biased; join_all(asked), own);
            return Ok(asked.into_iter().chain([own]).collect::<Read<Vec<_>>>()?.concat());
        }
        let (began, keys) = (Instant::now(), groups.iter().map(|it| it.keys.len()).sum());
        let came = Vec::from_iter(asks.iter().map(|_| std::sync::OnceLock::new()));
        let asked = asks.iter().zip(&came).map(async |(ask, came)| came.set(self.hand(ask).await));
        let asked = async {
            join_all(asked).await;
            std::future::pending().await
        };
        let pieces = tokio::select! {
            biased;
            never = asked => never,
            pieces = self.obtain(too.into_iter().chain(groups.iter().cloned()).collect(), self.tops(), enter) => pieces,
        };
        if haste.is_some() {
            self.shared.partners.lock().on_hurried(keys, began.elapsed());
        }
        let answered = asks.into_iter().zip(came).filter_map(|it| Some((it.0, it.1.into_inner()?)));
        answered.for_each(|(ask, came)| self.judge(ask, came));
        pieces
    }

    /// Asks the partner, and hands its tails to the groups that have not been read. Returns whether they came,
    /// and in time.
    async fn hand(&self, Ask { loan, request, groups }: &Ask) -> bool {
        let unread = || groups.iter().filter(|group| group.held().is_none());
        let hand = async {
            let (sent, round_trip) = (Instant::now(), loan.partner.round_trip());
            let Reply { took, tails, .. } = loan.partner.call(request).await?;
            self.shared.stats.lock().sharing.add(1, 8 * request.keys.len(), tails.len());
            // Tails must not queue on a link, in front of slices and votes.
            let is_prompt = sent.elapsed() <= round_trip + took + LONGEST_QUEUE;
            if unread().next().is_some() {
                let (request, pool) = (request.clone(), self.shared.pool(self.priority));
                let tails = pool.run(move || request.decode_tails(&tails)).await?;
                unread().for_each(|group| _ = group.handed.set(tails.clone()));
            }
            is_prompt.then_some(())
        };
        let came = hand.await.is_some();
        groups.iter().for_each(|group| group.is_awaited.store(false, Relaxed));
        came
    }

    fn judge(&self, Ask { loan, groups, .. }: Ask, came: bool) {
        let held = groups.iter().filter_map(|group| Some((group.keys.len(), group.held()?.tails?)));
        let (tried, used) = held.fold((0, 0), |all, it| (all.0 + it.0, all.1 + it.1));
        self.shared.stats.lock().borrowed += used as u64;
        tracing::debug!(asked = loan.keys, came, tried, used, "asked a partner");
        loan.end(Instant::now().into_std(), (came && 2 * used >= tried).then_some(used));
    }
}
