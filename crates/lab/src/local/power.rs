//! A power cut on one machine: it undoes what a node did to its files and has not synced.
//!
//! The shim keeps two things in a folder of the lab's, which outlasts a crash of the process as
//! unsynced writes do:
//!
//! - **A log of lengths.** It has `write INODE LENGTH` before each write and `sync INODE LENGTH`
//!   after each sync, with the length that the file had when the call began.
//! - **A mirror of each folder**, with a hard link to every file that the folder had at its last
//!   sync. As in POSIX, syncing a file does not make its name durable.
//!
//! A real cut may also undo overwrites, truncations and changes to folders' own names, which this
//! one keeps.

use std::{
    collections::{BTreeMap, BTreeSet, HashMap},
    ffi::OsString,
    fs::{self, File},
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    time::UNIX_EPOCH,
};

use anyhow::{Context, Result};
use rand::{Rng, RngExt};
use walkdir::WalkDir;

use super::disk;

/// The folder with one node's log and mirrors.
pub struct Synced(pub PathBuf);

/// The inode of each file in a folder.
type Names = BTreeMap<OsString, u64>;

impl Synced {
    /// Takes all that is under `data` to be durable, unless an earlier process has used it.
    pub fn begin(&self, data: &Path) -> Result<()> {
        if self.0.exists() {
            return Ok(());
        }
        fs::create_dir(&self.0)?;
        for folder in folders(data) {
            let mirror = self.mirror(&folder)?;
            fs::create_dir(&mirror)?;
            for name in names(&folder).keys() {
                fs::hard_link(folder.join(name), mirror.join(name))?;
            }
        }
        Ok(())
    }

    /// For when the data is replaced.
    pub fn forget(&self) -> Result<()> {
        disk::remove(&self.0)
    }

    /// Cuts the files under `data` back to their synced lengths. Half of all cuts undo every
    /// unsynced change of a name, and the others a random half of them, in no order.
    pub fn cut_power(&self, data: &Path, rng: &mut impl Rng) -> Result<()> {
        let chance = if rng.random() { 1.0 } else { 0.5 };
        for folder in folders(data) {
            let mirror = self.mirror(&folder)?;
            let (synced, now) = (names(&mirror), names(&folder));
            for name in undone(&synced, &now, || rng.random_bool(chance)) {
                if now.contains_key(name) {
                    fs::remove_file(folder.join(name))?;
                }
                if synced.contains_key(name) {
                    fs::hard_link(mirror.join(name), folder.join(name))?;
                }
            }
        }
        let synced = synced_lengths(&fs::read_to_string(self.0.join("log")).unwrap_or_default())?;
        for (path, metadata) in disk::files(data) {
            if let Some(&length) = synced.get(&metadata.ino()).filter(|at| **at < metadata.len()) {
                File::options().write(true).open(path)?.set_len(length)?;
            }
        }
        self.forget()
    }

    /// Named as in `shim.c`. The time of birth tells apart two folders that had one inode.
    fn mirror(&self, folder: &Path) -> Result<PathBuf> {
        let about = fs::metadata(folder)?;
        let born = about.created().ok().and_then(|time| time.duration_since(UNIX_EPOCH).ok());
        Ok(self.0.join(format!("{}-{}", about.ino(), born.unwrap_or_default().subsec_nanos())))
    }
}

fn folders(data: &Path) -> Vec<PathBuf> {
    let entries = WalkDir::new(data).sort_by_file_name().into_iter().flatten();
    entries.filter(|entry| entry.file_type().is_dir()).map(|entry| entry.into_path()).collect()
}

fn names(folder: &Path) -> Names {
    let entries = fs::read_dir(folder).into_iter().flatten().flatten();
    let files = entries.filter_map(|entry| Some((entry.file_name(), entry.metadata().ok()?)));
    files.filter(|(_, about)| about.is_file()).map(|(name, about)| (name, about.ino())).collect()
}

/// The names that go back to what they were. `is_lost` is asked once for each file, so that a rename
/// is undone whole or not at all.
fn undone<'a>(
    synced: &'a Names,
    now: &'a Names,
    mut is_lost: impl FnMut() -> bool,
) -> Vec<&'a OsString> {
    let mut lost = HashMap::new();
    let all: BTreeSet<_> = synced.keys().chain(now.keys()).collect();
    let changed = all.into_iter().filter(|name| synced.get(*name) != now.get(*name));
    let file = |name| now.get(name).or(synced.get(name));
    changed.filter(|name| *lost.entry(file(*name)).or_insert_with(&mut is_lost)).collect()
}

/// For each inode in the log, the length up to which it is safe from a power cut.
fn synced_lengths(log: &str) -> Result<HashMap<u64, u64>> {
    let mut synced = HashMap::new();
    for line in log.split_inclusive('\n').filter_map(|line| line.strip_suffix('\n')) {
        let [what, inode, length] = <[&str; 3]>::try_from(Vec::from_iter(line.split(' ')))
            .ok()
            .with_context(|| format!("cannot read `{line}` in the log of syncs"))?;
        let length: u64 = length.parse()?;
        let safe = synced.entry(inode.parse()?).or_insert(length);
        // A write to a shorter file means that it was truncated, or that its inode was used again.
        *safe = if what == "sync" { length.max(*safe) } else { length.min(*safe) };
    }
    Ok(synced)
}

#[cfg(test)]
mod tests {
    use std::process::Command;

    use rand::SeedableRng;
    use rand_chacha::ChaCha8Rng;

    use super::*;
    use crate::local::shim::Shim;

    /// What is left of a folder after a shell has worked in it under the shim, and a power cut.
    fn survivors(script: &str, seed: u64) -> String {
        let scratch = tempfile::tempdir().unwrap();
        let (shim, data) = (
            Shim::build(scratch.path(), &[scratch.path()], true).unwrap(),
            scratch.path().join("data"),
        );
        fs::create_dir(&data).unwrap();
        fs::write(data.join("old"), "1").unwrap();
        let (synced, mut shell) = (shim.synced(0).unwrap(), Command::new("sh"));
        synced.begin(&data).unwrap();
        shim.preload(0, &mut shell);
        assert!(shell.args(["-ec", script]).current_dir(&data).status().unwrap().success());
        synced.cut_power(&data, &mut ChaCha8Rng::seed_from_u64(seed)).unwrap();
        let show = |name: OsString| {
            format!("{}={} ", name.display(), fs::read_to_string(data.join(&name)).unwrap())
        };
        names(&data).into_keys().map(show).collect()
    }

    #[test]
    fn a_change_of_name_is_safe_only_once_its_folder_is_synced() {
        let outcomes = |script| BTreeSet::from_iter((0..6).map(|seed| survivors(script, seed)));
        for (script, done) in [
            ("printf 2 > new; sync new", "new=2 old=1 "),
            ("mv old new", "new=1 "),
            ("printf 2 > new; sync new; mv new old", "old=2 "),
            ("rm old", ""),
        ] {
            assert_eq!(outcomes(script), ["old=1 ".to_owned(), done.to_owned()].into(), "{script}");
            assert_eq!(survivors(&format!("{script}; sync ."), 0), done);
        }
    }

    #[test]
    fn a_file_is_safe_up_to_its_last_sync() {
        let safe = |log| synced_lengths(log).unwrap()[&7];
        assert_eq!(safe("write 7 10\nwrite 7 20\n"), 10);
        assert_eq!(safe("write 7 0\nwrite 7 20\nsync 7 20\nwrite 7 30\nsync 7 4"), 20);
        assert_eq!(safe("sync 7 30\nsync 7 20\n"), 30, "two syncs may end out of order");
        assert_eq!(safe("sync 7 30\nwrite 7 0\n"), 0);
    }
}
