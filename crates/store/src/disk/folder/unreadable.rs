//! One file of which about half or more cannot be read, on a disk that otherwise seems to work.
//!
//! That may be damage, or a part of the disk that is away, and nothing tells which. So the store gives
//! up nothing: the read fails, and an empty file `NAME.unreadable` reports it. With the store closed,
//! its owner can keep a copy of the folder, and then [`replace`] the file by what is left of it.

use std::path::Path;
use std::{fs, io};

use super::RealFile;
use super::outage::Controls;
use crate::disk::File;
use crate::params::SECTOR_BYTES;

const EXTENSION: &str = "unreadable";
const DRAFT: &str = "replacement.part";

/// Returns the error for the read that failed.
pub(super) fn report(path: &Path) -> Option<io::Error> {
    fs::File::create(path.with_added_extension(EXTENSION)).ok()?;
    let name = path.file_name()?.display();
    Some(io::Error::other(format!(
        "much of {name} is unreadable, though the disk seems to work: check the disk, and start \
         the node, which sets that file aside and fetches what it held"
    )))
}

/// The names of the files in `folder` that a store has reported.
pub fn reported(folder: &Path) -> Vec<String> {
    let name = |entry: fs::DirEntry| {
        Some(entry.file_name().to_str()?.strip_suffix(EXTENSION)?.strip_suffix('.')?.to_owned())
    };
    fs::read_dir(folder).into_iter().flatten().flatten().filter_map(name).collect()
}

/// Deletes what a crash has left of a replacement, or of a state that was being kept. The store in
/// `folder` must be closed.
pub fn tidy(folder: &Path) {
    let _ = fs::remove_file(folder.join(DRAFT));
    let _ = fs::remove_dir_all(folder.join(super::keeper::UNFINISHED));
}

/// Deletes the report on a file, and says whether it still holds.
pub fn confirm(folder: &Path, name: &str) -> io::Result<bool> {
    fs::remove_file(folder.join(name).with_added_extension(EXTENSION))?;
    Ok(controls(folder, name).and_then(|it| it.culprit()).is_ok_and(|it| it.is_some()))
}

/// Whether the disk itself gives that file again, but for a few sectors.
pub fn is_readable(folder: &Path, name: &str) -> bool {
    controls(folder, name).and_then(|it| it.clears_suspect()).unwrap_or(false)
}

/// Puts a new file in its place, with zeros for the sectors that fail, or an empty one if all do. A
/// store takes that for rot. Other links to the old file keep it.
pub fn replace(folder: &Path, name: &str) -> io::Result<()> {
    let file = open(folder, name)?;
    let mut bytes = vec![0; file.size()? as usize];
    for (offset, sector) in (0..).step_by(SECTOR_BYTES).zip(bytes.chunks_mut(SECTOR_BYTES)) {
        if file.read_once(offset, sector)? != Some(true) {
            sector.fill(0);
        }
    }
    if bytes.iter().all(|byte| *byte == 0) {
        bytes.clear();
    }
    let draft = folder.join(DRAFT);
    // One that a crash left may have other links by now.
    let _ = fs::remove_file(&draft);
    let written = fs::write(&draft, bytes).and_then(|()| fs::File::open(&draft)?.sync_all());
    // It may have taken the last room on the disk.
    written.inspect_err(|_| drop(fs::remove_file(&draft)))?;
    fs::rename(draft, folder.join(name))?;
    fs::File::open(folder)?.sync_all()
}

fn open(folder: &Path, name: &str) -> io::Result<RealFile> {
    let file = RealFile::new(fs::File::open(folder.join(name))?, folder, false);
    file.make_direct();
    Ok(file)
}

fn controls(folder: &Path, name: &str) -> io::Result<Controls> {
    Controls::around(&open(folder, name)?, true)
}
