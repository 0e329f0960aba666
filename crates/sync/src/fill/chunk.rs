//! A subtree that the fill has queued.

use std::time::Instant;

use kestrel_trie::{NodeId, Position};

use super::messages::Want;
use super::plan::Plan;
use crate::wire::{HeldMap, Target};

pub(super) struct Chunk {
    pub target: Target,
    pub id: NodeId,
    pub want: Want,
    /// The share of it that is stored, whether stale or not.
    pub stored: f64,
    pub scanned: Instant,
    /// Other chunks or the end of the fill wait for it, so it is not risked on a trial.
    pub is_awaited: bool,
    pub mismatches: u32,
    pub origin: Origin,
}

impl Chunk {
    /// How many bytes it is expected to put on the link at once.
    pub fn bytes(&self, plan: &Plan) -> f64 {
        match self.want {
            Want::Levels(levels) | Want::Split(levels) => Plan::bytes_of_levels(levels),
            Want::Leaves => plan.bytes(self.id.position, 0.0),
            Want::Changes => plan.bytes(self.id.position, self.stored),
        }
    }

    /// Whether it is the top of one part.
    pub fn is_top(&self) -> bool {
        matches!(self.want, Want::Levels(_)) && self.id.position.depth() == HeldMap::DEPTH
    }

    /// Whether asking for `position` as well would fetch something twice. A larger chunk of the sweep
    /// does not count: perhaps no peer can serve it, and its parts must still be taken from offers.
    pub fn precludes(&self, position: Position) -> bool {
        position.contains(&self.id.position)
            || (self.origin == Origin::Offer && self.id.position.contains(&position))
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Origin {
    /// The sweep waits for it, so that what is held is of one piece and can be offered.
    Sweep,
    /// It was of the sweep, but a peer has failed at it, or the sweep has been past it. Perhaps nobody in reach has it.
    Retry,
    Offer,
}
