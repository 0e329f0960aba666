//! An accepted connection: whose it is, and a stream that is read only as its ration allows.
//!
//! To refuse a call costs nearly as much as to answer it, and HTTP/2 has frames that are no calls
//! at all. So reads, bytes, calls and connections are all counted, in units of about 50 µs, and a
//! flood is left unread.

use std::{
    io::{self, IoSlice},
    net::IpAddr,
    pin::Pin,
    sync::{Arc, OnceLock},
    task::{Context, Poll, ready},
    time::Duration,
};

use futures::{FutureExt, future::BoxFuture};
use parking_lot::Mutex;
use tokio::{
    io::{AsyncRead, AsyncWrite, ReadBuf},
    time::{error::Elapsed, timeout},
};

use crate::{
    origin::Origin,
    ration::Rations,
    socket::{self, Metered, ReceiveBuffer},
};

/// Units a second for each core, up to eight. Validators have a ration of their own.
const STRANGERS: u32 = 3000;
const VALIDATORS: u32 = 8000;
const BYTES_A_UNIT: usize = 2048;
/// A connection's first bytes need no turn. A validator's pass is among them.
const INTRODUCTION: usize = 512;
/// By then the caller has given the connection up, and the kernel should have its buffer back.
const LONGEST_WAIT: Duration = Duration::from_secs(2);

pub(crate) fn rations() -> Rations {
    let cores = std::thread::available_parallelism().map_or(1, usize::from).min(8) as u32;
    Rations::new("the state port", STRANGERS * cores, VALIDATORS * cores)
}

/// Who is at the other end.
pub(crate) struct Visitor {
    pub(crate) ip: IpAddr,
    /// The signer of the first pass that it showed. No other is checked.
    pub(crate) key: OnceLock<Option<[u8; 32]>>,
    pub(crate) origin: Mutex<Origin>,
    rations: Arc<Rations>,
}

impl Visitor {
    pub(crate) fn new(ip: IpAddr, rations: Arc<Rations>) -> Self {
        let origin = Mutex::new(Origin::stranger(ip));
        Self { ip: ip.to_canonical(), key: OnceLock::new(), origin, rations }
    }

    pub(crate) fn origin(&self) -> Origin {
        *self.origin.lock()
    }

    pub(crate) fn spend(&self, units: u32) {
        let origin = self.origin();
        self.rations.of(origin).spend(origin, units);
    }
}

/// A stream whose reads wait for their turn, and are paid for. Writes pass straight through.
pub(crate) struct Rationed {
    stream: Metered,
    visitor: Arc<Visitor>,
    turn: Option<BoxFuture<'static, Result<(), Elapsed>>>,
    /// Bytes so far.
    read: usize,
    buffer: ReceiveBuffer,
}

impl Rationed {
    pub(crate) fn new(stream: Metered, visitor: Arc<Visitor>) -> Self {
        Self { stream, visitor, turn: None, read: 0, buffer: ReceiveBuffer::Full }
    }

    fn set_receive_buffer(&mut self, buffer: ReceiveBuffer) {
        if std::mem::replace(&mut self.buffer, buffer) != buffer {
            socket::set_receive_buffer(self.stream.socket(), buffer);
        }
    }

    fn read_and_pay(
        &mut self,
        cx: &mut Context<'_>,
        buf: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<usize>> {
        let before = buf.filled().len();
        ready!(Pin::new(&mut self.stream).poll_read(cx, buf))?;
        let length = buf.filled().len() - before;
        self.read = self.read.saturating_add(length);
        self.visitor.spend(1 + (length / BYTES_A_UNIT) as u32);
        Poll::Ready(Ok(length))
    }
}

impl AsyncRead for Rationed {
    fn poll_read(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        buf: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let origin = self.visitor.origin();
        let is_validator = matches!(origin, Origin::Validator(_));
        if is_validator && self.buffer != ReceiveBuffer::Full {
            self.set_receive_buffer(ReceiveBuffer::Full);
            self.turn = None;
        }
        if self.turn.is_none() {
            // Only a connection with something to read joins the queue.
            ready!(self.stream.socket().poll_read_ready(cx))?;
            let turn = self.visitor.rations.of(origin).turn(origin);
            if !is_validator {
                self.set_receive_buffer(if turn.is_some() {
                    ReceiveBuffer::Waiting
                } else {
                    ReceiveBuffer::Stranger
                });
            }
            if turn.is_some() && self.read < INTRODUCTION {
                let most = buf.remaining().min(INTRODUCTION - self.read);
                let mut first = ReadBuf::new(buf.initialize_unfilled_to(most));
                let length = ready!(self.read_and_pay(cx, &mut first))?;
                buf.advance(length);
                return Poll::Ready(Ok(()));
            }
            self.turn = turn.map(|turn| timeout(LONGEST_WAIT, turn).boxed());
        }
        if let Some(turn) = &mut self.turn {
            let waited = ready!(turn.poll_unpin(cx));
            self.turn = None;
            waited?;
        }
        self.read_and_pay(cx, buf).map_ok(drop)
    }
}

impl AsyncWrite for Rationed {
    fn poll_write(
        self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        buf: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(cx, &[IoSlice::new(buf)])
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        bufs: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.stream).poll_write_vectored(cx, bufs)
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(cx)
    }
}
