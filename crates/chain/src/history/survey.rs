//! Asks the peers which blocks they hold, for [`Offers`].

use std::{collections::HashMap, sync::Arc};

use bytes::Bytes;
use futures::future::join_all;
use kestrel_net::{Lane, PeerInfo};
use rangemap::RangeInclusiveSet;
use tokio::time::{Instant, sleep};

use super::{kept, lacking};
use crate::{
    framing::decode_list,
    offers::{Offer, Offers},
    params::{BACKFILL_RETRY, SURVEY_PERIOD, SURVEY_TRIES},
    shared::Shared,
    wire::{HELD, MAX_RANGES, Span},
};

/// Keeps the offers fresh, and soon asks about a new gap.
pub(crate) async fn run(shared: Arc<Shared>) {
    let has_new_gap = || {
        let lacking = lacking(&shared, &kept(&shared));
        lacking.is_some_and(|lacking| shared.offers.lock().of(&lacking).is_none())
    };
    let mut tries = 0;
    loop {
        shared.caught_up().await;
        let (began, tip) = (Instant::now(), shared.height());
        let answered = ask_all(&shared).await.by_peer;
        let mut validators = shared.peers().into_iter().filter(|it| it.validator && it.connected);
        tries = if validators.all(|it| answered.contains_key(&it.peer)) { 0 } else { tries + 1 };
        if tries == 0 || tries >= SURVEY_TRIES {
            shared.offers.lock().known_to = Some(tip);
        }
        sleep(BACKFILL_RETRY.start).await;
        while began.elapsed() < SURVEY_PERIOD && !has_new_gap() {
            sleep(BACKFILL_RETRY.start).await;
        }
    }
}

/// A peer that is connected and gives no answer keeps its last one. Validators are dialled if need be.
pub(super) async fn ask_all(shared: &Shared) -> Offers {
    let peers = shared.peers().into_iter().filter(|info| info.connected || info.validator);
    let answers = join_all(peers.map(async |info| (ask(shared, &info).await, info))).await;
    let mut offers = shared.offers.lock();
    let or_last = |(held, info): (Option<_>, PeerInfo)| {
        let last = offers.by_peer.remove(&info.peer).filter(|_| info.connected);
        Some((info.peer, held.or(last)?))
    };
    offers.by_peer = HashMap::from_iter(answers.into_iter().filter_map(or_last));
    offers.clone()
}

async fn ask(shared: &Shared, PeerInfo { peer, validator, .. }: &PeerInfo) -> Option<Offer> {
    let top = shared.height();
    let request = Span { top, bottom: shared.lowest_kept() }.encode();
    let reply = shared.network.call_within(peer, HELD, Lane::Urgent, request, SURVEY_PERIOD).await;
    let lists: [_; 2] = decode_list(reply.ok()?, 2).ok()?.try_into().ok()?;
    let [served, archived] = lists.map(|list| heights_in(list, top));
    let is_counted = *validator || !shared.network.is_validator();
    Some(Offer { served: served?, copied: if is_counted { archived? } else { Default::default() } })
}

fn heights_in(list: Bytes, top: u64) -> Option<RangeInclusiveSet<u64>> {
    let spans = decode_list(list, MAX_RANGES).ok()?.into_iter().map(Span::decode);
    let is_possible = |span: &Span| span.bottom <= span.top && span.top <= top;
    spans.map(|span| span.ok().filter(is_possible).map(Span::heights)).collect()
}
