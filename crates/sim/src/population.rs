//! The accounts of a test network, by the rules of `docs/protocol.md`.

use ed25519_dalek::SigningKey;

use crate::record::Hash;

pub const SPENDERS: usize = 64;
pub const FIRST_BALANCE: u64 = 1_000_000_000;

pub struct Population {
    seed: String,
    /// Those of the first accounts.
    pub keys: Vec<SigningKey>,
}

impl Population {
    pub fn new(seed: u64) -> Self {
        let seed = seed.to_string();
        let key = |index| SigningKey::from_bytes(&derive("account", index, &seed).0);
        Self { keys: (0..SPENDERS).map(key).collect(), seed }
    }

    pub fn address(&self, index: usize) -> Hash {
        match self.keys.get(index) {
            Some(key) => Hash(key.verifying_key().to_bytes()),
            None => derive("address", index, &self.seed),
        }
    }
}

fn derive(kind: &str, index: usize, seed: &str) -> Hash {
    Hash::of(&[
        format!("kestrel/testnet/{kind}/").as_bytes(),
        &index.to_be_bytes(),
        seed.as_bytes(),
    ])
}
