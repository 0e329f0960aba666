//! The made-up accounts of a test network. Anyone who has the description can work out any
//! account's address, key and first balance, without a list. `docs/protocol.md` restates the rules.

use kestrel_trie::Leaf;
use serde::{Deserialize, Serialize};

use crate::{Account, AccountKey, Address, decimal, wire::tagged_hash};

/// The description, which `kestrel testnet` writes to `accounts.json`. No node ever reads it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Population {
    /// Everything follows from this text, the secret keys too.
    pub seed: String,
    /// How many accounts there are.
    pub accounts: u64,
    /// How many of them, from index 0, have a key. The others' addresses are mere hashes, which
    /// are far cheaper to make.
    pub spenders: u64,
    /// What each holds at genesis.
    #[serde(with = "decimal")]
    pub balance: u64,
}

impl Population {
    /// The file's name in a test network's folder.
    pub const FILE: &str = "accounts.json";

    /// A twentieth can spend, or the first thousand if that is more. Each holds a billion.
    pub fn new(seed: impl Into<String>, accounts: u64) -> Self {
        let spenders = (accounts / 20).max(1000).min(accounts);
        let balance = (u64::MAX / accounts.max(1)).min(1_000_000_000);
        Self { seed: seed.into(), accounts, spenders, balance }
    }

    /// The secret of account `index`, if it is a spender.
    pub fn secret(&self, index: u64) -> Option<[u8; 32]> {
        (index < self.spenders).then(|| self.derive("account", index))
    }

    /// The key of account `index`, if it is a spender.
    pub fn key(&self, index: u64) -> Option<AccountKey> {
        self.secret(index).map(|secret| AccountKey::from_seed(&secret))
    }

    /// The address of account `index`. From `accounts` on, these are addresses outside genesis.
    pub fn address(&self, index: u64) -> Address {
        self.key(index).map_or_else(|| Address(self.derive("address", index)), |key| key.address())
    }

    /// Account `index` as it stands in the trie at genesis.
    pub fn leaf(&self, index: u64) -> Leaf {
        let value = Account { balance: self.balance, nonce: 0 }.to_value();
        Leaf { key: self.address(index).key(), value }
    }

    /// The seed of the further accounts that a test of size adds, which have no address.
    pub fn filler_seed(&self) -> [u8; 32] {
        self.derive(&format!("filler among {}", self.accounts), self.spenders)
    }

    /// Secret or address number `index` of some kind, such as `node` or `governor`.
    pub fn derive(&self, kind: &str, index: u64) -> [u8; 32] {
        let parts = [kind.as_bytes(), b"/", &index.to_be_bytes(), self.seed.as_bytes()];
        tagged_hash("kestrel/testnet/", &parts.concat())
    }
}
