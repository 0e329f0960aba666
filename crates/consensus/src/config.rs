//! What a node tells consensus about itself.

use std::{
    net::SocketAddr,
    path::PathBuf,
    time::{Duration, Instant},
};

use kestrel_ledger::BLOCK_TIME;
use kestrel_net::Sockets;

use crate::params::REST_SHARE;

/// How to run consensus.
#[derive(Clone, Debug)]
pub struct Config {
    /// A folder of its own, for its votes.
    pub directory: PathBuf,
    /// Where other validators connect.
    pub listen: SocketAddr,
    /// Shared with the node's other connections.
    pub sockets: Sockets,
    /// The mean time between blocks. All validators must agree on it.
    pub block_time: Duration,
    /// When this process started. The earlier it is, the sooner it may vote, so take it as soon as the
    /// data folder is locked.
    pub started: Instant,
    /// In a set of up to this size everyone sends to everyone, which is two hops quicker. In a
    /// larger one a few validators collect the votes. All validators must agree on it.
    pub direct_up_to: usize,
    /// The transfers a block time that every validator is meant to carry. However slow another
    /// says it is, that does not hold this one's blocks below so many.
    pub assured_load: usize,
    /// In a long halt views rest now and then, for this share of the time that it has lasted.
    pub rest_share: f64,
}

impl Config {
    /// The default. With the paths of its keys, such a block is a quarter of a second of a 50 Mbit/s link.
    pub const ASSURED_LOAD: usize = 2000;

    /// A block a second, started now.
    pub fn new(directory: PathBuf, listen: SocketAddr) -> Self {
        Self {
            directory,
            listen,
            sockets: Sockets::default(),
            block_time: BLOCK_TIME,
            started: Instant::now(),
            direct_up_to: 20,
            rest_share: REST_SHARE,

            assured_load: Self::ASSURED_LOAD,
        }
    }
}
