//! This node's turns to lead. The `builder` makes a block as early as it can, and the `proposer`
//! syncs it and sends it when it is due.

mod builder;
pub(crate) mod proposer;
