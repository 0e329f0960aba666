//! What consensus reports to the node, as it happens.

use kestrel_ledger::{Digest, Validator};
use kestrel_trie::Hash;

use crate::verdict::Abstention;

/// A view and its leader.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Turn {
    /// The epoch.
    pub epoch: u64,
    /// The view, from 1 in each epoch.
    pub view: u64,
    /// The leader's index in the epoch's set.
    pub leader: usize,
}

/// The kinds of vote.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Step {
    /// The block is valid.
    Notarize,
    /// A quorum found it valid before the view timed out.
    Finalize,
    /// The view timed out.
    Nullify,
}

/// The block that a vote is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Voted {
    /// Its height.
    pub height: u64,
    /// Its header's digest.
    pub block: Digest,
    /// The root that this node computed.
    pub state_root: Hash,
}

/// The waits of a vote that are not the application's. The first is for the block's pieces.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Wait {
    /// The block is here, and its parent must be notarized and at hand.
    Parent,
    /// It has been executed, and must be synced.
    Disk,
    /// It is valid, and the engine or the review must sign.
    Signing,
}

/// Two verified votes of one validator in one view, which contradict each other.
#[derive(Clone, Debug, PartialEq, Eq)]
#[expect(missing_docs, reason = "the fields are named for what they hold")]
pub struct Conflict {
    pub validator: Validator,
    pub epoch: u64,
    pub view: u64,
    pub votes: [SignedVote; 2],
}

/// Another validator's vote.
#[derive(Clone, Debug, PartialEq, Eq)]
#[expect(missing_docs, reason = "the fields are those of `Event::Vote`")]
pub struct SignedVote {
    pub step: Step,
    pub proposal: Vec<u8>,
    pub signature: Vec<u8>,
}

/// What consensus reports, as it happens.
#[derive(Clone, Debug, PartialEq, Eq)]
#[expect(missing_docs, reason = "the fields are named for what they hold")]
pub enum Event {
    /// This node sent a proposal, or first heard of one.
    Proposal { epoch: u64, view: u64, block: Digest, height: Option<u64> },
    /// The vote on a proposal now waits for something else.
    Waiting { epoch: u64, view: u64, wait: Wait },
    /// This node is about to send a `finalize`, or has sent another vote. `proposal` is the bytes that it
    /// signed. For a `nullify`, whose repeats are not reported, that is empty and `voted` is `None`.
    Vote {
        step: Step,
        epoch: u64,
        view: u64,
        proposal: Vec<u8>,
        signature: Vec<u8>,
        voted: Option<Voted>,
    },
    /// This node gave up on a proposal.
    Abstain { epoch: u64, view: u64, reason: Abstention },
    /// Another validator has sent this node votes that contradict each other. It comes on a thread that may block.
    Conflict(Box<Conflict>),
    /// No other process with this key has signed a `finalize` above the tip, and none can sign until then, by the
    /// [clock](kestrel_work::clock) that counts a suspension. It comes many times a second.
    HasKeyUntil(std::time::Instant),
}
