//! Large replies that their clients have not read yet, within a budget of bytes.
//!
//! When the budget is spent, the address that holds most loses its largest reply, and with it the
//! connection. So clients that stop reading cannot keep blocks from the others, who need them to
//! prove their payments.

use std::{
    io::{self, ErrorKind},
    net::IpAddr,
    sync::Arc,
};

use axum::body::Body;
use kestrel_limit::{ConcurrencyLimiter, Ties};

/// A reply is copied out in pieces, so that the connection never holds on to the whole of it.
const PIECE_BYTES: usize = 32 << 10;

/// The limiter owns the replies, so one that is evicted is freed although nobody polls its body.
pub(super) struct Downloads(ConcurrencyLimiter<IpAddr, Arc<Vec<u8>>>);

impl Downloads {
    pub fn new(most_bytes: usize) -> Self {
        Self(ConcurrencyLimiter::new(most_bytes, Ties::EvictOldest))
    }

    /// A body that sends `reply`. None if there is no room, and `address` itself holds most.
    pub fn begin(&self, address: IpAddr, reply: Vec<u8>) -> Option<Body> {
        let (bytes, length, reply) = (reply.capacity(), reply.len(), Arc::new(reply));
        let contents = Arc::downgrade(&reply);
        let permit = self.0.acquire(address, bytes, reply)?;
        let pieces = (0..length).step_by(PIECE_BYTES).map(move |start| {
            let _held_until_the_body_is_dropped = &permit;
            let reply = contents.upgrade().ok_or(ErrorKind::ConnectionAborted)?;
            io::Result::Ok(reply[start..length.min(start + PIECE_BYTES)].to_vec())
        });
        Some(Body::from_stream(futures::stream::iter(pieces)))
    }
}

#[cfg(test)]
mod tests {
    use axum::body::to_bytes;

    use super::*;

    #[tokio::test]
    async fn unread_replies_crowd_out_only_their_own_address() {
        let [hoarder, other, newcomer] = [1, 2, 3].map(|it| IpAddr::from([10, 0, 0, it]));
        let reply: Vec<u8> = (0..100_000).map(|it| (it % 251) as u8).collect();
        let downloads = Downloads::new(3 * reply.len());
        let begin = |address| downloads.begin(address, reply.clone());
        let mut bodies = Vec::from([other, hoarder, hoarder].map(begin));
        assert!(begin(hoarder).is_none());
        bodies.push(begin(newcomer));

        let mut whole = Vec::new();
        for body in bodies {
            whole.push(to_bytes(body.unwrap(), usize::MAX).await.is_ok_and(|it| it == reply));
        }
        assert_eq!(whole, [true, true, false, true]);
        assert!([hoarder; 3].map(begin).iter().all(Option::is_some));
    }
}
