//! Changing the head. Each change is one frame of the log, so a crash leaves all of it or none.

use std::borrow::Borrow;
use std::sync::Arc;

use kestrel_trie::{Fragment, Hash, NodeId, Update};

use super::{Saved, Store};
use crate::error::{Error, Result};
use crate::version::{Staged, Version};
use crate::write::graft::{News, graft};
use crate::writer::{Prepared, Writer};

/// What makes a version the head, or adds to the head.
pub(super) struct Change {
    pieces: Vec<Arc<Fragment>>,
    update: Option<Staged>,
}

/// A change that was made while the store was opening.
pub(super) struct Deferred {
    pub version: Version,
    pub change: Change,
}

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
        self.0.catalog.write().stage(version.clone());
        Ok(version)
    }

    /// Makes a staged child of the head the head, and drops its rivals.
    ///
    /// It survives the process at once, and a power cut after a later [`Store::maintain`] or
    /// [`Store::flush`].
    pub fn finalize(&self, version: &Version) -> Result<()> {
        self.advance(|head| {
            let update = version.staged().filter(|staged| Some(&staged.parent) == head.as_ref());
            let update = update.ok_or(Error::NotChildOfHead(version.height()))?;
            // A rival's witness was verified too, and may fill holes that this one leaves.
            let mut rivals = self.staged();
            rivals.retain(|other| !self.is_complete() && !other.descends_from(version));
            let mut pieces: Vec<_> =
                rivals.iter().filter_map(|it| Some(it.staged()?.before)).collect();
            pieces.retain(|rival| !Arc::ptr_eq(rival, &update.before));
            Ok((version.clone(), Change { pieces, update: Some(update) }))
        })
        .map(drop)
    }

    /// Makes the head a version known only by its root: on a blank start, or after skipped blocks.
    ///
    /// Nothing is dropped. Whatever did not change counts again as soon as an import or a block
    /// shows its hash.
    ///
    /// Stored branches are never undone. So a state that lacks keys which an earlier head had may
    /// stay incomplete until blocks have added them.
    pub fn jump(&self, height: u64, root: Hash) -> Result<Version> {
        self.advance(|head| {
            let bare = Version::bare(self.0.cells.clone(), height, root);
            // What the log says is on the disk is of another root, and may not be told of this one.
            if self.is_opening() && head.as_ref().is_some_and(|head| head.root() != root) {
                self.0.status.lock().saved = Saved::default();
            }
            let forks = self.staged().into_iter().filter_map(|fork| fork.staged());
            let pieces = forks.flat_map(|fork| [fork.before, fork.after]).collect();
            Ok((head.filter(|head| *head == bare).unwrap_or(bare), Change { pieces, update: None }))
        })
    }

    /// Keeps whatever `pieces` reveal that fills a hole of the head, and passes over the rest.
    ///
    /// They may hang anywhere, nest, and come from any version: a node is taken only where the head
    /// names its position and hash.
    pub fn import<P: Borrow<Fragment>>(&self, pieces: &[P]) -> Result<()> {
        let pieces: Vec<&Fragment> = pieces.iter().map(Borrow::borrow).collect();
        if self.is_opening()
            && let Some(deferred) = &mut *self.0.deferred.lock()
        {
            let pieces = pieces.into_iter().cloned().map(Arc::new).collect();
            let change = Change { pieces, update: None };
            deferred.extend(self.head().map(|version| Deferred { version, change }));
            return Ok(());
        }
        // The cells are made and written beside the blocks' writer, which takes only the records.
        let _importing = self.0.importing.lock();
        self.mend()?;
        let Some(seen) = self.head().and_then(|head| head.snapshot()) else { return Ok(()) };
        let news = |root| News { root, pieces: &pieces, update: None };
        let draft = graft(&self.0.cells, &self.0.config, &seen, news(seen.top.hash))?;
        let prepared = Prepared::new(draft, &self.0.files, &self.0.config)?;

        let mut writer = self.0.writer.lock();
        let Some(head) = self.head() else { return Ok(()) };
        if writer.stored.sequence == seen.sequence {
            writer.commit(&self.0.files, head.height(), head.root(), prepared)?;
        } else {
            self.write(&mut writer, head.height(), news(head.root()))?;
        }
        self.publish_head(&writer);
        Ok(())
    }

    pub(super) fn staged(&self) -> Vec<Version> {
        self.0.catalog.read().staged.clone()
    }

    /// Makes the version that `decide` names, given the present head, the new head.
    fn advance(
        &self,
        decide: impl FnOnce(Option<Version>) -> Result<(Version, Change)>,
    ) -> Result<Version> {
        self.mend()?;
        let (mut deferred, mut writer) = (self.0.deferred.lock(), self.0.writer.lock());
        let (version, change) = decide(self.head())?;
        match &mut *deferred {
            Some(deferred) => deferred.push(Deferred { version: version.clone(), change }),
            None => self.change(&mut writer, &version, &change)?,
        }
        let is_new = self.head().is_none_or(|head| head != version);
        let retain = self.0.config.retain;
        let gone = is_new.then(|| self.0.catalog.write().advance(version.clone(), retain));
        self.publish(&writer);
        drop((deferred, writer));
        drop(gone);
        Ok(version)
    }

    /// First the log, then memory: nobody sees a version that the next start would not.
    pub(super) fn change(&self, writer: &mut Writer, version: &Version, it: &Change) -> Result<()> {
        let pieces: Vec<&Fragment> = it.pieces.iter().map(Arc::as_ref).collect();
        let update = it.update.as_ref().map(|update| [&*update.before, &*update.after]);
        self.write(
            writer,
            version.height(),
            News { root: version.root(), pieces: &pieces, update },
        )?;
        version.store(writer.stored.clone());
        Ok(())
    }

    pub(super) fn write(&self, writer: &mut Writer, height: u64, news: News<'_>) -> Result<()> {
        let draft = graft(&self.0.cells, &self.0.config, &writer.stored, news)?;
        let prepared = Prepared::new(draft, &self.0.files, &self.0.config)?;
        writer.commit(&self.0.files, height, news.root, prepared)
    }
}
