//! A pass for the holes whose stale accounts are not all of one age. All of it blocks.
//!
//! Stale state keeps the holes that it had when it became stale, each with its hash of that time. A
//! second jump leaves such *inner* holes, and so does a cell that has lost a change to rot. They are
//! worked out first, from the smallest up, which brings their accounts to the age of those around them.

use std::collections::BTreeSet;

use kestrel_ledger::{Account, Fees, Transfer};
use kestrel_store::{Error, Gap, Place, Store, Version};
use kestrel_trie::{Key, NodeId, Position};

use super::attempt::Scope;
use super::evidence::corrected;
use super::gaps::{Cause, Gaps, Hints, Values};
use super::history::{History, Step};
use super::overlay::Overlay;
use crate::state::params::MEND_LEAVES;

/// It is given the blocks from the head down, and then it is finished.
pub struct Search {
    store: Store,
    head: Version,
    scope: Scope,
    history: History,
    noted: Vec<Gap>,
    /// In order.
    holes: Vec<NodeId>,
    /// That of the block which it needs next.
    pub height: u64,
    /// Where the holes begin that are left for another pass.
    pub next: Option<Position>,
}

impl Search {
    /// For the holes `from` there on. `None` if the store has no head, or is opening.
    pub fn begin(
        store: Store,
        fees: Fees,
        from: Position,
        scope: Scope,
    ) -> Result<Option<Self>, Error> {
        let Some(missing) = store.missing(from, Position::MAX_DEPTH, scope.holes)? else {
            return Ok(None);
        };
        let (head, listed, mut holes) = (missing.head, missing.subtrees, Vec::new());
        let last = listed.last().filter(|_| listed.len() >= scope.holes);
        let next = last.and_then(|last| last.position.next());
        for id in listed {
            let Some(region) = head.region(id.position) else { continue };
            let stale = region.leaves(&[id.position], MEND_LEAVES)?;
            holes.extend(stale.map_or(scope.takes_large, |it| !it.is_empty()).then_some(id));
        }
        let (height, history, noted) = (head.height(), History::new(fees), store.gaps());
        Ok(Some(Self { store, head, scope, history, noted, holes, height, next }))
    }

    pub fn wants_more(&self) -> bool {
        !self.holes.is_empty() && self.height > 0 && self.history.len() <= self.scope.entries
    }

    /// Takes in one more block. If memory is short, it leaves the later holes to another pass.
    pub fn step(&mut self, transfers: &[Transfer]) {
        self.history.prepend(self.height, transfers, |key| is_in(&self.holes, key));
        self.height -= 1;
        while self.history.len() > self.scope.entries
            && self.holes.len() > 1
            && !self.history.follows_all()
        {
            self.next = Some(self.holes.split_off(self.holes.len() / 2)[0].position);
            self.history.retain(|key| is_in(&self.holes, key));
        }
    }

    /// Stores the holes that it can work out, and returns their number. Those that failed are tried
    /// again with the hints that the others gave, and with the allowance that those did not need.
    pub fn finish(mut self, hints: &mut Hints) -> Result<usize, Error> {
        self.history.charge_for_accounts(|key| stored(&self.head, key))?;
        let (mut holes, mut left) = (self.holes.clone(), self.scope.search);
        loop {
            let (count, mut failed) = (holes.len(), Vec::new());
            for (at, id) in holes.into_iter().enumerate() {
                let work = |allowance: &mut _| self.work_out(id, hints, allowance);
                failed.extend((!with_share(&mut left, count - at, work)?).then_some(id));
            }
            if failed.len() == count {
                return Ok(self.holes.len() - count);
            }
            holes = failed;
        }
    }

    fn work_out(&self, hole: NodeId, hints: &mut Hints, left: &mut usize) -> Result<bool, Error> {
        let (keys, mut values) =
            (Vec::from_iter(self.history.keys(hole.position).copied()), Values::default());
        let Some(region) = self.head.region(hole.position) else { return Ok(false) };
        for key in &keys {
            values.0.extend(stored(&self.head, key)?.map(|account| (*key, account)));
        }
        let mut overlay = Overlay::new(self.head.clone(), values, self.scope.entries);
        let mut find =
            |id: NodeId, cause: Cause<'_>, overlay: &mut Overlay<Values>, allowance: &mut usize| {
                let steps = self.history.steps(id.position);
                let gaps = Gaps::new(id, &steps, cause, &overlay.effects);
                gaps.find(overlay, &self.noted, hints, allowance)
            };

        let (mut inner, mut unsound) = (region.inner_holes(&keys)?, BTreeSet::new());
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

        // The hole has taken the place of any hash that a cell at its top had.
        let sound_cell = |key: &Key| {
            let cell = region.cell_of(key);
            let mut above = (hole.position.depth()..=cell.depth()).map(|it| cell.ancestor(it));
            let is_inner = cell.depth() > hole.position.depth();
            (is_inner && !above.any(|it| unsound.contains(&it))).then_some(cell)
        };
        let steps = self.history.steps(hole.position);
        if !with_share(left, 2, |it| self.find_noted(hole, steps, &sound_cell, &mut overlay, it))?
            && !find(hole, Cause::Rot(&sound_cell), &mut overlay, left)?
        {
            return Ok(false);
        }
        let mut pieces = Vec::new();
        overlay.reveal(hole.position, &mut pieces, &|it| self.store.import(it))?;
        self.store.import(&pieces).map(|()| true)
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
        if !steps.iter().any(|step| self.is_lost(step)) {
            return Ok(false);
        }
        let steps = corrected(&self.head, steps, &overlay.effects, sound_cell)?;
        let gaps = Gaps::new(id, &steps, Cause::Rot(sound_cell), &overlay.effects);
        gaps.find_noted(overlay, &self.noted, allowance)
    }

    fn is_lost(&self, step: &Step) -> bool {
        let place = Place::of(step.height, &step.key);
        self.noted.iter().any(|gap| (gap.start..gap.end).contains(&place))
    }
}

/// Gives `work` an equal share of what is `left`, so that a hopeless hole starves no other.
fn with_share<T>(left: &mut usize, sharers: usize, work: impl FnOnce(&mut usize) -> T) -> T {
    let mut share = *left / sharers;
    *left -= share;
    let outcome = work(&mut share);
    *left += share;
    outcome
}

/// What the store has of an account, whether stale or not.
fn stored(head: &Version, key: &Key) -> Result<Option<Account>, Error> {
    let position = Position::of(key, Position::MAX_DEPTH);
    let leaves = head.region(position).map_or(Ok(None), |it| it.leaves(&[position], 1))?;
    Ok(leaves.and_then(|leaves| Account::from_value(&leaves.first()?.value).ok()))
}

fn is_in(holes: &[NodeId], key: &Key) -> bool {
    let after = holes.partition_point(|hole| hole.position.first_key() <= *key);
    holes[..after].last().is_some_and(|hole| hole.position.covers(key))
}
