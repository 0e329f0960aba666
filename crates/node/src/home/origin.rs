//! Telling restored data from the data that the node last ran on.
//!
//! A backup lacks the votes and blocks that came after it, so it must count as a lost disk. Its bytes
//! cannot show that, but no copy keeps a file's birth time. So each start leaves a *stamp* beside the blocks
//! and one beside the votes: the empty file `origin-N`, and a second that is named after its birth time.
//! Names do not rot, and half a stamp, as after a power cut, shows nothing.
//!
//! A home has no stamp before its first start, so it can be copied to its machine. An image of a whole
//! disk keeps birth times. There the operator says that it is restored, with the file `data/restored`.

use std::{
    fs::{self, File},
    io,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    time::{Duration, UNIX_EPOCH},
};

use kestrel_chain::durable;

use super::{Home, HomeError, data};

const STAMP: &str = "origin-";
/// The file in `data/` by which an operator says that the folder is a backup.
pub const RESTORED_FILE: &str = "restored";

impl Home {
    /// Marks restored data as blank, and stamps the data anew. Call it before the chain is opened.
    pub(crate) fn mark_if_restored(&self) -> Result<(), HomeError> {
        let (chain, votes) = (self.chain_dir(), self.consensus_dir());
        let declaration = self.data.join(RESTORED_FILE);
        // A move keeps birth times, but the data that was used meanwhile may still be in the home.
        let was_swapped = chain.exists() && number(&chain) < self.newest_stamp();
        if was_swapped || is_copy(&chain) || is_copy(&votes) || declaration.exists() {
            tracing::warn!(
                "this data was copied or restored, so a validator counts as having lost its disk \
                 until it has voted again"
            );
            kestrel_chain::mark_restored(&chain).map_err(HomeError::io(&chain))?;
            kestrel_consensus::mark_restored(&votes).map_err(HomeError::io(&votes))?;
            durable::sync_folder(&self.data).map_err(HomeError::io(&self.data))?;
            let _ = fs::remove_file(declaration);
        }
        self.stamp_anew();
        Ok(())
    }

    pub(super) fn stamp_anew(&self) {
        // A state that got its name after the stamp would pass for a copy, and hold up the next start.
        let _ = fs::create_dir(self.state_dir());
        let _ = data::name_state(&self.path, self.genesis.chain_id());
        let number = self.newest_stamp() + 1;
        for folder in [self.chain_dir(), self.consensus_dir()] {
            // A node must be able to start on a full disk. The old stamp then stays.
            let _ = stamp(&folder, number);
        }
    }

    fn newest_stamp(&self) -> u64 {
        entries(&self.path).map(|data| number(&data.join("chain"))).max().unwrap_or(0)
    }
}

fn stamp(folder: &Path, number: u64) -> io::Result<()> {
    let (old, file) = (Vec::from_iter(stamps(folder)), folder.join(format!("{STAMP}{number}")));
    fs::create_dir_all(folder)?;
    File::create(&file)?;
    let [born, _] = times(&file)?;
    let record = file.with_extension(born);
    File::create(&record)?;
    old.iter().filter(|old| ![&file, &record].contains(old)).try_for_each(fs::remove_file)
}

/// Whether a stamp in `folder` was not born when its name says.
fn is_copy(folder: &Path) -> bool {
    stamps(folder).any(|record| {
        let found = record.extension().zip(times(&record.with_extension("")).ok());
        found.is_some_and(|(recorded, times)| times.iter().all(|time| recorded != time.as_str()))
    })
}

/// Whether the stamp in `stamped` is no copy, and is younger than this folder, or than this file's last change.
pub(super) fn was_there_at_last_start(path: &Path, stamped: &Path) -> bool {
    let time = |path: &Path| times(path).ok()?[usize::from(path.is_file())].parse::<u128>().ok();
    let start = stamps(stamped).filter_map(|stamp| stamp.extension()?.to_str()?.parse().ok()).max();
    !is_copy(stamped) && time(path).zip(start).is_some_and(|(time, start)| time <= start)
}

/// When `file` was born, and when its inode last changed, in nanoseconds. The second stands in where the
/// file system keeps no birth time. No copy keeps that either, but `chown` changes it too.
fn times(file: &Path) -> io::Result<[String; 2]> {
    let metadata = fs::metadata(file)?;
    let changed = Duration::new(metadata.ctime() as u64, metadata.ctime_nsec() as u32);
    let born = metadata.created().ok().and_then(|time| time.duration_since(UNIX_EPOCH).ok());
    let born = born.filter(|time| !time.is_zero()).unwrap_or(changed);
    Ok([born, changed].map(|time| time.as_nanos().to_string()))
}

/// That of the newest stamp in `folder`, or 0.
fn number(folder: &Path) -> u64 {
    let parse = |stamp: PathBuf| stamp.file_stem()?.to_str()?[STAMP.len()..].parse().ok();
    stamps(folder).filter_map(parse).max().unwrap_or(0)
}

fn stamps(folder: &Path) -> impl Iterator<Item = PathBuf> + use<> {
    entries(folder).filter(|file| is_stamp(file))
}

/// Whether `file` is one by which a node notices that its data was copied.
pub fn is_stamp(file: &Path) -> bool {
    file.file_name().is_some_and(|name| name.to_string_lossy().starts_with(STAMP))
}

fn entries(folder: &Path) -> impl Iterator<Item = PathBuf> + use<> {
    fs::read_dir(folder).into_iter().flatten().flatten().map(|entry| entry.path())
}

#[cfg(test)]
mod tests {
    use std::process::Command;

    use super::*;

    /// Runs `script` beside the folder `data`, later than any tick of the clock in which that was stamped.
    fn run(parent: &Path, script: &str) {
        let script = format!("sleep 0.05 && {script}");
        let status = Command::new("sh").args(["-c", &script]).current_dir(parent).status();
        assert!(status.unwrap().success(), "{script}");
    }

    #[test]
    fn copies_are_noticed_and_moves_and_half_stamps_are_not() {
        for (script, is_noticed) in [
            ("true", false),
            ("mv data away && mv away data", false),
            ("rm data/origin-2", false),
            ("rm data/origin-2.*", false),
            ("rm -r data && cp -a backup data", true),
            ("rm -r data && cp -r backup data", true),
            ("rm -r data && mv backup data", true),
            ("cp -a backup/. data", true),
        ] {
            let parent = tempfile::tempdir().unwrap();
            let data = parent.path().join("data");
            stamp(&data, 1).unwrap();
            run(parent.path(), "cp -a data backup");
            stamp(&data, 2).unwrap();
            run(parent.path(), script);
            assert_eq!(is_copy(&data), is_noticed, "{script}");
            stamp(&data, 3).unwrap();
            assert_eq!((is_copy(&data), number(&data), stamps(&data).count()), (false, 3, 2));
        }
    }
}
