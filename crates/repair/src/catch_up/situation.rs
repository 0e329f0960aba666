//! Whether a replay or a jump is the better way over a lag, if peers have the state of the tip. No I/O.
//!
//! A jump puts the node back on duty at once, whatever the lag. But the node is then incomplete
//! until the fill has compared the hash of every cell with a peer's and repaired those that differ.
//! A replay keeps the node complete, and off duty meanwhile. So a lag is replayed if that is quick.

use std::ops::RangeInclusive;

use crate::params::{
    A_TRANSFER, BARE_LAG, BARE_SHARE, BEYOND_A_CRASH, COMPLETE_LAG, FUTILE_JUMPS, KEPT_UP,
    LATE_LAG, PARTIAL_LAG, PATIENT_TRIES, REPLAY_BATCH, REPLAY_TIME, REPLAY_TRIES, SHRUNK,
};

/// What the decision rests on.
#[derive(Clone, Copy, Debug)]
pub(super) struct Situation {
    pub head: u64,
    pub tip: u64,
    /// How many transfers the tip or the last block that was held before it has, whichever has more.
    pub transfers: usize,
    pub complete: bool,
    /// The share of the state that is held.
    pub held: f64,
    /// Whether this node's own archive has the block after the head.
    pub has_next_block: bool,
    /// Whether the disk has lately been too slow for a block's reads.
    pub disk_is_slow: bool,
    /// How many versions peers can be expected to keep.
    pub window: u64,
    /// Replays from this head that failed although peers were in reach.
    pub failures: u32,
    /// Whether the head has not moved since the start.
    pub is_starting: bool,
    /// As [`Jumps::note`] says.
    pub jumps: u32,
}

/// What to do next about a lag.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Step {
    /// Execute these blocks.
    Replay(RangeInclusive<u64>),
    /// Sync the tip's block, and make its root the head.
    Jump,
}

/// Whether jumps have helped.
#[derive(Default)]
pub(super) struct Jumps {
    /// How many there have been since the node last kept up with the chain.
    futile: u32,
    /// The smallest blocks that one of those did not help with.
    transfers: Option<usize>,
    head: u64,
    kept_up: u32,
}

impl Jumps {
    /// Notes a jump over blocks of so many `transfers`.
    pub fn add(&mut self, transfers: usize) {
        self.futile += 1;
        self.transfers = Some(self.transfers.map_or(transfers, |least| least.min(transfers)));
    }

    /// Notes a lag, and returns how many jumps were futile with blocks of about this size or less.
    pub fn note(&mut self, head: u64, tip: u64, transfers: usize) -> u32 {
        let is_next = head == std::mem::replace(&mut self.head, head) + 1;
        self.kept_up = if is_next && tip == head + 1 { KEPT_UP.min(self.kept_up + 1) } else { 0 };
        if self.kept_up == KEPT_UP {
            (self.futile, self.transfers) = (0, None);
        }
        let has_shrunk =
            self.transfers.is_some_and(|then| (transfers as f64) < SHRUNK * then as f64);
        if has_shrunk { 0 } else { self.futile }
    }
}

impl Situation {
    /// `tip` must be above `head`.
    pub fn step(&self) -> Step {
        let lag = self.tip - self.head;
        let longest = match self {
            // Peers have pruned the witnesses that would stand in for the disk, so it would only
            // fall further behind.
            Self { disk_is_slow: true, .. } if lag > self.window.max(BEYOND_A_CRASH) => 0,
            // Were every complete node to jump after a power cut, nobody would hold the new root.
            Self { complete: true, has_next_block: true, .. } => {
                return Step::Replay(self.head + 1..=self.head + 1);
            }
            // It is too slow for the chain until its fill is further on, and each jump sets that back.
            Self { jumps: FUTILE_JUMPS.., failures: ..PATIENT_TRIES, .. } => {
                self.window - self.window / 4
            }
            Self { failures: REPLAY_TRIES.., .. } => 0,
            Self { failures: 0, complete: true, .. } => COMPLETE_LAG.min(self.affordable()),
            Self { failures: 0, held, .. } if *held >= BARE_SHARE => {
                // The witnesses hang from the head's root, which peers must not have pruned.
                PARTIAL_LAG.min(self.window).min(self.affordable())
            }
            _ => BARE_LAG.min(self.window).min(self.affordable()),
        };
        if lag > longest { Step::Jump } else { self.replay() }
    }

    /// The next few blocks, however long the lag.
    pub fn replay(&self) -> Step {
        Step::Replay(self.head + 1..=self.tip.min(self.head + REPLAY_BATCH))
    }

    /// How many blocks can be replayed in good time. A node that has the next one, and not just
    /// from before its start, is running late, and waits only for the witnesses of what it does not hold.
    fn affordable(&self) -> u64 {
        let blocks = REPLAY_TIME.div_duration_f64(A_TRANSFER * self.transfers as u32);
        if self.has_next_block && !self.is_starting {
            LATE_LAG.max((blocks / (1.0 - self.held)) as u64)
        } else {
            BARE_LAG.max(blocks as u64)
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn behind(lag: u64, held: f64) -> Situation {
        let (complete, has_next_block) = (held == 1.0, false);
        Situation {
            head: 100,
            tip: 100 + lag,
            transfers: 0,
            complete,
            held,
            has_next_block,
            disk_is_slow: false,
            window: 120,
            failures: 0,
            is_starting: false,
            jumps: 0,
        }
    }

    #[test]
    fn a_node_that_jumps_do_not_help_jumps_only_before_peers_prune_its_root() {
        let slow =
            |lag| Situation { jumps: FUTILE_JUMPS, failures: REPLAY_TRIES, ..behind(lag, 0.0) };
        assert_eq!(slow(90).step(), Step::Replay(101..=106));
        assert_eq!(slow(91).step(), Step::Jump);
        assert_eq!(Situation { failures: PATIENT_TRIES, ..slow(1) }.step(), Step::Jump);
    }

    #[test]
    fn a_moment_at_the_tip_does_not_show_that_a_jump_has_helped() {
        let mut jumps = Jumps { futile: 2, ..Jumps::default() };
        assert!((100..150).all(|head| jumps.note(head, head + 1 + head % 4 / 3, 0) == 2));
        assert_eq!((150..160).map(|head| jumps.note(head, head + 1, 0)).min(), Some(0));
    }

    #[test]
    fn futile_jumps_are_tried_once_more_whenever_blocks_are_far_smaller_than_at_any_of_them() {
        let mut jumps = Jumps::default();
        [30_000, 20_000].into_iter().for_each(|transfers| jumps.add(transfers));
        assert_eq!([15_000, 3000].map(|transfers| jumps.note(100, 110, transfers)), [2, 0]);
        [3000, 30_000].into_iter().for_each(|transfers| jumps.add(transfers));
        assert_eq!(jumps.note(110, 120, 3000), 4);
    }

    #[test]
    fn the_more_is_held_the_longer_the_gap_that_is_replayed() {
        for (held, longest) in [(0.0, 3), (0.5, 16), (1.0, 24)] {
            assert_eq!(behind(1, held).step(), Step::Replay(101..=101));
            assert!(matches!(behind(longest, held).step(), Step::Replay(_)));
            assert_eq!(behind(longest + 1, held).step(), Step::Jump);
        }
    }

    #[test]
    fn few_large_blocks_are_replayed_by_a_node_that_was_away() {
        for held in [0.5, 1.0] {
            let large = |lag| Situation { transfers: 3500, ..behind(lag, held) };
            assert_eq!(large(4).step(), Step::Replay(101..=104));
            assert_eq!(large(5).step(), Step::Jump);
        }
    }

    #[test]
    fn a_node_that_runs_late_jumps_by_the_witnesses_that_it_would_have_to_fetch() {
        let cases = [(3500, 0.5, 8), (3500, 0.9, 16), (32_000, 0.0, 2), (32_000, 0.99, 16)];
        for (transfers, held, longest) in cases {
            let late = |lag| Situation { transfers, has_next_block: true, ..behind(lag, held) };
            assert_ne!(late(longest).step(), Step::Jump);
            assert_eq!(late(longest + 1).step(), Step::Jump);
        }
    }

    #[test]
    fn a_block_that_a_crash_left_unwritten_does_not_make_a_joiner_replay_its_absence() {
        let late = Situation { transfers: 3000, has_next_block: true, ..behind(14, 0.9) };
        assert_ne!(late.step(), Step::Jump);
        assert_eq!(Situation { is_starting: true, ..late }.step(), Step::Jump);
    }

    #[test]
    fn a_complete_node_never_jumps_over_a_block_that_it_has() {
        let after_a_power_cut = Situation { has_next_block: true, failures: 9, ..behind(500, 1.0) };
        assert_eq!(after_a_power_cut.step(), Step::Replay(101..=101));
    }

    #[test]
    fn a_slow_disk_replays_for_as_long_as_peers_have_the_witnesses() {
        let slow = |lag| Situation { has_next_block: true, disk_is_slow: true, ..behind(lag, 1.0) };
        assert_eq!(slow(120).step(), Step::Replay(101..=101));
        assert_eq!(slow(121).step(), Step::Jump);
        assert_eq!(Situation { window: 5, ..slow(40) }.step(), Step::Replay(101..=101));
    }

    #[test]
    fn only_a_complete_node_replays_from_a_root_that_peers_have_pruned() {
        assert_eq!(Situation { window: 5, ..behind(8, 0.5) }.step(), Step::Jump);
        assert_eq!(Situation { window: 5, ..behind(8, 1.0) }.step(), Step::Replay(101..=106));
    }

    #[test]
    fn no_gap_is_tried_for_ever() {
        for held in [0.0, 0.5, 1.0] {
            assert_eq!(Situation { failures: 1, ..behind(4, held) }.step(), Step::Jump);
            assert_eq!(Situation { failures: REPLAY_TRIES, ..behind(1, held) }.step(), Step::Jump);
        }
    }
}
