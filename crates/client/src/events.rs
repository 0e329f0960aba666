//! Reads a node's server-sent events.

use std::{marker::PhantomData, time::Duration};

use bytes::BytesMut;
use reqwest::Response;
use serde::de::DeserializeOwned;
use tokio::time::timeout;

use crate::{ApiError, Error, Event, json::parse, params::MAX_REPLY_BYTES};

/// A stream of one node's events, with no gaps.
#[derive(Debug)]
pub struct Events<T = Event> {
    response: Response,
    buffer: BytesMut,
    /// So many bytes at the start of the buffer hold no line break.
    searched: usize,
    passes_over_unknown: bool,
    /// After so long without a byte, the node is taken to be gone.
    silence: Duration,
    events: PhantomData<fn() -> T>,
}

impl<T> Events<T> {
    pub(crate) fn new(response: Response) -> Self {
        // A node that is well writes something every five seconds.
        let (buffer, silence) = (BytesMut::new(), Duration::from_secs(30));
        Self {
            response,
            buffer,
            searched: 0,
            passes_over_unknown: false,
            silence,
            events: PhantomData,
        }
    }

    /// For a stream that cannot be resumed, and to which later versions may add kinds of events.
    pub(crate) fn tolerant(self) -> Self {
        Self { passes_over_unknown: true, silence: Duration::MAX, ..self }
    }

    /// The next event, or `None` when the node ends the stream. An error ends it too: open a new
    /// one. Cancelling loses nothing.
    pub async fn next(&mut self) -> Result<Option<T>, Error>
    where
        T: DeserializeOwned,
    {
        loop {
            while let Some(end) = self.buffer[self.searched..].iter().position(|&it| it == b'\n') {
                let line = self.buffer.split_to(std::mem::take(&mut self.searched) + end + 1);
                let Some(data) = line.strip_prefix(b"data:") else { continue };
                match parse(data) {
                    Ok(event) => return Ok(Some(event)),
                    Err(_) if self.passes_over_unknown => {}
                    Err(why) => {
                        let refusal = parse(data);
                        return Err(refusal.map_or(why, Error::Api));
                    }
                }
            }
            self.searched = self.buffer.len();
            if self.searched > MAX_REPLY_BYTES {
                return Err(Error::malformed("an event is too long"));
            }
            let chunk = timeout(self.silence, self.response.chunk()).await;
            let chunk = chunk.map_err(|_| ApiError::not_yet("the stream has fallen silent"))?;
            let Some(chunk) = chunk? else { return Ok(None) };
            self.buffer.extend_from_slice(&chunk);
        }
    }
}
