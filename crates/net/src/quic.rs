//! QUIC connections, each made for one TCP connection between validators.
//!
//! The end that accepted the TCP connection [offers](Quic::offer) a *ticket* on it: a connection id that
//! lets one handshake in, from the same address, and the certificate to expect. The other end
//! [redeems](Quic::redeem) it at the UDP port of the same number. So nothing is sent to an address that
//! TCP has not proven, and no socket is opened until a ticket needs it.

mod delivery;
mod mending;
pub(crate) mod parity;
pub(crate) mod room;
mod secret;
pub(crate) mod senders;
mod silence;
mod window;

use std::{
    collections::{HashMap, hash_map::Entry},
    fmt, io,
    net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr},
    sync::{Arc, LazyLock, OnceLock},
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use quinn::{
    ClientConfig, Connection, ConnectionId, Endpoint, EndpointConfig, Incoming, Runtime as _,
    ServerConfig, TokioRuntime, TransportConfig,
    rustls::{
        RootCertStore,
        pki_types::{CertificateDer, PrivateKeyDer},
    },
};
use socket2::{Domain, Socket, Type};
use tokio::{
    runtime::{Builder, Runtime},
    sync::oneshot,
    task::JoinSet,
};

use self::{
    delivery::Delivery,
    mending::{Mending, Paths},
    room::Room,
    secret::Secret,
    senders::Ration,
    silence::Silence,
    window::{Window, Windows},
};
use crate::params::RECEIVE_BUFFER;

const TICKET_ID_LEN: usize = 16;
const NAME: &str = "kestrel";
/// An untuned host's buffer lasts 3 ms of a gigabit link, so connections are spread over so many sockets.
const SOCKETS: usize = 8;

pub(crate) type Error = Box<dyn std::error::Error + Send + Sync>;
/// Each unused ticket, with the address that it was given to.
type Tickets = Arc<Mutex<HashMap<ConnectionId, (IpAddr, oneshot::Sender<Incoming>)>>>;

/// A thread that does nothing else, since a socket's buffer is so soon full.
static THREAD: LazyLock<io::Result<Runtime>> = LazyLock::new(|| {
    let mut builder = Builder::new_multi_thread();
    builder.worker_threads(1).thread_name("quic").enable_all();
    // Off the caller's runtime, where a build that fails would panic.
    std::thread::Builder::new().spawn(move || builder.build())?.join().expect("it has no runtime")
});

/// A node's UDP sockets, which close with it.
pub(crate) struct Quic {
    pub delivery: Delivery,
    pub silence: Silence,
    secret: Secret,
    tickets: Tickets,
    paths: Arc<Paths>,
    identity: OnceLock<(CertificateDer<'static>, ServerConfig)>,
    listening: Mutex<HashMap<SocketAddr, JoinSet<()>>>,
    /// For each family, in the order in which they are to be used.
    dialling: Mutex<HashMap<IpAddr, Vec<Endpoint>>>,
}

impl Default for Quic {
    fn default() -> Self {
        let (delivery, tickets, paths, identity, listening, dialling) = Default::default();
        Self {
            delivery,
            silence: Silence::default(),
            secret: Secret(rand::random()),
            tickets,
            paths,
            identity,
            listening,
            dialling,
        }
    }
}

impl fmt::Debug for Quic {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Quic").finish_non_exhaustive()
    }
}

pub(crate) fn thread() -> Result<&'static Runtime, Error> {
    Ok(THREAD.as_ref()?)
}

impl Quic {
    /// A ticket for `remote`, and the connection that it will make. Dropping that voids the ticket.
    pub fn offer(
        &self,
        local: SocketAddr,
        remote: IpAddr,
        room: Room,
    ) -> Result<(Vec<u8>, impl Future<Output = Result<Connection, Error>> + use<>), Error> {
        let identity = || self.identity.get_or_init(identity);
        if let Entry::Vacant(entry) = self.listening.lock().entry(local) {
            let mut tasks = JoinSet::new();
            for _ in 0..SOCKETS {
                let endpoint = self.endpoint(self.bind(local)?, Some(identity().1.clone()))?;
                tasks.spawn_on(admit(endpoint, self.tickets.clone()), thread()?.handle());
            }
            entry.insert(tasks);
        }
        let (id, (sender, incoming)) = (self.secret.id(TICKET_ID_LEN), oneshot::channel());
        let mut tickets = self.tickets.lock();
        tickets.retain(|_, (_, sender)| !sender.is_closed());
        tickets.insert(id, (remote, sender));
        let mut config = identity().1.clone();
        config.transport_config(transport(room));
        let connection = async { Ok(incoming.await?.accept_with(config.into())?.await?) };
        Ok(([&id[..], &identity().0].concat(), connection))
    }

    /// Goes on trying for as long as it is polled, ever more seldom.
    pub async fn redeem(
        &self,
        remote: SocketAddr,
        ticket: &[u8],
        room: Room,
    ) -> Result<Connection, Error> {
        let mut config = read_ticket(ticket)?;
        config.transport_config(transport(room));
        let handshake = self.next_dialler(remote)?.connect_with(config, remote, NAME)?;
        Ok(self.silence.watch(remote, handshake).await?)
    }

    /// For as long as this is held, datagrams from `ip` count apart from those of others.
    pub fn ration(&self, ip: IpAddr) -> Ration {
        self.paths.senders.ration(ip, Instant::now())
    }

    /// Has parity sent with what is written to `connection` now, if its path loses packets.
    pub fn protect(&self, connection: &Connection) {
        if let Ok(window) = connection.congestion_state().into_any().downcast::<Window>() {
            self.paths.note(connection.remote_address(), window.own_loss());
        }
    }

    fn next_dialler(&self, remote: SocketAddr) -> Result<Endpoint, Error> {
        let any: IpAddr = if remote.is_ipv4() {
            Ipv4Addr::UNSPECIFIED.into()
        } else {
            Ipv6Addr::UNSPECIFIED.into()
        };
        let mut dialling = self.dialling.lock();
        let pool = dialling.entry(any).or_default();
        let endpoint = if pool.len() < SOCKETS {
            self.endpoint(self.bind((any, 0).into())?, None)?
        } else {
            pool.remove(0)
        };
        pool.push(endpoint.clone());
        Ok(endpoint)
    }

    fn bind(&self, address: SocketAddr) -> io::Result<Socket> {
        let socket = Socket::new(Domain::for_address(address), Type::DGRAM, None)?;
        self.secret.guard(&socket)?;
        socket.set_reuse_port(address.port() != 0)?;
        // The kernel grants what it may.
        socket.set_recv_buffer_size(RECEIVE_BUFFER as usize)?;
        socket.bind(&address.into())?;
        Ok(socket)
    }

    fn endpoint(&self, socket: Socket, server: Option<ServerConfig>) -> Result<Endpoint, Error> {
        let (mut config, secret) = (EndpointConfig::default(), self.secret);
        // Without that bit set, QUIC drops parity unread.
        config.cid_generator(move || Box::new(secret)).grease_quic_bit(false);
        let _on_thread = thread()?.enter();
        let socket = Mending::new(TokioRuntime.wrap_udp_socket(socket.into())?, self.paths.clone());
        Ok(Endpoint::new_with_abstract_socket(config, server, socket, Arc::new(TokioRuntime))?)
    }
}

pub(crate) fn read_ticket(ticket: &[u8]) -> Result<ClientConfig, Error> {
    let (id, certificate) = ticket.split_at_checked(TICKET_ID_LEN).ok_or("a short ticket")?;
    let (id, mut roots) = (ConnectionId::new(id), RootCertStore::empty());
    roots.add(certificate.into())?;
    let mut config = ClientConfig::with_root_certificates(roots.into())?;
    config.initial_dst_cid_provider(Arc::new(move || id));
    Ok(config)
}

/// Hands each handshake to the holder of its ticket, and leaves any other unanswered.
async fn admit(endpoint: Endpoint, tickets: Tickets) {
    while let Some(incoming) = endpoint.accept().await {
        let ticket = tickets.lock().remove(&incoming.orig_dst_cid());
        match ticket.filter(|(ip, _)| *ip == incoming.remote_address().ip()) {
            Some((_, holder)) => holder.send(incoming).unwrap_or_else(Incoming::ignore),
            None => incoming.ignore(),
        }
    }
}

/// It proves only that a handshake is with whoever gave the ticket. The mesh has its own inside.
fn identity() -> (CertificateDer<'static>, ServerConfig) {
    let made = rcgen::generate_simple_self_signed([NAME.into()]).expect("the name is valid");
    let key = PrivateKeyDer::Pkcs8(made.signing_key.serialize_der().into());
    let certificate = made.cert.der().clone();
    let mut config = ServerConfig::with_single_cert(vec![certificate.clone()], key)
        .expect("the key is the certificate's");
    config.migration(false).max_incoming(1024);
    (certificate, config)
}

/// One stream each way, which lasts as long as the TCP connection.
fn transport(room: Room) -> Arc<TransportConfig> {
    let mut config = TransportConfig::default();
    config
        .congestion_controller_factory(Arc::new(Windows))
        .initial_rtt(Duration::from_millis(100))
        .max_idle_timeout(None)
        // For a connection that is held ready behind NAT.
        .keep_alive_interval(Some(Duration::from_secs(15)))
        .max_concurrent_uni_streams(1_u32.into())
        .max_concurrent_bidi_streams(0_u32.into())
        .datagram_receive_buffer_size(None)
        .stream_receive_window(room.unread.into());
    config.into()
}
