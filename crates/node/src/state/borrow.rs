//! Fills the holes of the state in use from the states that are kept [aside](super::aside).
//!
//! A kept state is read like a peer: the store takes a subtree only if the head names its hash. No kept
//! state is changed and the head stays, so an attempt in vain costs only time. It cannot fill a hole in
//! which an account has changed since the state was kept.

use std::convert::Infallible;
use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use kestrel_store::{Config, Error, Limit, Store, is_own_file};
use kestrel_trie::{NodeId, Position};
use kestrel_work::{Job, blocking};
use tokio::time::sleep;
use tracing::{info, warn};

use super::State;
use super::params::{BORROW_HOLES, BORROW_LEAVES, CHECK_ASIDE, DISK_BYTES_A_BYTE_OF_INDEX};
use super::standstill::Standstill;

/// Whether the index of a state of so many bytes fits in memory beside the store that has this `config`.
/// It may take half of what that store leaves, since the rest of the node needs some too.
fn fits(bytes: u64, config: Config) -> bool {
    (bytes / DISK_BYTES_A_BYTE_OF_INDEX).min(config.memory_bytes) <= config.page_cache_bytes / 2
}

/// `None` if it does not fit.
fn open(kept: &Path, config: Config) -> Result<Option<Store>, Error> {
    let is_own = |it: &fs::DirEntry| is_own_file(&it.file_name().to_string_lossy());
    let files = fs::read_dir(kept)?.flatten().filter(is_own);
    let bytes = files.filter_map(|it| it.metadata().ok()).map(|it| it.len()).sum();
    fits(bytes, config).then(|| Store::view_of(kept, config)).transpose()
}

/// One pass over the holes of a store.
struct Pass {
    store: Store,
    kept: Store,
    holes: Vec<NodeId>,
    /// Where the holes begin that have yet to be listed.
    next: Option<Position>,
    pieces: usize,
}

impl Pass {
    fn new(store: Store, kept: Store) -> Self {
        Self { store, kept, holes: Vec::new(), next: Some(Position::ROOT), pieces: 0 }
    }

    /// Does a little of it, and returns whether more is left.
    fn step(&mut self) -> Result<bool, Error> {
        let Some(source) = self.kept.head() else { return Ok(false) };
        if self.holes.is_empty() {
            let Some(from) = self.next else { return Ok(false) };
            let missing = self.store.missing(from, Position::MAX_DEPTH, BORROW_HOLES)?;
            self.holes = missing.map(|it| it.subtrees).unwrap_or_default();
            let last = self.holes.last().filter(|_| self.holes.len() >= BORROW_HOLES);
            self.next = last.and_then(|last| last.position.next());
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
            let Some(opened) = blocking(move || open(&path, config)).await? else {
                warn!(?kept, "has too little memory to look for missing accounts in a kept state");
                return Ok(0);
            };
            let mut pass = Pass::new(self.store.clone(), opened);
            loop {
                // It ends there, since it takes time to free an index.
                let step = move || match pass.step()? {
                    true => Ok::<_, Error>(Ok(pass)),
                    false => Ok(Err(pass.pieces)),
                };
                match job.run(step).await? {
                    Ok(unfinished) => pass = unfinished,
                    Err(pieces) => return Ok::<_, Error>(pieces),
                }
            }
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
mod tests {
    use kestrel_store::MemoryDisk;
    use kestrel_trie::{Fragment, Hash, Key, Leaf, Lookup, Value};

    use super::*;

    /// The last has this `value`.
    fn leaves(value: u8) -> Vec<Leaf> {
        let leaf = |number: u16| {
            let mut key = Key([0; 32]);
            key.0[..2].copy_from_slice(&number.to_be_bytes());
            Leaf { key, value: Value::new(&[if number == u16::MAX { value } else { 0 }]).unwrap() }
        };
        (0..=u16::MAX).map(leaf).collect()
    }

    fn bare(root: Hash, folder: &Path) -> Store {
        let store = Store::open(folder, Config::default()).unwrap();
        store.jump(9, root).unwrap();
        store
    }

    fn borrow(store: &Store, kept: &Path) {
        let files = || {
            let files = fs::read_dir(kept).unwrap().map(|it| it.unwrap().path());
            std::collections::BTreeSet::from_iter(files.map(|it| (fs::read(&it).unwrap(), it)))
        };
        let before = files();
        let mut pass = Pass::new(store.clone(), open(kept, Config::default()).unwrap().unwrap());
        while pass.step().unwrap() {}
        drop(pass);
        assert!(files() == before, "the kept state has changed");
    }

    #[test]
    fn all_that_has_not_changed_is_taken_and_nothing_else() {
        let kept = tempfile::tempdir().unwrap();
        Store::open(kept.path(), Config::default()).unwrap().load(leaves(1)).unwrap();
        let state = Fragment::from_leaves(Position::ROOT, &leaves(2)).unwrap();
        let store = Store::open_on(MemoryDisk::new(), Config::default()).unwrap();
        store.jump(9, state.hash()).unwrap();
        borrow(&store, kept.path());
        assert_eq!(store.progress(), 0.0);

        let changed = leaves(2).pop().unwrap().key;
        store.import(&[state.prove(Position::ROOT, &[changed]).unwrap()]).unwrap();
        borrow(&store, kept.path());
        assert!(store.is_complete() && store.check().unwrap().leaves == 65_536);
    }

    #[test]
    fn a_single_path_that_a_kept_state_had_fetched_is_taken() {
        let [kept, home] = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let (state, leaf) =
            (Fragment::from_leaves(Position::ROOT, &leaves(1)).unwrap(), &leaves(1)[777]);
        let fetched = bare(state.hash(), kept.path());
        fetched.import(&[state.prove(Position::ROOT, &[leaf.key]).unwrap()]).unwrap();
        fetched.flush().unwrap();
        drop(fetched);

        let store = bare(state.hash(), home.path());
        borrow(&store, kept.path());
        let found = store.head().unwrap().prove(&[leaf.key]).unwrap().get(&leaf.key);
        assert_eq!(found, Lookup::Present(leaf.value));
    }

    /// An empty folder would pass for a kept state.
    #[test]
    fn a_state_that_has_just_been_put_back_is_not_made_again() {
        let home = tempfile::tempdir().unwrap();
        let gone = home.path().join("rewound-1");
        assert!(Store::view_of(&gone, Config::default()).is_err() && !gone.exists());
    }

    /// A known issue: see `journal/bug-state-put-back-with-new-damage.md`.
    #[test]
    #[should_panic(expected = "its accounts stay unavailable")]
    fn a_kept_state_of_the_real_size_is_borrowed_from() {
        assert!(fits(60_000_000_000, Config::default()), "its accounts stay unavailable");
    }

    /// A known issue, in the same entry. One account of the hole has changed.
    #[test]
    #[should_panic(expected = "its accounts stay unavailable")]
    fn the_unchanged_accounts_of_a_hole_that_has_changed_are_taken() {
        let kept = tempfile::tempdir().unwrap();
        Store::open(kept.path(), Config::default()).unwrap().load(leaves(1)).unwrap();
        let store = Store::open_on(MemoryDisk::new(), Config::default()).unwrap();
        store.jump(9, Fragment::from_leaves(Position::ROOT, &leaves(2)).unwrap().hash()).unwrap();
        borrow(&store, kept.path());
        assert!(store.progress() > 0.5, "its accounts stay unavailable");
    }
}
