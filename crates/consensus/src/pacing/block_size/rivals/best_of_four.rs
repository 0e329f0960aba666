//! Keeps a limit on blocks that is too high for the machines from halting the chain. No I/O.
//!
//! The chain's limit is the rule for a block's size. But a view fails if its quorum is too slow, and so
//! would every later one. So **a block holds no more than the quorum could vote for in a block time**, going
//! by the best of the last four proposals. A faulty leader can make only its own proposal late.

use std::{collections::BTreeMap, time::Duration};

use kestrel_ledger::MAX_TRANSFERS;

use crate::params::Timing;

/// With a third of the leaders faulty, all of so many samples are theirs for one block in 81.
const SAMPLES: usize = 4;
/// A block of up to this size may take twice as long. Its delay is mostly that of links and syncs,
/// which a smaller one would have too.
const SMALL: usize = 2000;
/// Little enough for any machine that can execute an empty block.
const LEAST: usize = 250;

#[derive(Debug)]
pub(crate) struct BlockSize {
    timing: Timing,
    /// Those of the latest proposals.
    samples: BTreeMap<u64, Sample>,
}

#[derive(Debug)]
struct Sample {
    /// The size that it suggests.
    size: usize,
    /// A small block that was in time, and far from full, does not show that a large one would be late.
    limits: bool,
}

impl BlockSize {
    pub fn new(timing: Timing) -> Self {
        Self { timing, samples: BTreeMap::new() }
    }

    /// Learns from a proposal for which a quorum `took` so long to vote. One that failed counts as twice too late.
    pub fn record(&mut self, round: u64, transfers: usize, took: Option<Duration>) {
        let took = took.unwrap_or(2 * self.timing.certification());
        let fitting = transfers as f64 * self.timing.block.div_duration_f64(took);
        let size = (fitting as usize).max(SMALL.min((2.0 * fitting) as usize));
        let was_too_large = transfers > size.max(LEAST);
        let limits = was_too_large || transfers >= SMALL.min(self.limit() / 2);
        self.samples.insert(round, Sample { size, limits });
        if self.samples.len() > SAMPLES {
            self.samples.pop_first();
        }
    }

    /// The most transfers for a block that is begun now.
    pub fn limit(&self) -> usize {
        let best = self.samples.values().map(|it| it.size).fold(LEAST, usize::max);
        if self.samples.values().any(|it| it.limits) { best } else { MAX_TRANSFERS }
    }
}
