//! Asks the members of a set for their word, one call each.

use std::time::Duration;

use futures::{StreamExt, stream::FuturesUnordered};
use kestrel_ledger::Validator;
use kestrel_safety::Tally;
use rand::seq::SliceRandom;
use tokio::time::{Instant, sleep_until};

use super::{
    Nonce, Poller, SMALL_SET,
    relay::{Answers, Batch},
    word::{SignedWord, word_signature},
};
use crate::{
    head::{ask, check},
    wire::{HeadReply, Want},
};

/// The most that are asked beyond those whose answers are needed.
const SPARE: usize = 8;
/// How long a node that is not current waits for the last answers, which may be the honest ones.
/// It is also when silent validators are passed over for others.
const GRACE: Duration = Duration::from_millis(800);
const DEADLINE: Duration = Duration::from_millis(2500);

/// Asks until enough have answered or the time is up. `None` if too few did, at whatever height.
pub(super) async fn ask_members(
    poller: &Poller,
    batch: &Batch,
    tally: &mut Tally,
) -> Option<Answers> {
    let Poller { shared, set, responsive, .. } = poller;
    let nonce = batch.nonce();
    let (me, started, own) = (set.index_of(&shared.key.mesh_key()), Instant::now(), shared.word());
    let signature = word_signature(own, &shared.key, shared.genesis.chain_id(), &nonce);
    let mut words = Vec::from_iter(me.map(|signer| SignedWord { signer, word: own, signature }));

    let mut order: Vec<_> =
        set.iter().enumerate().filter(|(index, _)| Some(*index) != me).collect();
    order.shuffle(&mut rand::rng());
    let earlier = std::mem::take(&mut *responsive.lock());
    order.sort_by_key(|(_, member)| !earlier.contains(&member.mesh_key));
    let mut waiting = order.into_iter().map(|(index, member)| async move {
        (member.mesh_key, ask_member(poller, index, member, nonce).await)
    });

    let mut freshness = shared.freshness.subscribe();
    let lacking = |tally: &Tally| tally.lacking(shared.freshness.borrow().known());
    let wanted = tally.lacking(u64::MAX);
    let spare = wanted.min(SPARE);
    let first = match (batch.wants_quorum, shared.is_current()) {
        // A third may be down, and to ask for more later takes round trips.
        (true, _) => set.len(),
        (false, true) => wanted + spare,
        (false, false) => SMALL_SET.max(wanted + spare),
    };
    // Callers are waited for only so long that this node's own lease does not depend on a quorum.
    let wants_more = |tally: &Tally| {
        let known = shared.freshness.borrow().known();
        !shared.is_current() || (batch.wants_quorum && !tally.has_quorum(known))
    };
    let mut calls: FuturesUnordered<_> = waiting.by_ref().take(first).collect();
    let mut in_grace = true;
    while lacking(tally) > 0 || (in_grace && wants_more(tally)) {
        tokio::select! {
            answer = calls.next() => {
                let Some((key, signed)) = answer else { break };
                if let Some(signed) = signed {
                    tally.hear(signed.word);
                    if !signed.word.blank {
                        responsive.lock().insert(key);
                    }
                    words.push(signed);
                }
                if lacking(tally) > 0 && calls.len() < lacking(tally) + spare {
                    calls.extend(waiting.next());
                }
            }
            () = sleep_until(started + if in_grace { GRACE } else { DEADLINE }) => {
                if !std::mem::take(&mut in_grace) {
                    break;
                }
                calls.extend(waiting.by_ref().take(3 * lacking(tally)));
            }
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
