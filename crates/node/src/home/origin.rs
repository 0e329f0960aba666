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
//! - The home notes the newest N in `trust/`, and [how many votes it has signed](VoteCount).
//!
//! A home has no stamp before its first start, so it can be copied to its machine. An image of a whole
//! disk keeps birth times. Only [the mark in memory](kestrel_consensus::VoteMemory) shows that, or the operator
//! with the file `data/restored`.

use std::{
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

use super::{
    Home, HomeError, TRUST_DIR, data,
    folders::{TRIES, TRY_AGAIN, list_if_there},
    names::{STAMP, is_stamp, list},
    owner,
};

const UNBORN: &str = "inode-";

/// The file in `data/` by which an operator says that the folder is a backup.
pub const RESTORED_FILE: &str = "restored";

impl Home {
    /// Marks restored data as blank, and stamps the data anew. Call it before the chain is opened.
    pub(crate) fn mark_if_restored(&self) -> Result<(), HomeError> {
        let (chain, votes) = (self.chain_dir(), self.consensus_dir());
        let is_restored = self.may_be_restored()?;
        if self.change_owner(is_restored).map_err(HomeError::io(&self.data))? || is_restored {
            tracing::warn!(
                "this data was copied or restored, or was another key's, so a validator counts as \
                 having lost its disk until it has voted again"
            );
            kestrel_consensus::mark_restored(&votes).map_err(HomeError::io(&votes))?;
            kestrel_consensus::forget_own_term(&votes, &self.key.mesh_key())
                .map_err(HomeError::io(&votes))?;
            kestrel_chain::mark_restored(&chain).map_err(HomeError::io(&chain))?;
            durable::sync_folder(&self.data).map_err(HomeError::io(&self.data))?;
            let _ = fs::remove_file(self.data.join(RESTORED_FILE));
        }
        self.stamp_anew();
        Ok(())
    }

    /// New stamps take the place of the evidence, so a doubt that lasts counts as a yes.
    fn may_be_restored(&self) -> Result<bool, HomeError> {
        let once = |_| self.is_restored().inspect_err(|_| thread::sleep(TRY_AGAIN)).ok();
        (1..TRIES).find_map(once).map_or_else(|| self.is_restored(), Ok).or_else(|error| {
            // Without these two no start succeeds, so the evidence can wait for the next.
            for folder in [self.chain_dir(), self.consensus_dir()] {
                stamps(&folder).map_err(HomeError::io(&folder))?;
            }
            tracing::warn!(%error, "cannot tell whether this data is a copy; check the disk");
            Ok(true)
        })
    }

    fn is_restored(&self) -> io::Result<bool> {
        self.ensure_owner_shows()?;
        let chain = self.chain_dir();
        let is_declared = self.data.join(RESTORED_FILE).try_exists()?;
        // The state of genesis alone would make a founder of it.
        let has_data = chain.try_exists()? || self.state_dir().try_exists()?;
        let was_swapped = has_data && number(&stamps(&chain)?) < self.newest_stamp()?;
        let count = self.vote_count();
        let is_old = was_swapped || count.is_short()? || has_data && count.is_behind_memory()?;
        Ok(is_old || is_copy(&chain)? || is_copy(&self.consensus_dir())? || is_declared)
    }

    pub(super) fn stamp_anew(&self) {
        // A state that got its name after the stamp would pass for a copy, and hold up the next start.
        let _ = fs::create_dir(self.state_dir());
        let _ = data::name_state(&self.path, self.genesis.chain_id());
        let _ = self.vote_count().level();
        let own = stamps(&self.chain_dir()).map(|it| number(&it));
        let number = self.newest_stamp().into_iter().chain(own).max().unwrap_or(0) + 1;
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

    /// Keeps an ended chain's data elsewhere in the home from making new data look older than that.
    pub(super) fn outdate_other_stamps(&self) {
        if self.newest_stamp().is_ok_and(|it| it > 0) {
            self.stamp_anew();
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

    /// A job that notes in `trust/` which stamp the data has, so that older data is known as such wherever it
    /// has been meanwhile. It fails in a home that is read-only.
    pub(crate) fn note_stamp(&self) -> impl FnOnce() -> io::Result<()> + Send + use<> {
        let folders =
            [self.chain_dir(), self.consensus_dir(), self.data.clone(), self.path.clone()];
        let (trust, chain_id) = (self.path.join(TRUST_DIR), *self.genesis.chain_id());
        move || {
            fs::create_dir_all(&trust)?;
            // No power cut may leave the note ahead of the data.
            folders.iter().try_for_each(|it| durable::sync_folder(it))?;
            let note = trust.join(format!("{STAMP}{}.{chain_id}", number(&stamps(&folders[0])?)));
            File::create(&note)?;
            durable::sync_folder(&trust)?;
            stamps(&trust)?
                .iter()
                .filter(|old| **old != note && number_of(old).is_some())
                .try_for_each(fs::remove_file)
        }
    }

    /// A move keeps birth times, but the data that was used meanwhile was noted, or is still in the home.
    fn newest_stamp(&self) -> io::Result<u64> {
        // The node has not run on what it may not list, such as `lost+found`.
        let if_allowed = |files: io::Result<Vec<PathBuf>>| match files {
            Err(error) if error.kind() == ErrorKind::PermissionDenied => Ok(Vec::new()),
            files => files,
        };
        let mut all = if_allowed(notes(&self.path, self.genesis.chain_id()))?;
        for data in if_allowed(list(&self.path))? {
            all.extend(if_allowed(stamps(&data.join("chain")))?);
        }
        Ok(number(&all))
    }
}

/// Whether `home` shows that its node has had a block, whatever is left of its data.
pub fn has_had_a_block(home: &Path, chain_id: &ChainId) -> bool {
    notes(home, chain_id).is_ok_and(|it| number(&it) > 0)
}

fn notes(home: &Path, chain_id: &ChainId) -> io::Result<Vec<PathBuf>> {
    let (mut notes, chain_id) = (stamps(&home.join(TRUST_DIR))?, chain_id.to_string());
    notes.retain(|note| note.extension().is_some_and(|it| *it == *chain_id));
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

fn stamps(folder: &Path) -> io::Result<Vec<PathBuf>> {
    Ok(list_if_there(folder)?.into_iter().filter(|file| is_stamp(file)).collect())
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
