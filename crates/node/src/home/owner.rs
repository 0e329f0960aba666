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
use kestrel_consensus::{BLANK, MARKS_FOLDER, has_signed_last_vote};
use kestrel_ledger::MeshKey;

use super::{
    Home,
    folders::{list_if_there, present},
};

const OWNER: &str = "key-";
/// Beside the votes that were put away, it says that the disk was not blank for their key.
const SOUND: &str = "sound";
/// Stands for the signer of votes that name no key, and are not this key's.
const UNKNOWN: MeshKey = MeshKey([0; 32]);

impl Home {
    /// Earlier releases named no key, so there the signatures tell whether the votes are this one's.
    fn recognise_votes(&self) -> io::Result<()> {
        let (votes, key) = (self.consensus_dir(), self.key.mesh_key());
        let is_own = |it: &Path| has_signed_last_vote(it, &self.key, self.genesis.chain_id());
        let [unknown, own] = [UNKNOWN, key].map(|it| votes.join(format!("{OWNER}{it}.votes")));
        let files = list_if_there(&votes)?;
        if files.iter().all(|it| named_key(it).is_none()) && is_own(&votes) == Some(false) {
            File::create(unknown.with_extension(""))?;
        } else if files.contains(&unknown)
            && !files.contains(&own)
            && is_own(&unknown) == Some(true)
        {
            fs::rename(unknown, own)?;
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
        let is_back = is_unused && owner.is_some() && sound(key).try_exists()?;
        let away =
            |it: &PathBuf| named_key(&it.with_extension("")).filter(|_| it.extension().is_some());
        let earlier = Vec::from_iter(list_if_there(&votes)?.iter().filter_map(away));
        for file in present(earlier.into_iter().filter(|it| !is_unused || *it == key).map(sound))? {
            fs::remove_file(&file)?;
            sync_folder(&file.with_file_name(""))?;
        }
        let Some(owner) = owner.as_deref().and_then(named_key) else { return Ok(false) };
        if is_back {
            [&chain, &votes].into_iter().try_for_each(|folder| name(folder, &key))?;
            let away = sound(key).with_file_name("");
            // Without a log its votes were blank, with no need of a mark.
            let kept = usize::from(list_if_there(&away)?.is_empty());
            move_votes(&away, &votes)?;
            [&chain, &votes].into_iter().try_for_each(|folder| sync_folder(folder))?;
            present(blanks.into_iter().skip(kept))?.iter().try_for_each(fs::remove_file)?;
        } else if !is_restored && present(blanks)?.is_empty() {
            let away = sound(owner).with_file_name("");
            present([away.clone()])?.iter().try_for_each(fs::remove_dir_all)?;
            fs::create_dir_all(away)?;
            File::create(sound(owner))?;
        }
        Ok(!is_back)
    }
}

/// If the folder is another's, it must be blank by now.
pub(super) fn name(folder: &Path, key: &MeshKey) -> io::Result<()> {
    let file = folder.join(format!("{OWNER}{key}"));
    if !file.try_exists()? {
        File::create(file)?;
    }
    others(folder, key)?.iter().try_for_each(|old| {
        // The engine cannot start from another signer's.
        move_votes(folder, &old.with_extension("votes"))?;
        fs::remove_file(old)
    })
}

fn move_votes(folder: &Path, away: &Path) -> io::Result<()> {
    let files = list_if_there(folder)?;
    let names = files.iter().filter_map(|it| it.file_name()?.to_str());
    // Data format 2 has them in folders.
    let starts = ["votes.", "votes-", "copy-of-votes-"];
    names.filter(|name| starts.iter().any(|it| name.starts_with(it))).try_for_each(|name| {
        fs::create_dir_all(away)?;
        fs::rename(folder.join(name), away.join(name))
    })
}

fn others(folder: &Path, own: &MeshKey) -> io::Result<Vec<PathBuf>> {
    let files = list_if_there(folder)?.into_iter();
    Ok(files.filter(|file| named_key(file).is_some_and(|it| it != *own)).collect())
}

pub(super) fn named_key(file: &Path) -> Option<MeshKey> {
    file.file_name()?.to_str()?.strip_prefix(OWNER)?.parse().ok()
}
