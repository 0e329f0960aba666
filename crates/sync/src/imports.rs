//! Verified pieces that wait to be stored, off the path of whoever asked for them.
//!
//! None is ever dropped. When too many wait, cold queries are refused until the store has caught up.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Instant;

use kestrel_store::{Error, Store};
use kestrel_trie::Fragment;
use parking_lot::Mutex;

use crate::params::queries::{BYTES_A_WRITE, MAX_UNSTORED_BYTES, STORE_EVERY};

type Batch = Arc<Vec<Fragment>>;

#[derive(Default)]
pub(crate) struct Imports {
    queue: Mutex<Queue>,
    /// Held from taking pieces until they are stored, so that a flush cannot overtake them.
    writing: Mutex<()>,
}

#[derive(Default)]
struct Queue {
    waiting: VecDeque<(Batch, usize)>,
    bytes: usize,
    next_write: Option<Instant>,
}

impl Imports {
    pub fn push(&self, pieces: Batch) {
        if !pieces.is_empty() {
            let (bytes, mut queue) =
                (pieces.iter().map(Fragment::heap_bytes).sum(), self.queue.lock());
            queue.bytes += bytes;
            queue.waiting.push_back((pieces, bytes));
        }
    }

    pub fn is_full(&self) -> bool {
        self.queue.lock().bytes > MAX_UNSTORED_BYTES
    }

    pub fn defer(&self, until: Instant) {
        self.queue.lock().next_write = Some(until);
    }

    /// Whether to call [`Self::write`] now.
    pub fn begin_write(&self, now: Instant) -> bool {
        let mut queue = self.queue.lock();
        let due = !queue.waiting.is_empty()
            && (queue.next_write <= Some(now) || queue.bytes >= BYTES_A_WRITE);
        if due {
            queue.next_write = Some(now + STORE_EVERY);
        }
        due
    }

    /// Stores the oldest pieces, and returns whether there were any. It blocks.
    pub fn write(&self, store: &Store) -> Result<bool, Error> {
        let (_writing, mut queue) = (self.writing.lock(), self.queue.lock());
        let (mut batches, before) = (Vec::new(), queue.bytes);
        while before - queue.bytes < BYTES_A_WRITE
            && let Some((batch, bytes)) = queue.waiting.pop_front()
        {
            queue.bytes -= bytes;
            batches.push(batch);
        }
        drop(queue);
        let pieces: Vec<_> = batches.iter().flat_map(|batch| batch.iter()).collect();
        Ok(!pieces.is_empty() && store.import(&pieces).map(|()| true)?)
    }
}
