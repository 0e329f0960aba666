//! Calls the service `held`.

use bytes::Bytes;
use kestrel_gates::copies::Set;
use kestrel_net::{Lane, Peer};
use tokio::time::timeout;

use crate::{
    archive::Heights,
    framing::decode_list,
    params::{MOST_RANGES, SURVEY_PERIOD},
    shared::Shared,
    wire::{HELD, MAX_RANGES, Span},
};

/// The blocks `within` that a peer serves. A full reply may have left out lower ranges, which are asked for as
/// long as a round allows.
pub(super) async fn held(shared: &Shared, peer: &Peer, within: Heights) -> Option<Set> {
    let page = async |top| {
        let request = Span { top, bottom: *within.start() }.encode();
        let call = shared.network.call_within(peer, HELD, Lane::Urgent, request, SURVEY_PERIOD);
        heights_in(decode_list(call.await.ok()?, 2).ok()?.into_iter().next()?, top)
    };
    let goes_on_at =
        |page: &Set| page.first().filter(|_| page.len() == MAX_RANGES)?.start().checked_sub(1);
    let mut served = page(*within.end()).await?;
    let mut next = goes_on_at(&served);
    let rest = async {
        while let Some(top) = next
            && served.len() < MOST_RANGES
            && let Some(more) = page(top).await
        {
            next = goes_on_at(&more);
            served.extend(more);
        }
    };
    let _ = timeout(SURVEY_PERIOD, rest).await;
    Some(served)
}

fn heights_in(list: Bytes, top: u64) -> Option<Set> {
    let spans = decode_list(list, MAX_RANGES).ok()?.into_iter().map(Span::decode);
    let is_possible = |span: &Span| span.bottom <= span.top && span.top <= top;
    spans.map(|span| span.ok().filter(is_possible).map(Span::heights)).collect()
}
