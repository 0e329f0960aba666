//! What is known of the archives that an operator names: folders and buckets, off this node's disk, that many nodes write.
//!
//! It is never saved, and nothing is deleted on its word. [`crate::archiving`] keeps it up to date.

pub(crate) mod pack;
pub(crate) mod place;

use std::{
    collections::{BTreeSet, HashMap},
    sync::{
        Arc, OnceLock,
        atomic::{AtomicBool, AtomicU64},
    },
};

use kestrel_gates::{
    CLAIM_LASTS, Listed, ReadBack,
    copies::{Set, without},
};
use kestrel_ledger::MeshKey;
use kestrel_net::Peer;
use parking_lot::Mutex;
use tokio::{sync::watch, time::Instant};

use self::place::{Place, Site};
use crate::{
    archive::{Heights, set_of},
    params::LISTING_LASTS,
};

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
    pub(crate) own_device: Option<u64>,
}

/// One archive.
pub(crate) struct Remote {
    pub(crate) place: Place,
    /// The name of an object that this process writes here and nowhere else. It exposes a second name for this
    /// place, a mirror of it, and a place that has been swapped for another.
    pub(crate) mark: String,
    pub(crate) known: Mutex<Known>,
}

#[derive(Clone, Default)]
pub(crate) struct Known {
    /// When the mark was written. Nothing that was read before then need still be there.
    pub(crate) marked: Option<Instant>,
    /// When the mark was last sought, if it was found.
    pub(crate) seen: Option<Instant>,
    pub(crate) site: Option<Site>,
    /// The marks of the archives that are on another site, and were looked for here in vain.
    pub(crate) apart_from: BTreeSet<String>,
    /// The name of an archive that is not.
    pub(crate) twin: Option<String>,
    pub(crate) is_listed: bool,
    /// The heights of the objects that exist.
    pub(crate) listed: Set,
    /// Those of them that a read has not given.
    pub(crate) bad: Set,
    pub(crate) failure: Option<String>,
}

impl Remote {
    pub(crate) fn held(&self) -> Set {
        let known = self.known.lock();
        without(known.listed.clone(), &known.bad)
    }

    pub(crate) fn may_hold(&self) -> Set {
        let is_listed = self.known.lock().is_listed;
        if is_listed { self.held() } else { set_of(1..=u64::MAX) }
    }

    pub(crate) fn is_failing(&self) -> bool {
        self.known.lock().failure.is_some()
    }

    /// Has these heights read again, and written again if need be.
    pub(crate) fn doubt(&self, heights: Heights) {
        self.known.lock().bad.insert(heights);
    }
}

/// The heights that two independent places hold, if the `archives` and the `keepers` hold these.
pub(crate) fn twice(archives: &[(&Remote, Set)], keepers: &[(MeshKey, Set)]) -> Set {
    let knows = |one: &Remote, other: &Remote| one.known.lock().apart_from.contains(&other.mark);
    let mut found = Set::new();
    for (one, held) in archives.iter().filter(|it| it.0.known.lock().marked.is_some()) {
        let others = archives.iter().filter(|it| knows(one, it.0) && knows(it.0, one));
        let others = others.map(|it| &it.1).chain(keepers.iter().map(|it| &it.1));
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

    /// The heights that two independent places list. One that has stopped answering may be gone for good.
    pub(crate) fn listed_twice(&self) -> Listed {
        let answers =
            |it: &&Arc<Remote>| it.known.lock().seen.is_some_and(|at| at.elapsed() < LISTING_LASTS);
        let archives = self.remotes().iter().filter(answers).map(|it| (&**it, it.held()));
        Listed::new(twice(&Vec::from_iter(archives), &Vec::from_iter(self.keepers().into_values())))
    }

    /// The archives that may list this block. Those that have not given it come last, since the fault may have passed.
    pub(crate) fn sources_of(&self, height: u64) -> Vec<Arc<Remote>> {
        let lists = |it: &Known| !it.is_listed || it.listed.contains(&height);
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

    #[test]
    fn keepers_count_by_their_keys() {
        let keeper = |key, heights| (MeshKey([key; 32]), set_of(heights));
        assert!(twice(&[], &[keeper(1, 1..=9), keeper(1, 1..=9)]).is_empty());
        assert_eq!(twice(&[], &[keeper(1, 1..=9), keeper(2, 5..=20)]), set_of(5..=9));
    }
}
