//! Fills the holes of the state in use from the states that are kept [aside](super::aside).
//!
//! A kept state is read like a peer: the store takes a subtree only if the head names its hash. No kept
//! state is changed and the head stays, so an attempt in vain costs only time. A hole in which an account
//! has changed since the state was kept is first [worked out](super::mend) from the blocks. A state that
//! does not fit in memory is opened one range of keys at a time.

use std::convert::Infallible;
use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use kestrel_ledger::{Fees, Transfer};
use kestrel_store::{Config, Error, Limit, Store, Version, is_own_file};
use kestrel_trie::{NodeId, Position};
use kestrel_work::{Job, blocking};
use tokio::time::sleep;
use tracing::{info, warn};

use super::State;
use super::mend::over_kept;
use super::params::{
    BORROW_HOLES, BORROW_LEAVES, BORROW_LEVELS, CHECK_ASIDE, DISK_BYTES_A_BYTE_OF_INDEX,
    SEGMENTS_OF_AN_OPENING,
};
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
    let does_log_fit = SEGMENTS_OF_AN_OPENING * config.file_bytes <= room;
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

/// Takes what the `kept` state has of the holes of the `store`, in ranges of this `depth`. Returns how many
/// pieces that were.
async fn borrow<F: Future<Output = Option<Vec<Transfer>>>>(
    store: &Store,
    (kept, config, depth): (&Path, Config, usize),
    fees: Fees,
    block: impl Fn(u64) -> F,
    job: &Job,
) -> Result<usize, Error> {
    let (mut pieces, mut next) = (0, Some(Position::ROOT));
    while let Some(range) = next.map(|it| Position::of(&it.first_key(), depth)) {
        next = range.next();
        let (shared, path) = (store.clone(), kept.to_owned());
        let Some(source) = blocking(move || open(&shared, &path, config, range)).await? else {
            continue;
        };
        pieces += Pass::new(store, &source, range).run(job).await?;
        if let changed @ 1.. = over_kept(store, (&source, range), fees, &block).await? {
            pieces += changed + Pass::new(store, &source, range).run(job).await?;
        }
        // It takes time to free an index.
        blocking(move || drop(source)).await;
    }
    Ok(pieces)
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
                for kept in blocking(list.clone()).await {
                    self.borrow_from(kept, job).await;
                }
            }
        }
    }

    /// One attempt. An error of the store in use shows again at its next write.
    pub(super) async fn borrow_from(&self, kept: PathBuf, job: &Job) {
        let attempt = async {
            let (path, config) = (kept.clone(), self.store_config);
            let Some(depth) = depth_of_ranges(blocking(move || bytes_in(&path)).await?, config)
            else {
                warn!(?kept, "has too little memory to look for missing accounts in a kept state");
                return Ok(0);
            };
            let (fees, block) = (self.chain.genesis().fees(), |height| self.transfers_at(height));
            borrow(&self.store, (&kept, config, depth), fees, block, job).await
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
