//! Verified pieces that wait to be stored, off the path of whoever asked for them.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, Instant};

use kestrel_trie::Fragment;

use crate::debt::Debt;

/// Pieces are dropped beyond this. They are then fetched again when needed, or by the fill.
const MAX_BYTES: usize = 64 << 20;
/// Each write rewrites the pages above its pieces, so several batches share one.
const EVERY: Duration = Duration::from_millis(200);
/// A block waits for the write that is under way, so writes are kept short.
const BYTES_A_WRITE: usize = 512 << 10;
/// Storing a path costs more than fetching it again, so only 200 a second are kept for queries.
const OFFER_COST: Duration = Duration::from_millis(5);
const OFFER_BURST: Duration = Duration::from_secs(5);

type Batch = Arc<Vec<Fragment>>;

#[derive(Default)]
pub(super) struct Imports {
    waiting: VecDeque<(Batch, usize)>,
    bytes: usize,
    offers: Debt,
    writing: bool,
    next_write: Option<Instant>,
}

impl Imports {
    pub fn push(&mut self, pieces: Batch) {
        let bytes = pieces.iter().map(Fragment::heap_bytes).sum();
        if !pieces.is_empty() && self.bytes + bytes <= MAX_BYTES {
            self.bytes += bytes;
            self.waiting.push_back((pieces, bytes));
        }
    }

    /// Pushes what a query fetched, unless there is a flood of them.
    pub fn offer(&mut self, now: Instant, pieces: Batch) {
        if self.offers.owed(now) < OFFER_BURST {
            self.offers.add(now, OFFER_COST * pieces.len() as u32);
            self.push(pieces);
        }
    }

    /// What to write now. [`Self::written`] must follow.
    pub fn take(&mut self, now: Instant) -> Option<Vec<Batch>> {
        let due = self.next_write <= Some(now) || self.bytes >= BYTES_A_WRITE;
        if self.writing || self.waiting.is_empty() || !due {
            return None;
        }
        (self.writing, self.next_write) = (true, Some(now + EVERY));
        let (mut batches, before) = (Vec::new(), self.bytes);
        while before - self.bytes < BYTES_A_WRITE
            && let Some((batch, bytes)) = self.waiting.pop_front()
        {
            self.bytes -= bytes;
            batches.push(batch);
        }
        Some(batches)
    }

    pub fn written(&mut self) {
        self.writing = false;
    }
}
