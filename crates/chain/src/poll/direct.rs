//! Asks the members of a set for their attestation, one call each.

use std::sync::Arc;

use futures::{StreamExt, stream::FuturesUnordered};
use kestrel_ledger::ValidatorSet;
use kestrel_safety::Tally;
use tokio::time::Instant;

use super::{
    answers::Answers,
    attestation::{SignedAttestation, attestation_signature},
};
use crate::{
    head::{ask, check},
    shared::Shared,
    wire::{HeadReply, Nonce, Want},
};

/// Asks until enough have answered. `None` if too few did, at whatever height.
pub(super) async fn ask_members(
    shared: &Arc<Shared>,
    set: &ValidatorSet,
    nonce: Nonce,
    tally: &mut Tally,
) -> Option<Answers> {
    let (me, own) = (set.index_of(&shared.key.mesh_key()), shared.attestation());
    let signature = attestation_signature(own, &shared.key, shared.genesis.chain_id(), &nonce);
    let mut attestations =
        Vec::from_iter(me.map(|signer| SignedAttestation { signer, attestation: own, signature }));
    attestations.iter().for_each(|own| tally.hear(own.attestation));

    // A third may be down, and to ask for more later takes round trips.
    let others = (0..set.len()).filter(|index| Some(*index) != me);
    let mut calls: FuturesUnordered<_> =
        others.map(|index| ask_member(shared, set, index, nonce)).collect();
    let mut freshness = shared.freshness.subscribe();
    while tally.lacking(freshness.borrow_and_update().known()) > 0 {
        tokio::select! {
            answer = calls.next() => {
                let Some(signed) = answer else { break };
                signed.iter().for_each(|signed| tally.hear(signed.attestation));
                attestations.extend(signed);
            }
            _ = freshness.changed() => {}
        }
    }
    let known = shared.freshness.borrow().known();
    tally.may_suffice(known).then_some(Answers { levels: Vec::new(), attestations })
}

/// One validator's attestation. The head and the handovers that come with it are taken if they hold.
async fn ask_member(
    shared: &Arc<Shared>,
    set: &ValidatorSet,
    index: usize,
    nonce: Nonce,
) -> Option<SignedAttestation> {
    let peer = set.get(index)?.state_address.to_string().parse().ok()?;
    let after = shared.height();
    let reply =
        HeadReply::decode(ask(shared, &peer, after, Want::Attestation(nonce)).await?).ok()?;
    let (height, signature) = (reply.height().max(after), reply.signature.clone()?);
    let has_news = reply.head.is_some() || !reply.handovers.is_empty();
    if has_news && !shared.avoided.lock().contains(&peer, Instant::now()) {
        let reply = HeadReply { records: Vec::new(), ..reply };
        check(shared, &peer, move |shared| shared.take_head(&reply)).await;
    }
    SignedAttestation::recover(index, height, signature, set, shared.genesis.chain_id(), &nonce)
}
