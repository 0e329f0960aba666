//! The signature on a validator's [`Word`]. No I/O.
//!
//! It covers the asker's nonce, so an old word cannot be passed off as a new one.

use commonware_cryptography::{
    Signer, Verifier,
    ed25519::{PublicKey, Signature},
};
use kestrel_ledger::{ChainId, NodeKey, ValidatorSet, Wire};
use kestrel_safety::Word;

pub(crate) type Nonce = [u8; 32];

#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct SignedWord {
    /// An index into the validator set.
    pub(super) signer: usize,
    pub(super) word: Word,
    pub(super) signature: Signature,
}

impl SignedWord {
    /// The word on `height` that `signer` gave, if the signature holds. In a direct answer nothing
    /// but the signature tells whether the signer is blank, so both are tried.
    pub(super) fn recover(
        signer: usize,
        height: u64,
        signature: Signature,
        set: &ValidatorSet,
        chain: &ChainId,
        nonce: &Nonce,
    ) -> Option<Self> {
        [false, true]
            .into_iter()
            .map(|blank| Self {
                signer,
                word: Word { height, blank },
                signature: signature.clone(),
            })
            .find(|signed| signed.holds(set, chain, nonce))
    }

    pub(super) fn holds(&self, set: &ValidatorSet, chain: &ChainId, nonce: &Nonce) -> bool {
        let key = set.get(self.signer).and_then(|it| PublicKey::from_bytes(&it.mesh_key.0).ok());
        let (namespace, message) = (namespace(self.word), message(self.word, chain, nonce));
        key.is_some_and(|key| key.verify(namespace, &message, &self.signature))
    }
}

pub(crate) fn word_signature(
    word: Word,
    key: &NodeKey,
    chain: &ChainId,
    nonce: &Nonce,
) -> Signature {
    key.mesh().sign(namespace(word), &message(word, chain, nonce))
}

fn namespace(word: Word) -> &'static [u8] {
    if word.blank { b"kestrel/blank-head/v1" } else { b"kestrel/head/v1" }
}

fn message(word: Word, chain: &ChainId, nonce: &Nonce) -> Vec<u8> {
    [&chain.0[..], nonce, &word.height.to_be_bytes()].concat()
}

#[cfg(test)]
mod tests {
    use kestrel_ledger::testing::{Committee, node_key};

    use super::*;

    #[test]
    fn a_word_holds_only_for_its_signer_chain_nonce_and_height() {
        let set = Committee::new(4, 10, kestrel_trie::Hash([1; 32])).set().clone();
        let (key, chain, nonce) = (node_key(0), ChainId([1; 32]), [2; 32]);
        let me = set.index_of(&key.mesh_key()).unwrap();
        for blank in [false, true] {
            let signature = word_signature(Word { height: 7, blank }, &key, &chain, &nonce);
            let heard = |signer, chain, nonce, height| {
                SignedWord::recover(signer, height, signature.clone(), &set, &chain, &nonce)
                    .map(|signed| signed.word.blank)
            };
            assert_eq!(heard(me, chain, nonce, 7), Some(blank));
            assert_eq!(heard((me + 1) % 4, chain, nonce, 7), None);
            assert_eq!(heard(4, chain, nonce, 7), None);
            assert_eq!(heard(me, ChainId([3; 32]), nonce, 7), None);
            assert_eq!(heard(me, chain, [3; 32], 7), None);
            assert_eq!(heard(me, chain, nonce, 8), None);
        }
    }
}
