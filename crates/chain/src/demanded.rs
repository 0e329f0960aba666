//! The blocks that were lately fetched [on demand](crate::demand).

use std::collections::{HashMap, VecDeque};

use parking_lot::Mutex;

use crate::{params::DEMAND_BYTES, record::Record};

/// What a block in memory takes besides its record.
const OVERHEAD: usize = 1024;

#[derive(Default)]
pub(crate) struct Demanded {
    pub(crate) cache: Mutex<Cache>,
    /// One walk through the headers serves all who wait.
    pub(crate) walk: tokio::sync::Mutex<()>,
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
