//! Records by height, in files of 1,024 heights each: either those of blocks or those of headers.
//!
//! They may be written in any order and with gaps. A record that fails its checksum, cannot be read,
//! differs from its header or was not synced counts as a gap like any other. Its slot stays until it is replaced, since it may be
//! the last copy and the fault may pass.

mod write;

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
    sync::OnceLock,
    time::Instant,
};

use bytes::Bytes;
use kestrel_ledger::{Header, Wire};
use parking_lot::{Mutex, MutexGuard};
pub(crate) use write::Unsynced;

use super::{
    drive::Drive,
    inventory::{Heights, Inventory},
    segment::{Found, HEIGHTS, Segment, Slot, heights_of},
};
use crate::record::Record;

/// One check reads about so many bytes.
const CHECK_BYTES: usize = 2 << 20;
/// What a read costs beside its bytes.
const A_READ: usize = 16 << 10;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Kind {
    Blocks,
    Headers,
}

impl Kind {
    /// The extension of a file, which carries the format's version, and the start of the extension of
    /// one that was replaced.
    fn extensions(self) -> (&'static str, &'static str) {
        match self {
            Self::Blocks => ("blocks-v1", "damaged"),
            Self::Headers => ("headers-v1", "headers-damaged"),
        }
    }

    fn name(self, number: u64) -> String {
        format!("{number:010}.{}", self.extensions().0)
    }
}

pub(crate) struct Shelf {
    drive: Drive,
    kind: Kind,
    /// Held while a file is changed, or judged to be damaged.
    writer: Mutex<Writer>,
    /// The number of each file, with the names of those that it has replaced. They are still read,
    /// since their faults may pass. Like the inventory, it is never held while the disk is used.
    files: Mutex<BTreeMap<u64, Vec<String>>>,
    inventory: Mutex<Inventory>,
    /// What [`Self::find_above`] has found, by the name of the file.
    found: OnceLock<BTreeMap<String, Found>>,
}

#[derive(Default)]
struct Writer {
    /// The files whose names this process has synced.
    named: BTreeSet<u64>,
    /// When each file with a bad sector was last copied.
    rebuilt: BTreeMap<u64, Instant>,
}

#[derive(Debug, PartialEq, Eq)]
pub(crate) enum Lookup {
    Found(Bytes),
    Absent,
    /// It counted as held, and is a gap from now on.
    Damaged,
}

impl Lookup {
    pub(crate) fn found(self) -> Option<Bytes> {
        if let Self::Found(bytes) = self { Some(bytes) } else { None }
    }
}

/// What one [`Shelf::check`] read.
pub(crate) struct Checked {
    pub(crate) lowest: u64,
    /// The bytes, with an allowance for each read.
    pub(crate) cost: usize,
    pub(crate) damaged: Vec<u64>,
}

impl Shelf {
    /// `names` are those of all files on the drive.
    pub(super) fn new(drive: Drive, kind: Kind, names: &[String]) -> Self {
        let ((current, replaced), mut files) = (kind.extensions(), BTreeMap::<_, Vec<_>>::new());
        for name in names {
            if let Some((number, extension)) = name.split_once('.')
                && let Ok(number) = number.parse::<u64>()
                && number < u64::MAX / HEIGHTS
                && (extension == current || extension.starts_with(replaced))
            {
                files
                    .entry(number)
                    .or_default()
                    .extend((extension != current).then(|| name.clone()));
            }
        }
        let mut inventory = Inventory::default();
        inventory.unlisted.extend(files.keys());
        Self {
            drive,
            kind,
            writer: <_>::default(),
            files: files.into(),
            inventory: inventory.into(),
            found: OnceLock::new(),
        }
    }

    /// Never waits for the disk.
    pub(crate) fn inventory(&self) -> MutexGuard<'_, Inventory> {
        self.inventory.lock()
    }

    /// A record that reads back intact is found, even if it does not count as held, or is only in a
    /// file that was replaced. The fault that led to that may have passed.
    pub(crate) fn get(&self, height: u64) -> Lookup {
        let number = height / HEIGHTS;
        let lookup = self.judge(height, || self.segment(&self.name(number))?.get(height));
        if lookup != Lookup::Absent {
            return lookup;
        }
        // A disk can take seconds to fail a read, and clients keep asking for the next block.
        let is_old = self.inventory().has_any_from(height);
        let record = is_old.then(|| self.replaced(number).find_map(|it| it.get(height))).flatten();
        record.map_or(Lookup::Absent, Lookup::Found)
    }

    /// Makes a gap of a held record that `read` does not give.
    fn judge(&self, height: u64, read: impl Fn() -> Option<Bytes>) -> Lookup {
        if let Some(record) = read() {
            return Lookup::Found(record);
        }
        self.list(height / HEIGHTS);
        if !self.inventory().holds(height) {
            return Lookup::Absent;
        }
        // It may have been written since.
        let _no_writer = self.writer.lock();
        if let Some(record) = read() {
            return Lookup::Found(record);
        }
        self.inventory().doubt(height..=height);
        Lookup::Damaged
    }

    /// False if `record` is another block than the files of headers have, as in a file of another chain. Should
    /// the header be the false one, the walk down the hashes replaces it, and the block counts again.
    pub(crate) fn fits(&self, height: u64, record: &[u8]) -> bool {
        let filed = || {
            let bytes = self.segment(&Kind::Headers.name(height / HEIGHTS))?.get(height)?;
            Header::from_bytes(&bytes).ok()
        };
        self.kind == Kind::Headers
            || filed().zip(Record::header_in(record)).is_none_or(|(filed, own)| filed == own)
    }

    /// The records from the top of `range` downwards, until one is missing or its file ends.
    pub(crate) fn read_down(&self, range: Heights) -> impl Iterator<Item = Bytes> {
        let segment = self.segment(&self.name(range.end() / HEIGHTS));
        let file = segment.map(|segment| (segment.table(), segment));
        in_top_file(range).rev().map_while(move |height| {
            let (table, segment) = file.as_ref()?;
            segment.record(height, table.slot(height)?)
        })
    }

    /// Up to so many of the first `bytes` of a record, with no check of any kind.
    pub(super) fn unchecked_start(&self, height: u64, bytes: usize) -> Option<Vec<u8>> {
        let segment = self.segment(&self.name(height / HEIGHTS))?;
        segment.unchecked_start(segment.slot(height)?, bytes)
    }

    /// `length` bytes that begin so far `back` from the end of a record, with no check of any kind.
    pub(crate) fn unchecked_part(
        &self,
        height: u64,
        back: usize,
        length: usize,
    ) -> Option<Vec<u8>> {
        let segment = self.segment(&self.name(height / HEIGHTS))?;
        segment.unchecked_part(segment.slot(height)?, back, length)
    }

    /// Reads the highest records of `range` from the disk itself, and not from the page cache. Those that
    /// are intact count as held from then on, and the others do not.
    pub(crate) fn check(&self, range: Heights) -> io::Result<Checked> {
        let (number, range) = (range.end() / HEIGHTS, in_top_file(range));
        self.list(number);
        let open = || Segment::new(&self.drive, self.drive.disk.open_on_device(&self.name(number)));
        let segment = open();
        let table = segment.as_ref().map(Segment::table).unwrap_or_default();
        let mut checked = Checked { lowest: *range.end(), cost: 0, damaged: Vec::new() };
        for height in range.clone().rev() {
            checked.lowest = height;
            checked.cost += A_READ + table.slot(height).map_or(0, Slot::len).min(Record::MAX_SIZE);
            if checked.cost >= CHECK_BYTES {
                break;
            }
        }
        let mut unconfirmed = Vec::new();
        for height in checked.lowest..=*range.end() {
            let entry = segment.as_ref().and_then(|it| it.entry(height, &table));
            match entry.filter(|it| self.fits(height, &it.bytes)) {
                Some(_) if self.inventory().confirms(height..=height) => {}
                Some(entry) => unconfirmed.push((height, entry.is_certified)),
                None if !self.inventory().holds(height) => {}
                None => {
                    let read = || open()?.get(height).filter(|it| self.fits(height, it));
                    let is_damaged = self.judge(height, read) == Lookup::Damaged;
                    checked.damaged.extend(is_damaged.then_some(height));
                }
            }
        }
        // The process that wrote them may have ended before its sync.
        segment.filter(|_| !unconfirmed.is_empty()).map_or(Ok(()), |it| it.sync())?;
        for (height, is_certified) in unconfirmed {
            self.inventory().checked(height, is_certified);
        }
        Ok(checked)
    }

    /// Tries the records `within` again that could not be read, or whose sync failed. What the device
    /// still lacks is copied from the page cache or from a replaced file, if it is intact there.
    pub(crate) fn recover(&self, within: Heights) -> io::Result<()> {
        self.gaps(within.clone());
        let doubted = |top| self.inventory().doubted(*within.start().max(&1)..=top).pop();
        let mut top = *within.end();
        while let Some(range) = doubted(top) {
            let (number, lowest) = (range.end() / HEIGHTS, self.check(range.clone())?.lowest);
            for segment in self.segments(number) {
                let (table, gaps) = (segment.table(), self.gaps(lowest..=*range.end()));
                let entries = gaps.into_iter().flatten().filter_map(|it| segment.entry(it, &table));
                for entry in entries.filter(|it| self.fits(it.height, &it.bytes)) {
                    self.put(&[entry])?.sync()?;
                }
            }
            top = lowest - 1;
        }
        Ok(())
    }

    /// The first thing that `take` makes of an intact record, from the highest down. Damaged ones on the
    /// way become gaps.
    pub(crate) fn newest<T>(&self, take: impl Fn(Bytes) -> Option<T>) -> Option<T> {
        self.numbers().into_iter().rev().find_map(|number| {
            self.list(number);
            let _no_writer = self.writer.lock();
            let files = Vec::from_iter(self.segments(number).map(|it| (it.table(), it)));
            heights_of(number).rev().find_map(|height| {
                let copies =
                    Vec::from_iter(files.iter().filter_map(|(table, it)| it.entry(height, table)));
                if copies.is_empty() && self.inventory().holds(height) {
                    self.inventory().doubt(height..=height);
                }
                copies.into_iter().find_map(|entry| take(entry.bytes))
            })
        })
    }

    /// From now on also reads the blocks above `top` whose slots are empty. It writes nothing.
    pub(super) fn find_above(&self, top: u64) {
        let find = |number| {
            self.list(number);
            let (segment, mut found) = (self.segment(&self.name(number))?, Found::new());
            let table = segment.table();
            for (height, slot) in segment.without_slots(number, &table) {
                let is_empty = table.slot(height).is_some_and(Slot::is_empty);
                if height > top && height / HEIGHTS == number && is_empty {
                    self.inventory().listed(height, slot.certified);
                    found.insert(height % HEIGHTS, slot);
                }
            }
            Some((self.name(number), found))
        };
        self.found.get_or_init(|| self.numbers_above(top).filter_map(find).collect());
    }

    fn numbers_above(&self, top: u64) -> impl Iterator<Item = u64> {
        self.numbers().into_iter().filter(move |it| *heights_of(*it).end() > top)
    }

    /// The heights above `top` whose slots are not known to be unused.
    pub(super) fn claimed_above(&self, top: u64) -> impl Iterator<Item = u64> {
        self.numbers_above(top).flat_map(move |number| match self.segment(&self.name(number)) {
            Some(segment) => segment.used_above(number, top),
            None => heights_of(number).filter(|it| *it > top).collect(),
        })
    }

    /// The ranges of heights `within` that are not held, ascending.
    pub(crate) fn gaps(&self, within: Heights) -> Vec<Heights> {
        let unlisted: Vec<_> = self.inventory().unlisted(within.clone()).collect();
        unlisted.into_iter().for_each(|number| self.list(number));
        self.inventory().gaps(within)
    }

    /// The heights and the bytes of each file, ascending.
    pub(crate) fn sizes(&self) -> Vec<(Heights, u64)> {
        let size = |number| self.segments(number).filter_map(|it| it.size()).sum();
        self.numbers().into_iter().map(|it| (heights_of(it), size(it))).collect()
    }

    /// The heights of the lowest file.
    pub(super) fn oldest_file(&self) -> Option<Heights> {
        self.files.lock().keys().next().copied().map(heights_of)
    }

    /// Reads a file's table into the inventory, unless that has been done.
    fn list(&self, number: u64) {
        if !self.inventory().unlisted.contains(&number) {
            return;
        }
        let table = self.segment(&self.name(number)).map(|it| it.table()).unwrap_or_default();
        let has_replaced = self.files.lock().get(&number).is_some_and(|it| !it.is_empty());
        let mut inventory = self.inventory();
        // Nothing is written to a file until it is listed, so the first to get here has a true table.
        if inventory.unlisted.remove(&number) {
            for height in heights_of(number) {
                match table.slot(height) {
                    Some(slot) if !slot.is_empty() => inventory.listed(height, slot.certified),
                    Some(_) if !has_replaced => {}
                    _ => inventory.doubt(height..=height),
                }
            }
        }
    }

    pub(super) fn numbers(&self) -> Vec<u64> {
        self.files.lock().keys().copied().collect()
    }

    pub(super) fn name(&self, number: u64) -> String {
        self.kind.name(number)
    }

    /// For reading.
    pub(super) fn segment(&self, name: &str) -> Option<Segment<'_>> {
        let found = self.found.get().and_then(|it| it.get(name));
        Segment::new(&self.drive, self.drive.disk.open(name)).map(|it| it.with(found))
    }

    fn replaced(&self, number: u64) -> impl Iterator<Item = Segment<'_>> {
        let names = self.files.lock().get(&number).cloned().unwrap_or_default();
        names.into_iter().filter_map(|name| self.segment(&name))
    }

    fn segments(&self, number: u64) -> impl Iterator<Item = Segment<'_>> {
        self.segment(&self.name(number)).into_iter().chain(self.replaced(number))
    }
}

/// The part of `range` that is in the same file as its top.
fn in_top_file(range: Heights) -> Heights {
    *range.start().max(heights_of(range.end() / HEIGHTS).start())..=*range.end()
}
