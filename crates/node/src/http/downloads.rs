//! Large replies that their clients have not read yet, within a budget of bytes.
//!
//! When the budget is spent, the address that holds most loses its oldest reply, and with it the
//! connection. So clients that stop reading cannot keep blocks from the others, who need them to
//! prove their payments.

use std::{
    collections::HashMap,
    io::{self, ErrorKind},
    net::IpAddr,
    sync::{Arc, Weak},
};

use axum::body::Body;
use parking_lot::Mutex;

/// A reply is copied out in pieces, so that the connection never holds on to the whole of it.
const PIECE_BYTES: usize = 32 << 10;

/// A reply that is being sent, until it has to give way.
type Contents = Mutex<Option<Vec<u8>>>;

pub(super) struct Downloads {
    most_bytes: usize,
    /// Oldest first.
    open: Mutex<Vec<Download>>,
}

struct Download {
    address: IpAddr,
    bytes: usize,
    contents: Weak<Contents>,
}

impl Downloads {
    pub fn new(most_bytes: usize) -> Self {
        Self { most_bytes, open: Mutex::default() }
    }

    /// A body that sends `reply`. None if there is no room, and `address` itself holds most.
    pub fn begin(&self, address: IpAddr, reply: Vec<u8>) -> Option<Body> {
        let (mut open, bytes, length) = (self.open.lock(), reply.capacity(), reply.len());
        open.retain(|download| download.contents.strong_count() > 0);
        while open.iter().map(|download| download.bytes).sum::<usize>() + bytes > self.most_bytes {
            let mut held = HashMap::<IpAddr, usize>::new();
            open.iter().for_each(|it| *held.entry(it.address).or_default() += it.bytes);
            let most = held.values().max().filter(|most| held.get(&address) < Some(most))?;
            let oldest = open.iter().position(|download| held[&download.address] == *most)?;
            if let Some(contents) = open.remove(oldest).contents.upgrade() {
                contents.lock().take();
            }
        }
        let contents = Arc::new(Mutex::new(Some(reply)));
        open.push(Download { address, bytes, contents: Arc::downgrade(&contents) });
        let pieces = (0..length).step_by(PIECE_BYTES).map(move |start| match &*contents.lock() {
            Some(reply) => Ok(reply[start..length.min(start + PIECE_BYTES)].to_vec()),
            None => Err(io::Error::from(ErrorKind::ConnectionAborted)),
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
        assert_eq!(whole, [true, false, true, true]);
        assert!([hoarder; 3].map(begin).iter().all(Option::is_some));
    }
}
