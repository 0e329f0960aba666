//! Verified pieces that wait to be stored, off the path of whoever asked for them.
//!
//! None is ever dropped, but a skip can [overtake](crate::overtaken) them. When too many wait, cold queries are refused until the store has caught up.

use std::collections::{BTreeMap, VecDeque};
use std::time::Instant;

use kestrel_store::{Error, Store};
use kestrel_trie::{Fragment, LoosePaths};
use parking_lot::Mutex;

use crate::Asker;
use crate::params::queries::{BYTES_A_WRITE, MAX_UNSTORED_BYTES, MAX_WAITING, STORE_EVERY};

type Keep = fn(&Store, &[Fragment]) -> Result<(), Error>;

struct Batch {
    pieces: Vec<LoosePaths>,
    is_witness: bool,
}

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
    /// The keys that each asker was granted. They fade as the bytes are stored, and so tell whose those are.
    granted: BTreeMap<Asker, usize>,
    next_write: Option<Instant>,
}

impl Imports {
    pub fn push(&self, pieces: Vec<LoosePaths>, is_witness: bool) {
        if !pieces.is_empty() {
            let (bytes, mut queue) =
                (pieces.iter().map(LoosePaths::heap_bytes).sum(), self.queue.lock());
            queue.bytes += bytes;
            queue.waiting.push_back((Batch { pieces, is_witness }, bytes));
        }
    }

    pub fn is_empty(&self) -> bool {
        self.queue.lock().waiting.is_empty()
    }

    pub fn has_room_for(&self, asker: Asker) -> bool {
        let Queue { bytes, granted, .. } = &*self.queue.lock();
        let own = granted.get(&asker).unwrap_or(&0);
        let is_modest = || 2 * own * granted.len() < granted.values().sum();
        *bytes <= MAX_UNSTORED_BYTES || (*bytes <= 2 * MAX_UNSTORED_BYTES && is_modest())
    }

    /// Notes that the paths of so many keys may come for `asker`.
    pub fn expect(&self, asker: Asker, keys: usize) {
        let granted = &mut self.queue.lock().granted;
        // If no path comes, no write lets them fade.
        if granted.len() >= MAX_WAITING {
            granted.clear();
        }
        *granted.entry(asker).or_default() += keys;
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

    /// Adds the `leftovers` of blocks, stores the oldest pieces, and returns whether there were any. It blocks.
    pub fn write(
        &self,
        store: &Store,
        leftovers: impl FnOnce() -> Vec<LoosePaths>,
    ) -> Result<bool, Error> {
        let _writing = self.writing.lock();
        self.push(leftovers(), true);
        let mut queue = self.queue.lock();
        let (mut batches, before) = (Vec::new(), queue.bytes);
        while before - queue.bytes < BYTES_A_WRITE
            && let Some((batch, bytes)) = queue.waiting.pop_front()
        {
            queue.bytes -= bytes;
            batches.push(batch);
        }
        let left = queue.bytes as f64 / before.max(1) as f64;
        queue.granted.retain(|_, keys| {
            *keys = (*keys as f64 * left) as usize;
            *keys > 0
        });
        drop(queue);
        for (is_witness, keep) in [(true, Store::keep_witness as Keep), (false, Store::keep_paths)]
        {
            let all =
                batches.iter().filter(|it| it.is_witness == is_witness).flat_map(|it| &it.pieces);
            let pieces = Vec::from_iter(all.flat_map(LoosePaths::fragments));
            if !pieces.is_empty() {
                keep(store, &pieces)?;
            }
        }
        Ok(!batches.is_empty())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_askers_unstored_paths_leave_room_for_another() {
        let (imports, [greedy, other]) =
            (Imports::default(), [1, 2].map(|it| Some([10, 0, 0, it].into())));
        imports.expect(greedy, 30_000);
        imports.expect(other, 2);
        for (times, expected) in [(0, [true, true]), (1, [false, true]), (2, [false, false])] {
            imports.queue.lock().bytes = times * MAX_UNSTORED_BYTES + 1;
            assert_eq!([greedy, other].map(|it| imports.has_room_for(it)), expected);
        }
    }
}
