//! How a call maps onto HTTP/2: `POST /SERVICE` with a few headers, and a status for each refusal.
//!
//! The headers repeat on every request, where header compression shrinks each to one byte.

use std::sync::OnceLock;

use bytes::{Bytes, BytesMut};
use h2::RecvStream;
use http::{HeaderMap, HeaderValue, Request, StatusCode};
use parking_lot::RwLock;

use crate::{CallError, Lane, Peer, ServiceId, pass::Passes};

const VERSION: &str = "1";
const VERSION_HEADER: &str = "kestrel-version";
const NETWORK_HEADER: &str = "kestrel-network";
const INSTANCE_HEADER: &str = "kestrel-instance";
const LANE_HEADER: &str = "kestrel-lane";
pub(crate) const PASS_HEADER: &str = "kestrel-pass";

/// Large enough to be cheap, small enough that a short reply soon passes a long one.
pub(crate) const FRAME_SIZE: u32 = 256 << 10;
/// Every inbound connection can hold most of one, and requests are short.
pub(crate) const REQUEST_FRAME_SIZE: u32 = 32 << 10;
pub(crate) const MAX_HEADER_BYTES: u32 = 1024;
/// Calls in flight on one connection. Further ones wait at the caller.
pub(crate) const MAX_STREAMS: u32 = 128;
/// Cancelling is routine (hedged requests), so far more of it is allowed than on the web.
pub(crate) const MAX_RESETS: usize = 1024;

const REFUSALS: [(CallError, StatusCode); 7] = [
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
    instance: u64,
    pub(crate) passes: RwLock<Passes>,
}

impl Identity {
    pub(crate) fn new(network_id: [u8; 32], instance: u64, name: Peer) -> Self {
        let network =
            HeaderValue::try_from(hex::encode(network_id)).expect("hex is a valid header");
        Self { network, instance, passes: Passes::new(network_id, name).into() }
    }

    pub(crate) fn request(&self, service: ServiceId, lane: Lane) -> Request<()> {
        Request::post(format!("http://kestrel/{}", service.name))
            .header(VERSION_HEADER, VERSION)
            .header(NETWORK_HEADER, &self.network)
            .header(INSTANCE_HEADER, self.instance)
            .header(LANE_HEADER, if lane == Lane::Urgent { "urgent" } else { "bulk" })
            .body(())
            .expect("a service's name is a plain word")
    }

    /// Adds a pass for `server` if this node is a validator. It is signed once, and then `kept`.
    pub(crate) fn show_pass(
        &self,
        request: &mut Request<()>,
        server: &Peer,
        kept: &OnceLock<HeaderValue>,
    ) {
        if let Some(pass) = kept.get().cloned().or_else(|| self.passes.read().sign_for(server)) {
            request.headers_mut().insert(PASS_HEADER, kept.get_or_init(|| pass).clone());
        }
    }

    /// Checks a request's headers, and returns the caller's instance and the lane.
    pub(crate) fn admit(&self, headers: &HeaderMap) -> Result<(u64, Lane), CallError> {
        let text = |name| headers.get(name).and_then(|value| value.to_str().ok());
        if text(VERSION_HEADER) != Some(VERSION) {
            return Err(CallError::WrongVersion);
        }
        if headers.get(NETWORK_HEADER) != Some(&self.network) {
            return Err(CallError::WrongNetwork);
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
        whole.extend_from_slice(&piece);
    }
    Ok(whole.freeze())
}
