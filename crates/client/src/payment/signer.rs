//! Whatever holds a key.

use std::io;

use kestrel_ledger::{AccountKey, Address, ChainId, Signature, Unsealed};

/// Signs for one key, which may be in another process or device.
pub trait Signer: Send + Sync {
    /// The public key.
    fn address(&self) -> Address;

    /// An Ed25519 signature of [the bundle's message](Unsealed::message). The caller checks it.
    fn sign(&self, chain: &ChainId, bundle: &Unsealed) -> io::Result<Signature>;

    /// The secret, if it is at hand. A plain transfer takes that, since only a signature of its own tells it from an
    /// equal one. Without it each payment is a bundle, whose salt does that, for one more fee.
    fn key(&self) -> Option<&AccountKey> {
        None
    }
}

impl Signer for AccountKey {
    fn address(&self) -> Address {
        self.address()
    }

    fn sign(&self, chain: &ChainId, bundle: &Unsealed) -> io::Result<Signature> {
        Ok(bundle.signature(chain, self))
    }

    fn key(&self) -> Option<&AccountKey> {
        Some(self)
    }
}
