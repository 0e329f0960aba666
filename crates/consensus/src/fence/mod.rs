//! Keeps a validator that has lost its disk, or got an old one back, from signing against votes
//! that it has forgotten.
//!
//! `rule` decides, from what the [prober](crate::prober) learns from the other validators. They
//! answer from their `history`, which `marks` carries over a restart.

mod history;
mod marks;
mod rule;

pub(crate) use history::{History, Moment};
pub(crate) use marks::{Marks, PARTITION as MARKS_PARTITION, journal_partition};
pub(crate) use rule::{Allowance, Claim, Fence, Voters};
