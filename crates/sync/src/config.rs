//! A syncer's settings.

use kestrel_work::Background;

use crate::workers::Threads;

/// How a [`Syncer`](crate::Syncer) works.
#[derive(Clone, Debug)]
pub struct Config {
    /// Whether to fetch, in the background, what nothing has asked for.
    pub fill: bool,
    /// Beyond this rate, queries that need a peer are refused.
    pub cold_queries_a_second: u32,
    /// The most memory, in bytes, for the paths of the last few blocks and of those read ahead.
    pub recent_bytes: usize,
    /// Where the store is read and replies are verified.
    pub threads: Threads,
    /// What the fill gives way to, with all of the owner's other background work.
    pub background: Background,
    /// Decides the choice between peers, and where the fill starts. Random by default.
    pub seed: u64,
    // It gains nothing but a comparison: such a joiner cast 0 of 119 votes on time, which is why it
    // is off. Turn it on only to repeat that. See journal/joining/witnesses.md.
    /// Fetch paths by hash, a few levels in each round trip.
    #[cfg(feature = "baselines")]
    pub node_by_node: bool,
    /// Makes the loads' reads slow.
    #[cfg(feature = "adversary")]
    pub slow_disk: Option<crate::SlowDisk>,
}

impl Default for Config {
    fn default() -> Self {
        Self {
            fill: true,
            cold_queries_a_second: 4000,
            recent_bytes: 1 << 30,
            threads: Threads::default(),
            background: Background::default(),
            seed: rand::random(),
            #[cfg(feature = "baselines")]
            node_by_node: false,
            #[cfg(feature = "adversary")]
            slow_disk: None,
        }
    }
}
