//! Keeps strangers' datagrams out of the process.
//!
//! Every connection id of a node begins with one secret, which only tickets and handshakes give away.
//! The kernel drops any other datagram before it takes room in a buffer that validators share.

use std::{io, time::Duration};

use quinn::{ConnectionId, ConnectionIdGenerator};
use socket2::Socket;

/// Where the id begins in a packet with a short header, and in one with a long header.
#[cfg(target_os = "linux")]
const ID_AT: [u32; 2] = [1, 6];

#[derive(Clone, Copy, Debug)]
pub(super) struct Secret(pub u32);

impl Secret {
    /// A new id of so many bytes.
    pub fn id(self, length: usize) -> ConnectionId {
        let id = [&self.0.to_be_bytes()[..], &rand::random::<[u8; 16]>()].concat();
        ConnectionId::new(&id[..length])
    }

    #[cfg(target_os = "linux")]
    pub fn guard(self, socket: &Socket) -> io::Result<()> {
        use socket2::SockFilter as Step;
        // Classic BPF. A jump says how many steps to skip if its test holds, and how many if not.
        const LOAD_BYTE: u16 = 0x30;
        const LOAD_WORD: u16 = 0x20;
        const JUMP: u16 = 0x05;
        const JUMP_IF_SET: u16 = 0x45;
        const JUMP_IF_EQUAL: u16 = 0x15;
        const KEEP_BYTES: u16 = 0x06;
        const UDP_HEADER: u32 = 8;
        const IS_LONG: u32 = 0x80;
        socket.attach_filter(&[
            Step::new(LOAD_BYTE, 0, 0, UDP_HEADER),
            Step::new(JUMP_IF_SET, 2, 0, IS_LONG),
            Step::new(LOAD_WORD, 0, 0, UDP_HEADER + ID_AT[0]),
            Step::new(JUMP, 0, 0, 1),
            Step::new(LOAD_WORD, 0, 0, UDP_HEADER + ID_AT[1]),
            Step::new(JUMP_IF_EQUAL, 0, 1, self.0),
            Step::new(KEEP_BYTES, 0, 0, u32::MAX),
            Step::new(KEEP_BYTES, 0, 0, 0),
        ])
    }

    /// Other systems stay on TCP.
    #[cfg(not(target_os = "linux"))]
    pub fn guard(self, _: &Socket) -> io::Result<()> {
        Err(io::ErrorKind::Unsupported.into())
    }
}

impl ConnectionIdGenerator for Secret {
    fn generate_cid(&mut self) -> ConnectionId {
        self.id(self.cid_len())
    }

    fn cid_len(&self) -> usize {
        8
    }

    fn cid_lifetime(&self) -> Option<Duration> {
        None
    }
}

#[cfg(test)]
#[cfg(target_os = "linux")]
mod tests {
    use std::net::UdpSocket;

    use super::*;

    #[test]
    fn only_datagrams_with_the_secret_reach_the_socket() {
        let socket = Socket::from(UdpSocket::bind("127.0.0.1:0").unwrap());
        Secret(u32::from_be_bytes(*b"open")).guard(&socket).unwrap();
        let socket = UdpSocket::from(socket);
        socket.connect(socket.local_addr().unwrap()).unwrap();
        let bad: [&[u8]; 5] = [b"", b"\x40op", b"\x40shut", b"\xc0open.....", b"\x40.....open"];
        for good in [&b"\x40open"[..], b"\xc0.....open"] {
            for datagram in bad.iter().chain([&good]) {
                socket.send(datagram).unwrap();
            }
            let mut received = [0; 16];
            let length = socket.recv(&mut received).unwrap();
            assert_eq!(&received[..length], good);
        }
    }
}
