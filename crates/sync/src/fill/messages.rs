//! What the fill asks its driver to do, and what it is told in return.

use std::time::Duration;

use kestrel_trie::{NodeId, Position};

use super::plan::Pass;
use crate::peers::PeerId;
use crate::wire::{Demand, HeldMap, Target};

pub(crate) enum Action {
    /// Estimate the size of the state, for `Fill::on_size`, which must be told within a second.
    Size,
    /// List the next incomplete subtrees, for `Fill::on_scan`.
    Scan { from: Position, pass: Pass, limit: usize, ahead: Ahead },
    /// The same within the parts that are `offered`, for `Fill::on_offers`.
    ScanOffers { from: Position, offered: HeldMap, depth: usize, limit: usize, ahead: Ahead },
    /// Fetch, check and store a chunk. Tell `Fill::on_call` of each request, `Fill::on_arrival` of
    /// each reply with state, and then in any case `Fill::on_done`.
    Fetch(Fetch),
    /// Time a probe of this peer, for `Fill::on_probe`.
    Probe(PeerId, Queue),
}

/// The parts whose tops a scan is to look at as well, and how deep those should go.
#[derive(Default)]
pub(crate) struct Ahead {
    pub parts: Vec<u8>,
    pub down_to: usize,
}

/// The link whose queue a probe is to measure.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Queue {
    Own,
    Peers,
}

pub(crate) struct Fetch {
    pub peer: PeerId,
    pub target: Target,
    pub id: NodeId,
    pub want: Want,
    pub timeout: Duration,
    /// The peer may have little more of it than the store has, so it is asked for just the holes.
    pub only_holes: bool,
    /// A peer with more may soon be in reach, so a chunk is not yet begun from scattered accounts.
    pub is_patient: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Want {
    Levels(usize),
    /// So many levels, whose incomplete subtrees are then chunks of their own.
    Split(usize),
    Leaves,
    /// What differs from the state that is left from before a jump.
    Changes,
}

pub(crate) struct Scan {
    pub target: Target,
    /// Each with the share of it that is stored, whether stale or not.
    pub missing: Vec<(NodeId, f64)>,
    /// Each part ahead, with its top node unless it has enough below that.
    pub tops: Vec<(u8, Option<NodeId>)>,
    /// Where to go on, unless it reached the end of the key space.
    pub next: Option<Position>,
    /// Whether the store has leaves from before a jump.
    pub has_stale: bool,
    /// The part of the state that is held.
    pub progress: f64,
}

pub(crate) struct Arrival {
    pub bytes: usize,
    /// How many requests its chunk has taken, and the bytes of the longest message either way.
    pub round_trips: u32,
    pub longest: usize,
    pub latency: Duration,
    pub is_refusal: bool,
    pub demand: Demand,
    /// The bytes a second that the whole node is receiving.
    pub link_rate: f64,
}

/// What a stored chunk still lacks of what was asked.
pub(crate) struct Stored {
    pub rest: Vec<NodeId>,
    /// How many leaves it had, without those of cells that were found unchanged.
    pub leaves: usize,
}
