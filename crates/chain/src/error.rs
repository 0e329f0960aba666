//! What can go wrong, as callers see it, and what can be wrong with a peer's reply.

use std::{io, path::PathBuf};

use kestrel_ledger::{Digest, Header, ProofError};

use crate::framing::Malformed;

/// Why a block is not here.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Absent {
    /// It is not final yet, or not fetched yet.
    #[error("the block is not here yet")]
    NotYet,
    /// It is older than the history that the operator keeps.
    #[error("the block is older than the history that this node keeps")]
    Dropped,
}

/// Two blocks were both made final at one height. More than a third of the validators have broken
/// the protocol, and nothing that this node says can be relied on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "SAFETY VIOLATION: blocks {held} and {other} are both final at height {height}; \
     keep this node's data as evidence and contact the other operators",
    other = other.map_or("another".into(), |it| it.to_string())
)]
pub struct Conflict {
    /// The height.
    pub height: u64,
    /// The block that this node had.
    pub held: Digest,
    /// The one that came later, if its digest is known.
    pub other: Option<Digest>,
}

impl Conflict {
    /// How two final headers at the same or at adjacent heights contradict each other.
    pub(crate) fn between(held: &Header, other: &Header) -> Option<Self> {
        let height = held.height.min(other.height);
        let block_at_height = |header: &Header| match header.height - height {
            0 => Some(header.digest()),
            1 => Some(header.parent),
            _ => None,
        };
        let (held, other) = (block_at_height(held)?, block_at_height(other)?);
        (held != other).then_some(Self { height, held, other: Some(other) })
    }
}

/// Why the chain did not open.
#[derive(Debug, thiserror::Error)]
#[expect(missing_docs, reason = "the messages say it")]
pub enum OpenError {
    #[error("cannot open the block archive in {}: {source}", dir.display())]
    Disk { dir: PathBuf, source: io::Error },
    #[error("the pinned checkpoint belongs to another chain")]
    ForeignCheckpoint,
    #[error(
        "{} has the blocks of another chain: mount the right disk, or `kestrel db set-aside other`",
        dir.display()
    )]
    ForeignBlocks { dir: PathBuf },
    #[error(
        "the stored blocks contradict the checkpoint, so one of them is of a false history: compare \
         it with that of another node that you trust, and keep the data, which may be the last copy"
    )]
    Contradicted,
    #[error(
        "the chain has switched to protocol {0}, and this build is {build}: install a release that \
         speaks it; the data can stay",
        build = kestrel_net::Build::this()
    )]
    Protocol(u32),
    #[error(
        "{0}, and name it as `checkpoint` under [chain] in config.toml. Or run once with --accept-expired"
    )]
    Expired(kestrel_ledger::Expired),
}

/// Why a block from consensus was not saved.
#[derive(Debug, thiserror::Error)]
#[expect(missing_docs, reason = "the messages say it")]
pub enum AddError {
    #[error("cannot write to the block archive: {0}")]
    Disk(#[from] io::Error),
    #[error("the block's certificate does not hold: {0}")]
    Proof(#[from] ProofError),
    #[error(transparent)]
    Conflict(#[from] Conflict),
}

/// Why a peer's reply was not taken.
#[derive(Debug, thiserror::Error)]
pub(crate) enum Fault {
    #[error("a malformed reply")]
    Malformed,
    #[error("a block that is not on the chain")]
    OffChain,
    #[error("a header without its block")]
    Withheld,
    #[error("a false proof ({0})")]
    Proof(#[from] ProofError),
    #[error(transparent)]
    Conflict(#[from] Conflict),
}

impl From<Malformed> for Fault {
    fn from(_: Malformed) -> Self {
        Self::Malformed
    }
}

impl Fault {
    /// An honest peer may hold a head without being able to show us the way to it.
    pub(crate) fn is_lie(&self) -> bool {
        !matches!(self, Self::Proof(ProofError::UnknownSet) | Self::Conflict(_))
    }
}
