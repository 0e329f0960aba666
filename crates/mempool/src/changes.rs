//! Changes of the validator set on their way to a block. No I/O.
//!
//! Like transfers, our own clients' are forwarded until they are final or impossible, and a peer's
//! are kept for our turn. Callers authorize a change before they add it.

use std::collections::VecDeque;

use kestrel_ledger::{Change, ChangeError, MAX_CHANGES, ValidatorSet};

/// Blocks for which a peer's change is kept.
const RELAYED_BLOCKS: u64 = 16;
/// The most changes from peers that are kept. The oldest give way.
const MAX_RELAYED: usize = 2 * MAX_CHANGES;

#[derive(Default)]
pub(crate) struct Changes {
    /// Each applies on top of the final ones and those before it.
    own: Vec<Change>,
    /// The latest from peers, with the height at which each came.
    relayed: VecDeque<(u64, Change)>,
    revision: u64,
}

impl Changes {
    /// Takes on a client's change. `accepted` are the final changes of `set`'s current epoch.
    pub fn add_own(
        &mut self,
        change: Change,
        set: &ValidatorSet,
        accepted: &[Change],
    ) -> Result<(), ChangeError> {
        if self.own.iter().any(|held| is_same(held, &change)) {
            return Ok(());
        }
        if self.own.len() == MAX_CHANGES {
            return Err(ChangeError::EpochClosed);
        }
        // Only whether they apply matters, so the new set's epoch does not.
        set.apply(&[accepted, &self.own, std::slice::from_ref(&change)].concat(), 0)?;
        self.own.push(change);
        self.revision += 1;
        Ok(())
    }

    /// Keeps a peer's change, which came at this height.
    pub fn add_relayed(&mut self, change: Change, height: u64) {
        self.relayed.retain(|(_, held)| !is_same(held, &change));
        self.relayed.push_back((height, change));
        if self.relayed.len() > MAX_RELAYED {
            self.relayed.pop_front();
        }
    }

    /// Drops what a new final block has settled or made impossible.
    pub fn on_final(&mut self, height: u64, set: &ValidatorSet, accepted: &[Change]) {
        self.relayed.retain(|(since, _)| height < since + RELAYED_BLOCKS);
        let mut applied = accepted.to_vec();
        self.own.retain(|change| {
            applied.push(change.clone());
            let applies = set.apply(&applied, 0).is_ok();
            if !applies {
                applied.pop();
            }
            applies
        });
    }

    /// The same change as it is held, whoever approved this copy.
    pub fn held(&self, change: &Change) -> Option<&Change> {
        let relayed = self.relayed.iter().map(|(_, held)| held);
        self.own.iter().chain(relayed).find(|held| is_same(held, change))
    }

    pub fn own(&self) -> &[Change] {
        &self.own
    }

    /// All that are held, ascending by serial number.
    pub fn all(&self) -> Vec<Change> {
        let relayed = self.relayed.iter().map(|(_, change)| change);
        let mut all: Vec<_> = self.own.iter().chain(relayed).cloned().collect();
        all.sort_by_key(|change| change.serial);
        all
    }

    /// Grows whenever there is something new to forward.
    pub fn revision(&self) -> u64 {
        self.revision
    }
}

fn is_same(one: &Change, other: &Change) -> bool {
    (one.serial, one.base, &one.action) == (other.serial, other.base, &other.action)
}
