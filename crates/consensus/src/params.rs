//! The timeouts, which follow from the block time, and the constants that several parts share.

use std::{num::NonZeroUsize, time::Duration};

use commonware_utils::NZUsize;
use kestrel_ledger::Block;

/// The size of each of the engine's file buffers.
pub(crate) const BUFFER: NonZeroUsize = NZUsize!(64 * 1024);
/// How far apart two validators' clocks may be.
pub(crate) const MAX_CLOCK_SKEW: Duration = Duration::from_hours(1);
/// A whole block with its certificate and framing.
pub(crate) const MAX_MESSAGE: usize = Block::MAX_SIZE + 4096;
/// How long a peer that sent something invalid is shut out. Short, since the fence's exception can
/// make an honest validator look faulty.
pub(crate) const BLOCKED_FOR: Duration = Duration::from_secs(10);

/// How often a task looks again at something that sends no signal.
pub(crate) const TICK: Duration = Duration::from_millis(50);

/// The timeouts. All run from the start of a view, which is up to a block time before its proposal
/// is due.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Timing {
    pub block: Duration,
}

impl Timing {
    /// For the proposal to arrive.
    pub fn leader(self) -> Duration {
        self.block * 3 / 2
    }

    /// For a leader to read the accounts of its transfers, if its turn came without notice.
    pub fn reading(self) -> Duration {
        self.block / 5
    }

    /// For a proposal's pieces to follow it, before more are asked for.
    pub fn pieces(self) -> Duration {
        self.block / 5
    }

    /// For a quorum to execute it.
    pub fn certification(self) -> Duration {
        self.block * 3
    }

    /// A leader that has been silent for this long is skipped at once. Well above the silence of a
    /// view that times out, or validators would disagree on whom to skip after one.
    pub fn silence(self) -> Duration {
        self.certification() + self.leader()
    }

    /// A validator of a large set lets its turns go for this long after its start. Its blocks would
    /// come late and spread slowly, while other newcomers have the least time to spare.
    pub fn settling(self) -> Duration {
        self.block * 60
    }

    /// Until this age it leads only if it has said that it will.
    pub fn probation(self) -> Duration {
        self.settling() + self.silence()
    }

    /// Until this age its link is likely to be full, and it is not made a relay.
    pub fn filling(self) -> Duration {
        self.block * 150
    }

    /// Between repeats of a `nullify`, and before any vote goes to more collectors.
    pub fn retry(self) -> Duration {
        self.block / 2
    }

    /// A view that lasted this long had no quorum even for its timeout.
    pub fn halt(self) -> Duration {
        self.certification() + self.retry()
    }

    /// How long after its first sight a proposal is still worked on, when the chain has moved on.
    pub fn grace(self) -> Duration {
        self.block * 2
    }
}
