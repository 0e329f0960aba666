//! Tells the operator of a validator that answers on TCP, and not on UDP.

use std::{net::SocketAddr, pin::pin, time::Duration};

use parking_lot::Mutex;
use tokio::time::{Instant, timeout};

/// By then the connection with a peer that has died has ended, and its handshake with it.
const PATIENCE: Duration = Duration::from_secs(20);
const WARN_EVERY: Duration = Duration::from_mins(10);

#[derive(Default)]
pub(crate) struct Silence {
    pub warned: Mutex<Option<Instant>>,
}

impl Silence {
    /// Waits for a `handshake`, for however long.
    pub async fn watch<T>(&self, peer: SocketAddr, handshake: impl Future<Output = T>) -> T {
        let mut handshake = pin!(handshake);
        if let Ok(done) = timeout(PATIENCE, &mut handshake).await {
            return done;
        }
        if self.warned.lock().is_none_or(|at| at.elapsed() >= WARN_EVERY) {
            *self.warned.lock() = Some(Instant::now());
            tracing::warn!(%peer, "a validator does not answer on UDP, so lost packets will slow this connection: open its ports for UDP too, at both ends");
        }
        handshake.await
    }
}
