//! The rest of a body that was refused is read and thrown away.
//!
//! Many clients read no reply until they have sent all. If the connection closed before that, they would
//! see only a broken pipe.

use std::{
    pin::Pin,
    task::{Context, Poll, ready},
    time::Duration,
};

use bytes::Bytes;
use http_body_util::BodyExt;
use hyper::{
    Request,
    body::{Body, Frame, Incoming, SizeHint},
    header::EXPECT,
};
use tokio::{
    runtime::Handle,
    time::{Instant, timeout_at},
};

pub(super) struct Drained {
    /// `None` once it has ended.
    rest: Option<Incoming>,
    /// Such a client sends nothing until the body is first read.
    awaits_leave: bool,
    first_read: Option<Instant>,
    /// Whether its reader is waiting for more.
    is_awaited: bool,
    patience: Duration,
}

impl Drained {
    /// The rest is read for `patience`. If the reader gave up waiting for it, that counts from its first read.
    pub fn request(request: Request<Incoming>, patience: Duration) -> Request<Self> {
        let awaits_leave = request.headers().contains_key(EXPECT);
        request.map(|body| Self {
            rest: Some(body),
            awaits_leave,
            first_read: None,
            is_awaited: false,
            patience,
        })
    }
}

impl Body for Drained {
    type Data = Bytes;
    type Error = hyper::Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
    ) -> Poll<Option<hyper::Result<Frame<Bytes>>>> {
        self.first_read.get_or_insert_with(Instant::now);
        let Some(rest) = &mut self.rest else { return Poll::Ready(None) };
        let frame = Pin::new(rest).poll_frame(cx);
        self.is_awaited = frame.is_pending();
        let frame = ready!(frame);
        if !matches!(frame, Some(Ok(_))) {
            self.rest = None;
        }
        Poll::Ready(frame)
    }

    fn is_end_stream(&self) -> bool {
        self.rest.as_ref().is_none_or(Body::is_end_stream)
    }

    fn size_hint(&self) -> SizeHint {
        self.rest.as_ref().map_or(SizeHint::with_exact(0), Body::size_hint)
    }
}

impl Drop for Drained {
    fn drop(&mut self) {
        let is_coming = !self.is_end_stream() && (self.first_read.is_some() || !self.awaits_leave);
        if let Some(mut rest) = self.rest.take().filter(|_| is_coming)
            && let Ok(runtime) = Handle::try_current()
        {
            let since = self.first_read.filter(|_| self.is_awaited).unwrap_or_else(Instant::now);
            let discard = async move { while let Some(Ok(_)) = rest.frame().await {} };
            runtime.spawn(timeout_at(since + self.patience, discard));
        }
    }
}
