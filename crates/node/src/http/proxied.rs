//! The client behind `deploy/nginx.conf`.
//!
//! That proxy calls from loopback addresses other than 127.0.0.1, and the node closes each connection after one request. Those
//! are too few to tell all clients apart, so it also puts the client's address in `Host`. No client can forge
//! that header, since nginx replaces it even if it is not told to.

use std::{
    net::{IpAddr, Ipv4Addr},
    str,
};

use tokio::net::TcpStream;

/// More than the longest first line that the proxy passes on, and the header after it.
const START_BYTES: usize = 33 << 10;

/// The address that the proxy names, if this connection is the proxy's. It takes no byte from `stream`.
pub(super) async fn client(stream: &TcpStream) -> Option<IpAddr> {
    let IpAddr::V4(peer) = stream.peer_addr().ok()?.ip().to_canonical() else { return None };
    if !peer.is_loopback() || peer == Ipv4Addr::LOCALHOST {
        return None;
    }
    let mut start = vec![0; START_BYTES];
    let length = stream.peek(&mut start).await.ok()?;
    let header = start[..length].split_inclusive(|byte| *byte == b'\n').nth(1)?;
    str::from_utf8(header).ok()?.strip_prefix("Host: for=")?.strip_suffix("\r\n")?.parse().ok()
}
