//! How many transfers the quorum can take in a block. No I/O.
//!
//! **The size falls by a step with each proposal that took the quorum most of a block time, and rises by one with
//! each other.** So it rests where half are late, and the quorum's slowest member is never idle. That needs no
//! validator's word. One whose vote is not needed has no say, and a faulty leader can make only its own proposal
//! late, so a third of them cannot outweigh the rest. Where the quorum keeps time there is no size at all, and the
//! chain's limit and the leader's clock end a block. Until late proposals have come in two long runs, the size leaps
//! back up. See `journal/consensus/quorums-pace.md`.

use std::{collections::VecDeque, time::Duration};

use commonware_consensus::types::Round;

use crate::params::Timing;

/// The share of a block time after which a proposal is late. The slowest member has been at work on its slices
/// since long before, so it is busy all the time at less than a whole one.
const AIM: f64 = 0.85;
const STEP: f64 = 1.1;
/// The step up after two blocks that each took under this share of the aim.
const QUICK_STEP: f64 = 1.3;
const QUICK: f64 = 0.6;
/// A late proposal brings the size down to so many times the largest recent block, from where the steps begin.
const HEADROOM: f64 = 2.0;
/// A size of so many times that block holds nothing back, and is forgotten.
const UNUSED: f64 = 2.5;
const RECENT: usize = 16;
/// Until a quorum has shown itself to be the limit, a block in time may be followed by one of so many times its size.
const LEAP: [f64; 2] = [2.0, 4.0];
/// It has shown that by two runs of late proposals, with under so many timely ones between them. One is an outage.
const DOUBT: usize = 32;
/// So many overdue views in a row cannot wait for steps. With a third of the leaders faulty, all are theirs once in 81.
const RUN: usize = 4;
/// Steps end here. If such blocks are late, that is for links and syncs, which smaller ones would wait for too.
const SMALL: f64 = 1000.0;
/// The aim is then so many times their time.
const OVER_DELAY: f64 = 1.3;
/// Little enough for any machine that can execute an empty block.
const LEAST: f64 = 250.0;

#[derive(Debug)]
pub(crate) struct BlockSize {
    timing: Timing,
    size: f64,
    /// A leader counts once for a turn, however many blocks it proposes.
    latest: Round,
    /// The transfers of the latest notarized blocks and the quorum's time for each, newest first.
    recent: VecDeque<(f64, Duration)>,
    /// The time that even a small block has been found to take.
    delay: Duration,
    /// Proposals in a row that were not late.
    timely: usize,
    /// Those in a row that were.
    late: usize,
    /// Each run of those that is too long to be the liars' adds [`DOUBT`], and each timely one takes 1.
    doubt: usize,
    /// Proposals in a row that failed or nearly did, and the transfers of the largest.
    overdue: (usize, f64),
    /// Views that have timed out since a block last reached this node.
    timeouts: usize,
}

impl BlockSize {
    pub fn new(timing: Timing) -> Self {
        let (recent, delay, timely, late, doubt, overdue, timeouts) = Default::default();
        Self {
            timing,
            size: f64::INFINITY,
            latest: Round::zero(),
            recent,
            delay,
            timely,
            late,
            doubt,
            overdue,
            timeouts,
        }
    }

    /// The most transfers for a block that is begun now.
    pub fn limit(&self) -> usize {
        self.size as usize
    }

    /// Notes that a leader's block has reached this node.
    pub fn saw_block(&mut self) {
        self.timeouts = 0;
    }

    /// Notes that a view was given up after so long. One whose leader was skipped is shorter than a
    /// timeout, and a halt is longer. Blocks that never arrive are never [recorded](Self::record).
    pub fn view_failed(&mut self, took: Duration) {
        if (self.timing.block..self.timing.halt()).contains(&took) {
            self.timeouts += 1;
            if self.timeouts >= RUN {
                self.cut(kestrel_ledger::MAX_TRANSFERS as f64, 2.0);
            }
        }
    }

    /// Learns from a proposal for which a quorum `took` so long to vote, or never did. If no validator is
    /// `to_spare`, the absent ones are all the faulty ones, so a failure is believed sooner.
    pub fn record(
        &mut self,
        round: Round,
        transfers: usize,
        took: Option<Duration>,
        to_spare: bool,
    ) {
        if round <= self.latest {
            return;
        }
        self.latest = round;
        let (transfers, allowed) = (transfers as f64, self.size);
        let is_usual = transfers <= HEADROOM * self.largest();
        if let Some(took) = took {
            self.recent.truncate(RECENT - 1);
            self.recent.push_front((transfers, took));
            self.delay = self.delay.min(took);
        }
        let (took, overdue) = (took.unwrap_or(self.timing.silence()), self.timing.block * 2);
        let aim = self.timing.block.mul_f64(AIM).max(self.delay.mul_f64(OVER_DELAY)).min(overdue);
        // An outage or a stall makes a block of the usual size late, and behind it blocks must be free to grow.
        let is_first = if took > overdue { self.overdue.0 == 0 } else { self.timely >= RUN };
        let is_excused = self.size.is_infinite() && (transfers <= SMALL || (is_first && is_usual));
        self.late = if took > aim { self.late + 1 } else { 0 };
        if self.late == if to_spare { RUN } else { 1 } {
            self.doubt = (self.doubt + DOUBT).min(3 * DOUBT);
        }
        if took <= aim {
            self.rise(transfers, aim);
            self.leap(transfers, aim.div_duration_f64(took));
        } else if is_excused {
            // The block after an outage is often late too, so it keeps its excuse.
            if took <= overdue {
                self.timely = 0;
            }
        } else {
            let step = if took > overdue && !to_spare { 1.5 } else { STEP };
            self.fall(transfers * aim.div_duration_f64(took), step);
        }

        let (run, largest) = self.overdue;
        if took > overdue {
            self.overdue = (run + 1, largest.max(transfers));
            let (believed, by) = if to_spare { (RUN, 2.0) } else { (2, 2.5) };
            if run + 1 >= believed && self.overdue.1 > LEAST {
                self.cut(self.overdue.1.max(self.largest()), by);
            }
        } else if transfers >= largest.min(allowed) / 2.0 {
            // A faulty leader's quick, empty block does not show that the others' have ceased to fail.
            self.overdue = (0, 0.0);
        }
    }

    fn rise(&mut self, transfers: f64, aim: Duration) {
        self.timely += 1;
        // A slow leader's small block does not show that larger ones would cease to be late.
        if transfers < self.size / 2.0 && self.timely < RUN {
            return;
        }
        let is_quick = |&(transfers, took): &(f64, Duration)| {
            took < aim.mul_f64(QUICK) && transfers >= self.size / 4.0
        };
        self.size *= if self.recent.iter().take(2).all(is_quick) { QUICK_STEP } else { STEP };
        if self.size > UNUSED * self.largest().max(SMALL) {
            self.size = f64::INFINITY;
        }
    }

    /// The quorum had `room` for so many times a block's time. Steps alone take a minute to undo an outage, and
    /// never outrun liars that have half of the turns, as they may while incomplete validators rest.
    fn leap(&mut self, transfers: f64, room: f64) {
        if self.doubt <= DOUBT {
            self.size = self.size.max(transfers.min(self.size) * room.clamp(LEAP[0], LEAP[1]));
        }
        self.doubt = self.doubt.saturating_sub(1);
    }

    /// A late proposal would have been in time with `fitting` transfers, if all of its time was theirs.
    fn fall(&mut self, fitting: f64, step: f64) {
        self.timely = 0;
        let most = self.size.min(fitting.max(HEADROOM * self.largest()));
        self.size = (most / step).max(self.size.min(SMALL));
        let latest = self.recent.iter().take(RUN);
        if self.size <= SMALL && latest.clone().all(|(transfers, _)| *transfers <= SMALL) {
            self.delay = latest.map(|(_, took)| *took).min().unwrap_or_default();
        }
    }

    fn cut(&mut self, from: f64, by: f64) {
        self.size = (self.size.min(from) / by).max(LEAST);
    }

    fn largest(&self) -> f64 {
        self.recent.iter().map(|(transfers, _)| *transfers).fold(0.0, f64::max)
    }
}

#[cfg(test)]
mod model;
#[cfg(test)]
mod runs;
#[cfg(test)]
mod tests;
