//! The tables of the newest batches, as many as fit. Any other is searched on the disk.

use std::collections::BTreeMap;
use std::sync::Arc;

use super::Stamp;
use super::batch::Table;

/// About what one costs beside its entries.
const OVERHEAD: usize = 128;

pub(super) struct Tables {
    by_stamp: BTreeMap<Stamp, Arc<Table>>,
    bytes: usize,
    most_bytes: usize,
}

impl Tables {
    pub fn new(most_bytes: usize) -> Self {
        Self { by_stamp: BTreeMap::new(), bytes: 0, most_bytes }
    }

    pub fn get(&self, stamp: Stamp) -> Option<Arc<Table>> {
        self.by_stamp.get(&stamp).cloned()
    }

    pub fn insert(&mut self, stamp: Stamp, table: Arc<Table>) {
        self.bytes += weight(&table);
        self.bytes -= self.by_stamp.insert(stamp, table).map_or(0, |old| weight(&old));
        while self.bytes > self.most_bytes
            && let Some((_, oldest)) = self.by_stamp.pop_first()
        {
            self.bytes -= weight(&oldest);
        }
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }
}

fn weight(table: &Table) -> usize {
    OVERHEAD + table.heap_bytes()
}
