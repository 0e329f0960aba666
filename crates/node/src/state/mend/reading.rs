//! Gathering the history of some holes from the blocks, as far as it fits in memory. All of it blocks.

use kestrel_ledger::Transfer;
use kestrel_store::{Error, Store, Version};
use kestrel_trie::{Key, NodeId, Position};

use super::attempt::Scope;
use super::history::History;
use crate::state::params::MEND_LEAVES;

/// It is given the blocks from the head down. It holds no version of the state.
pub struct Reading {
    pub history: History,
    /// In order.
    pub holes: Vec<NodeId>,
    most_steps: usize,
    /// That of the block which it needs next.
    pub height: u64,
    /// Where the holes begin that are left for another pass.
    pub next: Option<Position>,
}

impl Reading {
    /// For the holes `from` there on, with the head that has them. `None` if the store has no head, or
    /// is opening.
    pub fn begin(
        store: &Store,
        history: History,
        from: Position,
        scope: Scope,
    ) -> Result<Option<(Self, Version)>, Error> {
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
        Ok(Some((Self { next, ..Self::of(holes, history, head.height(), scope) }, head)))
    }

    pub fn of(holes: Vec<NodeId>, history: History, height: u64, scope: Scope) -> Self {
        Self { history, holes, most_steps: scope.entries, height, next: None }
    }

    pub fn wants_more(&self) -> bool {
        !self.holes.is_empty() && self.height > 0 && !self.is_full()
    }

    /// One account cannot be divided, and its steps take little room.
    pub fn is_full(&self) -> bool {
        self.history.len() > self.most_steps && self.history.accounts() > 1
    }

    /// Takes in one more block. If memory is short, it leaves the later holes to another pass.
    pub fn step(&mut self, transfers: &[Transfer]) {
        self.history.prepend(self.height, transfers, |key| is_in(&self.holes, key));
        self.height -= 1;
        while self.is_full() && self.holes.len() > 1 && !self.history.follows_all() {
            self.next = Some(self.holes.split_off(self.holes.len() / 2)[0].position);
            self.history.retain(|key| is_in(&self.holes, key));
        }
    }
}

fn is_in(holes: &[NodeId], key: &Key) -> bool {
    let after = holes.partition_point(|hole| hole.position.first_key() <= *key);
    holes[..after].last().is_some_and(|hole| hole.position.covers(key))
}
