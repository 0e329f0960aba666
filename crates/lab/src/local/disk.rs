//! What the lab does to a node's files.

use std::{
    fs::{self, File},
    io,
    os::unix::fs::{FileExt, MetadataExt},
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use procfs::{Current, Meminfo};
use rand::{Rng, RngExt, seq::IndexedRandom};
use walkdir::WalkDir;

use crate::{lab::Lab, record::Entry};

const MIN_FREE_BYTES: u64 = 1 << 30;
/// With less, a machine whose memory holds files and has no swap comes to a halt.
const MIN_FREE_MEMORY_BYTES: u64 = 3 << 30;

/// Ends the run before its nodes fill the machine's disk, or its memory if they keep files there.
/// Either would spoil more than the run.
pub async fn guard(lab: Arc<Lab>, folder: PathBuf, has_files_in_memory: bool) {
    let free = || rustix::fs::statvfs(&folder).map(|disk| disk.f_bavail * disk.f_frsize);
    let memory = || Meminfo::current().ok()?.mem_available.filter(|_| has_files_in_memory);
    let why = loop {
        if free().is_ok_and(|bytes| bytes < MIN_FREE_BYTES) {
            break "the disk is nearly full: use fewer nodes or accounts, or another --scratch";
        }
        if memory().is_some_and(|bytes| bytes < MIN_FREE_MEMORY_BYTES) {
            break "the memory is nearly full: use fewer nodes or accounts";
        }
        tokio::time::sleep(Duration::from_secs(1)).await;
    };
    lab.recorder.note(Entry::Failure { why: why.to_owned() });
}

/// Bytes allocated to the files under `folder`, which may be changing.
pub fn size(folder: &Path) -> u64 {
    files(folder).map(|(_, metadata)| metadata.blocks() * 512).sum()
}

pub fn remove(folder: &Path) -> Result<()> {
    match fs::remove_dir_all(folder) {
        Err(error) if error.kind() != io::ErrorKind::NotFound => Err(error.into()),
        _ => Ok(()),
    }
}

/// Moves `folder` into `parent`, and leaves a link in its place.
pub fn relocate(folder: &Path, parent: &Path) -> Result<()> {
    let moved = parent.join(folder.file_name().context("a home has a name")?);
    copy(folder, &moved)?;
    remove(folder)?;
    Ok(std::os::unix::fs::symlink(moved, folder)?)
}

/// Makes `to` a copy of `from`.
pub fn copy(from: &Path, to: &Path) -> Result<()> {
    ensure!(from.exists(), "there is no {}", from.display());
    remove(to)?;
    for entry in WalkDir::new(from) {
        let entry = entry?;
        let copy = to.join(entry.path().strip_prefix(from)?);
        if entry.file_type().is_dir() {
            fs::create_dir_all(copy)?;
        } else {
            fs::copy(entry.path(), copy)?;
        }
    }
    Ok(())
}

/// Inverts `count` bytes, each equally likely, of the files under `folder`.
pub fn flip(folder: &Path, count: usize, rng: &mut impl Rng) -> Result<()> {
    let files: Vec<_> = files(folder).map(|(path, metadata)| (path, metadata.len())).collect();
    for _ in 0..count {
        let (path, length) = files
            .choose_weighted(rng, |(_, length)| *length)
            .with_context(|| format!("{} holds no bytes", folder.display()))?;
        let file = File::options().read(true).write(true).open(path)?;
        let (offset, mut byte) = (rng.random_range(0..*length), [0]);
        file.read_exact_at(&mut byte, offset)?;
        file.write_all_at(&[!byte[0]], offset)?;
    }
    Ok(())
}

pub fn files(folder: &Path) -> impl Iterator<Item = (PathBuf, fs::Metadata)> {
    let entries = WalkDir::new(folder).sort_by_file_name().into_iter().flatten();
    let files = entries.filter(|entry| entry.file_type().is_file());
    files.filter_map(|entry| Some((entry.path().to_owned(), entry.metadata().ok()?)))
}
