//! Who waits for a load, which decides its threads and what becomes of its result.

use crate::wire::Purpose;

/// Who waits for a load.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Priority {
    /// A block. The result is kept in memory. The caller will stage it, so it is not stored here
    /// unless it comes too late.
    Witness,
    /// A block that has yet to be proposed, and may never be. The result is kept in memory for the
    /// loads that follow, and is never stored. The work gives way to votes.
    Ahead,
    /// A client. Refused in a flood, and otherwise stored.
    Query,
}

impl Priority {
    /// A peer treats paths that are read ahead as a witness, since it has them in memory and a vote
    /// will need them within the second.
    pub(crate) fn purpose(self) -> Purpose {
        if self == Self::Query { Purpose::Query } else { Purpose::Witness }
    }
}
