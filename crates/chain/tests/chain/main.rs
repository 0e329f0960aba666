//! Whole chains over real sockets and disks.
#![allow(clippy::unwrap_used)]

mod head;
mod history;
mod index;
mod polls;
mod world;
