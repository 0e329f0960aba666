//! Builds the answer to one request from the store, in short steps. Each step blocks.

use std::task::Poll;
use std::time::Instant;

use bytes::Bytes;
use kestrel_store::{Error, Limit, Search, Store, Version};
use kestrel_trie::{Fragment, Key, NodeId, Paths};

use crate::local::Local;
use crate::local::source::Lend;
use crate::params::serve::{
    CHUNK, DISK_IS_SLOW, HEADER_BYTES, LEVELS_BY_HASH, PATHS_A_SHORT_STEP, RECENT_BLOCKS, STEP,
    UNTIL_WRITTEN, USUAL_PATH_BYTES,
};
use crate::wire::{
    Asked, Body, Extent, MAX_REPLY_BYTES, NOT_HELD, Refusal, Request, Shape, encode_leaves, end_of,
};

/// The first byte of a fragment that is only a hash.
const A_STUB: u8 = 0x80;

/// An answer that is being built.
///
/// A subtree and recent paths take one step, whose work is bounded by the size of its reply. Old
/// paths take several, and so do those that are read from the disk for this request alone. To look for a node by hash can take long and yield nothing, so that takes as
/// many steps as it needs.
pub(crate) struct Draft {
    request: Request,
    /// The one that the request names, or else why this node does not have that.
    version: Result<Version, Refusal>,
    /// For each of the first nodes that were asked for by hash, what was found.
    found: Vec<Option<Fragment>>,
    /// For the next of them, or for a subtree under a version that this node does not have.
    search: Option<Search>,
    paths: Option<Proof>,
    /// How many keys the last step may have read from a disk that is too slow.
    pub slow_reads: usize,
}

/// The proof of a request's keys, in parts.
struct Proof {
    /// Sorted.
    keys: Vec<Key>,
    /// Each part is the proof of so many of them.
    keys_a_step: usize,
    parts: Vec<Paths>,
    /// Whether this node would not otherwise read them all.
    are_cold: bool,
}

impl Draft {
    pub fn new(request: Request, version: Result<Version, Refusal>) -> Self {
        let (found, search, paths, slow_reads) = Default::default();
        Self { request, version, found, search, paths, slow_reads }
    }

    /// Whether its caller is to pay for the waits of the last step. `is_long` says that the reply was.
    /// In a store that is being filled, a search also waits for writes.
    pub fn has_caused_its_waits(&self, local: &Local, is_long: bool) -> bool {
        match self.request {
            Request::Paths { .. } => self.paths.as_ref().is_some_and(|paths| paths.are_cold),
            Request::Subtree { .. } if is_long => false,
            _ => local.store.is_complete(),
        }
    }

    /// Does the next step, and returns the answer if that was the last.
    pub fn step(&mut self, now: Instant, local: &Local) -> Result<Option<Body>, Error> {
        let store = &local.store;
        Ok(Some(match (&self.request, self.version.clone()) {
            (Request::Status, _) => Body::Refused(Refusal::NotUnderstood),
            (Request::Paths { holes, is_held, .. }, Ok(version)) => {
                let (keys, extent) = (self.request.items(), self.request.extent());
                let lend = local.sources.lock().lend_disk(now, *is_held, keys);
                self.slow_reads = if lend == Lend::Dearly { keys } else { 0 };
                let paths = self.paths.get_or_insert_with(|| Proof::new(store, &version, holes));
                if paths.parts.is_empty() {
                    if let Some(proof) = local.prove(&version, &paths.keys, false) {
                        return Ok(Some(cut(&proof, holes, extent)));
                    }
                    if !local.is_loading_all(&version, &paths.keys) {
                        (paths.are_cold, paths.keys_a_step) = (true, PATHS_A_SHORT_STEP);
                    }
                }
                match paths.step(local, &version, lend != Lend::Not) {
                    Poll::Ready(Some(proof)) => cut(&proof, holes, extent),
                    Poll::Ready(None) => Body::Refused(Refusal::Busy { retry_after: DISK_IS_SLOW }),
                    Poll::Pending => return Ok(None),
                }
            }
            (Request::Paths { .. }, Err(refusal)) => Body::Refused(refusal),
            (Request::Subtree { id, shape, .. }, Ok(version)) => subtree(&version, *id, shape)?,
            (Request::Subtree { id, shape, .. }, Err(refusal)) => {
                match search(store, &mut self.search, *id, Instant::now() + STEP)? {
                    Poll::Ready(Some(version)) => subtree(&version, *id, shape)?,
                    Poll::Ready(None) => Body::Refused(refusal),
                    Poll::Pending => return Ok(None),
                }
            }
            (Request::Nodes { ids, .. }, _) => {
                let (until, limit) = (Instant::now() + STEP, Limit::Levels(LEVELS_BY_HASH));
                for id in &ids[self.found.len()..] {
                    let Poll::Ready(version) = search(store, &mut self.search, *id, until)? else {
                        return Ok(None);
                    };
                    self.found.push(version.map_or(Ok(None), |it| it.subtree(id.position, limit))?);
                    if Instant::now() >= until && self.found.len() < ids.len() {
                        return Ok(None);
                    }
                }
                fragments(self.found.drain(..))
            }
        }))
    }

    /// What has been found so far, if anything. The rest is left for the asker to ask again.
    pub fn cut_short(&mut self) -> Option<Body> {
        self.found.iter().flatten().next()?;
        self.found.resize_with(self.request.items(), || None);
        Some(fragments(self.found.drain(..)))
    }
}

/// Begins or goes on with the search for a version that holds `id`, and pauses at `until`.
fn search(
    store: &Store,
    paused: &mut Option<Search>,
    id: NodeId,
    until: Instant,
) -> Result<Poll<Option<Version>>, Error> {
    let mut search = paused.take().unwrap_or_else(|| store.search(id));
    while let Some(found) = search.next().transpose()? {
        if found.is_some() {
            return Ok(Poll::Ready(found));
        }
        if Instant::now() >= until {
            *paused = Some(search);
            return Ok(Poll::Pending);
        }
    }
    Ok(Poll::Ready(None))
}

impl Proof {
    fn new(store: &Store, version: &Version, holes: &[Asked]) -> Self {
        let mut keys: Vec<Key> = holes.iter().flat_map(|hole| &hole.keys).copied().collect();
        keys.sort_unstable();
        keys.dedup();
        let is_old = store.head().is_some_and(|it| version.height() + RECENT_BLOCKS < it.height());
        let keys_a_step = if is_old { PATHS_A_SHORT_STEP } else { keys.len() };
        Self { keys, keys_a_step, parts: Vec::new(), are_cold: false }
    }

    /// `None` if it would take a read, and not `may_read`.
    fn step(&mut self, local: &Local, version: &Version, may_read: bool) -> Poll<Option<Paths>> {
        let rest = &self.keys[self.parts.len() * self.keys_a_step..];
        let (keys, rest) = rest.split_at(rest.len().min(self.keys_a_step));
        let Some(part) = local.prove(version, keys, may_read) else { return Poll::Ready(None) };
        self.parts.push(part);
        match &self.parts[..] {
            _ if !rest.is_empty() => Poll::Pending,
            [only] => Poll::Ready(Some(only.clone())),
            parts => Poll::Ready(Some(Paths::gather(version.root(), &self.keys, parts).0)),
        }
    }
}

fn cut(paths: &Paths, holes: &[Asked], extent: Extent) -> Body {
    pieces(holes.iter(), |Asked { position, keys }, out| {
        _ = match extent {
            Extent::Whole => paths.encode_below(*position, keys, out),
            Extent::Tops => paths.encode_tops(*position, keys, end_of, out),
        };
    })
}

fn subtree(version: &Version, id: NodeId, shape: &Shape) -> Result<Body, Error> {
    if let Some(body) = without_hashing(version, id, shape)? {
        return Ok(body);
    }
    let limit = match shape {
        Shape::Levels(levels) => Limit::Levels(*levels),
        Shape::Compare(_) => Limit::Levels(1),
        _ => Limit::Leaves(CHUNK),
    };
    let found = version.subtree(id.position, limit)?;
    let Some(found) = found.filter(|found| found.id() == id && !found.root().is_stub()) else {
        return Ok(Body::Refused(Refusal::NotHeld));
    };
    // Whoever asks for changes can use the subtree itself, and is told so by an empty comparison.
    Ok(match shape {
        Shape::Compare(_) => Body::Differences(Bytes::new()),
        _ => Body::Fragments(found.encode().into()),
    })
}

/// The answer, if it can be had from the stored bytes and the hashes in memory.
///
/// A server that holds only some of a subtree still tells what has changed in it. If it has executed
/// the blocks that the asker skipped, it holds every leaf that they changed.
fn without_hashing(version: &Version, id: NodeId, shape: &Shape) -> Result<Option<Body>, Error> {
    let region = version.region(id.position);
    let held = region.as_ref().and_then(|region| region.held(id.hash));
    Ok(match (shape, region) {
        (Shape::Levels(_), _) => None,
        (Shape::Leaves, _) => version.export(id, CHUNK)?.map(|it| Body::Export(it.into())),
        (_, None) => Some(Body::Refused(Refusal::Busy { retry_after: UNTIL_WRITTEN })),
        _ if held.is_none() => None,
        (Shape::Compare(theirs), Some(region)) => {
            let hashes = region.hashes(theirs.parts())?;
            Some(Body::Differences(theirs.compare(&hashes, held == Some(1.0))))
        }
        (Shape::Changes(parts, digest), Some(region)) => {
            region.leaves(&parts.0, CHUNK)?.map(|all| {
                let changed: Vec<_> = all.iter().filter(|leaf| !digest.contains(leaf)).collect();
                // With most leaves changed there is little to save, and a false hit is likely.
                let is_few = 4 * changed.len() < 3 * all.len();
                Body::Leaves(if is_few {
                    encode_leaves(changed.into_iter())
                } else {
                    encode_leaves(all.iter())
                })
            })
        }
    })
}

fn fragments(found: impl ExactSizeIterator<Item = Option<Fragment>>) -> Body {
    pieces(found, |piece, out| piece.iter().for_each(|piece| piece.encode_into(out)))
}

/// What `encode` makes of each item. Pieces that do not fit the reply are left for the asker to ask again.
fn pieces<T>(items: impl ExactSizeIterator<Item = T>, encode: impl Fn(T, &mut Vec<u8>)) -> Body {
    let room = MAX_REPLY_BYTES - HEADER_BYTES - items.len();
    let mut out = Vec::with_capacity(USUAL_PATH_BYTES * items.len());
    for item in items {
        let start = out.len();
        encode(item, &mut out);
        if out.len() == start || out.len() > room || out[start] == A_STUB {
            out.truncate(start);
            out.push(NOT_HELD);
        }
    }
    Body::Fragments(out.into())
}
