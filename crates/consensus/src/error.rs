//! What ends consensus. Anything that a peer can cause is handled where it happens.

use std::{io, net::SocketAddr};

/// Why consensus could not start or go on.
#[derive(Debug, thiserror::Error)]
#[expect(missing_docs, reason = "the messages say it")]
pub enum Error {
    #[error("cannot listen for validators on {0}: {1}")]
    Listen(SocketAddr, io::Error),
    #[error("cannot start consensus: {0}")]
    Start(io::Error),
    #[error("consensus cannot read its votes: {0}")]
    Votes(io::Error),
    #[error("consensus cannot read its store of blocks: {0}")]
    Blocks(Box<dyn std::error::Error + Send + Sync>),
    #[error("consensus cannot use its disk: {0}")]
    Disk(#[from] commonware_runtime::Error),
    #[error("a part of consensus has stopped: {0}")]
    Stopped(Part),
}

/// A part of consensus that is meant to run for ever.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[expect(missing_docs, reason = "the messages say it")]
pub enum Part {
    #[error("the connections to validators")]
    Transport,
    #[error("the engine")]
    Engine,
    #[error("the store of recent blocks")]
    Blocks,
    #[error("the node's chain")]
    Chain,
    #[error("its thread")]
    Thread,
}
