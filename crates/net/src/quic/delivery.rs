//! Ends a QUIC connection that does not deliver, and remembers the paths on which that happens again.
//!
//! A handshake is a few single packets. It passes a network card that loses segmented sends, and a
//! provider that limits UDP, while a block does not. TCP may be unharmed by either.

use std::{sync::Arc, time::Duration};

use parking_lot::Mutex;
use quinn::{Connection, ConnectionStats};
use tokio::{
    sync::oneshot::Receiver,
    time::{Instant, timeout},
};

use crate::{bad_paths::BadPaths, params::WITHOUT_QUIC_FOR};

const SAMPLE: Duration = Duration::from_secs(1);
/// A bad sample adds so much doubt, and a good one takes 1 away.
const BAD: u32 = 2;
/// So few lost packets can be chance, however few were sent.
const CHANCE: u64 = 5;

#[derive(Clone)]
pub(crate) struct Delivery(Arc<Mutex<BadPaths>>);

impl Default for Delivery {
    fn default() -> Self {
        Self(Mutex::new(BadPaths::new(WITHOUT_QUIC_FOR)).into())
    }
}

impl Delivery {
    /// Whether to move to this connection now.
    pub fn is_fit(&self, connection: &Connection) -> bool {
        !self.0.lock().contains(connection.remote_address().ip(), Instant::now())
            && connection.close_reason().is_none()
    }

    /// Its user may hang up on a silent peer first, which is when it has `ended`.
    pub async fn watch(self, connection: Connection, mut ended: Receiver<()>) {
        let (began, mut before, mut doubt) = (Instant::now(), connection.stats(), 0_u32);
        while doubt < 3 * BAD && timeout(SAMPLE, &mut ended).await.is_err() {
            let now = connection.stats();
            let (window, lost) = (now.path.cwnd, now.path.lost_packets - before.path.lost_packets);
            if lost > 0 || window != before.path.cwnd {
                let (to, sent) =
                    (connection.remote_address(), now.path.sent_packets - before.path.sent_packets);
                tracing::debug!(%to, window, sent, lost, round_trip = ?now.path.rtt, "a path has changed");
            }
            match has_delivered(&std::mem::replace(&mut before, now), &now) {
                Some(true) => doubt = doubt.saturating_sub(1),
                Some(false) => doubt += BAD,
                None => {}
            }
        }
        let ip = connection.remote_address().ip();
        if doubt > BAD {
            if self.0.lock().on_failure(ip, began, Instant::now()) {
                tracing::warn!(%ip, "UDP does not deliver on this path, so TCP is used for a while");
            }
            connection.close(0_u32.into(), b"");
        }
    }
}

/// Whether what was sent between two samples was acknowledged, and under a quarter of it lost.
fn has_delivered(before: &ConnectionStats, now: &ConnectionStats) -> Option<bool> {
    let grown = |count: fn(&ConnectionStats) -> u64| count(now) - count(before);
    if grown(|it| it.frame_rx.acks) == 0 {
        return (grown(|it| it.frame_tx.stream + it.frame_tx.ping) > 0).then_some(false);
    }
    Some(grown(|it| it.path.lost_packets) <= CHANCE.max(grown(|it| it.path.sent_packets) / 4))
}
