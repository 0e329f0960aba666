//! When the next block is due. No I/O.
//!
//! Each validator keeps its own schedule, one block time a height, from when it first saw each
//! block. No clock is compared with another's. A late block leaves the schedule where it was, so
//! the leaders after it propose early until the time is made up.
//!
//! A body cannot hold more than about [`MAX_RECORDS`]. So a block that is [full](is_full) is proposed early, and the time
//! that this gains is not kept. A chain with any lower limit has no such block.

use std::time::{Duration, Instant};

use kestrel_ledger::MAX_RECORDS;

/// At most this many block times are made up. Anything longer was an outage.
const MAX_DEBT: u32 = 8;
/// While time is made up, blocks are still this share of a block time apart, which leaves a
/// validator that fetches its state enough time to keep step.
const MIN_SPACING: f64 = 0.7;
/// The same for a block that is full. A view takes about that long, and timeouts and rates leave room for it.
const FULL_SPACING: f64 = 0.5;
/// The share of a block time set aside for coding and syncing a block, until this validator has led.
const FIRST_SEALING: f64 = 0.05;
/// The share of a block time after which a block is due whose parent's time is not known.
const AFTER_UNSEEN: f64 = 0.45;
/// The time for finishing is learnt only from blocks of so many transfers. That of others is mostly the disk's.
const TELLING: usize = 2048;
/// Until then, so many transfers are taken to need a block time for it.
const FIRST_FINISHED: u32 = 250_000;

/// Whether a block of so many `transfers` has all but reached a `limit` that could be no higher. To wait for
/// the last few, in place of those that did not apply, would cost more than they bring.
pub(crate) fn is_full(transfers: usize, limit: usize) -> bool {
    limit >= MAX_RECORDS && transfers >= limit - limit / 64
}

/// Until when a leader takes from a backlog. The more it has taken, the longer it will need to finish.
#[derive(Clone, Copy, Debug)]
pub struct Deadline {
    /// It goes on until the first in any case, and never beyond the second.
    bounds: [Instant; 2],
    /// A block that is sealed by then does not put the chain behind.
    sealed: Instant,
    a_transfer: Duration,
}

impl Deadline {
    /// That for a block of so many transfers.
    pub fn at(&self, transfers: usize) -> Instant {
        let [earliest, latest] = self.bounds;
        // A turn that is cut short must teach its leader better, or one stall would shorten all later ones.
        if transfers < 2 * TELLING {
            return latest;
        }
        let needed = self.a_transfer.saturating_mul(transfers as u32);
        self.sealed.checked_sub(needed).map_or(earliest, |at| at.clamp(earliest, latest))
    }
}

#[derive(Debug)]
pub(crate) struct Schedule {
    block_time: Duration,
    newest: Option<Sighting>,
    /// How long this validator took to execute the last three blocks.
    executions: [Duration; 3],
    /// The mean time to code and sync a block of its own, in which the last counts for half.
    sealing: Duration,
    /// For each transfer of its last three large blocks, the time from the last take until they were sealed.
    finishing: Option<[Duration; 3]>,
}

#[derive(Clone, Copy, Debug)]
struct Sighting {
    height: u64,
    at: Instant,
    /// How far behind the schedule this block was.
    late: Duration,
}

impl Schedule {
    pub fn new(block_time: Duration) -> Self {
        let sealing = block_time.mul_f64(FIRST_SEALING);
        Self { block_time, newest: None, executions: Default::default(), sealing, finishing: None }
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
        self.newest = Some(Sighting { height, at, late: late.min(self.block_time * MAX_DEBT) });
    }

    /// When the child of the block at `parent` should be proposed.
    pub fn due(&self, parent: u64, now: Instant) -> Instant {
        match self.newest {
            Some(last) if last.height == parent => {
                let spacing = self.block_time.saturating_sub(last.late);
                now.max(last.at + spacing.max(self.block_time.mul_f64(MIN_SPACING)))
            }
            // A proposal at this height has failed, so its time has passed.
            Some(last) if last.height > parent => now,
            // The parent became final before it could be executed here, so it is a little old.
            _ => now + self.block_time.mul_f64(AFTER_UNSEEN),
        }
    }

    /// The same if that child is [full](is_full).
    pub fn due_if_full(&self, parent: u64, now: Instant) -> Instant {
        match self.newest.filter(|last| last.height == parent) {
            Some(last) => now.max(last.at + self.block_time.mul_f64(FULL_SPACING)),
            None => self.due(parent, now),
        }
    }

    /// When a leader that `began` then should take its last transfers, if there is no backlog.
    pub fn cut(&self, began: Instant, due: Instant) -> Instant {
        due.checked_sub(self.head_start()).map_or(began, |cut| cut.max(began))
    }

    /// The same behind a backlog. A fifth of a block time is left for finishing, or what a large block needs.
    /// A short turn is stretched as far as the chain keeps its pace: it would carry less a second, and so prolong the backlog.
    pub fn deadline(&self, began: Instant, due: Instant) -> Deadline {
        let (block, fifth) = (self.block_time, self.block_time / 5);
        let worthwhile = due.min(began + block * 55 / 100);
        let latest = (due - fifth).max(worthwhile).max(began + fifth).max(self.cut(began, due));
        let a_transfer = self.finishing.map_or(block / FIRST_FINISHED, median);
        Deadline {
            bounds: [began + fifth, latest],
            sealed: due.max(began + block * 3 / 4),
            a_transfer,
        }
    }

    /// How long before its time a block's transfers should be chosen.
    ///
    /// To build a block is to execute it. A validator leads seldom, so it goes by the others' blocks.
    ///
    /// Only half of that counts. What a slow leader leaves by cutting early waits a whole block, and a late
    /// block is made up for by the next.
    fn head_start(&self) -> Duration {
        (median(self.executions) / 2 + self.sealing).min(self.block_time / 2)
    }

    /// Records how long another leader's block took to execute, from the arrival of its last transfers.
    pub fn executed_in(&mut self, took: Duration) {
        self.executions = [took, self.executions[0], self.executions[1]];
    }

    /// Records how long this validator's own block took to code and sync.
    pub fn sealed_in(&mut self, took: Duration) {
        self.sealing = (self.sealing + took.min(self.block_time / 2)) / 2;
    }

    /// Records how long its own block of so many `transfers` took, from its last take until it was sealed.
    pub fn finished_in(&mut self, took: Duration, transfers: usize) {
        if transfers >= TELLING {
            // The first counts at once, since the next turn may be minutes away.
            let each = took / transfers as u32;
            let [last, before, _] = self.finishing.unwrap_or([each; 3]);
            self.finishing = Some([each, last, before]);
        }
    }
}

fn median(mut times: [Duration; 3]) -> Duration {
    times.sort_unstable();
    times[1]
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    /// The time of each block, when the leader of `height` is `delay(height)` late.
    fn run(blocks: u64, delay: impl Fn(u64) -> Duration) -> Vec<Duration> {
        let (start, mut pace) = (Instant::now(), Schedule::new(SECOND));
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
        assert!(times.windows(2).all(|pair| pair[1] - pair[0] >= SECOND.mul_f64(MIN_SPACING)));
    }

    #[test]
    fn neither_an_empty_block_nor_a_slow_one_says_how_long_building_takes() {
        let mut pace = Schedule::new(SECOND);
        [1, 50, 900].into_iter().for_each(|ms| pace.executed_in(Duration::from_millis(ms)));
        pace.sealed_in(Duration::from_millis(10));
        assert_eq!(pace.head_start(), Duration::from_millis(55));
    }

    /// The blocks and the transfers a second behind a backlog, if it takes so many microseconds to choose a
    /// transfer and to finish it. A leader begins 150 ms after the proposal of the parent.
    fn drain(choosing: u64, finishing: u64) -> (f64, f64) {
        let (start, mut pace, mut carried) = (Instant::now(), Schedule::new(SECOND), 0);
        let mut now = start;
        for parent in 0..200 {
            pace.saw(parent, now + SECOND / 20);
            let began = now + SECOND * 3 / 20;
            let due = pace.due(parent, began);
            let deadline = pace.deadline(began, due);
            let taken_at = |count| began + Duration::from_micros(choosing * count as u64);
            let count = (0..65_535).take_while(|it| taken_at(*it) < deadline.at(*it)).count();
            let took = Duration::from_micros(finishing * count as u64);
            pace.finished_in(took, count);
            (now, carried) = (due.max(taken_at(count) + took), carried + count);
        }
        let seconds = (now - start).as_secs_f64();
        (200.0 / seconds, carried as f64 / seconds)
    }

    #[test]
    fn blocks_that_take_long_to_finish_keep_the_pace_and_waste_no_time() {
        for (choosing, finishing) in [(10, 4), (8, 8), (10, 20), (40, 40)] {
            let (blocks, transfers) = drain(choosing, finishing);
            let most = 850_000.0 / (choosing + finishing) as f64;
            assert!(blocks > 0.99 && transfers > 0.97 * most, "{blocks} {transfers} of {most}");
        }
    }

    #[test]
    fn one_stall_and_any_number_of_small_blocks_do_not_shorten_a_turn() {
        let (mut pace, now) = (Schedule::new(SECOND), Instant::now());
        pace.finished_in(SECOND / 2, 60_000);
        let before = pace.deadline(now, now + SECOND).at(60_000);
        assert!(before < now + SECOND * 6 / 10, "the first large block counts at once");
        pace.finished_in(3 * SECOND, 5000);
        (0..9).for_each(|_| pace.finished_in(SECOND, 100));
        assert_eq!(pace.deadline(now, now + SECOND).at(60_000), before);
    }

    #[test]
    fn a_stall_in_the_first_large_block_shortens_only_turns_that_can_correct_it() {
        let (mut pace, now) = (Schedule::new(SECOND), Instant::now());
        let whole = pace.deadline(now, now + SECOND).at(0);
        pace.finished_in(3 * SECOND, 5000);
        assert_eq!(pace.deadline(now, now + SECOND).at(TELLING), whole);
        (0..2).for_each(|_| pace.finished_in(SECOND / 500, TELLING));
        assert_eq!(pace.deadline(now, now + SECOND).at(15_000), whole);
    }

    #[test]
    fn time_that_full_blocks_have_gained_is_not_waited_out() {
        let (start, mut pace) = (Instant::now(), Schedule::new(SECOND));
        let mut now = start;
        for height in 0..20 {
            pace.saw(height, now);
            now = if height < 10 { pace.due_if_full(height, now) } else { pace.due(height, now) };
        }
        assert_eq!(now - start, 15 * SECOND);
    }

    #[test]
    fn the_largest_block_of_every_protocol_is_full() {
        assert!([MAX_RECORDS, kestrel_ledger::MAX_TRANSFERS].iter().all(|it| is_full(*it, *it)));
        assert!(!is_full(60_000, 60_000));
    }

    #[test]
    fn an_outage_is_not_made_up() {
        let times = run(100, |height| if height == 5 { 600 * SECOND } else { Duration::ZERO });
        assert_eq!(times[99], (700 - MAX_DEBT) * SECOND);
    }
}
