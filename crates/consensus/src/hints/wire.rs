//! A hint as it travels: signed by its turn's leader, so that any validator can pass it on. No I/O.

use commonware_codec::{Buf, Encode, Error, Read, ReadExt};
use commonware_consensus::types::Round;
use commonware_cryptography::{
    Signer, Verifier,
    ed25519::{PrivateKey, PublicKey, Signature},
};
use commonware_runtime::IoBuf;
use kestrel_trie::Key;

/// The most keys in one hint.
pub const MAX_HINT_KEYS: usize = 8192;
/// The most hints for one turn. A full block takes ten, and as many are early.
pub(crate) const MAX_HINTS: u8 = 32;

/// Among billions of random keys no path is 64 levels long, so 8 bytes of a key find its leaf.
type Prefix = u64;

/// Some of the keys that the leader of `round` means to touch.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Hint {
    pub round: Round,
    /// Counts the turn's hints, from zero.
    pub number: u8,
    prefixes: Vec<Prefix>,
    signature: Signature,
}

impl Hint {
    /// Names the first [`MAX_HINT_KEYS`] of `keys`.
    pub fn sign(
        key: &PrivateKey,
        namespace: &[u8],
        round: Round,
        number: u8,
        keys: &[Key],
    ) -> Self {
        let prefix = |key: &Key| Prefix::from_be_bytes(key.0.as_chunks().0[0]);
        let prefixes = keys.iter().take(MAX_HINT_KEYS).map(prefix).collect();
        let signature = key.sign(namespace, &signed_bytes(round, number, &prefixes));
        Self { round, number, prefixes, signature }
    }

    pub fn is_signed_by(&self, leader: &PublicKey, namespace: &[u8]) -> bool {
        let message = signed_bytes(self.round, self.number, &self.prefixes);
        leader.verify(namespace, &message, &self.signature)
    }

    pub fn key_count(&self) -> usize {
        self.prefixes.len()
    }

    /// Keys with the same paths as those that the leader named: their prefixes, and then zeros.
    pub fn keys(&self) -> Vec<Key> {
        let pad = |prefix: &Prefix| {
            let mut key = Key([0; 32]);
            key.0[..size_of::<Prefix>()].copy_from_slice(&prefix.to_be_bytes());
            key
        };
        self.prefixes.iter().map(pad).collect()
    }

    pub fn encode(&self) -> IoBuf {
        let signed = signed_bytes(self.round, self.number, &self.prefixes);
        [&signed[..], self.signature.as_ref()].concat().into()
    }

    pub fn decode(mut bytes: IoBuf) -> Option<Self> {
        Self::read(&mut bytes).ok().filter(|hint| bytes.is_empty() && hint.number < MAX_HINTS)
    }

    fn read(bytes: &mut impl Buf) -> Result<Self, Error> {
        let (round, number) = (Round::read(bytes)?, u8::read(bytes)?);
        let prefixes = Vec::read_cfg(bytes, &((1..=MAX_HINT_KEYS).into(), ()))?;
        Ok(Self { round, number, prefixes, signature: Signature::read(bytes)? })
    }
}

fn signed_bytes(round: Round, number: u8, prefixes: &Vec<Prefix>) -> Vec<u8> {
    [(round, number).encode(), prefixes.encode()].concat()
}

#[cfg(test)]
mod tests {
    use kestrel_ledger::{engine::round, testing::node_key};
    use kestrel_trie::Position;

    use super::*;

    #[test]
    fn a_hint_names_the_paths_of_its_keys_and_no_byte_of_it_can_be_changed() {
        let (leader, keys) = (node_key(0), [Key::of(b"a"), Key::of(b"b")]);
        let bytes = Hint::sign(leader.mesh(), b"chain", round(3, 200), 1, &keys).encode();
        let genuine = |bytes: &[u8], namespace: &[u8]| {
            let hint = Hint::decode(bytes.to_vec().into())?;
            hint.is_signed_by(&leader.mesh().public_key(), namespace).then(|| hint.keys())
        };
        let paths = keys.map(|key| Position::of(&key, 64).first_key());
        assert_eq!(genuine(bytes.as_ref(), b"chain"), Some(paths.into()));
        assert_eq!(genuine(bytes.as_ref(), b"other"), None);
        for index in 0..bytes.len() {
            let mut changed = bytes.as_ref().to_vec();
            changed[index] ^= 1;
            assert_eq!(genuine(&changed, b"chain"), None);
        }
    }
}
