//! When a block is due, how many transfers it may hold, and when a halted chain rests. No I/O.
//!
//! Voting feeds these rules with what it measures of each block, and proposing reads them.

pub(crate) mod block_size;
pub(crate) mod rest;
pub(crate) mod schedule;
