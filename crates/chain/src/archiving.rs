//! Leaves old blocks to [archives](crate::offsite), which are trusted no more than a peer.
//!
//! `watch` finds out what each has, `tend` keeps it whole, one `object` at a time, and `prune` deletes this node's files
//! once two places have been read back. [`crate::demand`] reads from them. See journal/chain/archives-off-the-disk.md.

mod for_gates;
mod object;
mod prune;
mod reader;
mod tend;
mod watch;

use std::{
    path::PathBuf,
    sync::{Arc, atomic::Ordering::Relaxed},
};

use kestrel_gates::{
    Listed,
    copies::{Set, without},
};
pub use reader::ArchiveReader;

use crate::{
    archive::set_of,
    chain::Chain,
    offsite::{Remote, Setup, place::Place, site::Site},
    shared::Shared,
};

/// What a node claims to keep if it deletes only what two places hold.
const UNTIL_ARCHIVED: u64 = u64::MAX - 1;

/// Where a node's old blocks go.
pub struct Archives {
    /// The archives.
    pub places: Vec<Place>,
    /// Above so many bytes of blocks, the oldest that two places hold are deleted. It means nothing beside
    /// [`keep_blocks`](crate::Config::keep_blocks).
    pub bound: u64,
    /// So many of the newest blocks are on this node's disk in any case.
    pub newest: u64,
    /// A folder on that disk. No folder there, or on the system's disk, is an archive.
    pub own_disk: Option<PathBuf>,
}

/// The room that the blocks take, and the state of the archives.
#[derive(Clone, Debug, Default)]
pub struct HistoryReport {
    /// Of the files of blocks on this node's disk. It is measured only beside a bound.
    pub bytes: u64,
    /// What [`Archives::bound`] says, if it applies.
    pub bound: Option<u64>,
    /// Whether the last round found files beyond the bound that two places did not hold.
    pub is_stuck: bool,
    /// The mean size of the newest blocks.
    pub block_bytes: u64,
    /// In the order in which they were named.
    pub archives: Vec<ArchiveState>,
}

/// One archive, as last seen.
#[derive(Clone, Debug)]
pub struct ArchiveState {
    /// Its path or URL.
    pub name: String,
    /// Why it cannot be used now, or is no copy of its own.
    pub problem: Option<String>,
    /// How many final blocks there are from the oldest that it lacks, so that no hole passes for the usual lag. Blocks
    /// that are declared lost count only if another place has them. `None` until it has been listed.
    pub missing_blocks: Option<u64>,
}

impl Shared {
    /// For how many blocks this node keeps each one, as it tells its peers.
    pub(crate) fn keeps(&self) -> u64 {
        self.keep_blocks.or(self.offsite.bound().map(|_| UNTIL_ARCHIVED)).unwrap_or(u64::MAX)
    }

    /// The heights that need not be on this node's disk, once they are archived.
    fn old_heights(&self) -> Set {
        let newest = self.offsite.setup.get().map_or(u64::MAX, |it| it.newest);
        set_of(1..=self.height().saturating_sub(newest.max(self.states_kept.load(Relaxed))))
    }

    /// The old blocks that this node offers its peers from an archive.
    pub(crate) fn offered_from_archives(&self) -> Set {
        let working = self.offsite.remotes().iter().filter(|it| !it.is_failing());
        &Set::from_iter(working.flat_map(|it| it.held())) & &self.old_heights()
    }

    /// The old blocks that a bounded node need not fetch, since two independent places list them.
    pub(crate) fn archived(&self) -> Listed {
        if self.offsite.bound().is_none() {
            return Listed::default();
        }
        self.offsite.listed_twice().among(&self.old_heights())
    }

    /// The old blocks that it does not fetch unasked. One archive is enough, since the other places are filled from
    /// that directly. An outage makes it copy no more of the history than its bound allows.
    pub(crate) fn left_to_archives(&self) -> Set {
        let remotes = self.offsite.remotes();
        let has_two_places = remotes.len() + self.copies.keepers.lock().len() >= 2;
        let Some(bound) = self.offsite.bound().filter(|_| has_two_places) else {
            return Set::new();
        };
        let has_room = self.offsite.bytes.load(Relaxed) < bound;
        let in_one: Set = remotes.iter().flat_map(|it| it.may_hold(has_room)).collect();
        &(&in_one & &self.old_heights()) | self.archived().heights()
    }
}

impl Chain {
    /// From now on it keeps these archives whole, and reads from them. Call it once, before any backfill.
    pub fn use_archives(&self, archives: Archives) {
        let (shared, Archives { places, bound, newest, own_disk }) = (&self.shared, archives);
        if places.is_empty() {
            return;
        }
        let remote = |place| Arc::new(Remote::new(place, self.genesis().chain_id()));
        let setup = Setup {
            remotes: places.into_iter().map(remote).collect(),
            bound: shared.keep_blocks.xor(Some(bound)),
            newest,
            own: own_disk.as_deref().map(Site::of_node).unwrap_or_default(),
        };
        if shared.offsite.setup.set(setup).is_err() {
            return;
        }
        for remote in shared.offsite.remotes() {
            self.spawn(watch::run(shared.clone(), remote.clone()));
            self.spawn(tend::run(shared.clone(), remote.clone()));
        }
        self.spawn(prune::run(shared.clone()));
        self.spawn(for_gates::run(shared.clone()));
    }

    /// It never waits.
    pub fn history_report(&self) -> HistoryReport {
        let (offsite, tip) = (&self.shared.offsite, self.shared.height());
        let lost = self.shared.copies.declared_lost.lock().clone();
        let all = without(set_of(1..=tip), &without(lost, &offsite.held_by_any()));
        let state = |remote: &Arc<Remote>| {
            let (missing, known) = (without(all.clone(), &remote.held()), remote.known.lock());
            let twin = known.twins.first().map(|it| format!("it is not independent of {}", it.0));
            let behind = missing.first().map_or(0, |oldest| tip + 1 - oldest.start());
            ArchiveState {
                name: remote.place.to_string(),
                problem: known.troubles.values().next().cloned().or(twin),
                missing_blocks: known.is_listed.then_some(behind),
            }
        };
        HistoryReport {
            bytes: offsite.bytes.load(Relaxed),
            bound: offsite.bound(),
            is_stuck: offsite.is_stuck.load(Relaxed),
            block_bytes: self.shared.usual_record_size() as u64,
            archives: offsite.remotes().iter().map(state).collect(),
        }
    }
}
