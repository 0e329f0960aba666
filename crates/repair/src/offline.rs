//! A roll without a node, as for a restore.

use bytes::Bytes;
use kestrel_store::{Error, Store};
use kestrel_sync::{Contact, Lane, Syncer, Transport, Unreachable};

use crate::blocks::Blocks;
use crate::config::Config;
use crate::params::TICK;
use crate::report::Missing;
use crate::roll::{Stop, roll};
use crate::shared::Shared;

/// Closes the holes of the head from the store's own pieces and [`Config::backups`]. Returns the first few
/// things that it lacked. `progress` is told how far through the keys each sweep is, from 0 to 1.
pub async fn roll_alone(
    store: Store,
    blocks: impl Blocks,
    config: Config,
    mut progress: impl FnMut(f64),
) -> Result<Vec<Missing>, Error> {
    let (syncer, tip) =
        (Syncer::spawn(store.clone(), NoPeers, Default::default())?, blocks.synced_height());
    let shared = Shared::new(store, syncer, blocks, NoPeers, config);
    let mut tell = async || loop {
        tokio::time::sleep(TICK).await;
        progress(f64::from(*shared.sweep_at.lock()) / 256.0);
    };
    loop {
        let outcome = tokio::select! {
            biased;
            outcome = roll(&shared, tip) => outcome,
            never = tell() => never,
        };
        match outcome {
            Ok(missing) => return Ok(missing),
            Err(Stop::Store(error)) => return Err(error),
            Err(Stop::Overtaken) => {}
        }
    }
}

struct NoPeers;

impl Transport for NoPeers {
    type Peer = ();

    fn peers(&self) -> Vec<Contact<()>> {
        Vec::new()
    }

    async fn call(&self, _: &(), _: Lane, _: Bytes, _: usize) -> Result<Bytes, Unreachable> {
        Err(Unreachable)
    }
}
