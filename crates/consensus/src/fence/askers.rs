//! Which peers have just started, and so must sit out a view. No I/O.
//!
//! A leader that needs their votes passes its turn, since its proposal would only hold everyone
//! until the timeout. This is a guess from our own answers to them. Peers that lie to cause it could
//! as well withhold their votes.

use std::collections::HashMap;

use commonware_consensus::types::Round;
use commonware_cryptography::ed25519::PublicKey;
use parking_lot::Mutex;

#[derive(Default)]
pub(crate) struct Askers(Mutex<HashMap<PublicKey, Round>>);

impl Askers {
    /// Records that we told `peer` of having `signed` up to that round when it started.
    pub fn told(&self, peer: PublicKey, signed: Round) {
        self.0.lock().insert(peer, Round::new(signed.epoch(), signed.view().next()));
    }

    /// How many of `peers` may at most `nullify` in `round`. Rounds must not go back.
    pub fn sitting_out(&self, round: Round, peers: &[PublicKey]) -> usize {
        let mut last_fenced = self.0.lock();
        last_fenced.retain(|_, last| round <= *last);
        peers.iter().filter(|peer| last_fenced.contains_key(peer)).count()
    }
}
