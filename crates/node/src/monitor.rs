//! What a node watches for its operator. All of it shows in the status or the log, and no vote or
//! answer depends on it.

pub mod disk;
pub mod host;
pub mod participation;
pub mod stall;
pub mod supply;
