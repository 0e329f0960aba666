//! Orders blocks among the validators, on commonware's `simplex` engine with erasure-coded blocks.
//!
//! [`spawn`] starts it on threads of its own. The node supplies an [`Application`], which builds
//! and executes blocks, and its newest verified [`Tip`](kestrel_ledger::Tip), which says which
//! epoch and set are current. Consensus needs no history below that tip, follows it when it leaps
//! ahead, and idles while this node is not a validator.
//!
//! # Promises
//!
//! - No `notarize` or `finalize` vote is signed unless this node has computed the block's state
//!   root and synced the block to disk. Otherwise it abstains, and goes on following.
//! - No vote contradicts one that an earlier process signed, even after an empty or an old disk,
//!   but for a `nullify` in a view that cannot become final.
//! - A notarized block gets a verdict, whatever its timestamp and this node's clock.
//! - A node that is slower than the quorum still sends its `notarize`.
//!
//! # Map
//!
//! | Module | Job |
//! |---|---|
//! | `handle`, `wiring` | start everything |
//! | `application`, `host`, `status`, `verdict` | what passes between consensus and the node |
//! | `engines` | runs one engine for each epoch, as the tip dictates |
//! | `roster`, `progress` | who votes in this epoch, and which view it is |
//! | `automaton`, `proposer`, `drafter` | answer the engine: is this block valid, what do we propose |
//! | `review`, `certified` | take a proposal from first sight to a vote or an abstention |
//! | `guard`, `fence`, `prober` | decide what may be signed, and ask the others what that takes |
//! | `blocks` | spreads, stores and fetches blocks, and hands over the final ones |
//! | `hints` | passes on the keys that the coming leader will touch, to be read before its block exists |
//! | `mesh`, `outbox` | connections between validators, and what goes out on them |
//! | `routes`, `newcomers`, `presence` | in a large set: who works for all, who is spared, who is alive though unheard |
//! | `pace`, `block_size`, `slow_start`, `clock` | when a block is due; how large it may be, and how fast blocks may grow; noticing that the wall clock was set back |
//! | `damage` | starting afresh when files are corrupt |
//! | `adversary` | a Byzantine validator, only in builds with that feature |

#[cfg(feature = "adversary")]
pub mod adversary;
mod application;
mod automaton;
mod block_size;
mod blocks;
mod certified;
mod clock;
mod config;
mod damage;
mod drafter;
mod engines;
mod error;
mod fence;
#[cfg(feature = "fuzzing")]
pub mod fuzzing;
mod guard;
mod handle;
mod hints;
mod host;
mod mesh;
mod newcomers;
mod outbox;
mod pace;
mod presence;
mod prober;
mod progress;
mod proposer;
mod review;
mod roster;
mod routes;
mod slow_start;
mod status;
mod verdict;
mod wiring;

pub use application::{Application, Built, ComingTurn, Event, Slot, Step, Turn, Voted, Wait};
pub use blocks::Ancestors;
pub use config::Config;
pub use damage::{is_damage, report_damage};
pub use error::Error;
pub use handle::{Handle, spawn};
pub use hints::wire::MAX_HINT_KEYS;
pub use verdict::{Abstention, Invalid, Missing, Verdict};
