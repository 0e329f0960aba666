//! Why a node does not start, or stops by itself.

use std::io;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;

/// Each prints as one line for the operator.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The folders of its home could not be made.
    #[error(transparent)]
    Home(#[from] crate::home::HomeError),
    /// A port is taken or not allowed.
    #[error(
        "cannot listen on {address}: {reason}; free it, or change `{setting}` under [listen] in config.toml"
    )]
    Listen {
        /// Its name in the config.
        setting: &'static str,
        /// What the config says.
        address: SocketAddr,
        /// What the system says.
        reason: io::Error,
    },
    /// The config names a peer in a way that cannot be dialled.
    #[error("`{0}` under [network] in config.toml is not a host and a port")]
    Peer(String),
    /// The system is out of threads.
    #[error("cannot start a thread: {0}")]
    Thread(io::Error),
    /// A write found no room.
    #[error(
        "the disk that holds {path} is full: make room and start the node again; nothing is lost"
    )]
    DiskFull {
        /// The data folder.
        path: PathBuf,
    },
    /// Another release wrote the state.
    #[error(
        "the state is in format {found} and this build reads format {expected}: run `kestrel db reset --home {home}` to set it aside and fetch it from peers; the blocks stay"
    )]
    StateFormat {
        /// The node's home.
        home: PathBuf,
        /// The state's format.
        found: u32,
        /// This build's.
        expected: u32,
    },
    /// The state cannot be read or written.
    #[error(transparent)]
    Store(#[from] kestrel_store::Error),
    /// The block history cannot be opened.
    #[error(transparent)]
    Chain(#[from] kestrel_chain::OpenError),
    /// The consensus engine stopped.
    #[error(transparent)]
    Consensus(#[from] Arc<kestrel_consensus::Error>),
    /// More than a third of the validators have broken the rules.
    #[error(transparent)]
    Conflict(#[from] kestrel_chain::Conflict),
    /// Either that, or this node's software disagrees with theirs.
    #[error(
        "final block {height} is invalid here: {reason}; check that this build matches the other validators'"
    )]
    InvalidFinalBlock {
        /// Its height.
        height: u64,
        /// The rule that it breaks.
        reason: kestrel_consensus::Invalid,
    },
}

impl From<kestrel_consensus::Error> for Error {
    fn from(error: kestrel_consensus::Error) -> Self {
        match error {
            kestrel_consensus::Error::Listen(address, reason) => {
                Self::Listen { setting: "mesh", address, reason }
            }
            other => Self::Consensus(other.into()),
        }
    }
}
