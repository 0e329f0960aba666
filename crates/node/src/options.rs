//! Ways of running for one start. All but the first two exist only for tests and comparisons, in no default build.

use kestrel_sync::ServerConfig;
use kestrel_work::Background;

/// See [`run`](crate::run()).
#[derive(Clone, Debug, Default)]
pub struct Options {
    // It lets a node go on from a validator set that is older than the trusting period. The gain
    // was not measured. It is off because keys that have retired since could forge a history. Turn
    // it on for one start or call, after checking the set with someone you trust, if no recent
    // checkpoint can be had. See journal/chain/trusting-period.md.
    /// Whether to start although the trusting period has run out.
    pub accepts_expired: bool,
    // It keeps a second machine ready to take over a validator's key within seconds. It is off because
    // such a node signs nothing. Turn it on for every machine with that key but one. See
    // journal/consensus/one-key-twice.md.
    /// Whether to sign nothing until the node is promoted.
    pub is_standby: bool,
    // With it, tests can attack honest nodes. Such runs found a defect that cost honest leaders 7
    // of 257 turns. It is off because such a node lies. Turn it on for fault tests. See
    // journal/testing/byzantine.md.
    /// How to attack other nodes.
    #[cfg(feature = "adversary")]
    pub adversary: crate::Adversary,
    // It gives figures to compare with: a joiner that downloads first took 52.7 s to be on duty,
    // against about 2 s, and one that fetches by hash cast 0 of 119 votes on time. It is off
    // because these ways are worse. Turn it on only to repeat that comparison. See
    // journal/joining/witnesses.md and journal/joining/herds.md, and journal/runs/benchmarks-earlier.md for the figures.
    /// A simpler way to join.
    #[cfg(feature = "baselines")]
    pub baseline: Option<Baseline>,
}

/// A way to join that Kestrel's is measured against.
#[cfg(feature = "baselines")]
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Baseline {
    /// Neither vote nor answer until the whole state is held
    #[value(alias = "download")]
    DownloadFirst,
    /// Fetch what a block needs by hash, four levels of nodes in each round trip
    NodeByNode,
    /// Ask the same three peers as everybody else, and serve without a budget
    Stampede,
}

impl Options {
    /// How the node serves state to others.
    pub(crate) fn serving(&self) -> ServerConfig {
        let config = ServerConfig {
            #[cfg(feature = "adversary")]
            misbehave: self.adversary.spoiled_replies(),
            ..ServerConfig::default()
        };
        #[cfg(feature = "baselines")]
        if self.stampedes() {
            return ServerConfig { bytes_a_second: u64::MAX, cores: 1e6, ..config };
        }
        config
    }

    /// How it fetches state from them.
    pub(crate) fn syncing(
        &self,
        state: &crate::config::State,
        background: &Background,
    ) -> kestrel_sync::Config {
        kestrel_sync::Config {
            background: background.clone(),
            fill: state.fill,
            recent_bytes: state.recent_bytes(),
            #[cfg(feature = "baselines")]
            node_by_node: self.baseline == Some(Baseline::NodeByNode),
            ..kestrel_sync::Config::default()
        }
    }

    #[cfg(feature = "baselines")]
    pub(crate) fn stampedes(&self) -> bool {
        self.baseline == Some(Baseline::Stampede)
    }
}
