//! Transfers and states for tests of the logic, which never looks at a signature.

use kestrel_ledger::{
    Account, Address, ChainId, Deadline, Policy, Reference, Signature, Transfer, Unsealed,
    testing::account_key,
};
use kestrel_trie::{Fragment, Leaf, Position};

use crate::pool::{Identified, batch::identify};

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

/// Pays 1 to each of `to` from the account that all of the first so many `keys` share, or from the first one's own.
pub fn bundle(keys: usize, to: &[u64], nonce: u64, deadline: Deadline) -> Vec<Identified> {
    let keys = Vec::from_iter((0..keys).map(account_key));
    let rows = Vec::from_iter(to.iter().map(|it| (address(*it), 1, Reference::NONE)));
    let policy = Policy::new(keys.len() as u8, keys.iter().map(|it| it.address()).collect());
    let mut bundle = match &keys[..] {
        [own] => Unsealed::new(own.address(), nonce, &rows, deadline, [0; 8]).unwrap(),
        _ => Unsealed::shared(policy.unwrap(), nonce, &rows, deadline, [0; 8]).unwrap(),
    };
    keys.iter().for_each(|key| _ = bundle.sign(&ChainId([0; 32]), key).unwrap());
    identify(&bundle.seal().unwrap())
}

/// Calls off so many nonces of the sender of a [`bundle`] with one key.
pub fn cancel(nonce: u64, count: usize) -> Vec<Identified> {
    let key = account_key(0);
    let rows = vec![(key.address(), 1, Reference::NONE); count];
    let mut bundle = Unsealed::new(key.address(), nonce, &rows, Deadline::NONE, [0; 8]).unwrap();
    bundle.sign(&ChainId([0; 32]), &key).unwrap();
    identify(&bundle.seal().unwrap())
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
