//! Lets each *greeting*, the signed first message of a handshake, count once.
//!
//! A greeting holds for as long as clocks may differ, and anyone on the path can copy it. A copy cannot
//! finish the handshake. But it would get a validator's place among the unfinished ones, and a ticket for QUIC.

use std::{
    collections::{HashMap, VecDeque},
    sync::{Arc, OnceLock},
};

use commonware_codec::FixedSize;
use commonware_cryptography::{
    ed25519::{PublicKey, Signature},
    handshake::sake::Syn,
};
use commonware_runtime::{Error, IoBufs, Stream};
use kestrel_limit::Spent;
use parking_lot::Mutex;
use tokio::sync::oneshot;

use crate::params::MAX_CLOCK_SKEW;

/// Unfinished handshakes of one key: its node's and its standby's.
const AT_ONCE: usize = 2;
/// How far apart the stamps of two greetings can be that both hold.
const SPAN: u64 = (2 * MAX_CLOCK_SKEW.as_millis() as u64) << 16;
/// Nine a second for all of that span. With less room than a node can fill, it would shut out a twin whose clock is slower.
const REMEMBERED: usize = 1 << 16;

/// For each validator, the greetings that it has used and the guards of its unfinished handshakes.
#[derive(Default)]
pub(super) struct Greetings(Mutex<HashMap<PublicKey, (Spent<REMEMBERED>, VecDeque<Guard>)>>);

/// Dropping it ends a handshake.
pub(super) type Guard = oneshot::Sender<()>;

impl Greetings {
    /// Takes a greeting whose signature holds, unless it is a copy. The key's oldest handshake makes room.
    pub fn admit(&self, peer: &PublicKey, stamp: u64, guard: Guard) -> bool {
        let mut greetings = self.0.lock();
        let (spent, unfinished) = greetings.entry(peer.clone()).or_default();
        let is_new = spent.spend(stamp);
        if is_new {
            spent.forget_below(stamp.saturating_sub(SPAN));
            unfinished.retain(|it| !it.is_closed());
            unfinished.push_front(guard);
            unfinished.truncate(AT_ONCE);
        }
        is_new
    }
}

/// A stream that notes the stamp of the greeting that is read from it.
pub(super) struct Stamped<I>(pub I, pub Option<Arc<OnceLock<u64>>>);

impl<I: Stream> Stream for Stamped<I> {
    async fn recv(&mut self, length: usize) -> Result<IoBufs, Error> {
        let bytes = self.0.recv(length).await?;
        // Only shorter reads come before it, and its own may begin with its length.
        let Some(start) = length.checked_sub(Syn::<Signature>::SIZE) else { return Ok(bytes) };
        let Some(stamp) = self.1.take() else { return Ok(bytes) };
        let bytes = bytes.coalesce();
        // Six bytes of its time in milliseconds, and two of its random key.
        if let Some(middle) = bytes.as_ref()[start + 2..].first_chunk() {
            let _ = stamp.set(u64::from_be_bytes(*middle));
        }
        Ok(bytes.into())
    }

    fn peek(&self, most: usize) -> &[u8] {
        self.0.peek(most)
    }
}

#[cfg(test)]
mod tests {
    use commonware_cryptography::Signer;
    use kestrel_ledger::testing::node_key;

    use super::*;

    #[test]
    fn a_process_with_a_fast_clock_that_calls_all_day_does_not_shut_out_its_twin() {
        let (greetings, key) = (Greetings::default(), node_key(0).mesh().public_key());
        let admits = |ms: u64| greetings.admit(&key, ms << 16, oneshot::channel().0);
        let (day, two_hours) = (86_400_000, 7_200_000);
        assert!((0..=day).step_by(200).all(admits));
        assert!(admits(day - two_hours + 1), "the twin is shut out");
        assert!(!(day - two_hours..=day).step_by(200).any(admits), "a copy counts");
    }
}
