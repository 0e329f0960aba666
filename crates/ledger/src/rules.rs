//! The rules that relate a block or a change to the chain before it, and so need its genesis.

mod changes;
mod in_force;
mod readiness;
mod succession;

pub use in_force::BodyError;
pub use succession::{Draft, HeaderError};
