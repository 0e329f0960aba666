//! Writing records, deleting files, and replacing a file that a bad sector keeps from being written.

use std::{
    io::{self, ErrorKind},
    time::Instant,
};

use super::{Kind, Shelf, Writer};
use crate::{
    archive::{
        inventory::Heights,
        segment::{Entry, HEIGHTS, Segment, Slot, heights_of},
    },
    params::REBUILD_PAUSE,
    record::Record,
};

/// Writes that can be read back, but may not survive a power cut yet. If this is dropped, they become
/// gaps.
#[must_use]
pub(crate) struct Unsynced<'a> {
    shelf: &'a Shelf,
    /// Each was open before its first write, since only then is a sync sure to report a failure.
    segments: Vec<Segment<'a>>,
    heights: Vec<u64>,
}

impl Unsynced<'_> {
    pub(crate) fn is_empty(&self) -> bool {
        self.heights.is_empty()
    }

    pub(crate) fn sync(self) -> io::Result<()> {
        self.segments.iter().try_for_each(Segment::sync).map(|()| self.leave())
    }

    /// Counts them as synced, for records that a power cut may take.
    pub(crate) fn leave(mut self) {
        let mut inventory = self.shelf.inventory();
        self.heights.drain(..).for_each(|height| inventory.synced(height));
    }
}

impl Drop for Unsynced<'_> {
    fn drop(&mut self) {
        let mut inventory = self.shelf.inventory();
        self.heights.iter().for_each(|&height| inventory.doubt(height..=height));
    }
}

impl Shelf {
    /// Writes the entries that are not known to be on the disk, or are better than what is there.
    pub(in crate::archive) fn put(&self, entries: &[Entry]) -> io::Result<Unsynced<'_>> {
        let mut unsynced = Unsynced { shelf: self, segments: Vec::new(), heights: Vec::new() };
        for entries in entries.chunk_by(|a, b| a.height / HEIGHTS == b.height / HEIGHTS) {
            let (mut writer, before) = (self.writer.lock(), unsynced.heights.len());
            let segment = self.writable(entries, &mut writer)?;
            for entry in entries {
                unsynced.heights.extend(self.write(&segment, entry)?.then_some(entry.height));
            }
            unsynced.segments.extend((unsynced.heights.len() > before).then_some(segment));
        }
        Ok(unsynced)
    }

    /// False if there was no need to.
    fn write(&self, segment: &Segment, entry: &Entry) -> io::Result<bool> {
        let height = entry.height;
        let read = || segment.slot(height).and_then(|it| Some((it, segment.record(height, it)?)));
        let slot = match read() {
            // The fault may pass, and the new record would have cost the old one's certificate.
            None if !entry.is_certified
                && self.inventory().highest_certified(height..=height).is_some() =>
            {
                self.inventory().doubt(height..=height);
                return Err(io::Error::other("its earlier record cannot be read"));
            }
            None => segment.append(entry)?,
            Some((old, bytes)) => {
                let is_as_good = match self.kind {
                    Kind::Blocks => {
                        (old.certified || !entry.is_certified)
                            && Record::header_in(&bytes) == Record::header_in(&entry.bytes)
                    }
                    Kind::Headers => bytes == entry.bytes,
                };
                if is_as_good && self.inventory().confirms(height..=height) {
                    return Ok(false);
                }
                if is_as_good && self.inventory().holds(height) {
                    segment.rewrite(old, &bytes).map(|()| old)?
                } else {
                    let held = Entry { height, bytes, is_certified: old.certified };
                    let slot = segment.append(if is_as_good { &held } else { entry })?;
                    // Or a power cut could take both the old record and the new.
                    segment.sync().map(|()| slot)?
                }
            }
        };
        segment.set_slot(height, slot)?;
        self.inventory().written(height, slot.certified);
        Ok(true)
    }

    /// The file of these entries. If it cannot be opened, or its end or their slots cannot be read, a copy
    /// takes its place, since a part of a bad sector cannot be overwritten.
    fn writable(&self, entries: &[Entry], writer: &mut Writer) -> io::Result<Segment<'_>> {
        let number = entries[0].height / HEIGHTS;
        self.list(number);
        let name = self.name(number);
        let mut opened = self.drive.disk.open_to_write(&name);
        let is_bad = match &opened {
            Ok(file) => {
                let segment = Segment::of(&self.drive, file.clone());
                let has_slots = || entries.iter().all(|it| segment.slot(it.height).is_some());
                !(0..2).any(|_| has_slots() && segment.has_readable_end())
            }
            // The last two are for the operator to put right.
            Err(error) => !matches!(
                error.kind(),
                ErrorKind::NotFound | ErrorKind::PermissionDenied | ErrorKind::IsADirectory
            ),
        };
        let is_due = writer.rebuilt.get(&number).is_none_or(|it| it.elapsed() > REBUILD_PAUSE);
        if is_bad && is_due {
            writer.named.remove(&number);
            match self.rebuild(number) {
                Ok(()) => drop(writer.rebuilt.insert(number, Instant::now())),
                Err(error) => tracing::warn!(name, %error, "cannot replace a file of the archive"),
            }
            opened = self.drive.disk.open_to_write(&name);
        }
        if opened.as_ref().is_err_and(|error| error.kind() == ErrorKind::NotFound) {
            opened = Ok(self.drive.disk.create(&name)?);
            writer.named.remove(&number);
            let mut inventory = self.inventory();
            inventory.held(heights_of(number)).into_iter().for_each(|range| inventory.doubt(range));
        }
        let segment = Segment::of(&self.drive, opened?);
        self.files.lock().entry(number).or_default();
        if !writer.named.contains(&number) {
            // The file's name must last as well as its contents.
            self.drive.disk.sync()?;
            writer.named.insert(number);
        }
        Ok(segment)
    }

    /// Copies a file's intact records to a new one. If any record is left behind, it may be the last
    /// copy, and so the old file stays under another name.
    fn rebuild(&self, number: u64) -> io::Result<()> {
        let (disk, name) = (&self.drive.disk, self.name(number));
        let draft = format!("{name}.new");
        let lost = self.copy_intact(number, &draft).inspect_err(|_| drop(disk.remove(&draft)))?;
        tracing::warn!(name, "replacing a file of the archive that has a bad sector");
        if !lost.is_empty() {
            let (taken, extension) = (disk.list()?, self.kind.extensions().1);
            let mut names = (1..=u16::MAX).map(|n| format!("{number:010}.{extension}{n}"));
            let aside = names.find(|it| !taken.contains(it)).ok_or(ErrorKind::AlreadyExists)?;
            disk.rename(&name, &aside)?;
            self.files.lock().entry(number).or_default().push(aside);
            lost.into_iter().for_each(|height| self.inventory().doubt(height..=height));
            disk.sync()?;
        }
        disk.rename(&draft, &name)
    }

    /// Returns the heights that may have had a record, and have none in the copy.
    fn copy_intact(&self, number: u64, draft: &str) -> io::Result<Vec<u64>> {
        let copy = Segment::of(&self.drive, self.drive.disk.create(draft)?);
        // While the disk gives nothing back, a new file is no better than the old one.
        copy.set_slot(0, Slot::default())?;
        copy.sync()?;
        self.drive.disk.open_on_device(draft)?.read(0, &mut [0])?;

        let old = self.segment(&self.name(number));
        let (table, mut lost) = (old.as_ref().map(Segment::table).unwrap_or_default(), Vec::new());
        for height in heights_of(number) {
            let is_empty = table.slot(height).is_some_and(Slot::is_empty);
            match old.as_ref().and_then(|old| old.entry(height, &table)) {
                Some(entry) => copy.set_slot(height, copy.append(&entry)?)?,
                None if is_empty && !self.inventory().holds(height) => {}
                None => lost.push(height),
            }
        }
        copy.sync().map(|()| lost)
    }

    /// Syncs the file of these heights, if there is one.
    pub(in crate::archive) fn sync_file(&self, file: Heights) -> io::Result<()> {
        self.segment(&self.name(file.start() / HEIGHTS)).map_or(Ok(()), |it| it.sync())
    }

    /// Deletes the file of these heights, and those that it has replaced. A failure must fail neither the
    /// write of a block nor a start, so it is left to the next start.
    pub(in crate::archive) fn delete_file(&self, file: Heights) {
        let (number, mut writer) = (file.start() / HEIGHTS, self.writer.lock());
        let replaced = self.files.lock().remove(&number).unwrap_or_default();
        writer.named.remove(&number);
        self.inventory().unlisted.remove(&number);
        self.inventory().forget(file);
        for name in replaced.into_iter().chain([self.name(number)]) {
            if let Err(error) = self.drive.disk.remove(&name) {
                tracing::warn!(name, %error, "cannot delete a file of old blocks");
            }
        }
    }
}
