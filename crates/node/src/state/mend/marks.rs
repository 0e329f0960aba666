//! Inferring the gaps of a log that no recovery has noted.
//!
//! Some accounts show whether the store has one of their changes: a sender by its nonce, and a new
//! account by its value. So does each hole that has been worked out. Those changes are *marks* in the
//! order of the log, whose gaps cut through all holes. A gap begins or ends wherever a mark differs from
//! the one before, and only the place of that *border* between the two is left to guess.

use std::collections::BTreeMap;

use kestrel_store::Place;

use super::history::Step;

/// Further marks would add little.
const MOST_MARKS: usize = 100_000;
/// More borders than this come from repeated leaves, and not from gaps.
const MOST_BORDERS: usize = 64;

/// Whether each change is lost.
#[derive(Default)]
pub struct Marks(BTreeMap<Place, bool>);

/// It lies after one place, and no later than the other. A gap begins at each second, from the first on.
pub type Border = (Place, Place);

impl Marks {
    pub fn add(&mut self, step: &Step, is_lost: bool) {
        if self.0.len() < MOST_MARKS {
            *self.0.entry(step.place()).or_default() |= is_lost;
        }
    }

    /// The ways to read them. A later frame can repeat a lost change, which then looks kept. So they
    /// pass over ever longer rows of kept marks within a gap.
    pub fn borders(&self) -> Vec<Vec<Border>> {
        let marks = Vec::from_iter(self.0.iter().map(|(place, is_lost)| (*place, *is_lost)));
        let rows = Vec::from_iter(marks.chunk_by(|a, b| a.1 == b.1));
        let passing_over = |most: usize| {
            let (mut borders, mut last, mut is_in_gap) = (Vec::new(), Place::FIRST, false);
            for row in rows.iter().filter(|row| row[0].1 || row.len() > most) {
                if std::mem::replace(&mut is_in_gap, row[0].1) != is_in_gap {
                    borders.push((last, row[0].0));
                }
                last = row[row.len() - 1].0;
            }
            borders.extend(is_in_gap.then_some((last, Place::LAST)));
            borders
        };
        let mut ways = Vec::from([0, 2, 8].map(passing_over));
        ways.retain(|borders| (1..=MOST_BORDERS).contains(&borders.len()));
        ways.dedup();
        ways
    }
}
