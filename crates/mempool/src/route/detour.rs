//! Which peer gets the outbox while the leaders are out of reach. Told the time; does no I/O.
//!
//! No peer is trusted to pass anything on. Each in turn gets one *pass* over the outbox, from its
//! front, so whatever is not final soon goes to the next.

use std::time::Instant;

use kestrel_ledger::Transfer;
use kestrel_net::Peer;

use crate::{
    params::{DETOUR_BATCH, DETOUR_PASS},
    pool::{Cursor, Pool},
};

#[derive(Default)]
pub(crate) struct Detour(Option<Pass>);

struct Pass {
    peer: Peer,
    began: Instant,
    cursor: Cursor,
}

impl Detour {
    /// The next call: to one of `peers`, with these transfers. The first of a pass may have none,
    /// since the changes of the set go along.
    pub fn next(
        &mut self,
        now: Instant,
        peers: &[Peer],
        pool: &mut Pool,
    ) -> Option<(Peer, Vec<Transfer>)> {
        let is_over = |pass: &Pass| now >= pass.began + DETOUR_PASS || !peers.contains(&pass.peer);
        let is_first = self.0.as_ref().is_none_or(is_over);
        if is_first {
            let last = self.0.as_ref().map(|pass| &pass.peer);
            let after = peers.iter().filter(|peer| Some(*peer) > last).min();
            let peer = after.or(peers.iter().min())?.clone();
            self.0 = Some(Pass { peer, began: now, cursor: Cursor::default() });
        }
        let pass = self.0.as_mut()?;
        let load = pool.outbox.load(&mut pass.cursor, DETOUR_BATCH, |_, _| false);
        let transfers = Vec::from_iter(load.into_iter().map(|(_, (_, transfer))| transfer));
        (is_first || !transfers.is_empty()).then(|| (pass.peer.clone(), transfers))
    }
}
