//! The walks that read a stored trie. None writes, and to all a damaged cell is a hole.
//!
//! Each first goes through the tree in memory and collects tickets, and then reads those cells
//! together.

pub(crate) mod audit;
mod cache;
pub(crate) mod cells;
pub(crate) mod cut;
pub(crate) mod failure;
pub(crate) mod holes;
pub(crate) mod mark;
pub(crate) mod region;
