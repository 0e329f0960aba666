//! The *foundation* of a checkpoint's set: the handover on which it built its first block.
//!
//! A node believes no head from before its checkpoint, since retired keys can forge one. But if no block
//! of that set is left, the chain must go on from its foundation. So such a node asks the members which
//! block that is. A quorum of them voted on top of the true one, and shares with any other quorum a member
//! that neither lies nor has lost its disk. So if all in a quorum name one block or none, it is the true one.

use std::sync::Arc;

use bytes::Bytes;
use commonware_cryptography::{
    Signer, Verifier,
    ed25519::{PublicKey, Signature},
};
use futures::{StreamExt, stream::FuturesUnordered};
use kestrel_ledger::{Digest, Header, Validator, ValidatorSet, Wire};
use kestrel_net::Lane;
use kestrel_safety::{Attestation, LEASE, Tally};
use tokio::time::sleep;

use crate::{
    history::past_sets,
    params::{BACKFILL_RETRY, CALL_TIMEOUT},
    record::Record,
    shared::{Shared, address},
    wire::{FOUNDATION, Nonce},
};

const NAMESPACE: &[u8] = b"kestrel/foundation/v1";
/// What a member names whose blocks end below the foundation.
const NO_BLOCK: Digest = Digest([0; 32]);

/// One member's word.
#[derive(Clone, Copy)]
struct Word {
    block: Digest,
    has_lost_its_disk: bool,
}

/// Answers for this node, and finds out for it.
#[derive(Clone)]
pub(crate) struct Foundation {
    pub(crate) shared: Arc<Shared>,
    /// The newest block that the start found, if that is below the checkpoint.
    pub(crate) own: Option<Record>,
    /// Whether a newer one may be on the disk, and could not be read.
    pub(crate) has_met_errors: bool,
}

impl Foundation {
    /// Offers the service, and asks the members for as long as this node has no tip.
    pub(crate) async fn run(self) {
        let (this, shared) = (self.clone(), &self.shared);
        shared.network.register(FOUNDATION, move |_, _, question: Bytes| {
            std::future::ready(this.answer(&question).unwrap_or_default())
        });
        let (set, height) = (shared.lineage().trusted_set().clone(), self.height());
        // No block waits for a follower, and a crowd of them must not call every validator as it starts.
        let is_member = set.index_of(&shared.key.mesh_key()).is_some();
        loop {
            sleep(if is_member { BACKFILL_RETRY.start } else { CALL_TIMEOUT }).await;
            if shared.height() >= height {
                return;
            }
            let is_newest = shared.freshness.borrow().known() <= height;
            if (is_member || is_newest)
                && !shared.foundation.initialized()
                && let Some(block) = self.ask_members(&set).await
            {
                let _ = shared.foundation.set((height, block));
            }
            if let Some(&(_, block)) = shared.foundation.get() {
                self.build_on(block).await;
            }
        }
    }

    fn height(&self) -> u64 {
        self.shared.lineage().first_height().saturating_sub(1)
    }

    /// A node that lacks the block gets it from its peers, as any other head.
    async fn build_on(&self, digest: Digest) {
        let (shared, height) = (&self.shared, self.height());
        if shared.blocking(move |it| it.ensure_no_other_block(height, digest)).await.is_err() {
            return;
        }
        shared.links.lock().pin(height, digest);
        past_sets::replace_forged(shared).await;
        if let Some(Record { block, certificate, .. }) = self.own.clone()
            && block.digest() == digest
        {
            // It fails until the handovers before the checkpoint are here.
            let _ = shared.blocking(|it| it.take_final(block, certificate)).await;
        }
    }

    /// The question is a height and a nonce. There is no answer from a node that is past that height.
    fn answer(&self, question: &[u8]) -> Option<Bytes> {
        let (shared, height) = (&self.shared, u64::from_be_bytes(*question.first_chunk()?));
        let (is_doubted, is_blank) = (shared.blank.is_doubted(), shared.attestation().blank);
        let tip = shared.tip.borrow().as_ref().map(|it| it.block.clone());
        if shared.conflict.initialized()
            || (tip.is_none() && self.has_met_errors && self.own.is_none())
        {
            return None;
        }
        let block = match tip.or_else(|| self.own.as_ref().map(|it| it.block.clone())) {
            Some(newest) if newest.height() > height => return None,
            Some(newest) if newest.height() == height => newest.digest(),
            _ => NO_BLOCK,
        };
        let has_lost_its_disk =
            is_doubted || is_blank && (self.own.is_none() || shared.blank.was_marked);
        let word = [&block.0[..], &[u8::from(has_lost_its_disk)]].concat();
        let signature = shared.key.mesh().sign(NAMESPACE, &self.signed(&word, question));
        Some([&word, &signature[..]].concat().into())
    }

    fn signed(&self, word: &[u8], question: &[u8]) -> Vec<u8> {
        [&self.shared.genesis.chain_id().0, word, question].concat()
    }

    async fn ask_members(&self, set: &ValidatorSet) -> Option<Digest> {
        let question = [&self.height().to_be_bytes()[..], &rand::random::<Nonce>()].concat();
        let mut calls: FuturesUnordered<_> = set.iter().map(|it| self.ask(it, &question)).collect();
        let mut words = Vec::new();
        while agreed(&words, set.len()).is_none() {
            words.extend(calls.next().await?);
        }
        agreed(&words, set.len())
    }

    async fn ask(&self, member: &Validator, question: &[u8]) -> Option<Word> {
        let Shared { network, key, .. } = &*self.shared;
        let reply = if member.mesh_key == key.mesh_key() {
            self.answer(question)?
        } else {
            let (peer, request) = (address(member)?, Bytes::copy_from_slice(question));
            network.call_within(&peer, FOUNDATION, Lane::Urgent, request, LEASE).await.ok()?
        };
        let (word @ &[block @ .., lost], signature) = reply.split_first_chunk::<33>()?;
        let key: PublicKey = Wire::from_bytes(&member.mesh_key.0).ok()?;
        let signature: Signature = Wire::from_bytes(signature).ok()?;
        let holds = key.verify(NAMESPACE, &self.signed(word, question), &signature);
        holds.then_some(Word { block: Digest(block), has_lost_its_disk: lost != 0 })
    }
}

impl Shared {
    /// Whether a certificate is enough to take `header` as the head.
    pub(crate) fn may_be_head(&self, header: &Header) -> bool {
        header.height >= self.lineage().first_height()
            || self.foundation.get() == Some(&(header.height, header.digest()))
    }
}

/// The block that one of the `words` names, and against which a quorum of so many `members` names no other.
fn agreed(words: &[Word], members: usize) -> Option<Digest> {
    let named = std::collections::BTreeSet::from_iter(words.iter().map(|it| it.block));
    named.into_iter().filter(|block| *block != NO_BLOCK).find(|block| {
        let mut tally = Tally::new(members, 0);
        for word in words.iter().filter(|it| [*block, NO_BLOCK].contains(&it.block)) {
            tally.hear(Attestation { height: 0, blank: word.has_lost_its_disk });
        }
        tally.may_suffice()
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_block_is_agreed_only_if_a_quorum_with_enough_disks_names_no_other() {
        let [behind, holder, liar] =
            [0, 1, 2].map(|it| Word { block: Digest([it; 32]), has_lost_its_disk: false });
        let wiped = Word { has_lost_its_disk: true, ..behind };
        assert_eq!(agreed(&[holder, behind, wiped], 4), Some(holder.block));
        assert_eq!(agreed(&[liar, holder, holder, behind], 4), Some(holder.block));
        assert_eq!(agreed(&[holder, holder], 4), None);
        assert_eq!(agreed(&[liar, holder, behind], 4), None);
        assert_eq!(agreed(&[liar, wiped, wiped], 4), None);
        assert_eq!(agreed(&[behind; 4], 4), None);
    }
}
