//! The state at one height, final or staged.

use std::fmt;
use std::sync::Arc;

use kestrel_trie::{Fragment, Hash, Hole, Key, Lookup, NodeId, Position, Update};
use parking_lot::Mutex;

use crate::cursor::{Cursor, Cursors, Origin};
use crate::error::Result;
use crate::holes;
use crate::pages::Pages;
use crate::read::{Limit, Want, cut};
use crate::root::Root;
use crate::warm::warm;

/// How many children's witnesses a version remembers.
const WITNESSES: usize = 4;

/// A handle that keeps one version readable, even after it has left the window.
///
/// The disk cannot be reclaimed past the oldest version that is held, so do not hold one for long.
/// Reads never wait for a writer. The head's handle sees what is imported while it is the head.
#[derive(Clone)]
pub struct Version(Arc<Inner>);

struct Inner {
    height: u64,
    root: Hash,
    pages: Arc<Pages>,
    base: Mutex<Base>,
    /// What its children were computed from, which is just what joiners ask of it.
    witnesses: Mutex<Vec<Arc<Fragment>>>,
}

#[derive(Clone)]
pub(crate) enum Base {
    Stored(Root),
    Staged(Staged),
}

/// The touched paths of a block. Everything else is as in the parent.
#[derive(Clone)]
pub(crate) struct Staged {
    pub parent: Version,
    pub before: Arc<Fragment>,
    pub after: Arc<Fragment>,
}

impl Version {
    /// The block after which this is the state.
    pub fn height(&self) -> u64 {
        self.0.height
    }

    /// Its root hash.
    pub fn root(&self) -> Hash {
        self.0.root
    }

    /// Whether it is, or once was, the head.
    pub fn is_final(&self) -> bool {
        self.staged().is_none()
    }

    /// The least proof of `keys` from the root, with stubs where their paths are not held.
    pub fn prove(&self, keys: &[Key]) -> Result<Fragment> {
        let proof = self.prove_at(Position::ROOT, keys)?;
        Ok(proof.unwrap_or_else(|| Fragment::stub(NodeId::root(self.root()))))
    }

    /// The same from `position`, for the keys that pass through it. `None` if no node is known
    /// to be there.
    pub fn prove_at(&self, position: Position, keys: &[Key]) -> Result<Option<Fragment>> {
        let mut keys = keys.to_vec();
        keys.sort_unstable();
        let keys = position.select(&keys);
        let witnesses = self.0.witnesses.lock().clone();
        let settles = |witness: &&Arc<Fragment>| {
            keys.first().is_some_and(|first| witness.get(first) != Lookup::Missing)
                && !witness.get_many(keys).contains(&Lookup::Missing)
        };
        match witnesses.iter().find(settles) {
            Some(witness) => Ok(witness.prove(position, keys)),
            None => {
                warm(&self.0.pages, &self.layers().0, keys)?;
                self.cut(position, Want::Keys(keys))
            }
        }
    }

    /// The holes that [`Version::prove`] would leave for `keys`, but for any in pages not yet known
    /// to be damaged. It enters no complete subtree, so peers can be asked before those are read.
    pub fn holes(&self, keys: &[Key]) -> Result<Vec<Hole>> {
        #[cfg(feature = "filler")]
        if self.0.pages.filler.get().is_some() {
            return Ok(Vec::new());
        }
        let (mut keys, mut found) = (keys.to_vec(), Vec::new());
        keys.sort_unstable();
        keys.dedup();
        let root = NodeId::root(self.root());
        self.walk(|mut cursors| {
            holes::find(&self.0.pages, (&mut cursors, 0), root, &keys, &mut found)
        })?;
        Ok(found)
    }

    /// What is held from `position` down, within `limit`. `None` if no node is known to be there.
    pub fn subtree(&self, position: Position, limit: Limit) -> Result<Option<Fragment>> {
        self.cut(position, Want::Limit(limit))
    }

    fn cut(&self, position: Position, want: Want<'_>) -> Result<Option<Fragment>> {
        let held = self.walk(|cursors| cut(&self.0.pages, cursors, self.root(), position, want));
        #[cfg(feature = "filler")]
        if let Some(filler) = self.0.pages.filler.get() {
            return Ok(filler.complete(held?, position, want)?);
        }
        held
    }

    /// Calls `visit` with a cursor at the root of everything that may know a part of this version.
    fn walk<T>(&self, visit: impl FnOnce(Cursors<'_>) -> T) -> T {
        let (stored, mut fragments) = self.layers();
        if !stored.is_complete() {
            fragments.extend(self.0.witnesses.lock().iter().cloned());
        }
        let mut cursors = vec![stored.cursor(Origin::Own)];
        cursors.extend(fragments.iter().map(|fragment| Cursor::of_fragment(fragment)));
        visit(Cursors(cursors))
    }

    /// The nearest stored root, and what the staged versions from there to here changed.
    fn layers(&self) -> (Root, Vec<Arc<Fragment>>) {
        let (mut fragments, mut base) = (Vec::new(), self.base());
        loop {
            match base {
                Base::Stored(root) => return (root, fragments),
                Base::Staged(Staged { parent, after, .. }) => {
                    fragments.push(after);
                    base = parent.base();
                }
            }
        }
    }

    pub(crate) fn stored(pages: Arc<Pages>, height: u64, root: Root) -> Self {
        Self::new(pages, height, root.id().hash, Base::Stored(root))
    }

    /// `update` starts from this version's root.
    pub(crate) fn child(&self, update: Update) -> Self {
        let (before, after) = update.into_parts();
        let (root, before, after) = (after.hash(), Arc::new(before), Arc::new(after));
        let mut witnesses = self.0.witnesses.lock();
        if witnesses.len() == WITNESSES {
            witnesses.remove(0);
        }
        witnesses.push(before.clone());
        let staged = Staged { parent: self.clone(), before, after };
        Self::new(self.0.pages.clone(), self.height() + 1, root, Base::Staged(staged))
    }

    fn new(pages: Arc<Pages>, height: u64, root: Hash, base: Base) -> Self {
        let (base, witnesses) = (Mutex::new(base), Mutex::default());
        Self(Arc::new(Inner { height, root, pages, base, witnesses }))
    }

    pub(crate) fn base(&self) -> Base {
        self.0.base.lock().clone()
    }

    pub(crate) fn staged(&self) -> Option<Staged> {
        match self.base() {
            Base::Staged(staged) => Some(staged),
            Base::Stored(_) => None,
        }
    }

    /// From now on it is read from these pages.
    pub(crate) fn store(&self, root: Root) {
        assert_eq!(root.id().hash, self.root(), "a version's root never changes");
        let old = std::mem::replace(&mut *self.0.base.lock(), Base::Stored(root));
        drop(old);
    }

    pub(crate) fn forget_witnesses(&self) {
        drop(std::mem::take(&mut *self.0.witnesses.lock()));
    }

    /// Whether finalizing its ancestors, from the child of `head` on, could lead to it.
    pub(crate) fn descends_from(&self, head: &Self) -> bool {
        let ancestors = std::iter::successors(Some(self.clone()), |v| Some(v.staged()?.parent));
        ancestors.skip(1).any(|ancestor| ancestor == *head)
    }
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
