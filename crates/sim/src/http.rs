//! A client of HTTP/1.0, in which a body simply runs to the end of its connection.

use std::{net::SocketAddrV4, rc::Rc};

use libc::{EPOLLIN, EPOLLOUT};

use crate::network::{Host, Socket};

pub struct Response {
    pub status: u16,
    socket: Socket,
    unread: Vec<u8>,
}

/// Sends a request such as `GET /v1/status`. `None` if the connection fails.
pub async fn request(
    from: &Rc<Host>,
    to: SocketAddrV4,
    line: &str,
    body: &[u8],
) -> Option<Response> {
    let socket = Socket::new(from);
    socket.connect(to).ok()?;
    // A block that a node gives must be on its own disk.
    let kind = "content-type: application/octet-stream\r\ncache-control: only-if-cached";
    let head = format!("{line} HTTP/1.0\r\n{kind}\r\ncontent-length: {}\r\n\r\n", body.len());
    let mut unsent = &[head.as_bytes(), body].concat()[..];
    while !unsent.is_empty() {
        socket.ready(EPOLLOUT).await;
        unsent = &unsent[socket.send(unsent).ok()?..];
    }
    let mut response = Response { status: 0, socket, unread: Vec::new() };
    response.status = response.up_to("\r\n\r\n").await?.split(' ').nth(1)?.parse().ok()?;
    Some(response)
}

impl Response {
    /// The text before the next `end`, or `None` if the connection ends first.
    pub async fn up_to(&mut self, end: &str) -> Option<String> {
        loop {
            if let Some(length) = memchr::memmem::find(&self.unread, end.as_bytes()) {
                let text = self.unread.drain(..length + end.len()).take(length);
                return String::from_utf8(text.collect()).ok();
            }
            self.read_more().await?;
        }
    }

    /// `None` if the body was cut short.
    pub async fn json(mut self) -> Option<serde_json::Value> {
        while self.read_more().await.is_some() {}
        serde_json::from_slice(&self.unread).ok()
    }

    async fn read_more(&mut self) -> Option<()> {
        self.socket.ready(EPOLLIN).await;
        let bytes = self.socket.receive(usize::MAX).ok().filter(|bytes| !bytes.is_empty())?;
        self.unread.extend(bytes);
        Some(())
    }
}
