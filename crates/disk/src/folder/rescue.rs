//! Reads the device where the file system has no direct reads, and loses nothing that the cache has.
//!
//! The only way to the device is then to drop pages from the cache, which may have the last good copy. So they
//! are read before and after. Sectors that differ are *rescued*: they stay in this process's memory, and ordinary
//! reads give them as the cache would have. They are not written back, since only a checksum can tell which is right.

use std::collections::BTreeMap;
use std::ops::Range;
use std::os::unix::fs::MetadataExt;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::{fs, io};

use parking_lot::RwLock;

use crate::traits::SECTOR_BYTES;

/// So much is dropped at once. The kernel drops no part of a large page, and none is larger.
pub(super) const WINDOW: u64 = 2 << 20;
const SECTOR: u64 = SECTOR_BYTES as u64;
/// 256 MiB. Only a device that is away loses more.
const MOST_SECTORS: usize = 1 << 16;

static SECTORS: AtomicUsize = AtomicUsize::new(0);

/// A file's device and inode.
pub(super) type Id = (u64, u64);
/// Each is held open, so that no other file gets its inode.
type Files = BTreeMap<Id, (fs::File, Rescued)>;
/// Fills a buffer from an offset, like [`File::read`](crate::File::read).
type Read<'a> = &'a dyn Fn(u64, &mut [u8]) -> io::Result<bool>;

/// They stand in for the page cache, so all folders of the process share them.
static FILES: [RwLock<Files>; 256] = [const { RwLock::new(BTreeMap::new()) }; 256];

/// Where the rescued sectors of a file are, if it has any. Whoever writes to it holds this lock.
pub(super) fn files_like(id: Id) -> &'static RwLock<Files> {
    &FILES[id.1 as usize % FILES.len()]
}

/// Lets go of the files that have been deleted.
pub(super) fn tidy() {
    for mut files in FILES.iter().filter(|_| is_in_use()).filter_map(RwLock::try_write) {
        files.retain(|_, (file, _)| !file.metadata().is_ok_and(|it| it.nlink() == 0));
    }
}

/// Whether any file has rescued sectors.
pub(super) fn is_in_use() -> bool {
    SECTORS.load(Relaxed) > 0
}

/// The rescued sectors of one file, by their offsets.
#[derive(Default)]
pub(super) struct Rescued(BTreeMap<u64, Sector>);

/// The last one of a file may be short.
struct Sector(Vec<u8>);

impl Drop for Sector {
    fn drop(&mut self) {
        SECTORS.fetch_sub(1, Relaxed);
    }
}

impl Rescued {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Runs `uncache`, which drops the `window` from the cache. No write may be under way.
    pub fn across(&mut self, read: Read<'_>, window: Range<u64>, uncache: impl FnOnce()) {
        let cached = sectors(read, window.clone());
        uncache();
        let both = cached.into_iter().zip(sectors(read, window.clone()));
        for (offset, (cached, on_device)) in window.step_by(SECTOR_BYTES).zip(both) {
            let cached = self.0.remove(&offset).map(|it| it.0.clone()).or(cached);
            if let Some(bytes) = cached.filter(|it| Some(it) != on_device.as_ref())
                && SECTORS.load(Relaxed) < MOST_SECTORS
            {
                SECTORS.fetch_add(1, Relaxed);
                self.0.insert(offset, Sector(bytes));
            }
        }
    }

    /// An ordinary read, which leaves the other sectors to `read`.
    pub fn read(&self, read: Read<'_>, offset: u64, buffer: &mut [u8]) -> io::Result<bool> {
        let mut done = 0;
        for (start, sector) in self.0.range(offset - offset % SECTOR..offset + buffer.len() as u64)
        {
            let (in_sector, in_buffer) = overlap(*start, sector.0.len(), offset, buffer.len());
            if !read(offset + done as u64, &mut buffer[done..in_buffer.start])? {
                return Ok(false);
            }
            done = in_buffer.end;
            buffer[in_buffer].copy_from_slice(&sector.0[in_sector]);
        }
        read(offset + done as u64, &mut buffer[done..])
    }

    /// Takes note of a write to the file.
    pub fn write(&mut self, offset: u64, bytes: &[u8]) {
        for (start, sector) in
            self.0.range_mut(offset - offset % SECTOR..offset + bytes.len() as u64)
        {
            let (in_sector, in_bytes) = overlap(*start, sector.0.len(), offset, bytes.len());
            sector.0[in_sector].copy_from_slice(&bytes[in_bytes]);
        }
    }

    /// Takes note that the file was cut short.
    pub fn truncate(&mut self, size: u64) {
        self.0.retain(|start, sector| {
            sector.0.truncate(size.saturating_sub(*start) as usize);
            !sector.0.is_empty()
        });
    }
}

/// `None` for each that cannot be read.
fn sectors(read: Read<'_>, window: Range<u64>) -> Vec<Option<Vec<u8>>> {
    let mut bytes = vec![0; (window.end - window.start) as usize];
    let fills = |offset, buffer: &mut [u8]| read(offset, buffer).unwrap_or(false);
    let is_read = fills(window.start, &mut bytes);
    let all = window.step_by(SECTOR_BYTES).zip(bytes.chunks_mut(SECTOR_BYTES));
    all.map(|(offset, it)| (is_read || fills(offset, it)).then(|| it.to_vec())).collect()
}

/// Where the bytes that two stretches of a file share lie in each.
fn overlap(
    start: u64,
    length: usize,
    other: u64,
    its_length: usize,
) -> (Range<usize>, Range<usize>) {
    let shared = start.max(other)..(start + length as u64).min(other + its_length as u64);
    let within = |at: u64| (shared.start - at) as usize..(shared.end - at) as usize;
    if shared.is_empty() { (0..0, 0..0) } else { (within(start), within(other)) }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Disk, MemoryDisk};

    #[test]
    fn rotten_and_bad_sectors_read_as_they_were_cached_and_follow_later_writes() {
        let (disk, mut expected) =
            (MemoryDisk::new(), Vec::from_iter((0..251).cycle().take(18_000)));
        let file = disk.create("file").unwrap();
        file.write(0, &expected).and_then(|()| file.sync()).unwrap();
        [10, 17_990].into_iter().for_each(|at| disk.rot_under_cache("file", at));
        let (mut rescued, read) = (Rescued::default(), |at, into: &mut [u8]| file.read(at, into));
        for _ in 0..2 {
            rescued.across(&read, 0..18_000, || {
                disk.set_bad_sectors("file", 9000..9001);
                disk.drop_cache();
            });
        }
        assert_eq!(rescued.0.len(), 3);

        file.write(17_995, &[7; 100]).unwrap();
        rescued.write(17_995, &[7; 100]);
        expected.splice(17_995.., [7; 100]);
        for range in [0..18_095, 5..15, 4000..9000, 18_001..18_050] {
            let mut bytes = vec![0; range.len()];
            assert!(rescued.read(&read, range.start as u64, &mut bytes).unwrap());
            assert_eq!(bytes, expected[range]);
        }
    }
}
