//! The paths of many keys, laid out flat: the form in which a block is read, executed and stored.
//!
//! A key's path is one *record*: its branches from where it leaves the path of the key before it, each as
//! the pair of its children's hashes, and then its leaf.
//!
//! ```text
//!         R             record of x:   [A, B]  [x, s]  leaf x       from depth 0
//!       /   \           record of y:   [t, y]          leaf y       from depth 1
//!      A     B
//!     / \   / \
//!    x   s t   y        s and t are stubs, and need no record
//! ```
//!
//! So a path is copied with one `memcpy`, a branch is one line of the processor's cache, and all
//! branches of one depth are hashed side by side, in place. As in a [`Fragment`](crate::Fragment), each
//! pair and leaf hashes to the hash that stands above it, since only this crate writes those.

mod arena;
mod builder;
mod decode;
mod encode;
mod follow;
mod fragments;
mod gather;
mod part;
mod read;
mod source;
mod tails;
mod update;
mod writer;

use std::fmt;
use std::sync::Arc;

pub use self::builder::PathsBuilder;
pub use self::decode::PathsVerifier;
use self::part::Part;
pub use self::tails::{Tail, Tails};
pub use self::update::{Change, Update};
use crate::Hash;

/// Verified paths that may hang anywhere and come from any version of the trie. They are of use to
/// [`Paths::gather`]. Clones share their memory.
#[derive(Clone, Default)]
pub struct LoosePaths {
    parts: Arc<[Part]>,
}

/// Some paths of one version of the trie, from its root down. Clones share their memory.
#[derive(Clone)]
pub struct Paths {
    root: Hash,
    /// One tree, in pre-order.
    records: LoosePaths,
}

impl LoosePaths {
    /// Whether they reveal no node.
    pub fn is_empty(&self) -> bool {
        self.parts.is_empty()
    }

    /// The memory that they hold.
    pub fn heap_bytes(&self) -> usize {
        self.parts.iter().map(Part::heap_bytes).sum()
    }

    /// How many paths there are.
    pub fn len(&self) -> usize {
        self.parts.iter().map(|part| part.records.len()).sum()
    }

    fn of(parts: impl IntoIterator<Item = Part>) -> Self {
        Self { parts: parts.into_iter().filter(|part| !part.records.is_empty()).collect() }
    }
}

impl Paths {
    /// Those that know a root and nothing else.
    pub fn stub(root: Hash) -> Self {
        Self { root, records: LoosePaths::default() }
    }

    /// The root.
    pub fn hash(&self) -> Hash {
        self.root
    }

    /// The memory that they hold.
    pub fn heap_bytes(&self) -> usize {
        self.records.heap_bytes()
    }

    /// Whether one is a clone of the other.
    pub fn is_same(&self, other: &Self) -> bool {
        self.root == other.root && Arc::ptr_eq(&self.records.parts, &other.records.parts)
    }
}

impl AsRef<LoosePaths> for LoosePaths {
    fn as_ref(&self) -> &Self {
        self
    }
}

impl AsRef<LoosePaths> for Paths {
    fn as_ref(&self) -> &LoosePaths {
        &self.records
    }
}

impl From<Paths> for LoosePaths {
    fn from(paths: Paths) -> Self {
        paths.records
    }
}

impl From<&Paths> for Paths {
    fn from(paths: &Paths) -> Self {
        paths.clone()
    }
}

impl fmt::Debug for LoosePaths {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("LoosePaths").field("paths", &self.len()).finish()
    }
}

impl fmt::Debug for Paths {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let paths = self.records.len();
        f.debug_struct("Paths").field("root", &self.root).field("paths", &paths).finish()
    }
}
