//! What is known of the archives that an operator names: folders and buckets, off this node's disk, that many nodes write.
//!
//! It is never saved, and nothing is deleted on its word. [`crate::archiving`] keeps it up to date.

pub(crate) mod keeper;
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
use kestrel_net::Peer;
use parking_lot::Mutex;
use tokio::{sync::watch, time::Instant};

pub(crate) use self::remote::{Found, Known, Remote, Trouble};
use self::{keeper::Keeper, site::Site};
use crate::params::LISTING_LASTS;

#[derive(Default)]
pub(crate) struct Offsite {
    pub(crate) setup: OnceLock<Setup>,
    /// The last word of each named keeper that keeps every block for good, and when it came.
    pub(crate) keepers: Mutex<HashMap<Peer, (Instant, Keeper)>>,
    pub(crate) keepers_sites: keeper::Sites,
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
pub(crate) fn twice(archives: &[(&Remote, Set)], keepers: &[Keeper]) -> Set {
    let knows = |one: &Remote, other: &Remote| one.known.lock().apart_from.contains(&other.mark);
    let mut found = Set::new();
    for (one, held) in archives.iter().filter(|it| it.0.is_marked()) {
        let others = archives.iter().filter(|it| knows(one, it.0) && knows(it.0, one));
        let site = one.known.lock().site.clone();
        let keepers =
            keepers.iter().filter(|it| site.as_ref().is_some_and(|own| !own.overlaps(&it.site)));
        let others = others.map(|it| &it.1).chain(keepers.map(|it| &it.blocks));
        others.for_each(|other| found.extend(held & other));
    }
    for one in keepers {
        let others = keepers.iter().filter(|it| it.key != one.key && !it.site.overlaps(&one.site));
        others.for_each(|other| found.extend(&one.blocks & &other.blocks));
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
    pub(crate) fn keepers(&self) -> HashMap<Peer, Keeper> {
        let keepers = self.keepers.lock();
        let recent = keepers.iter().filter(|(_, it)| it.0.elapsed() < CLAIM_LASTS);
        recent.map(|(peer, it)| (peer.clone(), it.1.clone())).collect()
    }

    /// What any archive or keeper is known to hold.
    pub(crate) fn held_by_any(&self) -> Set {
        let kept = Set::from_iter(self.keepers().into_values().flat_map(|it| it.blocks));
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
    use kestrel_ledger::{ChainId, MeshKey};

    use super::{place::Place, *};
    use crate::archive::{Heights, set_of};

    /// Each port of this machine counts as a server.
    fn server(port: u16) -> Site {
        Site::of_server(&[([127, 0, 0, 1], port).into()])
    }

    fn keeper(key: u8, port: u16, heights: Heights) -> Keeper {
        Keeper { key: MeshKey([key; 32]), site: server(port), blocks: set_of(heights) }
    }

    #[test]
    fn keepers_count_by_their_keys() {
        assert!(twice(&[], &[keeper(1, 1, 1..=9), keeper(1, 2, 1..=9)]).is_empty());
        assert_eq!(twice(&[], &[keeper(1, 1, 1..=9), keeper(2, 2, 5..=20)]), set_of(5..=9));
    }

    #[test]
    fn a_keeper_is_a_second_place_only_if_it_is_known_to_be_on_another_server() {
        assert!(twice(&[], &[keeper(1, 1, 1..=9), keeper(2, 1, 1..=9)]).is_empty());
        let remote = Remote::new(Place::folder("unused".into()).unwrap(), &ChainId([0; 32]));
        let with = |port| twice(&[(&remote, set_of(1..=9))], &[keeper(1, port, 1..=9)]);
        remote.known.lock().marked = Some(Instant::now());
        assert!(with(2).is_empty());
        remote.known.lock().site = Some(server(1));
        assert_eq!((with(1), with(2)), (Set::new(), set_of(1..=9)));
    }
}
