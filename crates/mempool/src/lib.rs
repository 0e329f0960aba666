//! Transfers, and changes of the validator set, on their way from any node to a block.
//!
//! The node that accepts a transfer answers for it. It sends it to the next leader that will really
//! propose, against that leader's credit, and to each later one until the transfer is in a block or
//! proven not to apply. Leaders never pass anything on, so a transfer crosses the network once or twice
//! however many validators there are. Only a node that cannot reach the leaders, or stops, has a peer adopt its
//! transfers. To accept and to forward, a node reads only a sample of the senders' accounts.
//!
//! Nothing here is durable: an accepted transfer is lost in a crash, unless a leader has it.
//!
//! `pool` (what is held), `route` (who gets it, and when), `changes` and `select` are plain logic.
//! `mempool` puts them behind a lock. Below it, `admission` and `prefilter` decide what gets in, `draft`
//! serves a leader, and `driver` connects it all to the network.

mod changes;
mod config;
mod counters;
#[cfg(feature = "fuzzing")]
pub mod fuzzing;
mod mempool;
mod outcome;
mod params;
mod pool;
mod recent;
mod round;
mod route;
mod select;
mod signatures;
#[cfg(test)]
mod simulation;
#[cfg(test)]
mod testing;
mod wire;

pub use config::Config;
pub use counters::{Counts, Forwarding};
pub use mempool::waiting::Waiting;
pub use mempool::{Draft, Host, Mempool, Unread};
pub use outcome::{Admission, Dropped, Fate, Full, Rejection};
pub use round::Round;
pub use select::Candidates;
