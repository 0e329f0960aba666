//! Reads a backup's blocks and headers again, so that rotten ones become gaps and are taken anew.
//!
//! A history can take days to read. So a pass reads in proportion to what the chain has added since the last.

use std::{collections::VecDeque, ops::RangeInclusive, time::Instant};

use anyhow::Result;
use kestrel_chain::BlockFolder;
use kestrel_ledger::BLOCK_TIME;

use super::folder::{Folder, Progress};

const OLD_FOR_EACH_NEW: u64 = 2;
const AT_LEAST: u64 = 4096;

/// One pass.
pub struct Scrub {
    /// The most urgent first.
    left: VecDeque<RangeInclusive<u64>>,
    /// Where the next pass goes on, or 0 for the top.
    next_turn: u64,
}

impl Scrub {
    /// It reads the blocks above the `oldest_piece`, those that the node will soon drop, and a stretch
    /// from `turn` down. `droppable` goes from the node's oldest block to the newest that it may drop now.
    pub fn new(oldest_piece: u64, droppable: Option<(u64, u64)>, turn: u64, added: u64) -> Self {
        let count = (added * OLD_FOR_EACH_NEW).max(AT_LEAST);
        let turn = if turn == 0 { oldest_piece } else { turn };
        let next_turn = turn.saturating_sub(count);
        let mut left = VecDeque::from([oldest_piece + 1..=u64::MAX]);
        left.extend(droppable.map(|(first, last)| first..=last + count));
        left.push_back(next_turn + 1..=turn);
        Self { left, next_turn }
    }

    pub fn is_done(&self) -> bool {
        self.left.is_empty()
    }

    /// Whether it has read all blocks that the pieces need.
    pub fn is_past_the_newest(&self) -> bool {
        self.left.front().is_none_or(|it| *it.end() < u64::MAX)
    }

    /// Returns in time for the next block.
    pub fn go_on(
        &mut self,
        blocks: &BlockFolder,
        folder: &Folder,
        progress: &mut Progress,
    ) -> Result<()> {
        let began = Instant::now();
        while let Some(heights) = self.left.front() {
            if !blocks.check_some(heights.clone(), &folder.genesis)? {
                self.left.pop_front();
            } else if began.elapsed() >= BLOCK_TIME {
                let left: u64 = self.left.iter().map(|it| blocks.unchecked(it.clone())).sum();
                progress.tell(format_args!("checking old blocks, {left} left"));
                return Ok(());
            }
        }
        folder.set_turn(self.next_turn)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn passes_read_what_is_urgent_and_go_round_the_rest() {
        let mut turn = 0;
        for stretch in [9001..=15_000, 3001..=9000, 1..=3000, 9001..=15_000] {
            let scrub = Scrub::new(15_000, Some((1024, 2000)), turn, 3000);
            assert_eq!(scrub.left, [15_001..=u64::MAX, 1024..=8000, stretch]);
            turn = scrub.next_turn;
        }
    }
}
