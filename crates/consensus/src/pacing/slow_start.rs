//! How far a block may outgrow the usual load. No I/O.
//!
//! [`BlockSize`](super::block_size::BlockSize) finds what the *quorum* can carry. A backlog would
//! take blocks there at once, and a validator with a slower link than the quorum's would fall
//! behind. So a block may always hold three times the mean of the last minute or so, and as in TCP
//! a larger size must be earned: **beyond that, blocks grow only while every vote comes early.**
//!
//! A validator that votes late on purpose can therefore delay a load that more than triples at once,
//! and nothing else. In a large set few votes are seen, and the certificate stands for the rest.

use std::{
    collections::BTreeMap,
    time::{Duration, Instant},
};

use commonware_consensus::types::Round;
use kestrel_ledger::{Block, MAX_TRANSFERS};

use crate::params::Timing;

/// What any block may hold. With the paths of its keys, that is a quarter of a second of a 50 Mbit/s
/// link, which also carries the next block's paths and the fill.
const INITIAL: usize = 2000;
/// A block may always hold so many times the mean, which has a memory of about so many blocks.
const HEADROOM: f64 = 3.0;
const MEAN_OF: f64 = 45.0;
/// A size that was earned is kept for so many blocks. With a third of the leaders faulty, all of
/// those are theirs once in 6,500 times.
const REMEMBERED: usize = 8;
/// Blocks grow in proportion to how much sooner than this share of a block time the last vote came.
/// On a busy link the next vote can take twice as long for the same size.
const LAST_VOTE: f64 = 0.4;
const MOST_GROWTH: f64 = 1.5;

pub(crate) struct SlowStart {
    timing: Timing,
    /// That of the highest block seen.
    height: u64,
    mean: f64,
    recent: BTreeMap<Round, Proposal>,
}

struct Proposal {
    transfers: usize,
    seen: Instant,
    /// From its first sight to the latest vote for it.
    last_vote: Duration,
}

impl SlowStart {
    /// Genesis counts as a full block, and empty ones do not displace it. So a new chain can carry
    /// any load that comes.
    pub fn new(timing: Timing, now: Instant) -> Self {
        let genesis = Proposal { transfers: MAX_TRANSFERS, seen: now, last_vote: Duration::ZERO };
        Self { timing, height: 0, mean: 0.0, recent: [(Round::zero(), genesis)].into() }
    }

    /// Notes a valid block, whose proposal was first `seen` then.
    pub fn proposed(&mut self, round: Round, block: &Block, seen: Instant) {
        // After a start or an absence, what it remembers may be of a chain that was new long ago.
        if block.height() > self.height + REMEMBERED as u64 {
            self.recent.clear();
        }
        self.height = self.height.max(block.height());
        self.insert(round, block.transfers().len(), seen);
    }

    fn insert(&mut self, round: Round, transfers: usize, seen: Instant) {
        if self.recent.contains_key(&round) {
            return;
        }
        self.mean += (transfers as f64 - self.mean) / MEAN_OF;
        if transfers > 0 {
            self.recent.insert(round, Proposal { transfers, seen, last_vote: Duration::ZERO });
        }
        if self.recent.len() > REMEMBERED {
            self.recent.pop_first();
        }
    }

    /// Notes that a validator or a quorum has voted for the proposal of `round`.
    pub fn voted(&mut self, round: Round, now: Instant) {
        self.recent.entry(round).and_modify(|it| it.last_vote = now - it.seen);
    }

    /// The most transfers for a block that is begun now.
    pub fn limit(&self, now: Instant) -> usize {
        let early = self.timing.block.mul_f64(LAST_VOTE);
        let spare = self.recent.values().map(|it| early.div_duration_f64(it.last_vote));
        let growth = spare.fold(MOST_GROWTH, f64::min).max(1.0);
        // Until a block is that old, a vote that is still on its way would pass for none.
        let earned =
            |it: &Proposal| it.transfers as f64 * if now >= it.seen + early { growth } else { 1.0 };
        let size = self.recent.values().map(earned).fold(HEADROOM * self.mean, f64::max);
        INITIAL.max(size as usize)
    }
}

#[cfg(test)]
mod tests {
    use kestrel_ledger::{engine::round, testing::Committee};
    use kestrel_trie::Hash;

    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    /// The sizes of blocks for which so many transfers wait, if the last vote takes `micros` for
    /// each. Every block is begun as its parent is seen.
    fn sizes(waiting: &[&[usize]], micros: u32) -> Vec<usize> {
        let mut now = Instant::now();
        let mut rule = SlowStart::new(Timing { block: SECOND }, now);
        rule.recent.clear();
        let block = |(view, waiting): (u64, usize)| {
            let size = rule.limit(now).min(waiting);
            now += SECOND;
            rule.insert(round(0, view), size, now);
            rule.voted(round(0, view), now + Duration::from_micros(size as u64) * micros);
            size
        };
        (1..).zip(waiting.concat()).map(block).collect()
    }

    #[test]
    fn a_backlog_grows_blocks_by_half_while_every_validator_is_quick() {
        let sizes = sizes(&[&[1000; 2], &[MAX_TRANSFERS; 7]], 5);
        assert_eq!(sizes[2..], [2000, 2000, 3000, 3000, 4500, 4500, 6750]);
    }

    #[test]
    fn a_backlog_of_a_hundred_thousand_makes_no_vote_of_a_slow_validator_late() {
        let sizes = &sizes(&[&[1000; 100], &[MAX_TRANSFERS; 24]], 100)[100..];
        assert!(sizes.iter().sum::<usize>() > 100_000);
        assert!(sizes.iter().all(|size| size * 100 < 900_000), "{sizes:?}");
    }

    #[test]
    fn a_validator_that_is_always_late_only_delays_a_load_that_more_than_triples() {
        assert_eq!(sizes(&[&[15_000; 70]], 10_000)[69], 15_000);
        assert_eq!(sizes(&[&[5000; 200], &[14_000]], 10_000)[200], 14_000);
    }

    #[test]
    fn a_chain_is_new_only_to_a_validator_that_has_seen_it_begin() {
        let (mut chain, now) = (Committee::new(4, 100, Hash::EMPTY), Instant::now());
        let blocks: Vec<_> = (0..20).map(|_| chain.step().block).collect();
        let limit_after = |seen: &[usize]| {
            let mut rule = SlowStart::new(Timing { block: SECOND }, now);
            seen.iter().for_each(|&at| rule.proposed(round(0, 1 + at as u64), &blocks[at], now));
            rule.limit(now)
        };
        assert_eq!(limit_after(&Vec::from_iter(0..20)), MAX_TRANSFERS);
        assert_eq!([&[19][..], &[5, 19]].map(limit_after), [INITIAL; 2]);
    }

    #[test]
    fn a_size_is_kept_through_a_few_small_blocks_and_forgotten_after_many() {
        let after_small = |blocks| sizes(&[&[9000; 10], &vec![1; blocks], &[9000]], 5).pop();
        assert!(after_small(REMEMBERED - 1) == Some(9000) && after_small(REMEMBERED) < Some(3000));
    }
}
