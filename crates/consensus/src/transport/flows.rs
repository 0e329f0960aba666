//! Shows a long message while it arrives. The transport tells of one only when it is whole.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use commonware_cryptography::ed25519::PublicKey;
use commonware_runtime::{Error, IoBufs, Stream};
use kestrel_limit::Flow;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use crate::params::TICK;

/// A longer message is read in steps of this size.
const STEP: usize = 16 << 10;

/// What arrives from each connected peer. Clones share it.
#[derive(Clone, Debug, Default)]
pub(crate) struct Flows(pub(super) Arc<Mutex<BTreeMap<PublicKey, Flow>>>);

impl Flows {
    pub(super) fn of(&self, peer: &PublicKey) -> Option<Flow> {
        self.0.lock().get(peer).cloned()
    }

    /// Whether a long message is making its way through a jammed link.
    pub(super) fn is_crowded(&self) -> bool {
        let flows = self.0.lock();
        flows.values().next().is_some_and(|any| any.is_jammed(Instant::now().into_std()))
            && flows.values().any(Flow::is_arriving)
    }

    /// Waits, for `most` at most, while any long message is coming as fast as the link allows.
    pub async fn lull(&self, most: Duration) {
        let end = Instant::now() + most;
        let is_busy = |now: Instant| {
            now < end && self.0.lock().values().any(|flow| flow.keeps_pace(now.into_std()))
        };
        while is_busy(Instant::now()) {
            sleep(TICK).await;
        }
    }
}

pub(super) struct Metered<I>(pub I, pub Flow);

impl<I: Stream> Stream for Metered<I> {
    async fn recv(&mut self, length: usize) -> Result<IoBufs, Error> {
        let (Self(stream, flow), mut whole) = (self, IoBufs::default());
        let _arriving = (length > STEP).then(|| flow.arriving());
        for start in (0..length).step_by(STEP) {
            let step = stream.recv(STEP.min(length - start)).await?;
            flow.received(Instant::now().into_std(), step.len());
            whole.append(step.coalesce());
        }
        Ok(whole)
    }

    fn peek(&self, most: usize) -> &[u8] {
        self.0.peek(most)
    }
}
