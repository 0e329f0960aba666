//! What a node tells consensus about itself, and the timeouts that follow from the block time.

use std::{
    net::SocketAddr,
    num::NonZeroUsize,
    path::PathBuf,
    time::{Duration, Instant},
};

use commonware_utils::NZUsize;

/// The size of each of the engine's file buffers.
pub(crate) const BUFFER: NonZeroUsize = NZUsize!(64 * 1024);

/// How to run consensus.
#[derive(Clone, Debug)]
pub struct Config {
    /// A folder of its own, for the engine's votes and the last few blocks.
    pub directory: PathBuf,
    /// Where other validators connect.
    pub listen: SocketAddr,
    /// The mean time between blocks. All validators must agree on it.
    pub block_time: Duration,
    /// A moment by which every earlier process with this key had ended. The earlier it is, the
    /// sooner this one may vote, so take it as soon as the data folder is locked.
    pub started: Instant,
    /// In a set of up to this size everyone sends to everyone, which is two hops quicker. In a
    /// larger one a few validators collect the votes. All validators must agree on it.
    pub direct_up_to: usize,
    /// Makes this validator Byzantine.
    #[cfg(feature = "adversary")]
    pub adversary: Option<crate::adversary::Plan>,
}

impl Config {
    /// A block a second, started now.
    pub fn new(directory: PathBuf, listen: SocketAddr) -> Self {
        let block_time = Duration::from_secs(1);
        Self {
            directory,
            listen,
            block_time,
            started: Instant::now(),
            direct_up_to: 20,
            #[cfg(feature = "adversary")]
            adversary: None,
        }
    }
}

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
