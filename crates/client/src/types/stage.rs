//! Where the time of a vote goes.

use std::{collections::BTreeMap, fmt};

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// What a vote waits for, in the usual order. Most of the work is done on the block's slices before it is
/// proposed, and only what is left by then is counted. Signatures are checked before the execution.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Stage {
    /// The block's last slices arrive and are joined.
    Pieces,
    /// Its parent is notarized and executed.
    Parent,
    /// Paths that are not in memory are read from the disk.
    Reads,
    /// Paths that the disk lacks, or is too slow for, come from peers.
    Witness,
    /// Paths for its earlier slices are still being read or fetched.
    Hints,
    /// The block's proof is put together from the paths in memory.
    Gathering,
    /// The transfers are applied, and the new root is computed.
    Hashing,
    /// The transfers' signatures are checked.
    Signatures,
    /// The block is synced to the disk.
    Disk,
    /// The engine reaches the block's view, signs the vote and syncs it to its journal.
    Signing,
}

impl Stage {
    /// Every stage.
    pub const ALL: [Self; 10] = {
        use Stage::*;
        [Pieces, Parent, Reads, Witness, Hints, Gathering, Hashing, Signatures, Disk, Signing]
    };
}

impl fmt::Display for Stage {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(f)
    }
}

/// The milliseconds that one vote spent in each stage. They add up to the time from the node's first
/// sight of the proposal. A stage that took under a millisecond is left out.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Stages(pub BTreeMap<Stage, u64>);

impl Stages {
    /// Whether no stage took any time, as for a leader's own vote.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// The time of all stages together.
    pub fn total_ms(&self) -> u64 {
        self.0.values().sum()
    }

    /// The stage that took longest, and its time.
    pub fn longest(&self) -> Option<(Stage, u64)> {
        self.0.iter().map(|(stage, ms)| (*stage, *ms)).max_by_key(|(_, ms)| *ms)
    }
}

impl fmt::Display for Stages {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let each: Vec<_> = self.0.iter().map(|(stage, ms)| format!("{stage} {ms} ms")).collect();
        f.write_str(&each.join(", "))
    }
}
