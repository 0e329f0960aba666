//! What the sweeps of one roll share, and when it gives way to the fill.

use std::ops::RangeInclusive;
use std::sync::{Arc, Once};

use futures::future::join_all;
use kestrel_store::{Error, Store};
use kestrel_trie::{Leaf, Position};
use parking_lot::Mutex;
use tokio::sync::mpsc::Sender;
use tokio::time::{Instant, sleep};

use crate::cover::Cover;
use crate::effects::fees::NewAccounts;
use crate::params::{LEAST_PACE, STANDSTILL};
use crate::shared::Shared;
use crate::sources::Sources;

/// Why a roll ended early.
pub(crate) enum Stop {
    /// The fill is moving again or waits for room, the head has jumped, or a newer piece has turned up.
    Overtaken,
    Store(Error),
}

impl From<Error> for Stop {
    fn from(error: Error) -> Self {
        Self::Store(error)
    }
}

/// What one sweep leaves to the next.
pub(super) struct Roll<'a> {
    pub shared: &'a Shared,
    pub new_accounts: Arc<Mutex<NewAccounts>>,
    /// With an account fee: the oldest piece so far, above which it matters who has paid.
    pub oldest: Option<u64>,
    pub sources: Sources<'a>,
    pub announced: Once,
    /// Takes the rolled leaves in place of the store.
    pub sink: Option<Sender<Vec<Leaf>>>,
    /// In a salvage, the keys that this sweep has left out.
    pub lost: Option<Vec<Position>>,
    /// The accounts that earlier rolls have stored.
    pub rolled_before: u64,
    began: Instant,
    /// The share that the store would hold if only this roll had changed it.
    held: f64,
    /// The share that this roll has added, and half of what it has only hashed.
    pub gained: f64,
}

impl<'a> Roll<'a> {
    pub fn new(shared: &'a Shared, tip: u64) -> Self {
        let (sources, began, held) =
            (Sources::new(shared, tip), Instant::now(), shared.store.progress());
        Self {
            shared,
            new_accounts: Arc::new(NewAccounts::with_fee(shared.config.fees.account).into()),
            oldest: None,
            sources,
            announced: Once::new(),
            sink: None,
            lost: None,
            rolled_before: shared.report.lock().rolled_accounts,
            began,
            held,
            gained: 0.0,
        }
    }

    /// The fill must be faster than the roll, or a liar that drips could end a roll that is almost done.
    pub fn check_fill(&self) -> Result<(), Stop> {
        let trickle = LEAST_PACE * (self.began.elapsed() + STANDSTILL).as_secs_f64();
        let moved = self.shared.store.progress() - self.held;
        let is_overtaken = moved < -trickle || moved > trickle + self.gained;
        if is_overtaken || self.shared.syncer.room().is_used_up() {
            Err(Stop::Overtaken)
        } else {
            Ok(())
        }
    }

    /// Returns once the fill moves, or all `wanted` keys can be had at these `heights`. Without this, a liar
    /// that offered an ancient piece while the others were away would have the node read years of blocks.
    /// A liar can also withhold that piece from the next roll, which therefore waits twice as long to look.
    pub async fn overtaken(
        &self,
        position: Position,
        wanted: &[Position],
        heights: RangeInclusive<u64>,
    ) {
        let (mut cover, pause) = (Cover::new(position), *self.shared.look_for_newer.lock());
        while self.check_fill().is_ok() && !self.shared.store.is_complete() {
            sleep(pause).await;
            self.sources.afresh().improve(&mut cover, wanted, heights.clone()).await;
            if cover.heights(wanted).is_ok_and(|dates| heights.contains(&dates[0])) {
                *self.shared.look_for_newer.lock() = 2 * pause;
                break;
            }
        }
    }

    /// Does `jobs` that store something side by side.
    pub async fn store<V: Send + 'static>(
        &mut self,
        jobs: Vec<impl FnOnce(&Store) -> Result<V, Error> + Send + 'static>,
    ) -> Result<Vec<V>, Error> {
        let (shared, before) = (self.shared, self.shared.store.progress());
        let outcomes = join_all(jobs.into_iter().map(|job| shared.on_store(job))).await;
        let gain = shared.store.progress() - before;
        self.held += gain;
        self.gained += gain.max(0.0);
        outcomes.into_iter().collect()
    }
}
