//! When a block is due, and how many transfers it may hold. No I/O.
//!
//! Voting feeds these rules with what it measures of each block, and proposing reads them.

pub(crate) mod block_size;
pub(crate) mod flow_control;
pub(crate) mod schedule;
