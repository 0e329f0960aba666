//! Where a time lies in the chain. A node names a height, and the headers up to that decide.
//!
//! The leaders' clocks differ, so the chain may cross a time back and forth. The time begins at the first crossing,
//! which no later block can change. See journal/clients/successive-statements.md.

use std::ops::RangeInclusive;

use kestrel_ledger::Address;

use crate::{Client, Error, HeightAnswer, VerifyError, VerifyingClient, insist};

/// A crossing is the first if so many blocks before it have none. They take over an hour at the chain's fastest, and
/// no block is made final that is further ahead of its voters' clocks.
const LOOK_BACK: u64 = 8192;
/// A node may be some blocks ahead or behind, but names a height with an earlier time among so many before it.
const NEAR: u64 = 64;

/// Goes down from a height near a time, to the first block of that time or later. It does no I/O.
#[derive(Debug)]
pub struct TimeSearch {
    time: u64,
    hint: u64,
    /// The highest block that is read.
    high: u64,
    /// From there down, whether each block's own timestamp is of that time or later.
    stamps: Vec<bool>,
    first: Option<u64>,
}

impl TimeSearch {
    /// A block's time is the median of its own timestamp and so many on each side. So five leaders in a row can lie.
    pub const NEIGHBOURS: u64 = 5;

    /// For a time in Unix milliseconds, from the height `hint`, in a chain that ends at `top`.
    pub fn new(time: u64, hint: u64, top: u64) -> Self {
        let (hint, high) = (hint.clamp(1, top + 1), top.min(hint.saturating_add(Self::NEIGHBOURS)));
        Self { time, hint, high, stamps: Vec::new(), first: None }
    }

    /// The heights whose timestamps it still needs, as far as it knows.
    pub fn wanted(&self) -> Option<RangeInclusive<u64>> {
        let floor = self.first.unwrap_or(self.hint).saturating_sub(LOOK_BACK + Self::NEIGHBOURS);
        Some(floor.max(1)..=self.low() - 1).filter(|it| !it.is_empty())
    }

    /// Takes the timestamp of the highest block that is wanted.
    pub fn take(&mut self, timestamp: u64) {
        self.stamps.push(timestamp >= self.time);
        let (low, around) = (self.low(), self.low() + Self::NEIGHBOURS);
        // The chain's first blocks have fewer neighbours.
        let judged = if low == 1 { 1..=around } else { around..=around };
        self.first = judged.into_iter().find(|it| self.is_late(*it) == Some(true)).or(self.first);
    }

    /// The answer, once nothing is wanted. A block that lacks its later neighbours has no time yet.
    pub fn first(&self) -> Option<u64> {
        self.first
    }

    /// The lowest block that has been read.
    fn low(&self) -> u64 {
        self.high + 1 - self.stamps.len() as u64
    }

    /// Whether this block is of that time or later, if all its neighbours have been read.
    fn is_late(&self, height: u64) -> Option<bool> {
        let reach = Self::NEIGHBOURS.min(height - 1);
        let highest = self.high.checked_sub(height + reach)? as usize;
        let around = self.stamps.get(highest..=highest + 2 * reach as usize)?;
        Some(around.iter().filter(|it| **it).count() as u64 > reach)
    }

    /// Whether the blocks so far show that the hint is not near the time. It may then be a whole chain away.
    fn is_misled(&self) -> bool {
        let Self { hint, high, .. } = *self;
        let near = hint.saturating_sub(NEAR).max(1)..hint;
        if self.low() > near.start.saturating_sub(Self::NEIGHBOURS).max(1) {
            return false;
        }
        let is_too_high = hint > 1 && near.into_iter().all(|it| self.is_late(it) != Some(false));
        let newest = self.stamps.iter().take(2 * Self::NEIGHBOURS as usize + 1);
        let may_be_late = || hint > high || newest.into_iter().any(|it| *it);
        is_too_high || !self.is_late(hint).unwrap_or_else(may_be_late)
    }
}

impl VerifyingClient {
    /// The first block of each of these times, in Unix milliseconds, or later. That goes by the leaders' clocks, and
    /// by no node's word. An answer that `exists` is the same at any later tip.
    pub async fn heights_at(&mut self, times: &[u64]) -> Result<Vec<HeightAnswer>, Error> {
        let (top, mut answers) = (self.newest_account(&Address::MARK, 0).await?.height, Vec::new());
        for &time in times {
            let mut call = self.nodes.call(self.retry_timeout);
            answers.push(loop {
                let node = call.next_node().await;
                if let Some(result) = call.conclude(self.height_from(&node, time, top).await) {
                    break result?;
                }
            });
        }
        Ok(answers)
    }

    /// In the chain up to `top`.
    async fn height_from(
        &mut self,
        node: &Client,
        time: u64,
        top: u64,
    ) -> Result<HeightAnswer, Error> {
        let hint = node.height_at(time, self.accepts_stale()).await?;
        let mut search =
            TimeSearch::new(time, if hint.exists { hint.height } else { top + 1 }, top);
        // The digest of the highest block that is wanted.
        let mut link = None;
        while let Some((bottom, highest)) = search.wanted().map(RangeInclusive::into_inner) {
            let page = match link {
                None => vec![self.linked_block(highest).await?.header().clone()],
                Some(_) => insist(|| node.headers(highest, bottom)).await?,
            };
            if page.is_empty() {
                return Err(VerifyError::Unlinked.into());
            }
            for header in page.iter().take((highest - bottom + 1) as usize) {
                if link.replace(header.parent).is_some_and(|it| it != header.digest()) {
                    return Err(VerifyError::Unlinked.into());
                }
                search.take(header.timestamp);
            }
            if search.is_misled() {
                return Err(VerifyError::Contradiction.into());
            }
        }
        Ok(HeightAnswer { height: search.first.unwrap_or(top + 1), exists: search.first.is_some() })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TIME: u64 = 9_000_000;

    fn search(stamp: impl Fn(u64) -> u64, hint: u64, top: u64) -> TimeSearch {
        let mut search = TimeSearch::new(TIME, hint, top);
        while let Some(wanted) = search.wanted() {
            wanted.rev().for_each(|height| search.take(stamp(height)));
        }
        search
    }

    /// A block a second. Each leader's clock is right, fast by up to an hour, or in 1970, as a hash says.
    fn stamp(seed: u64, height: u64) -> u64 {
        let draw = (height + (seed << 32)).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        match (draw ^ draw >> 29).wrapping_mul(0xbf58_476d_1ce4_e5b9) >> 61 {
            0..3 => 1000 * height + [40_000, 3_600_000][seed as usize % 2],
            3 => 1,
            _ => 1000 * height,
        }
    }

    #[test]
    fn a_time_begins_at_one_block_from_every_crossing_and_at_every_tip() {
        for seed in 0..8 {
            let stamp = |height| stamp(seed, height);
            let is_late = |at: u64| (at - 5..=at + 5).filter(|it| stamp(*it) >= TIME).count() > 5;
            let crossings =
                Vec::from_iter((7..12_000).filter(|it| is_late(*it) && !is_late(it - 1)));
            assert!(crossings.len() > 1, "{seed}");
            for &hint in crossings.iter().step_by(crossings.len().div_ceil(10)) {
                for top in [hint + 5, hint + 40, 30_000] {
                    let search = search(stamp, hint, top);
                    assert_eq!((search.first(), search.is_misled()), (Some(crossings[0]), false));
                }
            }
            for top in crossings[0] - 5..crossings[0] + 20 {
                let first = Some(crossings[0]).filter(|it| it + 5 <= top);
                assert_eq!(search(stamp, top + 1, top).first(), first, "{seed} {top}");
            }
        }
    }

    #[test]
    fn a_hint_far_from_the_time_is_a_lie() {
        for (hint, is_lie) in
            [(1, true), (8999, true), (9000, false), (9100, true), (u64::MAX, true)]
        {
            assert_eq!(search(|it| 1000 * it, hint, 10_000).is_misled(), is_lie, "{hint}");
        }
        assert_eq!(search(|_| TIME, 1, 1).first(), Some(1));
        assert_eq!(search(|_| TIME, 1, 0).first(), None);
    }
}
