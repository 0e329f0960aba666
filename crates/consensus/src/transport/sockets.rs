//! Gives the transport the same [sockets and names](kestrel_net::Sockets) that the state port has.

use std::{
    io,
    net::{IpAddr, SocketAddr},
};

use commonware_runtime::{self as runtime, Error, IoBufs};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt, BufReader},
    net::{
        TcpListener, TcpStream,
        tcp::{OwnedReadHalf, OwnedWriteHalf},
    },
    time::timeout,
};

use crate::{
    params::{BUFFER, PEER_TIMEOUT, UNREAD_TIMEOUT},
    runtime::Context,
};

pub(crate) struct Listener(TcpListener);
pub(crate) struct Sink(OwnedWriteHalf);
pub(crate) struct Stream(BufReader<OwnedReadHalf>);

fn split(socket: TcpStream) -> (Sink, Stream) {
    // What is unsent when a connection ends would be stale by the time it arrived.
    let _ = socket.set_zero_linger();
    let (reader, writer) = socket.into_split();
    (Sink(writer), Stream(BufReader::with_capacity(BUFFER.get(), reader)))
}

impl runtime::Network for Context {
    type Listener = Listener;

    async fn bind(&self, address: SocketAddr) -> Result<Listener, Error> {
        let listener = kestrel_net::listen(address).and_then(TcpListener::from_std);
        listener.map(Listener).or(Err(Error::BindFailed))
    }

    async fn dial(&self, address: SocketAddr) -> Result<(Sink, Stream), Error> {
        let socket = timeout(self.sockets.allow(PEER_TIMEOUT), self.sockets.connect(address)).await;
        socket.or(Err(Error::Timeout))?.map(split).or(Err(Error::ConnectionFailed))
    }
}

impl runtime::Resolver for Context {
    async fn resolve(&self, host: &str) -> Result<Vec<IpAddr>, Error> {
        Ok(self.sockets.resolve(host).await)
    }
}

impl runtime::Listener for Listener {
    type Sink = Sink;
    type Stream = Stream;

    async fn accept(&mut self) -> Result<(SocketAddr, Sink, Stream), Error> {
        let (socket, from) = self.0.accept().await.or(Err(Error::Closed))?;
        let (sink, stream) = split(socket);
        Ok(((from.ip().to_canonical(), from.port()).into(), sink, stream))
    }

    fn local_addr(&self) -> io::Result<SocketAddr> {
        self.0.local_addr()
    }
}

impl runtime::Sink for Sink {
    async fn send(&mut self, bytes: impl Into<IoBufs> + Send) -> Result<(), Error> {
        let mut bytes = bytes.into();
        while !bytes.is_empty() {
            let Ok(Ok(1..)) = timeout(UNREAD_TIMEOUT, self.0.write_buf(&mut bytes)).await else {
                return Err(Error::SendFailed);
            };
        }
        Ok(())
    }
}

/// It has no timeout: a handshake has its own, and `keepalive` hangs up on silence.
impl runtime::Stream for Stream {
    async fn recv(&mut self, length: usize) -> Result<IoBufs, Error> {
        let mut bytes = vec![0; length];
        self.0.read_exact(&mut bytes).await.or(Err(Error::RecvFailed))?;
        Ok(bytes.into())
    }

    fn peek(&self, most: usize) -> &[u8] {
        let buffered = self.0.buffer();
        &buffered[..most.min(buffered.len())]
    }
}
