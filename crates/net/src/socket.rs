//! TCP sockets: dialling, tuning, and counting what passes through.

use std::{
    io::{self, IoSlice},
    net::{SocketAddr, ToSocketAddrs},
    pin::Pin,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    task::{Context, Poll, ready},
    time::Duration,
};

use futures::{StreamExt, stream::FuturesUnordered};
use parking_lot::Mutex;
use tokio::{
    io::{AsyncRead, AsyncWrite, ReadBuf},
    net::{TcpListener, TcpSocket, TcpStream, lookup_host},
    time::{Instant, sleep, timeout},
};

use crate::{Peer, origin::Depth, resolver::Resolver};

const DIAL_TIMEOUT: Duration = Duration::from_secs(3);
/// The kernel resends a lost SYN only after a second or more. Racing a fresh attempt this often
/// notices a healed link sooner, without giving up on a slow one.
const DIAL_AGAIN: Duration = Duration::from_millis(500);
/// Whoever owns a name decides how many addresses it has.
const MAX_ADDRESSES: usize = 8;
/// Left to itself the kernel takes several round trips to open the window this far.
const RECEIVE_BUFFER: u32 = 4 << 20;
/// A herd dials all at once.
const BACKLOG: u32 = 4096;

/// TCP's initial window, in segments (RFC 6928).
const INITIAL_WINDOW: usize = 10;

/// Bytes on all of a node's state connections since its start, framing included.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Traffic {
    /// Bytes read.
    pub received: u64,
    /// Bytes written.
    pub sent: u64,
}

#[derive(Default)]
pub(crate) struct Counters {
    received: AtomicU64,
    sent: AtomicU64,
}

impl Counters {
    pub(crate) fn read(&self) -> Traffic {
        Traffic { received: self.received.load(Relaxed), sent: self.sent.load(Relaxed) }
    }
}

pub(crate) fn listen(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = open(address)?;
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    socket.listen(BACKLOG)
}

/// How much of what was sent to us the kernel may hold unread. It takes twice this, for overheads.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum ReceiveBuffer {
    /// For a stranger that is waiting for its turn to be read.
    Waiting = 16 << 10,
    Stranger = 128 << 10,
    Full = RECEIVE_BUFFER as isize,
}

/// An accepted socket starts full, so its window can grow that large later.
pub(crate) fn set_receive_buffer(stream: &TcpStream, buffer: ReceiveBuffer) {
    if large_buffers_allowed() {
        let _ = socket2::SockRef::from(stream).set_recv_buffer_size(buffer as usize);
    }
}

/// About how many bytes the peer can send in the first round trip of this connection.
pub(crate) fn initial_window(stream: &TcpStream) -> io::Result<usize> {
    Ok(INITIAL_WINDOW * socket2::SockRef::from(stream).tcp_mss()? as usize)
}

/// Connects to whichever of the peer's addresses answers first.
///
/// `hearsay` is given for a peer that is known only on another node's word. Its name then waits for
/// that resolver, and no address further inside than that depth is dialled.
pub(crate) async fn dial(
    peer: &Peer,
    hearsay: Option<(&Resolver, Depth)>,
) -> io::Result<TcpStream> {
    let race = async {
        let name = peer.clone();
        let mut addresses: Vec<_> = match hearsay.filter(|_| peer.socket_addr().is_none()) {
            Some((resolver, _)) => {
                resolver.run(move || name.as_str().to_socket_addrs()).await??.collect()
            }
            None => lookup_host(peer.as_str()).await?.collect(),
        };
        addresses.retain(|to| hearsay.is_none_or(|(_, depth)| Depth::of(to.ip()) <= depth));
        addresses.truncate(MAX_ADDRESSES);
        let mut untried = addresses.len();
        let mut attempts = FuturesUnordered::new();
        for &address in addresses.iter().cycle() {
            untried = untried.saturating_sub(1);
            attempts.push(async move { open(address)?.connect(address).await });
            tokio::select! {
                Some(result) = attempts.next() => {
                    if result.is_ok() || (untried == 0 && attempts.is_empty()) {
                        return result;
                    }
                    if untried == 0 {
                        sleep(DIAL_AGAIN).await;
                    }
                }
                () = sleep(DIAL_AGAIN) => {}
            }
        }
        Err(io::ErrorKind::NotFound.into())
    };
    timeout(DIAL_TIMEOUT, race).await?
}

/// A tuned socket. Accepted connections inherit the listener's options.
fn open(address: SocketAddr) -> io::Result<TcpSocket> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_nodelay(true)?;
    if large_buffers_allowed() {
        socket.set_recv_buffer_size(RECEIVE_BUFFER)?;
    }
    #[cfg(target_os = "linux")]
    {
        // Loss-based congestion control falls back to slow start after every idle second, which is
        // the gap between two blocks.
        let options = socket2::SockRef::from(&socket);
        let _ = options.set_tcp_congestion(b"bbr");
        // Unsent data stays with us, where it can be cancelled or overtaken.
        let _ = options.set_tcp_notsent_lowat(crate::wire::FRAME_SIZE);
    }
    Ok(socket)
}

/// Whether this is Linux, and its kernel denies the congestion control that the sockets ask for.
pub fn is_bbr_refused() -> bool {
    #[cfg(target_os = "linux")]
    if let Ok(socket) = TcpSocket::new_v4() {
        return socket2::SockRef::from(&socket).set_tcp_congestion(b"bbr").is_err();
    }
    false
}

/// Whether the kernel grants the receive buffer that the sockets ask for.
///
/// Asking for a buffer turns the kernel's own tuning off, so it must not be done where the request
/// would be cut short (`net.core.rmem_max` on Linux).
pub fn large_buffers_allowed() -> bool {
    static ALLOWED: OnceLock<bool> = OnceLock::new();
    let probe = || {
        let socket = TcpSocket::new_v4()?;
        socket.set_recv_buffer_size(RECEIVE_BUFFER)?;
        socket.recv_buffer_size()
    };
    *ALLOWED.get_or_init(|| probe().is_ok_and(|granted| granted >= RECEIVE_BUFFER))
}

/// When a connection last moved bytes.
pub(crate) struct Activity {
    read: Mutex<Instant>,
    written: Mutex<Instant>,
}

impl Activity {
    pub(crate) fn last_read(&self) -> Instant {
        *self.read.lock()
    }

    pub(crate) fn last_either(&self) -> Instant {
        self.last_read().max(*self.written.lock())
    }
}

/// A stream that reports to the node's counters and to its own [`Activity`].
pub(crate) struct Metered {
    stream: TcpStream,
    counters: Arc<Counters>,
    activity: Arc<Activity>,
}

impl Metered {
    pub(crate) fn new(stream: TcpStream, counters: Arc<Counters>) -> (Self, Arc<Activity>) {
        let now = Instant::now();
        let activity = Arc::new(Activity { read: Mutex::new(now), written: Mutex::new(now) });
        (Self { stream, counters, activity: activity.clone() }, activity)
    }

    pub(crate) fn socket(&self) -> &TcpStream {
        &self.stream
    }
}

impl AsyncRead for Metered {
    fn poll_read(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        buf: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let before = buf.filled().len();
        ready!(Pin::new(&mut self.stream).poll_read(cx, buf))?;
        self.counters.received.fetch_add((buf.filled().len() - before) as u64, Relaxed);
        *self.activity.read.lock() = Instant::now();
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for Metered {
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
        let written = ready!(Pin::new(&mut self.stream).poll_write_vectored(cx, bufs))?;
        self.counters.sent.fetch_add(written as u64, Relaxed);
        *self.activity.written.lock() = Instant::now();
        Poll::Ready(Ok(written))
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
