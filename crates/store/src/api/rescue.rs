//! Cells that have rotted on the device, while the page cache still has them as they were.
//!
//! No ordinary read meets such rot before the next boot. Dropping the pages would show it, but they
//! may be the last good copy on any node, and the blocks would have to wait for the disk. So the
//! device is compared with the cache, and what differs is merged from the cache into a new run.
//!
//! A device that fails every read differs everywhere. So the new run counts only if it reads back.
//!
//! A segment of the log is saved in the same way, as a copy that takes its name.

use std::collections::BTreeSet;
use std::io;

use bytes::Bytes;
use kestrel_trie::{Key, Position};
use parking_lot::MutexGuard;

use super::Store;
use crate::error::Result;
use crate::files::Name;
use crate::merge::Aim;
use crate::tree::{Base, CellRef};

impl Store {
    /// Saves those of the cells that only the cache has, and returns the files that have rotted.
    /// It saves none while the store is suspect from its opening, since it may not merge then.
    pub(super) fn rescue(&self, cell_refs: &[CellRef]) -> Result<BTreeSet<Name>> {
        let cells = cell_refs.iter().filter_map(|it| Some((it.id.position, it.base.as_ref()?)));
        // The others are always read from the device.
        let cells = Vec::from_iter(cells.filter(|(_, base)| base.file.handle.alignment() == 1));
        let (mut rotten, mut merged) = (BTreeSet::new(), None::<Position>);
        let end = |base: &Base| u64::from(base.offset) + u64::from(base.length);
        for adjacent in cells
            .chunk_by(|(_, a), (_, b)| a.file.name == b.file.name && end(a) == u64::from(b.offset))
        {
            let (first, last) = (adjacent[0].1, adjacent[adjacent.len() - 1].1);
            let name = first.file.name;
            if !self.0.files.disk.hides_rot(&name.to_string(), first.offset.into()..end(last))? {
                continue;
            }
            if rotten.insert(name) {
                tracing::warn!(
                    file = %name,
                    "the disk has lost part of the state, which is written anew from memory; check the disk"
                );
            }
            for (position, _) in adjacent {
                if !merged.is_some_and(|it| it.contains(position)) {
                    merged = self.merge_around(position.first_key())?;
                }
            }
        }
        Ok(rotten)
    }

    /// Closes the segment that begins with the frame `first`, and copies it to a new file if the cache or an
    /// open handle still has every record that is needed. The caller holds the lock of maintenance.
    pub(super) fn rescue_segment(&self, first: u64) -> Result<()> {
        let (files, mut writer) = (&self.0.files, self.0.writer.lock());
        // Under the lock that reads its size, or a frame could follow in the file that the copy replaces.
        if writer.log.segments.back().is_some_and(|it| it.first == first) {
            writer.log.seal();
        }
        let (log, is_poisoned) = (&writer.log, writer.is_poisoned);
        let segment = log.segments.iter().find(|it| it.first == first && it.end > first).copied();
        let (held, start) = (log.held(first), log.last.map_or(0, |last| last.start));
        let unmerged = writer.stored.top.unmerged;
        drop(writer);
        let Some(segment) = segment.filter(|_| !is_poisoned && !self.is_opening()) else {
            return Ok(());
        };

        let name = Name::Segment(first).to_string();
        let file = held.map_or_else(|| files.disk.open(&name), Ok)?;
        let bytes = Bytes::from(segment.bytes_of(&*file)?);
        let frames = segment.frames_in(bytes.clone());
        // A copy that lacks a record of the head could cost a boot an earlier root that is whole. One
        // that is damaged at all is worth writing only while the device has even less.
        let is_worth_copying = segment.is_whole(&frames, start)
            || (segment.has_all_records(&frames, unmerged)
                && files.disk.hides_rot(&name, 0..segment.bytes)?);
        if !is_worth_copying {
            return Ok(());
        }
        let copy = files.replace_segment(first, &bytes)?;
        self.0.writer.lock().log.hold(first, copy);
        self.sync()
    }

    /// Whether the device has the log's last frame, if need be after a copy of its segment. If not, a
    /// boot goes back to an earlier root, which a run written now would not fit. The caller holds the
    /// lock of maintenance.
    pub(super) fn secure_last_frame(&self) -> bool {
        // An opening that found the end lost has put an empty segment after the last frame.
        let last = self.0.writer.lock().log.segments.iter().rfind(|it| it.bytes > 0).copied();
        let Some(last) = last else { return true };
        let is_on_device = || last.has_its_end_on_the_device(&self.0.files).unwrap_or(false);
        is_on_device() || {
            self.save_segment(Name::Segment(last.first));
            is_on_device()
        }
    }

    /// After [`Self::check`] and all the maintenance that follows it: whether the repair is done. If not,
    /// a boot may lose what only the page cache has.
    pub fn has_saved_the_cache(&self) -> bool {
        let _maintenance = self.0.maintenance.lock();
        let is_rewriting = self.0.writer.lock().is_rewriting();
        !is_rewriting && self.secure_last_frame()
    }

    fn merge_around(&self, key: Key) -> Result<Option<Position>> {
        let _maintenance = self.0.maintenance.lock();
        // The first try may meet cells that the cache has lost too, which must become holes.
        for _ in 0..2 {
            self.damage_to_holes()?;
            let mut writer = self.0.writer.lock();
            if !writer.may_merge() {
                return Ok(None);
            }
            if !MutexGuard::unlocked(&mut writer, || self.secure_last_frame()) {
                break;
            }
            if let Some(merged) = self.merge_for(Aim::Rescue(key), writer)? {
                return Ok(Some(merged));
            }
        }
        Err(io::Error::other("a part of the state that has rotted cannot be written anew").into())
    }
}

#[cfg(test)]
mod tests {
    use kestrel_trie::Hash;

    use super::*;
    use crate::{Config, Disk, MemoryDisk};

    /// A jump that keeps the root writes nothing but a frame.
    const ROOT: Hash = Hash([1; 32]);

    /// A store whose open segment a full disk has left empty, and that has then been deleted.
    fn without_its_empty_segment(disk: &MemoryDisk) -> (Store, u64) {
        let store = Store::open_on(disk.clone(), Config::default()).unwrap();
        store.jump(1, ROOT).unwrap();
        store.with_files_at_rest(|_| ()).unwrap();
        disk.set_capacity(Some(disk.used_bytes()));
        store.jump(2, ROOT).unwrap_err();
        disk.set_capacity(None);
        let empty = *store.0.writer.lock().log.segments.back().unwrap();
        assert_eq!(empty.first, empty.end);
        disk.remove(&Name::Segment(empty.first).to_string()).unwrap();
        (store, empty.first)
    }

    fn height_after_a_boot(store: &Store, disk: &MemoryDisk) -> Option<u64> {
        store.flush().unwrap();
        let booted = Store::open_on(disk.after_power_loss(0), Config::default()).unwrap();
        booted.head().map(|head| head.height())
    }

    /// A frame comes after the segment was seen to be empty, and before it is copied.
    #[test]
    fn no_frame_goes_into_a_segment_that_a_copy_has_replaced() {
        let disk = MemoryDisk::new();
        let (store, first) = without_its_empty_segment(&disk);
        store.save_segment(Name::Segment(first));
        store.jump(2, ROOT).unwrap();
        store.rescue_segment(first).unwrap();
        store.jump(3, ROOT).unwrap();
        assert_eq!(height_after_a_boot(&store, &disk), Some(3));
    }

    #[test]
    fn no_frame_goes_into_an_empty_segment_that_was_found_deleted() {
        let disk = MemoryDisk::new();
        let (store, _) = without_its_empty_segment(&disk);
        assert!(!store.has_sound_files().unwrap());
        store.jump(2, ROOT).unwrap();
        assert_eq!(height_after_a_boot(&store, &disk), Some(2));
    }
}
