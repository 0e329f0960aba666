//! When the next block is due, and how large it may be. No I/O.
//!
//! Each validator keeps its own schedule, one block time a height, from when it first saw each
//! block. No clock is compared with another's. A late block leaves the schedule where it was, so
//! the leaders after it propose early until the time is made up.
//!
//! The timeouts are fixed, and transfers pile up while views fail. So blocks shrink when the chain
//! stalls, or validators that were once too slow for a full block would be so for ever.

use std::time::{Duration, Instant};

use kestrel_ledger::MAX_TRANSFERS;

/// At most this many block times are made up. Anything longer was an outage.
const MAX_DEBT: u32 = 8;
/// While time is made up, blocks are still this share of a block time apart, which leaves a
/// validator that fetches its state enough time to keep step.
const MIN_GAP: f64 = 0.7;
/// The share of a block time set aside for building, until this validator has built a block.
const FIRST_BUILD: f64 = 0.45;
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

#[derive(Debug)]
pub(crate) struct Pace {
    block_time: Duration,
    newest: Option<Sighting>,
    build_time: Duration,
    /// Transfers in a block: halved by a stall, and up by half with each timely block. So a
    /// third of the leaders cannot wear it down by stalling.
    room: usize,
    /// Transfers that the quorum can vote on promptly, going by the last few blocks.
    prompt_room: Option<usize>,
    /// When the newest height was first proposed, or else when this validator started.
    rose: Instant,
}

#[derive(Clone, Copy, Debug)]
struct Sighting {
    height: u64,
    at: Instant,
    /// How far behind the schedule this block was.
    late: Duration,
}

impl Pace {
    pub fn new(block_time: Duration, started: Instant) -> Self {
        Self {
            block_time,
            newest: None,
            build_time: block_time.mul_f64(FIRST_BUILD),
            room: MAX_TRANSFERS,
            prompt_room: None,
            rose: started,
        }
    }

    /// Records when a proposal at `height` was first seen.
    pub fn saw(&mut self, height: u64, at: Instant) {
        let late = match self.newest {
            Some(last) if height < last.height => return,
            Some(last) => {
                let heights = u32::try_from(height - last.height).unwrap_or(u32::MAX);
                let taken = last.late + at.saturating_duration_since(last.at);
                taken.saturating_sub(self.block_time.saturating_mul(heights))
            }
            None => Duration::ZERO,
        };
        if self.newest.is_none_or(|last| height > last.height) {
            self.room = match self.stalls(at) {
                0 => (self.room + self.room / 2).min(MAX_TRANSFERS),
                _ => (self.room / 2).max(LEAST_LASTING_ROOM),
            };
            self.rose = at;
        }
        self.newest = Some(Sighting { height, at, late: late.min(self.block_time * MAX_DEBT) });
    }

    /// When the child of the block at `parent` should be proposed.
    pub fn due(&self, parent: u64, now: Instant) -> Instant {
        match self.newest {
            Some(last) if last.height == parent => {
                let gap = self.block_time.saturating_sub(last.late);
                now.max(last.at + gap.max(self.block_time.mul_f64(MIN_GAP)))
            }
            // A proposal at this height has failed, so its time has passed.
            Some(last) if last.height > parent => now,
            // The parent became final before it could be executed here, so it is a little old.
            _ => now + self.block_time.mul_f64(FIRST_BUILD),
        }
    }

    /// The most transfers for a block proposed `at` that time. It shrinks while a stall lasts.
    pub fn room(&self, at: Instant) -> usize {
        self.room.checked_shr(self.stalls(at)).unwrap_or(0).max(LEAST_ROOM)
    }

    /// Records how long after its first sight a block of so many transfers was notarized.
    pub fn notarized(&mut self, transfers: usize, took: Duration) {
        if transfers >= LEAST_SAMPLE {
            let share = self.block_time.mul_f64(PROMPT).div_duration_f64(took);
            let sample = ((transfers as f64 * share) as usize).min(2 * MAX_TRANSFERS);
            self.prompt_room = Some(self.prompt_room.map_or(sample, |old| old.midpoint(sample)));
        }
    }

    pub fn prompt_room(&self) -> usize {
        self.prompt_room.unwrap_or(usize::MAX)
    }

    fn stalls(&self, at: Instant) -> u32 {
        let gap = at.saturating_duration_since(self.rose);
        (gap.div_duration_f64(self.block_time) / STALL) as u32
    }

    /// How long before its time a block should be started. Later is fresher.
    pub fn build_time(&self) -> Duration {
        self.build_time
    }

    /// Records how long a block took to build and store.
    pub fn built_in(&mut self, took: Duration) {
        let ample = took * 2 + self.block_time / 20;
        self.build_time = ample.max(self.build_time / 2).min(self.block_time);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    /// The time of each block, when the leader of `height` is `delay(height)` late.
    fn run(blocks: u64, delay: impl Fn(u64) -> Duration) -> Vec<Duration> {
        let (start, mut pace) = (Instant::now(), Pace::new(SECOND, Instant::now()));
        let mut now = start;
        pace.saw(0, now);
        let propose = |height| {
            now = pace.due(height - 1, now) + delay(height);
            pace.saw(height, now);
            now - start
        };
        (1..=blocks).map(propose).collect()
    }

    #[test]
    fn a_delay_on_every_block_does_not_add_up() {
        let times = run(100, |_| SECOND / 10);
        assert_eq!(times[99], 100 * SECOND + SECOND / 10);
    }

    #[test]
    fn lost_time_is_made_up_without_a_burst() {
        let times = run(30, |height| if height == 5 { 3 * SECOND } else { Duration::ZERO });
        assert_eq!(times[29], 30 * SECOND);
        assert!(times.windows(2).all(|pair| pair[1] - pair[0] >= SECOND.mul_f64(MIN_GAP)));
    }

    #[test]
    fn blocks_shrink_while_the_chain_stalls_and_grow_back_after() {
        let (start, mut pace) = (Instant::now(), Pace::new(SECOND, Instant::now()));
        pace.saw(1, start);
        assert_eq!(pace.room(start + 2 * SECOND), MAX_TRANSFERS);
        // Proposals that fail are no progress.
        pace.saw(1, start + 2 * SECOND);
        assert_eq!(pace.room(start + 3 * SECOND), MAX_TRANSFERS / 2);
        assert_eq!(pace.room(start + 600 * SECOND), LEAST_ROOM);

        let at = |height: u32| start + (600 + height) * SECOND;
        pace.saw(2, at(2));
        assert_eq!(pace.room(at(3)), MAX_TRANSFERS / 2);
        (3..7).for_each(|height| pace.saw(height.into(), at(height)));
        assert_eq!(pace.room(at(7)), MAX_TRANSFERS);
    }

    #[test]
    fn a_third_of_the_leaders_cannot_keep_blocks_small() {
        let (mut now, mut pace) = (Instant::now(), Pace::new(SECOND, Instant::now()));
        for height in 0..300 {
            now += if height % 3 == 0 { 4 * SECOND } else { SECOND };
            pace.saw(height, now);
        }
        assert_eq!(pace.room(now), MAX_TRANSFERS);
    }

    #[test]
    fn blocks_shrink_also_if_none_was_seen_since_the_start() {
        let start = Instant::now();
        assert_eq!(Pace::new(SECOND, start).room(start + 600 * SECOND), LEAST_ROOM);
    }

    #[test]
    fn prompt_blocks_settle_at_what_the_quorum_does_in_half_a_block_time() {
        let mut pace = Pace::new(SECOND, Instant::now());
        pace.notarized(10, SECOND);
        assert_eq!(pace.prompt_room(), usize::MAX);
        for _ in 0..30 {
            let transfers = pace.prompt_room().min(MAX_TRANSFERS);
            pace.notarized(transfers, SECOND / 5 + Duration::from_micros(50) * transfers as u32);
        }
        assert!(pace.prompt_room().abs_diff(6000) < 100, "{pace:?}");
    }

    #[test]
    fn an_outage_is_not_made_up() {
        let times = run(100, |height| if height == 5 { 600 * SECOND } else { Duration::ZERO });
        assert_eq!(times[99], (700 - MAX_DEBT) * SECOND);
    }
}
