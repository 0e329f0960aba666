//! Keeps a validator that has lost its disk, or got an old one back, from signing against votes
//! that it has forgotten.
//!
//! [`Fence`] decides, from what the [prober](crate::prober) learns from the other validators. They
//! answer from their `history`, which `marks` carries over a restart.

mod history;
mod marks;

pub(crate) use history::{History, Moment};
pub(crate) use kestrel_safety::{Allowance, Claim, Fence};
pub(crate) use marks::{Marks, PARTITION as MARKS_PARTITION, journal_partition};

/// The validators of one epoch.
pub(crate) type Voters =
    commonware_utils::ordered::Set<commonware_cryptography::ed25519::PublicKey>;
