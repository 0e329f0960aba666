//! Asks the members of a set for their word, one call each.

use std::time::Duration;

use futures::{StreamExt, stream::FuturesUnordered};
use kestrel_ledger::Validator;
use kestrel_safety::Tally;
use tokio::time::{Instant, sleep_until};

use super::{
    Nonce, Poller,
    relay::{Answers, Batch},
    word::{SignedWord, word_signature},
};
use crate::{
    head::{ask, check},
    wire::{HeadReply, Want},
};

const DEADLINE: Duration = Duration::from_millis(2500);

/// Asks until enough have answered or the time is up. `None` if too few did, at whatever height.
pub(super) async fn ask_members(
    poller: &Poller,
    batch: &Batch,
    tally: &mut Tally,
) -> Option<Answers> {
    let Poller { shared, set, .. } = poller;
    let nonce = batch.nonce();
    let (me, started, own) = (set.index_of(&shared.key.mesh_key()), Instant::now(), shared.word());
    let signature = word_signature(own, &shared.key, shared.genesis.chain_id(), &nonce);
    let mut words = Vec::from_iter(me.map(|signer| SignedWord { signer, word: own, signature }));

    // A third may be down, and to ask for more later takes round trips.
    let others = set.iter().enumerate().filter(|(index, _)| Some(*index) != me);
    let mut calls: FuturesUnordered<_> =
        others.map(|(index, member)| ask_member(poller, index, member, nonce)).collect();
    let mut freshness = shared.freshness.subscribe();
    while tally.lacking(freshness.borrow_and_update().known()) > 0 {
        tokio::select! {
            answer = calls.next() => {
                let Some(signed) = answer else { break };
                signed.iter().for_each(|signed| tally.hear(signed.word));
                words.extend(signed);
            }
            () = sleep_until(started + DEADLINE) => break,
            _ = freshness.changed() => {}
        }
    }
    let known = shared.freshness.borrow().known();
    if tally.is_too_blank(known) {
        poller.warn_of_blank_disks();
    }
    tally.may_suffice(known).then_some(Answers { levels: Vec::new(), words })
}

/// One validator's word. The head and the handovers that come with it are taken if they hold.
async fn ask_member(
    poller: &Poller,
    index: usize,
    member: &Validator,
    nonce: Nonce,
) -> Option<SignedWord> {
    let (shared, peer) = (&poller.shared, member.state_address.to_string().parse().ok()?);
    let after = shared.height();
    let reply =
        HeadReply::decode(ask(shared, &peer, after, Want::Attestation(nonce)).await?).ok()?;
    let (height, signature) = (reply.height().max(after), reply.signature.clone()?);
    let has_news = reply.head.is_some() || !reply.handovers.is_empty();
    if has_news && !shared.avoided.lock().contains(&peer, Instant::now()) {
        let reply = HeadReply { records: Vec::new(), ..reply };
        check(shared, &peer, move |shared| shared.take_head(&reply)).await;
    }
    SignedWord::recover(index, height, signature, &poller.set, shared.genesis.chain_id(), &nonce)
}
