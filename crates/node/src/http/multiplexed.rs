//! Queries for accounts over HTTP/2, for clients that ask hundreds of times a second.
//!
//! Over HTTP/1.1 each query that waits for a peer holds a connection and takes three packets. Here
//! all share one connection, and the answers to a batch leave in one packet. Any other request is
//! reset with `HTTP_1_1_REQUIRED`, so streams, uploads and downloads keep a connection each, with
//! the limits that go by that.

use std::{future::poll_fn, task::Poll};

use axum::http::Response;
use bytes::Bytes;
use futures::{StreamExt, stream::FuturesUnordered};
use h2::{Reason, server::SendResponse};
use http_body_util::BodyExt;
use tokio::{
    io::{AsyncRead, AsyncWrite},
    time::{Instant, timeout, timeout_at},
};

use super::{Api, accounts, sender::Sender};

/// How every HTTP/2 connection begins, and no method of HTTP/1.1 that has a route.
pub(super) const PREFACE: [u8; 3] = *b"PRI";
/// The queries that one connection may have under way or unread. Its client holds back the rest.
const MAX_QUERIES: u32 = 1024;
const MAX_HEAD_BYTES: u32 = 8 << 10;

/// Returns when the client closes the connection, breaks the protocol, or has been idle.
pub(super) async fn serve(stream: impl AsyncRead + AsyncWrite + Unpin, api: Api, sender: Sender) {
    let (mut settings, idle) = (h2::server::Builder::new(), api.0.limits.idle);
    settings.max_concurrent_streams(MAX_QUERIES).max_header_list_size(MAX_HEAD_BYTES);
    // A client that gives up on late answers resets all of their streams at once.
    settings.max_pending_accept_reset_streams(MAX_QUERIES as usize);
    let Ok(Ok(mut connection)) = timeout(idle, settings.handshake(stream)).await else { return };
    let (mut answering, mut deadline) = (FuturesUnordered::new(), Instant::now() + idle);
    loop {
        // Frames that are no request cost time too, so the sender's share is checked after any.
        sender.ready().await;
        // The connection writes when it is polled, which is after all answers that are ready.
        let accepted = tokio::select! {
            biased;
            Some(_) = answering.next() => continue,
            accepted = timeout_at(deadline, connection.accept()) => accepted,
            () = next_wake() => continue,
        };
        let Ok(Some(Ok((request, mut respond)))) = accepted else { return };
        deadline = Instant::now() + idle;
        match accounts::plain_query(&request) {
            // A stream that is reset frees its place, though its query is still under way.
            Some(_) if answering.len() >= 2 * MAX_QUERIES as usize => {
                respond.send_reset(Reason::REFUSED_STREAM);
            }
            Some(query) => {
                let answer = accounts::answer_plain(api.clone(), &sender, query);
                answering.push(async { send(answer.await, respond).await });
            }
            None => respond.send_reset(Reason::HTTP_1_1_REQUIRED),
        }
    }
}

/// `None` if the client has gone, or has given this query up.
async fn send(answer: axum::response::Response, mut respond: SendResponse<Bytes>) -> Option<()> {
    let (head, body) = answer.into_parts();
    let body = body.collect().await.ok()?.to_bytes();
    respond.send_response(Response::from_parts(head, ()), false).ok()?.send_data(body, true).ok()
}

/// Ends when the task is next woken, for whatever reason.
async fn next_wake() {
    let mut was_polled = false;
    poll_fn(
        |_| if std::mem::replace(&mut was_polled, true) { Poll::Ready(()) } else { Poll::Pending },
    )
    .await;
}
