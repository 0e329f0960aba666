//! A connection's bytes, which begin on TCP and may move to QUIC.
//!
//! Linux's TCP starts each burst slowly, and unless it has BBR it all but stops where packets are lost.
//! So once both ends know each other as validators, they [`Upgrade`]. When a [`quic`] handshake has
//! succeeded, each opens a stream with the number of bytes that it has written to TCP, and goes on there.
//! Nothing waits for that, so where UDP is blocked the connection just stays as it is. Where UDP passes
//! a handshake and little else, the connection is ended, and its successors put off their move.
//!
//! QUIC takes over twice the CPU time for each byte, so bulk data moves only once loss holds TCP back.
//!
//! TCP stays open, and its end is the connection's. So the kernel tells at once of a peer that has died.

use std::{
    io::{self, IoSlice},
    net::SocketAddr,
    pin::Pin,
    sync::{Arc, OnceLock},
    task::{Context, Poll, ready},
    time::{Duration, Instant},
};

use futures::{FutureExt, future::Fuse};
use quinn::{Connection, RecvStream, SendStream};
use socket2::{SockRef, TcpKeepalive};
use tokio::{
    io::{AsyncRead, AsyncReadExt, AsyncWrite, ReadBuf},
    net::{
        TcpStream,
        tcp::{OwnedReadHalf, OwnedWriteHalf},
    },
    sync::oneshot::{self, Receiver, Sender},
};

use crate::{
    Lane,
    loss::{is_held_back, is_stuck},
    params::SHORT_MESSAGES,
    quic::{self, Error, Quic, room::Room, senders::Ration},
    wire::FRAME_SIZE,
};

/// With larger segments, as on loopback, TCP starts fast enough and takes far less CPU time than QUIC.
const LARGEST_ORDINARY_SEGMENT: u32 = 9000;
/// How often the idle TCP connection is probed, which a peer's machine resets if it has started again.
const PROBE: Duration = Duration::from_secs(1);

/// The receiving half of a connection.
pub struct Reader {
    tcp: OwnedReadHalf,
    read: u64,
    upgrade: Fuse<Receiver<(u64, RecvStream)>>,
    /// It goes on from so many bytes of TCP.
    quic: Option<(u64, RecvStream)>,
    ration: Arc<OnceLock<Ration>>,
}

/// The sending half.
pub struct Writer {
    tcp: OwnedWriteHalf,
    written: u64,
    upgrade: Fuse<Receiver<Outgoing>>,
    quic: Option<Outgoing>,
}

struct Outgoing {
    quic: Arc<Quic>,
    connection: Connection,
    stream: SendStream,
    room: Room,
    ration: Ration,
    is_bulk: bool,
    /// After the move, what is still to be written of the count that opens the stream.
    count: Option<Vec<u8>>,
    /// The connection's delivery is watched until this is dropped.
    _in_use: Sender<()>,
}

/// The means to move one connection to QUIC.
pub struct Upgrade {
    quic: Arc<Quic>,
    local: SocketAddr,
    remote: SocketAddr,
    reader: Sender<(u64, RecvStream)>,
    writer: Sender<Outgoing>,
    room: Room,
    /// Set only with a ticket, so that strangers get none.
    ration: Arc<OnceLock<Ration>>,
    /// Whether this end is to move only if loss holds TCP back.
    is_bulk: bool,
}

/// There is an [`Upgrade`] only if the path would gain by it.
pub(crate) fn split(tcp: TcpStream, quic: &Arc<Quic>) -> (Reader, Writer, Option<Upgrade>) {
    let ((reader, for_reader), (writer, for_writer)) = (oneshot::channel(), oneshot::channel());
    let is_ordinary = SockRef::from(&tcp).tcp_mss().is_ok_and(|it| it <= LARGEST_ORDINARY_SEGMENT);
    let ends = tcp.local_addr().ok().zip(tcp.peer_addr().ok()).filter(|_| is_ordinary);
    let ration = Arc::<OnceLock<_>>::default();
    let upgrade = ends.map(|(mut local, mut remote)| {
        local.set_ip(local.ip().to_canonical());
        remote.set_ip(remote.ip().to_canonical());
        let (quic, room, ration) = (quic.clone(), Room::MESH, ration.clone());
        Upgrade { quic, local, remote, reader, writer, room, ration, is_bulk: false }
    });
    let (reading, writing) = tcp.into_split();
    let reader = Reader { tcp: reading, read: 0, upgrade: for_reader.fuse(), quic: None, ration };
    (reader, Writer { tcp: writing, written: 0, upgrade: for_writer.fuse(), quic: None }, upgrade)
}

impl Upgrade {
    pub(crate) fn for_lane(self, lane: Lane) -> Self {
        Self { is_bulk: lane == Lane::Bulk, room: Room::calling(lane), ..self }
    }

    pub(crate) fn with_room(self, room: Room) -> Self {
        Self { room, ..self }
    }

    /// For the end that accepted the connection. Returns a ticket to send to the other, unless this
    /// machine gives no UDP sockets.
    pub fn offer(self) -> Option<Vec<u8>> {
        let offered = self.quic.offer(self.local, self.remote.ip(), self.room);
        let (ticket, connection) = offered.inspect_err(|error| stays(self.remote, error)).ok()?;
        self.hand_over(connection);
        Some(ticket)
    }

    /// For the end that dialled.
    pub fn redeem(self, ticket: Vec<u8>) {
        let (quic, remote, room) = (self.quic.clone(), self.remote, self.room);
        self.hand_over(async move { quic.redeem(remote, &ticket, room).await });
    }

    fn hand_over(
        self,
        connection: impl Future<Output = Result<Connection, Error>> + Send + 'static,
    ) {
        let Self { quic, remote, mut reader, writer, room, ration, is_bulk, .. } = self;
        let ration = ration.get_or_init(|| quic.ration(remote.ip())).clone();
        let streams = async move {
            let connection = connection.await?;
            let stream = connection.open_uni().await?;
            let (_in_use, ended) = oneshot::channel();
            tokio::spawn(quic.delivery.clone().watch(connection.clone(), ended));
            let _ = writer.send(Outgoing {
                quic,
                connection: connection.clone(),
                stream,
                room,
                ration,
                is_bulk,
                count: None,
                _in_use,
            });
            let mut stream = connection.accept_uni().await?;
            Ok((stream.read_u64().await?, stream))
        };
        let Ok(thread) = quic::thread() else { return };
        thread.spawn(async move {
            tokio::select! {
                () = reader.closed() => {}
                opened = streams => match opened {
                    Ok(stream) => drop(reader.send(stream)),
                    Err(error) => stays(remote, &error),
                },
            }
        });
    }
}

fn stays(remote: SocketAddr, error: &Error) {
    tracing::debug!(%remote, %error, "a connection stays on TCP");
}

impl Reader {
    pub(crate) fn socket(&self) -> &TcpStream {
        self.tcp.as_ref()
    }

    pub(crate) fn is_by_quic(&self) -> bool {
        self.quic.is_some()
    }

    /// Whether TCP seems unable to pass a large packet, in either direction. The caller says whether
    /// the peer `is_silent`.
    pub fn has_stalled(&self, is_silent: bool) -> bool {
        !self.is_by_quic() && (is_stuck(self.socket()) || (is_silent && self.read < SHORT_MESSAGES))
    }

    /// Pending only if a read would be.
    pub(crate) fn poll_ready(&mut self, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.poll_upgrade(cx);
        if self.quic.is_some() { Poll::Ready(Ok(())) } else { self.socket().poll_read_ready(cx) }
    }

    fn poll_upgrade(&mut self, cx: &mut Context<'_>) {
        if let Poll::Ready(Ok(stream)) = self.upgrade.poll_unpin(cx) {
            self.quic = Some(stream);
        }
    }
}

impl AsyncRead for Reader {
    fn poll_read(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        buf: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        self.poll_upgrade(cx);
        let (Self { tcp, read, quic, ration, .. }, before) = (&mut *self, buf.filled().len());
        if let Some((_, stream)) = quic.as_mut().filter(|(from, _)| *read >= *from)
            && let Poll::Ready(result) = AsyncRead::poll_read(Pin::new(stream), cx, buf)
        {
            if let Some(ration) = ration.get() {
                ration.earn(buf.filled().len() - before, Instant::now());
            }
            return Poll::Ready(result);
        }
        // After the move, only the end comes this way.
        ready!(Pin::new(tcp).poll_read(cx, buf))?;
        *read += (buf.filled().len() - before) as u64;
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for Writer {
    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        let Self { tcp, written, upgrade, quic } = &mut *self;
        if let Poll::Ready(Ok(outgoing)) = upgrade.poll_unpin(cx) {
            *quic = Some(outgoing);
        }
        if let Some(Outgoing { quic, connection, is_bulk, count: count @ None, .. }) = quic
            && (!*is_bulk || is_held_back(tcp.as_ref(), *written))
            && quic.delivery.is_fit(connection)
        {
            tracing::debug!(to = %connection.remote_address(), is_bulk, "a connection moves to QUIC");
            let probes = TcpKeepalive::new().with_time(PROBE).with_interval(PROBE);
            SockRef::from(tcp.as_ref()).set_tcp_keepalive(&probes)?;
            *count = Some(written.to_be_bytes().into());
        }
        let Some(Outgoing {
            quic,
            connection,
            stream,
            room,
            ration,
            is_bulk,
            count: Some(count),
            ..
        }) = quic
        else {
            let length = ready!(Pin::new(tcp).poll_write_vectored(cx, slices))?;
            *written += length as u64;
            return Poll::Ready(Ok(length));
        };
        if !*is_bulk {
            quic.protect(connection);
        }
        // Room for the round trips that make up a loss. The rest stays where it can be cancelled or overtaken.
        let wanted = 3 * connection.stats().path.cwnd + u64::from(FRAME_SIZE);
        connection.set_send_window(wanted.min(room.unacknowledged.into()));
        while !count.is_empty() {
            let length = ready!(Pin::new(&mut *stream).poll_write(cx, count))?;
            count.drain(..length);
        }
        let first = slices.iter().find(|slice| !slice.is_empty()).map_or(&[][..], |slice| slice);
        let length = ready!(AsyncWrite::poll_write(Pin::new(stream), cx, first))?;
        ration.earn(length, Instant::now());
        Poll::Ready(Ok(length))
    }

    fn poll_write(
        self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(cx, &[IoSlice::new(bytes)])
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    /// What is still on its way by QUIC may be lost.
    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.tcp).poll_shutdown(cx)
    }
}

#[cfg(test)]
#[cfg(target_os = "linux")]
mod tests;
