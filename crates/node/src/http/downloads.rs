//! Large replies that their clients have not read yet, within a budget of bytes.
//!
//! When the budget is spent, the address that holds most loses its largest reply, and with it the
//! connection. So clients that stop reading cannot keep blocks from the others, who need them to
//! prove their payments.
//!
//! The clients of a proxy may all have its address, and it can buffer their blocks but not their
//! streams. So within one address, an unread event gives way to a block, and to a smaller event.

use std::{
    io::{self, ErrorKind},
    net::IpAddr,
    sync::{Arc, Weak},
};

use axum::body::Body;
use kestrel_limit::{ConcurrencyLimiter, Permit, Ties};
use parking_lot::Mutex;

/// A reply is copied out in pieces, so that the connection never holds on to the whole of it.
const PIECE_BYTES: usize = 32 << 10;

/// A reply's part of the budget, until it is taken away.
type Room = Mutex<Option<Permit<IpAddr, Arc<Vec<u8>>>>>;

pub(super) struct Downloads {
    /// It owns the replies, so one that is evicted is freed although nobody polls its body.
    budget: ConcurrencyLimiter<IpAddr, Arc<Vec<u8>>>,
    events: Mutex<Vec<Event>>,
}

/// An event of a stream that may not have been read yet.
struct Event {
    address: IpAddr,
    bytes: usize,
    room: Weak<Room>,
}

impl Downloads {
    pub fn new(most_bytes: usize) -> Self {
        Self {
            budget: ConcurrencyLimiter::new(most_bytes, Ties::EvictOldest),
            events: Mutex::default(),
        }
    }

    /// A body that sends `reply`. None if there is no room, and `address` itself holds most.
    pub fn begin(&self, address: IpAddr, reply: Vec<u8>) -> Option<Body> {
        self.admit(address, reply, false)
    }

    /// The same for an event of a stream, which its client can resume if it is cut off.
    pub fn begin_event(&self, address: IpAddr, event: Vec<u8>) -> Option<Body> {
        self.admit(address, event, true)
    }

    fn admit(&self, address: IpAddr, reply: Vec<u8>, is_event: bool) -> Option<Body> {
        let (bytes, length, reply) = (reply.capacity(), reply.len(), Arc::new(reply));
        let contents = Arc::downgrade(&reply);
        let permit = loop {
            match self.budget.acquire(address, bytes, reply.clone()) {
                Some(permit) => break permit,
                // Equal events leave each other alone, or on a slow link none would ever finish.
                None => self.evict_event(address, if is_event { bytes } else { 0 })?,
            }
        };
        let room = Arc::new(Mutex::new(Some(permit)));
        if is_event {
            let mut events = self.events.lock();
            events.retain(|it| it.room.strong_count() > 0);
            events.push(Event { address, bytes, room: Arc::downgrade(&room) });
        }
        let pieces = (0..length).step_by(PIECE_BYTES).map(move |start| {
            let _held_until_the_body_is_dropped = &room;
            let reply = contents.upgrade().ok_or(ErrorKind::ConnectionAborted)?;
            io::Result::Ok(reply[start..length.min(start + PIECE_BYTES)].to_vec())
        });
        Some(Body::from_stream(futures::stream::iter(pieces)))
    }

    /// Frees the largest event of `address`. None if it has none of more than `bytes`.
    fn evict_event(&self, address: IpAddr, bytes: usize) -> Option<()> {
        let mut events = self.events.lock();
        let larger =
            events.iter().enumerate().filter(|(_, it)| it.address == address && it.bytes > bytes);
        let (place, _) = larger.max_by_key(|(_, it)| it.bytes)?;
        if let Some(room) = events.remove(place).room.upgrade() {
            room.lock().take();
        }
        Some(())
    }
}

#[cfg(test)]
mod tests {
    use axum::body::to_bytes;

    use super::*;

    /// A stream cannot be buffered by the proxy, whose clients all have its address.
    #[test]
    fn unread_events_of_one_client_leave_room_for_another_behind_the_same_proxy() {
        let (downloads, proxy) = (Downloads::new(7000), IpAddr::from([127, 0, 0, 1]));
        let _unread = [1000; 7].map(|bytes| downloads.begin_event(proxy, vec![0; bytes]));
        let block = downloads.begin(proxy, vec![0; 100]);
        assert!(block.is_some(), "another client of the proxy was refused");
    }

    #[tokio::test]
    async fn an_event_takes_the_room_only_of_a_larger_event() {
        let (downloads, proxy) = (Downloads::new(6000), IpAddr::from([127, 0, 0, 1]));
        let event = |bytes| downloads.begin_event(proxy, vec![0; bytes]);
        let mut bodies = vec![downloads.begin(proxy, vec![0; 3000]), event(2000), event(1000)];
        assert!(event(2000).is_none());
        bodies.push(event(100));

        let mut whole = Vec::new();
        for body in bodies {
            whole.push(to_bytes(body.unwrap(), usize::MAX).await.is_ok());
        }
        assert_eq!(whole, [true, false, true, true]);
    }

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
