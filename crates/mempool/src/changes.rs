//! Changes of the validator set on their way to a block. No I/O.
//!
//! Like transfers, our own clients' are forwarded until they are final or impossible, and a peer's
//! are kept for our turn. Callers authorize a change before they add it.

use std::{cmp::Ordering, collections::VecDeque};

use kestrel_ledger::{Action, Change, ChangeError, MAX_CHANGES, ValidatorSet};

use crate::params::{MAX_RELAYED_CHANGES, RELAYED_CHANGE_BLOCKS};

#[derive(Default)]
pub(crate) struct Changes {
    /// Each applies on top of the final ones and those before it.
    own: Vec<Change>,
    /// The latest from peers.
    relayed: VecDeque<Relayed>,
    revision: u64,
}

struct Relayed {
    change: Change,
    /// The height at which it came.
    since: u64,
    /// The serial number of the set whose governors and validators it was checked against.
    checked_for: u64,
}

impl Changes {
    /// Takes on a client's change. `upcoming` is the set that the final changes lead to, against
    /// which it was authorized, and `epoch` is that of the next block.
    pub fn add_own(
        &mut self,
        change: Change,
        upcoming: &ValidatorSet,
        epoch: u64,
    ) -> Result<(), ChangeError> {
        if self.own.iter().any(|held| held.is_same(&change)) {
            return Ok(());
        }
        self.check_signers_known(&change, upcoming)?;
        if self.own.len() == MAX_CHANGES {
            return Err(ChangeError::EpochClosed);
        }
        upcoming.apply(&[&self.own, std::slice::from_ref(&change)].concat(), epoch + 1)?;
        self.own.push(change);
        self.revision += 1;
        Ok(())
    }

    /// Refuses `change` for now unless final changes decide who must sign it, since a leader could
    /// not check it otherwise. That concerns a switch, and whatever follows new governors.
    pub fn check_signers_known(
        &self,
        change: &Change,
        upcoming: &ValidatorSet,
    ) -> Result<(), ChangeError> {
        let (serial, next) = (change.serial, upcoming.serial());
        let mut before = self.own.iter().filter(|held| held.serial < serial);
        let must_wait = matches!(change.action, Action::Switch(_))
            || before.any(|held| matches!(held.action, Action::Governors(_)));
        match serial.cmp(&next) {
            Ordering::Less => Err(ChangeError::Replayed { serial, next }),
            Ordering::Greater if must_wait => Err(ChangeError::Early { serial, next }),
            _ => Ok(()),
        }
    }

    /// Keeps a peer's change, which came at this height and was authorized against `upcoming`.
    pub fn add_relayed(&mut self, change: Change, height: u64, upcoming: &ValidatorSet) {
        self.relayed.retain(|held| !held.change.is_same(&change));
        self.relayed.push_back(Relayed { change, since: height, checked_for: upcoming.serial() });
        if self.relayed.len() > MAX_RELAYED_CHANGES {
            self.relayed.pop_front();
        }
    }

    /// Drops what a new final block has settled or made impossible.
    pub fn on_final(&mut self, height: u64, upcoming: &ValidatorSet, epoch: u64) {
        self.relayed.retain(|held| height < held.since + RELAYED_CHANGE_BLOCKS);
        let mut set = upcoming.clone();
        self.own.retain(|change| {
            set.apply(std::slice::from_ref(change), epoch + 1).map(|next| set = next).is_ok()
        });
    }

    /// The same change as it is held, whoever approved this copy. A peer's counts only if it was
    /// authorized against `upcoming`, since its signers may have been replaced by now.
    pub fn held(&self, change: &Change, upcoming: &ValidatorSet) -> Option<&Change> {
        let relayed = self.relayed.iter().filter(|held| held.checked_for == upcoming.serial());
        self.own.iter().chain(relayed.map(|held| &held.change)).find(|held| held.is_same(change))
    }

    pub fn own(&self) -> &[Change] {
        &self.own
    }

    /// All that are held, ascending by serial number.
    pub fn all(&self) -> Vec<Change> {
        let relayed = self.relayed.iter().map(|held| &held.change);
        let mut all: Vec<_> = self.own.iter().chain(relayed).cloned().collect();
        all.sort_by_key(|change| change.serial);
        all
    }

    /// Grows whenever there is something new to forward.
    pub fn revision(&self) -> u64 {
        self.revision
    }
}
