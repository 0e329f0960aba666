//! Where a turn to lead stands in the chain.

use kestrel_ledger::Header;

/// A view of an epoch. Later ones are greater.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Round {
    /// The epoch.
    pub epoch: u64,
    /// The view, which starts again in each epoch.
    pub view: u64,
}

impl Round {
    pub(crate) fn of(header: &Header) -> Self {
        Self { epoch: header.epoch(), view: header.view() }
    }
}
