//! Changing the head. Each change is one batch of the log, so a crash leaves all of it or none.

use std::borrow::Borrow;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use kestrel_trie::{Fragment, Hash, NodeId, Update};

use super::{Store, Writer};
use crate::catalog::Note;
use crate::cursor::{Cursor, Origin};
use crate::error::{Error, Result};
use crate::read::warm::warm;
use crate::root::Root;
use crate::version::{Staged, Version};
use crate::write::draft::Draft;
use crate::write::graft::graft;

/// Staged versions that can be found by their root. Any more live only as long as their handles.
const MOST_STAGED: usize = 32;

impl Store {
    /// A child of `parent`, in memory only. It never waits for the disk or for a writer.
    ///
    /// What `update` revealed is kept when this version or a rival is finalized, so a block's
    /// witness need not be imported.
    pub fn stage(&self, parent: &Version, update: Update) -> Result<Version> {
        if update.before().id() != NodeId::root(parent.root()) {
            return Err(Error::WrongParent(parent.root()));
        }
        let version = parent.child(update);
        let mut catalog = self.0.catalog.write();
        if catalog.staged.len() == MOST_STAGED {
            catalog.staged.remove(0);
        }
        catalog.staged.push(version.clone());
        Ok(version)
    }

    /// Makes a staged child of the head the head, and drops its rivals.
    ///
    /// It survives the process at once, and a power cut after a later [`Store::maintain`] or
    /// [`Store::flush`].
    pub fn finalize(&self, version: &Version) -> Result<()> {
        let mut writer = self.begin()?;
        let child = version.staged().filter(|staged| Some(&staged.parent) == self.head().as_ref());
        let (Some(Staged { before, after, .. }), Some(note)) = (child, self.note()) else {
            return Err(Error::NotChildOfHead(version.height()));
        };
        // Executing it read the head's pages, but not those from before a jump.
        note.salvage.iter().try_for_each(|old| warm(&self.0.pages, old, after.leaves()))?;
        // A rival's witness was verified too, and may fill holes that this one leaves.
        let mut rivals = Vec::new();
        if !note.head.is_complete() {
            let staged = self.0.catalog.read().staged.clone();
            let losers = staged.iter().filter(|other| !other.descends_from(version));
            rivals.extend(losers.filter_map(|loser| Some(loser.staged()?.before)));
            rivals.retain(|rival| !Arc::ptr_eq(rival, &before));
        }
        let pieces = rivals.iter().map(|piece| &**piece).collect();
        let next = Note { height: version.height(), ..note };
        self.advance(&mut writer, next, version.root(), pieces, Some((version, &after))).map(drop)
    }

    /// Makes the head a version known only by its root: on a blank start, or after skipped blocks.
    ///
    /// Whatever did not change counts again as soon as an import or a block shows its hash. The
    /// rest of the old head is let go once the new one is complete.
    pub fn jump(&self, height: u64, root: Hash) -> Result<Version> {
        let mut writer = self.begin()?;
        let mut next = Note { height, head: Root::new(root, None), salvage: Vec::new() };
        if let Some(note) = self.note() {
            next.salvage = note.salvage;
            if note.head.id().hash == root {
                next.head = note.head;
            } else {
                next.add_salvage(note.head);
            }
        }
        let staged = self.0.catalog.read().staged.clone();
        let forks: Vec<Staged> = staged.iter().filter_map(Version::staged).collect();
        let pieces = forks.iter().flat_map(|fork| [&*fork.before, &*fork.after]).collect();
        self.advance(&mut writer, next, root, pieces, None)
    }

    /// Keeps whatever `pieces` reveal that fills a hole of the head, and passes over the rest.
    ///
    /// They may hang anywhere, nest, and come from any version: a node is taken only where the head
    /// names its position and hash.
    pub fn import<P: Borrow<Fragment>>(&self, pieces: &[P]) -> Result<()> {
        let mut writer = self.begin()?;
        let Some(note) = self.note() else { return Ok(()) };
        let (root, pieces) = (note.head.id().hash, pieces.iter().map(Borrow::borrow).collect());
        self.advance(&mut writer, note, root, pieces, None).map(drop)
    }

    /// Writes the trie with this root from `pieces` and the pages under the roots of `note`, and
    /// makes it the head at the note's height. If that is a staged child of the head, `child` is
    /// its handle and the paths that it touched.
    fn advance(
        &self,
        writer: &mut Writer,
        note: Note,
        root: Hash,
        pieces: Vec<&Fragment>,
        child: Option<(&Version, &Fragment)>,
    ) -> Result<Version> {
        let (handle, after) = child.unzip();
        let mut cursors = vec![note.head.cursor(Origin::Own)];
        cursors.extend(
            note.salvage.iter().zip(0..).map(|(old, age)| old.cursor(Origin::Salvage(age))),
        );
        cursors.extend(
            after.map(|after| Cursor { origin: Origin::Next, ..Cursor::of_fragment(after) }),
        );
        let mut draft = Draft::new(&self.0.pages);
        let link = graft(&mut draft, root, cursors, pieces)?;
        if let Some((head, old)) = self.0.catalog.read().kept.back()
            && (head.height(), head.root(), old.link()) == (note.height, root, link)
        {
            return Ok(head.clone());
        }
        let size = draft.size();
        let head =
            self.commit(writer, draft, Note { head: Root::new(root, link), ..note }, handle)?;
        writer.earn(size);
        Ok(head)
    }

    /// First the log, then memory: nobody sees a version that the next start would not.
    pub(super) fn commit(
        &self,
        writer: &mut Writer,
        draft: Draft<'_>,
        mut note: Note,
        handle: Option<&Version>,
    ) -> Result<Version> {
        let complete = note.head.is_complete();
        note.salvage.retain(|old| !complete && old.link().is_some());
        let mut encoded = Vec::new();
        note.encode(&mut encoded);
        self.append(draft, &encoded)?;
        Ok(self.publish(writer, note, handle))
    }

    pub(super) fn append(&self, draft: Draft<'_>, note: &[u8]) -> Result<()> {
        let size = draft.size();
        draft.append(note)?;
        self.0.written_bytes.fetch_add(size as u64, Relaxed);
        Ok(())
    }

    /// Returns the new head, which is `handle` if one is given.
    pub(super) fn publish(
        &self,
        writer: &mut Writer,
        note: Note,
        handle: Option<&Version>,
    ) -> Version {
        note.roots().for_each(|root| writer.pins.add(root));
        let fresh = || Version::stored(self.0.pages.clone(), note.height, note.head.clone());
        let handle = handle.cloned().unwrap_or_else(fresh);
        self.0.catalog.write().apply(note, handle, self.0.config.retain)
    }
}
