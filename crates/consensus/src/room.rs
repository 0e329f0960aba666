//! How large a block the other validators can take. No I/O.
//!
//! The timeouts are fixed, and transfers pile up while views fail. So blocks shrink when the chain
//! stalls, or validators that were once too slow for a full block would be so for ever. What the
//! proposer's own machine can afford is for the application to weigh against this.

use std::time::{Duration, Instant};

use kestrel_ledger::MAX_TRANSFERS;

/// A gap of this many block times is a stall. An absent leader makes a shorter one.
const STALL: f64 = 2.5;
/// The least room while a stall lasts.
const LEAST_ROOM: usize = 250;
/// The least room after one. Many stalls have nothing to do with the size of blocks.
const LEAST_LASTING_ROOM: usize = MAX_TRANSFERS / 4;
/// The share of a block time in which a quorum should have voted. The rest is for those who are
/// slower than the quorum, joiners above all.
const PROMPT: f64 = 0.5;
/// Smaller blocks measure the network, and not the work.
const LEAST_SAMPLE: usize = 1000;

/// What the other validators can take, in transfers.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Room {
    /// The most to put in the block. Below the ledger's limit only while the chain struggles.
    pub most: usize,
    /// About the most that they have lately voted on with time to spare. Only a load that lasts is
    /// worth going above it.
    pub prompt: usize,
}

/// Works out the [`Room`] from how recent blocks fared.
#[derive(Debug)]
pub(crate) struct Gauge {
    block_time: Duration,
    /// Halved by a stall, and up by half with each timely block. So a third of the leaders cannot
    /// wear it down by stalling.
    most: usize,
    prompt: Option<usize>,
    height: Option<u64>,
    /// When that height was first proposed, or else when this validator started.
    rose: Instant,
}

impl Gauge {
    pub fn new(block_time: Duration, started: Instant) -> Self {
        Self { block_time, most: MAX_TRANSFERS, prompt: None, height: None, rose: started }
    }

    /// Records when a proposal at `height` was first seen.
    pub fn saw(&mut self, height: u64, at: Instant) {
        if self.height.is_none_or(|newest| height > newest) {
            self.most = match self.stalls(at) {
                0 => (self.most + self.most / 2).min(MAX_TRANSFERS),
                _ => (self.most / 2).max(LEAST_LASTING_ROOM),
            };
            (self.height, self.rose) = (Some(height), at);
        }
    }

    /// Records how long after its first sight a block of so many transfers was notarized.
    pub fn notarized(&mut self, transfers: usize, took: Duration) {
        if transfers >= LEAST_SAMPLE {
            let share = self.block_time.mul_f64(PROMPT).div_duration_f64(took);
            let sample = ((transfers as f64 * share) as usize).min(2 * MAX_TRANSFERS);
            self.prompt = Some(self.prompt.map_or(sample, |old| old.midpoint(sample)));
        }
    }

    /// For a block proposed `at` that time. It shrinks while a stall lasts.
    pub fn room(&self, at: Instant) -> Room {
        Room {
            most: self.most.checked_shr(self.stalls(at)).unwrap_or(0).max(LEAST_ROOM),
            prompt: self.prompt.unwrap_or(usize::MAX),
        }
    }

    fn stalls(&self, at: Instant) -> u32 {
        let gap = at.saturating_duration_since(self.rose);
        (gap.div_duration_f64(self.block_time) / STALL) as u32
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    fn gauge() -> (Instant, Gauge) {
        let start = Instant::now();
        (start, Gauge::new(SECOND, start))
    }

    #[test]
    fn blocks_shrink_while_the_chain_stalls_and_grow_back_after() {
        let (start, mut gauge) = gauge();
        gauge.saw(1, start);
        assert_eq!(gauge.room(start + 2 * SECOND).most, MAX_TRANSFERS);
        // Proposals that fail are no progress.
        gauge.saw(1, start + 2 * SECOND);
        assert_eq!(gauge.room(start + 3 * SECOND).most, MAX_TRANSFERS / 2);
        assert_eq!(gauge.room(start + 600 * SECOND).most, LEAST_ROOM);

        let at = |height: u32| start + (600 + height) * SECOND;
        gauge.saw(2, at(2));
        assert_eq!(gauge.room(at(3)).most, MAX_TRANSFERS / 2);
        (3..7).for_each(|height| gauge.saw(height.into(), at(height)));
        assert_eq!(gauge.room(at(7)).most, MAX_TRANSFERS);
    }

    #[test]
    fn a_third_of_the_leaders_cannot_keep_blocks_small() {
        let (mut now, mut gauge) = gauge();
        for height in 0..300 {
            now += if height % 3 == 0 { 4 * SECOND } else { SECOND };
            gauge.saw(height, now);
        }
        assert_eq!(gauge.room(now).most, MAX_TRANSFERS);
    }

    #[test]
    fn blocks_shrink_also_if_none_was_seen_since_the_start() {
        let (start, gauge) = gauge();
        assert_eq!(gauge.room(start + 600 * SECOND).most, LEAST_ROOM);
    }

    #[test]
    fn prompt_blocks_settle_at_what_the_quorum_does_in_half_a_block_time() {
        let (now, mut gauge) = gauge();
        gauge.notarized(10, SECOND);
        assert_eq!(gauge.room(now).prompt, usize::MAX);
        for _ in 0..30 {
            let transfers = gauge.room(now).prompt.min(MAX_TRANSFERS);
            gauge.notarized(transfers, SECOND / 5 + Duration::from_micros(50) * transfers as u32);
        }
        assert!(gauge.room(now).prompt.abs_diff(6000) < 100, "{gauge:?}");
    }
}
