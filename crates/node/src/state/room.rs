//! Tells whether the states that are [kept aside](super::aside) stand between a node and its next writes.
//!
//! Such a state may be the last copy of some accounts, even while peers say that they are complete: they
//! may have rot that they have not read yet. So a disk that is merely low is no reason to delete it.

use std::collections::HashMap;
use std::fs::{self, Metadata};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use kestrel_store::is_own_file;

use super::params::{FREE_BYTES_A_KEPT_BYTE, LAST_FREE_BYTES, LEAST_FREED_BYTES};

/// The name of the file for which a state is kept, and the folder of that state.
pub(super) type Kept = (String, PathBuf);

fn files(folder: &Path) -> impl Iterator<Item = (String, Metadata)> + use<> {
    let file = |it: fs::DirEntry| Some((it.file_name().into_string().ok()?, it.metadata().ok()?));
    fs::read_dir(folder).into_iter().flatten().flatten().filter_map(file)
}

/// What it would free to delete all these states. The file for which one is kept may have to stay.
fn freed_bytes(states: &[Kept]) -> u64 {
    let (mut links, mut bytes) = (HashMap::<u64, u64>::new(), 0);
    for (unread, state) in states {
        for (_, file) in files(state).filter(|(name, _)| name != unread) {
            let seen = links.entry(file.ino()).or_default();
            *seen += 1;
            if *seen == file.nlink() {
                bytes += file.blocks() * 512;
            }
        }
    }
    bytes
}

/// Whether the next merge may not fit, and there would be over twice the room without the kept states.
fn is_worth_it(free: u64, largest_file: u64, freed: u64) -> bool {
    free < LAST_FREE_BYTES + 2 * largest_file && freed > free.max(LEAST_FREED_BYTES)
}

/// Whether the store in `folder` needs the room that these `states` take. Blocks.
pub(super) fn is_taken_by(folder: &Path, states: &[Kept]) -> bool {
    needs(folder, freed_bytes(states))
}

/// The same for these files of `blocks`, which may be on another disk.
pub(super) fn is_taken_by_blocks(folder: &Path, blocks: &[PathBuf]) -> bool {
    let device = folder.metadata().ok().map(|it| it.dev());
    let files = blocks.iter().filter_map(|it| it.metadata().ok());
    needs(folder, files.filter(|it| Some(it.dev()) == device).map(|it| it.blocks() * 512).sum())
}

/// How much the states may take that repeated attempts leave between the first and the last. Blocks.
pub(super) fn for_repeats(folder: &Path) -> u64 {
    let free = rustix::fs::statvfs(folder).map(|it| it.f_bavail.saturating_mul(it.f_frsize));
    free.unwrap_or(u64::MAX) / FREE_BYTES_A_KEPT_BYTE
}

/// Those of the `states`, oldest first, that do not fit in the `room` beside the newer ones. Each counts
/// in full, since the store will in time replace the files that it shares with them. Blocks.
pub(super) fn beyond(room: u64, mut states: Vec<&PathBuf>) -> Vec<&PathBuf> {
    let mut taken = 0;
    let mut fits = |state: &mut &PathBuf| {
        taken += files(state).map(|it| it.1.len()).sum::<u64>();
        taken < room
    };
    while states.pop_if(&mut fits).is_some() {}
    states
}

fn needs(folder: &Path, freed: u64) -> bool {
    let largest = files(folder).filter(|it| is_own_file(&it.0)).map(|it| it.1.len()).max();
    rustix::fs::statvfs(folder).is_ok_and(|counts| {
        let free = counts.f_bavail.saturating_mul(counts.f_frsize);
        is_worth_it(free, largest.unwrap_or(0), freed)
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    const MB: u64 = 1 << 20;

    #[test]
    fn a_kept_state_may_go_only_if_the_disk_is_all_but_full_and_that_helps() {
        assert!(is_worth_it(0, MB, 5 * MB) && is_worth_it(100 * MB, 64 * MB, 101 * MB));
        assert!(!is_worth_it(9000 * MB, 64 * MB, 90_000 * MB), "there is room for hours");
        assert!(!is_worth_it(0, MB, 4096) && !is_worth_it(100 * MB, 64 * MB, 99 * MB));
    }

    #[test]
    fn files_that_are_in_use_or_unreadable_free_nothing() {
        let home = tempfile::tempdir().unwrap();
        let states = ["1.run", ""].map(|name| (name.into(), home.path().join(format!("k{name}"))));
        let [first, second] = states.each_ref().map(|it| &it.1);
        [first, second].iter().for_each(|state| fs::create_dir(state).unwrap());
        for name in ["1.run", "2.run", "3.run"] {
            fs::write(first.join(name), [1; 8192]).unwrap();
            fs::File::open(first.join(name)).unwrap().sync_all().unwrap();
            fs::hard_link(first.join(name), second.join(name)).unwrap();
        }
        fs::hard_link(first.join("2.run"), home.path().join("2.run")).unwrap();
        assert_eq!(freed_bytes(&states), first.join("3.run").metadata().unwrap().blocks() * 512);
        assert_eq!(freed_bytes(&states[1..]), 0);
    }

    #[test]
    fn the_oldest_states_are_those_that_do_not_fit() {
        let home = tempfile::tempdir().unwrap();
        let states = ["1", "2", "3"].map(|name| home.path().join(name));
        for state in &states {
            fs::create_dir(state).unwrap();
            fs::write(state.join("1.run"), [1; 100]).unwrap();
        }
        for (room, count) in [(0, 3), (150, 2), (250, 1), (350, 0)] {
            assert_eq!(beyond(room, Vec::from_iter(&states)), Vec::from_iter(&states[..count]));
        }
    }
}
