//! TCP as a program sees it: ordered bytes, bounded buffers, ends and resets. No call blocks.

use std::{
    cell::{Cell, RefCell},
    collections::VecDeque,
    io::Read,
    net::SocketAddrV4,
    rc::{Rc, Weak},
    time::Duration,
};

use futures::{StreamExt, channel::mpsc, future::pending};
use libc::{EPOLLERR, EPOLLHUP, EPOLLIN, EPOLLOUT, EPOLLRDHUP};
use rustix::io::{Errno, Result};

use super::{Host, Route};
use crate::{
    epoll::Watchers,
    scheduler::{Changes, now, sleep, sleep_until, spawn, unless},
};

const SEND_BUFFER: usize = 64 << 10;
const RECEIVE_BUFFER: usize = 1 << 20;
/// Connections that share a link take turns of so many bytes.
const TURN_BYTES: usize = 8 << 10;
/// Linux's first timeouts for an opening segment, and for any other.
const CONNECT_BACKOFF: Duration = Duration::from_secs(1);
const DATA_BACKOFF: Duration = Duration::from_millis(200);
const FIRST_FREE_PORT: u16 = 1 << 15;

/// Dropping it closes it.
pub struct Socket(Rc<End>);

/// What is left of a socket while its last bytes are on their way.
pub(super) struct End {
    host: Rc<Host>,
    port: Cell<u16>,
    state: RefCell<State>,
    watchers: Watchers,
    changes: Changes,
}

#[derive(Default)]
struct State {
    peer: Option<SocketAddrV4>,
    error: Option<Errno>,
    unaccepted: VecDeque<Socket>,
    unsent: VecDeque<u8>,
    unread: VecDeque<u8>,
    is_done_sending: bool,
    is_peer_done: bool,
    is_closed: bool,
}

impl Socket {
    pub fn new(host: &Rc<Host>) -> Self {
        host.ports_used.update(|used| (used + 1) % FIRST_FREE_PORT);
        let port = Cell::new(FIRST_FREE_PORT + host.ports_used.get());
        let (state, watchers, changes) = Default::default();
        Self(Rc::new(End { host: host.clone(), port, state, watchers, changes }))
    }

    pub fn pair(host: &Rc<Host>) -> [Self; 2] {
        let pair = [Self::new(host), Self::new(host)];
        join(&pair[0].0, &pair[1].0);
        pair
    }

    pub fn bind(&self, port: u16) -> Result<()> {
        if listener(&self.0.host, port).is_some() {
            return Err(Errno::ADDRINUSE);
        }
        if port != 0 {
            self.0.port.set(port);
        }
        Ok(())
    }

    pub fn listen(&self) {
        self.0.host.listeners.borrow_mut().insert(self.0.port.get(), Rc::downgrade(&self.0));
    }

    pub fn accept(&self) -> Result<Self> {
        self.0.state.borrow_mut().unaccepted.pop_front().ok_or(Errno::AGAIN)
    }

    /// Begins to connect.
    pub fn connect(&self, to: SocketAddrV4) -> Result<()> {
        let host = self.0.host.network.hosts.borrow().get(to.ip()).and_then(Weak::upgrade);
        spawn(shake_hands(self.0.clone(), host.ok_or(Errno::NETUNREACH)?, to.port()));
        Ok(())
    }

    pub fn address(&self) -> SocketAddrV4 {
        self.0.address()
    }

    pub fn peer(&self) -> Result<SocketAddrV4> {
        self.0.state.borrow().peer.ok_or(Errno::NOTCONN)
    }

    pub fn error(&self) -> Option<Errno> {
        self.0.state.borrow().error
    }

    pub fn send(&self, bytes: &[u8]) -> Result<usize> {
        let mut state = self.0.state.borrow_mut();
        if state.error.is_some() || state.is_done_sending {
            return Err(Errno::PIPE);
        }
        let room = SEND_BUFFER - state.unsent.len();
        if room == 0 || state.peer.is_none() {
            return Err(Errno::AGAIN);
        }
        let taken = &bytes[..bytes.len().min(room)];
        self.0.host.network.note_traffic((self.address(), state.peer, taken));
        state.unsent.extend(taken);
        self.0.changes.announce();
        Ok(taken.len())
    }

    /// Gives no bytes at the end of the stream.
    pub fn peek(&self, most: usize) -> Result<Vec<u8>> {
        let mut state = self.0.state.borrow_mut();
        if state.unread.is_empty() && !state.is_peer_done {
            return Err(state.error.unwrap_or(Errno::AGAIN));
        }
        let unread = state.unread.make_contiguous();
        Ok(unread[..most.min(unread.len())].to_vec())
    }

    pub fn receive(&self, most: usize) -> Result<Vec<u8>> {
        let bytes = self.peek(most)?;
        self.0.state.borrow_mut().unread.drain(..bytes.len());
        self.0.changes.announce();
        Ok(bytes)
    }

    pub fn finish_sending(&self) {
        self.0.state.borrow_mut().is_done_sending = true;
        self.0.changes.announce();
    }

    pub fn watchers(&self) -> &Watchers {
        &self.0.watchers
    }

    /// As epoll's events.
    pub fn readiness(&self) -> i32 {
        self.0.readiness()
    }

    /// Waits for one of epoll's `events`.
    pub async fn ready(&self, events: i32) {
        self.0.changes.until(|| self.readiness() & events != 0).await;
    }
}

impl Drop for Socket {
    fn drop(&mut self) {
        self.finish_sending();
        let mut state = self.0.state.borrow_mut();
        state.is_closed = true;
        state.unread.clear();
        state.unaccepted.clear();
    }
}

impl End {
    fn address(&self) -> SocketAddrV4 {
        SocketAddrV4::new(self.host.address, self.port.get())
    }

    fn is_closed(&self) -> bool {
        self.state.borrow().is_closed
    }

    fn readiness(&self) -> i32 {
        let state = self.state.borrow();
        let events = [
            (!state.unread.is_empty() || !state.unaccepted.is_empty(), EPOLLIN),
            (state.peer.is_some() && state.unsent.len() < SEND_BUFFER, EPOLLOUT),
            (state.is_peer_done, EPOLLIN | EPOLLRDHUP),
            (state.error.is_some(), EPOLLIN | EPOLLOUT | EPOLLERR | EPOLLHUP),
        ];
        events.iter().filter(|(holds, _)| *holds).fold(0, |all, (_, events)| all | events)
    }

    /// Makes a change that comes from the network, and tells the program.
    fn change(&self, change: impl FnOnce(&mut State)) {
        change(&mut self.state.borrow_mut());
        self.changes.announce();
        if !self.is_closed() {
            self.watchers.raise(self.readiness());
        }
    }

    /// The next bytes to send, or none at the end of the stream.
    async fn next_turn(&self) -> Vec<u8> {
        let has_news = |state: &State| state.is_done_sending || !state.unsent.is_empty();
        self.changes.until(|| has_news(&self.state.borrow())).await;
        let unsent = self.state.borrow().unsent.len();
        let mut bytes = vec![0; unsent.min(TURN_BYTES)];
        self.state.borrow_mut().unsent.read_exact(&mut bytes).expect("it holds that many");
        if unsent == SEND_BUFFER {
            self.change(|_| ());
        }
        bytes
    }
}

fn listener(host: &Host, port: u16) -> Option<Rc<End>> {
    host.listeners.borrow().get(&port)?.upgrade().filter(|it| !it.is_closed())
}

async fn shake_hands(client: Rc<End>, host: Rc<Host>, port: u16) {
    let route = Route::new(&client.host, &host);
    sleep(2 * route.latency()).await;
    route.retransmit(0, CONNECT_BACKOFF).await;
    let Some(listener) = listener(&host, port).filter(|_| !client.is_closed()) else {
        return client.change(|state| state.error = Some(Errno::CONNREFUSED));
    };
    let server = Socket::new(&host);
    server.0.port.set(port);
    join(&client, &server.0);
    sleep(route.latency()).await;
    if !listener.is_closed() {
        listener.change(|state| state.unaccepted.push_back(server));
    }
}

fn join(a: &Rc<End>, b: &Rc<End>) {
    for (from, to) in [(a, b), (b, a)] {
        from.change(|state| state.peer = Some(to.address()));
        spawn(carry(Route::new(&from.host, &to.host), from.clone(), to.clone()));
    }
}

/// Moves the bytes of one direction, up to the end of the stream or a reset.
async fn carry(route: Route, from: Rc<End>, to: Rc<End>) {
    let (wire, mut arrivals) = mpsc::unbounded();
    let send = async {
        loop {
            to.changes.until(|| to.state.borrow().unread.len() < RECEIVE_BUFFER).await;
            let bytes = from.next_turn().await;
            let is_last = bytes.is_empty();
            route.transmit(bytes.len()).await;
            if !route.sender_lost_power() {
                let _ = wire.unbounded_send((now() + route.latency(), bytes));
            }
            if is_last {
                return pending::<()>().await;
            }
        }
    };
    let deliver = async {
        while let Some((due, bytes)) = arrivals.next().await {
            sleep_until(due).await;
            route.retransmit(bytes.len(), DATA_BACKOFF).await;
            if route.sender_lost_power() && now() > due {
                return;
            } else if to.is_closed() {
                sleep(route.latency()).await;
                return from.change(|state| state.error = Some(Errno::CONNRESET));
            } else if bytes.is_empty() {
                return to.change(|state| state.is_peer_done = true);
            }
            to.change(|state| state.unread.extend(bytes));
        }
    };
    unless(send, deliver).await;
}
