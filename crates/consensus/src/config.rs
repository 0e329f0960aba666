//! What a node tells consensus about itself.

use std::{
    net::SocketAddr,
    path::PathBuf,
    time::{Duration, Instant},
};

use kestrel_ledger::BLOCK_TIME;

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
}

impl Config {
    /// A block a second, started now.
    pub fn new(directory: PathBuf, listen: SocketAddr) -> Self {
        Self {
            directory,
            listen,
            block_time: BLOCK_TIME,
            started: Instant::now(),
            direct_up_to: 20,
        }
    }
}
