//! What comes of executing a block, and every reason why a proposal may get no vote.

use kestrel_ledger::{BodyError, ExecuteError, HeaderError, Transition};

/// The result of executing a block.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Verdict {
    /// Every rule holds. Consensus compares the transition with the header and its parent.
    Valid(Transition),
    /// It breaks a rule.
    Invalid(Invalid),
    /// There is no telling yet. Consensus asks again for as long as a vote could matter.
    Missing(Missing),
}

/// The rule that a block breaks. Every honest node comes to the same conclusion.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[expect(missing_docs, reason = "the messages say it")]
pub enum Invalid {
    #[error("its height is not in this epoch")]
    Epoch,
    #[error("it was made for another view")]
    View,
    #[error("it does not follow the parent that consensus chose")]
    Parent,
    #[error(transparent)]
    Body(#[from] BodyError),
    #[error(transparent)]
    Header(HeaderError),
    #[error("a transfer is badly signed")]
    Signature,
    #[error(transparent)]
    Transfers(ExecuteError),
    #[error("it names a wrong state root")]
    Root,
}

/// What this node lacks to execute a block. It says nothing of the block.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[expect(missing_docs, reason = "the messages say it")]
pub enum Missing {
    #[error("an ancestor is not held")]
    Ancestor,
    #[error("the state is still catching up")]
    ParentState,
    #[error("the handovers of its time are not held")]
    Handovers,
    #[error("the chain has moved on")]
    Overtaken,
    #[error("no peer delivered the paths of its keys in time")]
    Paths,
    #[error("the store cannot be read")]
    Store,
    #[error("its disk is too slow to write the state")]
    SlowDisk,
}

/// Why this node gave up on a proposal without voting for it.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[expect(missing_docs, reason = "the messages say it")]
pub enum Abstention {
    #[error("the block did not arrive")]
    NoBlock,
    #[error("no quorum stands behind its parent")]
    UncertifiedParent,
    #[error("its parent did not arrive")]
    NoParent,
    #[error("executing it took too long")]
    Executing,
    #[error(transparent)]
    Missing(#[from] Missing),
    #[error(transparent)]
    Invalid(#[from] Invalid),
    #[error("its timestamp is far ahead of this clock")]
    Timestamp,
    #[error("it would not show who paid the fee for a new account")]
    HiddenCosts,
    #[error("it spends from an address for which anyone can sign")]
    AnyonesKey,
    #[error("an earlier process may have voted in this view")]
    Fenced,
    #[error("the view timed out")]
    TimedOut,
}
