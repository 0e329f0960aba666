//! Reading the blocks for the holes of a store that has jumped after rot, which [`Layers`] then works out.
//!
//! A hole that does not fit in memory takes three passes over its parts. The first works out their inner holes,
//! and so learns the heights of the jumps. The second hashes each part for each guess among those. That shows what
//! the larger inner holes lack, and what the hole itself does. Only then does the third store anything.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use kestrel_ledger::Transfer;
use kestrel_store::{Error, Store};
use kestrel_trie::{Fragment, Fringe, Hash, NodeId, Position};
use kestrel_work::blocking;

use super::{Narrow, Stop};
use crate::state::mend::gaps::Values;
use crate::state::mend::history::History;
use crate::state::mend::jumps::{Correction, Guess, Jumps, guesses, pairs};
use crate::state::mend::layers::Layers;
use crate::state::mend::overlay::Overlay;
use crate::state::mend::reading::Reading;

/// The second pass guesses among so many heights. If that fails, it is made again with twice as many.
const FIRST_HEIGHTS: usize = 4;
/// So many guesses are made for a large hole in any case, and never more than the second number.
const FEW_GUESSES: usize = 128;
const MOST_GUESSES: usize = 16_384;
/// Each pass over a part gets this fraction of the allowance, so that no hopeless inner hole takes all the time.
const SHARE_OF_A_PASS: usize = 4;
/// The end of a guess at a hole of the head.
const NOW: u64 = u64::MAX;

/// What the first pass has found of a hole.
#[derive(Default)]
struct Survey {
    /// In order.
    parts: Vec<Position>,
    heights: BTreeSet<u64>,
    accounts: usize,
    after_rot: u64,
}

/// The hashes of a large hole's parts for some guesses.
struct Table<'a> {
    /// In order.
    guesses: &'a [Guess],
    parts: BTreeMap<Position, Vec<Hash>>,
    /// Those of the hole, and of the inner holes that are no smaller than a part.
    wanted: &'a BTreeMap<Position, Hash>,
    /// The guesses that are right for those that are larger, from the deepest up.
    found: Vec<(Position, Guess)>,
}

impl Table<'_> {
    /// The hash at `position` for each guess. An inner hole that is worked out keeps its own age.
    fn combine(&mut self, position: Position) -> Vec<Hash> {
        if let Some(hashes) = self.parts.get(&position) {
            return hashes.clone();
        }
        let (left, right) = position.children();
        let (left, right) = (self.combine(left), self.combine(right));
        let hashes = Vec::from_iter(left.iter().zip(&right).map(|(a, b)| Hash::of_branch(a, b)));
        let Some(wanted) = self.wanted.get(&position) else { return hashes };
        let right = self.guesses.iter().zip(&hashes).filter(|(_, hash)| *hash == wanted);
        let now =
            |(guess, _): (&Guess, _)| (self.hash(&hashes, Guess { end: NOW, ..*guess }), *guess);
        let right = BTreeMap::from_iter(right.map(now));
        // Those that lack nothing of their own hole's hash fit any age, and so have that of the hole around it.
        let [found] = Vec::from_iter(right.into_values())[..] else { return hashes };
        self.found.push((position, found));
        let hash = |it: &Guess| self.hash(&hashes, Guess { end: it.end, ..found });
        self.guesses.iter().map(hash).collect()
    }

    fn hash(&self, hashes: &[Hash], guess: Guess) -> Hash {
        self.guesses.binary_search(&guess).map_or(Hash::EMPTY, |at| hashes[at])
    }

    /// The parts as they are now, and the guess that gives each. `None` unless the `hole` is worked out.
    fn solution(mut self, hole: Position) -> Option<Vec<(NodeId, Guess)>> {
        self.combine(hole);
        self.found.last().filter(|it| it.0 == hole)?;
        let part = |(&position, hashes): (&Position, &Vec<Hash>)| {
            let guess =
                Guess { end: NOW, ..self.found.iter().find(|it| it.0.contains(&position))?.1 };
            Some((NodeId { position, hash: self.hash(hashes, guess) }, guess))
        };
        self.parts.iter().map(part).collect()
    }
}

impl<B: Fn(u64) -> F, F: Future<Output = Option<Vec<Transfer>>>> Narrow<'_, B> {
    /// Returns how many holes it has filled, with the blocks above the height `lowest`.
    pub async fn after_rot_and_jumps(mut self, lowest: u64) -> Result<usize, Error> {
        // Older blocks are of use only if the store has also jumped before the rot.
        let before_gaps = self.store.gaps().first().map(|it| it.start.height().saturating_sub(1));
        let before_gaps = before_gaps.unwrap_or(lowest).max(lowest);
        for lowest in BTreeSet::from([lowest, before_gaps]).into_iter().rev() {
            match self.try_layers(lowest).await {
                Ok(()) => {}
                Err(Stop::ForNow) => break,
                Err(Stop::Failed(error)) => return Err(error),
            }
        }
        Ok(self.filled)
    }

    async fn try_layers(&mut self, lowest: u64) -> Result<(), Stop> {
        let (mut next, mut jumps) = (Some(Position::ROOT), Jumps::default());
        while let Some(from) = next {
            let (store, history, scope) =
                (self.store.clone(), History::narrow(self.fees), self.scope);
            let begun = blocking(move || Reading::begin(&store, history, from, scope)).await?;
            let reading = begun.map(|(reading, _)| reading).ok_or(Stop::ForNow)?;
            let reading = self.read(reading, lowest).await?;
            next = reading.next;
            if let Some(&hole) = reading.holes.first().filter(|_| reading.height > lowest) {
                drop(reading);
                let is_filled = self.layers_in_parts(hole, &mut jumps, lowest).await?;
                self.filled += usize::from(is_filled);
                continue;
            }
            let (store, holes) = (self.store.clone(), reading.holes);
            let work = move |layers: &mut Layers| {
                for hole in &holes {
                    layers.work_out_inner_holes(hole.position, hole.position, None)?;
                }
                let found = layers.work_out(&holes, Some(NOW))?;
                found.iter().try_for_each(|it| keep(&store, layers, *it))?;
                Ok(found.len())
            };
            let filled = self.with_layers(reading.history, &mut jumps, lowest, work).await?;
            self.filled += filled;
        }
        Ok(())
    }

    /// Returns whether it has worked this `hole` out.
    async fn layers_in_parts(
        &self,
        hole: NodeId,
        jumps: &mut Jumps,
        lowest: u64,
    ) -> Result<bool, Stop> {
        let survey = self.survey(hole.position, jumps, lowest).await?;
        let (head, keys) =
            (self.head()?, Vec::from_iter(survey.parts.iter().map(Position::first_key)));
        let list = move || Some(head.region(hole.position)?.inner_holes(&keys));
        let inner = blocking(list).await.transpose()?.unwrap_or_default();
        let wanted =
            BTreeMap::from_iter(inner.iter().chain([&hole]).map(|id| (id.position, id.hash)));

        for guesses in survey.rounds(jumps, self.scope.search) {
            let (guesses, mut parts) = (Arc::new(guesses), BTreeMap::new());
            for &part in &survey.parts {
                let Some(history) = self.history_of(part, lowest).await? else { return Ok(false) };
                let guesses = Arc::clone(&guesses);
                let hashes = move |layers: &mut Layers| {
                    layers.work_out_inner_holes(hole.position, part, None)?;
                    layers.hashes(part, &guesses)
                };
                parts.insert(part, self.with_layers(history, jumps, lowest, hashes).await?);
            }
            let table = Table { guesses: &guesses, parts, wanted: &wanted, found: Vec::new() };
            if let Some(parts) = table.solution(hole.position) {
                return self.store_layers(hole, parts, &wanted, jumps, lowest).await;
            }
        }
        Ok(false)
    }

    async fn survey(&self, hole: Position, jumps: &mut Jumps, lowest: u64) -> Result<Survey, Stop> {
        let (left, right) = hole.children();
        let (mut survey, mut open) = (Survey::default(), vec![right, left]);
        while let Some(part) = open.pop() {
            let Some(history) = self.history_of(part, lowest).await? else {
                // It has several accounts, so it is a branch.
                let (left, right) = part.children();
                open.extend([right, left]);
                continue;
            };
            let add = move |layers: &mut Layers| {
                layers.work_out_inner_holes(hole, part, None)?;
                layers.jumps.add(layers.ages(part));
                survey.parts.push(part);
                survey.heights.extend(layers.heights(part));
                survey.accounts += layers.accounts();
                Ok(Survey { after_rot: layers.after_rot, ..survey })
            };
            survey = self.with_layers(history, jumps, lowest, add).await?;
        }
        Ok(survey)
    }

    /// Returns whether it has stored all `parts` of this hole. The `inner` holes are those that it had.
    async fn store_layers(
        &self,
        hole: NodeId,
        mut parts: Vec<(NodeId, Guess)>,
        inner: &BTreeMap<Position, Hash>,
        jumps: &mut Jumps,
        lowest: u64,
    ) -> Result<bool, Stop> {
        parts.retain(|(part, _)| part.hash != Hash::EMPTY);
        let stubs = Vec::from_iter(parts.iter().map(|(part, _)| *part));
        let branches = Fragment::from_fringe(hole.position, Fringe { leaves: &[], stubs: &stubs });
        let Some(branches) = branches.filter(|it| it.id() == hole) else { return Ok(false) };
        // The parts are now holes of their own, which any later attempt can go on with.
        let (store, mut is_whole) = (self.store.clone(), true);
        blocking(move || store.import(&[branches])).await?;
        for (part @ NodeId { position, .. }, guess) in parts {
            let Some(history) = self.history_of(position, lowest).await? else { return Ok(false) };
            // The part's hash has taken the place of that of an inner hole of its size.
            let replaced = inner.get(&position).map(|&hash| NodeId { position, hash });
            let store = self.store.clone();
            let work = move |layers: &mut Layers| {
                layers.work_out_inner_holes(position, position, replaced)?;
                let is_found = layers.hash(position, guess)?.0 == part.hash
                    || !layers.work_out(&[part], Some(NOW))?.is_empty();
                if is_found { keep(&store, layers, position).map(|()| true) } else { Ok(false) }
            };
            is_whole &= self.with_layers(history, jumps, lowest, work).await?;
        }
        Ok(is_whole)
    }

    /// `None` if it does not fit.
    async fn history_of(&self, position: Position, lowest: u64) -> Result<Option<History>, Stop> {
        let (part, top) = (NodeId { position, hash: Hash::EMPTY }, self.head()?.height());
        let reading = Reading::of(vec![part], History::narrow(self.fees), top, self.scope);
        let reading = self.read(reading, lowest).await?;
        Ok((reading.height <= lowest).then_some(reading.history))
    }

    async fn with_layers<T: Send + 'static>(
        &self,
        history: History,
        jumps: &mut Jumps,
        lowest: u64,
        work: impl FnOnce(&mut Layers) -> Result<T, Error> + Send + 'static,
    ) -> Result<T, Stop> {
        let history = self.with_fees(history, lowest).await?;
        let overlay = Overlay::new(self.head()?, Values::default(), self.scope.entries);
        let (store, known) = (self.store.clone(), std::mem::take(jumps));
        let limits = (self.scope.search / SHARE_OF_A_PASS, self.until);
        let done = blocking(move || {
            let mut layers = Layers::new(&store, overlay, history, known, limits)?;
            work(&mut layers).map(|outcome| (outcome, layers.jumps))
        });
        let outcome;
        (outcome, *jumps) = done.await?;
        Ok(outcome)
    }
}

impl Survey {
    /// The sorted guesses for each try at the second pass, as far as the `allowance` goes. The first tries take ever
    /// more heights. The last takes few, but other gaps than the noted ones.
    fn rounds(&self, jumps: &Jumps, allowance: usize) -> Vec<Vec<Guess>> {
        let most = (allowance / self.accounts.max(1)).clamp(FEW_GUESSES, MOST_GUESSES);
        let mut heights = Vec::from_iter(self.heights.iter().copied());
        let ranked = jumps.ranked(&heights, self.after_rot);
        let among = |count: usize, corrections: &[Correction]| {
            let ends = [&[NOW], &ranked[..count.min(ranked.len())]].concat();
            let pairs = pairs(&ends).filter(|(age, _)| *age != NOW);
            Vec::from_iter(BTreeSet::from_iter(guesses(pairs, corrections)))
        };
        let (mut corrections, mut count) = (jumps.corrections(), FIRST_HEIGHTS);
        let mut rounds = vec![among(count, &corrections)];
        while count < ranked.len()
            && (count == FIRST_HEIGHTS || 4 * rounds[rounds.len() - 1].len() <= most)
        {
            count *= 2;
            rounds.push(among(count, &corrections));
        }
        heights.retain(|height| ranked.iter().take(FIRST_HEIGHTS).any(|age| height <= age));
        let others = most / among(FIRST_HEIGHTS, &[Correction::NONE]).len();
        corrections.extend(Correction::all(&heights).take(others));
        rounds.push(among(FIRST_HEIGHTS, &corrections));
        rounds
    }
}

/// Stores a hole whose hash the `layers` have just given.
fn keep(store: &Store, layers: &mut Layers, hole: Position) -> Result<(), Error> {
    let mut pieces = Vec::new();
    layers.overlay.reveal(hole, &mut pieces, &|it| store.import(it))?;
    store.import(&pieces)
}
