//! Fetching and serving trie state, for a node that holds little of it or all of it.
//!
//! - [`Syncer::load`] gives the proof of some keys under a version: from the store where it is
//!   held, and the rest from peers in one round trip, striped, hedged and verified.
//! - [`Queries`] does the same for the single keys of many clients, in batches.
//! - [`Syncer::witness`] does so for a block, whose proof can be on its way before its keys are known.
//! - The same [`Syncer`] fills the store in the background, always under its newest root, and
//!   yields to loads on the link and on the core.
//! - A [`Server`] answers other nodes from the store, within a budget.
//!
//! No peer is trusted. Every reply is checked against a hash that was held before asking, so a liar
//! can cost time and never a wrong answer, and one honest peer is enough to finish.
//!
//! The decisions are made by plain structs that are told the time (`lookup`, `fill`, `peers` and
//! the server's `budget`). A thin driver runs them on tokio over any [`Transport`].
//! `examples/key_value.rs` joins a plain key-value state, and `docs/sync.md` has the protocol.

mod check;
mod debt;
mod driver;
mod fill;
mod foresight;
#[cfg(feature = "fuzzing")]
pub mod fuzzing;
mod lookup;
mod peers;
mod proof;
mod queries;
mod serve;
mod stats;
mod syncer;
mod transport;
pub mod wire;
mod witness;
mod workers;

pub use queries::Queries;
#[cfg(feature = "adversary")]
pub use serve::{Misbehave, Spoil};
pub use serve::{Server, ServerConfig};
pub use stats::{ServerStats, Stats, Traffic};
pub use syncer::{Config, Priority, Syncer, Unavailable};
pub use transport::{Contact, Lane, Transport, Unreachable};
pub use workers::Threads;
