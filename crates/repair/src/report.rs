//! What an operator is told.

use std::fmt;
use std::ops::RangeInclusive;

use kestrel_ledger::Address;
use kestrel_trie::Position;

/// Whether this node is a safe copy, and what keeps it from becoming one.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Report {
    /// Its pieces cover all keys, and it holds the blocks above them.
    pub durable: bool,
    /// The first few things that it needs and no reachable disk has.
    pub missing: Vec<Missing>,
    /// A roll is under way.
    pub is_rolling: bool,
    /// How many accounts rolls have stored since the start.
    pub rolled_accounts: u64,
}

/// Something to restore.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Missing {
    /// A copy of the keys below this position.
    Keys(Position),
    /// The blocks at these heights, or some of them.
    Blocks(RangeInclusive<u64>),
    /// The handovers from before the checkpoint, which say under what protocol an old block charged its fees.
    Handovers,
}

/// How a salvaged state may differ from the true one.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Losses {
    /// In order. No account below these positions is in it.
    pub keys: Vec<Position>,
    /// The highest block that a piece needed and that is missing. No older piece was used.
    pub block: Option<u64>,
    /// The transfers that may have paid an account fee, which their senders now keep.
    pub fees: Vec<SparedFee>,
}

/// A transfer of which nothing shows whether it made its recipient's account.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SparedFee {
    /// Its block.
    pub height: u64,
    /// Its place there.
    pub index: u32,
    /// Who may have paid.
    pub sender: Address,
}

impl fmt::Display for Missing {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Keys(position) if *position == Position::ROOT => {
                write!(f, "all keys at any height")
            }
            Self::Keys(position) => write!(f, "the keys {position} at any height"),
            Self::Blocks(heights) if heights.start() == heights.end() => {
                write!(f, "block {}", heights.start())
            }
            Self::Blocks(heights) => write!(f, "blocks {} to {}", heights.start(), heights.end()),
            Self::Handovers => write!(f, "the handovers from before the checkpoint"),
        }
    }
}

impl Missing {
    pub(crate) fn warn(&self) {
        tracing::warn!("no reachable disk has {self}: bring back a node or a backup that does");
    }
}
