//! The handle through which a node uses all of this.

use std::convert::Infallible;
use std::sync::Arc;

use kestrel_ledger::Block;
use kestrel_store::Store;
use kestrel_sync::{Syncer, Transport};

use crate::blocks::Blocks;
use crate::catch_up::{CatchUp, Lag, Step, is_served};
use crate::config::Config;
use crate::keep::{Wanted, fetch, keep};
use crate::report::Report;
use crate::shared::Shared;
use crate::standstill::roll_at_standstills;

/// Keeps a store recoverable, and recovers it. Clones share one repair.
#[derive(Clone)]
pub struct Repair {
    shared: Arc<Shared>,
    catch_up: Arc<CatchUp>,
}

impl Repair {
    /// The calls of `transport` must reach the peers' [`Server`](crate::Server)s.
    pub fn new(
        store: Store,
        syncer: Syncer,
        blocks: impl Blocks,
        transport: impl Transport,
        config: Config,
    ) -> Self {
        let shared = Arc::new(Shared::new(store, syncer, blocks, transport, config));
        Self { shared, catch_up: Arc::default() }
    }

    /// Once its peers have lacked something, it also goes through those of `far`, however many they are.
    #[must_use]
    pub fn searching(self, far: impl Transport) -> Self {
        self.shared.far_peers.get_or_init(|| crate::far::search(far));
        self
    }

    /// Keeps and fetches blocks, and rolls when the fill stands still. Run it once, from the start. The
    /// owner must still call [`Store::maintain`].
    pub async fn run(&self) -> Infallible {
        let (shared, above_pieces) = (&*self.shared, Wanted::default());
        tokio::select! {
            biased;
            never = keep(shared, &above_pieces) => never,
            // A node that has just jumped needs its link to get on duty.
            never = fetch(shared, &above_pieces, false) => never,
            never = fetch(shared, &self.catch_up.wanted, true) => never,
            never = roll_at_standstills(shared) => never,
        }
    }

    /// What to do next about a lag. It may take some seconds to ask peers.
    pub async fn step(&self, lag: Lag<'_>) -> Step {
        self.catch_up.step(&self.shared, lag).await
    }

    /// Whether a peer shows anything of the state after `tip`.
    pub async fn is_served(&self, tip: &Block) -> bool {
        is_served(&self.shared, tip).await
    }

    /// How things stand. It never waits.
    pub fn report(&self) -> Report {
        let mut report = self.shared.report.lock().clone();
        report.missing.extend(self.catch_up.missing(&self.shared.store));
        report
    }
}
