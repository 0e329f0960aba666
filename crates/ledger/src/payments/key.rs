//! An account's secret key. It comes from a seed of 32 bytes, and prints as its public half only.

use std::fmt;

use commonware_cryptography_curve25519::signing::SigningKey;
use ed25519_dalek::{VerifyingKey, hazmat};
use sha2::Sha512;

use super::transfer;
use crate::{
    Address, ChainId, Signature, Transfer, Wire,
    wire::{array, tagged_hash},
};

/// The Ed25519 key of an account or a governor.
#[derive(Clone)]
pub struct AccountKey {
    key: SigningKey,
    address: Address,
}

impl AccountKey {
    /// The key whose RFC 8032 secret is `seed`.
    pub fn from_seed(seed: &[u8; 32]) -> Self {
        let key = SigningKey::from_bytes(seed).expect("any 32 bytes are a key");
        Self { address: Address(array(&key.verifying_key())), key }
    }

    /// A new key from the system's randomness.
    pub fn generate() -> Self {
        Self::from_seed(&rand::random())
    }

    /// The secret, for [`Self::from_seed`]. A key file holds it in hex.
    pub fn seed(&self) -> [u8; 32] {
        array(&self.key.to_bytes())
    }

    /// The public key.
    pub fn address(&self) -> Address {
        self.address
    }

    /// Signs a payment from this account. The same arguments give the same bytes.
    pub fn transfer(&self, chain: &ChainId, to: Address, amount: u64, nonce: u64) -> Transfer {
        let unsigned =
            Transfer { from: self.address, to, amount, nonce, signature: Signature([0; 64]) };
        Transfer {
            signature: self.sign(&transfer::namespace(chain), &unsigned.payload()),
            ..unsigned
        }
    }

    /// Signs a payment with a signature that no other call gives. Two payments that agree in all
    /// their fields share an id, so only the signature in the block tells which one was paid.
    ///
    /// This is hedged Ed25519: random bytes are mixed into the secret from which RFC 8032 derives a
    /// signature's nonce. Verifiers see no difference, and weak randomness cannot reveal the key.
    pub fn unique_transfer(
        &self,
        chain: &ChainId,
        to: Address,
        amount: u64,
        nonce: u64,
    ) -> Transfer {
        let unsigned =
            Transfer { from: self.address, to, amount, nonce, signature: Signature([0; 64]) };
        self.sign_salted(chain, unsigned, &rand::random::<[u8; 32]>())
    }

    /// Signs `lost` anew with `nonce`. The old signature takes the place of the random bytes, so all
    /// who hold `lost` and the key sign the same bytes, and can tell them in a block from an equal
    /// payment's. Files of payments rely on that, so these bytes must never change.
    pub fn successor(&self, chain: &ChainId, lost: &Transfer, nonce: u64) -> Transfer {
        self.sign_salted(chain, Transfer { nonce, ..*lost }, &lost.signature.0)
    }

    fn sign_salted(&self, chain: &ChainId, unsigned: Transfer, salt: &[u8]) -> Transfer {
        let mut secret = hazmat::ExpandedSecretKey::from(&self.seed());
        secret.hash_prefix = tagged_hash("kestrel/hedge/v1", &[&secret.hash_prefix, salt].concat());
        let message =
            commonware_utils::union_unique(&transfer::namespace(chain), &unsigned.payload());
        let signature = hazmat::raw_sign::<Sha512>(&secret, &message, &VerifyingKey::from(&secret));
        Transfer { signature: Signature(signature.to_bytes()), ..unsigned }
    }

    pub(crate) fn sign(&self, namespace: &[u8], message: &[u8]) -> Signature {
        Signature(array(&self.key.sign(namespace, message)))
    }
}

impl fmt::Debug for AccountKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "AccountKey({})", self.address)
    }
}
