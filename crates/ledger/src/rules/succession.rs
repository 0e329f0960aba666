//! How a block follows its parent: making a child, checking one, and who signs it.

use kestrel_trie::Hash;

use crate::{
    Block, Change, ChangeError, Digest, Epochs, Genesis, Header, Transfer, ValidatorSet,
    engine::Context,
};

/// What a proposer chooses.
#[derive(Clone, Debug)]
pub struct Draft {
    /// As the engine gave it.
    pub context: Context,
    /// The proposer's clock in milliseconds.
    pub timestamp: u64,
    /// The state after the transfers.
    pub state_root: Hash,
    /// At most [`MAX_TRANSFERS`](crate::MAX_TRANSFERS).
    pub transfers: Vec<Transfer>,
    /// Changes that wait, ascending by serial number. Those that do not fit here are left out.
    pub changes: Vec<Change>,
}

/// Why a header cannot follow a parent.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[expect(missing_docs, reason = "the messages say it")]
pub enum HeaderError {
    #[error("its height is not one above its parent's")]
    Height,
    #[error("it names another parent")]
    Parent,
    #[error("it was proposed in an epoch that does not hold its height")]
    Epoch,
    #[error("it names another validator set")]
    Set,
    #[error("it drops or alters a change that its epoch had accepted")]
    LostChange,
    #[error("it holds a bad change: {0}")]
    Change(#[from] ChangeError),
}

impl Block {
    /// The block after `parent`, to be signed by `set`. Panics as [`Self::seal`] does.
    pub fn child(parent: &Header, set: &ValidatorSet, genesis: &Genesis, draft: Draft) -> Self {
        let height = parent.height + 1;
        let epoch = genesis.epochs().of(height);
        let mut changes = parent.carried_changes(genesis.epochs()).to_vec();
        if genesis.epochs().takes_changes(height) {
            for change in draft.changes {
                if set.check_change(&changes, &change, epoch, genesis).is_ok() {
                    changes.push(change);
                }
            }
        }
        let header = Header {
            height,
            parent: parent.digest(),
            timestamp: draft.timestamp,
            state_root: draft.state_root,
            body: Digest([0; 32]),
            set: set.digest(),
            context: draft.context,
            changes,
        };
        Self::seal(header, draft.transfers)
    }
}

impl Header {
    /// Checks this header as the child of a valid `parent`. `set` signs the child: see
    /// [`ValidatorSet::next`]. The state root, the clock and the context are the caller's to check.
    pub fn check_follows(
        &self,
        parent: &Self,
        set: &ValidatorSet,
        genesis: &Genesis,
    ) -> Result<(), HeaderError> {
        let epochs = genesis.epochs();
        let require = |holds: bool, error| if holds { Ok(()) } else { Err(error) };
        require(parent.height.checked_add(1) == Some(self.height), HeaderError::Height)?;
        require(self.parent == parent.digest(), HeaderError::Parent)?;
        require(self.epoch() == epochs.of(self.height), HeaderError::Epoch)?;

        let set_follows = if epochs.is_last(parent.height) && !parent.changes.is_empty() {
            set.first_epoch() == self.epoch()
        } else {
            self.set == parent.set
        };
        require(set_follows && self.set == set.digest(), HeaderError::Set)?;

        let carried = parent.carried_changes(epochs);
        require(self.changes.starts_with(carried), HeaderError::LostChange)?;
        for place in carried.len()..self.changes.len() {
            require(epochs.takes_changes(self.height), ChangeError::EpochClosed.into())?;
            set.check_change(&self.changes[..place], &self.changes[place], self.epoch(), genesis)?;
        }
        Ok(())
    }
}

impl ValidatorSet {
    /// The set that signs the child of `header`, which this set signed.
    pub fn next(&self, header: &Header, genesis: &Genesis) -> Result<Self, ChangeError> {
        let epochs = genesis.epochs();
        if epochs.is_last(header.height) {
            self.apply(&header.changes, epochs.of(header.height) + 1)
        } else {
            Ok(self.clone())
        }
    }

    /// The set that will take over from this one, as far as the changes up to `header` decide it.
    /// This set signs the child of `header`.
    pub fn upcoming(&self, header: &Header, epochs: Epochs) -> Result<Self, ChangeError> {
        self.apply(header.carried_changes(epochs), epochs.of(header.height + 1) + 1)
    }
}
