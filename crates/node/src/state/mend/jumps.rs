//! Learning the heights from which a store has jumped, and making guesses of them.
//!
//! The stale accounts just below a hole are from the height of one jump, and the hole's hash is from that of a
//! later one. A store has few such heights, and all its holes share them. So each small hole that is worked out
//! narrows them down for the larger ones, whose guesses cost more.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

/// So many spans of heights are remembered, and so many corrections.
const MOST_SPANS: usize = 32;
const MOST_CORRECTIONS: usize = 2;
/// A correction names up to so many stretches of blocks.
const MOST_STRETCHES: usize = 8;

/// What the stale accounts of a hole lack to give its hash.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Guess {
    /// They lack the changes above this height up to the `end`, and those that rot has taken before.
    pub age: u64,
    pub end: u64,
    pub correction: Correction,
}

/// Whether the changes of some blocks are lost, whatever the noted gaps say.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Correction {
    /// The first and the last height of each. No block has the height 0, which those that are not needed have.
    stretches: [(u64, u64); MOST_STRETCHES],
    pub are_lost: bool,
}

impl Correction {
    pub const NONE: Self = Self::of(0, 0, false);
    /// For accounts that the store has had since the rot.
    const NO_ROT: Self = Self::of(0, u64::MAX, false);

    const fn of(first: u64, last: u64, are_lost: bool) -> Self {
        let mut stretches = [(0, 0); MOST_STRETCHES];
        stretches[0] = (first, last);
        Self { stretches, are_lost }
    }

    /// One that takes the blocks from the first to the last height of each of the first `rows` for lost.
    fn losing<'a>(rows: impl Iterator<Item = &'a [u64]>) -> Self {
        let mut correction = Self::of(0, 0, true);
        for (stretch, row) in correction.stretches.iter_mut().zip(rows) {
            *stretch = (row[0], row[row.len() - 1]);
        }
        correction
    }

    pub fn is_lost(&self, height: u64, is_noted: bool) -> bool {
        let has = |(first, last): &(u64, u64)| (first..=last).contains(&&height);
        if self.stretches.iter().any(has) { self.are_lost } else { is_noted }
    }

    /// Whether all its blocks are before the accounts of this `age`.
    pub fn is_before(&self, age: u64) -> bool {
        self.stretches.iter().all(|(_, last)| *last <= age)
    }

    /// One for each stretch of these sorted `heights`, from the shortest up.
    pub fn all(heights: &[u64]) -> impl Iterator<Item = Self> {
        let stretches = (1..=heights.len()).flat_map(|length| heights.windows(length));
        stretches.flat_map(|it| {
            [false, true].map(|are_lost| Self::of(it[0], it[it.len() - 1], are_lost))
        })
    }
}

/// What the holes so far have shown. It only puts guesses in order, so it does no harm if it is wrong.
#[derive(Clone, Default)]
pub struct Jumps {
    /// Each seems to have the height of a jump, and comes with the number of holes that agree. The most come first.
    spans: Vec<(RangeInclusive<u64>, usize)>,
    /// The latest that were right come first.
    corrections: Vec<Correction>,
    /// The heights of the changes that holes have lacked, whether by rot or by a jump.
    missed: BTreeSet<u64>,
    /// Those of them that no noted gap explains, so that a jump must have skipped them.
    skipped: BTreeSet<u64>,
    /// The heights at which any account has changed.
    changed: BTreeSet<u64>,
    /// The height at which the last noted gap ends.
    after_rot: u64,
}

impl Jumps {
    /// The store has jumped from one of these heights.
    pub fn add(&mut self, span: RangeInclusive<u64>) {
        if span.is_empty() || *span.end() == u64::MAX {
            return;
        }
        let common =
            |it: &RangeInclusive<u64>| *it.start().max(span.start())..=*it.end().min(span.end());
        match self.spans.iter_mut().find(|it| !common(&it.0).is_empty()) {
            Some(known) => *known = (common(&known.0), known.1 + 1),
            None => {
                self.spans.truncate(MOST_SPANS - 1);
                self.spans.push((span, 1));
            }
        }
        self.spans.sort_by_key(|it| std::cmp::Reverse(it.1));
    }

    pub fn add_correction(&mut self, correction: Correction) {
        if ![Correction::NONE, Correction::NO_ROT, self.inferred()].contains(&correction)
            && self.with_skipped() != Some(correction)
        {
            self.corrections.retain(|it| *it != correction);
            self.corrections.insert(0, correction);
            self.corrections.truncate(MOST_CORRECTIONS);
        }
    }

    pub fn add_changes(&mut self, heights: impl Iterator<Item = u64>, after_rot: u64) {
        self.changed.extend(heights);
        self.after_rot = after_rot;
    }

    pub fn add_missed(&mut self, height: u64) {
        self.missed.insert(height);
    }

    pub fn add_skipped(&mut self, height: u64) {
        self.skipped.insert(height);
    }

    /// The two that need no search, and those that other holes suggest.
    pub fn corrections(&self) -> Vec<Correction> {
        let mut all = [&[Correction::NONE, Correction::NO_ROT], &self.corrections[..]].concat();
        all.extend(Some(self.inferred()).filter(|it| !all.contains(it)));
        all.extend(self.with_skipped().filter(|it| !all.contains(it)));
        all
    }

    /// The one that adds the blocks which jumps have skipped to the noted gaps. `None` unless one came before a gap.
    ///
    /// A damaged cell keeps its leaves, but not its holes. So no hash tells its stale accounts from those that were
    /// fetched after the jump. But a block is executed only with all its accounts, so each lacks just what came after
    /// its last change that was neither skipped nor lost.
    fn with_skipped(&self) -> Option<Correction> {
        self.skipped.first().filter(|first| **first < self.after_rot)?;
        let skipped = Vec::from_iter(self.skipped.iter().copied());
        let are_in_a_row = |a: &u64, b: &u64| self.changed.range(a + 1..*b).next().is_none();
        Some(Correction::losing(skipped.chunk_by(are_in_a_row)))
    }

    /// The one that takes each block for lost of which some hole has lacked a change.
    fn inferred(&self) -> Correction {
        let missed = Vec::from_iter(self.missed.iter().copied());
        Correction::losing(missed.chunk_by(|a, b| a + 1 == *b))
    }

    /// The `heights` at which a hole has changed, with the likelier for a jump first. They are sorted and begin
    /// with 0. Each stands for all up to the next. Those in no span follow from the one `after_rot` up.
    pub fn ranked(&self, heights: &[u64], after_rot: u64) -> Vec<u64> {
        let index = |height: u64| heights.partition_point(|it| *it <= height) - 1;
        let in_spans = self
            .spans
            .iter()
            .flat_map(|(span, _)| (index(*span.start())..=index(*span.end())).enumerate());
        let mut in_spans = Vec::from_iter(in_spans);
        in_spans.sort_by_key(|(turn, _)| *turn);
        let others = (index(after_rot)..heights.len()).chain((0..index(after_rot)).rev());
        let mut is_taken = vec![false; heights.len()];
        let all = in_spans.into_iter().map(|(_, at)| at).chain(others);
        all.filter(|at| !std::mem::replace(&mut is_taken[*at], true))
            .map(|at| heights[at])
            .collect()
    }
}

/// Each age and end among the `ranked` heights, with the pairs of the first ones first.
pub fn pairs(ranked: &[u64]) -> impl Iterator<Item = (u64, u64)> {
    let with_earlier = |(at, a): (usize, &u64)| {
        let a = *a;
        ranked[..=at].iter().map(move |b| (a.min(*b), a.max(*b)))
    };
    ranked.iter().enumerate().flat_map(with_earlier)
}

/// Each of these `pairs` of an age and an end with each of the `corrections`.
pub fn guesses(
    pairs: impl Iterator<Item = (u64, u64)>,
    corrections: &[Correction],
) -> impl Iterator<Item = Guess> {
    pairs.flat_map(|(age, end)| {
        corrections.iter().map(move |&correction| Guess { age, end, correction })
    })
}
