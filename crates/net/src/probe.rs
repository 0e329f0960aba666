//! Finds out which process a new connection to an address would reach.
//!
//! A proxy can move to another node and keep its old connections. Nothing on those shows it.

use bytes::Bytes;
use http::HeaderMap;
use tokio::{io::AsyncReadExt, time::timeout};

use crate::{
    Lane, Peer, ServiceId, Sockets,
    params::GREETING_TIMEOUT,
    wire::{INSTANCE_HEADER, Identity, MAX_REPLY_HEADER_BYTES},
};

/// No node offers it. The refusal has the header that is wanted.
const PROBE: ServiceId = ServiceId::new("probe");

/// What a process calls itself in its replies.
pub(crate) type Instance = u64;

pub(crate) fn instance_in(headers: &HeaderMap) -> Option<Instance> {
    headers.get(INSTANCE_HEADER)?.to_str().ok()?.parse().ok()
}

/// `None` if nothing answers.
pub(crate) async fn probe(sockets: &Sockets, identity: &Identity, peer: &Peer) -> Option<Instance> {
    let (reader, writer) = sockets.dial(peer, None).await.ok()?.into_split();
    let stream = tokio::io::join(reader.take(MAX_REPLY_HEADER_BYTES.into()), writer);
    let ask = async {
        let (mut sender, connection) =
            h2::client::Builder::new().handshake::<_, Bytes>(stream).await.ok()?;
        let (reply, _) = sender.send_request(identity.request(PROBE, Lane::Urgent), true).ok()?;
        tokio::select! {
            reply = reply => instance_in(reply.ok()?.headers()),
            _ = connection => None,
        }
    };
    timeout(sockets.allow(GREETING_TIMEOUT), ask).await.ok()?
}
