//! Reads a node's server-sent events.

use bytes::BytesMut;
use reqwest::Response;

use crate::{Error, Event};

const MAX_LINE_BYTES: usize = 1 << 20;

/// A stream of one node's events, with no gaps.
#[derive(Debug)]
pub struct Events {
    response: Response,
    buffer: BytesMut,
}

impl Events {
    pub(crate) fn new(response: Response) -> Self {
        Self { response, buffer: BytesMut::new() }
    }

    /// The next event, or `None` when the node ends the stream. Kinds that this client does not
    /// know are passed over. Cancelling loses nothing.
    pub async fn next(&mut self) -> Result<Option<Event>, Error> {
        loop {
            while let Some(end) = self.buffer.iter().position(|&byte| byte == b'\n') {
                let line = self.buffer.split_to(end + 1);
                if let Some(Ok(event)) = line.strip_prefix(b"data:").map(serde_json::from_slice) {
                    return Ok(Some(event));
                }
            }
            if self.buffer.len() > MAX_LINE_BYTES {
                return Err(Error::malformed("an event is too long"));
            }
            let Some(chunk) = self.response.chunk().await? else { return Ok(None) };
            self.buffer.extend_from_slice(&chunk);
        }
    }
}
