//! The ways in which a peer lies about pieces.

use bytes::Bytes;
use kestrel_repair::wire::{Pieces, Reply};
use kestrel_trie::{Fragment, Position};
use rand::RngExt;
use rand::seq::IndexedRandom;
use tokio::time::sleep;

use crate::world::{SECOND, World};

#[derive(Clone, Copy)]
enum Lie {
    FlipsABit,
    GivesAnotherHeight,
    /// A true piece of genesis.
    GivesAnAncientPiece,
    /// A true piece of the newest height, with the path of one key.
    Teases,
    HasNothing,
    IsBusy,
    Drips,
    Stalls,
}

/// What a liar sends in place of the `honest` reply.
pub async fn spoil(world: &World, request: &[u8], honest: Bytes) -> Bytes {
    use Lie::*;
    let lies = [
        FlipsABit,
        GivesAnotherHeight,
        GivesAnAncientPiece,
        Teases,
        HasNothing,
        IsBusy,
        Drips,
        Stalls,
    ];
    let Pieces { position, heights, .. } = Pieces::decode(request).unwrap();
    // In half of the worlds it always tells the same lie.
    let favourite = lies.get(world.setup.seed as usize / 2 % (2 * lies.len()));
    let lie = *favourite.or(lies.choose(&mut *world.rng.lock())).unwrap();
    let (state, last) = (|height| world.ledger.lock().state(height), *heights.end());
    let one = |height, piece: Fragment| Reply(vec![(height, piece.encode().into())]).encode();
    match lie {
        FlipsABit if !honest.is_empty() => {
            let mut bytes = honest.to_vec();
            bytes[world.rng.lock().random_range(0..honest.len())] ^= 1;
            bytes.into()
        }
        GivesAnotherHeight => one(last, state(last / 2)),
        GivesAnAncientPiece => one(0, state(0)),
        Teases => one(last, state(last).prove(Position::ROOT, &[position.first_key()]).unwrap()),
        HasNothing => Reply::default().encode(),
        IsBusy | FlipsABit => Bytes::new(),
        Drips => {
            sleep(2 * SECOND).await;
            honest
        }
        Stalls => std::future::pending().await,
    }
}
