//! Recent blocks: spreading them, storing them, and fetching those that did not arrive.
//!
//! A leader sends its block in `slices` while it builds it, as its `uplink` allows. Each is cut into `pieces`,
//! which the `relay`s pass on and each validator's `stream` puts together. The `store` wraps the engine's `marshal`, which
//! keeps only the last few blocks, and `delivery` hands the final ones to the node. History is the node's.

mod delivery;
mod finalized;
mod leaps;
mod marshal;
pub(crate) mod pieces;
mod recent;
pub(crate) mod relay;
pub(crate) mod slices;
pub(crate) mod start;
pub(crate) mod store;
pub(crate) mod stream;
mod unproven;
mod uplink;
