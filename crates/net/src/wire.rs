//! How a call maps onto HTTP/2: `POST /SERVICE` with a few headers, and a status for each refusal.
//!
//! The headers repeat on every request, where header compression shrinks each to one byte.

use std::{fmt, time::Instant};

use bytes::{Bytes, BytesMut};
use h2::RecvStream;
use http::{HeaderMap, HeaderValue, Request, StatusCode};
use parking_lot::{Mutex, RwLock};

use crate::{
    Build, CallError, Lane, Peer, ServiceId,
    handshake::{Greeting, Reported},
    pass::{Key, Passes},
    privacy::Privacy,
};

pub(crate) const VERSION_HEADER: &str = "kestrel-version";
const NETWORK_HEADER: &str = "kestrel-network";
/// Replies have it too.
pub(crate) const INSTANCE_HEADER: &str = "kestrel-instance";
const LANE_HEADER: &str = "kestrel-lane";
/// Replies have it too, if the config says so.
pub(crate) const PRIVATE_HEADER: &str = "kestrel-private";
pub(crate) const TICKET_HEADER: &str = "kestrel-ticket";

/// Large enough to be cheap, small enough that a short reply soon passes a long one.
pub(crate) const FRAME_SIZE: u32 = 256 << 10;
/// Every inbound connection can hold most of one, and requests are short.
pub(crate) const REQUEST_FRAME_SIZE: u32 = 32 << 10;
pub(crate) const MAX_HEADER_BYTES: u32 = 1024;
/// A reply may have a ticket.
pub(crate) const MAX_REPLY_HEADER_BYTES: u32 = 2048;
/// Calls in flight on one connection. Further ones wait at the caller.
pub(crate) const MAX_STREAMS: u32 = 128;
/// Cancelling is routine (hedged requests), so far more of it is allowed than on the web.
pub(crate) const MAX_RESETS: usize = 1024;

const REFUSALS: [(CallError, StatusCode); 8] = [
    (CallError::NotAdmitted, StatusCode::FORBIDDEN),
    (CallError::Busy, StatusCode::TOO_MANY_REQUESTS),
    (CallError::NoService, StatusCode::NOT_FOUND),
    (CallError::TooLarge, StatusCode::PAYLOAD_TOO_LARGE),
    (CallError::WrongNetwork, StatusCode::MISDIRECTED_REQUEST),
    (CallError::WrongVersion, StatusCode::UPGRADE_REQUIRED),
    (CallError::Myself, StatusCode::LOOP_DETECTED),
    (CallError::Malformed, StatusCode::BAD_REQUEST),
];

pub(crate) fn status_of(error: CallError) -> StatusCode {
    REFUSALS.iter().find(|row| row.0 == error).map_or(StatusCode::BAD_REQUEST, |row| row.1)
}

pub(crate) fn error_of(status: StatusCode) -> CallError {
    REFUSALS.iter().find(|row| row.1 == status).map_or(CallError::Malformed, |row| row.0)
}

/// What this process says of itself, and expects of its callers.
pub(crate) struct Identity {
    network: HeaderValue,
    pub(crate) instance: u64,
    greeting: RwLock<(Greeting, HeaderValue)>,
    reported: Mutex<Reported<Option<Build>>>,
    pub(crate) privacy: Privacy,
    pub(crate) passes: RwLock<Passes>,
}

impl Identity {
    pub(crate) fn new(network_id: [u8; 32], instance: u64, name: Peer, privacy: Privacy) -> Self {
        let network =
            HeaderValue::try_from(hex::encode(network_id)).expect("hex is a valid header");
        let (greeting, reported) = (greeting_at(0).into(), Mutex::default());
        Self {
            network,
            instance,
            greeting,
            reported,
            privacy,
            passes: Passes::new(network_id, name).into(),
        }
    }

    pub(crate) fn set_protocol(&self, protocol: u32) {
        if self.greeting.read().0.in_force < protocol {
            *self.greeting.write() = greeting_at(protocol);
        }
    }

    pub(crate) fn greeting(&self) -> HeaderValue {
        self.greeting.read().1.clone()
    }

    /// Logs why this node cannot work with `peer`, which sent these headers.
    pub(crate) fn report_mismatch(&self, peer: &dyn fmt::Display, headers: &HeaderMap) {
        let (own, other) = (self.greeting.read().0.clone(), greeting_in(headers));
        if self.reported.lock().is_news(other.clone().map(|it| it.build), Instant::now()) {
            tracing::warn!("protocol mismatch: {peer} {}", own.mismatch(other.as_ref()));
        }
    }

    pub(crate) fn report_old_build(&self, peer: &Peer) {
        if self.reported.lock().is_news(None, Instant::now()) {
            tracing::warn!("refusing {peer}: {}", CallError::OldBuild);
        }
    }

    pub(crate) fn request(&self, service: ServiceId, lane: Lane) -> Request<()> {
        let mut request = Request::post(format!("http://kestrel/{}", service.name));
        if self.privacy.is_private() {
            request = request.header(PRIVATE_HEADER, 1);
        }
        request
            .header(VERSION_HEADER, self.greeting())
            .header(NETWORK_HEADER, &self.network)
            .header(INSTANCE_HEADER, self.instance)
            .header(LANE_HEADER, if lane == Lane::Bulk { "bulk" } else { "urgent" })
            .body(())
            .expect("a service's name is a plain word")
    }

    /// Whether a caller that has proved `key` may use every service.
    pub(crate) fn admits(&self, key: Option<Key>, headers: &HeaderMap) -> bool {
        self.privacy.admits_caller(key, headers.contains_key(PRIVATE_HEADER), &self.passes.read())
    }

    /// Checks a request's headers, and returns the caller's instance and the lane.
    pub(crate) fn admit(&self, headers: &HeaderMap) -> Result<(u64, Lane), CallError> {
        let text = |name| headers.get(name).and_then(|value| value.to_str().ok());
        if headers.get(NETWORK_HEADER) != Some(&self.network) {
            return Err(CallError::WrongNetwork);
        }
        let (own, encoded) = &*self.greeting.read();
        let is_alike = headers.get(VERSION_HEADER) == Some(encoded);
        if !is_alike && !greeting_in(headers).is_some_and(|other| own.fits(&other)) {
            return Err(CallError::WrongVersion);
        }
        let instance = text(INSTANCE_HEADER).and_then(|text| text.parse().ok());
        let instance = instance.ok_or(CallError::Malformed)?;
        if instance == self.instance {
            return Err(CallError::Myself);
        }
        match text(LANE_HEADER) {
            Some("urgent") => Ok((instance, Lane::Urgent)),
            Some("bulk") => Ok((instance, Lane::Bulk)),
            _ => Err(CallError::Malformed),
        }
    }
}

fn greeting_at(protocol: u32) -> (Greeting, HeaderValue) {
    let greeting = Greeting::own(protocol);
    let encoded = greeting.encode().try_into().expect("a version is a valid header");
    (greeting, encoded)
}

fn greeting_in(headers: &HeaderMap) -> Option<Greeting> {
    Greeting::parse(headers.get(VERSION_HEADER)?.to_str().ok()?)
}

/// Reads a whole body of at most `limit` bytes. `charge` may refuse each piece as it arrives.
pub(crate) async fn read_body(
    mut body: RecvStream,
    limit: usize,
    mut charge: impl FnMut(usize) -> Result<(), CallError>,
) -> Result<Bytes, CallError> {
    let mut whole = BytesMut::new();
    while let Some(piece) = body.data().await {
        let piece = piece.map_err(|_| CallError::Disconnected)?;
        if whole.len() + piece.len() > limit {
            return Err(CallError::TooLarge);
        }
        charge(piece.len())?;
        body.flow_control().release_capacity(piece.len()).map_err(|_| CallError::Disconnected)?;
        // Most of a fill's replies are one frame. A short one is copied, or it would keep a long buffer.
        if whole.is_empty() && body.is_end_stream() && piece.len() > FRAME_SIZE as usize / 4 {
            return Ok(piece);
        }
        whole.extend_from_slice(&piece);
    }
    Ok(whole.freeze())
}
