//! Working out the holes of a store that has jumped after rot, as far as their history fits in memory. All of it blocks.
//!
//! Each jump lays holes over those that the store had. They are worked out from the deepest up, each against its own
//! hash, which brings its accounts to the age of those around it. The [heights of the jumps](super::jumps) give the
//! first guesses, which need no allowance. An account lacks what the jumps have skipped, and before that its last
//! changes for as long as those lie in a noted gap.

use std::collections::BTreeSet;
use std::ops::{Range, RangeInclusive};

use kestrel_ledger::Account;
use kestrel_store::{Error, Gap, Store, Version};
use kestrel_trie::{Fragment, Hash, Key, NodeId, Position};
use tokio::time::Instant;

use super::evidence::corrected;
use super::gaps::{Values, set};
use super::history::{History, Step, advanced};
use super::jumps::{Correction, Guess, Jumps, guesses, pairs};
use super::overlay::Overlay;
use super::search::{stored, with_share};

/// The guesses among so many of the likeliest heights are made in any case.
const LIKELY_HEIGHTS: usize = 8;
/// Up to so many accounts of a hole may have another age than a guess gives them.
const MOST_EXCEPTIONS: usize = 3;
/// Going through so many accounts takes as long as reading and hashing a cell.
const ACCOUNTS_A_CELL: usize = 64;

/// An account that the blocks have changed.
struct Stale {
    key: Key,
    /// The oldest is first. Each comes with whether it lies in a noted gap.
    steps: Vec<(Step, bool)>,
    /// What is stored, or what the last inner hole around it has made of that.
    value: Option<Account>,
    /// The heights at which it had that nonce.
    ages: RangeInclusive<u64>,
    /// It has all changes up to this height, whatever the log has lost.
    has: u64,
}

impl Stale {
    fn up_to(&self, height: u64) -> usize {
        self.steps.partition_point(|(step, _)| step.height <= height)
    }

    /// The index of the first step that it lacks.
    fn first_lacked(&self, Guess { age, correction, .. }: Guess) -> usize {
        if self.value.is_none() {
            return 0;
        }
        let is_had = |(step, is_noted): &(Step, bool)| {
            step.height <= self.has.max(*self.ages.start())
                || !correction.is_lost(step.height, *is_noted)
        };
        let before = &self.steps[..self.up_to(age.min(*self.ages.end()).max(*self.ages.start()))];
        before.iter().rposition(is_had).map_or(0, |at| at + 1)
    }

    /// What it is at the height `end`, if it lacks the steps from the `first` on.
    fn at(&self, first: usize, end: u64) -> Option<Account> {
        let steps = self.steps.get(first..self.up_to(end)).unwrap_or_default();
        advanced(self.value, steps.iter().map(|(step, _)| step))
    }
}

/// The changed accounts of some holes, or of a part of one.
pub struct Layers {
    pub overlay: Overlay<Values>,
    pub jumps: Jumps,
    history: History,
    /// In order.
    accounts: Vec<Stale>,
    /// The height at which the last noted gap ends.
    pub after_rot: u64,
    /// How many more changes of accounts it may try beyond the likeliest guesses.
    allowance: usize,
    until: Instant,
}

impl Layers {
    pub fn new(
        store: &Store,
        overlay: Overlay<Values>,
        history: History,
        mut jumps: Jumps,
        (allowance, until): (usize, Instant),
    ) -> Result<Self, Error> {
        let (mut overlay, gaps) = (overlay, store.gaps());
        for key in history.keys(Position::ROOT) {
            let value = stored(overlay.head(), key)?;
            overlay.effects.0.extend(value.map(|account| (*key, account)));
        }
        let accounts = accounts(store, overlay.head(), &overlay.effects, &history, &gaps)?;
        let after_rot = gaps.iter().map(|gap| gap.end.height()).max().unwrap_or(0);
        jumps.add_changes(
            accounts.iter().flat_map(|it| &it.steps).map(|(step, _)| step.height),
            after_rot,
        );
        Ok(Self { overlay, jumps, history, accounts, after_rot, allowance, until })
    }

    /// Works out the inner holes at `position` of this `hole`, and one `more` that the store no longer has.
    pub fn work_out_inner_holes(
        &mut self,
        hole: Position,
        position: Position,
        more: Option<NodeId>,
    ) -> Result<(), Error> {
        let Some(region) = self.overlay.head().region(hole) else { return Ok(()) };
        let mut left = region.inner_holes(&Vec::from_iter(self.history.keys(position).copied()))?;
        left.retain(|id| position.contains(&id.position));
        left.extend(more);
        left.sort_by_key(|id| std::cmp::Reverse(id.position.depth()));
        loop {
            let (count, mut failed) = (left.len(), Vec::new());
            for level in left.chunk_by(|a, b| a.position.depth() == b.position.depth()) {
                let found = BTreeSet::from_iter(self.work_out(level, None)?);
                failed.retain(|id: &NodeId| {
                    !found.contains(&id.position.ancestor(level[0].position.depth()))
                });
                failed.extend(level.iter().filter(|id| !found.contains(&id.position)));
            }
            if failed.is_empty() || failed.len() == count {
                return Ok(());
            }
            left = failed;
        }
    }

    /// Gives those of the `holes` that it has worked out, whose accounts then stay in the overlay. None may lie in
    /// another. Their hashes are from the height `end`, if that is known.
    pub fn work_out(&mut self, holes: &[NodeId], end: Option<u64>) -> Result<Vec<Position>, Error> {
        let (mut found, mut hard) = (Vec::new(), Vec::new());
        for &id in holes {
            let likely = self.likely(id.position, end);
            match self.try_each(id, likely.into_iter(), &mut { usize::MAX })? {
                true => found.push(id.position),
                false => hard.push(id),
            }
        }
        // Half of the allowance is kept for the holes around these.
        let mut left = std::mem::take(&mut self.allowance);
        for (at, &id) in hard.iter().enumerate() {
            if with_share(&mut left, 2 * (hard.len() - at), |it| self.search(id, end, it))? {
                found.push(id.position);
            }
        }
        self.allowance = left;
        Ok(found)
    }

    /// The hash at `position` for each of the `guesses`. It is empty for one that the nonces rule out.
    pub fn hashes(&mut self, position: Position, guesses: &[Guess]) -> Result<Vec<Hash>, Error> {
        let (ages, mut hashes) = (self.ages(position), Vec::new());
        for &guess in guesses {
            let is_made = is_possible(guess, &ages) && Instant::now() < self.until;
            hashes.push(if is_made { self.hash(position, guess)?.0 } else { Hash::EMPTY });
        }
        Ok(hashes)
    }

    /// Lays a guess in the overlay, and gives the hash at `position` and what that has cost.
    pub fn hash(&mut self, position: Position, guess: Guess) -> Result<(Hash, usize), Error> {
        let accounts = &self.accounts[self.below(position)];
        let mut cost = 1 + accounts.len() / ACCOUNTS_A_CELL;
        for it in accounts {
            let value = it.at(it.first_lacked(guess), guess.end);
            cost += usize::from(set(&mut self.overlay, &it.key, value));
        }
        Ok((self.overlay.hash(position)?, cost))
    }

    /// The heights at which the accounts at `position` have changed, in order and after a 0.
    pub fn heights(&self, position: Position) -> Vec<u64> {
        let heights = self.steps(position).map(|(step, _)| step.height);
        BTreeSet::from_iter(heights.chain([0])).into_iter().collect()
    }

    /// The ages that the nonces at `position` allow, if the noted gaps have all that the log has lost.
    pub fn ages(&self, position: Position) -> RangeInclusive<u64> {
        let (mut oldest, mut newest) = (0, u64::MAX);
        for it in &self.accounts[self.below(position)] {
            let mut lacked = it.steps[it.up_to(*it.ages.end())..].iter();
            let skipped = lacked.find(|(step, is_noted)| step.sends() && !is_noted);
            oldest = oldest.max(*it.ages.start());
            newest = skipped.map_or(newest, |(step, _)| newest.min(step.height - 1));
        }
        oldest..=newest
    }

    /// How many have changed.
    pub fn accounts(&self) -> usize {
        self.accounts.len()
    }

    fn below(&self, position: Position) -> Range<usize> {
        let first = self.accounts.partition_point(|it| it.key < position.first_key());
        first..first + self.accounts[first..].partition_point(|it| position.covers(&it.key))
    }

    fn steps(&self, position: Position) -> impl Iterator<Item = &(Step, bool)> {
        self.accounts[self.below(position)].iter().flat_map(|it| &it.steps)
    }

    /// The heights of a hole that its nonces allow, with the likelier first.
    fn ranked(&self, position: Position, ages: &RangeInclusive<u64>) -> Vec<u64> {
        let mut ranked = self.jumps.ranked(&self.heights(position), self.after_rot);
        ranked.retain(|height| height >= ages.start());
        // The age must be among the first.
        let age = ranked.iter().position(|height| ages.contains(height));
        ranked[..=age.unwrap_or(0)].rotate_right(1);
        ranked
    }

    fn likely(&self, position: Position, end: Option<u64>) -> Vec<Guess> {
        let (ages, corrections) = (self.ages(position), self.jumps.corrections());
        let mut ranked = self.ranked(position, &ages);
        ranked.truncate(LIKELY_HEIGHTS);
        let mut likely = Vec::from_iter(guesses(pairs_to(&ranked, end), &corrections));
        // A damaged cell has the hash that came with the last change which the log has kept.
        for (age, correction) in
            ranked.iter().flat_map(|age| corrections.iter().map(move |it| (age, *it)))
        {
            let kept = self.steps(position).filter(|(step, is_noted)| {
                step.height <= *age && !correction.is_lost(step.height, *is_noted)
            });
            let last = kept.map(|(step, _)| step.height).max();
            let last = last.filter(|it| end.is_none() && !ranked.contains(it));
            likely.extend(last.map(|end| Guess { age: end, end, correction }));
        }
        likely.retain(|guess| is_possible(*guess, &ages));
        likely
    }

    /// Tries the other heights, then other gaps than the noted ones, and then exceptions.
    fn search(&mut self, id: NodeId, end: Option<u64>, left: &mut usize) -> Result<bool, Error> {
        let (ages, corrections) = (self.ages(id.position), self.jumps.corrections());
        let ranked = self.ranked(id.position, &ages);
        let all = guesses(pairs_to(&ranked, end), &corrections);
        if with_share(left, 3, |it| {
            self.try_each(id, all.filter(|it| is_possible(*it, &ages)), it)
        })? {
            return Ok(true);
        }
        let first = &ranked[..ranked.len().min(LIKELY_HEIGHTS)];
        let mut heights = self.heights(id.position);
        heights.retain(|height| first.iter().any(|age| height <= age));
        let corrected = Correction::all(&heights).flat_map(|correction| {
            pairs_to(first, end).map(move |(age, end)| Guess { age, end, correction })
        });
        let corrected =
            corrected.filter(|it| it.correction.is_before(it.age) && is_possible(*it, &ages));
        if with_share(left, 2, |it| self.try_each(id, corrected, it))? {
            return Ok(true);
        }
        let likely = self.likely(id.position, end);
        for count in 1..=MOST_EXCEPTIONS {
            for &guess in &likely {
                if self.is_spent(*left) {
                    return Ok(false);
                }
                *left = left.saturating_sub(self.hash(id.position, guess)?.1);
                let others = self.other_values(id.position, guess, first);
                if self.with_exceptions(id, &others, count, left)? {
                    self.settle(id.position, guess);
                    return Ok(true);
                }
            }
        }
        Ok(false)
    }

    fn try_each(
        &mut self,
        id: NodeId,
        guesses: impl Iterator<Item = Guess>,
        left: &mut usize,
    ) -> Result<bool, Error> {
        for guess in guesses {
            if self.is_spent(*left) {
                break;
            }
            let (hash, cost) = self.hash(id.position, guess)?;
            if hash == id.hash {
                self.learn(id.position, guess);
                self.settle(id.position, guess);
                return Ok(true);
            }
            *left = left.saturating_sub(cost);
        }
        Ok(false)
    }

    /// What the accounts are if they have another of these `ages`, or more or fewer of their lost changes.
    fn other_values(&self, position: Position, guess: Guess, ages: &[u64]) -> Vec<(Key, Account)> {
        let mut values = Vec::new();
        for it in self.accounts[self.below(position)].iter().filter(|it| it.value.is_some()) {
            let lost = (0..it.steps.len()).filter(|at| it.steps[*at].1).flat_map(|at| [at, at + 1]);
            let aged = ages.iter().map(|&age| it.first_lacked(Guess { age, ..guess }));
            let last = it.up_to(guess.end);
            let mut firsts = BTreeSet::from_iter(lost.chain(aged).map(|at| at.min(last)));
            firsts.remove(&it.first_lacked(guess).min(last));
            firsts
                .retain(|at| (it.up_to(*it.ages.start())..=it.up_to(*it.ages.end())).contains(at));
            values
                .extend(firsts.into_iter().filter_map(|at| Some((it.key, it.at(at, guess.end)?))));
        }
        values
    }

    /// Returns whether some `count` of the `others` give the hole's hash. They then stay in the overlay.
    fn with_exceptions(
        &mut self,
        id: NodeId,
        others: &[(Key, Account)],
        count: usize,
        left: &mut usize,
    ) -> Result<bool, Error> {
        if count == 0 {
            return Ok(self.overlay.hash(id.position)? == id.hash);
        }
        for (key, value) in others {
            if self.is_spent(*left) {
                break;
            }
            *left -= 1;
            let old = self.overlay.effects.0.get(key).copied();
            set(&mut self.overlay, key, Some(*value));
            let later = &others[others.partition_point(|it| it.0 <= *key)..];
            if self.with_exceptions(id, later, count - 1, left)? {
                return Ok(true);
            }
            set(&mut self.overlay, key, old);
        }
        Ok(false)
    }

    fn is_spent(&self, allowance: usize) -> bool {
        allowance == 0 || Instant::now() >= self.until
    }

    /// Notes all ages and ends that would have done as well as those of this `guess`.
    fn learn(&mut self, position: Position, guess: Guess) {
        let accounts = &self.accounts[self.below(position)];
        let span = |first_lacked: &dyn Fn(&Stale) -> usize| {
            let (mut oldest, mut newest) = (0, u64::MAX);
            for it in accounts {
                let (had, lacked) = it.steps.split_at(first_lacked(it));
                let mut lacked = lacked.iter().map(|(step, is_noted)| (step.height, *is_noted));
                let skipped =
                    lacked.find(|(height, is_noted)| !guess.correction.is_lost(*height, *is_noted));
                oldest = had.last().map_or(oldest, |(step, _)| oldest.max(step.height));
                newest = skipped.map_or(newest, |(height, _)| newest.min(height - 1));
            }
            oldest..=newest
        };
        self.jumps.add(span(&|it| it.first_lacked(guess)));
        self.jumps.add(span(&|it| it.up_to(guess.end)));
        self.jumps.add_correction(guess.correction);
    }

    /// Takes the values in the overlay for the stale ones. They are those of this `guess`, but for exceptions.
    ///
    /// Many ends may give the same values. So the hole is known to be only as new as the last change that it lacked.
    fn settle(&mut self, position: Position, guess: Guess) {
        let (below, mut newest) = (self.below(position), 0);
        for it in &mut self.accounts[below.clone()] {
            let (first, value) =
                (it.first_lacked(guess), self.overlay.effects.0.get(&it.key).copied());
            if it.at(first, guess.end) != value {
                it.has = guess.end;
            } else if let Some(lacked) = it.steps.get(first..it.up_to(guess.end)) {
                // An account whose making is lost also lacks the later changes that the log has kept.
                let skipped = lacked.iter().take_while(|(_, is_noted)| !is_noted);
                for (step, _) in skipped.filter(|(step, _)| !step.is_empty()) {
                    self.jumps.add_skipped(step.height);
                }
                for (step, _) in lacked.iter().filter(|(step, _)| !step.is_empty()) {
                    newest = newest.max(step.height);
                    self.jumps.add_missed(step.height);
                }
            }
            (it.value, it.ages) = (value, ages_of(&self.history, &it.key, value));
        }
        self.accounts[below].iter_mut().for_each(|it| it.has = it.has.max(newest));
    }
}

/// An account gets an empty step wherever the log has repeated it, as when a new one took its place.
fn accounts(
    store: &Store,
    head: &Version,
    values: &Values,
    history: &History,
    gaps: &[Gap],
) -> Result<Vec<Stale>, Error> {
    let is_noted =
        |step: &Step| gaps.iter().any(|gap| (gap.start..gap.end).contains(&step.place()));
    let mut repeated = corrected(head, history.steps(Position::ROOT), values, &|_| None)?;
    repeated.retain(Step::is_empty);
    repeated.extend(in_sound_cells(head, history, &is_noted)?);
    repeated.sort_unstable_by_key(|step| step.key);
    let rewrites = store.rewrites();
    let stale = |&key: &Key| {
        let (own, value) = (history.steps_of(&key).iter().rev(), values.0.get(&key).copied());
        let mut from_nothing = own.clone().scan(None, |sum, step| {
            *sum = advanced(*sum, std::iter::once(step));
            Some((step.height, (*sum)?))
        });
        let made = from_nothing.find(|(_, it)| Some(*it) == value).map_or(0, |(height, _)| height);
        let repeated = repeated[repeated.partition_point(|step| step.key < key)..].iter();
        let steps = own.chain(repeated.take_while(|step| step.key == key));
        let mut steps = Vec::from_iter(steps.map(|step| (*step, is_noted(step))));
        steps.sort_by_key(|(step, _)| step.height);
        let (ages, has) = (ages_of(history, &key, value), made.max(rewrites.height_of(&key)));
        Stale { key, steps, value, ages, has }
    };
    Ok(history.keys(Position::ROOT).map(stale).collect())
}

/// A cell that has lost a change and got a later one fails its check, unless that repeated the first. So in a sound
/// cell, an account gets an empty step at the cell's first kept change after each lost one of its own. That says
/// nothing of the stale accounts below the cell's own holes, which its hash does not cover.
fn in_sound_cells(
    head: &Version,
    history: &History,
    is_noted: &impl Fn(&Step) -> bool,
) -> Result<Vec<Step>, Error> {
    let Some(region) = head.region(Position::ROOT) else { return Ok(Vec::new()) };
    let hit = history.keys(Position::ROOT).filter(|key| history.steps_of(key).iter().any(is_noted));
    let hit = Vec::from_iter(hit.map(|key| (region.cell_of(key), *key)));
    let mut repeated = Vec::new();
    for hit in hit.chunk_by(|a, b| a.0 == b.0) {
        let (cell, keys) = (hit[0].0, Vec::from_iter(hit.iter().map(|(_, key)| *key)));
        let Some(holes) = holes_if_sound(head, cell, &keys)? else { continue };
        let (mut lost, kept): (Vec<_>, Vec<_>) =
            history.steps(cell).into_iter().partition(is_noted);
        lost.retain(|step| !holes.iter().any(|hole| hole.position.covers(&step.key)));
        repeated.extend(lost.iter().filter_map(|step| {
            let next = kept.get(kept.partition_point(|it| it.height <= step.height))?;
            Some(Step::empty(next.height, step.key))
        }));
    }
    Ok(repeated)
}

/// The holes in a `cell` that cover any of the sorted `keys`. `None` if it fails its check, or is all one hole.
fn holes_if_sound(
    head: &Version,
    cell: Position,
    keys: &[Key],
) -> Result<Option<Vec<NodeId>>, Error> {
    let Some(region) = head.region(cell) else { return Ok(None) };
    if let [(_, Some(hash))] = region.parts(0)[..] {
        let leaves = region.leaves(&[cell], usize::MAX)?.unwrap_or_default();
        return Ok(Fragment::from_leaves(cell, &leaves)
            .is_ok_and(|it| it.hash() == hash)
            .then(Vec::new));
    }
    // The store checks a cell before it gives the hash of a part of it.
    let is_sound =
        cell.depth() < Position::MAX_DEPTH && region.hashes(&[cell.children().0])?[0].is_some();
    is_sound.then(|| region.inner_holes(keys)).transpose()
}

fn ages_of(history: &History, key: &Key, value: Option<Account>) -> RangeInclusive<u64> {
    let (oldest, newest) = history.heights_with(key, value.map_or(0, |account| account.nonce));
    oldest..=newest
}

/// A change that is lost although no gap says so would look like a skipped one.
fn is_possible(guess: Guess, ages: &RangeInclusive<u64>) -> bool {
    guess.age >= *ages.start() && (guess.age <= *ages.end() || guess.correction.are_lost)
}

/// The pairs of an age and an end, or only each age if the `end` is known.
fn pairs_to(ranked: &[u64], end: Option<u64>) -> impl Iterator<Item = (u64, u64)> {
    let known = end.into_iter().flat_map(|end| ranked.iter().map(move |age| (*age, end)));
    known.chain(pairs(if end.is_some() { &[] } else { ranked }))
}
