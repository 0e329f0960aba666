//! The service `vouch`, by which a validator signs which block it holds at a height.
//!
//! Of f + 1 validators that name the same block, one is honest, and so that block is final.
//!
//! A validator that has seen a rival of its block may have been misled. It then names the block only in the
//! service `withheld`, on whose word no node takes a block. That word counts only in the check of a block that
//! is held already, so that the validators with the true one can still confirm it to each other.

use std::{collections::BTreeMap, sync::Arc};

use bytes::Bytes;
use commonware_cryptography::Signer;
use commonware_cryptography_curve25519::signing::{Signature, VerifyingKey};
use futures::{Stream, StreamExt, stream};
use kestrel_ledger::{ChainId, Digest, MeshKey, NodeKey, Validator, ValidatorSet, Wire};
use kestrel_net::{Lane, ServiceId};
use rand::seq::SliceRandom;
use tokio::time::timeout;

use crate::{
    params::{CALL_TIMEOUT, VOUCHERS_AT_ONCE},
    shared::{Shared, address},
    wire::{VOUCH, VouchRequest, WITHHELD},
};

/// How far a validator stands by the block that it names.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Word {
    Vouched,
    Withheld,
}

impl Word {
    pub(crate) const ALL: &[Self] = &[Self::Vouched, Self::Withheld];

    pub(crate) fn service(self) -> ServiceId {
        match self {
            Self::Vouched => VOUCH,
            Self::Withheld => WITHHELD,
        }
    }

    fn namespace(self) -> &'static [u8] {
        match self {
            Self::Vouched => b"kestrel/vouch/v1",
            Self::Withheld => b"kestrel/withheld/v1",
        }
    }
}

/// The block at `height`, if more members of `set` name it than may be faulty.
pub(super) async fn ask(shared: &Arc<Shared>, set: &ValidatorSet, height: u64) -> Option<Digest> {
    let (mut replies, mut tally) =
        (replies(shared, set, height, &[Word::Vouched]), BTreeMap::new());
    while let Some(reply) = replies.next().await {
        let Some((_, block)) = reply else { continue };
        if *tally.entry(block).and_modify(|count| *count += 1).or_insert(1) > set.faults() {
            return Some(block);
        }
    }
    None
}

/// For each member of `set`, its name and the block that it holds at `height`, if it gives one of
/// these `words`.
pub(super) fn replies(
    shared: &Arc<Shared>,
    set: &ValidatorSet,
    height: u64,
    words: &'static [Word],
) -> impl Stream<Item = Option<(MeshKey, Digest)>> + Unpin {
    let request = VouchRequest { height, nonce: rand::random() };
    let mut members: Vec<_> = set.iter().cloned().collect();
    members.shuffle(&mut rand::rng());
    let ask = move |member: Validator| async move {
        let peer = address(&member)?;
        for &word in words {
            let call = shared.network.call(&peer, word.service(), Lane::Bulk, request.encode());
            let reply = timeout(CALL_TIMEOUT, call).await.ok()?.ok()?;
            if !reply.is_empty() {
                let (key, chain) = (member.mesh_key, shared.genesis.chain_id());
                return Some((key, verify(word, &reply, &key, chain, request)?));
            }
        }
        None
    };
    stream::iter(members).map(ask).buffer_unordered(VOUCHERS_AT_ONCE)
}

/// The reply of a node that holds `block` at the height asked.
pub(crate) fn sign(
    word: Word,
    block: Digest,
    key: &NodeKey,
    chain: &ChainId,
    request: VouchRequest,
) -> Bytes {
    let signature = key.mesh().sign(word.namespace(), &message(block, chain, request));
    [&block.0[..], &signature].concat().into()
}

fn verify(
    word: Word,
    reply: &[u8],
    key: &MeshKey,
    chain: &ChainId,
    request: VouchRequest,
) -> Option<Digest> {
    let (block, signature) = reply.split_first_chunk()?;
    let key: VerifyingKey = Wire::from_bytes(&key.0).ok()?;
    let (block, signature): (_, Signature) = (Digest(*block), Wire::from_bytes(signature).ok()?);
    key.verify(word.namespace(), &message(block, chain, request), &signature).then_some(block)
}

fn message(block: Digest, chain: &ChainId, request: VouchRequest) -> Vec<u8> {
    [&chain.0[..], &request.encode(), &block.0].concat()
}

#[cfg(test)]
mod tests {
    use kestrel_ledger::testing::node_key;

    use super::{Word::*, *};

    /// Nodes of other builds must agree on these bytes.
    #[test]
    fn a_reply_is_as_the_documents_describe_it() {
        let request = VouchRequest { height: 7, nonce: [3; 32] };
        let signed = [&[2; 32][..], &[0, 0, 0, 0, 0, 0, 0, 7], &[3; 32], &[1; 32]].concat();
        let signature = node_key(0).mesh().sign(b"kestrel/vouch/v1", &signed);
        let reply = sign(Vouched, Digest([1; 32]), &node_key(0), &ChainId([2; 32]), request);
        assert_eq!(reply, [&[1; 32][..], &signature].concat());
        let signature = node_key(0).mesh().sign(b"kestrel/withheld/v1", &signed);
        let reply = sign(Withheld, Digest([1; 32]), &node_key(0), &ChainId([2; 32]), request);
        assert_eq!(reply, [&[1; 32][..], &signature].concat());
    }

    #[test]
    fn a_reply_holds_only_for_its_signer_chain_request_and_block() {
        let (block, chain) = (Digest([1; 32]), ChainId([2; 32]));
        let (key, request) = (node_key(0).mesh_key(), VouchRequest { height: 7, nonce: [3; 32] });
        assert_eq!(VouchRequest::decode(request.encode()), Ok(request));
        let reply = sign(Vouched, block, &node_key(0), &chain, request);
        assert_eq!(verify(Vouched, &reply, &key, &chain, request), Some(block));

        assert_eq!(verify(Withheld, &reply, &key, &chain, request), None);
        assert_eq!(verify(Vouched, &reply, &node_key(1).mesh_key(), &chain, request), None);
        assert_eq!(verify(Vouched, &reply, &key, &ChainId([4; 32]), request), None);
        assert_eq!(
            verify(Vouched, &reply, &key, &chain, VouchRequest { height: 8, ..request }),
            None
        );
        assert_eq!(
            verify(Vouched, &reply, &key, &chain, VouchRequest { nonce: [4; 32], ..request }),
            None
        );
        for at in 0..reply.len() {
            let mut flipped = reply.to_vec();
            flipped[at] ^= 1;
            assert_eq!(verify(Vouched, &flipped, &key, &chain, request), None);
            assert_eq!(verify(Vouched, &reply[..at], &key, &chain, request), None);
        }
    }
}
