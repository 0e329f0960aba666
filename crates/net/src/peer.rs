//! How a peer is named, and what is known of it.

use std::{fmt, net::SocketAddr, str::FromStr, sync::Arc, time::Duration};

/// The longest DNS name, a colon and a port.
pub(crate) const MAX_NAME_LEN: usize = 253 + 6;

/// A node, named by its state address: `host:port`, where the host is a name or an IP address.
///
/// Cheap to clone.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Peer(Arc<str>);

/// Text that is not `host:port`.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("a peer's address must be HOST:PORT")]
pub struct InvalidPeer;

impl Peer {
    /// The address as text.
    pub fn as_str(&self) -> &str {
        &self.0
    }

    /// The address, unless the host is a name.
    pub(crate) fn socket_addr(&self) -> Option<SocketAddr> {
        self.0.parse().ok()
    }

    /// The host and the port, if the host is a name.
    pub(crate) fn name(&self) -> Option<(&str, u16)> {
        let (host, port) = self.0.rsplit_once(':').filter(|_| self.socket_addr().is_none())?;
        Some((host, port.parse().ok()?))
    }
}

impl From<SocketAddr> for Peer {
    fn from(address: SocketAddr) -> Self {
        Self(address.to_string().into())
    }
}

impl FromStr for Peer {
    type Err = InvalidPeer;

    fn from_str(text: &str) -> Result<Self, InvalidPeer> {
        if let Ok(address) = text.parse::<SocketAddr>() {
            return Ok(address.into());
        }
        let (host, port) = text.rsplit_once(':').ok_or(InvalidPeer)?;
        let port: u16 = port.parse().map_err(|_| InvalidPeer)?;
        let allowed = |byte: u8| byte.is_ascii_alphanumeric() || b".-_".contains(&byte);
        if host.is_empty() || text.len() > MAX_NAME_LEN || !host.bytes().all(allowed) {
            return Err(InvalidPeer);
        }
        Ok(Self(format!("{}:{port}", host.to_ascii_lowercase()).into()))
    }
}

impl fmt::Display for Peer {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.0)
    }
}

impl fmt::Debug for Peer {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.0)
    }
}

/// A member of the working set.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PeerInfo {
    /// Its address.
    pub peer: Peer,
    /// The round trip without queueing, once it has been measured.
    pub rtt: Option<Duration>,
    /// False while the first connection is still being made. A call made meanwhile goes out with
    /// the handshake.
    pub connected: bool,
    /// Whether the address belongs to a current validator.
    pub validator: bool,
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn names_are_canonical() {
        let name = |text: &str| text.parse::<Peer>().map(|peer| peer.to_string());
        assert_eq!(name("Node-1.Example:09002").unwrap(), "node-1.example:9002");
        assert_eq!(name("[0::1]:7").unwrap(), "[::1]:7");
        for bad in ["", "host", ":1", "host:70000", "a b:1", "a\nb:1", "http://a:1"] {
            assert_eq!(name(bad), Err(InvalidPeer), "{bad:?}");
        }
    }
}
