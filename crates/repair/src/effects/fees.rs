//! Works out which transfers paid the fee for a new account, since no block says so. No I/O.
//!
//! Only the first transfer to a key can have made its account. A copy of that key from before the transfer
//! says whether it did. From a later copy, the transfers in between are taken off: the account was new
//! if nothing is left. That is why a chain with this fee may have no empty account in its genesis.
//!
//! Those transfers may have paid the fee themselves. Each answer depends only on later ones, so asking
//! again until none changes ends at the truth. The hole's hash has the last word.

use std::collections::BTreeMap;

use kestrel_ledger::Account;

use super::sum::{Effect, Place};

/// The transfers that are taken to have made accounts. At first there are none.
#[derive(Default)]
pub(crate) struct NewAccounts {
    blocks: BTreeMap<u64, Bitmap>,
    /// Set whenever an answer changes.
    pub has_changed: bool,
}

/// A bit for each transfer of a block.
#[derive(Clone, Default)]
pub(crate) struct Bitmap(Vec<u8>);

impl Bitmap {
    pub fn get(&self, index: u32) -> bool {
        self.0.get(index as usize / 8).is_some_and(|byte| byte >> (index % 8) & 1 == 1)
    }

    fn flip(&mut self, index: u32) {
        let at = index as usize / 8;
        self.0.resize(self.0.len().max(at + 1), 0);
        self.0[at] ^= 1 << (index % 8);
    }
}

impl NewAccounts {
    pub fn in_block(&self, height: u64) -> Bitmap {
        self.blocks.get(&height).cloned().unwrap_or_default()
    }

    /// Learns from what a key held at `height`. Its `effects` are in order, and leave out no block between
    /// the first of them and that height.
    pub fn learn(&mut self, effects: &[Effect], height: u64, held: Option<Account>) {
        let Place { height: first, index, is_recipient: true } = effects[0].first else { return };
        let undone = &effects[..effects.partition_point(|effect| effect.first.height <= height)];
        let is_new = held.is_none_or(|held| !undone.is_empty() && is_all_from(held, undone));
        if is_new != self.blocks.get(&first).is_some_and(|bitmap| bitmap.get(index)) {
            self.blocks.entry(first).or_default().flip(index);
            self.has_changed = true;
        }
    }
}

/// Whether `effects` make this account out of nothing. Fees that it is not yet known to have paid may be
/// lacking, or a line of accounts that each made the next would take a round for each.
fn is_all_from(account: Account, effects: &[Effect]) -> bool {
    let sent: u64 = effects.iter().map(|effect| effect.nonce).sum();
    let gained: i128 = effects.iter().map(|effect| effect.balance).sum();
    account.nonce == sent && i128::from(account.balance) <= gained
}
