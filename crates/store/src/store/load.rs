//! The bulk load of a whole state.

use std::num::NonZeroUsize;

use kestrel_trie::stream::{self, BuildError, Packing};
use kestrel_trie::{Hash, Leaf, Position};

use super::Store;
use crate::catalog::Note;
use crate::error::{Error, Result};
use crate::layout::{BUCKET, FANOUT, LEVELS, slot};
use crate::link::Link;
use crate::log::Stamp;
use crate::page::Page;
use crate::pages::Access;
use crate::root::Root;
use crate::version::Version;
use crate::write::draft::Draft;

const BATCH_BYTES: usize = 4 << 20;
const PACKING: Packing = Packing {
    levels: NonZeroUsize::new(LEVELS).expect("a page has levels"),
    bucket: NonZeroUsize::new(BUCKET).expect("a bucket has room"),
};

impl Store {
    /// Stores these leaves, in ascending order of key, as height 0 of a store that has no head.
    ///
    /// Memory does not grow with their number. It is durable once it returns, and if it is cut
    /// short there is still no head.
    pub fn load(&self, leaves: impl IntoIterator<Item = Leaf>) -> Result<Version> {
        let head = self.write_all(leaves)?;
        self.flush()?;
        Ok(head)
    }

    fn write_all(&self, leaves: impl IntoIterator<Item = Leaf>) -> Result<Version> {
        // No root pins these pages yet, so nobody may prune.
        let (_checkpoint, mut writer) = (self.0.checkpoint.lock(), self.0.writer.lock());
        if self.head().is_some() {
            return Err(Error::NotEmpty);
        }
        let (pages, mut draft) = (&self.0.pages, None);
        let mut orphans: Vec<(Position, Link)> = Vec::new();
        let root = stream::build(leaves, PACKING, |fragment| {
            let (position, mut links) = (fragment.position(), [None; FANOUT]);
            while let Some((child, link)) = orphans.pop_if(|(child, _)| position.contains(child)) {
                links[slot(child)] = Some(link);
            }
            let open = draft.get_or_insert_with(|| Draft::new(pages));
            orphans.push((position, open.put(Page::new(fragment, &links), Access::Once)));
            if let Some(full) = draft.take_if(|draft| draft.size() >= BATCH_BYTES) {
                self.append(full, &[])?;
                if self.is_far_from_checkpoint() {
                    pages.log.checkpoint(pages.log.tail(), Vec::new(), Stamp(0))?;
                }
            }
            Ok(())
        });
        let root = root.map_err(|error| match error {
            BuildError::Unsorted(key) => Error::Unsorted(key),
            BuildError::Emit(error) => error,
        })?;
        let link = orphans.pop().map(|(_, link)| link).filter(|_| root != Hash::EMPTY);
        let note = Note { height: 0, head: Root::new(root, link), salvage: Vec::new() };
        self.commit(&mut writer, draft.unwrap_or_else(|| Draft::new(pages)), note, None)
    }
}
