//! Setting aside the folders under `data/` whose list of names the disk has lost.
//!
//! No file in such a folder can be opened or made, so the node starts without it. Nothing is deleted,
//! and a check of the file system may still find the files.
//!
//! A file whose inode is lost can be neither opened nor removed, so in consensus its folder goes too.

use std::fs;
use std::io;
use std::os::unix::fs::DirEntryExt;
use std::path::{Path, PathBuf};
use std::thread;
use std::time::Duration;

use kestrel_chain::durable;
use kestrel_consensus::{Damage, holds_votes, other_copy, stand_in};

use super::{Home, HomeError};

/// A folder is lost only if so many tries in a row fail, this far apart.
const TRIES: usize = 20;
const TRY_AGAIN: Duration = Duration::from_millis(25);

impl Home {
    /// Call it before anything under `data/` is opened.
    pub(crate) fn set_lost_folders_aside(&self) -> Result<(), HomeError> {
        let (chain, consensus) = (self.chain_dir(), self.consensus_dir());
        for folder in [chain.join("voted"), chain, self.state_dir(), self.index_dir()] {
            if is_lost(&folder) {
                set_aside(&folder)?;
            }
        }
        // One bad inode costs nothing. Both of a view's may be an outage, which may strike all validators.
        if list(&consensus).unwrap_or_default().iter().any(|part| has_lost_both_files(part)) {
            kestrel_consensus::wait_out_outage(&consensus).map_err(HomeError::io(&consensus))?;
        }
        for part in list(&consensus).unwrap_or_default() {
            renew_votes(&part)?;
        }
        let mut parts = list(&consensus).unwrap_or_default();
        // Those were set aside before.
        parts.retain(|part| part.extension().is_none());
        let has_lost_file = |part: &Path| !holds_votes(part) && !lost_files(part).is_empty();
        let lost = parts.iter().filter(|part| is_lost(part) || has_lost_file(part));
        let lost = Vec::from_iter(lost.cloned());
        // A journal and its copy stand in for each other. Without either, or without the marks, consensus
        // begins afresh, and so says that its disk is blank.
        let has_copy = |part: &Path| {
            other_copy(part).is_some_and(|other| parts.contains(&other) && !lost.contains(&other))
        };
        if is_lost(&consensus) || lost.iter().any(|part| holds_votes(part) && !has_copy(part)) {
            set_aside(&consensus)?;
            return admit_lost_votes(&consensus);
        }
        admit_lost_votes(&consensus)?;
        for part in &lost {
            // The parts of the store of blocks make sense only together.
            let damage = if holds_votes(part) { Damage::Votes } else { Damage::Blocks };
            kestrel_consensus::report_damage(&consensus, &damage)
                .and_then(|()| durable::sync_folder(&consensus))
                .map_err(HomeError::io(&consensus))?;
            set_part_aside(part)?;
        }
        Ok(())
    }
}

/// Tells consensus that it is no newcomer, if it begins afresh because its folder was set aside.
fn admit_lost_votes(consensus: &Path) -> Result<(), HomeError> {
    let has_begun = || list(consensus).unwrap_or_default().iter().any(|it| holds_votes(it));
    if !consensus.with_extension("damaged1").exists() || has_begun() {
        return Ok(());
    }
    fs::create_dir_all(consensus)
        .and_then(|()| kestrel_consensus::report_damage(consensus, &Damage::Everything))
        .map_err(HomeError::io(consensus))
}

fn has_lost_both_files(part: &Path) -> bool {
    let Some(other) = other_copy(part).filter(|_| part.extension().is_none()) else { return false };
    let is_lost = |file: &Path| fs::metadata(file).is_err_and(|it| durable::is_lost(&it));
    let files = list(part).unwrap_or_default();
    files.iter().any(|it| is_lost(it) && is_lost(&other.join(it.file_name().unwrap_or_default())))
}

/// Replaces a folder of votes that has lost files with one that has junk in their place. Consensus then
/// mends those, and has both copies of all the others.
fn renew_votes(part: &Path) -> Result<(), HomeError> {
    let (folder, draft) = (part.with_extension(""), part.with_extension("new"));
    if !holds_votes(&folder) {
        return Ok(());
    }
    let lost = lost_files(&folder);
    if !lost.is_empty() {
        link_all(&folder, &draft, &lost).map_err(HomeError::io(&draft))?;
        set_part_aside(&folder)?;
    }
    // A crash may have come between the two renames.
    if draft.exists() && !folder.try_exists().unwrap_or(true) {
        fs::rename(&draft, &folder)
            .and_then(|()| folder.parent().map_or(Ok(()), durable::sync_folder))
            .map_err(HomeError::io(&folder))?;
    }
    // One that a crash left before them would be out of date when it was used.
    let _ = fs::remove_dir_all(draft);
    Ok(())
}

fn link_all(folder: &Path, draft: &Path, lost: &[PathBuf]) -> io::Result<()> {
    if draft.exists() {
        fs::remove_dir_all(draft)?;
    }
    fs::create_dir(draft)?;
    for entry in fs::read_dir(folder)? {
        let entry = entry?;
        let (file, new) = (entry.path(), draft.join(entry.file_name()));
        if lost.contains(&file) {
            fs::write(&new, stand_in(entry.ino()))?;
        } else if fs::hard_link(&file, &new).is_err() {
            fs::copy(&file, &new)?;
        }
        fs::File::open(new)?.sync_all()?;
    }
    durable::sync_folder(draft)?;
    folder.parent().map_or(Ok(()), durable::sync_folder)
}

/// The files in `folder` whose inodes cannot be read.
fn lost_files(folder: &Path) -> Vec<PathBuf> {
    let mut files = list(folder).unwrap_or_default();
    files.retain(|file| fails_for_good(folder, || fs::metadata(file).map(drop)));
    files
}

fn list(folder: &Path) -> io::Result<Vec<PathBuf>> {
    fs::read_dir(folder)?.map(|entry| Ok(entry?.path())).collect()
}

fn is_lost(folder: &Path) -> bool {
    fails_for_good(folder, || list(folder).map(drop))
}

/// An error that passes is no loss, and nor is one that the rest of the disk has too.
/// That is tried beside `folder`, since the engine takes any other name in it for damage.
fn fails_for_good(folder: &Path, call: impl Fn() -> io::Result<()>) -> bool {
    let fails = |_| {
        let fails = call().is_err_and(|error| durable::is_lost(&error));
        if fails {
            thread::sleep(TRY_AGAIN);
        }
        fails
    };
    let disk_works = |parent: &Path| list(parent).is_ok() && durable::probe(parent).is_ok();
    (0..TRIES).all(fails) && folder.parent().is_some_and(disk_works) && fails(TRIES)
}

fn set_aside(folder: &Path) -> Result<(), HomeError> {
    set_aside_as(folder, &folder.file_name().unwrap_or_default().to_string_lossy())
}

/// Consensus knows its folders by how their names begin.
fn set_part_aside(part: &Path) -> Result<(), HomeError> {
    set_aside_as(part, &format!("lost-{}", part.file_name().unwrap_or_default().to_string_lossy()))
}

/// It stays in the same parent, since ext4 must read a folder to move it to another.
fn set_aside_as(folder: &Path, name: &str) -> Result<(), HomeError> {
    let mut names = (1..).map(|number| folder.with_file_name(format!("{name}.damaged{number}")));
    let aside = names.find(|name| !name.exists()).expect("the names never end");
    fs::rename(folder, &aside)
        .and_then(|()| folder.parent().map_or(Ok(()), durable::sync_folder))
        .map_err(HomeError::io(folder))?;
    tracing::error!(kept = %aside.display(), "set a folder aside that cannot be read; check the disk");
    Ok(())
}
