//! What HTTP/2 runs over: a connection's bytes as they are, or inside [TLS](crate::tls).

use std::{
    io::{self, IoSlice},
    pin::Pin,
    sync::Arc,
    task::{Context, Poll},
};

use parking_lot::Mutex;
use tokio::io::{AsyncBufRead, AsyncBufReadExt, AsyncRead, AsyncWrite, BufReader, Join, ReadBuf};
use tokio_rustls::TlsStream;
use tokio_util::either::Either;

use crate::{
    pass::Key,
    socket::{self, Metered, ReceiveBuffer},
    tls::{self, Tls},
};

/// By itself TLS would read 4 KiB at a time.
const READ_AHEAD: usize = 32 << 10;

type Halves = Join<BufReader<Metered>, Box<dyn AsyncWrite + Send + Unpin>>;
type Stream = Either<Halves, Box<TlsStream<BufReader<Halves>>>>;

/// A connection on which nothing has passed yet.
pub(crate) struct Fresh(Halves);

/// Clones share it, so that one can read while another writes.
#[derive(Clone)]
pub(crate) struct Pipe {
    stream: Arc<Mutex<Stream>>,
    /// What the other end has proved to hold. Only with TLS.
    pub(crate) key: Option<Key>,
}

impl Fresh {
    pub(crate) fn new(reader: Metered, writer: impl AsyncWrite + Send + Unpin + 'static) -> Self {
        Self(tokio::io::join(BufReader::with_capacity(1, reader), Box::new(writer)))
    }

    /// Waits for the caller's first byte.
    pub(crate) async fn begins_tls(&mut self) -> io::Result<bool> {
        Ok(self.0.reader_mut().fill_buf().await? == [tls::FIRST_BYTE])
    }

    pub(crate) fn plain(self) -> Pipe {
        Pipe { stream: Mutex::new(Either::Left(self.0)).into(), key: None }
    }

    pub(crate) async fn accept(self, tls: &Tls) -> io::Result<Pipe> {
        tls.accept(BufReader::with_capacity(READ_AHEAD, self.0)).await.map(encrypted)
    }

    pub(crate) async fn connect(self, tls: &Tls) -> io::Result<Pipe> {
        tls.connect(BufReader::with_capacity(8 * READ_AHEAD, self.0)).await.map(encrypted)
    }
}

fn encrypted((stream, key): (TlsStream<BufReader<Halves>>, Key)) -> Pipe {
    Pipe { stream: Mutex::new(Either::Right(stream.into())).into(), key: Some(key) }
}

impl Pipe {
    /// Pending only if a read would be.
    pub(crate) fn poll_ready(&self, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        match &mut *self.stream.lock() {
            Either::Left(it) if it.reader().buffer().is_empty() => {
                it.reader_mut().get_mut().half.poll_ready(cx)
            }
            Either::Left(_) => Poll::Ready(Ok(())),
            Either::Right(it) => Pin::new(it).poll_fill_buf(cx).map_ok(drop),
        }
    }

    pub(crate) fn set_receive_buffer(&self, buffer: ReceiveBuffer) {
        let stream = self.stream.lock();
        let halves = match &*stream {
            Either::Left(it) => it,
            Either::Right(it) => it.get_ref().0.get_ref(),
        };
        socket::set_receive_buffer(halves.reader().get_ref().half.socket(), buffer);
    }
}

impl AsyncRead for Pipe {
    fn poll_read(
        self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        buf: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        Pin::new(&mut *self.stream.lock()).poll_read(cx, buf)
    }
}

impl AsyncWrite for Pipe {
    fn poll_write_vectored(
        self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut *self.stream.lock()).poll_write_vectored(cx, slices)
    }

    fn poll_write(
        self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        it: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(cx, &[IoSlice::new(it)])
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut *self.stream.lock()).poll_flush(cx)
    }

    fn poll_shutdown(self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut *self.stream.lock()).poll_shutdown(cx)
    }
}
