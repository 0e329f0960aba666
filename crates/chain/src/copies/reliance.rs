//! What this node relies on others for, and what it asks them to read.

use kestrel_gates::Reliance;
use tokio::time::Instant;

use crate::params::RELIANCE_LASTS;

/// What a node is to read back from its disk.
#[derive(Clone, Copy, Default)]
pub(crate) struct Request {
    pub(crate) state: bool,
    pub(crate) archive: bool,
}

pub(crate) struct Evidence {
    pub(crate) reliance: Reliance,
    /// Whether the node fetches old blocks.
    pub(crate) fetches: bool,
    /// As last said.
    pub(crate) has_state: bool,
    /// When somebody last waited for the readings.
    pub(crate) asked: Option<Instant>,
}

impl Evidence {
    pub(crate) fn is_asked_for(&self) -> bool {
        self.asked.is_some_and(|at| at.elapsed() < RELIANCE_LASTS)
    }
}
