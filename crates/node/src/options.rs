//! Ways of running for one start. All but the first exist only for tests and comparisons, in no default build.

use kestrel_sync::ServerConfig;
use kestrel_work::Background;

/// See [`run`](crate::run()).
#[derive(Clone, Debug, Default)]
pub struct Options {
    /// Whether to start although the trusting period has run out.
    pub accepts_expired: bool,
    /// How to attack other nodes.
    #[cfg(feature = "adversary")]
    pub adversary: crate::Adversary,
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
