//! The private decoders, for `fuzz/`.

use commonware_coding::Scheme;
use commonware_consensus::marshal::coding::types::coding_config_for_participants;
use commonware_cryptography::{Signer, ed25519::PrivateKey};
use commonware_parallel::Sequential;
use kestrel_ledger::engine::{Coding, round};
use kestrel_safety::Claim;
use kestrel_trie::Key;

use crate::{
    blocks::pieces::{self, Audience, Piece},
    hints::wire::Hint,
    signing::prober::{Message, Reply},
};

/// A message of the fence. Gives the encoding of what it took.
pub fn probe(bytes: &[u8]) -> Option<Vec<u8>> {
    Some(Message::decode(bytes.to_vec().into())?.encode().as_ref().to_vec())
}

/// One of each kind.
pub fn probes() -> Vec<Vec<u8>> {
    let signed = round(3, 200);
    let claim = Claim { signed, ever_signed: Some(signed), timed_out: round(3, 1) };
    let reply = Reply { nonce: 7, age_ms: 900, claim, was_shared: false, is_complete: true };
    let messages = [Message::Ask { nonce: 7, age_ms: 900, ago_ms: 800 }, Message::Answer(reply)];
    messages.map(|message| message.encode().as_ref().to_vec()).into()
}

/// A message about the pieces of a block, in a set of seven. Gives the encoding of what it took.
pub fn piece(bytes: &[u8]) -> Option<Vec<u8>> {
    Some(pieces::Message::decode(bytes.to_vec().into(), 7)?.encode().as_ref().to_vec())
}

/// One of each kind.
pub fn pieces() -> Vec<Vec<u8>> {
    let (round, counts) = (round(3, 200), coding_config_for_participants(7));
    let (root, shards) = Coding::encode(&counts, &[7; 40][..], &Sequential).expect("a small block");
    let commitment = (root, root, root, counts).into();
    let piece = Piece { round, commitment, first: 2, shards: shards[2..3].into() };
    let audience = Audience { relay: 2, relays: 6, reach: 4 };
    let messages = [
        pieces::Message::Want(round),
        pieces::Message::Whole(round, vec![7; 40].into()),
        pieces::Message::Piece(piece.clone(), Some(audience)),
        pieces::Message::Piece(piece, None),
    ];
    messages.map(|message| message.encode().as_ref().to_vec()).into()
}

/// A hint. Gives the encoding of what it took.
pub fn hint(bytes: &[u8]) -> Option<Vec<u8>> {
    let hint = Hint::decode(bytes.to_vec().into())?;
    assert_eq!(hint.keys().len(), hint.key_count());
    Some(hint.encode().as_ref().to_vec())
}

/// A short one, and one whose length takes two bytes.
pub fn hints() -> Vec<Vec<u8>> {
    let keys: Vec<_> = (0..130).map(|index| Key::of(&[index])).collect();
    let sign = |keys| Hint::sign(&PrivateKey::from_seed(1), b"hint", round(3, 200), 2, keys);
    [&keys[..1], &keys].map(|keys| sign(keys).encode().as_ref().to_vec()).into()
}
