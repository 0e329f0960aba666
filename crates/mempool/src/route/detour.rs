//! Which peer gets the outbox while the leaders are out of reach. Told the time; does no I/O.
//!
//! No peer is trusted to pass anything on. Each in turn gets one *pass* over the outbox, from its
//! front, so whatever is not final soon goes to the next.

use std::time::Instant;

use kestrel_ledger::Transfer;
use kestrel_net::Peer;

use crate::{
    params::{DETOUR_BATCH, DETOUR_PASS},
    pool::Pool,
};

#[derive(Default)]
pub(crate) struct Detour(Option<Pass>);

struct Pass {
    peer: Peer,
    began: Instant,
    /// The position in the outbox up to which the peer has been sent everything.
    cursor: u64,
}

impl Detour {
    /// The next call: to one of `peers`, with these transfers. The first of a pass may have none,
    /// since the changes of the set go along.
    pub fn next(
        &mut self,
        now: Instant,
        peers: &[Peer],
        pool: &Pool,
    ) -> Option<(Peer, Vec<Transfer>)> {
        let is_over = |pass: &Pass| now >= pass.began + DETOUR_PASS || !peers.contains(&pass.peer);
        let is_first = self.0.as_ref().is_none_or(is_over);
        if is_first {
            let last = self.0.as_ref().map(|pass| &pass.peer);
            let after = peers.iter().filter(|peer| Some(*peer) > last).min();
            let peer = after.or(peers.iter().min())?.clone();
            self.0 = Some(Pass { peer, began: now, cursor: 0 });
        }
        let (pass, mut transfers) = (self.0.as_mut()?, Vec::new());
        for (position, transfer) in pool.outbox_after(pass.cursor).take(DETOUR_BATCH) {
            pass.cursor = position;
            transfers.extend(transfer.copied());
        }
        (is_first || !transfers.is_empty()).then(|| (pass.peer.clone(), transfers))
    }
}
