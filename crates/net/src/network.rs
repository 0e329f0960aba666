//! The handle that the rest of a node holds.

use std::{
    collections::HashSet,
    io,
    net::{IpAddr, SocketAddr},
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use bytes::Bytes;
use commonware_cryptography::ed25519::PrivateKey;
use kestrel_limit::Flow;
use tokio::{net::TcpListener, sync::watch, time::Instant};
use tokio_util::sync::CancellationToken;

use crate::{
    CallError, Caller, Lane, Peer, PeerInfo, Service, ServiceId, Traffic,
    book::Source,
    client::Client,
    directory::Directory,
    discovery::{Discovery, GREETING, answer_greeting},
    privacy::Privacy,
    server::{IsOpen, Server},
    socket::{self, Counters, ReceiveBuffer, Sockets},
    wire::Identity,
};

/// How a node joins the network.
#[derive(Clone, Debug)]
pub struct Config {
    /// Peers with another id are refused. A chain uses its chain id.
    pub network_id: [u8; 32],
    /// Where to listen. Port 0 picks a free one.
    pub listen: SocketAddr,
    /// Where others can reach this node. By default that is where it listens, and if that is all
    /// interfaces, the address that its connections come from.
    pub advertise: Option<Peer>,
    /// The first peers to try. They are never forgotten.
    pub seeds: Vec<Peer>,
}

/// A node's end of the network. Clones share it, and it runs until [`Network::close`].
#[derive(Clone)]
pub struct Network {
    address: Peer,
    identity: Arc<Identity>,
    discovery: Discovery,
    server: Arc<Server>,
    counters: Arc<Counters>,
    closed: CancellationToken,
}

impl Network {
    /// Starts listening and dials the seeds. Must be called inside a tokio runtime.
    pub fn bind(config: Config) -> io::Result<Self> {
        Self::bind_with(config, Privacy::default())
    }

    /// The same for a node, which can prove its key to a peer that asks for TLS. If any list is `admitted`,
    /// even an empty one, the node is *private*: it encrypts all its calls, and deals only with the holders of
    /// those keys, of its own and of [the validators'](Self::set_keys).
    pub fn bind_as(
        config: Config,
        own: &PrivateKey,
        admitted: Option<HashSet<[u8; 32]>>,
    ) -> io::Result<Self> {
        Self::bind_with(config, Privacy::new(own, admitted))
    }

    fn bind_with(config: Config, privacy: Privacy) -> io::Result<Self> {
        let listener = TcpListener::from_std(socket::listen(config.listen)?)?;
        socket::set_receive_buffer(&listener, ReceiveBuffer::Full);
        let listening = Peer::from(listener.local_addr()?);
        let address = config.advertise.unwrap_or(listening.clone());
        let identity =
            Arc::new(Identity::new(config.network_id, rand::random(), address.clone(), privacy));
        let counters = Arc::new(Counters::default());
        let closed = CancellationToken::new();

        let directory = Arc::new(Directory::new());
        directory.note(|book| book.set_myself(address.clone(), Instant::now()));
        let client =
            Client::new(identity.clone(), counters.clone(), directory.clone(), closed.clone());
        let discovery = Discovery {
            directory: directory.clone(),
            client: Arc::new(client),
            advertised: address.clone(),
            listening,
            is_standby: Arc::default(),
        };
        let server = Arc::new(Server::new(identity.clone(), counters.clone(), discovery.clone()));
        let network =
            Self { address, identity, discovery, server, counters, closed: closed.clone() };

        network.register(GREETING, move |caller, _, request: Bytes| {
            std::future::ready(answer_greeting(&directory, caller, &request))
        });
        network.add_peers(config.seeds);
        tokio::spawn(network.server.clone().run(listener, closed.clone()));
        let follow = network.discovery.client.clone().follow_proxies();
        tokio::spawn(closed.clone().run_until_cancelled_owned(follow));
        tokio::spawn(closed.run_until_cancelled_owned(network.discovery.clone().run()));
        Ok(network)
    }

    /// The address that this node advertises.
    pub fn address(&self) -> &Peer {
        &self.address
    }

    /// Says that this node is a standby. If it advertises a validator's address, it tells its peers
    /// where it listens, so that they can fetch from it.
    pub fn stand_by(&self) {
        self.discovery.is_standby.store(true, Relaxed);
    }

    /// Offers a service. Until then its callers get [`CallError::NoService`].
    pub fn register(&self, id: ServiceId, service: impl Service) {
        self.server.register(id, Arc::new(service));
    }

    /// Has a private node answer anybody whose request to this service `is_open`.
    pub fn open_to_all(&self, id: ServiceId, is_open: IsOpen) {
        self.server.open_to_all.write().insert(id.name, is_open);
    }

    /// Whether it was [bound](Self::bind_as) so, or has become so since: by [`Self::make_private`], or by itself
    /// once over a third of the validators have said that they are.
    pub fn is_private(&self) -> bool {
        self.identity.privacy.is_private()
    }

    /// Closes a node that was not bound as a private one. Its list begins empty.
    pub fn make_private(&self) {
        self.identity.privacy.close();
    }

    /// Replaces a [private](Self::bind_as) node's list, also for the connections that are open.
    pub fn admit(&self, keys: HashSet<[u8; 32]>) {
        self.identity.privacy.list(keys);
    }

    /// Names recent validators, which a private node deals with as if they were on its list.
    pub fn admit_recent(&self, keys: impl Iterator<Item = [u8; 32]>) {
        self.identity.privacy.set_recent(keys);
    }

    /// Sends a request to any peer, in the working set or not, and waits for the reply without a
    /// deadline. Dropping the future cancels the call.
    pub async fn call(
        &self,
        peer: &Peer,
        service: ServiceId,
        lane: Lane,
        request: Bytes,
    ) -> Result<Bytes, CallError> {
        if *peer == self.address && self.discovery.directory.note(|book| book.is_myself(peer)) {
            return Err(CallError::Myself);
        }
        self.discovery.client.call(peer, service, lane, request).await
    }

    /// [`Self::call`] with a [timeout](Flow::timeout) that a thin link stretches, and a slow peer does not.
    pub async fn call_within(
        &self,
        peer: &Peer,
        service: ServiceId,
        lane: Lane,
        request: Bytes,
        patience: Duration,
    ) -> Result<Bytes, CallError> {
        let call = self.call(peer, service, lane, request);
        self.flow(peer, lane).timeout(patience, call).await.ok_or(CallError::TimedOut)?
    }

    /// Returns when a call that is made now is [late](Flow::late), so that another peer should be asked too.
    pub async fn late(&self, peer: &Peer, lane: Lane, patience: Duration) {
        self.flow(peer, lane).late(patience).await;
    }

    /// Whether an overdue reply from this peer [is coming as fast as the link allows](Flow::keeps_pace).
    pub fn keeps_pace(&self, peer: &Peer, lane: Lane) -> bool {
        self.flow(peer, lane).keeps_pace(Instant::now().into_std())
    }

    /// What arrives on the connection for this peer and lane, which is dialled if need be.
    pub fn flow(&self, peer: &Peer, lane: Lane) -> Flow {
        self.discovery.client.flow(peer, lane)
    }

    /// For the node's other connections.
    pub fn sockets(&self) -> Sockets {
        self.discovery.client.sockets.clone()
    }

    /// The working set: connected peers, nearest first, and then those still being dialled.
    pub fn peers(&self) -> Vec<PeerInfo> {
        self.discovery.directory.note(|book| book.working_set())
    }

    /// Every address that is known, in the working set or not, in an order in which to try them.
    pub fn addresses(&self) -> Vec<Peer> {
        self.discovery.directory.note(|book| book.addresses(Instant::now()))
    }

    /// Asks a peer for more [addresses](Self::addresses).
    pub async fn learn_from(&self, peer: &Peer) {
        let _ = self.discovery.exchange(peer).await;
    }

    /// Signals whenever [`Self::peers`] may have changed.
    pub fn peer_changes(&self) -> watch::Receiver<()> {
        self.discovery.directory.changes.subscribe()
    }

    /// Adds seeds, and dials a few of them at once.
    pub fn add_peers(&self, peers: impl IntoIterator<Item = Peer>) {
        let peers = peers.into_iter().collect();
        self.discovery
            .greet(self.discovery.directory.change(|book, now| book.add_seeds(peers, now)));
    }

    /// The connected peers, each with the address at which it has answered.
    pub fn met(&self) -> Vec<(Peer, IpAddr)> {
        self.discovery.directory.note(|book| book.met())
    }

    /// Takes in peers that were [met](Self::met) earlier. A name may lead no further inside than it did then.
    pub fn recall(&self, met: &[(Peer, IpAddr)]) {
        self.discovery.directory.change(|book, now| {
            for (peer, ip) in met {
                book.learn(vec![peer.clone()], &Source::Itself(*ip), now);
            }
        });
    }

    /// Replaces the list of validators' addresses, from which most of the working set is drawn.
    pub fn set_validators(&self, validators: impl IntoIterator<Item = Peer>) {
        let validators = validators.into_iter().collect();
        self.discovery.greet(self.discovery.directory.change(|book, now| {
            book.set_validators(validators, now);
            book.plan(now)
        }));
    }

    /// Replaces the list of validators' keys, each with its address. They are told from strangers
    /// when they call, and if `own` is among them, so is this node when it calls others.
    pub fn set_keys(&self, own: &PrivateKey, validators: Vec<([u8; 32], Peer)>) {
        let count = validators.len();
        self.identity.passes.write().set_keys(own, validators);
        self.server.followers.lock().share_with(self.is_validator().then_some(count));
    }

    /// Says which protocol is known to be in force. Peers that do not speak it are refused from now on.
    pub fn set_protocol(&self, protocol: u32) {
        self.identity.set_protocol(protocol);
    }

    /// Says how large the newest block is. What a validator gives a crowd grows with that.
    pub fn on_block(&self, bytes: usize) {
        self.server.followers.lock().on_block(bytes);
    }

    /// Whether this node's own key is among those of [`Self::set_keys`].
    pub fn is_validator(&self) -> bool {
        self.identity.passes.read().has_own()
    }

    /// Whether this is the address of a validator.
    pub fn is_validator_address(&self, peer: &Peer) -> bool {
        self.discovery.directory.note(|book| book.is_validator(peer))
    }

    /// Whether over two thirds of the validators that this node has tried are out of its reach.
    pub fn reaches_few_validators(&self) -> bool {
        self.discovery.directory.note(|book| book.reaches_few_validators())
    }

    /// Whether this address is from the config.
    pub fn is_seed(&self, peer: &Peer) -> bool {
        self.discovery.directory.note(|book| book.is_seed(peer))
    }

    /// Whether many followers are calling this node.
    pub fn is_crowded(&self) -> bool {
        self.server.followers.lock().is_crowded(Instant::now())
    }

    /// For how long a service should turn down this caller's bulk requests, because a crowd of
    /// followers has had all that this node gives.
    pub fn bulk_wait(&self, caller: Caller) -> Option<Duration> {
        self.server.followers.lock().wait(caller, Instant::now())
    }

    /// Asks for a peer that lied, stalled or is of no use to be replaced in the working set. It
    /// stays while there is nobody to take its place, and can still be called.
    pub fn shun(&self, peer: &Peer) {
        self.discovery.directory.change(|book, now| book.shun(peer, now));
    }

    /// Bytes received and sent since the start.
    pub fn traffic(&self) -> Traffic {
        self.counters.read()
    }

    /// Stops listening and drops every connection.
    pub fn close(&self) {
        self.closed.cancel();
    }
}
