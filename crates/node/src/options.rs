//! Ways of running that exist only for tests and comparisons. A default build has none.

use kestrel_sync::ServerConfig;

/// See [`run`](crate::run()).
#[derive(Clone, Debug, Default)]
pub struct Options {
    /// The ways in which to attack other nodes.
    #[cfg(feature = "adversary")]
    pub misbehave: Vec<Misbehave>,
    /// The share of chances to do so that are taken, from 0 to 1.
    #[cfg(feature = "adversary")]
    pub misbehave_share: f64,
    /// A simpler way to join.
    #[cfg(feature = "baselines")]
    pub baseline: Option<Baseline>,
}

/// One way to attack.
#[cfg(feature = "adversary")]
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
#[value(rename_all = "snake_case")]
pub enum Misbehave {
    /// Flip a bit in a reply
    Corrupt,
    /// Leave a needed node out of a reply
    Omit,
    /// Claim that the state was pruned
    Missing,
    /// Never reply
    Stall,
    /// Reply truly, but very slowly
    Drip,
    /// Reply with well-formed nodes under no root
    Junk,
    /// Offer an old head
    StaleHead,
    /// Offer a head that no quorum signed
    ForgeHead,
    /// Propose a wrong state root
    BadRoot,
}

/// A way to join that Kestrel's is measured against.
#[cfg(feature = "baselines")]
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Baseline {
    /// Neither vote nor answer until the whole state is held
    #[value(alias = "download")]
    DownloadFirst,
    /// Fetch what a block needs by hash, a page of nodes in each round trip
    NodeByNode,
    /// Ask the same three peers as everybody else, and serve without a budget
    Stampede,
}

impl Options {
    /// How the node serves state to others.
    pub(crate) fn serving(&self) -> ServerConfig {
        let config = ServerConfig {
            #[cfg(feature = "adversary")]
            misbehave: self.spoiled_replies(),
            ..ServerConfig::default()
        };
        #[cfg(feature = "baselines")]
        if self.stampedes() {
            return ServerConfig { bytes_a_second: u64::MAX, cores: 1e6, ..config };
        }
        config
    }

    /// How it fetches state from them.
    pub(crate) fn syncing(&self, fill: bool) -> kestrel_sync::Config {
        kestrel_sync::Config {
            fill,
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

#[cfg(feature = "adversary")]
impl Options {
    fn spoiled_replies(&self) -> kestrel_sync::Misbehave {
        use kestrel_sync::Spoil;
        let spoil = |mode: &Misbehave| match mode {
            Misbehave::Corrupt => Some(Spoil::Corrupt),
            Misbehave::Omit => Some(Spoil::Omit),
            Misbehave::Missing => Some(Spoil::Missing),
            Misbehave::Stall => Some(Spoil::Stall),
            Misbehave::Drip => Some(Spoil::Drip),
            Misbehave::Junk => Some(Spoil::Junk),
            Misbehave::StaleHead | Misbehave::ForgeHead | Misbehave::BadRoot => None,
        };
        let modes = self.misbehave.iter().filter_map(spoil).collect();
        kestrel_sync::Misbehave { modes, share: self.misbehave_share, seed: rand::random() }
    }

    pub(crate) fn false_heads(&self) -> kestrel_chain::Misbehave {
        kestrel_chain::Misbehave {
            stale_head: self.misbehave.contains(&Misbehave::StaleHead),
            forge_head: self.misbehave.contains(&Misbehave::ForgeHead),
            share: self.misbehave_share,
        }
    }

    pub(crate) fn bad_roots(&self) -> f64 {
        if self.misbehave.contains(&Misbehave::BadRoot) { self.misbehave_share } else { 0.0 }
    }
}
