//! The stream of events. Publishing never waits for a reader.
//!
//! An event is written as text once, and shared by all readers. A reader that falls more than
//! [`BACKLOG`] events behind has its stream ended, so that a stream never has a silent gap. When
//! no more streams may be open, the address with most of them gives way.

use std::{
    convert::Infallible,
    net::IpAddr,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use axum::{
    Extension,
    body::{Body, Bytes},
    extract::State,
    http::header,
    response::{IntoResponse, Response},
};
use futures::{
    Stream, StreamExt,
    stream::{self, AbortHandle, Abortable},
};
use kestrel_client::{ApiError, ErrorCode, Event};
use parking_lot::Mutex;
use tokio::{sync::broadcast, time::timeout};

use super::{
    Api,
    reply::{Refusal, Reply},
    seats::{Seat, Seats},
    sender::Sender,
    server::Prompt,
};

/// Some minutes of a validator's events.
const BACKLOG: usize = 1024;
/// A quiet stream carries a comment this often, which shows up a client that has gone.
const HEARTBEAT: Duration = Duration::from_secs(5);
const COMMENT: Bytes = Bytes::from_static(b":\n\n");

pub(super) struct Hub {
    events: broadcast::Sender<Bytes>,
    seats: Arc<Mutex<Seats<AbortHandle>>>,
    opened: AtomicU64,
}

/// Gives its seat back when it is dropped.
struct Reader {
    events: broadcast::Receiver<Bytes>,
    seats: Arc<Mutex<Seats<AbortHandle>>>,
    seat: Seat,
}

impl Drop for Reader {
    fn drop(&mut self) {
        self.seats.lock().leave(self.seat);
    }
}

impl Hub {
    pub fn new(streams: usize) -> Self {
        let seats = Arc::new(Mutex::new(Seats::new(streams)));
        Self { events: broadcast::Sender::new(BACKLOG), seats, opened: AtomicU64::new(0) }
    }

    /// The events from now on. None if there is no room for another stream to this address.
    fn subscribe(&self, address: IpAddr) -> Option<impl Stream<Item = Bytes> + use<>> {
        let mut seats = self.seats.lock();
        if seats.is_full() {
            seats.displace_for(address)?.abort();
        }
        let (seat, (end, ended)) =
            ((address, self.opened.fetch_add(1, Relaxed)), AbortHandle::new_pair());
        seats.take(seat, end);
        let reader = Reader { events: self.events.subscribe(), seats: self.seats.clone(), seat };
        let live = stream::unfold(reader, |mut reader| async move {
            let next = timeout(HEARTBEAT, reader.events.recv()).await.unwrap_or(Ok(COMMENT));
            Some((next.ok()?, reader))
        });
        Some(Abortable::new(live, ended))
    }

    pub fn publish(&self, event: &Event) {
        if self.readers() > 0 {
            let json = serde_json::to_string(event).expect("an event is plain data");
            // The last reader may have just left.
            let _ = self.events.send(format!("data: {json}\n\n").into());
        }
    }

    pub fn readers(&self) -> usize {
        self.events.receiver_count()
    }
}

/// Proposals, votes, abstentions and final blocks, as they happen.
///
/// Server-sent events, one JSON object a `data:` line. The stream ends if its reader falls too far
/// behind, or if its address has most of the streams when another wants one.
#[utoipa::path(get, path = "/v1/events", responses(
    (status = 200, description = "An endless stream", body = Event, content_type = "text/event-stream"),
    (status = 503, description = "Too many streams are open", body = ApiError),
))]
pub(super) async fn events(State(api): State<Api>, sender: Sender) -> Reply<Response> {
    let live = api.0.hub.subscribe(sender.address);
    let live =
        live.ok_or_else(|| Refusal::new(ErrorCode::Busy, "too many event streams are open"))?;
    // The opening comment makes proxies pass the headers on at once.
    let body = Body::from_stream(stream::iter([COMMENT]).chain(live).map(Ok::<_, Infallible>));
    let headers = [
        (header::CONTENT_TYPE, "text/event-stream"),
        (header::CACHE_CONTROL, "no-cache"),
        (header::CONNECTION, "close"),
    ];
    Ok((headers, Extension(Prompt), body).into_response())
}
