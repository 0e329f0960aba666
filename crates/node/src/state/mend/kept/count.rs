//! Counts the accounts that the senders of one part have made, if their payees do not fit in memory at once.
//!
//! Each of several passes follows the payees in one range of keys. Whether a payee is new does not depend on the
//! others, so the counts add up. A last pass follows no payee, and charges the senders for the sum.

use std::collections::BTreeMap;

use kestrel_trie::{Key, Position};

/// Stands for the height of the turn, which can rise from one pass to the next.
pub const TURN: u64 = u64::MAX;

/// By how much the count of each sender changes at each height.
type Steps = BTreeMap<(u64, Key), i64>;

#[derive(Clone, Copy, Default)]
enum Stage {
    /// All payees may well be old accounts, which the hash of a whole hole shows in a single pass.
    #[default]
    AsOld,
    Range(Position),
    Sum,
}

#[derive(Default)]
pub struct Count {
    stage: Stage,
    /// Of the ranges before this one.
    sum: Steps,
    /// Of this pass, with the count at which each sender stands.
    steps: Steps,
    counts: BTreeMap<Key, u64>,
}

impl Count {
    /// For a part whose payees did not fit. Only one that `is_whole` has a hash to tell whether all of them are old.
    pub fn new(is_whole: bool) -> Self {
        let stage = if is_whole { Stage::AsOld } else { Stage::Range(Position::ROOT.children().0) };
        Self { stage, ..Self::default() }
    }

    /// The payees that this pass counts. With `None` it counts none, and tries the hash.
    pub fn range(&self) -> Option<Position> {
        if let Stage::Range(range) = self.stage { Some(range) } else { None }
    }

    /// The room that it takes, in effects. One sender has a step a block at most, and halving its part would not help.
    pub fn entries(&self) -> usize {
        if self.counts.len() > 1 { (self.sum.len() + self.steps.len()) / 4 } else { 0 }
    }

    /// If the stale accounts are from this `height`, the `sender` has `made` so many of this range.
    pub fn note(&mut self, height: u64, sender: Key, made: u64) {
        let before = self.counts.get(&sender).copied().unwrap_or(0);
        if made != before {
            self.counts.insert(sender, made);
            self.steps.insert((height, sender), made.wrapping_sub(before).cast_signed());
        }
    }

    /// How many more accounts each sender has made at this `height` than at the one above.
    pub fn steps_at(&self, height: u64) -> impl Iterator<Item = (Key, i64)> {
        let steps = self.sum.range((height, Key([0; 32]))..=(height, Key([u8::MAX; 32])));
        steps.map(|((_, sender), step)| (*sender, *step))
    }

    /// For a pass that takes the same range again.
    pub fn again(mut self) -> Self {
        self.steps.clear();
        self.counts.values_mut().for_each(|count| *count = 0);
        self
    }

    /// For a pass that takes the first half of this range, in which there must be several keys.
    pub fn narrower(self) -> Self {
        let stage = self.range().map_or(self.stage, |range| Stage::Range(range.children().0));
        Self { stage, ..self.again() }
    }

    /// For the pass after one that has got to its end, if there is to be any.
    pub fn next(mut self) -> Option<Self> {
        let stage = match self.stage {
            Stage::AsOld => return Some(Self::new(false)),
            Stage::Range(range) => range.next().map_or(Stage::Sum, Stage::Range),
            Stage::Sum => return None,
        };
        for (at, step) in std::mem::take(&mut self.steps) {
            *self.sum.entry(at).or_default() += step;
        }
        Some(Self { stage, ..self.again() })
    }
}
