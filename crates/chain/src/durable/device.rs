//! Tells a bad sector from a disk that is away, for the few files that no peer can give back: the votes,
//! the marks and the identity of a home. The archive has no need of it.

use std::{
    fs::{self, File},
    io::{self, Write},
    os::unix::fs::{FileExt, MetadataExt},
    path::{Path, PathBuf},
};

use rustix::io::Errno;

/// Whether `error` is what a bad sector gives. So does a disk that is away, which [`check_device`] shows.
pub fn is_lost(error: &io::Error) -> bool {
    match Errno::from_io_error(error) {
        // From the device, or from a file system that has found a wrong checksum.
        Some(Errno::IO | Errno::NODATA | Errno::ILSEQ | Errno::BADMSG) => true,
        #[cfg(target_os = "linux")]
        Some(Errno::UCLEAN) => true,
        _ => false,
    }
}

/// Fails unless the device under `folder` gives back both new bytes and old ones now. An old file may
/// have holes, which are read without the device, and the device may have a cache for new bytes.
///
/// An error that is met both before and after a check that works is damage, and no outage.
pub fn check_device(folder: &Path) -> io::Result<()> {
    let mut bytes: [u8; 16 << 10] = rand::random();
    let path = folder.join(format!("device-check-{:016x}", rand::random::<u64>()));
    let mut file = File::options().read(true).write(true).create_new(true).open(&path)?;
    fs::remove_file(path)?;
    file.write_all(&bytes)?;
    file.sync_data()?;
    read_from_device(&file, &mut bytes)?;
    let is_read =
        |path: &Path| File::open(path).and_then(|it| read_from_device(&it, &mut [0])).is_ok();
    read_an_old_file(folder, file.metadata()?.dev(), is_read)
}

/// Tries the oldest files of the node that are on `device`. One alone may be the damaged one.
fn read_an_old_file(folder: &Path, device: u64, is_read: impl Fn(&Path) -> bool) -> io::Result<()> {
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
    if files.len() < 2 || files.iter().take(TRIED).any(|(_, path)| is_read(path)) {
        return Ok(());
    }
    Err(io::Error::other("no old file can be read: check the disk, and start the node again"))
}

/// Reads the start of a file, after dropping it from the page cache.
fn read_from_device(file: &File, into: &mut [u8]) -> io::Result<()> {
    // The kernel keeps a page that is named only in part, and pages can be as large as 2 MiB.
    #[cfg(target_os = "linux")]
    let _ = rustix::fs::fadvise(file, 0, (2 << 20).try_into().ok(), rustix::fs::Advice::DontNeed);
    file.read_exact_at(into, 0)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_device_that_gives_back_only_what_was_just_written_fails_the_check() {
        let home = tempfile::tempdir().unwrap();
        let chain = home.path().join("data/chain");
        fs::create_dir_all(&chain).unwrap();
        let old = [home.path().join("genesis.json"), chain.join("blocks")];
        for file in &old {
            fs::write(file, "old").unwrap();
        }
        check_device(&chain).unwrap();
        let device = chain.metadata().unwrap().dev();
        read_an_old_file(&chain, device, |path| path != old[1]).unwrap();
        read_an_old_file(&chain, device, |path| !old.iter().any(|it| it == path)).unwrap_err();
    }
}
