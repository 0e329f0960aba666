//! Asks the members of a set for their attestation, one call each.

use std::{collections::BTreeMap, sync::Arc};

use commonware_cryptography::ed25519::Signature;
use futures::{StreamExt, stream::FuturesUnordered};
use kestrel_ledger::{MeshKey, ValidatorSet};
use kestrel_safety::Tally;

use super::{
    answers::Answers,
    attestation::{SignedAttestation, attestation_signature},
};
use crate::{
    head::{ask, check},
    shared::{Shared, address},
    undecided::{nonce_to_sign, provisional},
    wire::{HeadReply, Nonce, Want},
};

#[derive(Clone)]
pub(super) struct Answer {
    pub signed: SignedAttestation,
    /// Whether it makes nobody current, as when its signer is [undecided](crate::undecided).
    pub is_provisional: bool,
}

impl Answer {
    /// That of the member at `index`, if its signature on this height holds.
    pub fn verify(
        shared: &Shared,
        set: &ValidatorSet,
        index: usize,
        (height, signature): (u64, Signature),
        nonce: Nonce,
    ) -> Option<Self> {
        let signed_on = |nonce: Nonce, is_provisional| {
            let (signature, chain) = (signature.clone(), shared.genesis.chain_id());
            let signed = SignedAttestation::recover(index, height, signature, set, chain, &nonce)?;
            Some(Self { signed, is_provisional })
        };
        signed_on(nonce, false).or_else(|| signed_on(provisional(&nonce), true))
    }
}

/// Asks until enough have answered. `None` if too few did, at whatever height. The `tally` is then
/// no evidence, and has the provisional attestations too, so that it can tell why. Those who have `brought` an
/// answer are not asked.
pub(super) async fn ask_members(
    shared: &Arc<Shared>,
    set: &ValidatorSet,
    nonce: Nonce,
    brought: &BTreeMap<MeshKey, Answer>,
    tally: &mut Tally,
) -> Option<Answers> {
    let me = set.index_of(&shared.key.mesh_key());
    // A third may be down, and to ask for more later takes round trips.
    let ask = async |index| match brought.get(&set.get(index)?.mesh_key) {
        _ if Some(index) == me => Some(own_answer(shared, index, nonce)),
        Some(answer) => Some(answer.clone()),
        None => ask_member(shared, set, index, nonce).await,
    };
    let mut calls: FuturesUnordered<_> = (0..set.len()).map(ask).collect();
    let (mut attestations, mut with_provisional) = (Vec::new(), tally.clone());
    let mut freshness = shared.freshness.subscribe();
    while tally.lacking(freshness.borrow_and_update().known()) > 0 {
        // A set whose members are undecided may have ended, so an outsider may have voted in the next.
        if me.is_some()
            && with_provisional.lacking(shared.height()) == 0
            && shared.lineage().latest() == set
        {
            let _ = shared.may_vote.set(());
        }
        let answer = tokio::select! {
            answer = calls.next() => answer,
            _ = freshness.changed() => continue,
        };
        let Some(answer) = answer else { break };
        let Some(Answer { signed, is_provisional }) = answer else { continue };
        with_provisional.hear(signed.attestation);
        if !is_provisional {
            tally.hear(signed.attestation);
            attestations.push(signed);
        }
    }
    if !tally.may_suffice() {
        *tally = with_provisional;
        return None;
    }
    Some(Answers { levels: Vec::new(), attestations })
}

pub(super) fn own_answer(shared: &Shared, signer: usize, nonce: Nonce) -> Answer {
    let decided_from = shared.undecided.decided_from(kestrel_work::clock::now());
    let (attestation, chain) = (shared.attestation(), shared.genesis.chain_id());
    let to_sign = nonce_to_sign(nonce, attestation.height, decided_from);
    let signature = attestation_signature(attestation, &shared.key, chain, &to_sign);
    let signed = SignedAttestation { signer, attestation, signature };
    Answer { signed, is_provisional: to_sign != nonce }
}

/// One validator's attestation. The head and the handovers that come with it are taken if they hold.
async fn ask_member(
    shared: &Arc<Shared>,
    set: &ValidatorSet,
    index: usize,
    nonce: Nonce,
) -> Option<Answer> {
    let (peer, after) = (address(set.get(index)?)?, shared.height());
    let reply =
        HeadReply::decode(ask(shared, &peer, after, Want::Attestation(nonce)).await?).ok()?;
    let (height, signature) = (reply.height().max(after), reply.signature.clone()?);
    let has_news = reply.head.is_some() || !reply.handovers.is_empty();
    if has_news && !shared.is_distrusted(&peer) {
        let reply = HeadReply { records: Vec::new(), ..reply };
        check(shared, &peer, move |shared| shared.take_head(&reply)).await;
    }
    Answer::verify(shared, set, index, (height, signature), nonce)
}
