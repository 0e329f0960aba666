//! The walks that read a stored trie. None writes, and to all a damaged or unreadable cell is a hole.
//!
//! Each first goes through the tree in memory and collects references, and then reads those cells
//! together.

pub(crate) mod audit;
mod cache;
pub(crate) mod cells;
pub(crate) mod export;
pub(crate) mod extract;
pub(crate) mod held;
pub(crate) mod missing;
pub(crate) mod paths;
pub(crate) mod region;
