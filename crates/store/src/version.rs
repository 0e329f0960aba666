//! The state at one height, final or staged, and all that can be read of it.
//!
//! A staged version is the paths that its updates touched, laid over the nearest stored ancestor.

use std::borrow::Cow;
use std::fmt;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use kestrel_trie::{
    Fragment, Hash, Hole, Key, Lookup, LoosePaths, NodeId, Paths, Position, Update,
};
use parking_lot::Mutex;

use crate::error::Result;
use crate::params::WITNESSES_A_VERSION;
use crate::read::cells::Cells;
use crate::read::region::Region;
use crate::read::{export, extract, held, paths};
use crate::selection::{Limit, Reads};
use crate::share::Share;
use crate::tree::Snapshot;

/// A handle that keeps one version readable, even after it has left the window.
///
/// Neither disk nor memory is reclaimed past the oldest version that is held, so do not hold one for long.
/// Reads never wait for a writer. The head's handle sees what is imported while it is the head.
#[derive(Clone)]
pub struct Version(Arc<Inner>);

struct Inner {
    height: u64,
    root: Hash,
    cells: Arc<Cells>,
    backing: Mutex<Backing>,
    /// What its children were computed from, which is just what joiners ask of it.
    witnesses: Mutex<Vec<Paths>>,
}

/// Where a version is read from. A staged one becomes stored when it is finalized.
#[derive(Clone)]
enum Backing {
    /// Only its root is known, until the store has opened.
    Unopened,
    Stored(Snapshot),
    Staged(Staged),
}

/// The touched paths of a block. Everything else is as in the parent.
#[derive(Clone)]
pub(crate) struct Staged {
    pub parent: Version,
    pub update: Update,
}

impl Version {
    /// One more than its parent's. A load is at 0, and a jump says where it is.
    pub fn height(&self) -> u64 {
        self.0.height
    }

    /// Its root hash.
    pub fn root(&self) -> Hash {
        self.0.root
    }

    /// The memory that it holds until it is finalized: its paths before and after the update.
    pub fn staged_bytes(&self) -> usize {
        self.update().map_or(0, |update| update.heap_bytes())
    }

    /// What made it from its parent, until it is finalized.
    pub fn update(&self) -> Option<Update> {
        self.staged().map(|staged| staged.update)
    }

    /// The least proof of `keys` from the root, with stubs where their paths are not held.
    pub fn prove(&self, keys: &[Key]) -> Result<Fragment> {
        Ok(self.prove_with(keys, Reads::All))
    }

    /// The same, with stubs for the cells that are not to be read.
    pub fn prove_with(&self, keys: &[Key], reads: Reads) -> Fragment {
        self.paths(keys, reads).to_fragment()
    }

    /// The same in the form in which a block is executed.
    pub fn paths(&self, keys: &[Key], reads: Reads) -> Paths {
        self.read(keys, reads, None).0
    }

    /// The same for a caller that keeps them. No cell is read if its only key has a tail among those that were
    /// `handed`, below that cell's hash. So they may be of any version, or made up. Also returns how many keys had one.
    pub fn paths_with(&self, keys: &[Key], reads: Reads, handed: &LoosePaths) -> (Paths, usize) {
        self.read(keys, reads, Some(handed))
    }

    fn read(&self, keys: &[Key], reads: Reads, handed: Option<&LoosePaths>) -> (Paths, usize) {
        let keys = &*sorted(keys);
        let Some(first) = keys.first() else { return (Paths::stub(self.root()), 0) };
        let mut witnesses = self.0.witnesses.lock().clone();
        witnesses.retain(|witness| witness.get(first) != Lookup::Missing);
        let known = (!witnesses.is_empty()).then(|| Paths::gather(self.root(), keys, &witnesses));
        if let Some((paths, _)) = known.filter(|(_, missed)| missed.is_empty()) {
            return (paths, keys.len());
        }
        let ((stored, mut layers), mut tails) = (self.layers(), 0);
        let read = stored.iter().flat_map(|it| paths::read(&self.0.cells, it, keys, reads, handed));
        layers.extend(read.inspect(|it| tails += it.1).map(|it| it.0));
        match &layers[..] {
            [only] if stored.is_some() && only.hash() == self.root() => (only.clone(), tails),
            _ => (Paths::gather(self.root(), keys, &layers).0, tails),
        }
    }

    /// From which depth to ask for [tails](Self::paths_with). `None` if its cells are so small that to read one
    /// takes little longer than to be sent its tail.
    pub fn depth_of_tails(&self) -> Option<usize> {
        paths::depth_of_large_cells(&self.layers().0?)
    }

    /// The holes that [`Version::prove`] would leave for `keys`, but for any in cells not yet known
    /// to be damaged. It reads no complete cell.
    pub fn holes(&self, keys: &[Key]) -> Result<Vec<Hole>> {
        let [doubtful, _] = self.doubtful_and_held(&sorted(keys));
        Ok(self.paths(&doubtful, Reads::All).holes(&doubtful))
    }

    /// Those of the sorted `keys` whose paths may have holes, and the others. It reads no disk. So
    /// the first can be read first, and peers be asked for their holes while the others are read.
    pub fn doubtful_and_held(&self, keys: &[Key]) -> [Vec<Key>; 2] {
        const KEYS_AT_ONCE: usize = 256;
        let Some(stored) = self.layers().0 else { return [keys.to_vec(), Vec::new()] };
        let mut lists = Default::default();
        for keys in keys.chunks(KEYS_AT_ONCE) {
            stored.root().prefetch(keys);
            held::sort_out(stored.root(), keys, &mut lists);
        }
        lists
    }

    /// What is held from `position` down, within `limit`. `None` if no node is known to be there.
    pub fn subtree(&self, position: Position, limit: Limit) -> Result<Option<Fragment>> {
        let (stored, layers) = self.layers();
        let is_only_stored = stored.is_some() && layers.is_empty();
        let stored = stored.map(|stored| extract::subtree(&self.0.cells, &stored, position, limit));
        let (stored, reached) = stored.flatten().unzip();
        if is_only_stored {
            return Ok(stored);
        }
        let limit = reached.unwrap_or(limit);
        let path = self.prove(&[position.first_key()])?;
        let Some(hash) = path.node(position).map(|node| node.hash()) else { return Ok(None) };
        let newer = layers.iter().filter_map(|layer| layer.fragment(position));
        let pieces: Vec<_> =
            newer.map(|it| extract::limited(it.root(), position, limit)).chain(stored).collect();
        let all = Fragment::stub(NodeId { position, hash }).merge(&pieces);
        Ok(Some(extract::limited(all.root(), position, limit)))
    }

    /// The subtree `id` within [`Limit::Leaves`], with nothing hashed. `None` unless this version is final,
    /// has that node above or at its cells, and holds all of it. [`Version::subtree`] may then still do.
    ///
    /// Only checksums vouch for these bytes. They are for a peer's [`verify_export`](crate::verify_export).
    pub fn export(&self, id: NodeId, most_leaves: usize) -> Result<Option<Vec<u8>>> {
        let trusted_from = self.0.cells.trusted_from.load(Relaxed);
        let stored = self.snapshot().filter(|stored| *stored.sequence >= trusted_from);
        Ok(stored.and_then(|stored| export::export(&self.0.cells, &stored, id, most_leaves)))
    }

    /// The subtree at `position`, for comparing it with another store's. `None` until this version
    /// is written.
    pub fn region(&self, position: Position) -> Option<Region> {
        Some(Region {
            cells: self.0.cells.clone(),
            snapshot: self.snapshot()?,
            position,
            keeps_cells: false,
        })
    }

    /// How long the reads for a proof of `keys` take, with nothing else done.
    #[cfg(feature = "bench")]
    pub fn time_bare_reads(&self, keys: &[Key]) -> Result<std::time::Duration> {
        let time = |stored| paths::time_bare_reads(&self.0.cells, &stored, &sorted(keys));
        Ok(self.layers().0.map(time).unwrap_or_default())
    }

    /// The nearest stored trie, and all else that may know a part of this version: what the staged
    /// versions from there to here changed, and the witnesses of its children.
    fn layers(&self) -> (Option<Snapshot>, Vec<Paths>) {
        let (mut layers, mut backing) = (Vec::new(), self.backing());
        let stored = loop {
            match backing {
                Backing::Unopened => break None,
                Backing::Stored(snapshot) => break Some(snapshot),
                Backing::Staged(Staged { parent, update }) => {
                    layers.push(update.after().clone());
                    backing = parent.backing();
                }
            }
        };
        if stored.as_ref().is_none_or(|stored| stored.top.missing != Share::NONE) {
            layers.extend(self.0.witnesses.lock().iter().cloned());
        }
        (stored, layers)
    }

    /// A version of which nothing is held until [`Self::store`] is called.
    pub(crate) fn bare(cells: Arc<Cells>, height: u64, root: Hash) -> Self {
        Self::new(cells, height, root, Backing::Unopened)
    }

    /// `update` starts from this version's root.
    pub(crate) fn child(&self, update: Update) -> Self {
        let root = update.after().hash();
        let mut witnesses = self.0.witnesses.lock();
        if witnesses.len() == WITNESSES_A_VERSION {
            witnesses.remove(0);
        }
        witnesses.push(update.before().clone());
        let staged = Staged { parent: self.clone(), update };
        Self::new(self.0.cells.clone(), self.height() + 1, root, Backing::Staged(staged))
    }

    fn new(cells: Arc<Cells>, height: u64, root: Hash, backing: Backing) -> Self {
        let (backing, witnesses) = (Mutex::new(backing), Mutex::default());
        Self(Arc::new(Inner { height, root, cells, backing, witnesses }))
    }

    fn backing(&self) -> Backing {
        self.0.backing.lock().clone()
    }

    pub(crate) fn staged(&self) -> Option<Staged> {
        match self.backing() {
            Backing::Staged(staged) => Some(staged),
            _ => None,
        }
    }

    pub(crate) fn snapshot(&self) -> Option<Snapshot> {
        match &*self.0.backing.lock() {
            Backing::Stored(snapshot) => Some(snapshot.clone()),
            _ => None,
        }
    }

    /// From now on it is read from this snapshot.
    pub(crate) fn store(&self, snapshot: Snapshot) {
        assert_eq!(snapshot.top.hash, self.root(), "a version's root never changes");
        // Freeing the staged paths takes time, so it is done after the lock is released.
        let old = std::mem::replace(&mut *self.0.backing.lock(), Backing::Stored(snapshot));
        drop(old);
    }

    /// Whether it is stored, with under half of its keys.
    pub(crate) fn holds_little(&self) -> bool {
        self.snapshot().is_some_and(|stored| stored.top.missing.held() < 0.5)
    }

    /// Those of at least so many `bytes`.
    pub(crate) fn forget_witnesses(&self, bytes: usize) {
        let is_large = |witness: &mut Paths| witness.heap_bytes() >= bytes;
        let gone = Vec::from_iter(self.0.witnesses.lock().extract_if(.., is_large));
        drop(gone);
    }

    /// Whether finalizing its ancestors, from the child of `head` on, could lead to it.
    pub(crate) fn descends_from(&self, head: &Self) -> bool {
        let ancestors = std::iter::successors(Some(self.clone()), |v| Some(v.staged()?.parent));
        ancestors.skip(1).any(|ancestor| ancestor == *head)
    }
}

fn sorted(keys: &[Key]) -> Cow<'_, [Key]> {
    if keys.is_sorted_by(|a, b| a < b) {
        return keys.into();
    }
    let mut keys = keys.to_vec();
    keys.sort_unstable();
    keys.dedup();
    keys.into()
}

/// Versions of the same height and root are the same state, however each was come by.
impl PartialEq for Version {
    fn eq(&self, other: &Self) -> bool {
        (self.height(), self.root()) == (other.height(), other.root())
    }
}

impl Eq for Version {}

impl fmt::Debug for Version {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Version")
            .field("height", &self.height())
            .field("root", &self.root())
            .finish()
    }
}
