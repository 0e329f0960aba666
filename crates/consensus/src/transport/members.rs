//! Who may be in the mesh, and keeping connections to them.

use std::{
    collections::{BTreeMap, BTreeSet},
    convert::Infallible,
    net::{Ipv4Addr, SocketAddr},
    sync::Arc,
    time::Instant,
};

use commonware_cryptography::ed25519::PublicKey;
use commonware_p2p::{
    Address, AddressableManager, AddressableTrackedPeers, Ingress, PeerSetSubscription,
    PeerSetUpdate, Provider, TrackedPeers, authenticated::lookup::Oracle,
};
use commonware_utils::{
    Hostname,
    ordered::{Map, Set},
};
use kestrel_ledger::{Digest, Endpoint, Genesis, MeshKey, Tip, ValidatorSet};
use parking_lot::Mutex;
use tokio::{
    sync::{Notify, mpsc, watch},
    time::sleep,
};

use super::{dialing::Dialing, links::Links};
use crate::params::{SLOW_TICK, TICK};

/// The current validators and those about to become one. Empty unless this node is among them.
///
/// The engine's helpers learn the members from here and not from the transport, whose own lists
/// change all the time because they say whom to dial.
#[derive(Clone, Debug, Default)]
pub(crate) struct Members(Arc<Mutex<State>>);

#[derive(Debug, Default)]
struct State {
    version: u64,
    /// The current set, and how many changes to it have been accepted.
    basis: Option<(Digest, usize)>,
    addresses: Arc<BTreeMap<PublicKey, Address>>,
    /// The keys of `addresses`.
    keys: Arc<BTreeSet<MeshKey>>,
    /// Without those about to become one.
    validators: Set<PublicKey>,
    connected: Arc<[PublicKey]>,
    changed: Arc<Notify>,
    subscribers: Vec<mpsc::UnboundedSender<PeerSetUpdate<PublicKey>>>,
}

impl State {
    fn is_connected(&self, peer: &PublicKey) -> bool {
        self.connected.binary_search(peer).is_ok()
    }

    fn update(&self) -> PeerSetUpdate<PublicKey> {
        // Blocks are fetched from the latest. Asking an absent validator would cost a timeout.
        let present = self.validators.iter().filter(|peer| self.is_connected(peer));
        let latest = TrackedPeers::primary(Set::from_iter_dedup(present.cloned()));
        PeerSetUpdate { index: self.version, all: latest.clone(), latest }
    }

    fn publish(&mut self) {
        self.version += 1;
        for subscriber in &self.subscribers {
            let _ = subscriber.send(self.update());
        }
    }
}

impl Members {
    /// Takes the members from the node's tip.
    pub fn follow(&self, me: &PublicKey, genesis: &Genesis, tip: Option<&Tip>) {
        let current = tip.map_or(genesis.validators(), |tip| &tip.next_set);
        let changes =
            tip.map_or(&[][..], |tip| tip.block.header().carried_changes(genesis.epochs()));
        let basis = Some((current.digest(), changes.len()));
        if self.0.lock().basis == basis {
            return;
        }
        let upcoming =
            tip.and_then(|tip| current.upcoming(tip.block.header(), genesis.epochs()).ok());
        let upcoming = upcoming.as_ref().unwrap_or(current);
        // An address that is about to change counts from the next epoch.
        let mut addresses: BTreeMap<_, _> = addresses(upcoming).chain(addresses(current)).collect();
        let mut validators = keys(current);
        if addresses.remove(me).is_none() {
            (addresses, validators) = Default::default();
        }
        let mut state = self.0.lock();
        state.basis = basis;
        state.keys = Arc::new(addresses.keys().map(MeshKey::from).collect());
        (state.addresses, state.validators) = (Arc::new(addresses), validators);
        state.publish();
        state.changed.notify_one();
    }

    /// All but this node's.
    pub fn keys(&self) -> Arc<BTreeSet<MeshKey>> {
        self.0.lock().keys.clone()
    }

    pub(super) fn address_of(&self, peer: &PublicKey) -> Option<Ingress> {
        self.0.lock().addresses.get(peer).map(Address::ingress)
    }

    /// Tells the transport whom to accept and whom to dial, and publishes who is connected.
    pub(super) async fn keep_connected(
        self,
        me: PublicKey,
        mut oracle: Oracle<PublicKey>,
        links: Arc<Links>,
        connected: watch::Sender<Arc<[PublicKey]>>,
    ) -> Infallible {
        let (mut dialing, mut open) = (Dialing::new(me), links.watch());
        let changed = self.0.lock().changed.clone();
        let (mut tracked, mut updates) = (None, 0);
        loop {
            let peers = Some(open.borrow_and_update())
                .filter(|open| open.has_changed())
                .map(|open| open.keys().cloned().collect::<Arc<[_]>>());
            let now = Instant::now();
            let (basis, addresses, absent) = {
                let mut state = self.0.lock();
                if let Some(peers) = peers {
                    state.connected = peers.clone();
                    state.publish();
                    connected.send_replace(peers);
                }
                let absent = state
                    .addresses
                    .keys()
                    .filter(|peer| !state.is_connected(peer) && !links.is_connecting(peer, now));
                (state.basis, state.addresses.clone(), absent.cloned().collect())
            };
            let dial = dialing.poll(&absent, now, &mut rand::rng());
            let is_dialing = !dial.is_empty();
            let wanted = Some((basis, dial));
            if wanted != tracked {
                tracked = wanted;
                updates += 1;
                // The transport dials its primary peers, and only accepts the secondary ones.
                let entry = |peer: &PublicKey| (peer.clone(), addresses[peer].clone());
                let dial = tracked.iter().flat_map(|(_, dial)| dial).map(entry);
                let accept = Map::from_iter_dedup(addresses.keys().map(entry));
                oracle.track(
                    updates,
                    AddressableTrackedPeers::new(Map::from_iter_dedup(dial), accept),
                );
            }
            // Hundreds of connections open within a second, and each pass costs as much as all.
            sleep(TICK).await;
            if !is_dialing {
                let mut moved = open.clone();
                tokio::select! {
                    _ = moved.changed() => {}
                    () = changed.notified() => {}
                    () = sleep(SLOW_TICK) => {}
                }
            }
        }
    }
}

impl Provider for Members {
    type PublicKey = PublicKey;

    async fn peer_set(&mut self, version: u64) -> Option<TrackedPeers<PublicKey>> {
        let state = self.0.lock();
        (state.version == version).then(|| state.update().latest)
    }

    async fn subscribe(&mut self) -> PeerSetSubscription<PublicKey> {
        let (sender, receiver) = mpsc::unbounded_channel();
        let mut state = self.0.lock();
        let _ = sender.send(state.update());
        state.subscribers.push(sender);
        receiver
    }
}

fn keys(set: &ValidatorSet) -> Set<PublicKey> {
    set.participants().keys().clone()
}

fn addresses(set: &ValidatorSet) -> impl Iterator<Item = (PublicKey, Address)> {
    let endpoints = set.iter().map(|validator| &validator.mesh_address);
    keys(set).into_iter().zip(endpoints).map(|(key, endpoint)| (key, address(endpoint)))
}

/// Peers are known by their keys, so where their connections come from is not checked.
fn address(endpoint: &Endpoint) -> Address {
    let nowhere = SocketAddr::from((Ipv4Addr::UNSPECIFIED, 0));
    let port = endpoint.port();
    let ingress = match (endpoint.host().parse(), Hostname::new(endpoint.host())) {
        (Ok(ip), _) => Ingress::Socket(SocketAddr::new(ip, port)),
        (_, Ok(host)) => Ingress::Dns { host, port },
        // It cannot be dialed, but it can still dial us.
        _ => Ingress::Socket(nowhere),
    };
    Address::Asymmetric { ingress, egress: nowhere }
}
