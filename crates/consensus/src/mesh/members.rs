//! Who may be in the mesh, and keeping connections to them.

use std::{
    collections::{BTreeMap, HashSet},
    convert::Infallible,
    net::{Ipv4Addr, SocketAddr},
    sync::Arc,
    time::{Duration, Instant},
};

use commonware_cryptography::ed25519::PublicKey;
use commonware_p2p::{
    Address, AddressableManager, AddressableTrackedPeers, CheckedSender, Ingress, LimitedSender,
    PeerSetSubscription, PeerSetUpdate, Provider, Recipients, TrackedPeers,
    authenticated::lookup::Oracle,
};
use commonware_utils::{
    Hostname,
    ordered::{Map, Set},
};
use kestrel_ledger::{Digest, Endpoint, Genesis, Tip, ValidatorSet};
use parking_lot::Mutex;
use tokio::{
    sync::{mpsc, watch},
    time::sleep,
};

use super::{Outlet, dialing::Dialing};
use crate::Error;

const TICK: Duration = Duration::from_millis(50);

/// The peers that are connected now, in order.
pub(crate) type Connected = watch::Receiver<Arc<[PublicKey]>>;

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
    /// Without those about to become one.
    validators: Set<PublicKey>,
    connected: HashSet<PublicKey>,
    subscribers: Vec<mpsc::UnboundedSender<PeerSetUpdate<PublicKey>>>,
}

impl State {
    fn update(&self) -> PeerSetUpdate<PublicKey> {
        // Blocks are fetched from the latest. Asking an absent validator would cost a timeout.
        let present = self.validators.iter().filter(|peer| self.connected.contains(peer));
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
        if std::mem::replace(&mut self.0.lock().basis, basis) == basis {
            return;
        }
        let upcoming = &current.apply(changes, 0).unwrap_or_else(|_| current.clone());
        // An address that is about to change counts from the next epoch.
        let mut addresses: BTreeMap<_, _> = addresses(upcoming).chain(addresses(current)).collect();
        let mut validators = keys(current);
        if addresses.remove(me).is_none() {
            (addresses, validators) = Default::default();
        }
        let mut state = self.0.lock();
        (state.addresses, state.validators) = (Arc::new(addresses), validators);
        state.publish();
    }

    /// Tells the transport whom to accept and whom to dial, and publishes who is connected.
    pub(super) async fn keep_connected(
        self,
        me: PublicKey,
        mut oracle: Oracle<PublicKey>,
        mut any_channel: Outlet,
        connected: watch::Sender<Arc<[PublicKey]>>,
    ) -> Result<Infallible, Error> {
        let mut dialing = Dialing::new(me);
        let (mut tracked, mut updates) = (None, 0);
        loop {
            // The transport tells who is connected only by listing a broadcast's recipients.
            if let Ok(broadcast) = any_channel.check(Recipients::All) {
                let mut peers = broadcast.recipients();
                peers.sort_unstable();
                if **connected.borrow() != *peers {
                    let mut state = self.0.lock();
                    state.connected = peers.iter().cloned().collect();
                    state.publish();
                    connected.send_replace(peers.into());
                }
            }
            let (version, addresses, absent) = {
                let state = self.0.lock();
                let absent = state.addresses.keys().filter(|peer| !state.connected.contains(peer));
                (state.version, state.addresses.clone(), absent.cloned().collect::<Vec<_>>())
            };
            let wanted = Some((version, dialing.poll(absent, Instant::now(), &mut rand::rng())));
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
            sleep(TICK).await;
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
