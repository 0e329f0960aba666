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

/// Unfinished handshakes of one key: its node's and its standby's.
const AT_ONCE: usize = 2;

/// For each validator, the greetings that it has used and the guards of its unfinished handshakes.
#[derive(Default)]
pub(super) struct Greetings(Mutex<HashMap<PublicKey, (Spent, VecDeque<Guard>)>>);

/// Dropping it ends a handshake.
pub(super) type Guard = oneshot::Sender<()>;

impl Greetings {
    /// Takes a greeting whose signature holds, unless it is a copy. The key's oldest handshake makes room.
    pub fn admit(&self, peer: &PublicKey, stamp: u64, guard: Guard) -> bool {
        let mut greetings = self.0.lock();
        let (spent, unfinished) = greetings.entry(peer.clone()).or_default();
        let is_new = spent.spend(stamp);
        if is_new {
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
