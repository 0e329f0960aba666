//! The connections between validators, and whom to send to.
//!
//! `mesh` starts one authenticated connection to each of the `members`, which carries several
//! `channel`s. `dialing` makes those connections, `links` and `keepalive` watch them, and `gate`
//! bounds what a peer may cost. `demux` sorts a channel's messages by epoch. In a large set `routes`
//! draws the few validators that do a job for all, and passes over the `newcomers`.
//! `flows` shows long messages as they come off the `sockets`, so that `fetching` asks for none twice.
//! `bundles` packs many requests for certificates into one message.
//! `greetings` refuses copies of a handshake.

mod backlog;
pub(crate) mod bundles;
pub(crate) mod channel;
pub(crate) mod demux;
mod dialing;
#[cfg(feature = "adversary")]
pub(crate) mod divert;
pub(crate) mod fetching;
pub(crate) mod flows;
mod gate;
mod greetings;
mod keepalive;
pub(crate) mod links;
pub(crate) mod members;
pub(crate) mod mesh;
mod newcomers;
pub(crate) mod routes;
mod sockets;

use std::sync::Arc;

use commonware_cryptography::ed25519::PublicKey;
use tokio::sync::watch;

/// The peers that are connected now, in order.
pub(crate) type Connected = watch::Receiver<Arc<[PublicKey]>>;
