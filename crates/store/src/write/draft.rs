//! A batch of pages being put together. Dropping it before it is appended leaves no trace.
//!
//! Its pages enter the cache at once, while the memory of those that they push out is still warm
//! for the next to use. Nobody has a link to them before the batch is in the log.

use std::sync::Arc;

use kestrel_trie::{NodeId, side_by_side};

use crate::cache::Cache;
use crate::delta;
use crate::error::Result;
use crate::link::Link;
use crate::log::{Batch, PageKey, Stamp};
use crate::page::{Base, Page};
use crate::pages::{Access, Pages};

pub(crate) struct Draft<'a> {
    pub pages: &'a Pages,
    batch: Batch,
    unwritten: Unwritten<'a>,
}

/// Takes a batch that never reached the log out of the cache, because the next gets its stamp.
struct Unwritten<'a> {
    cache: &'a Cache,
    /// Set once the cache has a page of the batch.
    stamp: Option<Stamp>,
}

impl Drop for Unwritten<'_> {
    fn drop(&mut self) {
        if let Some(stamp) = self.stamp {
            self.cache.discard(stamp);
        }
    }
}

impl<'a> Draft<'a> {
    /// Starts the next batch. There is one writer, with one draft at a time.
    pub fn new(pages: &'a Pages) -> Self {
        Self::of(pages, pages.log.batch())
    }

    fn of(pages: &'a Pages, batch: Batch) -> Self {
        Self { pages, batch, unwritten: Unwritten { cache: &pages.cache, stamp: None } }
    }

    /// Writes a page, and caches it unless it is a whole bucket that is not wanted again.
    pub fn put(&mut self, page: impl Into<Arc<Page>>, access: Access) -> Link {
        let (mut page, stamp) = (page.into(), self.batch.stamp());
        let key = PageKey { id: page.fragment.id(), stamp };
        if let Some(base) = page.base {
            self.batch.put(&key.id, |out| delta::encode(&page, base, stamp, out));
        } else {
            let length = self.batch.put(&key.id, |out| page.encode(stamp, out));
            Arc::make_mut(&mut page).base = Some(Base::itself(&key, length));
        }
        let link = page.link(stamp);
        if access == Access::Again || !page.is_bucket() || !link.is_complete() {
            self.unwritten.stamp = Some(stamp);
            self.pages.cache.insert(stamp, page);
        }
        link
    }

    /// Writes the bucket without holes that `encode` appends.
    pub fn put_bucket(&mut self, id: &NodeId, encode: impl FnOnce(&mut Vec<u8>)) -> Link {
        let length = self.batch.put(id, encode);
        Link::to_whole(self.batch.stamp(), length)
    }

    /// What `work` makes of each part, each on a thread and in a draft of its own.
    pub fn side_by_side<P: Copy + Send, T: Send>(
        &mut self,
        parts: impl IntoIterator<Item = P>,
        work: impl Fn(&mut Self, P) -> T + Sync,
    ) -> Vec<T> {
        self.unwritten.stamp = Some(self.batch.stamp());
        let done = side_by_side(parts, |part| {
            let mut draft = Self::of(self.pages, self.batch.part());
            let made = work(&mut draft, part);
            draft.unwritten.stamp = None;
            (draft.batch, made)
        });
        let (batches, made): (Vec<_>, _) = done.into_iter().unzip();
        batches.into_iter().for_each(|batch| self.batch.absorb(batch));
        made
    }

    /// Says that a page is getting a successor, and so is unlikely to be read again.
    pub fn retire(&self, key: &PageKey) {
        self.pages.cache.retire(key);
    }

    pub fn size(&self) -> usize {
        self.batch.size()
    }

    pub fn append(mut self, note: &[u8]) -> Result<()> {
        self.pages.log.append(self.batch, note)?;
        self.unwritten.stamp = None;
        Ok(())
    }
}
