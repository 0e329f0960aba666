//! The accounts and their root, written from `docs/protocol.md`.

use std::collections::BTreeMap;

use crate::record::{Account, Hash, Transfer};

#[derive(Default)]
pub struct Ledger {
    /// For a transfer, and for a new account.
    fees: [u64; 2],
    accounts: BTreeMap<Hash, Account>,
    trie: Trie,
}

impl Ledger {
    pub fn new(addresses: impl Iterator<Item = Hash>, balance: u64, fees: [u64; 2]) -> Self {
        let mut ledger = Self { fees, ..Self::default() };
        addresses.for_each(|it| ledger.set(it, Account { exists: true, balance, nonce: 0 }));
        ledger
    }

    pub fn account(&self, address: Hash) -> Account {
        self.accounts.get(&address).copied().unwrap_or_default()
    }

    /// Returns whether the transfer was valid.
    pub fn apply(&mut self, transfer: &Transfer) -> bool {
        let Transfer { from, to, amount, nonce } = *transfer;
        let cost = amount + self.fees[0] + if self.account(to).exists { 0 } else { self.fees[1] };
        let sender = self.account(from);
        if nonce != sender.nonce || amount == 0 || cost > sender.balance {
            return false;
        }
        self.set(from, Account { balance: sender.balance - cost, nonce: nonce + 1, ..sender });
        let recipient = self.account(to);
        self.set(to, Account { exists: true, balance: recipient.balance + amount, ..recipient });
        true
    }

    pub fn root(&mut self) -> Hash {
        self.trie.hash()
    }

    fn set(&mut self, address: Hash, account: Account) {
        self.accounts.insert(address, account);
        let key = Hash::of(&[&address.0]);
        let hash = Hash::of(&[&[0], &key.0, &varint(account.balance), &varint(account.nonce)]);
        self.trie.insert(0, key, hash);
    }
}

#[derive(Default)]
enum Trie {
    #[default]
    Empty,
    Leaf {
        key: Hash,
        hash: Hash,
    },
    Branch {
        sides: Box<[Trie; 2]>,
        hash: Option<Hash>,
    },
}

impl Trie {
    fn insert(&mut self, depth: usize, key: Hash, hash: Hash) {
        match self {
            Self::Branch { sides, hash: outdated } => {
                *outdated = None;
                let bit = key.0[depth / 8] >> (7 - depth % 8) & 1;
                sides[usize::from(bit)].insert(depth + 1, key, hash);
            }
            &mut Self::Leaf { key: other, hash: other_hash } if other != key => {
                *self = Self::Branch { sides: Box::default(), hash: None };
                self.insert(depth, other, other_hash);
                self.insert(depth, key, hash);
            }
            _ => *self = Self::Leaf { key, hash },
        }
    }

    fn hash(&mut self) -> Hash {
        match self {
            Self::Empty => Hash::default(),
            Self::Leaf { hash, .. } => *hash,
            Self::Branch { sides, hash } => *hash
                .get_or_insert_with(|| Hash::of(&[&[1], &sides[0].hash().0, &sides[1].hash().0])),
        }
    }
}

fn varint(number: u64) -> Vec<u8> {
    match number >> 7 {
        0 => vec![number as u8],
        rest => [vec![number as u8 | 0x80], varint(rest)].concat(),
    }
}
