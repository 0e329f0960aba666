//! From another validator's proposal to this node's vote on the wire.
//!
//! A `review` gathers, executes and syncs a block whose parent is `certified`. The `outbox` sends
//! the votes to the collectors in their `reach`, and `liveness` tells which leaders are absent. The `audience` gathers evidence for a gate.

pub(crate) mod audience;
pub(crate) mod certified;
pub(crate) mod liveness;
pub(crate) mod outbox;
mod reach;
pub(crate) mod review;
mod sent;
pub(crate) mod waking;
