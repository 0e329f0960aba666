//! Guessing which of the changes below a hole the store has missed.
//!
//! The changes are put in the order of the log, which is by block and then by key. Whether they were
//! skipped by a jump or lost to rot, the missed ones are then a stretch of that list, or a few. A *guess*
//! names the places in the list at which such stretches begin and end. The first guesses are where the
//! store has noted gaps in its log.

use std::collections::BTreeMap;
use std::ops::Range;

use kestrel_ledger::Account;
use kestrel_store::{Error, Gap, Place};
use kestrel_trie::{Key, Leaf, NodeId, Position};

use super::history::{Step, advanced};
use super::marks::{Border, Marks};
use super::overlay::{Changes, Overlay};

/// Among more changes than this, a jump is taken to have skipped only whole blocks.
const FEW_STEPS: usize = 64;
/// Among no more places than this, trying every stretch is quicker than following a hint.
const FEW_PLACES: usize = 12;
/// So many hints are kept, and about so many guesses are made around each.
const HINTS: usize = 4;
const GUESSES_A_HINT: usize = 300;
/// Going through so many steps takes as long as reading and hashing a cell.
const STEPS_A_CELL: usize = 4096;

/// What the changed accounts are taken to be.
#[derive(Default)]
pub struct Values(pub BTreeMap<Key, Account>);

impl Values {
    fn below(&self, position: Position) -> impl Iterator<Item = (&Key, &Account)> {
        self.0.range(position.first_key()..).take_while(move |(key, _)| position.covers(key))
    }
}

impl Changes for Values {
    fn has_any(&self, position: Position) -> bool {
        self.below(position).next().is_some()
    }

    fn leaves(&self, position: Position, _: &[Leaf]) -> Option<Vec<Leaf>> {
        let leaf = |(key, account): (&Key, &Account)| Leaf { key: *key, value: account.to_value() };
        Some(self.below(position).map(leaf).collect())
    }
}

/// How the stale accounts came to lack the missed changes.
#[derive(Clone, Copy)]
pub enum Cause<'a> {
    /// They are from before those, and the wanted hash is from just after.
    Jump,
    /// The store went on, and so lacks only those that no later change has made up for. It gives the
    /// sound cell of a key, if there is one. Any later change makes up for all of such a cell, since the
    /// cell would otherwise have failed its check. Elsewhere it makes up for its own account.
    Rot(&'a dyn Fn(&Key) -> Option<Position>),
}

/// Where the stretches of the last holes began and ended. Those of the next are likely to be near.
#[derive(Default)]
pub struct Hints {
    stretches: Vec<Vec<(u64, Key)>>,
    pub marks: Marks,
}

/// The guesses for one hole.
pub struct Gaps<'a> {
    id: NodeId,
    cause: Cause<'a>,
    steps: &'a [Step],
    /// The steps that are made up for together, by the position of their cell or account.
    units: BTreeMap<Position, Vec<usize>>,
    unit_of: Vec<Position>,
    /// What each account was taken to be before any guess.
    old: BTreeMap<Key, Option<Account>>,
    guess: Vec<usize>,
}

impl<'a> Gaps<'a> {
    pub fn new(id: NodeId, steps: &'a [Step], cause: Cause<'a>, values: &Values) -> Self {
        let unit = |step: &Step| {
            let cell = if let Cause::Rot(cell) = cause { cell(&step.key) } else { None };
            cell.unwrap_or(Position::of(&step.key, Position::MAX_DEPTH))
        };
        let (unit_of, mut units) = (Vec::from_iter(steps.iter().map(unit)), BTreeMap::new());
        for (at, unit) in unit_of.iter().enumerate() {
            units.entry(*unit).or_insert_with(Vec::new).push(at);
        }
        let old = steps.iter().map(|it| (it.key, values.0.get(&it.key).copied())).collect();
        Self { id, cause, steps, units, unit_of, old, guess: Vec::new() }
    }

    /// Returns whether some guess gives the hole's hash. Its values then stay in the `overlay`. Each
    /// guess takes one from the `allowance`, and one more for each account that it changes.
    pub fn find(
        &mut self,
        overlay: &mut Overlay<Values>,
        noted: &[Gap],
        hints: &mut Hints,
        allowance: &mut usize,
    ) -> Result<bool, Error> {
        let (steps, is_jump) = (self.steps, matches!(self.cause, Cause::Jump));
        let is_place = |at: &usize| {
            let is_inner = (1..steps.len()).contains(at);
            !(is_jump && steps.len() > FEW_STEPS && is_inner)
                || steps[at - 1].height != steps[*at].height
        };
        let places = Vec::from_iter((0..=steps.len()).filter(is_place));
        let mark = |at: usize| steps.get(at).map(|step| (step.height, step.key));
        let place = |it: &_| places.partition_point(|at| mark(*at).is_some_and(|mark| mark < *it));
        let has_many = places.len() > FEW_PLACES;
        let hinted =
            hints.stretches.iter().filter(|_| has_many).map(|it| it.iter().map(place).collect());

        let noted = parts_of(noted_stretches(if is_jump { &[] } else { noted }, steps));
        let in_steps = |guess: Vec<usize>| guess.into_iter().map(|at| places[at]).collect();
        let guesses = noted.chain(guesses(places.len(), hinted.collect()).map(in_steps));
        let is_found = self.try_each(guesses, overlay, allowance)?;
        if is_found && has_many && !self.guess.is_empty() {
            let hint = self.guess.iter().map(|at| mark(*at));
            let end = (u64::MAX, Position::ROOT.first_key());
            hints.stretches.insert(0, hint.map(|mark| mark.unwrap_or(end)).collect());
            hints.stretches.truncate(HINTS);
        }
        Ok(is_found)
    }

    /// Like [`Self::find`], with only the guesses that the `noted` gaps give.
    pub fn find_noted(
        mut self,
        overlay: &mut Overlay<Values>,
        noted: &[Gap],
        allowance: &mut usize,
    ) -> Result<bool, Error> {
        let guesses = parts_of(noted_stretches(noted, self.steps)).chain([Vec::new()]);
        self.try_each(guesses, overlay, allowance)
    }

    /// Leaves the values of the first such guess in the `overlay`, whatever their hash.
    pub fn assume_noted(mut self, overlay: &mut Overlay<Values>, noted: &[Gap]) {
        self.guess = noted_stretches(noted, self.steps);
        self.units.keys().for_each(|unit| _ = self.lay(*unit, overlay));
    }

    /// Like [`Self::find`], with only the guesses whose stretches begin and end at these `borders`.
    pub fn find_between(
        &mut self,
        overlay: &mut Overlay<Values>,
        borders: &[Border],
        allowance: &mut usize,
    ) -> Result<bool, Error> {
        let up_to = |place| self.steps.partition_point(|it| it.place() <= place);
        let before = |place| self.steps.partition_point(|it| it.place() < place);
        // It makes no difference whether a step is lost, if a kept one has made up for it.
        let is_last_chance = |at: &usize| {
            let later = self.units[&self.unit_of[*at]].iter().filter(|later| *later > at);
            later.map(|it| self.steps[*it].place()).all(|place| may_be_lost(borders, place))
        };
        let places = |(after, until): &Border| {
            let (first, last) = (up_to(*after), before(*until));
            Vec::from_iter((first..last).filter(is_last_chance).chain([last]))
        };
        let places = Vec::from_iter(borders.iter().map(places));
        let count = places.iter().map(Vec::len).fold(1, usize::saturating_mul);
        let guesses = (0..count).map(|mut digits| {
            let place = |places: &Vec<usize>| {
                let digit = digits % places.len();
                digits /= places.len();
                places[digit]
            };
            Vec::from_iter(places.iter().map(place))
        });
        self.try_each(guesses, overlay, allowance)
    }

    /// Notes what the guess that was found says of the log.
    pub fn mark(&self, marks: &mut Marks) {
        let is_missed = |at: usize| stretches(&self.guess).any(|stretch| stretch.contains(&at));
        for all in self.units.values() {
            let is_stored = |at: &&usize| self.old[&self.steps[**at].key].is_some();
            for &at in all.iter().rev().filter(is_stored) {
                marks.add(&self.steps[at], is_missed(at));
                if !is_missed(at) {
                    break;
                }
            }
        }
    }

    fn try_each(
        &mut self,
        guesses: impl Iterator<Item = Vec<usize>>,
        overlay: &mut Overlay<Values>,
        allowance: &mut usize,
    ) -> Result<bool, Error> {
        self.units.keys().for_each(|unit| _ = self.lay(*unit, overlay));
        for guess in guesses {
            let cost = self.take(guess, overlay);
            if overlay.hash(self.id.position)? == self.id.hash {
                return Ok(true);
            }
            *allowance = allowance.saturating_sub(1 + cost);
            if *allowance == 0 {
                break;
            }
        }
        self.old.iter().for_each(|(key, old)| _ = set(overlay, key, *old));
        Ok(false)
    }

    /// Goes over to another guess, and returns what that cost.
    fn take(&mut self, guess: Vec<usize>, overlay: &mut Overlay<Values>) -> usize {
        let mut ends = [&std::mem::replace(&mut self.guess, guess)[..], &self.guess].concat();
        ends.sort_unstable();
        let mut units = Vec::from_iter(stretches(&ends).flatten().map(|at| self.unit_of[at]));
        units.sort_unstable();
        units.dedup();
        units.into_iter().map(|unit| self.lay(unit, overlay)).sum()
    }

    /// Gives the accounts of one unit the values of the present guess, and returns what that cost.
    fn lay(&self, unit: Position, overlay: &mut Overlay<Values>) -> usize {
        let is_missed = |at: &usize| stretches(&self.guess).any(|stretch| stretch.contains(at));
        let all = &self.units[&unit];
        let last_kept = all.iter().rfind(|at| !is_missed(at));
        let old = self.old.range(unit.first_key()..).take_while(|(key, _)| unit.covers(key));
        let mut lay = |(key, old): (&Key, &Option<Account>)| {
            let is_lacked = |at: &&usize| match self.cause {
                Cause::Jump => is_missed(at),
                // A store that has lost the making of an account cannot apply its later changes.
                Cause::Rot(_) => old.is_none() || Some(*at) > last_kept,
            };
            let steps = all.iter().filter(is_lacked).map(|at| &self.steps[*at]);
            set(overlay, key, advanced(*old, steps.filter(|it| it.key == *key)).or(*old))
        };
        old.map(|it| STEPS_A_CELL * usize::from(lay(it)) + all.len()).sum::<usize>() / STEPS_A_CELL
    }
}

/// Returns whether that changed the account.
pub fn set(overlay: &mut Overlay<Values>, key: &Key, value: Option<Account>) -> bool {
    let values = &mut overlay.effects.0;
    let old = match value {
        Some(value) => values.insert(*key, value),
        None => values.remove(key),
    };
    if old != value {
        overlay.touch(key, Position::ROOT);
    }
    old != value
}

fn may_be_lost(borders: &[Border], place: Place) -> bool {
    borders.chunks_exact(2).any(|gap| gap[0].0 < place && place < gap[1].1)
}

fn stretches(ends: &[usize]) -> impl Iterator<Item = Range<usize>> {
    ends.chunks_exact(2).map(|ends| ends[0]..ends[1])
}

/// The guess that the `steps` in these `gaps` are the missed ones.
fn noted_stretches(gaps: &[Gap], steps: &[Step]) -> Vec<usize> {
    let before = |place| steps.partition_point(|it| it.place() < place);
    let mut ends = Vec::new();
    for (start, end) in gaps.iter().map(|gap| (before(gap.start), before(gap.end))) {
        match ends.last_mut() {
            _ if start >= end => {}
            Some(last) if *last >= start => *last = end.max(*last),
            _ => ends.extend([start, end]),
        }
    }
    ends
}

/// That guess, and then less of it. A merge may have saved its first steps before the log lost them, and
/// the hash of an inner hole is from before its last stretches.
fn parts_of(ends: Vec<usize>) -> impl Iterator<Item = Vec<usize>> {
    (1..=ends.len() / 2).rev().flat_map(move |count| {
        let ends = ends[..2 * count].to_vec();
        let starts = Vec::from_iter(stretches(&ends).flatten());
        starts.into_iter().map(move |start| {
            [&[start], &ends[ends.partition_point(|end| *end <= start)..]].concat()
        })
    })
}

/// The guesses among so many `places`, with the likelier first: no stretch, each that runs to the end,
/// those near the `hints`, each other one from the shortest up, and then each two.
fn guesses(places: usize, hints: Vec<Vec<usize>>) -> impl Iterator<Item = Vec<usize>> {
    let last = places - 1;
    let to_the_end = (0..last).rev().map(move |start| vec![start, last]);
    let near = (0..GUESSES_A_HINT.isqrt()).flat_map(move |distance| {
        Vec::from_iter(hints.iter().flat_map(|hint| at_distance(hint, distance, last)))
    });
    let one = move || (1..places).flat_map(move |n| (n..places).map(move |end| [end - n, end]));
    let two = one().enumerate().flat_map(move |(count, first)| {
        let pairs = one().take(count).map(move |second| [first.min(second), first.max(second)]);
        pairs.filter(|[first, second]| first[1] < second[0]).map(|pair| pair.concat())
    });
    [Vec::new()].into_iter().chain(to_the_end).chain(near).chain(one().map(Vec::from)).chain(two)
}

/// The guesses whose furthest place is at this `distance` from that of the `hint`, unless those and
/// the nearer ones are too many. No place is beyond the `last`.
fn at_distance(hint: &[usize], distance: usize, last: usize) -> impl Iterator<Item = Vec<usize>> {
    let width = 2 * distance + 1;
    let count = width.checked_pow(hint.len() as u32).filter(|count| *count <= GUESSES_A_HINT);
    (0..count.unwrap_or(0)).filter_map(move |mut digits| {
        let moved = |place: &usize| {
            let digit = digits % width;
            digits /= width;
            (place + digit).checked_sub(distance).filter(|place| *place <= last)
        };
        let guess: Vec<_> = hint.iter().map(moved).collect::<Option<_>>()?;
        let is_that_far = guess.iter().zip(hint).any(|(a, b)| a.abs_diff(*b) == distance);
        (is_that_far && guess.is_sorted()).then_some(guess)
    })
}
