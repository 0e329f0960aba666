//! The search for damage: a slow patrol at all times, and a quick lap once any has been met.
//!
//! A disk that spoiled one page has usually spoiled others, and those stay unnoticed until they are
//! read. So the whole head is read, a slice at a time, until a lap ends without any damage.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use kestrel_trie::{Key, NodeId, Position};
use parking_lot::Mutex;

use super::Store;
use crate::error::Result;
use crate::link::Link;
use crate::page::Page;

const PAGES_A_SLICE: usize = 512;

#[derive(Default)]
pub(super) struct Scrub {
    /// The damaged reads that came before the last whole lap began.
    settled: AtomicU64,
    lap: Mutex<Option<Lap>>,
}

struct Lap {
    damaged_before: u64,
    next: Key,
}

impl Store {
    /// Whether damage was met, and the search for more has yet to end. Until then
    /// [`Self::is_complete`] speaks only of what is known.
    pub fn is_suspect(&self) -> bool {
        self.0.pages.damaged_reads.load(Relaxed) != self.0.scrub.settled.load(Relaxed)
    }

    /// Reads about so many of the head's pages from the disk, starting at the key `from`, so that
    /// rot is found where nobody else reads. Returns where to go on next time, which wraps round at
    /// the end.
    pub fn patrol(&self, from: Key, mut pages: usize) -> Result<Key> {
        let Some(note) = self.note() else { return Ok(from) };
        let read = |link| self.read_from(note.head.id(), link, from, &mut pages);
        let rest = note.head.link().map(read).transpose()?.flatten();
        Ok(rest.unwrap_or(Position::ROOT.first_key()))
    }

    /// Returns whether it did anything.
    pub(super) fn scrub(&self) -> Result<bool> {
        let mut lap = self.0.scrub.lap.lock();
        let Some(note) = self.note().filter(|_| self.is_suspect()) else { return Ok(false) };
        let Lap { damaged_before, next } = lap.take().unwrap_or_else(|| Lap {
            damaged_before: self.0.pages.damaged_reads.load(Relaxed),
            next: Position::ROOT.first_key(),
        });
        let mut budget = PAGES_A_SLICE;
        let rest =
            note.head.link().map(|link| self.read_from(note.head.id(), link, next, &mut budget));
        match rest.transpose()?.flatten() {
            Some(next) => *lap = Some(Lap { damaged_before, next }),
            None => self.0.scrub.settled.store(damaged_before, Relaxed),
        }
        Ok(true)
    }

    /// Reads the pages of a subtree that hold keys from `from` on. Returns where the budget ran
    /// out.
    fn read_from(
        &self,
        id: NodeId,
        link: Link,
        from: Key,
        budget: &mut usize,
    ) -> Result<Option<Key>> {
        let (pages, key) = (&self.0.pages, link.key(id));
        *budget = budget.saturating_sub(1);
        let page = pages.audit(&key)?;
        for (child, link) in page.iter().flat_map(Page::children) {
            let first = child.position.first_key();
            if first > from && *budget == 0 {
                return Ok(Some(first));
            }
            if (first > from || child.position.covers(&from))
                && let Some(rest) = self.read_from(child, link, from, budget)?
            {
                return Ok(Some(rest));
            }
        }
        Ok(None)
    }
}
