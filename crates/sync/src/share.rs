//! Shared reads. All complete nodes read and hash the same cells, so a few near ones divide that work.
//!
//! Each *offers* to read some ranges of keys (`partners`). A load asks those *partners* for the *tails* of its
//! other keys: their paths below the cells, which take an eighth of the hashing and no disk (`tails`, `lend`).
//!
//! A tail counts only if it has the hash of the asker's own cell. Whatever is false, stale or late is read
//! from the own disk, and a load that somebody waits for reads all that has not come by then. So partners can
//! take no more from a node than they gave it.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use futures::future::join_all;
use kestrel_store::Reads;
use kestrel_trie::{Key, LoosePaths};
use tokio::sync::Notify;
use tokio::time::{Instant, timeout_at};

use crate::load::{Load, Phase};
use crate::local::reading::{KeyGroup, Read};
use crate::params::share::{LEAST_KEYS, LONGEST_QUEUE};
use crate::partners::Loan;
use crate::tails::{MAX_KEYS, Ranges, Reply, Request};

/// For how long a load waits for its partners.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Haste {
    /// Until they fail. A block that needs its keys sooner reads them.
    Patient,
    /// From this time on, it reads whatever they have not sent.
    From(Instant),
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
        let spare = |haste| match haste {
            Haste::Patient => Duration::MAX,
            Haste::From(time) => time.into_std().saturating_duration_since(now),
        };
        let owners = haste.and_then(|it| partners.lock().owners(now, sorted.len(), spare(it)));
        let Some((depth, owners)) = owners else {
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
        mut too: Vec<Arc<KeyGroup>>,
        haste: Option<Haste>,
        enter: impl Fn(Phase),
    ) -> Read<Vec<LoosePaths>> {
        let (began, keys) = (Instant::now(), groups.iter().map(|it| it.keys.len()).sum());
        let hurry = if let Some(Haste::From(time)) = haste { Some(time) } else { None };
        let (came, arrived) = (Vec::from_iter(asks.iter().map(|_| OnceLock::new())), Notify::new());
        let asking = async {
            let ask = async |(ask, came): (_, &OnceLock<_>)| {
                let _ = came.set(self.hand(ask).await);
                arrived.notify_one();
            };
            join_all(asks.iter().zip(&came).map(ask)).await;
            std::future::pending().await
        };
        let reading = async {
            let (mut rest, mut pieces) = (groups.to_vec(), Vec::new());
            loop {
                let is_due = hurry.is_some_and(|time| time <= Instant::now());
                let ready = rest.extract_if(.., |it| is_due || !it.is_awaited.load(Relaxed));
                pieces.extend(
                    self.obtain(too.drain(..).chain(ready).collect(), self.tops(), &enter).await?,
                );
                match hurry {
                    _ if rest.is_empty() => return Ok(pieces),
                    Some(time) => _ = timeout_at(time, arrived.notified()).await,
                    None => arrived.notified().await,
                }
            }
        };
        let pieces = tokio::select! {
            biased;
            never = asking => never,
            pieces = reading => pieces,
        };
        if hurry.is_some_and(|time| time <= began) {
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
