//! What a node fetches while the peers that hold everything have no room for it.
//!
//! Each member of a herd begins its sweep in a different place, so its neighbours soon hold parts that
//! it lacks. This is a second cursor, which visits only those. What one node got from a full peer
//! so spreads from neighbour to neighbour, and a herd needs few copies from outside.

use std::collections::VecDeque;
use std::time::Instant;

use kestrel_trie::{Key, Position};

use super::{Chunk, PAUSE};
use crate::params::fill::LOOK_FOR;
use crate::wire::HeldMap;

pub(super) struct Offers {
    pub queue: VecDeque<Chunk>,
    cursor: Position,
    pub asking: bool,
    ask_after: Option<Instant>,
    looks_until: Option<Instant>,
}

impl Offers {
    pub fn new(start: &Key) -> Self {
        Self {
            queue: VecDeque::new(),
            cursor: HeldMap::position(start.0[0]),
            asking: false,
            ask_after: None,
            looks_until: None,
        }
    }

    /// The sweep's next chunk has found no peer with room.
    pub fn on_wait(&mut self, now: Instant) {
        self.looks_until = Some(now + LOOK_FOR);
    }

    /// Where to scan now, if fewer chunks than `wanted` are queued.
    pub fn next_scan(&self, now: Instant, wanted: usize) -> Option<Position> {
        let is_due = !self.asking && self.ask_after <= Some(now) && self.looks_until > Some(now);
        (is_due && self.queue.len() < wanted).then_some(self.cursor)
    }

    pub fn on_asking(&mut self) {
        self.asking = true;
    }

    /// A scan has covered all before `next`, or the rest of the key space.
    pub fn advance(&mut self, now: Instant, next: Option<Position>) {
        self.asking = false;
        self.cursor = next.unwrap_or(Position::ROOT);
        self.ask_after = next.is_none().then_some(now + PAUSE);
    }
}
