//! Listening, and giving each connection a place.

use std::{
    io,
    net::{IpAddr, SocketAddr},
    sync::Arc,
    time::Duration,
};

use kestrel_limit::{ConcurrencyLimiter, Permit};
use tokio::{
    net::{TcpListener, TcpSocket, TcpStream},
    sync::oneshot,
    time::sleep,
};

/// The longest head of a request, and the most of a reply that is gathered for one write.
pub(super) const BUFFER_BYTES: usize = 64 << 10;
/// The connections that may wait to be accepted. The kernel ignores any more, which costs one packet.
/// To accept one whose client gives up before it is served costs seven, and that client's next query
/// then opens another. With a long queue, a node that once fell behind a flood stayed behind.
const BACKLOG: u32 = 128;

pub(super) fn listen(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    socket.listen(BACKLOG)
}

pub(super) async fn accept(listener: &TcpListener) -> (TcpStream, IpAddr) {
    loop {
        match listener.accept().await {
            Ok((stream, caller)) => return (stream, caller.ip()),
            Err(error) => tracing::warn!(%error, "cannot accept an API connection"),
        }
        sleep(Duration::from_millis(250)).await;
    }
}

pub(super) type Place = Arc<Permit<IpAddr, oneshot::Sender<()>>>;

/// A connection's place, which it may lose to another.
pub(super) struct Admitted {
    pub place: Place,
    evicted: oneshot::Receiver<()>,
}

pub(super) fn admit(
    limiter: &ConcurrencyLimiter<IpAddr, oneshot::Sender<()>>,
    address: IpAddr,
) -> Option<Admitted> {
    let (guard, evicted) = oneshot::channel();
    Some(Admitted { place: Arc::new(limiter.acquire(address, 1, guard)?), evicted })
}

impl Admitted {
    /// Ends early if it is evicted.
    pub async fn run(self, work: impl Future) {
        let Self { place: _held, evicted } = self;
        tokio::select! {
            _ = work => {}
            _ = evicted => {}
        }
    }
}
