//! The size of block that this validator asks the leaders to keep to. No I/O.
//!
//! Behind a backlog, blocks are as large as a quorum can take, and whoever is slower never votes on time. So a
//! validator has a *wish* while it is filling or has lately been late. [The leaders](super::holding) decide how far to heed it.

use std::time::Duration;

use super::holding::LEAST_FLOOR;
use crate::params::Timing;

const FIRST: usize = 2000;
/// So many late votes in a row are more than a few faulty leaders can cause.
const LATE_VOTES: usize = 4;
/// So many on time end a complete validator's wish. Duty takes 30.
const TIMELY_VOTES: usize = 40;
/// Votes that all take less of a block time let the wish grow, and one that takes more than the second shrinks it.
const QUICK: f64 = 0.4;
const CLOSE: f64 = 0.6;

#[derive(Debug)]
pub(crate) struct Wish {
    timing: Timing,
    size: usize,
    /// The share of a block time that the slowest of the latest votes took. It fades by a tenth with each.
    slowest: f64,
    /// Each in a row.
    late: usize,
    timely: usize,
    is_behind: bool,
}

impl Wish {
    pub fn new(timing: Timing) -> Self {
        Self { timing, size: FIRST, slowest: 0.0, late: 0, timely: 0, is_behind: false }
    }

    /// Learns from a notarized block of so many `transfers`, if it arrived, that this node `took` so long over, if it finished.
    pub fn record(&mut self, transfers: Option<usize>, took: Option<Duration>) {
        let transfers = transfers.unwrap_or(self.size);
        let share = took.map_or(1.0, |it| it.div_duration_f64(self.timing.block).min(1.0));
        self.slowest = share.max(0.9 * self.slowest);
        let times = |factor: f64| (transfers as f64 * factor) as usize;
        if share <= CLOSE {
            // Reading ahead hides a block's cost until it is nearly too high, so a quick vote proves little room.
            self.size = self.size.max(times(1.0 + (QUICK - self.slowest).max(0.0) / 2.0));
        } else if transfers > LEAST_FLOOR {
            self.size = self.size.min(times(0.5 / share));
        }
        if share < 1.0 {
            (self.late, self.timely) = (0, self.timely + 1);
        } else if transfers > LEAST_FLOOR {
            (self.late, self.timely) = (self.late + 1, 0);
        }
        self.is_behind = (self.is_behind || self.late >= LATE_VOTES) && self.timely < TIMELY_VOTES;
    }

    pub fn size(&self, is_filling: bool) -> Option<usize> {
        (is_filling || self.is_behind).then_some(self.size)
    }
}
