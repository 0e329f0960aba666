//! A validator's signed word on where the chain ends. No I/O.
//!
//! The signature covers the asker's nonce, so an old word cannot be passed off as a new one.

use commonware_cryptography::{
    Signer, Verifier,
    ed25519::{PublicKey, Signature},
};
use kestrel_ledger::{ChainId, MeshKey, NodeKey, Wire};

pub(crate) type Nonce = [u8; 32];

/// One validator's statement that it knows of nothing final above `height`.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Word {
    pub(crate) height: u64,
    /// Whether it [may have forgotten](crate::blank) a longer chain.
    pub(crate) blank: bool,
}

impl Word {
    pub(crate) fn sign(self, key: &NodeKey, chain: &ChainId, nonce: &Nonce) -> Signature {
        key.mesh().sign(self.namespace(), &self.message(chain, nonce))
    }

    /// The word on `height` that `signer` gave, if the signature holds. Nothing but the signature
    /// tells whether the signer is blank, so both are tried.
    pub(crate) fn verify(
        signer: &MeshKey,
        chain: &ChainId,
        nonce: &Nonce,
        height: u64,
        signature: &Signature,
    ) -> Option<Self> {
        let key = PublicKey::from_bytes(&signer.0).ok()?;
        [false, true]
            .into_iter()
            .map(|blank| Self { height, blank })
            .find(|word| key.verify(word.namespace(), &word.message(chain, nonce), signature))
    }

    fn namespace(self) -> &'static [u8] {
        if self.blank { b"kestrel/blank-head/v1" } else { b"kestrel/head/v1" }
    }

    fn message(self, chain: &ChainId, nonce: &Nonce) -> Vec<u8> {
        [&chain.0[..], nonce, &self.height.to_be_bytes()].concat()
    }
}

#[cfg(test)]
mod tests {
    use kestrel_ledger::testing::node_key;

    use super::*;

    #[test]
    fn a_word_holds_only_for_its_signer_chain_nonce_and_height() {
        let (key, chain, nonce) = (node_key(0), ChainId([1; 32]), [2; 32]);
        for blank in [false, true] {
            let signature = Word { height: 7, blank }.sign(&key, &chain, &nonce);
            let heard = |signer: &NodeKey, chain, nonce, height| {
                let word = Word::verify(&signer.mesh_key(), &chain, &nonce, height, &signature);
                word.map(|word| word.blank)
            };
            assert_eq!(heard(&key, chain, nonce, 7), Some(blank));
            assert_eq!(heard(&node_key(1), chain, nonce, 7), None);
            assert_eq!(heard(&key, ChainId([3; 32]), nonce, 7), None);
            assert_eq!(heard(&key, chain, [3; 32], 7), None);
            assert_eq!(heard(&key, chain, nonce, 8), None);
        }
    }
}
