//! The blocks that were lately fetched [on demand](crate::demand), and how much more may be.

use std::collections::{HashMap, VecDeque};

use kestrel_limit::RateLimiter;
use parking_lot::Mutex;

use crate::{
    params::{DEMAND_BYTES, DEMAND_RATE},
    record::Record,
};

/// What a block in memory takes besides its record.
const OVERHEAD: usize = 1024;

/// Who wants a block. Anyone can be a client or a peer, so those two share a rate.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Asker {
    Node,
    Client,
    Peer,
}

pub(crate) struct Demanded {
    pub(crate) cache: Mutex<Cache>,
    /// One walk through the headers serves all who wait.
    pub(crate) walk: tokio::sync::Mutex<()>,
    /// In KiB, by [`Asker`].
    pub(crate) rate: RateLimiter<u8>,
}

impl Default for Demanded {
    fn default() -> Self {
        let (cache, walk) = Default::default();
        Self { cache, walk, rate: RateLimiter::per_second(DEMAND_RATE) }
    }
}

#[derive(Default)]
pub(crate) struct Cache {
    pub(crate) records: HashMap<u64, Record>,
    /// Their heights and sizes, oldest first.
    pub(crate) order: VecDeque<(u64, usize)>,
    bytes: usize,
}

impl Cache {
    pub(crate) fn insert(&mut self, record: &Record) {
        let (height, size) = (record.height(), record.bytes().len() + OVERHEAD);
        if self.records.insert(height, record.clone()).is_none() {
            self.order.push_back((height, size));
            self.bytes += size;
        }
        while self.bytes > DEMAND_BYTES
            && let Some((height, size)) = self.order.pop_front()
        {
            self.records.remove(&height);
            self.bytes -= size;
        }
    }
}
