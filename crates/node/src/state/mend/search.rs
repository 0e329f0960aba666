//! A pass for the holes whose stale accounts are not all of one age. All of it blocks.
//!
//! Stale state keeps the holes that it had when it became stale, each with its hash of that time. A
//! second jump leaves such *inner* holes, and so does a cell that has lost a change to rot. They are
//! worked out first, from the smallest up, which brings their accounts to the age of those around them.

use std::collections::BTreeSet;

use kestrel_ledger::Account;
use kestrel_store::{Error, Gap, Region, Rewrites, Store, Version};
use kestrel_trie::{Key, NodeId, Position};

use super::attempt::Scope;
use super::evidence::{corrected, not_rewritten, with_a_full_cell};
use super::gaps::{Cause, Gaps, Hints, Values};
use super::history::{History, Step};
use super::marks::Border;
use super::overlay::Overlay;
use super::reading::Reading;

/// The inferred gaps get this fraction of the allowance on top of it, and so does each part of a hole.
const EXTRA_SHARE: usize = 4;

pub struct Search {
    store: Store,
    head: Version,
    scope: Scope,
    history: History,
    noted: Vec<Gap>,
    rewrites: Rewrites,
    /// In order.
    holes: Vec<NodeId>,
    /// While it has any, they take the place of the noted gaps.
    inferred: Vec<Border>,
}

impl Search {
    pub fn new(store: Store, head: Version, reading: Reading, scope: Scope) -> Self {
        let (Reading { history, holes, .. }, noted) = (reading, store.gaps());
        let rewrites = if holes.is_empty() { Rewrites::default() } else { store.rewrites() };
        Self { store, head, scope, history, noted, rewrites, holes, inferred: Vec::new() }
    }

    pub fn history(&self) -> &History {
        &self.history
    }

    /// Stores the holes that it can work out, and returns their number. Those that failed are tried
    /// again with the hints that the others gave, and with the allowance that those did not need. Last
    /// come the gaps that can be [inferred](super::marks).
    pub fn finish(mut self, hints: &mut Hints) -> Result<usize, Error> {
        self.history.charge_for_accounts(|key| stored(&self.head, key))?;
        let (mut holes, mut left) = (self.holes.clone(), self.scope.search);
        while self.try_each(&mut holes, hints, &mut left)? {}

        for key in holes.iter().flat_map(|hole| self.history.keys(hole.position)) {
            let shown = self.history.shown_by(key, stored(&self.head, key)?);
            shown.into_iter().for_each(|(step, is_lost)| hints.marks.add(step, is_lost));
        }
        let (mut left, mut has_found) = (self.scope.search / EXTRA_SHARE, true);
        while std::mem::take(&mut has_found) {
            let ways = hints.marks.borders();
            for (others, borders) in ways.into_iter().enumerate().rev() {
                self.inferred = borders;
                let work = |it: &mut _| self.try_each(&mut holes, hints, it);
                has_found |= with_share(&mut left, others + 2, work)?;
            }
        }
        Ok(self.holes.len() - holes.len())
    }

    /// Leaves those `holes` that it cannot work out, and returns whether there was any other.
    fn try_each(
        &self,
        holes: &mut Vec<NodeId>,
        hints: &mut Hints,
        left: &mut usize,
    ) -> Result<bool, Error> {
        let count = holes.len();
        for (at, id) in std::mem::take(holes).into_iter().enumerate() {
            let work = |allowance: &mut _| self.work_out(id, hints, allowance);
            holes.extend((!with_share(left, count - at, work)?).then_some(id));
        }
        Ok(holes.len() < count)
    }

    fn work_out(&self, hole: NodeId, hints: &mut Hints, left: &mut usize) -> Result<bool, Error> {
        let Some(region) = self.head.region(hole.position) else { return Ok(false) };
        let (mut overlay, unsound) = self.with_inner_holes(&region, hole.position, hints, left)?;
        let sound_cell = |key: &Key| sound_cell(&region, hole.position, &unsound, key);
        let (steps, is_first_try) = (self.history.steps(hole.position), self.inferred.is_empty());
        let noted = |it: &mut _| self.find_noted(hole, steps, &sound_cell, &mut overlay, it);
        if !with_share(left, 1 + usize::from(is_first_try), noted)? {
            let steps = self.history.steps(hole.position);
            let mut gaps = Gaps::new(hole, &steps, Cause::Rot(&sound_cell), &overlay.effects);
            if !is_first_try || !gaps.find(&mut overlay, &self.noted, hints, left)? {
                return Ok(false);
            }
            gaps.mark(&mut hints.marks);
        }
        let mut pieces = Vec::new();
        overlay.reveal(hole.position, &mut pieces, &|it| self.store.import(it))?;
        self.store.import(&pieces).map(|()| true)
    }

    /// The changed accounts in a `part` of the `hole`, with its inner holes worked out. If the gaps `are_exact`,
    /// they also get what those have lost. No hash bears that out yet.
    pub fn part(
        &self,
        hole: Position,
        part: NodeId,
        are_exact: bool,
    ) -> Result<Overlay<Values>, Error> {
        let Some(region) = self.head.region(hole) else {
            return Ok(Overlay::new(self.head.clone(), Values::default(), self.scope.entries));
        };
        let (hints, left) = (&mut Hints::default(), &mut (self.scope.search / EXTRA_SHARE));
        let (mut overlay, unsound) = self.with_inner_holes(&region, part.position, hints, left)?;
        if !are_exact {
            return Ok(overlay);
        }
        let sound_cell = |key: &Key| sound_cell(&region, hole, &unsound, key);
        let steps = self.history.steps(part.position);
        let steps = corrected(&self.head, steps, &overlay.effects, &sound_cell)?;
        let steps = not_rewritten(&steps, &self.rewrites).unwrap_or(steps);
        let gaps = Gaps::new(part, &steps, Cause::Rot(&sound_cell), &overlay.effects);
        gaps.assume_noted(&mut overlay, &self.noted);
        Ok(overlay)
    }

    /// The changed accounts at `position` of a hole's `region`, with the inner holes there worked out. It also gives
    /// those that it could not work out.
    fn with_inner_holes(
        &self,
        region: &Region,
        position: Position,
        hints: &mut Hints,
        left: &mut usize,
    ) -> Result<(Overlay<Values>, BTreeSet<Position>), Error> {
        let (keys, mut values) =
            (Vec::from_iter(self.history.keys(position).copied()), Values::default());
        for key in &keys {
            values.0.extend(stored(&self.head, key)?.map(|account| (*key, account)));
        }
        let mut overlay = Overlay::new(self.head.clone(), values, self.scope.entries);
        let mut find =
            |id: NodeId, cause: Cause<'_>, overlay: &mut Overlay<Values>, allowance: &mut usize| {
                let steps = self.history.steps(id.position);
                let mut gaps = Gaps::new(id, &steps, cause, &overlay.effects);
                gaps.find(overlay, &self.noted, hints, allowance)
            };

        let (mut inner, mut unsound) = (region.inner_holes(&keys)?, BTreeSet::new());
        inner.retain(|id| position.contains(&id.position));
        inner.sort_by_key(|id| std::cmp::Reverse(id.position.depth()));
        for (at, id) in inner.iter().enumerate() {
            let sharers = 2 * (inner.len() - at);
            // Its hash came with the last change that the log has kept.
            let mut steps = self.history.steps(id.position);
            while steps.pop_if(|step| self.is_lost(step)).is_some() {}
            let noted = |it: &mut _| self.find_noted(*id, steps, &|_| None, &mut overlay, it);
            if !with_share(left, sharers + 1, noted)?
                && !with_share(left, sharers + 1, |it| find(*id, Cause::Jump, &mut overlay, it))?
                && !with_share(left, sharers, |it| {
                    find(*id, Cause::Rot(&|_| None), &mut overlay, it)
                })?
            {
                unsound.insert(id.position);
            }
        }
        Ok((overlay, unsound))
    }

    /// Tries the noted gaps, less what the store seems to have of them all the same.
    fn find_noted(
        &self,
        id: NodeId,
        steps: Vec<Step>,
        sound_cell: &dyn Fn(&Key) -> Option<Position>,
        overlay: &mut Overlay<Values>,
        allowance: &mut usize,
    ) -> Result<bool, Error> {
        if self.inferred.is_empty() && !steps.iter().any(|step| self.is_lost(step)) {
            return Ok(false);
        }
        let steps = corrected(&self.head, steps, &overlay.effects, sound_cell)?;
        let mut find = |steps: &[Step], allowance: &mut usize| {
            let mut gaps = Gaps::new(id, steps, Cause::Rot(sound_cell), &overlay.effects);
            match &self.inferred[..] {
                [] => gaps.find_noted(overlay, &self.noted, allowance),
                borders => gaps.find_between(overlay, borders, allowance),
            }
        };
        // The rewrites can be wrong, as after a rewind. If they are right, the first guess is as a rule.
        let fewer = not_rewritten(&steps, &self.rewrites);
        if let Some(fewer) = &fewer
            && with_share(allowance, 4, |it| find(fewer, it))?
        {
            return Ok(true);
        }
        if find(&steps, allowance)? {
            return Ok(true);
        }
        // One guess each, which even an allowance of nothing makes.
        for steps in with_a_full_cell(fewer.as_ref().unwrap_or(&steps)) {
            if find(&steps, &mut 0)? {
                return Ok(true);
            }
        }
        Ok(false)
    }

    fn is_lost(&self, step: &Step) -> bool {
        let place = step.place();
        match &self.inferred[..] {
            [] => self.noted.iter().any(|gap| (gap.start..gap.end).contains(&place)),
            borders => borders.chunks_exact(2).any(|it| (it[0].1..=it[1].0).contains(&place)),
        }
    }
}

/// The cell of a key, if that is sound. The `hole` has taken the place of any hash that a cell at its top had.
fn sound_cell(
    region: &Region,
    hole: Position,
    unsound: &BTreeSet<Position>,
    key: &Key,
) -> Option<Position> {
    let cell = region.cell_of(key);
    let mut above = (hole.depth()..=cell.depth()).map(|it| cell.ancestor(it));
    (cell.depth() > hole.depth() && !above.any(|it| unsound.contains(&it))).then_some(cell)
}

/// Gives `work` an equal share of what is `left`, so that a hopeless hole starves no other.
pub fn with_share<T>(left: &mut usize, sharers: usize, work: impl FnOnce(&mut usize) -> T) -> T {
    let mut share = *left / sharers;
    *left -= share;
    let outcome = work(&mut share);
    *left += share;
    outcome
}

/// What the store has of an account, whether stale or not.
pub fn stored(head: &Version, key: &Key) -> Result<Option<Account>, Error> {
    let position = Position::of(key, Position::MAX_DEPTH);
    let leaves = head.region(position).map_or(Ok(None), |it| it.leaves(&[position], 1))?;
    Ok(leaves.and_then(|leaves| Account::from_value(&leaves.first()?.value).ok()))
}
