//! Final blocks on disk, in files of 1,024 heights each, and the handovers in a file beside them.
//! Every call blocks.
//!
//! Blocks may be written in any order and with gaps. Opening reads a list of file names and nothing
//! else. A record that fails its checksum is forgotten, which makes it a gap like any other.

mod segment;
#[cfg(test)]
mod tests;

use std::{
    collections::{BTreeMap, BTreeSet},
    fs::{self, File},
    io::{self, ErrorKind},
    ops::RangeInclusive,
    path::{Path, PathBuf},
};

use bytes::Bytes;
use kestrel_ledger::{Handover, Wire};
use parking_lot::Mutex;
use segment::{HEIGHTS, Segment, Slot};

use crate::{durable, framing, record::Record};

/// The names carry the format's version.
const SEGMENT_SUFFIX: &str = ".blocks-v1";
const HANDOVERS: &str = "handovers-v1";
/// An empty file of this name and a number keeps out the builds that could not read every record.
const NEEDS_PROTOCOL: &str = "needs-protocol-";

pub(crate) struct Archive {
    dir: PathBuf,
    /// Held while a file is changed, but not while it is synced.
    segments: Mutex<Segments>,
}

#[derive(Default)]
struct Segments {
    present: BTreeSet<u64>,
    /// Those known to have no gap, which need not be read again.
    whole: BTreeSet<u64>,
    /// The newest protocol of any record.
    protocol: u32,
}

#[derive(Debug, PartialEq, Eq)]
pub(crate) enum Lookup {
    Found(Bytes),
    Absent,
    /// It failed its checksum, and is absent from now on.
    Damaged,
}

/// Writes that can be read back, but may not survive a power cut yet.
#[must_use]
pub(crate) struct Unsynced(BTreeMap<u64, Segment>);

impl Unsynced {
    pub(crate) fn sync(self) -> io::Result<()> {
        self.0.values().try_for_each(|segment| segment.0.sync_data())
    }
}

impl Archive {
    pub(crate) fn open(dir: &Path) -> io::Result<Self> {
        fs::create_dir_all(dir)?;
        let mut segments = Segments { protocol: 1, ..Segments::default() };
        for entry in fs::read_dir(dir)? {
            let name = entry?.file_name();
            let number = name.to_str().and_then(|name| name.strip_suffix(SEGMENT_SUFFIX));
            segments.present.extend(number.and_then(|number| number.parse::<u64>().ok()));
            let needs = name.to_str().and_then(|it| it.strip_prefix(NEEDS_PROTOCOL)?.parse().ok());
            segments.protocol = segments.protocol.max(needs.unwrap_or(1));
        }
        Ok(Self { dir: dir.to_owned(), segments: Mutex::new(segments) })
    }

    pub(crate) fn protocol(&self) -> u32 {
        self.segments.lock().protocol
    }

    pub(crate) fn get(&self, height: u64) -> io::Result<Lookup> {
        let Some(segment) = self.segment(height / HEIGHTS)? else { return Ok(Lookup::Absent) };
        let slot = segment.slot(height)?;
        if slot.is_empty() {
            return Ok(Lookup::Absent);
        }
        if let Some(bytes) = segment.record(height, slot)? {
            return Ok(Lookup::Found(bytes));
        }
        let mut segments = self.segments.lock();
        if segment.slot(height)? == slot {
            segment.set_slot(height, Slot::default())?;
            segments.whole.remove(&(height / HEIGHTS));
        }
        Ok(Lookup::Damaged)
    }

    /// Writes the records that are new, damaged, or have gained a certificate.
    pub(crate) fn put(&self, records: &[Record]) -> io::Result<Unsynced> {
        let mut touched = BTreeMap::new();
        for record in records {
            let height = record.height();
            let mut segments = self.segments.lock();
            if record.protocol() > segments.protocol {
                File::create(self.dir.join(format!("{NEEDS_PROTOCOL}{}", record.protocol())))?;
                durable::sync_folder(&self.dir)?;
                segments.protocol = record.protocol();
            }
            let segment = self.create(height / HEIGHTS, &mut segments)?;
            let slot = segment.slot(height)?;
            let as_good = !slot.is_empty() && (slot.certified || record.certificate.is_none());
            if !as_good || segment.record(height, slot)?.is_none() {
                segment.append(record)?;
            }
            touched.insert(height / HEIGHTS, segment);
        }
        Ok(Unsynced(touched))
    }

    /// The highest intact record with a certificate.
    pub(crate) fn newest_certified(&self) -> io::Result<Option<Record>> {
        let present = self.segments.lock().present.clone();
        for &number in present.iter().rev() {
            let slots = self.table(number)?.into_iter().enumerate().rev();
            for (index, _) in slots.filter(|(_, slot)| slot.certified) {
                if let Lookup::Found(bytes) = self.get(number * HEIGHTS + index as u64)?
                    && let Ok(record @ Record { certificate: Some(_), .. }) = Record::decode(bytes)
                {
                    return Ok(Some(record));
                }
            }
        }
        Ok(None)
    }

    /// The highest run of absent heights `within`, or its upper part if it crosses files.
    pub(crate) fn newest_gap(
        &self,
        within: RangeInclusive<u64>,
        held_elsewhere: impl Fn(u64) -> bool,
    ) -> io::Result<Option<RangeInclusive<u64>>> {
        for number in (within.start() / HEIGHTS..=within.end() / HEIGHTS).rev() {
            let mut segments = self.segments.lock();
            if segments.whole.contains(&number) {
                continue;
            }
            let table = self.table(number)?;
            if !table.iter().any(|slot| slot.is_empty()) {
                segments.whole.insert(number);
            }
            let missing = |&height: &u64| {
                table[(height % HEIGHTS) as usize].is_empty()
                    && within.contains(&height)
                    && !held_elsewhere(height)
            };
            let mut heights = (number * HEIGHTS..(number + 1) * HEIGHTS).rev();
            if let Some(top) = heights.find(missing) {
                return Ok(Some(heights.take_while(missing).last().unwrap_or(top)..=top));
            }
        }
        Ok(None)
    }

    /// Deletes the files that hold nothing at `height` or above.
    pub(crate) fn drop_below(&self, height: u64) -> io::Result<()> {
        let mut segments = self.segments.lock();
        while let Some(&number) = segments.present.first().filter(|&&n| n < height / HEIGHTS) {
            segments.present.remove(&number);
            segments.whole.remove(&number);
            fs::remove_file(self.path(number))?;
        }
        Ok(())
    }

    /// The saved handovers, or none if their file is damaged.
    pub(crate) fn handovers(&self) -> io::Result<Vec<Handover>> {
        let bytes = match fs::read(self.dir.join(HANDOVERS)) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(Vec::new()),
            result => Bytes::from(result?),
        };
        let decoded = bytes
            .split_first_chunk()
            .filter(|(checksum, list)| u32::from_be_bytes(**checksum) == crc32fast::hash(list))
            .and_then(|(_, list)| framing::decode_list(bytes.slice_ref(list), usize::MAX).ok())
            .and_then(|items| items.iter().map(|item| framing::parse(item).ok()).collect());
        Ok(decoded.unwrap_or_else(|| {
            tracing::warn!("the file of handovers is damaged; they will be fetched again");
            Vec::new()
        }))
    }

    /// Replaces the saved handovers, atomically and durably. Only one caller at a time.
    pub(crate) fn save_handovers(&self, handovers: &[Handover]) -> io::Result<()> {
        let list = framing::encode_list(handovers.iter().map(Wire::to_bytes));
        let checksum = crc32fast::hash(&list).to_be_bytes();
        durable::replace(&self.dir, HANDOVERS, &[&checksum, &list[..]].concat())
    }

    fn path(&self, number: u64) -> PathBuf {
        self.dir.join(format!("{number:010}{SEGMENT_SUFFIX}"))
    }

    fn segment(&self, number: u64) -> io::Result<Option<Segment>> {
        match File::options().read(true).write(true).open(self.path(number)) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
            result => Ok(Some(Segment(result?))),
        }
    }

    fn table(&self, number: u64) -> io::Result<Vec<Slot>> {
        self.segment(number)?.map_or(Ok(vec![Slot::default(); HEIGHTS as usize]), |s| s.table())
    }

    fn create(&self, number: u64, segments: &mut Segments) -> io::Result<Segment> {
        let mut options = File::options();
        let file = options.read(true).write(true).create(true).open(self.path(number))?;
        if !segments.present.contains(&number) {
            // The file's name must last as well as its contents, and so must the folder's.
            for dir in self.dir.ancestors().take(2).filter(|dir| dir.is_dir()) {
                durable::sync_folder(dir)?;
            }
            segments.present.insert(number);
        }
        Ok(Segment(file))
    }
}
