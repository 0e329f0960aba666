//! All that the gates judge by.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// What one node knows of itself and of the others.
#[derive(Clone, Copy, Debug, Default)]
#[expect(missing_docs, reason = "the API's status describes the fields of the same names")]
pub struct Report<'a> {
    pub is_validator: bool,
    pub standby: bool,
    pub ready: bool,
    /// For how long its state has not followed the chain, and by how many blocks.
    pub behind: Option<(Duration, u64)>,
    pub state_unavailable: bool,
    pub voting: bool,
    pub first_vote: Option<FirstVote>,
    pub complete: bool,
    /// `None` while it is reading its state from the disk.
    pub fill: Option<f64>,
    pub fill_off: bool,
    pub durable: bool,
    pub keeps_all_blocks: bool,
    pub history_blocks_left: Option<u64>,
    pub history_copies: Option<HistoryCopies>,
    pub unread: Option<Unread>,
    pub other_copies: Option<u64>,
    pub max_faulty: u64,
    pub quorum_margin: Option<i64>,
    pub missing_validators: &'a [u32],
    pub poorly_linked_validators: u64,
    pub votes_from_height: Option<u64>,
    pub members_change_at_height: Option<u64>,
}

/// What a validator's first vote waits for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum FirstVote {
    /// It comes as soon as the node has caught up.
    Due,
    /// The node has a new disk and is filling it, at most f validators hold the whole state, and the chain
    /// goes on without this vote.
    WaitsForCopies,
}

/// Counts of blocks, by what the peers in reach say that they hold.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct HistoryCopies {
    /// This node holds them, and at most one peer keeps them for as long.
    pub scarce_blocks_held: u64,
    /// This node lacks them, a peer offers them, and fewer than f + 2 validators keep them for as long.
    pub scarce_blocks_left: u64,
    /// This node lacks them, has found no peer that offers them, and they are not declared lost.
    pub lost_blocks: u64,
    /// The first and the last height of the lowest range of those.
    pub first_lost_range: Option<[u64; 2]>,
    /// Headers that this node lacks, and that fewer than f + 2 validators have.
    #[serde(default)]
    pub scarce_headers_left: u64,
}

/// What a node has lost or was given, and nobody has read back since.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Unread {
    /// It lacks part of the state, and fewer than f + 2 other validators have read theirs.
    pub state: bool,
    /// Blocks that it lacks, and that neither so many have read, nor two archives or keepers have given back.
    pub blocks: u64,
    /// The same of its headers.
    pub headers: u64,
    /// Its data was copied or restored, and it has not read all of that.
    pub own_copy: bool,
}

/// What would be left if a node were wiped. Only disks that have just been read back count.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct CheckedCopies {
    /// How many other validators have a sealed copy of the whole state.
    pub state_copies: u64,
    /// The blocks that it may hold and that neither f + 1 other validators keep, nor two of the `keepers` in its settings.
    pub scarce_blocks: u64,
    /// Its headers that fewer than f + 1 other validators have, with the handovers among them.
    pub scarce_headers: u64,
}
