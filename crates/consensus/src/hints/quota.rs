//! How much the leader of each coming turn may hint. No I/O.

use std::collections::BTreeMap;

use commonware_consensus::types::Round;
use kestrel_ledger::MAX_TRANSFERS;

use super::wire::MAX_HINT_KEYS;
use crate::params::VIEWS_AHEAD;

/// A turn's hints may name the keys of so many blocks: its own, and the one before.
const BLOCKS: usize = 2;
/// Each of those may be a block that is so many times as large as the recent ones.
const GROWTH: usize = 2;

#[derive(Default)]
pub(super) struct Quota {
    /// The transfers in the largest recent block. It shrinks by an eighth with each smaller one.
    block_size: Option<usize>,
    turns: BTreeMap<Round, Spent>,
}

#[derive(Clone, Copy, Default)]
struct Spent {
    /// A bit for the number of each hint that was taken.
    numbers: u32,
    keys: usize,
    /// The turn's block is here, and says more than any hint.
    is_proposed: bool,
}

impl Quota {
    /// Whether a node that is in round `now` would take this hint of so many keys.
    pub fn allows(&self, now: Round, round: Round, number: u8, keys: usize) -> bool {
        let ahead = round.view().get().checked_sub(now.view().get());
        let spent = self.turns.get(&round).copied().unwrap_or_default();
        round.epoch() == now.epoch()
            && ahead.is_some_and(|ahead| ahead <= VIEWS_AHEAD)
            && spent.numbers & (1 << number) == 0
            && spent.keys + keys <= self.keys()
            && !spent.is_proposed
    }

    /// The most keys for one turn.
    pub fn keys(&self) -> usize {
        self.keys_of(BLOCKS)
    }

    /// The most keys that so many blocks are expected to have.
    pub fn keys_of(&self, blocks: usize) -> usize {
        let transfers = self.block_size.map_or(MAX_TRANSFERS, |size| GROWTH * size);
        (blocks * 2 * transfers.min(MAX_TRANSFERS)).max(MAX_HINT_KEYS)
    }

    /// Counts a hint that is allowed, and whose signature holds.
    pub fn spend(&mut self, round: Round, number: u8, keys: usize) {
        let spent = self.turns.entry(round).or_default();
        spent.numbers |= 1 << number;
        spent.keys += keys;
    }

    /// Records that the block of `round` is here.
    pub fn proposed(&mut self, round: Round) {
        self.turns.entry(round).or_default().is_proposed = true;
    }

    /// Records the size of a notarized block. Any leader can propose a large one at no cost.
    pub fn executed(&mut self, transfers: usize) {
        self.block_size = Some(transfers.max(self.block_size.unwrap_or(0) * 7 / 8));
    }

    pub fn is_proposed(&self, round: Round) -> bool {
        self.turns.get(&round).is_some_and(|spent| spent.is_proposed)
    }

    /// Drops what is known of the turns before `now`, for which nothing is allowed anyway.
    pub fn forget_before(&mut self, now: Round) {
        self.turns.retain(|round, _| *round >= now);
    }
}

#[cfg(test)]
mod tests {
    use kestrel_ledger::engine::round;

    use super::{super::wire::MAX_HINTS, *};

    /// How many keys are taken of a flood of hints for `view`, each sent twice.
    fn flood(quota: &mut Quota, view: u64, keys: usize) -> usize {
        let is_taken = |number: &u8| {
            let allowed = quota.allows(round(1, 10), round(1, view), *number, keys);
            allowed.then(|| quota.spend(round(1, view), *number, keys)).is_some()
        };
        (0..MAX_HINTS).chain(0..MAX_HINTS).filter(is_taken).count() * keys
    }

    #[test]
    fn a_turn_gets_twice_the_keys_of_two_recent_blocks_and_a_few_messages() {
        let mut quota = Quota::default();
        quota.executed(5000);
        assert_eq!(flood(&mut quota, 10, 5000), 40_000);
        assert_eq!(flood(&mut quota, 11, 1), usize::from(MAX_HINTS));
        (0..99).for_each(|_| quota.executed(0));
        assert_eq!(flood(&mut quota, 12, 4096), MAX_HINT_KEYS);
    }

    #[test]
    fn only_turns_that_are_soon_to_come_get_any() {
        let mut quota = Quota::default();
        quota.proposed(round(1, 11));
        let taken = [9, 10, 11, 18, 19].map(|view| flood(&mut quota, view, 1) > 0);
        assert_eq!(taken, [false, true, false, true, false]);
        assert!(!quota.allows(round(1, 10), round(2, 12), 0, 1));
    }
}
