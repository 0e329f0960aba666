//! Transfers and states for tests of the logic, which never looks at a signature.

use kestrel_ledger::{Account, Address, Signature, Transfer};
use kestrel_trie::{Fragment, Leaf, Position};

use crate::pool::Identified;

pub fn address(index: u64) -> Address {
    // All zeros would be a key of small order, which cannot pay.
    let mut bytes = [7; 32];
    bytes[..8].copy_from_slice(&index.to_be_bytes());
    Address(bytes)
}

pub fn pay(from: u64, to: u64, amount: u64, nonce: u64) -> Identified {
    let (from, to, signature) = (address(from), address(to), Signature([0; 64]));
    let transfer = Transfer { from, to, amount, nonce, signature };
    (transfer.id(), transfer)
}

/// A whole state, of (index, balance, nonce).
pub fn state(accounts: impl IntoIterator<Item = (u64, u64, u64)>) -> Fragment {
    let leaf = |(index, balance, nonce)| Leaf {
        key: address(index).key(),
        value: Account { balance, nonce }.to_value(),
    };
    let mut leaves: Vec<_> = accounts.into_iter().map(leaf).collect();
    leaves.sort_by_key(|leaf| leaf.key);
    Fragment::from_leaves(Position::ROOT, &leaves).unwrap()
}
