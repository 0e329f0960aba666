//! The state at one height, final or staged, and all that can be read of it.
//!
//! A staged version is the paths that its updates touched, laid over the nearest stored ancestor.

use std::fmt;
use std::sync::Arc;

use kestrel_trie::{Fragment, Hash, Hole, Key, Lookup, NodeId, Position, Update};
use parking_lot::Mutex;

use crate::cursor::{Cursor, Cursors, Origin};
use crate::error::Result;
use crate::pages::Pages;
use crate::read::cut::cut;
use crate::read::export::export;
use crate::read::{holes, proof};
use crate::root::Root;
use crate::want::{Limit, Want};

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
    backing: Mutex<Backing>,
    /// What its children were computed from, which is just what joiners ask of it.
    witnesses: Mutex<Vec<Arc<Fragment>>>,
}

/// Where a version is read from. A staged one becomes stored when it is finalized.
#[derive(Clone)]
enum Backing {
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
    /// One more than its parent's. A load is at 0, and a jump says where it is.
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
        let keys = sorted(keys);
        let witnesses = self.0.witnesses.lock().clone();
        let settles = |witness: &&Arc<Fragment>| {
            keys.first().is_some_and(|first| witness.get(first) != Lookup::Missing)
                && !witness.get_many(&keys).contains(&Lookup::Missing)
        };
        let known = witnesses.iter().find(settles);
        if let Some(proof) = known.and_then(|witness| witness.prove(Position::ROOT, &keys)) {
            return Ok(proof);
        }
        let (stored, newer) = self.overlay(&keys)?;
        let proof = proof::prove(&self.0.pages, &stored, newer.root(), &keys)?;
        #[cfg(feature = "filler")]
        if let Some(filler) = self.0.pages.filler.get() {
            let whole = filler.complete(Some(proof), Position::ROOT, Want::Keys(&keys))?;
            return Ok(whole.expect("every trie has a root"));
        }
        Ok(proof)
    }

    /// The holes that [`Version::prove`] would leave for `keys`, but for any in pages not yet known
    /// to be damaged. It enters no complete subtree, so peers can be asked before those are read.
    pub fn holes(&self, keys: &[Key]) -> Result<Vec<Hole>> {
        #[cfg(feature = "filler")]
        if self.0.pages.filler.get().is_some() {
            return Ok(Vec::new());
        }
        let keys = sorted(keys);
        let (stored, newer) = self.overlay(&keys)?;
        holes::find(&self.0.pages, &stored, &newer, &keys)
    }

    /// What is held from `position` down, within `limit`. `None` if no node is known to be there.
    pub fn subtree(&self, position: Position, limit: Limit) -> Result<Option<Fragment>> {
        let (want, (stored, fragments)) = (Want::Limit(limit), self.layers());
        let mut cursors = vec![stored.cursor(Origin::Own)];
        cursors.extend(fragments.iter().map(|fragment| Cursor::of_fragment(fragment)));
        let held = cut(&self.0.pages, Cursors(cursors), self.root(), position, want);
        #[cfg(feature = "filler")]
        if let Some(filler) = self.0.pages.filler.get() {
            return Ok(filler.complete(held?, position, want)?);
        }
        held
    }

    /// The encoding of the subtree `id` within [`Limit::Leaves`], several times as fast as by
    /// [`Version::subtree`]. `None` unless this version is final, has that node, and holds that
    /// much.
    ///
    /// Only checksums vouch for these bytes. They are for a peer, who will hash them.
    pub fn export(&self, id: NodeId, most_leaves: usize) -> Result<Option<Vec<u8>>> {
        let Backing::Stored(root) = self.backing() else { return Ok(None) };
        export(&self.0.pages, &root, id, most_leaves)
    }

    /// The nearest stored root, and at least the paths of `keys` as far as memory has them. What a
    /// stub on those hides has not changed since that root.
    fn overlay(&self, keys: &[Key]) -> Result<(Root, Arc<Fragment>)> {
        let (stored, fragments) = self.layers();
        if let [only] = &fragments[..] {
            return Ok((stored, only.clone()));
        }
        let cursors = Cursors(fragments.iter().map(|layer| Cursor::of_fragment(layer)).collect());
        let paths = cut(&self.0.pages, cursors, self.root(), Position::ROOT, Want::Keys(keys))?;
        Ok((stored, Arc::new(paths.expect("every trie has a root"))))
    }

    /// The nearest stored root, and all else that may know a part of this version: what the staged
    /// versions from there to here changed, and the witnesses of its children.
    fn layers(&self) -> (Root, Vec<Arc<Fragment>>) {
        let (mut fragments, mut backing) = (Vec::new(), self.backing());
        let stored = loop {
            match backing {
                Backing::Stored(root) => break root,
                Backing::Staged(Staged { parent, after, .. }) => {
                    fragments.push(after);
                    backing = parent.backing();
                }
            }
        };
        if !stored.is_complete() {
            fragments.extend(self.0.witnesses.lock().iter().cloned());
        }
        (stored, fragments)
    }

    pub(crate) fn stored(pages: Arc<Pages>, height: u64, root: Root) -> Self {
        Self::new(pages, height, root.id().hash, Backing::Stored(root))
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
        Self::new(self.0.pages.clone(), self.height() + 1, root, Backing::Staged(staged))
    }

    fn new(pages: Arc<Pages>, height: u64, root: Hash, backing: Backing) -> Self {
        let (backing, witnesses) = (Mutex::new(backing), Mutex::default());
        Self(Arc::new(Inner { height, root, pages, backing, witnesses }))
    }

    fn backing(&self) -> Backing {
        self.0.backing.lock().clone()
    }

    pub(crate) fn staged(&self) -> Option<Staged> {
        match self.backing() {
            Backing::Staged(staged) => Some(staged),
            Backing::Stored(_) => None,
        }
    }

    /// From now on it is read from these pages.
    pub(crate) fn store(&self, root: Root) {
        assert_eq!(root.id().hash, self.root(), "a version's root never changes");
        // Freeing the staged paths takes time, so it is done after the lock is released.
        let old = std::mem::replace(&mut *self.0.backing.lock(), Backing::Stored(root));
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

fn sorted(keys: &[Key]) -> Vec<Key> {
    let mut keys = keys.to_vec();
    keys.sort_unstable();
    keys.dedup();
    keys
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
