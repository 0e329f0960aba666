//! Which [`Rules`] are in force at a height, and whether a block keeps to them.

use crate::{Block, Body, FormError, Genesis, MAX_RECORDS, MAX_TRANSFERS, Rules, ValidatorSet};

/// Why a block's body is invalid on any state.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[expect(missing_docs, reason = "the messages say it")]
pub enum BodyError {
    #[error("it is of another height than the rules")]
    Height,
    #[error("it holds more transfers than the chain's limit")]
    Size,
    #[error(
        "it spends from an address for which anyone can sign, or holds a record of a later protocol"
    )]
    Sender,
    #[error(transparent)]
    Form(#[from] FormError),
}

impl ValidatorSet {
    /// The rules of the block at `height`, which this set or an earlier one signs.
    ///
    /// A set remembers only the last switch of the protocol. So this is `None` for a block from before the set,
    /// if another switch may lie between them. It remembers no earlier limit either, so such a block, which is
    /// final, is held only to [`MAX_TRANSFERS`].
    pub fn rules(&self, height: u64, genesis: &Genesis) -> Option<Rules> {
        let epoch = genesis.epochs().of(height);
        let is_own = epoch >= self.first_epoch();
        let is_known = is_own || self.switch().is_none_or(|it| it.tells(epoch, genesis.protocol()));
        let protocol = is_known.then(|| self.protocol_in(epoch, genesis))?;
        let limit = if is_own { self.block_limit(genesis) } else { MAX_TRANSFERS };
        Some(Rules {
            protocol,
            chain_id: *genesis.chain_id(),
            height,
            fees: genesis.fees(),
            limit: if protocol >= 3 { limit.min(MAX_RECORDS) } else { limit },
        })
    }

    /// The protocol in force in `epoch`, which this set signs.
    pub(super) fn protocol_in(&self, epoch: u64, genesis: &Genesis) -> u32 {
        self.switch().map_or(genesis.protocol(), |switch| switch.protocol_in(epoch))
    }
}

impl Rules {
    /// Checks all of a block's body that needs neither signatures nor the state.
    pub fn check(&self, block: &Block) -> Result<(), BodyError> {
        let require = |holds: bool, error| if holds { Ok(()) } else { Err(error) };
        require(block.height() == self.height, BodyError::Height)?;
        require(block.unit_records().len() <= self.limit, BodyError::Size)?;
        if self.has_bundles() {
            return Ok(Body::read(block.records(), *self, block.header().timestamp).map(drop)?);
        }
        require(self.admits(block.records()), BodyError::Sender)
    }
}
