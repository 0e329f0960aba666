//! What is known of the archives that an operator names: folders and buckets, off this node's disk, that many nodes write.
//!
//! It is never saved, and nothing is deleted on its word. [`crate::archiving`] keeps it up to date.

mod listing;
pub(crate) mod pack;
pub(crate) mod place;
mod remote;
pub(crate) mod site;

use std::{
    collections::HashMap,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicBool, AtomicU64},
    },
};

use kestrel_gates::{CLAIM_LASTS, Listed, ReadBack, copies::Set};
use kestrel_ledger::MeshKey;
use kestrel_net::Peer;
use parking_lot::Mutex;
use tokio::{sync::watch, time::Instant};

pub(crate) use self::remote::{Found, Known, Remote, Trouble};
use self::site::Site;
use crate::params::LISTING_LASTS;

#[derive(Default)]
pub(crate) struct Offsite {
    pub(crate) setup: OnceLock<Setup>,
    /// The last word of each named keeper that keeps every block for good, and when it came.
    pub(crate) keepers: Mutex<HashMap<Peer, (Instant, MeshKey, Set)>>,
    /// What two places have given back for a wipe.
    pub(crate) read_back: Mutex<Option<ReadBack>>,
    /// Signalled when a file has been deleted (true), or a round of that has ended.
    pub(crate) pruned: watch::Sender<bool>,
    pub(crate) bytes: AtomicU64,
    pub(crate) is_stuck: AtomicBool,
}

pub(crate) struct Setup {
    pub(crate) remotes: Vec<Arc<Remote>>,
    pub(crate) bound: Option<u64>,
    pub(crate) newest: u64,
    /// A folder that shares any of it is no archive.
    pub(crate) own: Site,
}

/// The heights that two independent places hold, if the `archives` and the `keepers` hold these.
pub(crate) fn twice(archives: &[(&Remote, Set)], keepers: &[(MeshKey, Set)]) -> Set {
    let knows = |one: &Remote, other: &Remote| one.known.lock().apart_from.contains(&other.mark);
    let mut found = Set::new();
    for (one, held) in archives.iter().filter(|it| it.0.is_marked()) {
        let others = archives.iter().filter(|it| knows(one, it.0) && knows(it.0, one));
        let keepers = keepers.iter().filter(|it| !one.known.lock().beside.contains(&it.0));
        let others = others.map(|it| &it.1).chain(keepers.map(|it| &it.1));
        others.for_each(|other| found.extend(held & other));
    }
    for (one, held) in keepers {
        keepers.iter().filter(|it| it.0 != *one).for_each(|other| found.extend(held & &other.1));
    }
    found
}

impl Offsite {
    pub(crate) fn remotes(&self) -> &[Arc<Remote>] {
        self.setup.get().map_or(&[], |it| &it.remotes)
    }

    pub(crate) fn bound(&self) -> Option<u64> {
        self.setup.get()?.bound
    }

    /// The keepers whose word still counts.
    pub(crate) fn keepers(&self) -> HashMap<Peer, (MeshKey, Set)> {
        let keepers = self.keepers.lock();
        let recent = keepers.iter().filter(|(_, it)| it.0.elapsed() < CLAIM_LASTS);
        recent.map(|(peer, it)| (peer.clone(), (it.1, it.2.clone()))).collect()
    }

    /// What any archive or keeper is known to hold.
    pub(crate) fn held_by_any(&self) -> Set {
        let kept = Set::from_iter(self.keepers().into_values().flat_map(|it| it.1));
        &kept | &self.remotes().iter().flat_map(|it| it.held()).collect()
    }

    /// What an archive lists, and has not given.
    pub(crate) fn doubted_by_any(&self) -> Set {
        self.remotes().iter().flat_map(|it| it.known.lock().listing.doubted().clone()).collect()
    }

    /// The heights that two independent places list. One that has stopped answering may be gone for good.
    pub(crate) fn listed_twice(&self) -> Listed {
        let answers =
            |it: &&Arc<Remote>| it.known.lock().seen.is_some_and(|at| at.elapsed() < LISTING_LASTS);
        let archives = self.remotes().iter().filter(answers).filter(|it| !it.is_failing());
        let archives = archives.map(|it| (&**it, it.held()));
        Listed::new(twice(&Vec::from_iter(archives), &Vec::from_iter(self.keepers().into_values())))
    }

    /// The archives that may list this block. Those that have not given it come last, since the fault may have passed.
    pub(crate) fn sources_of(&self, height: u64) -> Vec<Arc<Remote>> {
        let lists = |it: &Known| !it.is_listed || it.listing.lists(height);
        let holders = self.remotes().iter().filter(|it| lists(&it.known.lock()));
        let mut holders = Vec::from_iter(holders.cloned());
        holders.sort_by_cached_key(|it| !it.held().contains(&height));
        holders
    }

    /// Waits until a bounded node has deleted a file, or has tried in vain for as long as archives take to be known.
    pub(crate) async fn makes_room(&self) {
        let mut pruned = self.pruned.subscribe();
        for _ in 0..self.bound().map_or(0, |_| 8) {
            if pruned.changed().await.is_err() || *pruned.borrow() {
                return;
            }
        }
    }

    /// What two places have given back for a wipe that has been awaited `since` then, and still list.
    pub(crate) fn read_back_since(&self, since: Instant) -> Option<ReadBack> {
        let read = self.read_back.lock().clone()?.since(since)?;
        Some(read.still(&self.listed_twice()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::archive::set_of;

    #[test]
    fn keepers_count_by_their_keys() {
        let keeper = |key, heights| (MeshKey([key; 32]), set_of(heights));
        assert!(twice(&[], &[keeper(1, 1..=9), keeper(1, 1..=9)]).is_empty());
        assert_eq!(twice(&[], &[keeper(1, 1..=9), keeper(2, 5..=20)]), set_of(5..=9));
    }
}
