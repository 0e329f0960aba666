//! Records in two equal files, `votes.N.a` and `votes.N.b`. Only the pair with the highest N counts.
//!
//! Each sector has its own checksum, so it can be taken from either file, and one that a power cut left
//! unwritten can be told from one that has rotted. A record fills whole pages, so no write touches an earlier one.
//!
//! Zeros at the end look like a write that never happened. So an empty file, `votes.N.to-L`, is renamed after each
//! sync to say that L sectors are durable. It is not synced itself, and can lag after a power cut but never lead.
//!
//! | Bytes of a sector | |
//! |---|---|
//! | 4 | The CRC-32C of N, the sector's index in the file, and all that follows |
//! | 4 | The index of its record's first sector |
//! | 4 | The length of its record |
//! | 500 | Its part of that record, and then zeros |

use std::{fs, io, path::Path, sync::Arc, thread};

use bytes::Bytes;
use commonware_cryptography::Crc32;
use kestrel_disk::{Disk, File, Folder};

const SECTOR: usize = 512;
const SECTORS_A_PAGE: usize = 8;
const PART: usize = SECTOR - 12;
const COPIES: [&str; 2] = ["a", "b"];
const END: &str = "to-";
/// A megabyte, which is about a minute of votes.
const LONG: usize = 2048;

pub(super) struct Log {
    generation: u64,
    files: [Arc<dyn File>; 2],
    /// In sectors, as is `limit`.
    length: usize,
    limit: usize,
}

impl Log {
    /// Begins a log with this record, and then deletes all others. Durable on return.
    pub fn replace(disk: &dyn Disk, record: &[u8]) -> io::Result<Self> {
        let create = |name: &str| kestrel_disk::through_an_outage(|| disk.create(name));
        let old = kestrel_disk::through_an_outage(|| disk.list())?;
        let generation =
            1 + old.iter().filter_map(|it| parse(it)).map(|(number, _)| number).max().unwrap_or(0);
        let drafts = COPIES.map(|copy| name(generation, &format!("{copy}-draft")));
        let files = [create(&drafts[0])?, create(&drafts[1])?];
        let log =
            Self { generation, files, length: 0, limit: LONG + 2 * sectors_for(record.len()) };
        let log = log
            .write(record)
            .inspect_err(|_| drafts.iter().for_each(|it| drop(disk.remove(it))))?;
        drafts.iter().zip(COPIES).try_for_each(|(draft, copy)| {
            kestrel_disk::through_an_outage(|| disk.rename(draft, &name(generation, copy)))
        })?;
        disk.sync()?;
        create(&log.end())?;
        // A file whose inode is unreadable cannot be deleted, and does no harm.
        old.iter().filter(|it| parse(it).is_some()).for_each(|it| drop(disk.remove(it)));
        Ok(log)
    }

    /// Durable in both files on return.
    pub fn append(self, disk: &dyn Disk, record: &[u8]) -> io::Result<Self> {
        let (before, log) = (self.end(), self.write(record)?);
        kestrel_disk::through_an_outage(|| {
            disk.rename(&before, &log.end()).or_else(|_| disk.create(&log.end()).map(drop))
        })?;
        Ok(log)
    }

    pub fn reach(&self) -> Reach {
        reach(self.generation, self.length)
    }

    fn end(&self) -> String {
        name(self.generation, &format!("{END}{}", self.length))
    }

    fn write(self, record: &[u8]) -> io::Result<Self> {
        let end = self.length + sectors_for(record.len());
        let (mut bytes, mut parts) = (Vec::new(), record.chunks(PART));
        for index in self.length..end {
            let mut rest = [self.length, record.len()].map(|it| (it as u32).to_be_bytes()).concat();
            rest.extend(parts.next().unwrap_or_default());
            rest.resize(SECTOR - 4, 0);
            bytes.extend(checksum(self.generation, index, &rest));
            bytes.extend(rest);
        }
        let write = |file: &dyn File| {
            file.write((self.length * SECTOR) as u64, &bytes).and_then(|()| file.sync())
        };
        side_by_side(|| write(&*self.files[0]), || write(&*self.files[1]))?;
        Ok(Self { length: end, ..self })
    }

    /// Whether it is time to [replace](Self::replace) it.
    pub fn is_long(&self) -> bool {
        self.length >= self.limit
    }
}

/// The records of the newest log, if there is one, with `None` wherever any that were durable may be missing.
pub(super) fn read(disk: &dyn Disk) -> io::Result<Option<Vec<Option<Bytes>>>> {
    let names = disk.list()?;
    let finished =
        names.iter().filter_map(|it| parse(it)).filter(|(_, copy)| COPIES.contains(copy));
    let Some((generation, _)) = finished.max() else { return Ok(None) };
    let copies = COPIES.map(|copy| read_copy(disk, generation, copy).unwrap_or_default());
    let sound = |index: usize| copies.iter().find_map(|copy| copy.get(index)?.sound());
    let record_at = |first: usize| {
        let length = sound(first).filter(|it| it.first == first)?.length;
        let parts = (first..first + sectors_for(length)).map(|index| Some(&sound(index)?.part[..]));
        Some(Bytes::from(parts.collect::<Option<Vec<_>>>()?.concat()).slice(..length))
    };

    let (mut records, mut end, length) = (Vec::new(), 0, copies[0].len().max(copies[1].len()));
    for (first, record) in (0..length).filter_map(|first| Some((first, record_at(first)?))) {
        records.extend((first != end).then_some(None));
        end = first + sectors_for(record.len());
        records.push(Some(record));
    }
    // A durable record is whole in both files. So none follows if one file shows at most a torn write here.
    let ends_here = |copy: &Vec<Sector>| {
        let Some(([.., Sector::Sound(_)], rest)) = copy.split_at_checked(end) else { return false };
        !rest.iter().any(|it| matches!(it, Sector::Damaged))
    };
    let goes_on = (end..length).filter_map(sound).any(|it| it.first != end);
    let durable =
        |(generation, rest): (u64, &str)| Some((generation, rest.strip_prefix(END)?.parse().ok()?));
    let is_short =
        names.iter().filter_map(|it| durable(parse(it)?)).any(|it| it > (generation, end));
    records.extend((is_short || goes_on || !copies.iter().any(ends_here)).then_some(None));
    Ok(Some(records))
}

/// A log's generation and its length, as one number that rises with each record.
pub(super) type Reach = u64;

fn reach(generation: u64, length: usize) -> Reach {
    generation << 32 | length.min(u32::MAX as usize) as u64
}

/// That of the newest log in `folder`. No contents are read, so damage does not lower it. An operator's
/// `votes.N.a.bak` does not count.
pub(super) fn furthest(folder: &Path) -> io::Result<Option<Reach>> {
    let reach_of = |name: &String| {
        let (generation, rest) = parse(name)?;
        let length = match rest.strip_prefix(END) {
            Some(durable) => durable.parse().ok()?,
            None if rest.contains('.') => return None,
            None => fs::metadata(folder.join(name)).ok()?.len() as usize / SECTOR,
        };
        Some(reach(generation, length))
    };
    Ok(Folder::unlocked(folder)?.list()?.iter().filter_map(reach_of).max())
}

/// Does two things that each wait for the disk.
pub(super) fn side_by_side<A, B: Send>(
    first: impl FnOnce() -> io::Result<A>,
    second: impl FnOnce() -> io::Result<B> + Send,
) -> io::Result<(A, B)> {
    thread::scope(|scope| {
        let second = thread::Builder::new().spawn_scoped(scope, second)?;
        Ok((first()?, second.join().expect("a call to the disk does not panic")?))
    })
}

enum Sector {
    Sound(Contents),
    Unwritten,
    Damaged,
}

struct Contents {
    first: usize,
    length: usize,
    part: Vec<u8>,
}

impl Sector {
    fn decode(generation: u64, index: usize, bytes: &[u8]) -> Self {
        let number = |at: usize| u32::from_be_bytes(bytes.as_chunks().0[at]) as usize;
        if bytes[..4] == checksum(generation, index, &bytes[4..]) {
            Self::Sound(Contents {
                first: number(1),
                length: number(2),
                part: bytes[SECTOR - PART..].into(),
            })
        } else if bytes == [0; SECTOR] {
            Self::Unwritten
        } else {
            Self::Damaged
        }
    }

    fn sound(&self) -> Option<&Contents> {
        if let Self::Sound(contents) = self { Some(contents) } else { None }
    }
}

/// From the device, since the cache may keep the bytes of a sync that has failed.
fn read_copy(disk: &dyn Disk, generation: u64, copy: &str) -> io::Result<Vec<Sector>> {
    let name = name(generation, copy);
    let warn = || tracing::warn!(name, "a copy of the votes is damaged; check the disk");
    let file = disk.open_on_device(&name).inspect_err(|_| warn())?;
    let sound_end = |bytes: &[u8]| {
        let is_sound = |(index, it)| Sector::decode(generation, index, it).sound().is_some();
        bytes.chunks_exact(SECTOR).enumerate().rposition(is_sound).map_or(0, |it| (it + 1) * SECTOR)
    };
    let mut bytes = vec![0; file.size_to_read(&sound_end)? as usize];
    let is_all_read = file.is_read(0, &mut bytes);
    let sectors =
        Vec::from_iter(bytes.chunks_exact_mut(SECTOR).enumerate().map(|(index, bytes)| {
            let is_read = is_all_read || file.is_read((index * SECTOR) as u64, bytes);
            if is_read { Sector::decode(generation, index, bytes) } else { Sector::Damaged }
        }));
    if sectors.iter().any(|it| matches!(it, Sector::Damaged)) {
        warn();
    }
    Ok(sectors)
}

fn checksum(generation: u64, index: usize, rest: &[u8]) -> [u8; 4] {
    let place = [generation, index as u64].map(u64::to_be_bytes);
    Crc32::checksum(&[place.as_flattened(), rest].concat()).to_be_bytes()
}

fn sectors_for(record_length: usize) -> usize {
    record_length.div_ceil(PART).next_multiple_of(SECTORS_A_PAGE)
}

fn name(generation: u64, copy: &str) -> String {
    format!("votes.{generation}.{copy}")
}

fn parse(name: &str) -> Option<(u64, &str)> {
    let (generation, copy) = name.strip_prefix("votes.")?.split_once('.')?;
    Some((generation.parse().ok()?, copy))
}
