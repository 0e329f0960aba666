//! The table `[model]`: the machines that hollow nodes stand for.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Model {
    /// Real seconds for each modelled one. By default what this machine's cores should need.
    pub slowdown: Option<f64>,
    /// Virtual cores of each node.
    pub cores: u32,
    /// How many times slower than this machine's the median node's cores are.
    pub slowness: f64,
    /// The standard deviation of the logarithm of that, between nodes.
    pub spread: f64,
    /// The share of the median node's speed that node 0 has, if it is starved.
    pub starved: Option<f64>,
    pub sync_ms: f64,
    /// So many joiners, the last ones, really fetch, verify and store their paths.
    pub real_joiners: usize,
    /// Of the work that is not done: the fields of `kestrel_ledger::hollow::Costs`.
    pub costs: BTreeMap<String, f64>,
}

impl Default for Model {
    fn default() -> Self {
        let costs = BTreeMap::new();
        Self {
            slowdown: None,
            cores: 4,
            slowness: 1.0,
            spread: 0.0,
            starved: None,
            sync_ms: 2.0,
            real_joiners: 0,
            costs,
        }
    }
}
