//! Making, dropping and rewinding to an [anchor](crate::anchor), in an order that survives a crash.

use std::collections::BTreeMap;

use super::{Files, Name};
use crate::anchor::Anchor;
use crate::disk::Disk;
use crate::error::Result;

/// The anchors on the disk. There are two only while one takes the place of another.
#[derive(Default)]
pub(super) struct Anchors {
    /// Oldest first.
    live: Vec<Anchor>,
    /// Those that are given up. They keep their files until they are durably gone themselves.
    spent: Vec<Anchor>,
    /// The files that would have been deleted but for an anchor, with their sizes.
    kept: BTreeMap<Name, u64>,
}

impl Anchors {
    pub fn among(names: &[Name]) -> Self {
        let anchor = |name: &Name| if let Name::Anchor(it) = name { Some(*it) } else { None };
        Self { live: names.iter().filter_map(anchor).collect(), ..Self::default() }
    }

    /// Whether the file must stay. If so, it is deleted with the last anchor that needs it.
    pub fn keeps(&mut self, name: Name, bytes: u64) -> bool {
        let needs = |anchor: &Anchor| match name {
            Name::Heap(number) => number <= anchor.last_heap,
            _ => frame_of(name).is_some_and(|frame| frame <= anchor.sequence),
        };
        let is_needed = self.live.iter().chain(&self.spent).any(needs);
        self.kept.extend(is_needed.then_some((name, bytes)));
        is_needed
    }
}

/// The frame from which on a recovery takes notice of this file. Heaps have none: they are read only
/// where a frame points to them.
fn frame_of(name: Name) -> Option<u64> {
    match name {
        Name::Segment(frame) | Name::Run { sequence: frame, .. } | Name::Synced(frame) => {
            Some(frame)
        }
        Name::Gap(gap) => Some(gap.sequence),
        Name::Rewrites(frame) => Some(frame),
        _ => None,
    }
}

/// Those of `names` that a rewind to `anchor` would leave for a recovery to read.
pub(crate) fn state_of(anchor: Anchor, names: &[Name]) -> impl Iterator<Item = Name> {
    names.iter().copied().filter(move |name| match name {
        Name::Heap(_) => true,
        _ => frame_of(*name).is_some_and(|frame| frame <= anchor.sequence),
    })
}

impl Files {
    /// The newest.
    pub fn anchor(&self) -> Option<Anchor> {
        self.anchors.lock().live.last().copied()
    }

    /// The size of the files that only an anchor needs.
    pub fn anchor_bytes(&self) -> u64 {
        self.anchors.lock().kept.values().sum()
    }

    /// It is durable before the jump is written, so no crash leaves the jump without it.
    pub fn make_anchor(&self, anchor: Anchor) -> Result<()> {
        self.disk.create(&Name::Anchor(anchor).to_string())?;
        self.anchors.lock().live.push(anchor);
        self.close_heaps();
        Ok(self.disk.sync()?)
    }

    /// Gives up these anchors, and all older ones. [`Self::delete_spent_anchors`] does the rest.
    pub fn spend_anchors(&self, is_spent: impl Fn(&Anchor) -> bool) {
        let Anchors { live, spent, .. } = &mut *self.anchors.lock();
        let count = live.iter().rposition(is_spent).map_or(0, |last| last + 1);
        spent.extend(live.drain(..count));
    }

    /// Gives up the anchors that come before one whose frame is durable.
    pub fn spend_replaced_anchors(&self, synced: u64) {
        let Anchors { live, spent, .. } = &mut *self.anchors.lock();
        let count = live.iter().rposition(|it| it.sequence <= synced).unwrap_or(0);
        spent.extend(live.drain(..count));
    }

    /// Gives up the anchors of jumps that a crash or a rewind took from the log, which ends at `last`.
    pub fn delete_anchors_from(&self, last: u64) -> Result<()> {
        let mut anchors = self.anchors.lock();
        let Anchors { live, spent, .. } = &mut *anchors;
        spent.extend(live.extract_if(.., |it| it.sequence >= last));
        drop(anchors);
        self.delete_spent_anchors()
    }

    /// First the anchor, durably, and then its files: one that is found is always whole.
    pub fn delete_spent_anchors(&self) -> Result<()> {
        let spent = self.anchors.lock().spent.clone();
        if spent.is_empty() {
            return Ok(());
        }
        spent.iter().try_for_each(|it| self.disk.remove(&Name::Anchor(*it).to_string()))?;
        self.disk.sync()?;
        let mut anchors = self.anchors.lock();
        anchors.spent.retain(|it| !spent.contains(it));
        let kept = std::mem::take(&mut anchors.kept);
        drop(anchors);
        kept.into_iter().try_for_each(|(name, bytes)| self.remove(name, bytes))
    }
}

/// Carries out a rewind that was asked for, before anything reads the files, and says whether there
/// was one. The request is deleted last, so after a crash the next start finishes the work.
pub(crate) fn rewind(disk: &dyn Disk, names: &mut Vec<Name>) -> Result<bool> {
    let is_asked = |anchor: &Anchor| names.contains(&Name::Rewind(anchor.sequence));
    let anchor = Anchors::among(names).live.into_iter().rfind(is_asked);
    if let Some(anchor) = anchor {
        // A process that was killed may have left the request in the kernel's cache alone.
        disk.sync()?;
        let is_later = |name: &mut Name| frame_of(*name).is_some_and(|it| it > anchor.sequence);
        names.extract_if(.., is_later).try_for_each(|name| disk.remove(&name.to_string()))?;
        disk.sync()?;
    }
    let mut requests = names.extract_if(.., |name| matches!(name, Name::Rewind(_)));
    requests.try_for_each(|name| disk.remove(&name.to_string()))?;
    Ok(anchor.is_some())
}
