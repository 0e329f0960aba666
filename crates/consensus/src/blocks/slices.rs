//! What a leader sends in one view, in order: its transfers as it chooses them, and then its header. No I/O.
//!
//! A slice decides no vote. What the slices add up to counts only if it is the block that was proposed.

use bytes::Bytes;
use commonware_codec::{Buf, Encode, Error, Read, ReadExt};
use commonware_consensus::types::{Round, View};
use commonware_cryptography::{
    Signer, Verifier,
    ed25519::{PrivateKey, PublicKey, Signature},
    sha256::Digest,
};
use kestrel_ledger::{
    Block, Genesis, Header, MAX_TRANSFERS, Transfer,
    engine::{self, Commitment},
};

/// The most slices in a view. Each takes a message from a peer's rate.
pub(crate) const MAX_SLICES: u8 = 12;

/// The most bytes in all slices of a view, under a `limit` on transfers.
pub(crate) const fn most_bytes(limit: usize) -> usize {
    // A slice's tag and length, and the parent that it may name.
    const FRAMING: usize = 128;
    // A second draft has a trailer of its own. A note has the bits of 512 records.
    let records = limit + 2 * (limit / 512 + 2);
    records * (Transfer::SIZE + size_of::<u32>()) + Header::MAX_SIZE + MAX_SLICES as usize * FRAMING
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum Slice {
    /// More transfers. If no more are to follow, it names the parent on which they are to be executed, and
    /// ends with the block's trailer.
    Transfers(Vec<Transfer>, Option<(View, Commitment)>),
    /// The last slice. It lists, ascending, the places of those transfers that the block leaves out,
    /// because they were chosen for a parent that lost. It then also brings the block's own trailer.
    Header(Box<Header>, Vec<u32>, Vec<Transfer>),
}

impl Slice {
    /// The last slice for `block`, whose transfers are among those that were `sent`, in the same order.
    pub fn closing<'a>(block: &Block, sent: impl IntoIterator<Item = &'a Transfer>) -> Self {
        let mut kept = block.records().iter().peekable();
        let left_out = (0..).zip(sent).filter(|(_, sent)| kept.next_if_eq(sent).is_none());
        let left_out = left_out.map(|(place, _)| place).collect();
        Self::Header(block.header().clone().into(), left_out, kept.copied().collect())
    }

    pub fn encode(&self) -> Bytes {
        match self {
            Self::Transfers(transfers, parent) => {
                [(0u8, *parent).encode(), transfers.encode()].concat().into()
            }
            Self::Header(header, left_out, trailer) => {
                let (tag, rest) =
                    if trailer.is_empty() { (1u8, Bytes::new()) } else { (2, trailer.encode()) };
                [(tag, *header.clone(), left_out.clone()).encode(), rest].concat().into()
            }
        }
    }

    pub fn decode(mut bytes: Bytes) -> Option<Self> {
        Self::read(&mut bytes).ok().filter(|_| bytes.is_empty())
    }

    fn read(bytes: &mut impl Buf) -> Result<Self, Error> {
        let list = ((..=MAX_TRANSFERS).into(), ());
        match u8::read(bytes)? {
            0 => {
                let parent: Option<(View, _)> = Option::read_cfg(bytes, &((), ()))?;
                engine::bounded(parent.map_or(0, |(view, _)| view.get()))?;
                Ok(Self::Transfers(Vec::read_cfg(bytes, &list)?, parent))
            }
            tag @ (1 | 2) => {
                let (header, left_out) = (Header::read(bytes)?, Vec::read_cfg(bytes, &list)?);
                let some = ((1..=MAX_TRANSFERS).into(), ());
                let trailer = if tag == 2 { Vec::read_cfg(bytes, &some)? } else { Vec::new() };
                Ok(Self::Header(header.into(), left_out, trailer))
            }
            tag => Err(Error::InvalidEnum(tag)),
        }
    }
}

/// The block that `slices` make, if the last is a header. It names their transfers, whatever it named before.
pub(super) fn join<'a>(slices: impl Iterator<Item = &'a Slice>) -> Option<Block> {
    let mut sent = Vec::new();
    for slice in slices {
        match slice {
            Slice::Transfers(transfers, _) => sent.extend(transfers),
            Slice::Header(header, left_out, trailer) => {
                let mut places = 0..;
                sent.retain(|_| {
                    places.next().is_some_and(|at| left_out.binary_search(&at).is_err())
                });
                sent.extend(trailer);
                return (sent.len() <= MAX_TRANSFERS).then(|| Block::seal(*header.clone(), sent));
            }
        }
    }
    None
}

/// Names one slice of a view.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Label {
    pub round: Round,
    /// Counts the view's slices, from zero.
    pub number: u8,
    /// Of its encoding.
    pub size: u32,
    /// The root of its shards, or its hash if it travels whole.
    pub root: Digest,
}

impl Label {
    /// The leader signs it with its mesh key, so that any validator can pass the slice on.
    pub fn sign(&self, key: &PrivateKey, genesis: &Genesis) -> Signature {
        key.sign(&namespace(genesis), &self.encode())
    }

    pub fn is_signed(&self, signature: &Signature, by: &PublicKey, genesis: &Genesis) -> bool {
        by.verify(&namespace(genesis), &self.encode(), signature)
    }

    fn encode(&self) -> Bytes {
        (self.round, self.number, self.size, self.root).encode()
    }
}

/// What sets the signature of a label apart from all others, and from those on other chains.
fn namespace(genesis: &Genesis) -> Vec<u8> {
    [engine::namespace(genesis.chain_id()).as_slice(), b"_SLICE"].concat()
}

#[cfg(test)]
mod tests {
    use kestrel_ledger::{
        Address, ChainId,
        testing::{Committee, account_key},
    };
    use kestrel_trie::Hash;
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn slices_make_any_block_that_leaves_some_of_their_transfers_out(
            picks in prop::collection::vec((0..4u64, any::<bool>()), 0..40),
            notes in 0..3u64,
        ) {
            let paid = account_key(0).transfer(&ChainId([0; 32]), Address([0; 32]), 1, 0);
            let pay = |(nonce, _): &(u64, bool)| Transfer { nonce: *nonce, ..paid };
            let sent = Vec::from_iter(picks.iter().map(pay));
            let kept = picks.iter().filter(|(_, is_kept)| *is_kept).map(pay);
            let kept = kept.chain((0..notes).map(|nonce| Transfer { from: Address::MARK, nonce, ..paid })).collect();
            let committee = Committee::new(4, 10, Hash([0; 32]));
            let block = Block::seal(committee.genesis().block().header().clone(), kept);

            let parent = Some(block.header().context.parent);
            let slices = sent.chunks(4).map(|it| Slice::Transfers(it.into(), parent));
            let encoded = Vec::from_iter(slices.chain([Slice::closing(&block, &sent)]).map(|it| it.encode()));
            prop_assert!(encoded.iter().map(Bytes::len).sum::<usize>() <= most_bytes(sent.len()));
            let slices = Vec::from_iter(encoded.into_iter().filter_map(Slice::decode));
            prop_assert_eq!(join(slices.iter()), Some(block));
        }
    }
}
