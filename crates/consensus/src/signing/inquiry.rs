//! The messages of the [inquirer](super::inquirer).
//!
//! Kinds 0 and 1 say nothing of terms, and are all that `728ee5cb` knows. It ignores the others.

use commonware_codec::{Encode, Read, ReadExt};
use commonware_runtime::IoBuf;
use kestrel_ledger::{MAX_CHANGES, MAX_VALIDATORS, engine::read_round};
use kestrel_safety::Claim;

use super::terms::{Asking, Telling};
use crate::terms::signed::{SignedTerm, fields, read_term};

/// The [nonce](super::leases::Nonce) names the asking process and its question, so that no earlier answer is taken for
/// fresh. Questions and answers carry the sender's age, so that of two validators each knows whether the other is new.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum Message {
    Ask(Request, Option<Asking>),
    Answer(Reply, Option<Telling>),
    /// In place of an answer to a home with a lower term than this.
    Refusal(SignedTerm),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Request {
    pub nonce: u128,
    pub age_ms: u64,
    /// The question is about the moment so long ago.
    pub ago_ms: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Reply {
    pub nonce: u128,
    pub age_ms: u64,
    pub claim: Claim,
    /// Whether an earlier connection with the asker's key has ended since the moment asked about.
    pub was_shared: bool,
    pub is_complete: bool,
}

impl Message {
    pub fn encode(self) -> IoBuf {
        match self {
            Self::Ask(Request { nonce, age_ms, ago_ms }, terms) => match terms {
                None => (0u8, nonce, age_ms, ago_ms).encode(),
                Some(it) => (2u8, nonce, age_ms, ago_ms, it.shown, it.digest).encode(),
            },
            Self::Answer(Reply { nonce, age_ms, claim, was_shared, is_complete }, terms) => {
                let claim = (claim.signed, claim.ever_signed, claim.timed_out);
                let reply = (nonce, age_ms, claim, was_shared, is_complete);
                match terms {
                    None => (1u8, reply).encode(),
                    Some(Telling { shown, synced, highest }) => {
                        (3u8, reply, shown, fields(synced), highest).encode()
                    }
                }
            }
            Self::Refusal(higher) => (4u8, higher).encode(),
        }
        .into()
    }

    pub fn decode(mut bytes: IoBuf) -> Option<Self> {
        let bytes = &mut bytes;
        let message = match read::<u8>(bytes)? {
            kind @ (0 | 2) => {
                let (nonce, age_ms, ago_ms) = (read(bytes)?, read(bytes)?, read(bytes)?);
                let terms = match kind {
                    0 => None,
                    _ => Some(Asking { shown: read(bytes)?, digest: read(bytes)? }),
                };
                Self::Ask(Request { nonce, age_ms, ago_ms }, terms)
            }
            kind @ (1 | 3) => {
                let (nonce, age_ms) = (read(bytes)?, read(bytes)?);
                let claim = read_claim(bytes)?;
                let (was_shared, is_complete) = (read(bytes)?, read(bytes)?);
                let terms = if kind == 1 { None } else { Some(read_telling(bytes)?) };
                Self::Answer(Reply { nonce, age_ms, claim, was_shared, is_complete }, terms)
            }
            4 => Self::Refusal(read(bytes)?),
            _ => return None,
        };
        bytes.is_empty().then_some(message)
    }
}

fn read_claim(bytes: &mut IoBuf) -> Option<Claim> {
    let signed = read_round(bytes).ok()?;
    let ever_signed = if read(bytes)? { Some(read_round(bytes).ok()?) } else { None };
    Some(Claim { signed, ever_signed, timed_out: read_round(bytes).ok()? })
}

fn read_telling(bytes: &mut IoBuf) -> Option<Telling> {
    let (shown, synced) = (read(bytes)?, read_term(bytes).ok()?);
    let highest = Vec::read_cfg(bytes, &((..=MAX_VALIDATORS + MAX_CHANGES).into(), ())).ok()?;
    Some(Telling { shown, synced, highest })
}

fn read<T: Read<Cfg = ()>>(bytes: &mut IoBuf) -> Option<T> {
    T::read(bytes).ok()
}

#[cfg(test)]
mod tests {
    use kestrel_ledger::engine::{NUMBER_LIMIT, round};
    use kestrel_safety::Fence;

    use super::*;

    #[test]
    fn a_claim_is_refused_if_no_chain_reaches_it_and_no_other_overflows_the_fence() {
        for place in 0..6 {
            for number in [0, NUMBER_LIMIT - 1, NUMBER_LIMIT, u64::MAX] {
                let at = |it| if it == place { number } else { 7 };
                let [signed, ever, timed_out] = [0, 2, 4].map(|it| round(at(it), at(it + 1)));
                let claim = Claim { signed, ever_signed: Some(ever), timed_out };
                let (was_shared, is_complete) = (false, true);
                let reply = Reply { nonce: 1, age_ms: 1, claim, was_shared, is_complete };
                let answer = Message::Answer(reply, None);
                let expected = (number < NUMBER_LIMIT).then(|| answer.clone());
                assert_eq!(Message::decode(answer.encode()), expected);

                let mut fence = Fence::new(0, round(0, 0), true);
                fence.hear(1, claim);
                assert_eq!(fence.expects_to_bar(round(7, 7)), signed >= round(7, 6));
            }
        }
    }
}
