//! Holds a peer that this node has dialled to what it was asked for.
//!
//! A stranger can make a node dial it, and no rate limit applies to replies. So each call and each
//! ping gives the peer some credit, each frame uses some, and a peer that has none is hung up on.

use std::{
    io,
    pin::Pin,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    task::{Context, Poll, ready},
};

use kestrel_limit::Flow;
use tokio::{
    io::{AsyncRead, ReadBuf},
    time::Instant,
};

use crate::{
    frames::{Frame, Frames},
    params::{FIRST_CREDIT, LEAST_FRAME_COST},
    pipe::Pipe,
};

/// The bytes that a peer may still send on one connection.
pub(crate) struct Credit(AtomicUsize);

impl Credit {
    pub(crate) fn new() -> Self {
        Self(AtomicUsize::new(FIRST_CREDIT))
    }

    pub(crate) fn grant(&self, bytes: usize) {
        let _ = self.0.fetch_update(Relaxed, Relaxed, |it| Some(it.saturating_add(bytes)));
    }

    /// Takes back what was granted and turned out not to be needed.
    pub(crate) fn revoke(&self, bytes: usize) {
        let _ = self.0.fetch_update(Relaxed, Relaxed, |it| Some(it.saturating_sub(bytes)));
    }

    fn spend(&self, bytes: usize) -> bool {
        self.0.fetch_update(Relaxed, Relaxed, |it| it.checked_sub(bytes)).is_ok()
    }
}

/// A stream whose reads fail once the peer has used up its credit.
pub(crate) struct Solicited {
    stream: Pipe,
    credit: Arc<Credit>,
    frames: Frames,
    flow: Flow,
}

impl Solicited {
    pub(crate) fn new(stream: Pipe, credit: Arc<Credit>, flow: Flow) -> Self {
        Self { stream, credit, frames: Frames::default(), flow }
    }
}

impl AsyncRead for Solicited {
    fn poll_read(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        buf: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let (Self { stream, credit, frames, flow }, before) = (&mut *self, buf.filled().len());
        ready!(Pin::new(stream).poll_read(cx, buf))?;
        let bytes = &buf.filled()[before..];
        flow.received(Instant::now().into_std(), bytes.len());
        let is_paid = |frame: Frame| credit.spend(frame.size.max(LEAST_FRAME_COST));
        if frames.follow(bytes, is_paid)? < bytes.len() {
            return Poll::Ready(Err(io::Error::other("the peer sent more than it was asked for")));
        }
        Poll::Ready(Ok(()))
    }
}
