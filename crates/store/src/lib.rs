//! Versions of a partly present trie, on disk.
//!
//! A [`Store`] has a *head*, which is its newest final [`Version`], a window of versions behind
//! it, and staged forks ahead of it in memory. Any of them may be mostly holes. A read gives a
//! fragment with stubs where data is missing, and [`Store::import`] fills the head's holes.
//!
//! - Only [`Fragment`](kestrel_trie::Fragment)s go in, so all that is stored was verified or
//!   computed here. Every node that comes out was hashed again after it left the disk, and counts as
//!   missing if that failed.
//! - A page of nodes is stored under its top node's position and hash, and never changes. The link
//!   from its parent says that it is *present*, and apart from that whether it is *complete* below.
//! - Every change is atomic. After a crash the store opens at a version that it once had, in a
//!   time that does not depend on its size.
//! - Calls block. The store keeps no thread and no clock: its owner calls [`Store::maintain`].
//!
//! ```
//! use kestrel_store::{Config, Store};
//! use kestrel_trie::{Key, Leaf, Lookup, Value};
//!
//! let leaf = |n: u8| Leaf { key: Key([n; 32]), value: Value::new(&[n]).unwrap() };
//! let (one, other) = (tempfile::tempdir()?, tempfile::tempdir()?);
//! let full = Store::open(one.path(), Config::default())?.load((0..200).map(leaf))?;
//!
//! // A joiner knows only the root, and executes a block from its witness.
//! let joiner = Store::open(other.path(), Config::default())?;
//! let head = joiner.jump(full.height(), full.root())?;
//! let change = leaf(255);
//! let next = joiner.stage(&head, full.prove(&[change.key])?.update(&[change])?)?;
//! joiner.finalize(&next)?;
//!
//! let proof = next.prove(&[change.key, leaf(7).key])?;
//! assert_eq!(proof.get(&change.key), Lookup::Present(change.value));
//! assert_eq!(proof.get(&leaf(7).key), Lookup::Missing);
//! # Ok::<(), Box<dyn std::error::Error>>(())
//! ```

mod cache;
mod catalog;
mod check;
mod cursor;
mod delta;
mod disk;
mod error;
mod export;
#[cfg(feature = "filler")]
mod filler;
#[cfg(feature = "fuzzing")]
pub mod fuzzing;
mod holes;
mod log;
mod mark;
mod page;
mod pages;
mod patch;
mod paths;
mod read;
mod rewrite;
mod root;
mod store;
mod version;
mod warm;
mod write;

pub use check::Report;
#[cfg(feature = "sim")]
pub use disk::MemoryDisk;
pub use error::Error;
#[cfg(feature = "filler")]
pub use filler::{Filler, Recipe};
pub use read::Limit;
pub use store::{Config, Missing, Stats, Store};
pub use version::Version;
