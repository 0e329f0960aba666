//! What a start finds out about the age of the blocks and of the votes.
//!
//! A mark lasts, and a chain whose disks all have one never goes on. So only evidence leaves a mark, and only on a
//! folder that it speaks of: each may be a disk of its own, with an empty folder in its place until it is mounted.

use std::{
    io,
    path::PathBuf,
    sync::mpsc,
    thread,
    time::{Duration, Instant},
};

use kestrel_consensus::LaterVotes;

use super::{
    super::{
        DATA_DIR, Home,
        folders::{TRIES, TRY_AGAIN},
    },
    RESTORED_FILE, is_copy, notes, number, stamps,
};

/// For all other folders in the home together. Any of them may be a mount that hangs.
const SEARCH_TIME: Duration = Duration::from_secs(2);

/// What is known of one folder, from best to worst.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Age {
    Current,
    /// Some evidence cannot be read.
    Unknown,
    Old,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Ages {
    pub blocks: Age,
    pub votes: Age,
}

impl Ages {
    pub const OLD: Self = Self { blocks: Age::Old, votes: Age::Old };

    pub fn worst(self) -> Age {
        self.blocks.max(self.votes)
    }
}

impl Home {
    /// It fails if either folder cannot be listed. No start succeeds then, so the evidence can wait for the next.
    pub(super) fn ages(&self) -> io::Result<Ages> {
        let (chain, votes, count) = (self.chain_dir(), self.consensus_dir(), self.vote_count());
        let stamp_of = |folder| patiently(|| stamps(folder)).map(|it| number(&it));
        let (blocks_stamp, votes_stamp) = (stamp_of(&chain)?, stamp_of(&votes)?);
        if patiently(|| self.ensure_owner_shows()).is_err() {
            return Ok(Ages::OLD);
        }
        // The state of genesis alone would make a founder of it.
        let has_data = patiently(|| Ok(chain.try_exists()? || self.state_dir().try_exists()?))?;
        let noted = || notes(&self.path, self.genesis.chain_id()).map(|it| number(&it));

        let declared = old_if(|| self.data.join(RESTORED_FILE).try_exists());
        let own = Ages {
            blocks: old_if(|| Ok(has_data && blocks_stamp < noted()?))
                .max(old_if(|| is_copy(&chain))),
            votes: old_if(|| count.is_short())
                .max(old_if(|| Ok(has_data && count.is_behind_memory()?)))
                .max(old_if(|| Ok(has_data && noted()? == 0 && self.has_later_votes_beside()?)))
                .max(old_if(|| is_copy(&votes))),
        };
        if blocks_stamp == votes_stamp {
            let both = own.worst().max(declared);
            return Ok(Ages { blocks: both, votes: both });
        }
        // They were not in use together at the last start of either.
        let missed_a_run = old_if(|| Ok(votes_stamp < noted()?.max(1))).min(own.blocks);
        // The blocks may be an old image too, and only their own votes could show that.
        let beside_old_votes = own.votes.min(Age::Unknown);
        Ok(Ages {
            blocks: own.blocks.max(beside_old_votes).max(declared),
            votes: own.votes.max(missed_a_run).max(declared),
        })
    }

    /// Whether other data in the home has a later vote of this key on this chain. That is the only evidence against
    /// data that was moved back, if `trust/` has no note. What fails or hangs is not the node's.
    fn has_later_votes_beside(&self) -> io::Result<bool> {
        let later = LaterVotes::than(&self.consensus_dir(), &self.key, self.genesis.chain_id())?;
        let (found, findings) = mpsc::channel();
        for folder in self.other_folders() {
            let (later, found) = (later.clone(), found.clone());
            thread::Builder::new()
                .spawn(move || found.send(later.are_in(&folder.join("consensus"))))?;
        }
        drop(found);
        let end = Instant::now() + SEARCH_TIME;
        let next = || findings.recv_timeout(end.saturating_duration_since(Instant::now())).ok();
        Ok(std::iter::from_fn(next).any(|is_later| is_later))
    }

    /// It looks at none of them.
    fn other_folders(&self) -> impl Iterator<Item = PathBuf> {
        let entries = self.path.read_dir().into_iter().flatten().flatten();
        entries
            .filter(|it| it.file_name() != DATA_DIR && !it.file_type().is_ok_and(|it| it.is_file()))
            .map(|it| it.path())
    }
}

fn old_if(check: impl Fn() -> io::Result<bool>) -> Age {
    match patiently(check) {
        Ok(true) => Age::Old,
        Ok(false) => Age::Current,
        Err(error) => {
            tracing::warn!(%error, "cannot tell whether this data is a copy; check the disk");
            Age::Unknown
        }
    }
}

fn patiently<T>(read: impl Fn() -> io::Result<T>) -> io::Result<T> {
    let once = |_| read().inspect_err(|_| thread::sleep(TRY_AGAIN)).ok();
    (1..TRIES).find_map(once).map_or_else(&read, Ok)
}
