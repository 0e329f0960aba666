//! Notes in `trust/` how far this home's votes go, as the name `origin-voted-EPOCH-VIEW.CHAIN`.
//!
//! A snapshot of the votes' disk, or an old one that shows again, has [stamps](super::origin) that hold. Only
//! something outside it can tell that it lacks votes. The note is never synced, and never ahead of the disk.

use std::{
    fs::{self, File},
    io,
    path::PathBuf,
};

use kestrel_consensus::marked_rounds;

use super::{Home, TRUST_DIR, origin::stamps};

const NOTE: &str = "origin-voted-";

#[derive(Clone)]
pub(crate) struct LastVote {
    trust: PathBuf,
    votes: PathBuf,
    ending: String,
}

impl Home {
    pub(crate) fn last_vote(&self) -> LastVote {
        let ending = format!(".{}", self.genesis.chain_id());
        LastVote { trust: self.path.join(TRUST_DIR), votes: self.consensus_dir(), ending }
    }
}

impl LastVote {
    pub(crate) fn note(&self) -> io::Result<()> {
        let Some(&(epoch, view)) = marked_rounds(&self.votes)?.first() else { return Ok(()) };
        let note = self.trust.join(format!("{NOTE}{epoch}-{view}{}", self.ending));
        match self.noted()?.into_iter().max() {
            Some((_, old)) => fs::rename(old, note),
            None => File::create(note).map(drop),
        }
    }

    /// Whether the disk has votes, and lacks later ones.
    pub(super) fn is_missing(&self) -> io::Result<bool> {
        let Some((noted, _)) = self.noted()?.into_iter().max() else { return Ok(false) };
        Ok(marked_rounds(&self.votes)?.last().is_some_and(|highest| *highest < noted))
    }

    /// Drops a note of votes that the disk is now known to lack.
    pub(super) fn forget_missing(&self) -> io::Result<()> {
        let highest = marked_rounds(&self.votes)?.pop();
        let mut missing = self.noted()?.into_iter().filter(|(round, _)| Some(*round) > highest);
        missing.try_for_each(|(_, note)| fs::remove_file(note))
    }

    fn noted(&self) -> io::Result<Vec<((u64, u64), PathBuf)>> {
        let parse = |note: PathBuf| {
            let round =
                note.file_name()?.to_str()?.strip_prefix(NOTE)?.strip_suffix(&self.ending)?;
            let (epoch, view) = round.split_once('-')?;
            Some(((epoch.parse().ok()?, view.parse().ok()?), note))
        };
        match stamps(&self.trust) {
            Err(error) if error.kind() == io::ErrorKind::PermissionDenied => Ok(Vec::new()),
            notes => Ok(notes?.into_iter().filter_map(parse).collect()),
        }
    }
}
