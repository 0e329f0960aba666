//! Whose key the data's marks speak of.
//!
//! That a disk has lost no vote, or that its validator is a newcomer, is true of one key. So an empty file beside the
//! blocks and one beside the votes name it, and under any other key the disk counts as lost.
//!
//! A start with the wrong key must cost nothing. So a key that returns before any other has voted gets its disk back.

use std::{
    fs::{self, File},
    io,
    path::{Path, PathBuf},
};

use kestrel_chain::{BLANK_FILE, durable::sync_folder};
use kestrel_consensus::{
    BLANK, MARKS_FOLDER, awaits_first_vote, change_key, has_signed_last_vote, has_voted,
};
use kestrel_ledger::MeshKey;

use super::{
    Home,
    data::has_oldest_format,
    folders::{list_if_there, present},
};

const OWNER: &str = "key-";
/// Beside the votes that were put away, it says that the disk was not blank for their key.
const SOUND: &str = "sound";
/// Stands for the signer of votes that name no key, and are not this key's.
const UNKNOWN: MeshKey = MeshKey([0; 32]);

impl Home {
    /// Fails if some key has voted with this disk, and nothing shows which.
    pub(super) fn ensure_owner_shows(&self) -> io::Result<()> {
        let votes = self.consensus_dir();
        let is_hidden = is_unnamed(&votes)?
            && has_voted(&votes)?
            && !self.has_only_begun()?
            && has_signed_last_vote(&votes, &self.key, self.genesis.chain_id()).is_none();
        if is_hidden { Err(io::Error::other("no vote shows whose disk it is")) } else { Ok(()) }
    }

    /// A newcomer marks its epoch and begins its log before it votes. In data format 2, votes raise no mark.
    fn has_only_begun(&self) -> io::Result<bool> {
        let votes = self.consensus_dir();
        let has_its_log = !has_oldest_format(&self.data) && !votes_in(&votes)?.is_empty();
        Ok(has_its_log && awaits_first_vote(&votes)?)
    }

    /// Earlier releases named no key, so there the signatures tell whether the votes are this one's.
    fn recognise_votes(&self) -> io::Result<()> {
        let (votes, key) = (self.consensus_dir(), self.key.mesh_key());
        let is_own = |it: &Path| has_signed_last_vote(it, &self.key, self.genesis.chain_id());
        let [unknown, own] = [UNKNOWN, key].map(|it| votes.join(format!("{OWNER}{it}.votes")));
        let files = list_if_there(&votes)?;
        let has = |it: &PathBuf| files.contains(it);
        let [unknown_name, own_name] = [&unknown, &own].map(|it| it.with_extension(""));
        let is_signer =
            || is_own(&unknown) == Some(true) || has(&unknown_name) && is_own(&votes) == Some(true);
        if is_unnamed(&votes)? && is_own(&votes) == Some(false) {
            File::create(unknown_name)?;
        } else if !has(&own) && is_signer() {
            let moves = [(unknown_name, own_name), (unknown, own)].into_iter();
            moves.filter(|it| has(&it.0)).try_for_each(|(from, to)| fs::rename(from, to))?;
        }
        Ok(())
    }

    /// Whether the disk must be marked as blank for this key's sake. Nothing is given back if it `is_restored`.
    pub(super) fn change_owner(&self, is_restored: bool) -> io::Result<bool> {
        self.recognise_votes()?;
        let (chain, votes, key) = (self.chain_dir(), self.consensus_dir(), self.key.mesh_key());
        let blanks = [votes.join(MARKS_FOLDER).join(BLANK), chain.join(BLANK_FILE)];
        let owner = [others(&chain, &key)?, others(&votes, &key)?].concat().pop();
        let sound = |key: MeshKey| votes.join(format!("{OWNER}{key}.votes")).join(SOUND);
        let is_unused = !is_restored && blanks[0].exists();
        let is_back = is_unused && sound(key).try_exists()?;
        if is_back {
            [&chain, &votes].into_iter().try_for_each(|folder| name(folder, &key))?;
            move_votes(&sound(key).with_file_name(""), &votes)?;
            [&chain, &votes].into_iter().try_for_each(|folder| sync_folder(folder))?;
            // Without a log its votes were blank, with no need of a mark.
            let kept = usize::from(votes_in(&votes)?.is_empty());
            present(blanks[kept..].iter().rev().cloned())?.iter().try_for_each(fs::remove_file)?;
        }
        let away =
            |it: &PathBuf| named_key(&it.with_extension("")).filter(|_| it.extension().is_some());
        let earlier = Vec::from_iter(list_if_there(&votes)?.iter().filter_map(away));
        for file in present(earlier.into_iter().filter(|it| !is_unused || *it == key).map(sound))? {
            fs::remove_file(&file)?;
            sync_folder(&file.with_file_name(""))?;
        }
        let Some(owner) = owner.as_deref().and_then(named_key).filter(|_| !is_back) else {
            return Ok(false);
        };
        if !is_restored && present(blanks)?.is_empty() {
            let away = sound(owner).with_file_name("");
            present([away.clone()])?.iter().try_for_each(fs::remove_dir_all)?;
            fs::create_dir_all(away)?;
            File::create(sound(owner))?;
        }
        Ok(true)
    }
}

/// If the folder is another's, it must be blank by now.
pub(super) fn name(folder: &Path, key: &MeshKey) -> io::Result<()> {
    let file = folder.join(format!("{OWNER}{key}"));
    for old in others(folder, key)? {
        // The engine cannot start from another signer's.
        move_votes(folder, &old.with_extension("votes"))?;
        named_key(&old).map_or(Ok(()), |old| change_key(folder, &old, key))?;
        fs::rename(old, &file)?;
    }
    if !file.try_exists()? {
        File::create(file)?;
    }
    Ok(())
}

fn move_votes(folder: &Path, away: &Path) -> io::Result<()> {
    votes_in(folder)?.iter().try_for_each(|name| {
        fs::create_dir_all(away)?;
        fs::rename(folder.join(name), away.join(name))
    })
}

fn votes_in(folder: &Path) -> io::Result<Vec<String>> {
    let files = list_if_there(folder)?;
    let names = files.iter().filter_map(|it| it.file_name()?.to_str());
    // Data format 2 has them in folders.
    let starts = ["votes.", "votes-", "copy-of-votes-"];
    Ok(names.filter(|name| starts.iter().any(|it| name.starts_with(it))).map(Into::into).collect())
}

fn is_unnamed(folder: &Path) -> io::Result<bool> {
    Ok(list_if_there(folder)?.iter().all(|it| named_key(it).is_none()))
}

fn others(folder: &Path, own: &MeshKey) -> io::Result<Vec<PathBuf>> {
    let files = list_if_there(folder)?.into_iter();
    Ok(files.filter(|file| named_key(file).is_some_and(|it| it != *own)).collect())
}

pub(super) fn named_key(file: &Path) -> Option<MeshKey> {
    file.file_name()?.to_str()?.strip_prefix(OWNER)?.parse().ok()
}

/// Whether the last start of `home` was with this `key`. That shows without the key's file or its passphrase.
pub fn has_started_with(home: &Path, key: &MeshKey) -> bool {
    super::data_folders(&home.join(super::DATA_DIR))
        .any(|it| it.join(format!("{OWNER}{key}")).exists())
}
