//! Fills the holes of the state in use from the states that are kept [aside](super::aside).
//!
//! A kept state is read like a peer: the store takes a subtree only if the head names its hash. No kept
//! state is changed and the head stays, so an attempt in vain costs only time. A hole in which an account
//! has changed since the state was kept is first [worked out](super::mend) from the blocks. A state that
//! does not fit in memory is opened one range of keys at a time.

use std::convert::Infallible;
use std::fs;
use std::future::ready;
use std::path::{Path, PathBuf};
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use kestrel_ledger::{Fees, Transfer};
use kestrel_store::{Config, Error, Limit, Store, Version, is_own_file};
use kestrel_trie::{Fragment, Fringe, Hash, NodeId, Position};
use kestrel_work::{Job, blocking};
use tokio::time::sleep;
use tracing::{info, warn};

use super::State;
use super::mend::{Notes, Source, mend_kept, over_kept};
use super::params::{
    BORROW_HOLES, BORROW_LEAVES, BORROW_LEVELS, BORROW_ROUNDS, BYTES_A_MEND_ENTRY, CHECK_ASIDE,
    DISK_BYTES_A_BYTE_OF_INDEX, MEND_BLOCKS, MEND_ENTRIES,
};
use super::rewound::DORMANT;
use super::standstill::Standstill;

/// Whether the index of a state of so many bytes fits in memory beside the store that has this `config`.
/// It may take half of what that store leaves, since the rest of the node needs some too.
fn fits(bytes: u64, config: Config) -> bool {
    (bytes / DISK_BYTES_A_BYTE_OF_INDEX).min(config.memory_bytes) <= config.page_cache_bytes / 2
}

/// The depth of the ranges in which such a state is opened. `None` if not even the smallest fit. A range may take
/// half of what the whole could, and the log that is being read the other half.
fn depth_of_ranges(bytes: u64, config: Config) -> Option<usize> {
    let (index, room) = (bytes / DISK_BYTES_A_BYTE_OF_INDEX, config.page_cache_bytes / 4);
    let does_log_fit = config.file_bytes <= room;
    let in_ranges = (1..=BORROW_LEVELS).find(|depth| does_log_fit && index >> depth <= room);
    fits(bytes, config).then_some(0).or(in_ranges)
}

fn bytes_in(kept: &Path) -> Result<u64, Error> {
    let is_own = |it: &fs::DirEntry| is_own_file(&it.file_name().to_string_lossy());
    let files = fs::read_dir(kept)?.flatten().filter(is_own);
    Ok(files.filter_map(|it| it.metadata().ok()).map(|it| it.len()).sum())
}

/// One `range` of the `kept` state, unless the `store` has no hole there.
fn open(
    store: &Store,
    kept: &Path,
    config: Config,
    range: Position,
) -> Result<Option<Version>, Error> {
    let first = store.missing(range, Position::MAX_DEPTH, 1)?.and_then(|mut it| it.subtrees.pop());
    if !first.is_some_and(|it| range.contains(&it.position) || it.position.contains(&range)) {
        return Ok(None);
    }
    // The other way needs no head, which is lost with the last segment of the log.
    if range == Position::ROOT
        && let Some(head) = Store::view_of(kept, config)?.head()
    {
        return Ok(Some(head));
    }
    let (version, top) = Store::view_of_range(kept, config, range)?;
    // That divides the holes which are larger than a range.
    top.map_or(Ok(()), |top| store.import(&[top]))?;
    Ok(Some(version))
}

/// The height of the state from which the `kept` one has jumped, if it has an anchor.
fn anchor_of(kept: &Path) -> Option<u64> {
    let height = |file: PathBuf| {
        file.extension().filter(|it| *it == "anchor" || *it == DORMANT)?;
        u64::from_str_radix(file.file_name()?.to_str()?.split('-').nth(1)?, 16).ok()
    };
    fs::read_dir(kept).ok()?.flatten().filter_map(|it| height(it.path())).min()
}

/// Takes what the `kept` state has of the holes of the `store`, in ranges of this `depth`. For the accounts below
/// its own holes it tries at least so many `ages`, and searches longer the longer the repair has `stalled`. Returns how
/// many pieces it took.
async fn borrow<F: Future<Output = Option<Vec<Transfer>>>>(
    store: &Store,
    (kept, config, depth): (&Path, Config, usize),
    (fees, ages, stalled): (Fees, u64, Duration),
    block: impl Fn(u64) -> F,
    job: &Job,
) -> Result<usize, Error> {
    // They take the room that the log had while it was read.
    let entries = MEND_ENTRIES.min((config.page_cache_bytes / 4 / BYTES_A_MEND_ENTRY) as usize);
    let path = kept.to_owned();
    let (anchor, bytes) = blocking(move || (anchor_of(&path), bytes_in(&path))).await;
    let source =
        |kept, range| Source { kept, range, fees, entries, ages, anchor, is_anchor_undone: false };
    let from_disk = |range| {
        let (store, path) = (store.clone(), kept.to_owned());
        let opened = blocking(move || open(&store, &path, config, range));
        async move { Ok(opened.await?.map(|kept| source(kept, range))) }
    };
    let (mut pieces, has_stale_left) = in_rounds(store, depth, from_disk, &block, job).await?;

    // The search for the age of stale accounts goes only downwards from the head.
    if has_stale_left && anchor > store.head().map(|head| head.height()) {
        let undone = |source| Source { ages: 0, is_anchor_undone: true, ..source };
        let open = |range| {
            let opened = from_disk(range);
            async move { Ok(opened.await?.map(undone)) }
        };
        pieces += in_rounds(store, depth, open, &block, job).await?.0;
    }

    // What is worked out in a view stays in memory, and a merge may copy all of the rest there.
    if !store.is_complete() && bytes? <= config.page_cache_bytes / 4 {
        let path = kept.to_owned();
        let (view, has_rot) = blocking(move || with_rot_as_holes(&path, config)).await?;
        let whole = || view.head().map(|head| source(head, Position::ROOT));
        if let Some(before) = whole().filter(|_| has_stale_left || has_rot)
            && mend_kept(&view, &before, stalled, &block).await? > 0
        {
            pieces += in_rounds(store, 0, |_| ready(Ok(whole())), &block, job).await?.0;
        }
        blocking(move || drop(view)).await;
    }
    Ok(pieces)
}

/// A view of the `kept` state, and whether its log had lost changes. The cells that lack those are then holes.
fn with_rot_as_holes(kept: &Path, config: Config) -> Result<(Store, bool), Error> {
    let view = Store::view_of(kept, config)?;
    let has_rot = view.is_suspect();
    while view.is_suspect() && view.maintain()? {}
    Ok((view, has_rot))
}

/// Goes through the ranges of this `depth` for as long as that may help. Returns how many pieces it took, and whether a
/// hole is left of which the kept state has stale accounts.
async fn in_rounds<S, F>(
    store: &Store,
    depth: usize,
    open: impl Fn(Position) -> S,
    block: impl Fn(u64) -> F,
    job: &Job,
) -> Result<(usize, bool), Error>
where
    S: Future<Output = Result<Option<Source>, Error>>,
    F: Future<Output = Option<Vec<Transfer>>>,
{
    let (mut pieces, mut notes) = (0, Notes::default());
    for _ in 0..BORROW_ROUNDS {
        let (mut next, known) = (Some(Position::ROOT), notes.new_accounts());
        while let Some(range) = next.map(|it| Position::of(&it.first_key(), depth)) {
            next = range.next();
            let Some(source) = open(range).await? else { continue };
            pieces += Pass::new(store, &source.kept, range).run(job).await?;
            if let changed @ 1.. = over_kept(store, &source, &mut notes, &block).await? {
                pieces += changed + Pass::new(store, &source.kept, range).run(job).await?;
            }
            // It takes time to free an index.
            blocking(move || drop(source)).await;
        }
        let shared = store.clone();
        let joined;
        (joined, notes) = blocking(move || notes.join(&shared).map(|it| (it, notes))).await?;
        pieces += joined;
        // Only now does each range know the new accounts of the others. That can show who has made them to be new too.
        let knows_more = depth > 0 && notes.new_accounts() > known;
        if joined == 0 && !knows_more {
            break;
        }
    }
    Ok((pieces, notes.has_stale_left))
}

/// The subtree that the `source` has at this `position` below a hole of its own, or the top of it.
fn stale_subtree(source: &Version, position: Position) -> Result<Option<Fragment>, Error> {
    let Some(region) = source.region(position) else { return Ok(None) };
    if let Some(leaves) = region.leaves(&[position], usize::MAX)? {
        return Ok(Fragment::from_leaves(position, &leaves).ok());
    }
    let stub = |(position, hash): (_, Option<Hash>)| Some(NodeId { position, hash: hash? });
    let stubs = region.parts(1).into_iter().filter_map(stub);
    let stubs = Vec::from_iter(stubs.filter(|it| it.hash != Hash::EMPTY));
    Ok(Fragment::from_fringe(position, Fringe { leaves: &[], stubs: &stubs }))
}

/// One pass over the holes of a store that lie in a range.
struct Pass {
    store: Store,
    source: Version,
    range: Position,
    holes: Vec<NodeId>,
    /// Where the holes begin that have yet to be listed.
    next: Option<Position>,
    pieces: usize,
}

impl Pass {
    fn new(store: &Store, source: &Version, range: Position) -> Self {
        let (store, source) = (store.clone(), source.clone());
        Self { store, source, range, holes: Vec::new(), next: Some(range), pieces: 0 }
    }

    async fn run(mut self, job: &Job) -> Result<usize, Error> {
        loop {
            let is_left;
            (is_left, self) = job.run(move || self.step().map(|it| (it, self))).await?;
            if !is_left {
                return Ok(self.pieces);
            }
        }
    }

    /// Does a little of it, and returns whether more is left.
    fn step(&mut self) -> Result<bool, Error> {
        let (source, range) = (&self.source, self.range);
        if self.holes.is_empty() {
            let Some(from) = self.next.filter(|it| range.covers(&it.first_key())) else {
                return Ok(false);
            };
            let missing = self.store.missing(from, Position::MAX_DEPTH, BORROW_HOLES)?;
            self.holes = missing.map(|it| it.subtrees).unwrap_or_default();
            let last = self.holes.last().filter(|_| self.holes.len() >= BORROW_HOLES);
            self.next = last.and_then(|last| last.position.next());
            self.holes.retain(|hole| range.contains(&hole.position));
        }
        let (mut pieces, mut leaves) = (Vec::new(), 0);
        for _ in 0..BORROW_HOLES {
            let Some(hole) = self.holes.pop_if(|_| leaves < BORROW_LEAVES) else { break };
            let piece = source.subtree(hole.position, Limit::Leaves(BORROW_LEAVES))?;
            let piece = match piece.filter(|it| !it.root().is_stub()) {
                None => stale_subtree(source, hole.position)?,
                held => held,
            };
            let Some(piece) = piece.filter(|it| !it.root().is_stub()) else { continue };
            leaves += piece.root().leaves().len();
            if piece.hash() == hole.hash {
                // The limit has left some of them, and the others are holes of the kept state.
                self.holes.extend(piece.stubs());
                pieces.push(piece);
            }
        }
        self.pieces += pieces.len();
        if !pieces.is_empty() {
            self.store.import(&pieces)?;
        }
        Ok(true)
    }
}

impl State {
    /// Tries the states that `list` names whenever the repair stands still, and ever more rarely for as
    /// long as it does.
    pub(super) async fn borrow_when_stuck(
        &self,
        list: impl Fn() -> Vec<PathBuf> + Clone + Send + 'static,
        job: &Job,
    ) -> Infallible {
        let (mut repair, mut tried_at) = (Standstill::default(), Duration::ZERO);
        loop {
            sleep(CHECK_ASIDE).await;
            if self.store.is_complete() || self.store.is_opening() {
                repair = Standstill::default();
            } else {
                repair.look(1.0 - self.store.progress());
            }
            if repair.lasted() < tried_at {
                tried_at = Duration::ZERO;
            }
            if repair.lasted() >= self.waits.borrow().max(2 * tried_at) {
                tried_at = repair.lasted();
                let _borrowing = self.borrowing.read().await;
                for kept in blocking(list.clone()).await {
                    self.borrow_from(kept, tried_at, job).await;
                }
            }
        }
    }

    /// One attempt, once the repair has `stalled` for so long. An error of the store in use shows again at its next write.
    pub(super) async fn borrow_from(&self, kept: PathBuf, stalled: Duration, job: &Job) {
        let attempt = async {
            let (path, config) = (kept.clone(), self.store_config);
            let Some(depth) = depth_of_ranges(blocking(move || bytes_in(&path)).await?, config)
            else {
                warn!(?kept, "has too little memory to look for missing accounts in a kept state");
                return Ok(0);
            };
            let (fees, block) = (self.chain.genesis().fees(), |height| self.transfers_at(height));
            // It looks further back each time, so that no account is too old in the end.
            let ages = MEND_BLOCKS * (1 + self.borrow_attempts.fetch_add(1, Relaxed));
            borrow(&self.store, (&kept, config, depth), (fees, ages, stalled), block, job).await
        };
        if self.store.is_complete() || self.store.is_opening() {
            return;
        }
        match attempt.await {
            Ok(0) => {}
            Ok(pieces) => info!(?kept, pieces, "took missing accounts from a kept state"),
            Err(error) => warn!(?kept, %error, "cannot take missing accounts from a kept state"),
        }
    }
}

#[cfg(test)]
mod tests;
