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

/// Makes `to` a copy of `from` that a node cannot tell from the original, as an image of its disk would be.
pub fn copy(from: &Path, to: &Path) -> Result<()> {
    ensure!(from.exists(), "there is no {}", from.display());
    remove(to)?;
    for entry in WalkDir::new(from) {
        let entry = entry?;
        let copy = to.join(entry.path().strip_prefix(from)?);
        if entry.file_type().is_dir() {
            fs::create_dir_all(copy)?;
        } else if !kestrel_node::home::is_stamp(&copy) {
            fs::copy(entry.path(), copy)?;
        }
    }
    Ok(())
}

/// Makes a home forget which data it has run on, as an image of its disk would.
pub fn remove_stamps(folder: &Path) -> Result<()> {
    let mut stamps = files(folder).filter(|(path, _)| kestrel_node::home::is_stamp(path));
    Ok(stamps.try_for_each(|(path, _)| fs::remove_file(path))?)
}

/// Inverts `stretch` bytes from each of `count` equally likely places in the files under `folder` that
/// have one of the `endings`, if any is given. Laid end to end, they are hit `between` two shares.
pub fn flip(
    folder: &Path,
    endings: &[String],
    between: [f64; 2],
    count: usize,
    stretch: usize,
    rng: &mut impl Rng,
) -> Result<()> {
    let has_ending = |path: &Path| endings.iter().any(|it| path.to_string_lossy().ends_with(it));
    let files = Vec::from_iter(files(folder).filter(|it| endings.is_empty() || has_ending(&it.0)));
    let total: u64 = files.iter().map(|(_, metadata)| metadata.len()).sum();
    let [first, end] = between.map(|share| (share * total as f64) as u64);
    let (mut targets, mut before) = (Vec::new(), 0);
    for (path, metadata) in files {
        let within = |at: u64| at.saturating_sub(before).min(metadata.len());
        targets.push((path, within(first)..within(end)));
        before += metadata.len();
    }
    for _ in 0..count {
        let (path, range) = targets
            .choose_weighted(rng, |(_, range)| range.end.saturating_sub(range.start))
            .with_context(|| format!("{} holds no such bytes", folder.display()))?;
        let file = File::options().read(true).write(true).open(path)?;
        let offset = rng.random_range(range.clone());
        let mut bytes =
            vec![0; stretch.min(file.metadata()?.len().saturating_sub(offset) as usize)];
        file.read_exact_at(&mut bytes, offset)?;
        bytes.iter_mut().for_each(|byte| *byte = !*byte);
        file.write_all_at(&bytes, offset)?;
    }
    Ok(())
}

pub fn files(folder: &Path) -> impl Iterator<Item = (PathBuf, fs::Metadata)> {
    let entries = WalkDir::new(folder).sort_by_file_name().into_iter().flatten();
    let files = entries.filter(|entry| entry.file_type().is_file());
    files.filter_map(|entry| Some((entry.path().to_owned(), entry.metadata().ok()?)))
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use rand_chacha::ChaCha8Rng;

    use super::*;

    #[test]
    fn flips_fall_only_where_they_are_aimed() {
        let (folder, names) = (tempfile::tempdir().unwrap(), ["1.log", "2.run", "3.log"]);
        for name in names {
            fs::write(folder.path().join(name), [0; 1000]).unwrap();
        }
        let mut rng = ChaCha8Rng::seed_from_u64(0);
        flip(folder.path(), &[".log".into()], [0.25, 0.625], 40, 1, &mut rng).unwrap();

        let [first, other, last] = names.map(|name| fs::read(folder.path().join(name)).unwrap());
        let is_hit = |bytes: &[u8]| bytes.contains(&0xff);
        assert!(is_hit(&first[500..]) && is_hit(&last[..250]));
        assert!(!is_hit(&first[..500]) && !is_hit(&other) && !is_hit(&last[250..]));

        flip(folder.path(), &[".run".into()], [0.9, 0.901], 1, 500, &mut rng).unwrap();
        let run = fs::read(folder.path().join("2.run")).unwrap();
        assert_eq!(run, [&[0; 900][..], &[0xff; 100]].concat());
    }
}
