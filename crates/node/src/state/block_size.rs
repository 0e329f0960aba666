//! How many waiting transfers a proposer can afford to look at.
//!
//! Consensus shrinks blocks once the chain has stalled. This keeps it from stalling, and keeps
//! joiners on time: a proposer takes no more than it has lately been able to read and execute in
//! good time, and spreads a burst over a few blocks unless it and the voters are fast enough not
//! to notice.

use std::time::{Duration, Instant};

use kestrel_consensus::Room;

/// Before anything is measured, since after a start the disk is cold. It is also the least to which
/// slow voters can hold a burst: below this, their delay is mostly the network's.
const FIRST: usize = 4000;
const LEAST: usize = 2000;
/// A joiner takes over twice as long as a full node, and has a second with the round trips.
const BURST_BUDGET: Duration = Duration::from_millis(250);
/// For a load that lasts, the chain must keep up even if joiners then do not. Within a second a
/// leader receives one block, executes it and builds the next, so more would only space them out.
const LASTING_BUDGET: Duration = Duration::from_millis(400);
/// How far above the recent mean a block counts as a lasting load.
const HEADROOM: f64 = 1.3;
/// The means are over about so many blocks.
const RECENT: f64 = 8.0;
/// A longer gap between blocks is a failed view, whatever their size.
const LONGEST_GAP: Duration = Duration::from_secs(2);
/// Smaller blocks measure fixed costs.
const LEAST_SAMPLE: usize = 1000;

/// Recent blocks' sizes, and their cost on this machine.
#[derive(Debug, Default)]
pub struct BlockSize {
    per_transfer: Option<Duration>,
    mean: Option<f64>,
    last: Option<Instant>,
    /// By how many seconds blocks have been more than a second apart, on average.
    overrun: f64,
}

impl BlockSize {
    /// Notes how long so many transfers took to read and execute, from when they `began`.
    pub fn executed(&mut self, transfers: usize, began: Instant, took: Duration) {
        let size = transfers as f64;
        self.mean = Some(self.mean.map_or(size, |mean| mean + (size - mean) / RECENT));
        let gap = self.last.replace(began).map(|last| began.saturating_duration_since(last));
        if let Some(gap) = gap.filter(|gap| *gap <= LONGEST_GAP) {
            self.overrun += (gap.as_secs_f64() - 1.0 - self.overrun) / RECENT;
        }
        if transfers >= LEAST_SAMPLE {
            let sample = took / transfers as u32;
            self.per_transfer = Some(self.per_transfer.map_or(sample, |old| (old + sample) / 2));
        }
    }

    /// How many transfers to try. Up to twice the room, since some will turn out not to apply.
    pub fn candidates(&self, room: Room) -> usize {
        self.affordable(room.prompt).min(2 * room.most)
    }

    /// `prompt` is what the other validators can take in a burst.
    fn affordable(&self, prompt: usize) -> usize {
        let (Some(cost), Some(mean)) = (self.per_transfer, self.mean) else { return FIRST };
        // Once blocks come further apart, larger ones carry no more a second, and cost votes.
        let headroom = HEADROOM / (1.0 + self.overrun.max(0.0)).powi(3);
        let lasting = LASTING_BUDGET.div_duration_f64(cost).min(headroom * mean);
        let burst = prompt.max(FIRST).min(BURST_BUDGET.div_duration_f64(cost) as usize);
        burst.max(lasting as usize).max(LEAST)
    }
}

#[cfg(test)]
mod tests {
    use kestrel_ledger::MAX_TRANSFERS;

    use super::*;

    const ANY: usize = usize::MAX;

    fn after(transfers: usize, millis: u64) -> BlockSize {
        let mut size = BlockSize::default();
        size.executed(transfers, Instant::now(), Duration::from_millis(millis));
        size
    }

    #[test]
    fn a_fast_machine_takes_a_burst_whole_and_a_slow_one_spreads_it() {
        assert!(after(3000, 30).affordable(ANY) >= MAX_TRANSFERS);
        assert_eq!(after(4000, 250).affordable(ANY), 5200);
        assert_eq!(after(3000, 3000).affordable(ANY), LEAST);
    }

    #[test]
    fn slow_voters_spread_a_burst_but_cannot_hold_blocks_below_the_load() {
        assert_eq!(after(3000, 30).affordable(5000), 5000);
        assert_eq!(after(3000, 30).affordable(100), FIRST);
        assert_eq!(after(10_000, 100).affordable(100), 13_000);
    }

    /// The size at which blocks settle behind a backlog, if each transfer delays the next block so.
    fn settled(delay: Duration) -> usize {
        let (mut size, cost, mut now) =
            (after(1000, 50), Duration::from_micros(50), Instant::now());
        for _ in 0..100 {
            let transfers = size.affordable(0);
            now += (delay * transfers as u32).max(Duration::from_secs(1));
            size.executed(transfers, now, cost * transfers as u32);
        }
        size.affordable(0)
    }

    #[test]
    fn behind_a_lasting_backlog_blocks_grow_to_what_the_machine_can_do() {
        assert_eq!(settled(Duration::ZERO), 8000);
    }

    #[test]
    fn they_stop_growing_when_that_only_spaces_them_out() {
        assert!((5000..5600).contains(&settled(Duration::from_micros(200))));
    }

    #[test]
    fn a_struggling_chain_overrules_a_fast_machine() {
        assert_eq!(after(3000, 30).candidates(Room { most: 250, prompt: ANY }), 500);
    }

    #[test]
    fn small_blocks_say_nothing_of_the_cost() {
        assert_eq!(after(3, 500).affordable(ANY), FIRST);
    }
}
