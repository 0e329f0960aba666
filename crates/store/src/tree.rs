//! The part of the trie that is in memory: every node down to the cells.
//!
//! It has two layers. The [`top`] is small, and each version has its own, sharing what did not
//! change. Below it hang *ranges*, each an [`index`] of some thousands of cells that is changed in
//! place and keeps a [`history`]. A [`Cursor`] walks through both as one tree.
//!
//! A branch of either layer may be *masked*: its hash is known, and is not the hash of its
//! children. That is a hole, and all that lies below it is stale.

mod apply;
mod bases;
mod cursor;
mod history;
pub(crate) mod index;
mod node;
pub(crate) mod top;

pub(crate) use cursor::{Base, CellAt, CellRef, Cursor, Reach, Shape, Snapshot};
