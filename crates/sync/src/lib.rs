//! Fetching and serving trie state, for a node that holds little of it or all of it.
//!
//! - [`Syncer::load`] gives the proof of some keys under a version: from memory or the store
//!   where it is held, and the rest from peers in one round trip, striped, hedged and verified.
//!   Peers also stand in for a disk that is too slow. Keys that are loaded
//!   [ahead](Priority::Ahead) of their block leave it nothing to read or fetch.
//! - [`Queries`] does the same for the single keys of many clients, in batches.
//! - The same [`Syncer`] fills the store in the background, always under its newest root, and
//!   yields to loads on the link and on the core.
//! - A [`Server`] answers other nodes from the store, within a budget.
//! - With a [`Lender`], complete nodes that are near each other divide the reading of large blocks.
//!
//! No peer is trusted. Every reply is checked against a hash that was held before asking, so a liar
//! can cost time and never a wrong answer, and one honest peer is enough to finish.
//!
//! # Using it
//!
//! The crate never decides which root is right. Its owner learns that elsewhere, moves the head of
//! the [store](kestrel_store::Store) by `jump` or `finalize`, and calls `maintain` on it. The owner
//! also supplies a [`Transport`], hands the requests that arrive to [`Server::handle`], and calls
//! [`Syncer::release_fill`], without which the fill stops at 40 MB. All else is optional.
//!
//! The words come from a blockchain, but nothing here needs one:
//!
//! | Word | Means |
//! |---|---|
//! | block | A batch of changes that makes one version from the last |
//! | witness | The proof of a block's keys in the version before it |
//! | vote | Whatever the owner must do promptly once it has a witness |
//! | fill | The background download of what nothing has asked for |
//! | herd | Many nodes that fill at once |
//!
//! This is `examples/key_value.rs`:
//!
//! ```no_run
#![doc = include_str!("../examples/key_value.rs")]
//! ```
//!
//! # Reading the source
//!
//! The decisions are made by plain structs that are told the time (`local::source`, `lookup`, `fill`, `peers` and
//! the server's `budget`). A thin `driver` runs them on tokio. Only `check` turns a reply into
//! nodes. `docs/sync.md` has the protocol.

mod ahead;
mod allowances;
mod blocks;
mod changes;
mod check;
mod command;
mod config;
mod driver;
mod fill;
#[cfg(feature = "fuzzing")]
pub mod fuzzing;
mod imports;
mod lend;
mod lists;
mod load;
mod local;
mod lookup;
mod overtaken;
mod params;
mod partners;
mod peers;
mod priority;
mod queries;
mod serve;
mod share;
mod shared;
#[cfg(feature = "adversary")]
mod slow_disk;
mod stats;
mod syncer;
mod tails;
mod transport;
mod unavailable;
pub mod wire;
mod workers;

pub use allowances::Asker;
pub use changes::Skipping;
pub use config::Config;
pub use kestrel_limit::{Downlink, Flow};
pub use lend::Lender;
pub use load::Phase;
pub use priority::Priority;
pub use queries::Queries;
#[cfg(feature = "adversary")]
pub use serve::{Misbehave, Spoil};
pub use serve::{Server, ServerConfig};
pub use share::Haste;
#[cfg(feature = "adversary")]
pub use slow_disk::SlowDisk;
pub use stats::{ServerStats, Stats, Traffic};
pub use syncer::Syncer;
pub use transport::{Contact, Lane, Transport, Unreachable};
pub use unavailable::Unavailable;
pub use workers::Threads;
