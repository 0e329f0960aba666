//! Asking the device, without dropping from the page cache what may be the last good copy.
//!
//! That takes direct reads. Without them a whole file is dropped, since the kernel passes over a
//! block of its cache that reaches outside the range to be dropped, and such a block can be large.

use std::fs;
use std::os::fd::AsRawFd;
#[cfg(target_os = "linux")]
use std::{io, ops::Range};

use super::RealFile;
#[cfg(target_os = "linux")]
use super::outage::spread;
use crate::disk::File;
#[cfg(target_os = "linux")]
use crate::params::{CONTROL_READS, SCRUB_SLICE_BYTES, SECTOR_BYTES};

impl RealFile {
    /// Has later reads go past the cache, and leaves that as it is. False if it cannot be done.
    pub(super) fn make_direct(&self) -> bool {
        #[cfg(target_os = "linux")]
        {
            use rustix::fs::{AtFlags, OFlags, StatxFlags, fcntl_setfl, statx};

            // A kernel or a file system that does not tell the alignment is left to its cache.
            let about = statx(&self.file, "", AtFlags::EMPTY_PATH, StatxFlags::DIOALIGN);
            let alignment = about.map_or(0, |it| it.stx_dio_offset_align.max(it.stx_dio_mem_align));
            if alignment > 1 && fcntl_setfl(&self.file, OFlags::DIRECT).is_ok() {
                self.alignment.store(alignment as usize, super::Relaxed);
            }
        }
        self.alignment() > 1
    }

    /// Sees to it that the cache does not answer the next read of any place.
    pub(super) fn ask_device(&self) {
        if self.alignment() == 1 && !self.make_direct() {
            self.uncache();
        }
    }

    /// The same file, opened again for direct reads.
    pub(super) fn direct_twin(&self) -> Option<Self> {
        let file = fs::File::open(format!("/proc/self/fd/{}", self.file.as_raw_fd())).ok()?;
        Some(Self::new(file, &self.folder, self.is_in_memory)).filter(Self::make_direct)
    }
}

/// See [`File::uncache_unwritten`].
#[cfg(target_os = "linux")]
pub(super) fn uncache_unwritten(file: &RealFile, bytes: Range<u64>) {
    // If the whole file is away, its cached part must not make the rest pass for torn or rotten.
    let is_there = |direct: &RealFile| {
        let sectors = bytes.end.div_ceil(SECTOR_BYTES as u64) as usize;
        let mut places = spread(sectors, CONTROL_READS).map(|at| (at * SECTOR_BYTES) as u64);
        places.any(|place| matches!(direct.read_once(place, &mut [0]), Ok(Some(true))))
    };
    let Some(direct) = file.direct_twin().filter(is_there) else { return file.uncache() };
    let is_written = || matches!(differ(file, &direct, &bytes), Ok(false));
    if is_written() {
        return;
    }
    let start = bytes.start - bytes.start % SECTOR_BYTES as u64;
    let _ = rustix::fs::fadvise(&file.file, start, None, rustix::fs::Advice::DontNeed);
    if !is_written() {
        file.uncache();
    }
}

/// Whether the cache gives any of these bytes otherwise than the device does. A direct read first
/// writes those that are still to be written.
#[cfg(target_os = "linux")]
pub(super) fn differ(cached: &RealFile, direct: &RealFile, bytes: &Range<u64>) -> io::Result<bool> {
    // `None` if the cache fails.
    let compare = |part: &Range<u64>| -> io::Result<_> {
        let [mut in_cache, mut on_device] = [(); 2].map(|()| vec![0; (part.end - part.start) as _]);
        let Some(is_read) = cached.read_once(part.start, &mut in_cache)? else { return Ok(None) };
        Ok(Some(
            is_read
                && (direct.read_once(part.start, &mut on_device)? != Some(true)
                    || in_cache != on_device),
        ))
    };
    for slice in parts(bytes, SCRUB_SLICE_BYTES) {
        match compare(&slice)? {
            Some(true) => return Ok(true),
            Some(false) => {}
            // A sector that fails hides nothing, since any read meets it. Those beside it may.
            None => {
                for sector in parts(&slice, SECTOR_BYTES) {
                    if compare(&sector)? == Some(true) {
                        return Ok(true);
                    }
                }
            }
        }
    }
    Ok(false)
}

/// The `bytes`, cut at each multiple of `size`. No part is empty, since a direct read of nothing still
/// reads a sector.
#[cfg(target_os = "linux")]
fn parts(bytes: &Range<u64>, size: usize) -> impl Iterator<Item = Range<u64>> + use<> {
    let (Range { start, end }, size) = (bytes.clone(), size as u64);
    let part = move |at| start.max(at * size)..end.min((at + 1) * size);
    (start / size..end.div_ceil(size)).map(part).filter(|part| !part.is_empty())
}

#[cfg(test)]
#[cfg(target_os = "linux")]
mod tests {
    use std::io::IoSliceMut;
    use std::path::Path;

    use rustix::io::{ReadWriteFlags, preadv2};

    use super::super::outage::{Controls, read_again};
    use super::super::{keeper, unreadable};
    use super::*;

    const BYTES: usize = 40 * SECTOR_BYTES + 100;

    fn open(folder: &Path, name: &str) -> RealFile {
        RealFile::new(fs::File::open(folder.join(name)).unwrap(), folder, false)
    }

    /// Whether `action` leaves two synced runs in the cache, on a file system that can show that.
    fn keeps_the_cache(action: impl Fn(&Path)) -> bool {
        // The folder for temporary files may be in memory, where there is no device.
        let folder = tempfile::tempdir_in(env!("CARGO_MANIFEST_DIR")).unwrap();
        let runs = ["1.run", "2.run"].map(|name| {
            fs::write(folder.path().join(name), vec![1; BYTES]).unwrap();
            open(folder.path(), name)
        });
        runs.iter().for_each(|run| run.sync().unwrap());
        let is_cached = |run: &RealFile| {
            let mut buffer = vec![0; BYTES];
            preadv2(&run.file, &mut [IoSliceMut::new(&mut buffer)], 0, ReadWriteFlags::NOWAIT)
                == Ok(BYTES)
        };
        if runs[0].direct_twin().is_none() || !runs.iter().all(is_cached) {
            return true;
        }
        action(folder.path());
        runs.iter().all(is_cached)
    }

    #[test]
    fn control_reads_drop_nothing_from_the_cache() {
        assert!(keeps_the_cache(|folder| {
            let controls = Controls::around(&open(folder, "1.run"), true).unwrap();
            controls.check().unwrap();
            assert!(unreadable::is_readable(folder, "1.run"));
        }));
    }

    #[test]
    fn trying_the_sectors_of_a_kept_state_drops_nothing_from_the_cache() {
        assert!(keeps_the_cache(|folder| {
            fs::write(folder.join("lost-sectors"), "\n1.run 40 41\nkept").unwrap();
            assert_eq!(keeper::recovered(folder, 0).unwrap(), "1.run");
            assert_eq!(keeper::newly_damaged(folder, |_| true).unwrap(), None);
        }));
    }

    #[test]
    fn bytes_that_the_device_has_or_is_about_to_get_stay_in_the_cache() {
        assert!(keeps_the_cache(|folder| {
            let file = fs::File::options().append(true).open(folder.join("1.run")).unwrap();
            std::io::Write::write_all(&mut &file, &[2; 5000]).unwrap();
            open(folder, "1.run").uncache_unwritten(100..BYTES as u64 + 5000);
        }));
    }

    /// An opening asks about the bytes after a segment's end, and drops the segment if they differ.
    #[test]
    fn an_empty_range_does_not_differ_although_its_sector_is_bad() {
        // Nothing is mapped at the start of this process's memory, so a read there gives `EIO`.
        let [cached, direct] = ["/dev/zero", "/proc/self/mem"].map(|it| open(Path::new("/"), it));
        direct.alignment.store(512, super::super::Relaxed);
        assert!(differ(&cached, &direct, &(99..100)).unwrap());
        assert!(!differ(&cached, &direct, &(100..100)).unwrap());
    }

    #[test]
    fn a_sector_that_the_cache_lacks_hides_no_difference_beside_it() {
        // Reading just below the first mapping of this process gives `EIO`.
        let maps = fs::read_to_string("/proc/self/maps").unwrap();
        let first = u64::from_str_radix(maps.split_once('-').unwrap().0, 16).unwrap();
        let [cached, direct] = ["/proc/self/mem", "/dev/zero"].map(|it| open(Path::new("/"), it));
        assert!(!differ(&cached, &direct, &(first - 100..first)).unwrap());
        assert!(differ(&cached, &direct, &(first - 100..first + 100)).unwrap());
    }

    #[test]
    fn what_fails_only_through_the_cache_is_read_from_the_device() {
        assert!(keeps_the_cache(|folder| {
            // Every read of this handle fails.
            let file = fs::File::options().append(true).open(folder.join("1.run")).unwrap();
            let (file, mut buffer) = (RealFile::new(file, folder, false), [0; 100]);
            assert!(read_again(&file, 5000, &mut buffer, true).unwrap());
            assert_eq!(buffer, [1; 100]);
        }));
    }
}
