//! The files that say where the log had [gaps](crate::gap), and what was [written anew](crate::rewrites) after them.
//!
//! They are only hints. If one cannot be written or deleted, the store goes on with what it has in memory.

use std::collections::BTreeMap;
use std::sync::Once;

use super::{Files, Name};
use crate::error::{Error, Result};
use crate::gap::Gap;
use crate::params::MAX_GAPS;
use crate::rewrites::Rewrites;

pub(super) struct RewriteLists {
    saved: Vec<Name>,
    /// What this recovery has found, and the name of its file.
    found: Option<(Name, Rewrites)>,
}

impl RewriteLists {
    pub fn among(names: &[Name]) -> Self {
        let saved = names.iter().copied().filter(|it| matches!(it, Name::Rewrites(_))).collect();
        Self { saved, found: None }
    }
}

pub(super) fn among(names: &[Name]) -> BTreeMap<Gap, bool> {
    let gap = |name: &Name| if let Name::Gap(it) = name { Some((*it, true)) } else { None };
    names.iter().filter_map(gap).collect()
}

/// Each merge tries again, so only the first error is logged.
pub(crate) fn pass_over(error: Error) {
    static WARNING: Once = Once::new();
    WARNING.call_once(|| tracing::warn!(%error, "cannot update the notes on the gaps of the log"));
}

impl Files {
    /// In order. Those of different recoveries may overlap.
    pub fn gaps(&self) -> Vec<Gap> {
        self.gaps.lock().keys().copied().collect()
    }

    /// It writes nothing yet.
    pub fn add_gap(&self, gap: Gap) {
        let mut gaps = self.gaps.lock();
        if gap.start < gap.end && gaps.len() < MAX_GAPS {
            gaps.entry(gap).or_insert(false);
        }
    }

    /// Makes them durable. It comes before any merge or new frame, after which a recovery may begin
    /// beyond a gap. A frame is enough for that if the gap took the oldest changes that no run has.
    ///
    /// It fails only if the disk is full, or the folder's sync fails. That sync also covers the state's new names.
    pub fn save_gaps(&self) -> Result<()> {
        let unsaved = Vec::from_iter(self.gaps.lock().iter().filter(|it| !it.1).map(|it| *it.0));
        let mut created = Vec::new();
        for gap in unsaved {
            match self.disk.create(&Name::Gap(gap).to_string()).map_err(Error::from) {
                Ok(_) => created.push(gap),
                // The state has more need of the last inodes.
                Err(Error::DiskFull) => {
                    for gap in created {
                        drop(self.disk.remove(&Name::Gap(gap).to_string()));
                    }
                    return Err(Error::DiskFull);
                }
                Err(error) => pass_over(error),
            }
        }
        if !created.is_empty() {
            self.disk.sync()?;
            self.gaps.lock().extend(created.into_iter().map(|gap| (gap, true)));
        }
        self.save_rewrites()
    }

    /// For the gaps up to the one that ends in the frame `sequence`. It writes nothing either.
    pub fn set_rewrites(&self, sequence: u64, rewrites: Rewrites) {
        let found = (!rewrites.is_empty()).then_some((Name::Rewrites(sequence), rewrites));
        self.rewrites.lock().found = found;
    }

    /// Those of all recoveries. A file that cannot be read is left out.
    pub fn rewrites(&self) -> Rewrites {
        let lists = self.rewrites.lock();
        let mut all = lists.found.as_ref().map(|it| it.1.clone()).unwrap_or_default();
        let saved = lists.saved.clone();
        drop(lists);
        let read = |name: &Name| {
            let file = self.disk.open(&name.to_string()).ok()?;
            let mut bytes = vec![0; file.size().ok()?.min(Rewrites::MAX_BYTES as u64) as usize];
            file.read_unsynced(0, &mut bytes).ok()?.then_some(bytes)
        };
        saved.iter().filter_map(read).for_each(|bytes| all.add_encoded(&bytes));
        all
    }

    /// The first recovery that meets a gap has the most of the log, so its file is never replaced.
    fn save_rewrites(&self) -> Result<()> {
        let lists = self.rewrites.lock();
        let unsaved = lists.found.as_ref().filter(|(name, _)| !lists.saved.contains(name));
        let Some((name, bytes)) = unsaved.map(|(name, it)| (*name, it.encode())) else {
            return Ok(());
        };
        drop(lists);
        let number = self.list.lock().next_number();
        // A merge can make room, so it goes on even if the disk is full.
        if let Err(error) = self.write_whole(number, name, &bytes, super::Trust::Sync) {
            pass_over(error);
            return Ok(());
        }
        self.rewrites.lock().saved.push(name);
        Ok(self.disk.sync()?)
    }

    /// A file that cannot be deleted is found again by the next opening.
    pub fn forget_gaps(&self) {
        let lists = std::mem::replace(&mut *self.rewrites.lock(), RewriteLists::among(&[]));
        let gaps = std::mem::take(&mut *self.gaps.lock());
        let gaps = gaps.into_iter().filter(|it| it.1).map(|(gap, _)| Name::Gap(gap));
        for name in lists.saved.into_iter().chain(gaps) {
            self.remove(name, 0).unwrap_or_else(pass_over);
        }
    }
}
