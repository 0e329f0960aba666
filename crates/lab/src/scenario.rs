//! What a run does: the network, its links, the load, a timeline of steps, and the limits.
//!
//! A scenario is plain data. Unknown keys are errors, so that a misspelt limit cannot pass
//! silently. `docs/lab.md` says how to write and run one.

mod attack;
mod file;
mod model;
mod span;
mod step;
mod target;

use std::{collections::BTreeMap, ops::Range};

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};

pub use self::{
    attack::AttackKind,
    file::{Override, read},
    model::Model,
    span::Span,
    step::{
        Action, Disk, Ending, Junk, JunkKind, Launch, Milestone, Outage, Outages, Port, Step, Wait,
    },
    target::{Group, Target},
};

/// A node's place in `nodes.json`.
pub type Node = usize;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Scenario {
    pub about: String,
    pub timeline: Vec<Step>,
    pub network: Network,
    /// Without this, and without a step that needs links, nodes talk over plain loopback.
    pub links: Option<Links>,
    pub load: Load,
    pub watch: Watch,
    pub limits: Limits,
    /// With this the nodes are hollow, and every figure is modelled.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub model: Option<Model>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Network {
    pub validators: usize,
    /// How many validators, the last ones, get no state.
    pub blank: usize,
    pub followers: usize,
    /// How many validators, the last ones, the scenario treats as joiners. By default the blank.
    pub joining: Option<usize>,
    pub accounts: u64,
    pub retain_blocks: u64,
    /// Cores reserved for each node, if the machine has enough. 0 pins nothing.
    pub cores: usize,
    /// Cores reserved for each joiner, in place of `cores`.
    pub joiner_cores: Option<usize>,
    /// What the nodes run as. They take these in turn.
    pub processors: Vec<Processor>,
    /// The memory that each node believes its machine to have, in MiB. If the state does not fit
    /// beside the node's own `memory_mb`, it is read directly from the disk. Nothing enforces it.
    pub machine_mb: Option<u32>,
    // With it a join fits a machine whose disk is too small. The gain was not measured. It is off
    // because the joiner's disk is then not tested. Turn it on only if there is no room. See
    // journal/joining/kestrel-scale.md.
    /// Keeps the homes of the nodes that start blank in memory, where the disk has no room.
    pub blank_in_memory: bool,
    /// Cargo features for the nodes that start with state. The lab builds that binary.
    pub full_features: Vec<String>,
    /// Further arguments for `kestrel testnet`.
    pub testnet_args: Vec<String>,
}

impl Default for Network {
    fn default() -> Self {
        Self {
            validators: 4,
            blank: 0,
            followers: 0,
            joining: None,
            accounts: 100_000,
            retain_blocks: 120,
            cores: 0,
            joiner_cores: None,
            processors: Vec::new(),
            machine_mb: None,
            blank_in_memory: false,
            full_features: Vec::new(),
            testnet_args: Vec::new(),
        }
    }
}

impl Network {
    pub fn nodes(&self) -> usize {
        self.validators + self.followers
    }

    /// The joining validators and all followers.
    pub fn joiners(&self) -> Range<Node> {
        self.validators - self.joining.unwrap_or(self.blank)..self.nodes()
    }

    pub fn cores_of(&self, node: Node) -> usize {
        self.joiner_cores.filter(|_| self.joiners().contains(&node)).unwrap_or(self.cores)
    }

    pub fn processor_of(&self, node: Node) -> Processor {
        self.processors.iter().cycle().nth(node).copied().unwrap_or(Processor::Host)
    }

    /// How many more accounts the filler adds to the first state.
    pub fn computed_accounts(&self) -> u64 {
        let words = self.testnet_args.iter().flat_map(|it| it.split('='));
        words.skip_while(|it| *it != "--filler").nth(1).and_then(|it| it.parse().ok()).unwrap_or(0)
    }

    pub fn starts_blank(&self, node: Node) -> bool {
        node >= self.validators - self.blank
    }
}

/// The instructions that a node is shown. It gets none that this machine lacks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Processor {
    /// All that this machine has.
    Host,
    /// AVX2 and those for SHA-256, but no AVX-512, as on Zen 2 and 3.
    Avx2Sha,
    /// AVX2 alone, as on Broadwell.
    Avx2,
}

impl Processor {
    pub fn name(self) -> &'static str {
        match self {
            Self::Host => "host",
            Self::Avx2Sha => "avx2_sha",
            Self::Avx2 => "avx2",
        }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Links {
    /// A symmetric table of round trips between sites. Nodes take the sites in turn.
    pub round_trip_ms: Vec<Vec<f64>>,
    /// Puts the joiners, and only them, at this site.
    pub joiner_site: Option<usize>,
    /// Caps every node, each way.
    pub mbit_s: Option<f64>,
    /// Caps each joiner, each way, in place of `mbit_s`.
    pub joiner_mbit_s: Option<f64>,
    /// A capped link drops what would wait longer than this.
    pub queue_ms: f64,
    pub mtu: u16,
    /// The share of packets between nodes that is lost. This is no fault, and no `heal` ends it.
    pub loss: f64,
    /// How many packets in a row a path loses, on average. At 1 each is lost by itself.
    pub loss_burst: f64,
    /// Each way of each path is longer by up to this much, which changes all the time.
    pub jitter_ms: f64,
    /// The nodes get Cubic and buffers of 208 KB, as on a Linux that nobody has tuned.
    pub stock_host: bool,
    /// No UDP passes between nodes, as behind a firewall that lets only TCP in.
    pub blocks_udp: bool,
}

impl Default for Links {
    fn default() -> Self {
        Self {
            round_trip_ms: vec![vec![0.0]],
            joiner_site: None,
            mbit_s: None,
            joiner_mbit_s: None,
            queue_ms: 100.0,
            mtu: 60_000,
            loss: 0.0,
            loss_burst: 1.0,
            jitter_ms: 0.0,
            stock_host: false,
            blocks_udp: false,
        }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Load {
    /// Valid transfers a second.
    pub rate: Span,
    /// After so many seconds, each range here is drawn again and other accounts are the busiest.
    pub change_s: Option<Span>,
    /// The rate rises evenly from nothing over the run's first so many seconds.
    pub ramp_s: u32,
    /// The nodes that take them.
    pub to: Target,
    pub senders: Senders,
    /// Shares of receivers: outside the hot 5%, not yet in the ledger, and ground to share a
    /// prefix. The rest are hot.
    pub cold: Span,
    pub new: f64,
    pub ground: f64,
    /// Ground keys are the closest pairs among 2^bits, and share about 2 * bits - 12 or more.
    pub ground_bits: u32,
    /// If set, the ground keys are instead all of those 2^bits that begin with so many zero bits,
    /// up to 8.
    pub crowd_bits: Option<u32>,
    /// The exponent of a Zipf law over the hot accounts. Without it they are equally likely.
    pub zipf: Option<Span>,
    /// The same for the receivers, in place of `zipf`.
    pub receiver_zipf: Option<Span>,
    /// Draws hot and cold receivers from so many addresses outside genesis, a twentieth of them hot.
    pub receivers: Option<u64>,
    /// The share of payments that go in bundles, once the chain has protocol 3, and the most in one.
    pub bundles: f64,
    pub rows: usize,
    /// The share of those bundles that are from shared accounts, and the threshold and keys of these.
    pub shared: f64,
    pub policy: [u8; 2],
    /// Invalid transfers, sent on top, as a share of the valid ones.
    pub invalid: f64,
    /// The share of accepted requests that are sent again through another node, without need.
    pub resend: f64,
    /// The share of accepted requests after which the client moves on to the next node.
    pub rotate: f64,
    /// Whether clients wait while a node says that it holds what is overdue, as the shipped ones do. Copies
    /// are the harder load, so scenarios with faults turn it off.
    pub asks: bool,
}

impl Default for Load {
    fn default() -> Self {
        // Every sender is hot, so 80% of hot receivers put 90% of all picks on the hot accounts.
        Self {
            rate: Span::Fixed(3000.0),
            change_s: None,
            ramp_s: 0,
            to: Target::Group(Group::Full),
            senders: Senders::All(SendersKind::Hot),
            cold: Span::Fixed(0.18),
            new: 0.02,
            ground: 0.0,
            ground_bits: 22,
            crowd_bits: None,
            zipf: None,
            receiver_zipf: None,
            receivers: None,
            bundles: 0.0,
            rows: 4,
            shared: 0.1,
            policy: [2, 3],
            invalid: 0.001,
            resend: 0.0,
            rotate: 0.0,
            asks: true,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(untagged, expecting = "\"hot\", \"cold\", or the share that is cold")]
pub enum Senders {
    All(SendersKind),
    ColdShare(Span),
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum SendersKind {
    /// Drawn from the hot accounts.
    Hot,
    /// Each account with a key in turn, so that none sends twice before all have.
    Cold,
}

/// How closely the nodes are watched.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Watch {
    /// Probes a second to each node that is being measured.
    pub probes: f64,
    /// Further cold queries a second to each of them.
    pub cold_queries: f64,
    // 2,000 cold queries a second take 1,700 packets a second with it, and 7,200 without. It is off
    // so that scenarios test the protocol that most clients speak. Turn it on for a flood of
    // queries. See journal/network/query-floods.md.
    /// Whether all queries for accounts go over HTTP/2.
    pub http2: bool,
    /// Questions a second, to each node, about what became of a transfer that is final.
    pub fates: f64,
    /// Queries a second, to each node, for many accounts at one height.
    pub bulk_queries: f64,
    /// How many accounts each of those names.
    pub bulk_accounts: usize,
    /// How many accounts, the first ones, have their payments streamed from each node.
    pub payments: u64,
    /// Probes a second to each other node.
    pub background_probes: f64,
    /// Between statuses of a measured node. The others are asked a fifth as often.
    pub status_ms: u64,
    /// Queries in an audit.
    pub audit: usize,
    /// Votes in a row, and seconds of good answers, that make duty.
    pub streak: usize,
    /// Whether the record keeps the signatures of votes: with hundreds of nodes, most of its bytes.
    pub signatures: bool,
    /// The share of probes that ask for a proof, and for a height that a good answer would have.
    pub proofs: f64,
    // It is the only independent check of a computed state's roots. It is off because it takes
    // minutes at the real size. Turn it on after a change to the trie or the store. See
    // journal/bugs/testing/bug-checks-that-were-weakened.md.
    /// Whether the judge hashes the whole state, to check the last block's root at any size.
    pub last_root: bool,
}

impl Default for Watch {
    fn default() -> Self {
        Self {
            probes: 50.0,
            cold_queries: 0.0,
            http2: false,
            fates: 0.0,
            bulk_queries: 0.0,
            bulk_accounts: 16,
            payments: 0,
            background_probes: 2.0,
            status_ms: 200,
            audit: 3000,
            streak: 30,
            last_root: false,
            signatures: true,
            proofs: 0.0,
        }
    }
}

/// What must hold besides the promises and the timeline's own waits. A limit whose figure could
/// not be measured has not held.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Limits {
    // It makes a run fail if a joiner is slow, and makes nothing faster. It is off because times
    // mean little on a busy machine. Turn it on for a scenario that measures a join. See
    // journal/testing/lab.md.
    /// All five gates on the time to duty.
    pub gates: bool,
    pub duty_s: Option<f64>,
    /// The same, counted from the end of any halt that came before duty could be shown.
    pub duty_with_quorum_s: Option<f64>,
    /// From the end of a window's backlog to the duty of each node that was started blank.
    pub duty_after_drain_s: Option<f64>,
    /// From such a node's start until its status names its link as the reason why it is off duty.
    pub slow_link_s: Option<f64>,
    pub complete_s: Option<f64>,
    /// A returning node's time until it is complete, over that of the same node when blank.
    pub complete_over_blank: Option<f64>,
    /// Not for a node that left complete and is so again, since it had next to nothing to fetch.
    pub fill_mb_per_s: Option<f64>,
    pub votes_on_time: Option<f64>,
    pub vote_p99_ms: Option<f64>,
    /// By how much a joiner's votes may be later than the full nodes'.
    pub vote_p50_over_full_ms: Option<f64>,
    pub vote_p99_over_full_ms: Option<f64>,
    pub probes_good: Option<f64>,
    pub cold_queries_good: Option<f64>,
    pub jumps: Option<f64>,
    pub cold_query_p99_ms: Option<f64>,
    pub fetched_twice: Option<f64>,
    pub refill: Option<f64>,
    /// The longest that any fill stands still, from the last start of a node on.
    pub fill_pause_s: Option<f64>,
    /// How far off a blank node's time left is, as a share of the truth.
    pub time_left_error: Option<f64>,
    pub blocks_per_s: Option<f64>,
    pub largest_gap_s: Option<f64>,
    pub finality_p50_ms: Option<f64>,
    pub finality_p99_ms: Option<f64>,
    pub finality_max_ms: Option<f64>,
    /// How much later any transfer may be final than most that fell due in the same second.
    pub overtaken_ms: Option<f64>,
    /// The shares of votes on time and of good answers, of the nodes that no fault has touched.
    pub untouched_votes_on_time: Option<f64>,
    pub untouched_answers_good: Option<f64>,
    /// Transfers finalized, as a share of those due.
    pub finalized: Option<f64>,
    /// How soon the backlog with which a window begins is gone, and the transfers a second until then.
    pub drain_s: Option<f64>,
    pub drain_per_s: Option<f64>,
    /// What the blocks that left a backlog held, as a share of what they could have.
    pub blocks_filled: Option<f64>,
    /// In a modelled run: copies forwarded for each final transfer, and the share that a busy host
    /// added to the nodes' work.
    pub copies: Option<f64>,
    pub host_added: Option<f64>,
    /// The share of queries that honest nodes refuse or leave unanswered.
    pub refused: Option<f64>,
    pub cpu_ms_per_block: Option<f64>,
    /// Of each node, without the time of its filler.
    pub cpu_us_per_transfer: Option<f64>,
    /// The least that each node reads from its disk and merges. They show that a cost is the steady state's.
    pub read_bytes_per_transfer: Option<f64>,
    pub merged_bytes_per_transfer: Option<f64>,
    /// The least that each node gets from those with which it shares its reads.
    pub shared_bytes_per_transfer: Option<f64>,
    pub heap_mb: Option<f64>,
    pub state_growth: Option<f64>,
    pub slowdown: Option<f64>,
    pub busiest_server: Option<f64>,
    /// The mean and the busiest node's upload during the first join, over those before.
    pub upload: Option<f64>,
    /// From a join's start to the next final block.
    pub next_block_s: Option<f64>,
    /// From `add_validator` to the node's first vote.
    pub first_vote_s: Option<f64>,
    /// Blocks of an added validator's first epoch that came before its first vote.
    pub blocks_before_vote: Option<f64>,
    /// Further limits, each for the window of that name alone.
    pub during: BTreeMap<String, Limits>,
}

impl Scenario {
    /// The links to emulate, if any are asked for or a step needs them.
    pub fn links_needed(&self) -> Option<Links> {
        let needed = self.timeline.iter().any(|step| step.action.needs_links());
        self.links.clone().or_else(|| needed.then(Links::default))
    }

    /// Leaves only what holds however slow the machine is.
    pub fn drop_times(&mut self) {
        self.limits = Limits::default();
        for step in &mut self.timeline {
            if let Action::Wait(Wait { until: Some(until @ Milestone::Duty), .. }) =
                &mut step.action
            {
                *until = Milestone::Working;
            }
        }
    }

    pub fn check(&self) -> Result<()> {
        let Self { network, load, watch, .. } = self;
        ensure!(
            network.blank.max(network.joining.unwrap_or(0)) < network.validators,
            "at least one validator must be neither blank nor joining"
        );
        ensure!(network.accounts >= 2000, "the load needs at least 2,000 accounts");
        ensure!(load.cold.high() + load.new + load.ground <= 1.0, "the receivers' shares exceed 1");
        ensure!(load.change_s.is_none_or(|span| span.low() > 0.0), "`change_s` must be above 0");
        let mut exponents = load.zipf.iter().chain(&load.receiver_zipf);
        ensure!(exponents.all(|span| span.low() >= 0.0), "a Zipf exponent cannot be negative");
        for step in &self.timeline {
            if let Action::Outages(Outages { kinds, away_s, .. }) = &step.action {
                ensure!(
                    !kinds.is_empty() && away_s.low() > 0.0,
                    "outages need a kind and a length"
                );
            }
        }
        ensure!((12..=28).contains(&load.ground_bits), "`ground_bits` is from 12 to 28");
        ensure!(watch.streak > 0 && watch.status_ms > 0, "`streak` and `status_ms` cannot be 0");
        if let Some(Links { round_trip_ms: table, joiner_site, loss_burst, jitter_ms, .. }) =
            &self.links
        {
            ensure!(*loss_burst >= 1.0, "`loss_burst` is at least 1");
            ensure!((0.0..=1e4).contains(jitter_ms), "`jitter_ms` is from 0 to 10000");
            let sites = table.len();
            let square = sites > 0 && table.iter().all(|row| row.len() == sites);
            ensure!(square, "`round_trip_ms` must be a square table");
            ensure!(
                joiner_site.is_none_or(|site| site < sites && sites > 1),
                "`joiner_site` must be one of at least two sites"
            );
        }
        Ok(())
    }
}
