//! Gives the transport the same [sockets and names](kestrel_net::Sockets) that the state port has.
//!
//! A dialler whose connection would gain by QUIC begins with the byte [`WANTS_TICKET`]. The listener then puts a
//! ticket, or an empty one, before its first reply. It sends that only once a validator's signature holds.

use std::{
    io,
    net::{IpAddr, SocketAddr},
    sync::{Arc, OnceLock},
};

use commonware_runtime::{self as runtime, Error, IoBufs};
use kestrel_net::{Reader, Sockets, Upgrade, Writer};
use parking_lot::Mutex;
use tokio::{
    io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader},
    net::{TcpListener, TcpStream},
    time::{Instant, timeout},
};

use crate::{
    params::{BUFFER, PEER_TIMEOUT, UNREAD_TIMEOUT},
    runtime::{Context, callers::Callers},
};

/// No handshake begins with it.
const WANTS_TICKET: u8 = 0xff;

pub(crate) struct Listener(TcpListener, Sockets, Arc<Mutex<Callers>>);
pub(crate) struct Sink(Writer, Option<FirstWrite>, Spoken);
pub(crate) struct Stream(BufReader<Reader>, Option<FirstRead>, Path);

/// Set once this end has written, which it never does to a stranger.
type Spoken = Arc<OnceLock<()>>;

/// What a connection's end says about its path.
struct Path {
    sockets: Sockets,
    to: io::Result<SocketAddr>,
    began: Instant,
    heard: Instant,
    spoken: Spoken,
}

impl Drop for Stream {
    fn drop(&mut self) {
        let Self(reader, _, Path { sockets, to, began, heard, spoken }) = self;
        if let (Ok(to), Some(())) = (to, spoken.get())
            && heard > began
            && reader.get_ref().has_stalled(heard.elapsed() >= 2 * PEER_TIMEOUT)
        {
            sockets.on_stall(to.ip(), *began, true);
        }
    }
}

/// Set once the dialler has asked for a ticket.
type Asked = Arc<OnceLock<()>>;

enum FirstWrite {
    Ask,
    Offer(Asked, Option<Upgrade>, Arc<Mutex<Callers>>, IpAddr),
}

enum FirstRead {
    Listen(Asked),
    Redeem(Upgrade),
}

fn split(sockets: &Sockets, socket: TcpStream) -> (Sink, Stream, Option<Upgrade>) {
    // What is unsent when a connection ends would be stale by the time it arrived.
    let _ = socket.set_zero_linger();
    let (to, began, spoken) = (socket.peer_addr(), Instant::now(), Spoken::default());
    let path = Path { sockets: sockets.clone(), to, began, heard: began, spoken: spoken.clone() };
    let (reader, writer, upgrade) = sockets.split(socket);
    (
        Sink(writer, None, spoken),
        Stream(BufReader::with_capacity(BUFFER.get(), reader), None, path),
        upgrade,
    )
}

impl runtime::Network for Context {
    type Listener = Listener;

    async fn bind(&self, address: SocketAddr) -> Result<Listener, Error> {
        let listener = kestrel_net::listen(address).and_then(TcpListener::from_std);
        Ok(Listener(
            listener.or(Err(Error::BindFailed))?,
            self.sockets.clone(),
            self.callers().clone(),
        ))
    }

    async fn dial(&self, address: SocketAddr) -> Result<(Sink, Stream), Error> {
        self.callers().lock().know(address.ip());
        let _dial = self.connecting().begin(address);
        let socket = timeout(self.sockets.allow(PEER_TIMEOUT), self.sockets.connect(address)).await;
        let socket = socket.or(Err(Error::Timeout))?.or(Err(Error::ConnectionFailed))?;
        let (mut sink, mut stream, upgrade) = split(&self.sockets, socket);
        (sink.1, stream.1) = upgrade.map(|it| (FirstWrite::Ask, FirstRead::Redeem(it))).unzip();
        Ok((sink, stream))
    }
}

impl runtime::Resolver for Context {
    async fn resolve(&self, host: &str) -> Result<Vec<IpAddr>, Error> {
        let ips = self.sockets.resolve(host).await;
        self.connecting().names.lock().insert(host.into(), ips.clone());
        Ok(ips)
    }
}

impl runtime::Listener for Listener {
    type Sink = Sink;
    type Stream = Stream;

    async fn accept(&mut self) -> Result<(SocketAddr, Sink, Stream), Error> {
        let Ok((socket, from)) = self.0.accept().await else {
            // Most likely no descriptor is left, and the caller tries again at once.
            tokio::time::sleep(std::time::Duration::from_millis(50)).await;
            return Err(Error::Closed);
        };
        if !self.2.lock().admit(from.ip(), Instant::now().into_std()) {
            let _ = socket.set_zero_linger();
            return Err(Error::Closed);
        }
        let ((mut sink, mut stream, upgrade), asked) = (split(&self.1, socket), Asked::default());
        stream.1 = Some(FirstRead::Listen(asked.clone()));
        sink.1 = Some(FirstWrite::Offer(asked, upgrade, self.2.clone(), from.ip()));
        Ok(((from.ip().to_canonical(), from.port()).into(), sink, stream))
    }

    fn local_addr(&self) -> io::Result<SocketAddr> {
        self.0.local_addr()
    }
}

impl runtime::Sink for Sink {
    async fn send(&mut self, bytes: impl Into<IoBufs> + Send) -> Result<(), Error> {
        let mut bytes = bytes.into();
        let _ = self.2.set(());
        if let Some(FirstWrite::Offer(.., callers, ip)) = &self.1 {
            callers.lock().know(*ip);
        }
        match self.1.take() {
            Some(FirstWrite::Ask) => bytes.prepend(vec![WANTS_TICKET].into()),
            Some(FirstWrite::Offer(asked, upgrade, ..)) if asked.get().is_some() => {
                let ticket = upgrade.and_then(Upgrade::offer).unwrap_or_default();
                bytes.prepend([&(ticket.len() as u16).to_be_bytes()[..], &ticket].concat().into());
            }
            _ => {}
        }
        while !bytes.is_empty() {
            let Ok(Ok(1..)) = timeout(UNREAD_TIMEOUT, self.0.write_buf(&mut bytes)).await else {
                return Err(Error::SendFailed);
            };
        }
        Ok(())
    }
}

impl Stream {
    async fn read(&mut self, length: usize) -> io::Result<Vec<u8>> {
        let mut bytes = vec![0; length];
        self.0.read_exact(&mut bytes).await?;
        self.2.heard = Instant::now();
        Ok(bytes)
    }

    async fn begin(&mut self) -> io::Result<()> {
        match self.1.take() {
            Some(FirstRead::Listen(asked))
                if self.0.fill_buf().await?.starts_with(&[WANTS_TICKET]) =>
            {
                self.0.consume(1);
                let _ = asked.set(());
            }
            Some(FirstRead::Redeem(upgrade)) => {
                if let length @ 1.. = self.0.read_u16().await? {
                    upgrade.redeem(self.read(length.into()).await?);
                }
            }
            _ => {}
        }
        Ok(())
    }
}

/// It has no timeout: a handshake has its own, and `keepalive` hangs up on silence.
impl runtime::Stream for Stream {
    async fn recv(&mut self, length: usize) -> Result<IoBufs, Error> {
        self.begin().await.or(Err(Error::RecvFailed))?;
        Ok(self.read(length).await.or(Err(Error::RecvFailed))?.into())
    }

    fn peek(&self, most: usize) -> &[u8] {
        let buffered = self.0.buffer();
        &buffered[..most.min(buffered.len())]
    }
}
