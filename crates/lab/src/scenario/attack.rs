//! The attacks that there are. Their comments are the text of `--help`.

use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, clap::ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub enum AttackKind {
    /// Nothing, for comparison
    None,
    /// Connects and hangs up, as fast as it can
    Churn,
    /// Sends all but the end of the longest frame allowed, and holds the connection
    Frames,
    /// Sends frames that are no calls
    Pings,
    /// Introduces itself again and again, each time under a new address
    Greetings,
    /// Asks for signed statements of the head
    Attestations,
    /// Takes the strangers' places in each poll
    Polls,
    /// Asks for the paths of random keys, and says that a vote waits
    Witnesses,
    /// Asks by hash for 4,096 nodes that no version has
    ByHash,
    /// The same, and hangs up after 400 ms
    HangUp,
    /// Asks by hash for unknown nodes where the load's `crowd_bits` sends the payments
    ByHashCrowded,
    /// Asks for the paths of 4,096 random keys, each from the root
    Paths,
    /// Asks for the changes in a large subtree, under a version that the node does not have
    Chunks,
    /// Asks about a version that is not made yet, which the node waits for
    Parked,
    /// Asks for the head with its blocks
    Heads,
    /// Asks for old blocks
    History,
    /// Asks the API for `--path`
    Get,
    /// Asks for blocks, and reads no reply
    Hoard,
    /// Begins handshakes at the mesh port, and never ends them
    Door,
    /// Enters the mesh with a validator's key, and sends votes as long as a block
    Traitor,
    /// The same, and sends small votes that are well formed
    Votes,
    /// The same, and sends certificates whose signatures do not hold
    Forgeries,
    /// The same, and asks for the newest block again and again
    Fetches,
}
