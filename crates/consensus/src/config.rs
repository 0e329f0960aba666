//! What a node tells consensus about itself.

use std::{
    net::SocketAddr,
    path::PathBuf,
    time::{Duration, Instant},
};

use kestrel_ledger::{BLOCK_TIME, MAX_VALIDATORS};
use kestrel_net::Sockets;

use crate::{params::REST_SHARE, terms::book::TermBook, vote_store::VoteCount};

/// How to run consensus.
#[derive(Clone, Debug)]
pub struct Config {
    /// A folder of its own, for its votes.
    pub directory: PathBuf,
    /// Where its votes are counted, so that an old copy of that folder can be noticed.
    pub count: Option<VoteCount>,
    /// The terms of that folder, if the caller shares them. Otherwise they are read there.
    pub terms: Option<TermBook>,
    /// Where other validators connect.
    pub listen: SocketAddr,
    /// Shared with the node's other connections.
    pub sockets: Sockets,
    /// The mean time between blocks. All validators must agree on it.
    pub block_time: Duration,
    /// When this process started. The earlier it is, the sooner it may vote, so take it as soon as the
    /// data folder is locked.
    pub started: Instant,
    /// Whether this process has been a standby. It then waits until its twin's leases have run out.
    pub takes_over: bool,
    /// The [seat](crate::seat()) of this process. It waits for the leases of one with another.
    pub seat: u32,
    /// In a set of up to this size everyone sends to everyone, which is two hops quicker. In a
    /// larger one a few validators collect the votes. All validators must agree on it.
    pub direct_up_to: usize,
    /// In a long halt views rest now and then, for this share of the time that it has lasted.
    pub rest_share: f64,
    /// The largest set that the chain may come to have. Queues take 33 kB for each.
    pub most_validators: usize,
}

impl Config {
    /// A block a second, started now.
    pub fn new(directory: PathBuf, listen: SocketAddr) -> Self {
        Self {
            directory,
            count: None,
            terms: None,
            listen,
            sockets: Sockets::default(),
            block_time: BLOCK_TIME,
            started: Instant::now(),
            takes_over: false,
            seat: crate::seat::seat("/".as_ref(), listen),
            direct_up_to: 20,
            rest_share: REST_SHARE,
            most_validators: MAX_VALIDATORS,
        }
    }
}
