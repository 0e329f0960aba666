//! A roll that goes on without what is lost, for founding a new chain on a damaged backup.
//!
//! No root can confirm its result. But each piece is verified against its header and each block against
//! the last, so every account that comes out is right, but for the fees that it names.

use std::sync::Arc;

use kestrel_store::{Error, Piece, Store};
use kestrel_trie::Leaf;
use kestrel_work::blocking;
use tokio::sync::mpsc;

use crate::blocks::Blocks;
use crate::config::Config;
use crate::offline::{alone, tell_progress};
use crate::params::WIDTH;
use crate::report::{Losses, Missing};
use crate::roll::{Salvager, Stop};
use crate::shared::Shared;

/// Gives `consume` the leaves after the last block in order, as far as [`Config::backups`] has them.
/// If that has to begin again, only the last call counts. `scratch` is an empty store, and stays so.
/// The inner error is what it cannot do without.
pub async fn salvage<T: Send + 'static>(
    scratch: Store,
    blocks: impl Blocks + Clone,
    config: Config,
    mut progress: impl FnMut(f64),
    consume: impl Fn(&mut dyn Iterator<Item = Leaf>) -> T + Clone + Send + 'static,
) -> Result<Result<(T, Losses), Missing>, Error> {
    let (all, mut block) = ((config.backups)(), None);
    loop {
        let is_usable = |piece: &&Piece| Some(piece.height()) >= block;
        let pieces = Vec::from_iter(all.iter().filter(is_usable).cloned());
        let config = Config { backups: Arc::new(move || pieces.clone()), ..config.clone() };
        let shared = alone(scratch.clone(), blocks.clone(), config)?;
        let outcome = tokio::select! {
            biased;
            outcome = sweeps(&shared, consume.clone()) => outcome,
            never = tell_progress(&shared, &mut progress) => never,
        };
        match outcome {
            Ok(Ok((made, losses))) => return Ok(Ok((made, Losses { block, ..losses }))),
            Ok(Err(Missing::Blocks(heights))) if Some(*heights.end()) > block => {
                block = Some(*heights.end());
            }
            Ok(Err(missing)) => return Ok(Err(missing)),
            Err(Stop::Store(error)) => return Err(error),
            Err(Stop::Overtaken) => {}
        }
    }
}

async fn sweeps<T: Send + 'static>(
    shared: &Shared,
    consume: impl FnOnce(&mut dyn Iterator<Item = Leaf>) -> T + Send + 'static,
) -> Result<Result<(T, Losses), Missing>, Stop> {
    let mut salvager = Salvager::new(shared);
    let mut is_settled = shared.config.fees.account == 0;
    while !is_settled {
        let (nowhere, _) = mpsc::channel(1);
        if let Some(lacking) = salvager.sweep(nowhere).await? {
            return Ok(Err(lacking));
        }
        is_settled = match salvager.settle_fees().await? {
            Ok(is_settled) => is_settled,
            Err(lacking) => return Ok(Err(lacking)),
        };
    }
    let (sink, mut chunks) = mpsc::channel::<Vec<Leaf>>(WIDTH);
    let mut leaves = std::iter::from_fn(move || chunks.blocking_recv()).flatten();
    let (missing, made) =
        tokio::join!(salvager.sweep(sink), blocking(move || consume(&mut leaves)));
    Ok(missing?.map_or_else(|| Ok((made, salvager.losses())), Err))
}
