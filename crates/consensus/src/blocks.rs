//! Recent blocks: spreading them, storing them, and fetching those that did not arrive.
//!
//! A leader cuts its block into `pieces`, which the `relay`s pass on and each validator's `assembly`
//! puts together. The `store` wraps the engine's `marshal`, which keeps only the last few blocks,
//! and `delivery` hands the final ones to the node. History is the node's.

mod assembly;
mod delivery;
mod finalized;
mod leaps;
mod marshal;
pub(crate) mod pieces;
mod recent;
pub(crate) mod relay;
pub(crate) mod start;
pub(crate) mod store;
