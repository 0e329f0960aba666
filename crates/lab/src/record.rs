//! The record of a run: everything that the lab did, sent and saw, with its time.
//!
//! `docs/record.md` is the contract with readers in other languages, so a change here is a change
//! there. The judge sees nothing but these entries.

mod file;

use kestrel_client::{
    AccountAnswer, AccountsAnswer, ApiError, BlockPayments, Event, Status, Submitted, TransferFate,
};
use kestrel_ledger::{Digest, Population, Transfer};
use kestrel_trie::Hash;
use serde::{Deserialize, Serialize};
use serde_json::{Map, Value};

pub use self::file::{Clock, Recorder, read};
use crate::scenario::{Node, Scenario, Step};

pub const FORMAT: u32 = 1;

/// Seconds since the run began, on the lab's clock.
pub type Time = f64;
/// An account's index in the test network's [`Population`].
pub type Number = u64;
/// A transfer's place among all that the lab made.
pub type Serial = u64;

#[derive(Debug, Serialize, Deserialize)]
pub struct Line {
    pub t: Time,
    #[serde(flatten)]
    pub entry: Entry,
}

/// One line of the record, less its time.
#[derive(Debug, Serialize, Deserialize)]
#[serde(tag = "kind", rename_all = "snake_case")]
pub enum Entry {
    Run(Box<Run>),
    Step(Box<Done>),
    /// A process ended that the lab did not kill.
    Exit {
        node: Node,
        how: String,
    },
    /// The node's event stream opened or broke. Events in between are not in the record.
    Stream {
        node: Node,
        open: bool,
    },
    Event {
        node: Node,
        event: Event,
    },
    Status {
        node: Node,
        status: Box<Status>,
    },
    Usage {
        node: Node,
        usage: Usage,
    },
    Batch(Batch),
    Submission {
        node: Node,
        sent: Time,
        serials: Serials,
        reply: Reply<Submitted>,
    },
    Block {
        node: Node,
        block: Block,
        transfers: Vec<Included>,
    },
    /// A block that was read again, whole, from a node's history.
    History {
        node: Node,
        height: u64,
        hash: Digest,
    },
    Query(Query),
    /// A query for many accounts, with a proof, at `height` or else at the newest.
    BulkQuery {
        node: Node,
        asked: Time,
        accounts: Vec<Number>,
        height: Option<u64>,
        reply: Reply<Box<AccountsAnswer>>,
    },
    /// What a node said had become of a transfer that is in a final block.
    Fate {
        node: Node,
        asked: Time,
        serial: Serial,
        reply: Reply<TransferFate>,
    },
    /// A stream of payments was asked for, from this height on.
    PaymentsAsked {
        node: Node,
        from: u64,
        reply: Reply<()>,
    },
    /// An event of that stream, or the error with which it ended.
    Payments {
        node: Node,
        reply: Reply<BlockPayments>,
    },
    Audit(Audit),
    /// The machine's clock was set, no earlier than the entry's time. This is now the Unix time of
    /// `t = 0`.
    Clock {
        unix_s: f64,
    },
    /// The timeline could not go on.
    Failure {
        why: String,
    },
    /// Measuring is over. The closing audits follow.
    Finish,
    Lateness(crate::links::Lateness),
    /// In a modelled run, a leader has reached this stage of its turn.
    Turn {
        node: Node,
        stage: String,
    },
    /// In a modelled run, the copies of transfers that a node has sent to leaders since its start.
    Forwarded {
        node: Node,
        transfers: u64,
    },
    Host(Host),
    End,
}

/// The first line: all that was known before the run began.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Run {
    pub format: u32,
    pub name: String,
    /// The Unix time of `t = 0`.
    pub unix_s: f64,
    pub seed: String,
    pub attached: bool,
    pub scenario: Scenario,
    pub genesis: Value,
    pub accounts: Population,
    pub nodes: Vec<NodeInfo>,
}

/// An entry of `nodes.json`, and where the lab put the node.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct NodeInfo {
    pub home: String,
    pub role: String,
    pub api: String,
    #[serde(default)]
    pub cores: Vec<usize>,
}

/// A step that was carried out between the entry's time and `ended`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Done {
    /// Its place in the timeline. The parts of an audit share the audit's.
    pub index: usize,
    pub step: Step,
    pub nodes: Vec<Node>,
    /// The other side of a partition.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub others: Vec<Node>,
    pub ended: Time,
    pub timing: Timing,
}

/// How the lab knows when a step happened.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Timing {
    /// It did it.
    Own,
    /// It was told beforehand when someone else would.
    Planned,
    /// It saw the effect through the API.
    Detected,
}

/// What a node's process has used.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Usage {
    /// Since the process started.
    pub cpu_ms: u64,
    /// The part of that which its filler took, if it has one that says so.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub filler_ms: Option<u64>,
    /// How long its present threads have been ready to run but without a core, added up.
    #[serde(default)]
    pub waited_ms: u64,
    pub heap_bytes: u64,
    pub state_bytes: u64,
    pub data_bytes: u64,
    /// From a device, since the process started.
    #[serde(default)]
    pub read_bytes: u64,
    /// The size of all runs that its store has written since the run began.
    #[serde(default)]
    pub merged_bytes: u64,
}

/// How the machine copes with a modelled run. The times are those of all nodes' virtual cores so far.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Host {
    /// Work that was really done, and work that only took its time.
    pub done_ms: u64,
    pub charged_ms: u64,
    /// By how much that work ended later than it should have, for lack of a real core.
    pub added_ms: u64,
    pub free_bytes: u64,
}

/// Transfers that all fell due at the entry's time, with serials from `first` on.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Batch {
    pub first: Serial,
    pub transfers: Vec<Payment>,
    /// The invalid ones, by their index in the batch.
    pub flaws: Vec<(usize, Flaw)>,
    /// Ascending. All others are plain.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub bundles: Vec<Bundle>,
}

/// The index of its first transfer in a batch, how many it has, and its last height. All else follows from those.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Bundle(pub usize, pub usize, pub u64);

/// From, to, amount and nonce. Keys and signatures follow from the accounts' seed.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Payment(pub Number, pub Number, pub u64, pub u64);

/// Why a transfer is invalid.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Flaw {
    Signature,
    Zero,
    Overdraft,
    /// It is in a bundle whose last height was final when it was made.
    Expired,
}

/// What one request carried: a batch that no node can have seen before, or anything else.
#[derive(Debug, Serialize, Deserialize)]
#[serde(untagged)]
pub enum Serials {
    Fresh { first: Serial, count: usize },
    Again(Vec<Serial>),
}

/// A transfer in a block: one of the lab's, byte for byte and for the first time, or anything else.
#[derive(Debug, Serialize, Deserialize)]
#[serde(untagged)]
pub enum Included {
    Ours(Serial),
    Other(Box<Transfer>),
}

/// A block as the API gave it, less its transfers.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Block {
    pub height: u64,
    pub hash: Digest,
    pub parent: Digest,
    pub state_root: Hash,
    /// The key and the value of its leaf, by the records that the API gave, if it has a trailer.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub leaf: Option<[Digest; 2]>,
    #[serde(flatten)]
    pub rest: Map<String, Value>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Reply<T> {
    Ok(T),
    Error(ApiError),
    /// No reply came, or none that could be read.
    Lost(String),
}

impl<T> From<Result<T, kestrel_client::Error>> for Reply<T> {
    fn from(result: Result<T, kestrel_client::Error>) -> Self {
        match result {
            Ok(reply) => Self::Ok(reply),
            Err(kestrel_client::Error::Api(error)) => Self::Error(error),
            Err(error) => Self::Lost(anyhow::Error::new(error).root_cause().to_string()),
        }
    }
}

/// A query that ended at the entry's time.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Query {
    pub node: Node,
    pub asked: Time,
    pub purpose: Purpose,
    pub account: Number,
    /// Present if it was asked with this `min_height`, and with `proof=true`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub min_height: Option<u64>,
    pub reply: Reply<Box<AccountAnswer>>,
}

/// Why a query was made.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Purpose {
    /// A probe for an account that the node has never seen.
    Cold,
    /// A probe for an account that does not exist.
    Absent,
    /// A probe for an account that just changed.
    Changed,
    /// A cold query on top of the probes.
    Flood,
    /// Asked with `?stale=true`.
    Audit,
}

impl Purpose {
    pub fn is_probe(self) -> bool {
        matches!(self, Self::Cold | Self::Absent | Self::Changed)
    }
}

/// An audit that ended at the entry's time. Its answers are `query` entries.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Audit {
    pub node: Node,
    pub began: Time,
    /// What the node's status said just before.
    pub claimed_complete: bool,
    pub cut_off: bool,
    pub answered_all: bool,
}
