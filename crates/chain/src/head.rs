//! Asks one peer for its head. A reply is believed only once [`take`] has checked it, and a peer
//! that lied is avoided for a while.

use std::sync::Arc;

use bytes::Bytes;
use kestrel_ledger::Certified;
use kestrel_net::{Lane, Network, Peer};

use crate::{
    error::Fault,
    intake::News,
    params::{CALL_TIMEOUT, LONG_POLL},
    shared::Shared,
    wire::{HeadReply, HeadRequest, Want},
};

/// One call to the head service. `None` if it fails.
pub(crate) async fn ask(shared: &Shared, peer: &Peer, after: u64, want: Want) -> Option<Bytes> {
    let request = HeadRequest { epoch: shared.lineage().latest().first_epoch(), after, want };
    let (service, patience) = (request.service(), LONG_POLL + CALL_TIMEOUT);
    shared.network.call_within(peer, service, Lane::Urgent, request.encode(), patience).await.ok()
}

/// For a caller without a chain, which knows the set that began in `epoch`. The peer waits a few seconds for a
/// header above `after`. Nothing is verified.
pub async fn newest_header_of(
    network: &Network,
    peer: &Peer,
    epoch: u64,
    after: u64,
) -> Option<Certified> {
    let request = HeadRequest { epoch, after, want: Want::Announcement };
    let reply = network.call(peer, request.service(), Lane::Urgent, request.encode()).await.ok()?;
    HeadReply::decode(reply).ok()?.head
}

/// Decodes and checks a reply of the head service. `None` if it is refused.
pub(crate) async fn take(
    shared: &Arc<Shared>,
    peer: &Peer,
    reply: Bytes,
) -> Option<(HeadReply, News)> {
    let decode_and_take = move |shared: &Shared| {
        let reply = HeadReply::decode(reply)?;
        shared.take_head(&reply).map(|news| (reply, news))
    };
    check(shared, peer, decode_and_take).await
}

/// Runs a check of what `peer` sent, off the async threads. `None` if it fails.
pub(crate) async fn check<T: Send + 'static>(
    shared: &Arc<Shared>,
    peer: &Peer,
    check: impl FnOnce(&Shared) -> Result<T, Fault> + Send + 'static,
) -> Option<T> {
    let outcome = shared.blocking(check).await;
    outcome
        .inspect_err(|fault| {
            if fault.is_lie() {
                shared.distrust(peer, fault)
            }
        })
        .ok()
}
