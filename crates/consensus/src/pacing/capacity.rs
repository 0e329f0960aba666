//! What this validator can execute in a second, and what a quorum can by its members' word. No I/O.

use std::{collections::VecDeque, time::Duration};

use crate::params::Timing;

const BLOCKS: usize = 9;
/// So many of them must have kept it busy for half a block time. In a smaller block, fixed costs would pass for
/// costs of each transfer.
const TELLING: usize = 3;
/// Blocks that are too large only come less often, and those that are too small carry less.
const HEADROOM: f64 = 1.15;
const LEAST: usize = 250;
pub(crate) const NO_LIMIT: u32 = u32::MAX;

#[derive(Debug)]
pub(crate) struct Capacity {
    timing: Timing,
    /// The transfers of the latest blocks, and for how long each kept this node busy.
    blocks: VecDeque<(usize, Duration)>,
}

impl Capacity {
    pub fn new(timing: Timing) -> Self {
        Self { timing, blocks: VecDeque::new() }
    }

    pub fn record(&mut self, transfers: usize, busy: Duration) {
        self.blocks.truncate(BLOCKS - 1);
        self.blocks.push_front((transfers, busy));
    }

    /// Transfers a second.
    pub fn report(&self) -> u32 {
        let telling = self.blocks.iter().filter(|(_, busy)| *busy > self.timing.block / 2);
        if telling.count() < TELLING {
            return NO_LIMIT;
        }
        let (transfers, busy): (Vec<usize>, Vec<Duration>) = self.blocks.iter().copied().unzip();
        (transfers.iter().sum::<usize>() as f64 / busy.iter().sum::<Duration>().as_secs_f64())
            as u32
    }
}

/// The size of a block that comes a `spacing` after its parent, by the `reports` of the validators that are there.
pub(crate) fn of_quorum(mut reports: Vec<u32>, quorum: usize, spacing: Duration) -> usize {
    reports.sort_unstable_by(|a, b| b.cmp(a));
    let slowest = reports.get(quorum - 1).or(reports.last()).copied().unwrap_or(NO_LIMIT);
    LEAST.max((f64::from(slowest) * HEADROOM * spacing.as_secs_f64()) as usize)
}
