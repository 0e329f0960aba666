//! What a node says about itself.

use std::{collections::BTreeMap, time::Duration};

use kestrel_gates::{FirstVote, HistoryCopies, Report, Unread};
use kestrel_ledger::{ChainId, Fees, MeshKey, Switch};
use kestrel_trie::Hash;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::{Stages, schema::Hex32};

/// The answer of `GET /v1/status`. The default is that of a node that has only just started.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Status {
    /// The newest final height that the node's state has reached. Null until one is known.
    pub height: Option<u64>,
    /// The state root at that height.
    #[schema(value_type = Option<Hex32>)]
    pub state_root: Option<Hash>,
    /// Whether it signs votes.
    pub voting: bool,
    /// Why no other machine may be replaced, although this one votes: it lacks something that few others hold.
    #[serde(default)]
    pub do_not_replace_next: Option<String>,
    /// Whether it was started with `--standby`, and waits to be promoted.
    #[serde(default)]
    pub standby: bool,
    /// Whether another process has this validator's key, and neither is a standby. Only one of them signs.
    #[serde(default)]
    pub key_in_use_elsewhere: bool,
    /// Why it has not voted for a block since its start. Null once it has, and on a follower.
    pub first_vote: Option<FirstVote>,
    /// Whether it holds the whole state.
    pub complete: bool,
    /// Whether it holds a sealed copy of the whole state, the blocks above that, and the history that
    /// it is set to keep.
    #[serde(default)]
    pub durable: bool,
    /// Whether it is still reading its disk after a start, or no final block has confirmed the whole state
    /// that it found there. Meanwhile `complete` is false, and `fill` is what it had saved before.
    pub opening: bool,
    /// The share of the state that it holds, from 0 to 1.
    pub fill: f64,
    /// Whether it is set to fetch only what blocks and queries touch.
    #[serde(default)]
    pub fill_off: bool,
    /// All peer traffic received since the start.
    pub bytes_received: u64,
    /// All peer traffic sent since the start.
    pub bytes_sent: u64,
    /// The same traffic by what it was for, such as `consensus`, `witness` or `fill`.
    pub bytes_by_purpose: BTreeMap<String, Traffic>,
    /// The chain that it belongs to.
    #[schema(value_type = Option<Hex32>)]
    pub chain_id: Option<ChainId>,
    /// Whether it is in the current validator set.
    pub role: Role,
    /// How far its join has come.
    pub phase: Phase,
    /// Whether it is in touch with the chain and can get its state, and so answers queries.
    pub ready: bool,
    /// Whether for 10 s or more it has tried in vain to get from peers a good part of the accounts
    /// that it lacks. It is then not `ready`, although it still answers for those that it can get.
    pub state_unavailable: bool,
    /// The ranges of keys and of blocks that its state needs and no disk in reach has, in words.
    #[serde(default)]
    pub to_restore: Vec<String>,
    /// How many blocks its state is behind the newest final block that it knows of.
    pub lag: u64,
    /// How many final blocks it answers from whose state is not written yet. Above 1, its disk is
    /// falling behind, and at 16 or at its share of the memory it stops voting and answering.
    pub unwritten_blocks: u64,
    /// How long ago this node got the newest final block. It keeps growing on a halted chain,
    /// whatever the block's timestamp. If the node got it after a start, a pause or a cut, the age of
    /// that timestamp is added, up to the time for which the node was out of touch.
    pub block_age_ms: Option<u64>,
    /// For how long its state has been too far behind that block to answer from. Null until that
    /// has lasted 10 s. From then on `voting` is false, as `ready` is from the start.
    pub behind_ms: Option<u64>,
    /// How many peers it is connected to for state and history.
    pub peers: u64,
    /// How many other validators it is connected to for votes. Null unless it is a validator.
    pub connected_validators: Option<u64>,
    /// The bytes that the fill has received since the start.
    pub fill_bytes: u64,
    /// The mean growth of `fill` since the fill got under way, in shares of the state a second.
    pub fill_rate: f64,
    /// When the state is expected to be complete. Null unless it is growing.
    pub fill_seconds_left: Option<f64>,
    /// Old blocks that it will fetch, as a rule once its state is complete.
    /// `history_blocks` in its settings bounds them. It is 0 only on a node that is in touch with the
    /// chain, and has written or read every block since its start. Until then it may be null.
    pub history_blocks_left: Option<u64>,
    /// The node's own key. Null while it starts.
    #[serde(default)]
    #[schema(value_type = Option<Hex32>)]
    pub mesh_key: Option<MeshKey>,
    /// Whether it is set to keep every block, as it is without `history_blocks`.
    #[serde(default)]
    pub keeps_all_blocks: bool,
    /// What the blocks that are left would take of the link and the disk, if they were as large as the newest.
    pub history_bytes_left: u64,
    /// How many of the blocks that it is set to keep are scarce or lost. Null until it has asked its peers,
    /// and while it is out of touch.
    pub history_copies: Option<HistoryCopies>,
    /// What has yet to be read back before it passes `/health/ready`. Null until it has counted its blocks, and
    /// while it is out of touch.
    #[serde(default)]
    pub unread: Option<Unread>,
    /// Transfers in its mempool.
    pub pending_transfers: u64,
    /// The room on the disk that holds its data. Null until it has looked.
    pub disk: Option<DiskSpace>,
    /// What is wrong with its machine, and will make it late.
    pub host_warnings: Vec<HostWarning>,
    /// The chain's fees. A client that does not trust the node takes them from the genesis file.
    #[schema(value_type = super::schema::Fees)]
    pub fees: Fees,
    /// The version of the build, which `kestrel --version` prints too.
    pub version: String,
    /// The commit that it was built from, with a hash of the files if they differ. Null from older builds.
    #[serde(default)]
    pub commit: Option<String>,
    /// The Cargo features that it was built with. A build for production has none.
    #[serde(default)]
    pub features: Vec<String>,
    /// The protocols that the build speaks.
    pub protocols: Vec<u32>,
    /// The protocol in force for the next block, as far as it knows.
    pub protocol: u32,
    /// The switch of protocol that is approved and still to come.
    #[schema(value_type = Option<super::schema::Switch>)]
    pub next_switch: Option<Switch>,
    /// The first block of the epoch that it waits for, if a final change has made it a validator.
    pub votes_from_height: Option<u64>,
    /// The first block of another list of validators, while a final change waits for it.
    pub members_change_at_height: Option<u64>,
    /// How many more validators may fail before the chain halts: those that are signing and can be
    /// called, less the quorum. Negative on a halted chain. Null in its first seconds, and on a
    /// follower that reaches no validator.
    pub quorum_margin: Option<i64>,
    /// The indices in the current set of the validators that the margin leaves out. `/v1/overview` names them.
    pub missing_validators: Vec<u32>,
    /// How many others in the margin may fail together with this one, since they lack links to one another.
    #[serde(default)]
    pub poorly_linked_validators: u64,
    /// The same as `other_copies`, with this node's own. Null on a follower or a standby.
    pub complete_validators: Option<u64>,
    /// How many other validators say that they hold the whole state, and can be called. Null in its
    /// first seconds. A follower counts those that it has asked, which in a large set are not all.
    pub other_copies: Option<u64>,
    /// How many validators of the current set may be faulty: f.
    #[serde(default)]
    pub max_faulty: u64,
    /// When the process started, in Unix milliseconds.
    pub started_ms: u64,
    /// The epoch that it is voting in.
    pub epoch: Option<u64>,
    /// The view that it is voting in.
    pub view: Option<u64>,
    /// The index of that view's leader.
    pub leader: Option<u32>,
}

impl Status {
    /// What the gates judge by.
    pub fn report(&self) -> Report<'_> {
        Report {
            is_validator: self.role == Role::Validator,
            standby: self.standby,
            ready: self.ready,
            behind: self.behind_ms.map(|ms| (Duration::from_millis(ms), self.lag)),
            state_unavailable: self.state_unavailable,
            voting: self.voting,
            first_vote: self.first_vote,
            complete: self.complete,
            fill: (!self.opening).then_some(self.fill),
            fill_off: self.fill_off,
            durable: self.durable,
            keeps_all_blocks: self.keeps_all_blocks,
            history_blocks_left: self.history_blocks_left,
            history_copies: self.history_copies,
            unread: self.unread,
            other_copies: self.other_copies,
            max_faulty: self.max_faulty,
            quorum_margin: self.quorum_margin,
            missing_validators: &self.missing_validators,
            poorly_linked_validators: self.poorly_linked_validators,
            votes_from_height: self.votes_from_height,
            members_change_at_height: self.members_change_at_height,
        }
    }
}

impl Overview {
    /// Whether the node has voted for any of the latest proposals.
    pub fn has_voted(&self) -> bool {
        self.votes.iter().any(|it| matches!(it.outcome, Outcome::OnTime | Outcome::Late))
    }
}

/// The answer of a node that can be spared so far.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Leave {
    /// That has lasted until all peers could hear of it, so the node may go now.
    pub granted: bool,
}

/// Something about a node's machine that its operator should change.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct HostWarning {
    /// Stable: `no_bbr`, `small_buffers`, `few_files`, `wrong_clock`, `slow_sync`, `slow_home`, `slow_writes`,
    /// `slow_reads`, `slow_link`, `slow_cores`, `wrong_vote_key`, `closed_state_port`, `disk_in_doubt` or `no_memory_mark`. Later versions may add others.
    pub code: String,
    /// What is wrong, and what to do.
    pub message: String,
}

/// A node's disk, as of a few seconds ago.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct DiskSpace {
    /// What is left for a user other than root.
    pub free_bytes: u64,
    /// The size of the file system.
    pub total_bytes: u64,
    /// Whether so little is left that the operator should make room. A full disk ends the node.
    pub low: bool,
    /// In how many seconds blocks like the last day's will have filled their disk. Absent in a node's first five
    /// minutes, and while its history is bounded.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub full_in_s: Option<u64>,
}

/// Bytes exchanged with peers.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Traffic {
    /// From peers.
    pub received: u64,
    /// To peers.
    pub sent: u64,
}

/// A node's part in the chain.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Role {
    /// A member of the current set.
    Validator,
    /// Anyone else.
    #[default]
    Follower,
}

/// The stages of a join. A node that falls behind goes back to an earlier one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Phase {
    /// It is opening its files.
    #[default]
    Starting,
    /// It is looking for the newest final block, or bringing its state up to it.
    CatchingUp,
    /// It is on duty, on a partial state.
    Filling,
    /// It is on duty, and holds the whole state.
    Complete,
}

/// The answer of `GET /v1/overview`: all that the status page draws.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Overview {
    /// As `GET /v1/status` gives it.
    pub status: Status,
    /// The key space in equal parts, in order, each with the share of it that is held.
    pub held: Vec<f32>,
    /// What became of the latest proposals here, oldest first.
    pub votes: Vec<VoteRecord>,
    /// The nodes that it knows.
    pub peers: Vec<Peer>,
    /// The validators that the margin leaves out.
    pub missing: Vec<MissingValidator>,
}

/// A member of the current set that has voted for none of the last few blocks, or cannot be called.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct MissingValidator {
    /// Its index in the set.
    pub index: u32,
    /// Its name.
    #[schema(value_type = Hex32)]
    pub mesh_key: MeshKey,
    /// Where the other validators look for it.
    pub mesh_address: String,
    /// Whether they have a connection to it all the same.
    pub connected: bool,
    /// Whether calls to its state port fail although it is connected, as behind NAT.
    #[serde(default)]
    pub state_port_closed: bool,
}

/// What a validator did about one proposal.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct VoteRecord {
    /// The proposal's epoch.
    pub epoch: u64,
    /// The proposal's view.
    pub view: u64,
    /// The block's height, where the node learnt it.
    pub height: Option<u64>,
    /// Whether it voted, and how soon.
    pub outcome: Outcome,
    /// From its own first sight of the proposal to its vote or abstention.
    pub delay_ms: Option<u64>,
    /// Where that time went.
    pub stages_ms: Stages,
    /// Why it abstained.
    pub reason: Option<String>,
}

/// How a proposal ended for a validator, by its own clock.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Outcome {
    /// It has not decided yet.
    #[default]
    Pending,
    /// It voted within a second.
    OnTime,
    /// It voted later.
    Late,
    /// It did not vote.
    Abstained,
}

/// Another node, as this one sees it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Peer {
    /// Its state address.
    pub address: String,
    /// Whether a connection to it is open.
    pub connected: bool,
    /// The round trip to it, once measured.
    pub round_trip_ms: Option<f64>,
}
