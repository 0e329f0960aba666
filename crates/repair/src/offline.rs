//! A roll without a node, as for a restore.

use bytes::Bytes;
use kestrel_store::{Error, Store};
use kestrel_sync::{Contact, Lane, Syncer, Transport, Unreachable};
use kestrel_trie::{Hash, Leaf, Position};
use kestrel_work::blocking;
use tokio::sync::mpsc;

use crate::blocks::Blocks;
use crate::config::Config;
use crate::params::{TICK, WIDTH};
use crate::report::Missing;
use crate::roll::{Stop, roll, stream};
use crate::shared::Shared;

/// Gives a `store` without a head the state after the last block, which has this `root`, from
/// [`Config::backups`]. Returns the first few things that it lacked, and then the store is of no use.
/// `progress` is told how far through the keys each sweep is, from 0 to 1.
pub async fn roll_alone(
    store: Store,
    root: Hash,
    blocks: impl Blocks,
    config: Config,
    mut progress: impl FnMut(f64),
) -> Result<Vec<Missing>, Error> {
    // A store imports only what has a hash that it knows, which takes a sweep more than a load. But
    // with an account fee the first sweep may be wrong.
    let (tip, takes_one_sweep) = (blocks.synced_height(), config.fees.account == 0);
    if !takes_one_sweep {
        store.jump(tip, root)?;
    }
    let shared = alone(store, blocks, config)?;
    loop {
        let outcome = tokio::select! {
            biased;
            outcome = load(&shared, tip, root), if takes_one_sweep => outcome,
            outcome = roll(&shared, tip), if !takes_one_sweep => outcome,
            never = tell_progress(&shared, &mut progress) => never,
        };
        match outcome {
            Ok(_) if *shared.next_guess.lock() > 0 => {}
            Ok(missing) => return Ok(missing),
            Err(Stop::Store(error)) => return Err(error),
            Err(Stop::Overtaken) => {}
        }
    }
}

pub(crate) fn alone(store: Store, blocks: impl Blocks, config: Config) -> Result<Shared, Error> {
    let syncer = Syncer::spawn(store.clone(), NoPeers, Default::default())?;
    let mut shared = Shared::new(store, syncer, blocks, NoPeers, config);
    // Each chunk decodes its piece's whole seal, and here none has to fit a reply.
    shared.chunk_leaves *= 4;
    Ok(shared)
}

/// It never returns.
pub(crate) async fn tell_progress<T>(shared: &Shared, progress: &mut impl FnMut(f64)) -> T {
    loop {
        tokio::time::sleep(TICK).await;
        progress(f64::from(*shared.sweep_at.lock()) / 256.0);
    }
}

/// Writes all leaves as they are rolled, and keeps them only if they have the root.
async fn load(shared: &Shared, tip: u64, root: Hash) -> Result<Vec<Missing>, Stop> {
    let store = shared.store.clone();
    let (sink, mut chunks) = mpsc::channel::<Vec<Leaf>>(WIDTH);
    let leaves = std::iter::from_fn(move || chunks.blocking_recv()).flatten();
    let (missing, head) = tokio::join!(
        stream(shared, tip, root, sink),
        blocking(move || store.load_trusted(tip, root, leaves))
    );
    let mut missing = missing?;
    match head {
        Err(Error::WrongRoot(_)) => missing.push(Missing::Keys(Position::ROOT)),
        head => drop(head?),
    }
    Ok(missing)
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
