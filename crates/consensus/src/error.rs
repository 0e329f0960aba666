//! What ends consensus. Anything that a peer can cause is handled where it happens.

use std::{io, net::SocketAddr};

use rustix::io::Errno;

/// Why consensus could not start or go on.
#[derive(Debug, thiserror::Error)]
#[expect(missing_docs, reason = "the messages say it")]
pub enum Error {
    #[error("cannot listen for validators on {0}: {1}")]
    Listen(SocketAddr, io::Error),
    #[error("cannot start consensus: {0}{advice}", advice = advice(.0))]
    Start(io::Error),
    #[error("consensus cannot use its disk: {0}{advice}", advice = advice(.0))]
    Disk(io::Error),
    #[error("a part of consensus has stopped: {0}")]
    Stopped(Part),
}

fn advice(error: &io::Error) -> &'static str {
    match Errno::from_io_error(error) {
        Some(Errno::MFILE | Errno::NFILE) => "; raise the limit (LimitNOFILE)",
        _ => "",
    }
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
