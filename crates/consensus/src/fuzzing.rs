//! The private decoders, for `fuzz/`.

use kestrel_ledger::engine::round;

use crate::fence::{Claim, Message};

/// A message of the fence. Gives the encoding of what it took.
pub fn probe(bytes: &[u8]) -> Option<Vec<u8>> {
    Some(Message::decode(bytes.to_vec().into())?.encode().as_ref().to_vec())
}

/// One of each kind.
pub fn probes() -> Vec<Vec<u8>> {
    let claim = Claim { signed: round(3, 200), timed_out: round(3, 1) };
    let messages = [Message::Ask { nonce: 7, age_ms: 900 }, Message::Answer { nonce: 7, claim }];
    messages.map(|message| message.encode().as_ref().to_vec()).into()
}
