//! The reads and syncs of the archive and the index. They pass through here so that tests can fail them.

use std::{
    cell::Cell,
    fs::{self, File},
    io::{self, Write},
    os::unix::fs::{FileExt, MetadataExt},
    path::{Path, PathBuf},
};

use rustix::io::Errno;

thread_local! {
    static LOSSES: Cell<u64> = Cell::default();
}

/// Whether `error` is what a bad sector gives. So does a disk that is away, which [`probe`] shows.
pub fn is_lost(error: &io::Error) -> bool {
    let is_lost = match Errno::from_io_error(error) {
        // From the device, or from a file system that has found a wrong checksum.
        Some(Errno::IO | Errno::NODATA | Errno::ILSEQ | Errno::BADMSG) => true,
        #[cfg(target_os = "linux")]
        Some(Errno::UCLEAN) => true,
        _ => false,
    };
    LOSSES.set(LOSSES.get() + u64::from(is_lost));
    is_lost
}

/// How many errors this thread has taken for lost bytes.
pub(crate) fn losses() -> u64 {
    LOSSES.get()
}

/// Fails unless the device under `folder` gives back both new bytes and old ones now. An old file may
/// have holes, which are read without the device, and the device may have a cache for new bytes.
///
/// An error that is met both before and after a probe that works is damage, and no outage.
pub fn probe(folder: &Path) -> io::Result<()> {
    let mut bytes: [u8; 16 << 10] = rand::random();
    let path = folder.join(format!("probe-{:016x}", rand::random::<u64>()));
    let mut file = File::options().read(true).write(true).create_new(true).open(&path)?;
    fs::remove_file(path)?;
    file.write_all(&bytes)?;
    file.sync_data()?;
    uncache(&file, 0, bytes.len() as u64);
    read_at(&file, &mut bytes, 0)?;
    read_an_old_file(folder, file.metadata()?.dev())
}

/// Tries the oldest files of the node that are on `device`. One alone may be the damaged one.
fn read_an_old_file(folder: &Path, device: u64) -> io::Result<()> {
    const TRIED: usize = 8;
    let data = folder.ancestors().take(3).find(|it| it.ends_with("data"));
    let list =
        |folder: &Path| fs::read_dir(folder).into_iter().flatten().flatten().map(|it| it.path());
    let top = Vec::from_iter(list(data.unwrap_or(folder)));
    let below = top.iter().flat_map(|it| list(it));
    let home = data.and_then(Path::parent).into_iter().flat_map(list);
    let with_age = |path: PathBuf| {
        let about = path.metadata().ok()?;
        (about.is_file() && about.len() > 0 && about.dev() == device).then(|| (about.mtime(), path))
    };
    let mut files = Vec::from_iter(below.chain(home).chain(top.clone()).filter_map(with_age));
    files.sort();
    let is_read = |(_, path): &(i64, PathBuf)| {
        File::open(path).is_ok_and(|file| {
            uncache(&file, 0, 1);
            read_at(&file, &mut [0], 0).is_ok()
        })
    };
    if files.len() < 2 || files.iter().take(TRIED).any(is_read) {
        return Ok(());
    }
    Err(io::Error::other("no old file can be read: check the disk, and start the node again"))
}

pub(crate) fn read_at(file: &File, into: &mut [u8], offset: u64) -> io::Result<()> {
    #[cfg(test)]
    faults::before_read(file, offset..offset + into.len() as u64)?;
    file.read_exact_at(into, offset)
}

pub(crate) fn sync(file: &File) -> io::Result<()> {
    #[cfg(test)]
    faults::before_sync(file)?;
    file.sync_data()
}

/// Drops these bytes from the page cache, unless they are still to be written.
pub(crate) fn uncache(file: &File, offset: u64, len: u64) {
    #[cfg(target_os = "linux")]
    {
        // The kernel keeps a page that is named only in part, and pages can be as large as this.
        const PAGE: u64 = 2 << 20;
        let start = offset / PAGE * PAGE;
        let len = std::num::NonZeroU64::new((offset - start + len).next_multiple_of(PAGE));
        let _ = rustix::fs::fadvise(file, start, len, rustix::fs::Advice::DontNeed);
    }
    #[cfg(not(target_os = "linux"))]
    let _ = (file, offset, len);
}

#[cfg(test)]
pub(crate) mod faults {
    //! Faults belong to a file and not to its name, and only to the thread that set them.

    use std::{
        cell::{Cell, RefCell},
        fs::File,
        io,
        ops::Range,
        os::unix::fs::MetadataExt,
        path::Path,
    };

    use rustix::io::Errno;

    thread_local! {
        static BAD_SECTORS: RefCell<Vec<(u64, u64)>> = RefCell::default();
        static BAD_ONCE: RefCell<Vec<(u64, u64)>> = RefCell::default();
        static IS_AWAY: Cell<bool> = Cell::default();
        static FAILING_SYNCS: RefCell<Vec<u64>> = RefCell::default();
        /// Each file that was synced, with its length then.
        static SYNCS: RefCell<Vec<(u64, u64)>> = RefCell::default();
    }

    fn inode(path: &Path) -> u64 {
        path.metadata().unwrap().ino()
    }

    /// Every read that covers this byte fails from now on.
    pub(crate) fn spoil(path: &Path, offset: u64) {
        // An open file keeps its number from being given to another.
        std::mem::forget(File::open(path).unwrap());
        BAD_SECTORS.with_borrow_mut(|all| all.push((inode(path), offset)));
    }

    /// Only the next such read fails.
    pub(crate) fn spoil_once(path: &Path, offset: u64) {
        BAD_ONCE.with_borrow_mut(|all| all.push((inode(path), offset)));
    }

    /// Every read of a file that has no name fails, as does one from a disk that is away.
    pub(crate) fn take_away() {
        IS_AWAY.set(true);
    }

    pub(crate) fn heal() {
        IS_AWAY.set(false);
        BAD_SECTORS.take();
    }

    pub(crate) fn fail_next_sync(path: &Path) {
        FAILING_SYNCS.with_borrow_mut(|all| all.push(inode(path)));
    }

    /// How much of the file a power cut would leave.
    pub(crate) fn synced_length(path: &Path) -> u64 {
        SYNCS.with_borrow(|all| all.iter().rfind(|it| it.0 == inode(path)).map_or(0, |it| it.1))
    }

    pub(super) fn before_read(file: &File, bytes: Range<u64>) -> io::Result<()> {
        let inode = file.metadata()?.ino();
        let is_hit = |&(its, offset): &(u64, u64)| its == inode && bytes.contains(&offset);
        let is_bad = (IS_AWAY.get() && file.metadata()?.nlink() == 0)
            || BAD_SECTORS.with_borrow(|all| all.iter().any(is_hit))
            || BAD_ONCE.with_borrow_mut(|all| all.pop_if(|it| is_hit(it)).is_some());
        if is_bad { Err(Errno::IO.into()) } else { Ok(()) }
    }

    pub(super) fn before_sync(file: &File) -> io::Result<()> {
        let file = file.metadata()?;
        if FAILING_SYNCS.with_borrow_mut(|all| all.pop_if(|it| *it == file.ino())).is_some() {
            return Err(Errno::IO.into());
        }
        SYNCS.with_borrow_mut(|all| all.push((file.ino(), file.len())));
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_device_that_gives_back_only_what_was_just_written_fails_the_probe() {
        let home = tempfile::tempdir().unwrap();
        let chain = home.path().join("data/chain");
        fs::create_dir_all(&chain).unwrap();
        let old = [home.path().join("genesis.json"), chain.join("blocks")];
        for file in &old {
            fs::write(file, "old").unwrap();
        }
        faults::spoil(&old[1], 0);
        probe(&chain).unwrap();
        faults::spoil(&old[0], 0);
        probe(&chain).unwrap_err();
    }
}
