//! What can be learnt from a peer whose release has no service `kept`. It cannot say for how long it keeps
//! blocks, nor read its disk on request, so it counts in the status and for no wipe.

use bytes::Bytes;
use kestrel_net::{Lane, Peer, ServiceId};
use serde_json::Value;

use super::Kept;
use crate::{
    framing::decode_list,
    history::{held::held, own::own_blocks},
    params::{RECENT, SURVEY_PERIOD},
    shared::Shared,
    wire::{HEADERS, Span},
};

/// As those releases serve it.
const CENSUS: ServiceId = ServiceId::new("census").max_request(0).max_reply(2048);

pub(super) async fn ask(shared: &Shared, peer: &Peer) -> Option<Kept> {
    let call = |service, request| {
        shared.network.call_within(peer, service, Lane::Urgent, request, SURVEY_PERIOD)
    };
    let tip = shared.height();
    let (report, first_header, held) = tokio::join!(
        call(CENSUS, Bytes::new()),
        call(HEADERS, Span::from(1..=1).encode()),
        held(shared, peer, 1..=tip)
    );
    let (report, [_, archived]) = (serde_json::from_slice::<Value>(&report.ok()?).ok()?, held?);
    let is_recent = report["height"].as_u64()? >= tip.saturating_sub(RECENT as u64);
    // During a halt nobody is, and then only its height can speak for it.
    let is_in_touch = report["following"] == true || !shared.is_current();
    // Headers are fetched from the top down, each by the hash in the one above.
    let has_headers = tip > 0 && !decode_list(first_header.ok()?, 1).ok()?.is_empty();
    // All that shows of its setting is whether it has dropped a block that this node still has.
    let lowest = own_blocks(shared)?.first().map_or(tip, |range| *range.start());
    let has_as_many = archived.first().is_some_and(|it| *it.start() <= lowest + RECENT as u64);
    Some(Kept {
        key: serde_json::from_value(report["key"].clone()).ok()?,
        keeps: if has_as_many { u64::MAX } else { 0 },
        has_state: report["complete"] == true && is_in_touch && is_recent,
        state_read_ms: u64::MAX,
        archive_read_ms: u64::MAX,
        blocks: Vec::from_iter(archived),
        headers: Vec::from_iter(has_headers.then_some(1..=tip)),
        intent: None,
    })
}
