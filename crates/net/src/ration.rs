//! A rate of work, shared between origins only once it has run out.
//!
//! Nobody waits until the total passes the rate. From then on every origin gets an equal part of it,
//! and an origin's connections take turns. Work is paid for afterwards, so thousands of origins could
//! each have a first helping at once: past a ceiling, all take turns. For the same reason one origin
//! may have only so much long work under way.
//!
//! An origin that has shown its work to be wanted may be *favoured* for a while, and gets several parts.

use std::{collections::HashMap, sync::Arc, time::Duration};

use futures::future::OptionFuture;
use parking_lot::Mutex;
use tokio::{
    sync::{OwnedSemaphorePermit, Semaphore},
    time::{Instant, sleep_until},
};

use crate::origin::Origin;

/// How much of the rate may be spent at once by all, and beyond its part by one origin.
const BURST: Duration = Duration::from_secs(1);
const OWN_BURST: Duration = Duration::from_millis(100);
/// Past this much debt in all, every read waits in one queue.
const CEILING: Duration = Duration::from_millis(1500);
/// An origin with this much debt gets no new connection.
const SHUT_OUT: Duration = Duration::from_secs(1);
const WARN_EVERY: Duration = Duration::from_secs(60);

/// How many parts a favoured origin gets, and for how long at most after it has earned them.
const FAVOUR: u32 = 16;
const LONGEST_FAVOUR: Duration = Duration::from_secs(2);

/// The finest division of what one origin may have under way.
const PARTS: u32 = 1024;

/// One rate for any number of origins.
pub struct Ration(Mutex<Debts>);

/// One ration for strangers and one for validators, so that neither can use up the other's.
pub struct Rations {
    strangers: Arc<Ration>,
    validators: Arc<Ration>,
}

/// Work that is under way, until this is dropped.
pub struct UnderWay {
    _parts: OwnedSemaphorePermit,
}

struct Debts {
    /// What the log says is flooded, if being used up is a sign of that.
    name: Option<&'static str>,
    unit: Duration,
    /// When all that was spent will have been paid for.
    paid_at: Instant,
    /// Those that have lately spent while the rate was passed, or have work under way.
    origins: HashMap<Origin, Debt>,
    /// How many of them were favoured at the last sweep.
    favoured: u32,
    /// Where all wait, past the ceiling.
    queue: Arc<tokio::sync::Mutex<()>>,
    next_sweep: Instant,
    next_warning: Instant,
}

struct Debt {
    paid_at: Instant,
    favoured_until: Instant,
    queue: Arc<tokio::sync::Mutex<()>>,
    under_way: Arc<Semaphore>,
}

impl Rations {
    /// The rates are in units a second.
    pub fn new(name: &'static str, strangers: u32, validators: u32) -> Self {
        let [strangers, validators] =
            [strangers, validators].map(|rate| Arc::new(Ration::new(name, rate)));
        Self { strangers, validators }
    }

    /// For work of which honest callers take all that they can get, so that the log says nothing
    /// when they have to wait.
    pub fn for_bulk(strangers: u32, validators: u32) -> Self {
        let [strangers, validators] =
            [strangers, validators].map(|rate| Arc::new(Ration::with_name(None, rate)));
        Self { strangers, validators }
    }

    /// The one that an origin spends from.
    pub fn of(&self, origin: Origin) -> &Arc<Ration> {
        match origin {
            Origin::Stranger(_) => &self.strangers,
            Origin::Validator(_) => &self.validators,
        }
    }
}

impl Ration {
    /// `name` is what the log says is flooded.
    pub fn new(name: &'static str, units_a_second: u32) -> Self {
        Self::with_name(Some(name), units_a_second)
    }

    fn with_name(name: Option<&'static str>, units_a_second: u32) -> Self {
        let (now, unit) = (Instant::now(), Duration::from_secs(1) / units_a_second);
        let (origins, queue) = Default::default();
        Self(Mutex::new(Debts {
            name,
            unit,
            paid_at: now,
            origins,
            favoured: 0,
            queue,
            next_sweep: now,
            next_warning: now,
        }))
    }

    /// Counts work that has been done.
    pub fn spend(&self, origin: Origin, units: u32) {
        let (debts, now) = (&mut *self.0.lock(), Instant::now());
        if now >= debts.next_sweep {
            debts.next_sweep = now + OWN_BURST;
            let matters = |debt: &Debt| debt.paid_at.max(debt.favoured_until) > now;
            debts.origins.retain(|_, debt| matters(debt) || debt.is_in_use());
            let favoured = debts.origins.values().filter(|debt| debt.favoured_until > now);
            debts.favoured = favoured.count() as u32;
        }
        let cost = debts.unit * units;
        // What cannot be held back, such as connecting, must not leave a debt that outlasts a
        // flood.
        debts.paid_at = (debts.paid_at.max(now) + cost).min(now + CEILING + BURST);
        if debts.paid_at > now + BURST {
            let others = debts.origins.len() - usize::from(debts.origins.contains_key(&origin));
            let debt = debts.origins.entry(origin).or_insert_with(|| Debt::new(now));
            let parts = others as u32 + 1 + (FAVOUR - 1) * debts.favoured;
            let own_parts = if debt.favoured_until > now { FAVOUR } else { 1 };
            debt.paid_at = debt.paid_at.max(now) + cost * parts / own_parts;
            let is_news = debt.paid_at > now + OWN_BURST && now >= debts.next_warning;
            if let Some(name) = debts.name.filter(|_| is_news) {
                debts.next_warning = now + WARN_EVERY;
                tracing::warn!(%origin, "{name} is flooded; heavy callers must wait");
            }
        }
    }

    /// Gives the origin a larger part for so much longer.
    pub fn favour(&self, origin: Origin, time: Duration) {
        let (debts, now) = (&mut *self.0.lock(), Instant::now());
        let debt = debts.origins.entry(origin).or_insert_with(|| Debt::new(now));
        debt.favoured_until = (debt.favoured_until.max(now) + time).min(now + LONGEST_FAVOUR);
    }

    pub(crate) fn is_shut_out(&self, origin: Origin) -> bool {
        self.paid_at(origin).is_some_and(|at| at > Instant::now() + SHUT_OUT)
    }

    /// Waits until the origin may begin work that takes long. `share`, from 0 to 1, is how much it
    /// is of all that one origin may have under way.
    pub async fn begin(self: &Arc<Self>, origin: Origin, share: f64) -> UnderWay {
        let new = || Debt::new(Instant::now());
        let under_way = self.0.lock().origins.entry(origin).or_insert_with(new).under_way.clone();
        let parts = ((share * f64::from(PARTS)).ceil() as u32).clamp(1, PARTS);
        let _parts = under_way.acquire_many_owned(parts).await.expect("it is never closed");
        OptionFuture::from(self.turn(origin)).await;
        UnderWay { _parts }
    }

    /// What to wait for before the origin's next short piece of work, if anything.
    pub fn turn(
        self: &Arc<Self>,
        origin: Origin,
    ) -> Option<impl Future<Output = ()> + Send + use<>> {
        let (debts, now) = (self.0.lock(), Instant::now());
        let own = debts.origins.get(&origin);
        let own = own.filter(|debt| debt.is_queued_for() || debt.paid_at > now + OWN_BURST);
        if own.is_none() && debts.paid_at <= now + CEILING && Arc::strong_count(&debts.queue) == 1 {
            return None;
        }
        let (this, own) = (self.clone(), own.map(|debt| debt.queue.clone()));
        Some(async move {
            let _first = OptionFuture::from(own.as_ref().map(|queue| queue.lock())).await;
            owe_no_more_than(OWN_BURST, this.paid_at(origin)).await;
            let common = this.0.lock().queue.clone();
            let _first_of_all = common.lock().await;
            let paid_at = this.0.lock().paid_at;
            owe_no_more_than(CEILING, Some(paid_at)).await;
        })
    }

    fn paid_at(&self, origin: Origin) -> Option<Instant> {
        self.0.lock().origins.get(&origin).map(|debt| debt.paid_at)
    }
}

async fn owe_no_more_than(most: Duration, paid_at: Option<Instant>) {
    if let Some(at) = paid_at.filter(|at| *at > Instant::now() + most) {
        sleep_until(at - most).await;
    }
}

impl Debt {
    fn new(now: Instant) -> Self {
        let under_way = Arc::new(Semaphore::new(PARTS as usize));
        Self { paid_at: now, favoured_until: now, queue: Arc::default(), under_way }
    }

    fn is_in_use(&self) -> bool {
        self.is_queued_for() || Arc::strong_count(&self.under_way) > 1
    }

    fn is_queued_for(&self) -> bool {
        Arc::strong_count(&self.queue) > 1
    }
}

#[cfg(test)]
mod tests {
    use futures::{FutureExt, future::join_all};
    use tokio::time::sleep;

    use super::*;

    /// The units that each origin gets in 20 s, with so many connections that rest so many ms.
    async fn spent(origins: &[(usize, u64)]) -> Vec<u32> {
        spent_favouring(Duration::ZERO, origins).await
    }

    /// The same, where each piece of the first origin's work earns it so much favour.
    async fn spent_favouring(favour: Duration, origins: &[(usize, u64)]) -> Vec<u32> {
        let (ration, end) = (&Arc::new(Ration::new("test", 1000)), Instant::now() + 20 * BURST);
        let connection = async |origin, rest, favour| {
            let mut spent = 0;
            loop {
                OptionFuture::from(ration.turn(origin)).await;
                if Instant::now() >= end {
                    return spent;
                }
                ration.favour(origin, favour);
                ration.spend(origin, 10);
                spent += 10;
                sleep(Duration::from_millis(rest)).await;
            }
        };
        let origin = async |(&(connections, rest), last)| {
            let origin = Origin::Stranger(std::net::Ipv4Addr::from_bits(last).into());
            let favour = if last == 0 { favour } else { Duration::ZERO };
            let connections = (0..connections).map(|_| connection(origin, rest, favour));
            join_all(connections).await.into_iter().sum()
        };
        join_all(origins.iter().zip(0u32..).map(origin)).await
    }

    #[tokio::test(start_paused = true)]
    async fn a_flood_gets_what_the_modest_leave_however_many_connections_it_has() {
        let spent = spent(&[(500, 1), (5, 1), (1, 100)]).await;
        assert_eq!(spent[2], 2000);
        assert!(spent[0] < 2 * spent[1], "{spent:?}");
        assert!((18_000..23_000).contains(&spent.iter().sum::<u32>()), "{spent:?}");
    }

    #[tokio::test(start_paused = true)]
    async fn a_favoured_origin_gets_a_larger_part_of_the_same_rate_but_never_all() {
        for (connections, rest, parts) in [(4, 200, 2), (500, 1, 8)] {
            let origins = [&[(connections, rest)][..], &[(1, 1); 16]].concat();
            let spent = spent_favouring(BURST, &origins).await;
            assert!(spent[0] > parts * spent[1] && spent.iter().all(|it| *it > 200), "{spent:?}");
            assert!(spent.iter().sum::<u32>() < 23_000, "{spent:?}");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn thousands_of_addresses_get_no_more_than_one() {
        assert!(spent(&[(1, 1); 4000]).await.iter().sum::<u32>() < 22_000);
    }

    #[tokio::test(start_paused = true)]
    async fn an_origin_has_only_so_much_under_way_and_holds_up_no_other() {
        let ration = Arc::new(Ration::new("test", 1000));
        let begin = |last, share| ration.begin(Origin::stranger([10, 0, 0, last].into()), share);
        let (first, _second) = (begin(1, 0.5).await, begin(1, 0.5).await);
        assert!(begin(1, 0.0).now_or_never().is_none());
        assert!(begin(2, 1.0).now_or_never().is_some());
        drop(first);
        assert!(begin(1, 0.5).now_or_never().is_some());
    }

    #[tokio::test(start_paused = true)]
    async fn one_address_may_have_the_whole_rate() {
        assert_eq!(spent(&[(90, 1000)]).await, [18_000]);
    }
}
