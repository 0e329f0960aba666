//! Telling restored data from the data that the node last ran on.
//!
//! A backup lacks the votes and blocks that came after it, so it must count as a lost disk. Its bytes
//! cannot show that, but no copy keeps a file's birth time. So each start leaves a *stamp* beside the blocks
//! and one beside the votes: the empty file `origin-N`, and a second that is named after its birth time.
//! Names do not rot, and half a stamp, as after a power cut, shows nothing.
//!
//! Three more things show a copy that has kept those very files:
//!
//! - Each vote [renews](kestrel_disk::stamp::renew) one more stamp.
//! - A stamp that lives on as a hard link is spoilt when it is replaced.
//! - The home notes in `trust/` the N under which it last voted, and [how many votes it has signed](VoteCount).
//!
//! A home has no stamp before its first start, so it can be copied to its machine. An image of a whole
//! disk keeps birth times. Only [the mark in memory](kestrel_consensus::VoteMemory) shows that, or the operator
//! with the file `data/restored`.

mod age;

use std::{
    ffi::OsStr,
    fs::{self, File, Metadata},
    io::{self, ErrorKind},
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    thread,
    time::Duration,
};

use kestrel_chain::durable;
use kestrel_consensus::{BOOT_TOKEN, VoteCount};
use kestrel_disk::stamp::{
    Linked, birth, generation, is_current, is_outdated, is_spoilt, renew, retire,
};
use kestrel_ledger::ChainId;
use kestrel_work::blocking;

use self::age::{Age, Ages};
use super::{
    DATA_DIR, Home, HomeError, TRUST_DIR, chain_dir, consensus_dir, data,
    folders::list_if_there,
    names::{STAMP, is_stamp},
    owner,
};

const UNBORN: &str = "inode-";

/// The file in `data/` by which an operator says that the folder is a backup.
pub const RESTORED_FILE: &str = "restored";

impl Home {
    /// Marks restored data as blank, and stamps the data anew. Call it before the chain is opened.
    pub(crate) fn mark_if_restored(&self) -> Result<(), HomeError> {
        let (chain, votes) = (self.chain_dir(), self.consensus_dir());
        let mut ages = self.ages().map_err(HomeError::io(&self.data))?;
        if self.change_owner(ages.worst() == Age::Old).map_err(HomeError::io(&self.data))? {
            ages = Ages::OLD;
        }
        // New stamps take the place of the evidence, so all that it shows is saved first.
        if ages.votes == Age::Old {
            kestrel_consensus::mark_restored(&votes).map_err(HomeError::io(&votes))?;
            kestrel_consensus::forget_own_term(&votes, &self.key.mesh_key())
                .map_err(HomeError::io(&votes))?;
        }
        if ages.blocks == Age::Old {
            kestrel_chain::mark_restored(&chain).map_err(HomeError::io(&chain))?;
        }
        if [ages.blocks, ages.votes].contains(&Age::Unknown) {
            self.memory.votes.doubt().map_err(HomeError::io(&votes))?;
        }
        if ages.worst() == Age::Old {
            tracing::warn!(
                "this data was copied or restored, or was another key's, so a validator counts as \
                 having lost its disk until it has voted again. If a disk is not mounted yet, stop \
                 the node and mount it"
            );
            durable::sync_folder(&self.data).map_err(HomeError::io(&self.data))?;
            let _ = fs::remove_file(self.data.join(RESTORED_FILE));
        }
        self.stamp_anew();
        Ok(())
    }

    fn stamp_anew(&self) {
        // A state that got its name after the stamp would pass for a copy, and hold up the next start.
        let _ = fs::create_dir(self.state_dir());
        let _ = data::name_state(&self.path, self.genesis.chain_id());
        let _ = self.vote_count().level();
        let noted = notes(&self.path, self.genesis.chain_id());
        let earlier = [stamps(&self.chain_dir()), stamps(&self.consensus_dir()), noted];
        let number = earlier.iter().flatten().map(|it| number(it)).max().unwrap_or(0) + 1;
        // A node must be able to start on a full disk. The old stamp then stays.
        let _ = stamp(&self.chain_dir(), number, Linked::spoil);
        // Its blocks may be the only copy, so a start does not wait for a sync of the votes' disk.
        // The next vote spoils any link to the running stamp.
        let votes = self.consensus_dir();
        let _ = stamp(&votes, number, |old| thread::Builder::new().spawn(|| old.spoil()).map(drop));
        if !is_current(&votes) {
            let _ = renew(&votes).map(|old| old.map(Linked::spoil));
        }
        for folder in [self.chain_dir(), votes] {
            let _ = owner::name(&folder, &self.key.mesh_key());
        }
    }

    /// Whether a node has run on this data. Before that, the folder of its votes has at most a token.
    pub fn has_started(&self) -> io::Result<bool> {
        Ok(list_if_there(&self.consensus_dir())?.iter().any(|it| !begins(it, BOOT_TOKEN)))
    }

    pub(crate) fn vote_count(&self) -> VoteCount {
        let between = [format!("{STAMP}voted-"), format!(".{}", self.genesis.chain_id())];
        VoteCount::new(
            self.consensus_dir(),
            self.path.join(TRUST_DIR),
            between,
            self.memory.votes.clone(),
        )
    }

    /// A job for when the node has a block. It notes that in `trust/`, and from the first vote on also which stamp the
    /// data has, so that older data is known as such wherever it has been meanwhile. A run that signs nothing
    /// outdates no data. It fails in a home that is read-only.
    pub(crate) fn note_stamp(&self) -> impl Future<Output = io::Result<()>> + use<> {
        let (home, chain_id) = (self.path.clone(), *self.genesis.chain_id());
        let memory = self.memory.votes.clone();
        async move {
            let path = home.clone();
            let stamp = blocking(move || {
                let stamp = durable_stamp(&path)?;
                if number(&notes(&path, &chain_id)?) == 0 {
                    note(&path, &chain_id, stamp.min(1))?;
                }
                io::Result::Ok(stamp)
            });
            let stamp = stamp.await?;
            memory.first_vote().await;
            blocking(move || note(&home, &chain_id, stamp)).await
        }
    }
}

/// The number of the data's stamp. No power cut may leave a note ahead of that.
fn durable_stamp(home: &Path) -> io::Result<u64> {
    fs::create_dir_all(home.join(TRUST_DIR))?;
    let folders = [chain_dir(home), consensus_dir(home), home.join(DATA_DIR), home.into()];
    folders.iter().try_for_each(|it| durable::sync_folder(it))?;
    Ok(number(&stamps(&chain_dir(home))?))
}

fn note(home: &Path, chain_id: &ChainId, stamp: u64) -> io::Result<()> {
    let trust = home.join(TRUST_DIR);
    let note = trust.join(format!("{STAMP}{stamp}.{chain_id}"));
    File::create(&note)?;
    durable::sync_folder(&trust)?;
    notes(home, chain_id)?
        .iter()
        .filter(|old| **old != note && number_of(old).is_some())
        .try_for_each(fs::remove_file)
}

/// Whether `home` shows that its node has had a block, whatever is left of its data.
pub fn has_had_a_block(home: &Path, chain_id: &ChainId) -> bool {
    notes(home, chain_id).is_ok_and(|it| number(&it) > 0)
}

/// The node has noted nothing in a folder that it may not list.
fn notes(home: &Path, chain_id: &ChainId) -> io::Result<Vec<PathBuf>> {
    let mut notes = match list_if_there(&home.join(TRUST_DIR)) {
        Err(error) if error.kind() == ErrorKind::PermissionDenied => Vec::new(),
        files => files?,
    };
    let chain_id = chain_id.to_string();
    notes.retain(|note| is_stamp(note) && note.extension().is_some_and(|it| *it == *chain_id));
    Ok(notes)
}

fn stamp(folder: &Path, number: u64, spoil: fn(Linked) -> io::Result<()>) -> io::Result<()> {
    fs::create_dir_all(folder)?;
    let file = folder.join(format!("{STAMP}{number}"));
    let [born, _] = times(&File::create(&file)?.metadata()?);
    let record = file.with_extension(born);
    // A renaming leaves the folder with a number, whatever a power cut undoes.
    let last = stamps(folder)?.into_iter().filter(|it| it.extension().is_some());
    if last.max_by_key(|it| number_of(it)).is_none_or(|last| fs::rename(last, &record).is_err()) {
        File::create(&record)?;
    }
    let remove =
        |old: PathBuf| retire(folder, &old, || fs::remove_file(&old))?.map_or(Ok(()), spoil);
    let has_birth = birth(&fs::metadata(&file)?).is_some();
    let witness = witnesses(&file).ok().flatten().map(|it| it[usize::from(has_birth)].clone());
    let witness = witness.filter(|it| File::create(it).is_ok());
    let is_new = |it: &PathBuf| [Some(&file), Some(&record), witness.as_ref()].contains(&Some(it));
    let old = stamps(folder)?.into_iter().filter(|it| !is_new(it) && !begins(it, BOOT_TOKEN));
    // One that cannot be removed must not keep the others.
    Vec::from_iter(old.map(remove)).into_iter().collect()
}

/// A third file is named after the stamp's [`generation`], since whether birth times show depends on the kernel.
/// It has the first of these names if they did not, and the second if they did.
fn witnesses(stamp: &Path) -> io::Result<Option<[PathBuf; 2]>> {
    let names = |it| [UNBORN, "born-"].map(|kind| format!("{STAMP}{kind}{it:x}"));
    Ok(generation(stamp)?.map(|it| names(it).map(|name| stamp.with_file_name(name))))
}

/// Whether a stamp in `folder` was not born when it says, or has been replaced elsewhere.
fn is_copy(folder: &Path) -> io::Result<bool> {
    let all = stamps(folder)?;
    for record in &all {
        let Some(recorded) = record.extension() else { continue };
        let file = match fs::metadata(record.with_extension("")) {
            Err(error) if error.kind() == ErrorKind::NotFound => continue,
            file => file?,
        };
        let is_original = times(&file).iter().any(|time| recorded == time.as_str())
            || witnesses(&record.with_extension(""))?.iter().flatten().any(|it| all.contains(it));
        if is_spoilt(&file) || !is_original {
            return Ok(true);
        }
    }
    is_outdated(folder, !all.iter().any(|it| begins(it, &format!("{STAMP}{UNBORN}"))))
}

pub(super) fn begins(file: &Path, start: &str) -> bool {
    file.file_name().is_some_and(|it| it.to_string_lossy().starts_with(start))
}

/// Whether the stamp in `stamped` is no copy, and is younger than this folder, or than this file's last change.
pub(super) fn was_there_at_last_start(path: &Path, stamped: &Path) -> bool {
    let time = |it: Metadata| times(&it)[usize::from(it.is_file())].parse::<u128>().ok();
    let recorded = |stamp: PathBuf| stamp.extension()?.to_str()?.parse().ok();
    let start = stamps(stamped).ok().and_then(|it| it.into_iter().filter_map(recorded).max());
    let time = fs::metadata(path).ok().and_then(time);
    matches!(is_copy(stamped), Ok(false))
        && time.zip(start).is_some_and(|(time, start)| time <= start)
}

/// When a file was born, and when its inode last changed, in nanoseconds. The second stands in where the
/// file system keeps no birth time. No copy keeps that either, but `chown` changes it too.
fn times(file: &Metadata) -> [String; 2] {
    let changed = Duration::new(file.ctime() as u64, file.ctime_nsec() as u32);
    [birth(file).unwrap_or(changed), changed].map(|time| time.as_nanos().to_string())
}

/// That of the newest, or 0.
fn number(stamps: &[PathBuf]) -> u64 {
    stamps.iter().filter_map(|it| number_of(it)).max().unwrap_or(0)
}

fn number_of(stamp: &Path) -> Option<u64> {
    stamp.file_stem()?.to_str()?.strip_prefix(STAMP)?.parse().ok()
}

/// Only a record has an extension, which is a time. So an operator's `origin-1.bak` is none of them.
fn stamps(folder: &Path) -> io::Result<Vec<PathBuf>> {
    let is_time = |it: &OsStr| it.as_encoded_bytes().iter().all(u8::is_ascii_digit);
    let is_record = |it: &Path| number_of(it).is_some() && it.extension().is_some_and(is_time);
    let is_own = |it: &PathBuf| is_stamp(it) && (it.extension().is_none() || is_record(it));
    Ok(list_if_there(folder)?.into_iter().filter(is_own).collect())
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
            ("for file in data/*; do cp $file $file.bak; done", false),
            ("rm data/origin-2.*", false),
            ("rm -r data && cp -a backup data", true),
            ("rm -r data && cp -r backup data", true),
            ("rm -r data && mv backup data", true),
            ("cp -a backup/. data", true),
            ("rm -r data && mv links data", true),
            ("rm data/* && cp -al links/. data", true),
        ] {
            let parent = tempfile::tempdir().unwrap();
            let data = parent.path().join("data");
            stamp(&data, 1, Linked::spoil).unwrap();
            run(parent.path(), "cp -a data backup && cp -al data links");
            stamp(&data, 2, Linked::spoil).unwrap();
            run(parent.path(), script);
            assert_eq!(is_copy(&data).unwrap(), is_noticed, "{script}");
            stamp(&data, 3, Linked::spoil).unwrap();
            let left = stamps(&data).unwrap();
            let files = 2 + witnesses(&data.join("origin-3")).unwrap().iter().len();
            assert_eq!((is_copy(&data).unwrap(), number(&left), left.len()), (false, 3, files));
        }
    }

    #[test]
    fn copies_from_before_the_last_vote_are_noticed_however_they_are_put_back() {
        for (script, is_noticed) in [
            ("true", false),
            ("chmod -R g+w data && touch data/*", false),
            ("truncate -s 0 data/*", false),
            ("cp data/origin-running data/origin-running.bak", false),
            ("cp -a backup/. data", true),
            ("cp -r backup/. data", true),
            ("mv backup/* data", true),
            ("mv links/* data", true),
        ] {
            // One copy in 4,093 has the right length by chance.
            let notices = |_: &u8| {
                let parent = tempfile::tempdir().unwrap();
                let data = parent.path().join("data");
                fs::create_dir(&data).unwrap();
                assert!(renew(&data).unwrap().is_none());
                run(parent.path(), "cp -a data backup && cp -al data links");
                renew(&data).unwrap().unwrap().spoil().unwrap();
                run(parent.path(), script);
                is_copy(&data).unwrap()
            };
            assert_eq!([1, 2, 3].iter().any(notices), is_noticed, "{script}");
        }
    }
}
