//! The stream of events. Publishing never waits for a reader.
//!
//! An event is written as text once, and shared by all readers. A reader that falls more than
//! [`BACKLOG`] events behind has its stream ended, so that a stream never has a silent gap.

use std::{convert::Infallible, time::Duration};

use axum::{
    Extension,
    body::{Body, Bytes},
    extract::State,
    http::header,
    response::{IntoResponse, Response},
};
use futures::{StreamExt, stream};
use kestrel_client::{ApiError, ErrorCode, Event};
use tokio::{sync::broadcast, time::timeout};

use super::{
    Api,
    reply::{Refusal, Reply},
    server::Prompt,
};

/// Some minutes of a validator's events.
const BACKLOG: usize = 1024;
/// A quiet stream carries a comment this often, which shows up a client that has gone.
const HEARTBEAT: Duration = Duration::from_secs(5);
const COMMENT: Bytes = Bytes::from_static(b":\n\n");

pub(super) struct Hub(broadcast::Sender<Bytes>);

impl Hub {
    pub fn new() -> Self {
        Self(broadcast::Sender::new(BACKLOG))
    }

    pub fn publish(&self, event: &Event) {
        if self.readers() > 0 {
            let json = serde_json::to_string(event).expect("an event is plain data");
            // The last reader may have just left.
            let _ = self.0.send(format!("data: {json}\n\n").into());
        }
    }

    pub fn readers(&self) -> usize {
        self.0.receiver_count()
    }
}

/// Proposals, votes, abstentions and final blocks, as they happen.
///
/// Server-sent events, one JSON object a `data:` line. The stream ends if its reader falls too far
/// behind.
#[utoipa::path(get, path = "/v1/events", responses(
    (status = 200, description = "An endless stream", body = Event, content_type = "text/event-stream"),
    (status = 503, description = "Too many streams are open", body = ApiError),
))]
pub(super) async fn events(State(api): State<Api>) -> Reply<Response> {
    if api.0.hub.readers() >= api.0.limits.streams {
        return Err(Refusal::new(ErrorCode::Busy, "too many event streams are open"));
    }
    let live = stream::unfold(api.0.hub.0.subscribe(), |mut reader| async move {
        let next = timeout(HEARTBEAT, reader.recv()).await.unwrap_or(Ok(COMMENT));
        Some((next.ok()?, reader))
    });
    // The opening comment makes proxies pass the headers on at once.
    let body = Body::from_stream(stream::iter([COMMENT]).chain(live).map(Ok::<_, Infallible>));
    let headers = [
        (header::CONTENT_TYPE, "text/event-stream"),
        (header::CACHE_CONTROL, "no-cache"),
        (header::CONNECTION, "close"),
    ];
    Ok((headers, Extension(Prompt), body).into_response())
}
