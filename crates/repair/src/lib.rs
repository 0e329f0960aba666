//! The one way in which lost state comes back: dated pieces, rolled forward by the later blocks.
//!
//! A [piece](kestrel_store::Piece) is a part of the trie on some disk, with its height. When no peer
//! can fill a hole of the head, [`Repair`] covers it with the newest sound pieces of any disk, adds the
//! transfers of the blocks since, and stores the result if that has the hole's hash.
//!
//! The same type keeps that possible. It says which blocks must stay, fetches those that are lacking,
//! and decides whether a lag is replayed or jumped over. A [`Server`] gives pieces to peers.
//!
//! No peer is trusted. A piece counts only under the root of its header, and the result only under the
//! head's. So a liar costs time, and can have nothing deleted.
//!
//! `docs/recovery.md` has the rules. In the source, each module uses only those before it:
//!
//! 1. `params`, `config`, `report`, `blocks` and `wire` say what goes in and out.
//! 2. `cover` picks the newest copy of each key, `shelves` does so on one machine and `sources` on all, with those that `far` finds.
//! 3. `effects` turns blocks into changes of accounts, and `roll` adds those to a cover.
//! 4. `keep`, `standstill` and `catch_up` decide when, and `repair` runs them. `offline` rolls without a node,
//!    and `salvage` also without what is lost.

mod blocks;
mod catch_up;
mod config;
mod cover;
mod effects;
mod far;
mod keep;
mod offline;
mod params;
mod repair;
mod report;
mod roll;
mod salvage;
mod serve;
mod shared;
mod shelves;
mod sources;
mod standstill;
pub mod wire;

pub use blocks::Blocks;
pub use catch_up::{Lag, Step};
pub use config::{Backups, Config};
pub use keep::needs_blocks_above;
pub use offline::roll_alone;
pub use repair::Repair;
pub use report::{Losses, Missing, Report, SparedFee};
pub use salvage::salvage;
pub use serve::Server;
pub use wire::{MAX_REPLY_BYTES, MAX_REQUEST_BYTES};
