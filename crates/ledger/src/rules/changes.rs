//! Whether a change may be accepted: its place in the order, its approvals, and its effect.

use std::slice;

use super::readiness::check_readiness;
use crate::{Action, Change, ChangeError, Genesis, Governance, MAX_CHANGES, ValidatorSet};

impl Change {
    /// A change of `set` that nobody has approved yet. To have it follow changes that are not in
    /// effect yet, [apply](ValidatorSet::apply) those to the set first.
    pub fn new(set: &ValidatorSet, action: Action) -> Self {
        Self {
            serial: set.serial(),
            base: set.membership(),
            action,
            approvals: Vec::new(),
            ready: None,
        }
    }

    /// Checks all that depends on the genesis, as its signatures do. `set` is the one that the changes before it lead to.
    pub fn authorize(&self, set: &ValidatorSet, genesis: &Genesis) -> Result<(), ChangeError> {
        set.check_first_switch(&self.action, genesis)?;
        let chain = genesis.chain_id();
        self.check_approved(chain, set.governance(genesis))?;
        match (&self.action, &self.ready) {
            (Action::Switch(_), ready) => check_readiness(ready.as_ref(), chain, self, set),
            (_, Some(_)) => Err(ChangeError::BadReadiness),
            (_, None) => Ok(()),
        }
    }
}

impl ValidatorSet {
    /// Who approves the next change.
    pub fn governance<'a>(&'a self, genesis: &'a Genesis) -> &'a Governance {
        self.later_governance().unwrap_or(genesis.governance())
    }

    /// The most transfers in a block that this set signs.
    pub fn block_limit(&self, genesis: &Genesis) -> usize {
        self.later_block_limit().unwrap_or(genesis.block_limit()).get().into()
    }

    /// Refuses an action that the protocol in force in `epoch` does not have.
    pub fn check_known(
        &self,
        action: &Action,
        epoch: u64,
        genesis: &Genesis,
    ) -> Result<(), ChangeError> {
        match (action, self.protocol_in(epoch, genesis)) {
            (Action::BlockLimit(_), 1) => Err(ChangeError::FixedBlockLimit),
            _ => Ok(()),
        }
    }

    /// Refuses a chain's first switch unless it is to the protocol after that of genesis.
    pub fn check_first_switch(
        &self,
        action: &Action,
        genesis: &Genesis,
    ) -> Result<(), ChangeError> {
        let in_force = genesis.protocol();
        match (action, self.switch()) {
            (Action::Switch(first), None) if first.origin().protocol != in_force => {
                Err(ChangeError::NotNextProtocol { asked: first.protocol, in_force })
            }
            _ => Ok(()),
        }
    }

    /// Whether `change` may follow those `accepted` so far in `epoch`, which this set signs.
    pub fn check_change(
        &self,
        accepted: &[Change],
        change: &Change,
        epoch: u64,
        genesis: &Genesis,
    ) -> Result<(), ChangeError> {
        self.check_serial(accepted.len(), change)?;
        self.check_known(&change.action, epoch, genesis)?;
        let before = self.apply(accepted, epoch + 1)?;
        change.authorize(&before, genesis)?;
        before.apply(slice::from_ref(change), epoch + 1)?;
        if accepted.len() >= MAX_CHANGES {
            return Err(ChangeError::EpochClosed);
        }
        Ok(())
    }
}
