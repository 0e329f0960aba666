//! This node's turns to lead. The `builder` makes a block as early as it can, `outgoing` sends it in
//! slices meanwhile, and the `proposer` syncs it and proposes it when it is due.

pub(crate) mod builder;
mod outgoing;
pub(crate) mod proposer;
