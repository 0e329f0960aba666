//! The stream of events. Publishing never waits for a reader.
//!
//! An event is written as text once, and shared by all readers. A reader that falls more than
//! [`BACKLOG`] events behind has its stream ended, so that a stream never has a silent gap. When
//! no more streams may be open, the address with most of them gives way.

use std::{
    io,
    net::IpAddr,
    task::{Poll, ready},
    time::Duration,
};

use axum::{
    Extension,
    body::{Body, Bytes},
    extract::State,
    http::header,
    response::{IntoResponse, Response},
};
use futures::{FutureExt, Stream, StreamExt, stream};
use kestrel_client::{ApiError, ErrorCode, Event};
use kestrel_ledger::Header;
use kestrel_limit::{ConcurrencyLimiter, Ties};
use parking_lot::Mutex;
use tokio::{
    sync::{broadcast, oneshot},
    time::timeout,
};

use super::{
    Api,
    reply::{Refusal, Reply, Urgent},
    sender::Sender,
};

/// Some minutes of a validator's events.
const BACKLOG: usize = 1024;
/// A quiet stream carries a comment this often, which shows up a client that has gone.
pub(super) const HEARTBEAT: Duration = Duration::from_secs(5);
pub(super) const COMMENT: Bytes = Bytes::from_static(b":\n\n");

pub(super) struct Hub {
    events: broadcast::Sender<Bytes>,
    /// A stream ends when its guard is dropped.
    streams: ConcurrencyLimiter<IpAddr, oneshot::Sender<()>>,
    final_height: Mutex<Option<u64>>,
}

impl Hub {
    pub fn new(streams: usize) -> Self {
        let streams = ConcurrencyLimiter::new(streams, Ties::RefuseNewcomer);
        Self { events: broadcast::Sender::new(BACKLOG), streams, final_height: Mutex::default() }
    }

    /// The events from now on.
    fn subscribe(&self) -> impl Stream<Item = Bytes> + use<> {
        stream::unfold(self.events.subscribe(), |mut reader| async move {
            let next = timeout(HEARTBEAT, reader.recv()).await.unwrap_or(Ok(COMMENT));
            Some((next.ok()?, reader))
        })
    }

    /// A response that streams `events`, if there is room for another stream to this address. One that must
    /// give way ends with its `last_word`, or is broken off if that would fall within an event.
    pub fn respond(
        &self,
        address: IpAddr,
        events: impl Stream<Item = io::Result<Bytes>> + Send + 'static,
        last_word: Option<Bytes>,
    ) -> Reply<Response> {
        let (guard, evicted) = oneshot::channel();
        let busy = || Refusal::new(ErrorCode::Busy, "too many event streams are open");
        let permit = self.streams.acquire(address, 1, guard).ok_or_else(busy)?;
        let mut events = events.boxed().take_until(evicted.map(move |_| drop(permit)));
        let mut has_ended_an_event = true;
        let events = stream::poll_fn(move |context| {
            let Some(piece) = ready!(events.poll_next_unpin(context)) else {
                let word = events.take_result().and(last_word.clone());
                let cut = || io::ErrorKind::ConnectionAborted.into();
                return Poll::Ready(
                    word.map(|it| has_ended_an_event.then_some(it).ok_or_else(cut)),
                );
            };
            has_ended_an_event = piece.as_ref().is_ok_and(|it| it.ends_with(b"\n\n"));
            Poll::Ready(Some(piece))
        });
        // The opening comment makes proxies pass the headers on at once.
        let body = Body::from_stream(stream::iter([Ok(COMMENT)]).chain(events));
        let headers = [
            (header::CONTENT_TYPE, "text/event-stream"),
            (header::CACHE_CONTROL, "no-cache"),
            (header::CONNECTION, "close"),
        ];
        Ok((headers, body).into_response())
    }

    pub fn publish(&self, event: &Event) {
        if self.readers() > 0 {
            let json = serde_json::to_string(event).expect("an event is plain data");
            // The last reader may have just left.
            let _ = self.events.send(format!("data: {json}\n\n").into());
        }
    }

    /// Says from which height the next final block is a step or a jump.
    pub fn start_at(&self, height: u64) {
        *self.final_height.lock() = Some(height);
    }

    pub fn publish_final(&self, header: &Header) {
        let (height, block, state_root) = (header.height, header.digest(), header.state_root);
        let last = self.final_height.lock().replace(height);
        let skipped = last.and_then(|last| height.checked_sub(last + 1)).filter(|it| *it > 0);
        self.publish(&Event::Final { height, skipped, block, state_root });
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
    let response = api.0.hub.respond(sender.address, api.0.hub.subscribe().map(Ok), None)?;
    Ok((Extension(Urgent), response).into_response())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_reader_that_has_missed_an_event_gets_no_later_one() {
        let hub = Hub::new(1);
        let mut late = Box::pin(hub.subscribe());
        for _ in 0..=BACKLOG {
            hub.events.send("data: {}\n\n".into()).unwrap();
        }
        assert_eq!(late.next().await, None);
    }

    #[tokio::test]
    async fn a_stream_that_gives_way_does_not_end_as_if_it_were_whole() {
        for (piece, end) in [("data: {}\n\n", Some("refusal")), ("data: {", None)] {
            let hub = Hub::new(2);
            let open = |address: [u8; 4]| {
                let events = stream::iter([Ok(piece.into())]).chain(stream::pending());
                let response = hub.respond(address.into(), events, Some("refusal".into()));
                response.ok().unwrap().into_body().into_data_stream()
            };
            let mut streams = [open([10, 0, 0, 1]), open([10, 0, 0, 1])];
            for stream in &mut streams {
                assert_eq!(stream.take(2).count().await, 2);
            }
            let _newcomer = open([10, 0, 0, 2]);
            let ends = streams.iter_mut().filter_map(|it| it.next().now_or_never());
            let ends = Vec::from_iter(ends.map(|it| it.map(Result::ok)));
            assert_eq!(ends, [Some(end.map(Bytes::from))]);
        }
    }

    #[tokio::test]
    async fn the_event_after_a_jump_accounts_for_the_blocks_that_had_none() {
        let hub = Hub::new(1);
        let mut reader = Box::pin(hub.subscribe());
        let mut chain = kestrel_ledger::testing::Committee::new(4, 64, kestrel_trie::Hash::EMPTY);
        let tips = Vec::from_iter((0..8).map(|_| chain.step()));
        for (height, skipped) in [(2, None), (3, None), (7, Some(3)), (8, None)] {
            hub.publish_final(tips[height - 1].block.header());
            let line = reader.next().await.unwrap();
            let event: serde_json::Value =
                serde_json::from_slice(&line[b"data: ".len()..]).unwrap();
            assert_eq!(event["skipped"].as_u64(), skipped);
        }
    }
}
