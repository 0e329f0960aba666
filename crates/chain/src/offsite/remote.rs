//! One archive, and what this process has found out about it.

use std::{
    collections::{BTreeMap, BTreeSet},
    fmt::Display,
    io,
    ops::Range,
};

use bytes::Bytes;
use kestrel_gates::copies::Set;
use kestrel_ledger::{ChainId, MeshKey};
use parking_lot::Mutex;
use tokio::time::Instant;

use super::{listing::Listing, pack::Object, place::Place, site::Site};
use crate::{archive::set_of, params::LISTING_LASTS};

pub(crate) struct Remote {
    pub(crate) place: Place,
    /// The name of an object that this process writes here and nowhere else. It exposes a second name for this
    /// place, a mirror of it, and a place that has been swapped for another.
    pub(crate) mark: String,
    pub(crate) known: Mutex<Known>,
    opened: Instant,
}

#[derive(Clone, Default)]
pub(crate) struct Known {
    /// When the mark was written. Nothing that was read before then need still be there.
    pub(crate) marked: Option<Instant>,
    /// When the mark was last sought, if it was found.
    pub(crate) seen: Option<Instant>,
    /// When it last answered all that it was asked about its objects.
    pub(crate) answered: Option<Instant>,
    pub(crate) site: Option<Site>,
    /// The marks of the archives that are on another site, and were looked for here in vain.
    pub(crate) apart_from: BTreeSet<String>,
    /// The names of those that are not, and when each was marked.
    pub(crate) twins: Vec<(String, Instant)>,
    /// The keepers on its server of which the log has warned.
    pub(crate) beside: Vec<MeshKey>,
    /// The numbers of the folders of objects that have been listed.
    pub(crate) groups: Set,
    /// Whether those are all.
    pub(crate) is_listed: bool,
    pub(crate) listing: Listing,
    pub(crate) troubles: BTreeMap<Trouble, String>,
}

/// What can fail by itself, the worst first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Trouble {
    /// It is read, but is no copy and is not written.
    OwnDisk,
    /// It does not answer at all.
    Reading,
    /// It does not take this process's mark, so it is read, but is no copy.
    Marking,
    /// It has refused an object.
    Writing,
    /// It gives whole objects, but not the parts that a client's request needs.
    Serving,
}

/// What an archive that answers has under one name.
pub(crate) enum Found {
    /// With the size of the whole object.
    Bytes(Bytes, usize),
    Absent,
    /// As from a bad sector, or a server that keeps checksums.
    Unreadable(io::Error),
}

impl Remote {
    pub(crate) fn new(place: Place, chain: &ChainId) -> Self {
        let mark = format!("{chain}/marks/{:032x}", rand::random::<u128>());
        Self { place, mark, known: Mutex::default(), opened: Instant::now() }
    }

    pub(crate) fn held(&self) -> Set {
        self.known.lock().listing.held()
    }

    /// The blocks that a node leaves to it, and does not fetch. One that is silent, or not mounted, gets a while to
    /// appear. After that it holds nothing for a node that still `has_room`.
    pub(crate) fn may_hold(&self, has_room: bool) -> Set {
        let known = self.known.lock();
        let is_mounted = !known.troubles.contains_key(&Trouble::OwnDisk);
        let answered = known.answered.filter(|_| is_mounted).unwrap_or(self.opened);
        if has_room && answered.elapsed() >= LISTING_LASTS {
            Set::new()
        } else if known.is_listed && is_mounted {
            known.listing.held()
        } else {
            set_of(1..=u64::MAX)
        }
    }

    /// The objects that may have the block at `height`, the whole one first.
    pub(crate) fn objects_with(&self, height: u64) -> Vec<Object> {
        let mut objects = self.known.lock().listing.around(height);
        objects.retain(|it| !it.is_whole() && it.heights().contains(&height));
        [Object::whole(height)].into_iter().chain(objects).collect()
    }

    pub(crate) fn is_marked(&self) -> bool {
        self.known.lock().marked.is_some()
    }

    /// Whether nothing can be read from it.
    pub(crate) fn is_failing(&self) -> bool {
        self.known.lock().troubles.contains_key(&Trouble::Reading)
    }

    /// Has this block read again, and written again if need be.
    pub(crate) fn doubt(&self, height: u64) {
        self.known.lock().listing.doubt(&set_of(height..=height));
    }

    /// Notes why it has this `trouble`, or that it no longer does.
    pub(crate) fn report(&self, trouble: Trouble, why: Option<impl Display>) {
        let troubles = &mut self.known.lock().troubles;
        match why.map(|it| it.to_string()) {
            Some(error) if troubles.insert(trouble, error.clone()).is_none() => {
                tracing::warn!(error, "cannot use the archive {}", self.place);
            }
            None if troubles.remove(&trouble).is_some() && troubles.is_empty() => {
                tracing::info!("the archive {} works again", self.place);
            }
            _ => {}
        }
    }

    /// A `part` of an object, or the whole. It fails only if the archive gives nothing else either.
    pub(crate) async fn read(&self, name: &str, part: Option<Range<usize>>) -> io::Result<Found> {
        let mut found = self.place.get(name, part.clone()).await;
        if let Err(error) = &found {
            self.place.has(&self.mark).await?;
            if error.kind() != io::ErrorKind::TimedOut {
                found = self.place.get(name, part).await;
            }
        }
        Ok(match found {
            Ok(Some((bytes, size))) => Found::Bytes(bytes, size),
            Ok(None) => Found::Absent,
            Err(error) => Found::Unreadable(error),
        })
    }
}
