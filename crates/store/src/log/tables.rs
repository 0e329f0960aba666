//! The tables of the newest batches, as many as fit. Any other is searched on the disk, and only
//! where it lies is remembered.

use std::collections::BTreeMap;
use std::sync::Arc;

use super::batch::Table;
use super::stamp::Stamp;

/// About what one costs beside its entries.
const OVERHEAD: usize = 128;

pub(super) struct Tables {
    by_stamp: BTreeMap<Stamp, Arc<Table>>,
    /// No table before this has its entries in memory.
    whole_from: Stamp,
    bytes: usize,
    most_bytes: usize,
}

impl Tables {
    pub fn new(most_bytes: usize) -> Self {
        Self { by_stamp: BTreeMap::new(), whole_from: Stamp(0), bytes: 0, most_bytes }
    }

    pub fn get(&self, stamp: Stamp) -> Option<Arc<Table>> {
        self.by_stamp.get(&stamp).cloned()
    }

    pub fn insert(&mut self, stamp: Stamp, table: Arc<Table>) {
        self.put(stamp, table);
        while self.bytes > self.most_bytes
            && let Some((&stamp, table)) = self.by_stamp.range(self.whole_from..).next()
        {
            self.put(stamp, Arc::new(table.without_entries()));
            self.whole_from = Stamp(stamp.0 + 1);
        }
        // The rest must leave room for entries.
        while self.by_stamp.len() * OVERHEAD > self.most_bytes / 2
            && let Some((_, oldest)) = self.by_stamp.pop_first()
        {
            self.bytes -= weight(&oldest);
        }
    }

    /// Forgets the batches before `floor`.
    pub fn remove_before(&mut self, floor: Stamp) {
        let kept = self.by_stamp.split_off(&floor);
        let gone = std::mem::replace(&mut self.by_stamp, kept);
        self.bytes -= gone.values().map(|table| weight(table)).sum::<usize>();
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    fn put(&mut self, stamp: Stamp, table: Arc<Table>) {
        self.bytes += weight(&table);
        self.bytes -= self.by_stamp.insert(stamp, table).map_or(0, |old| weight(&old));
    }
}

fn weight(table: &Table) -> usize {
    OVERHEAD + table.heap_bytes()
}
