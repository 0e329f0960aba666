//! The rules in force in one block, and what they make of a transfer.
//!
//! Lost accounts are rebuilt from blocks, so it must be possible to tell later what each transfer cost.
//! Protocol 1 charges no account fee for an empty account, which afterwards looks like a new one. So
//! validators keep those two kinds of recipients in different blocks, and the height tells which it was.

use kestrel_trie::{Key, Lookup};

use crate::{Account, ChainId, Fees, Rejection, Transfer};

/// Under protocol 1, one height in so many is for paying empty accounts, and the rest for making new ones.
const EMPTY_ACCOUNTS_EVERY: u64 = 7;

/// All that the body of one block is judged and executed by, apart from the state.
///
/// Only [`ValidatorSet::rules`](crate::ValidatorSet::rules) makes one, and nothing else tells a block's protocol.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Rules {
    pub(crate) protocol: u32,
    pub(crate) chain_id: ChainId,
    pub(crate) height: u64,
    pub(crate) fees: Fees,
    pub(crate) limit: usize,
}

impl Rules {
    /// The block's protocol.
    pub fn protocol(&self) -> u32 {
        self.protocol
    }

    /// The chain, which every signature names.
    pub fn chain_id(&self) -> &ChainId {
        &self.chain_id
    }

    /// The block's height.
    pub fn height(&self) -> u64 {
        self.height
    }

    /// The chain's fees.
    pub fn fees(&self) -> Fees {
        self.fees
    }

    /// The most records in the block, beside its trailer.
    pub fn limit(&self) -> usize {
        self.limit
    }

    /// Whether the block may hold bundles, and ends in a trailer unless it is empty.
    pub fn has_bundles(&self) -> bool {
        self.protocol >= 3
    }

    /// Whether a transfer to an [empty account](Account::is_empty) costs no account fee.
    pub fn spares_empty(&self) -> bool {
        self.protocol == 1
    }

    /// Whether validators pay empty accounts, and make no new ones, in a block of protocol 1 at `height`.
    pub fn is_for_empty_accounts(height: u64) -> bool {
        height.is_multiple_of(EMPTY_ACCOUNTS_EVERY)
    }

    /// Whether the block's protocol has such `records`, and lets their senders pay.
    pub fn admits(&self, records: &[Transfer]) -> bool {
        records
            .iter()
            .all(|it| (self.has_bundles() || it.is_plain()) && it.may_be_sent_in(self.protocol))
    }

    /// Whether it could not be told later what `transfer` cost in this block, which follows the state `before`.
    /// Such a block is valid, since earlier builds made them, but no honest validator helps to make one.
    pub fn hides_cost(&self, transfer: &Transfer, before: impl FnOnce(&Key) -> Lookup) -> bool {
        if !self.spares_empty() || self.fees.account == 0 {
            return false;
        }
        let is_for_empty = Self::is_for_empty_accounts(self.height);
        match before(&transfer.to.key()) {
            Lookup::Present(value) => !is_for_empty && value == Account::default().to_value(),
            Lookup::Absent => is_for_empty,
            Lookup::Missing => true,
        }
    }

    /// Applies `transfer` to the accounts at places `from` and `to`, where `None` is an account
    /// that does not exist. After an error nothing has changed.
    pub fn apply(
        &self,
        transfer: &Transfer,
        accounts: &mut [Option<Account>],
        [from, to]: [usize; 2],
    ) -> Result<(), Rejection> {
        Account::settle(transfer, self.cost(transfer, accounts[to]), accounts, [from, to])
    }

    /// What the sender of `transfer` must hold, if this is its `recipient`. `None` is more than any balance can be.
    #[inline]
    pub fn cost(&self, transfer: &Transfer, recipient: Option<Account>) -> Option<u64> {
        transfer.cost(self.fees, recipient.is_none_or(|it| it.is_empty() && !self.spares_empty()))
    }
}
