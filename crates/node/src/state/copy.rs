//! Whether this node's state counts as a copy, for the status and for other nodes alike.

use std::sync::Arc;

use kestrel_trie::Position;
use kestrel_work::Job;
use tokio::task::JoinSet;
use tokio::time::sleep;
use tracing::{info, warn};

use super::params::{CLAIM_EVERY, READ_BACK_BYTES};
use super::{State, is_whole};
use crate::pools::Pools;

impl State {
    /// Whether all of the state is on the disk, none is suspect, and a final block names its root.
    pub fn is_complete(&self) -> bool {
        is_whole(&self.store) && !self.awaits_its_block()
    }

    /// Tells peers whether this node holds the state, and reads that back when they ask. Never returns.
    pub(crate) async fn stand_as_a_copy(self: &Arc<Self>, pools: &Pools) -> ! {
        let (mut reading, this, job) =
            (JoinSet::<()>::new(), self.clone(), pools.background.job(1));
        let serve = async move { this.chain.read_state_on_request(|| this.read_back(&job)).await };
        reading.spawn_on(serve, pools.upkeep.handle());
        loop {
            self.chain.set_has_state(self.is_complete() && !self.is_outdated());
            sleep(CLAIM_EVERY).await;
        }
    }

    /// Whether a sealed copy of the whole state was read from the device, and no damage was met.
    async fn read_back(&self, job: &Job) -> bool {
        let is_sealed = || self.is_complete() && self.store.sealed().whole_from.is_some();
        let first = Position::ROOT.first_key();
        let mut from = first;
        while is_sealed() {
            let store = self.store.clone();
            match job.run(move || store.scrub(from, READ_BACK_BYTES)).await {
                Ok(next) if next != first => from = next,
                Ok(_) => {
                    let is_sound = is_sealed() && self.durability().durable;
                    info!(is_sound, "read the state back, as a peer asked");
                    return is_sound;
                }
                Err(error) => {
                    warn!(%error, "cannot read the state back");
                    break;
                }
            }
        }
        false
    }
}
