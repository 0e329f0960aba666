//! Carries the state layer's requests over the node's network.

use bytes::Bytes;
use kestrel_net::{Caller, Network, Peer, PeerInfo, ServiceId, address_block};
use kestrel_sync::wire::{MAX_REPLY_BYTES, MAX_REQUEST_BYTES, Purpose};
use kestrel_sync::{Contact, Flow, Lane, Lender, Server, Syncer, Transport, Unreachable};
use kestrel_work::finished;
use tokio::runtime::Handle;

use crate::Options;
use crate::upstream::Upstream;

const STATE: ServiceId =
    ServiceId::new("state").max_request(MAX_REQUEST_BYTES).max_reply(MAX_REPLY_BYTES);
const PIECES: ServiceId = ServiceId::new("pieces")
    .max_request(kestrel_repair::MAX_REQUEST_BYTES)
    .max_reply(kestrel_repair::MAX_REPLY_BYTES);

const SHARE: ServiceId = ServiceId::new("share")
    .max_request(Lender::MAX_REQUEST_BYTES)
    .max_reply(Lender::MAX_REPLY_BYTES);

/// A caller can make up any number of instances, so one address gets at most so many fair shares.
const SHARES: u64 = 8;

/// Answers other nodes' requests for state from now on.
pub fn serve(network: &Network, server: Server) {
    let own_network = network.clone();
    network.register(STATE, move |caller: Caller, lane, request| {
        let wait = own_network.bulk_wait(caller).filter(|_| lane == Lane::Bulk);
        let (server, is_validator) = (server.clone(), own_network.is_validator());
        let stranger = (address_block(caller.ip), caller.instance % SHARES);
        async move {
            if let Some(wait) = wait {
                return server.busy(wait);
            }
            match caller.validator {
                Some(key) => server.handle(key, request).await,
                // What a validator keeps for witnesses is for those that a vote waits for.
                None => {
                    let at_most = if is_validator { Purpose::Query } else { Purpose::Witness };
                    server.handle_stranger(at_most, stranger, request).await
                }
            }
        }
    });
}

/// Divides the reading of blocks with near validators, while this node is one.
#[cfg_attr(not(feature = "adversary"), expect(unused_variables))]
pub fn share(network: &Network, upstream: Upstream, syncer: &Syncer, options: &Options) {
    let link = StateLink { service: SHARE, ..StateLink::new(network.clone(), upstream) };
    let lender = Lender::start(syncer, link);
    #[cfg(feature = "adversary")]
    let lender = lender.misbehaving(options.adversary.spoiled_replies());
    network.register(SHARE, move |caller: Caller, _, request| {
        let lender = lender.clone();
        async move {
            let Some(key) = caller.validator else { return Bytes::new() };
            lender.handle(key, request).await
        }
    });
}

/// Answers their requests for dated pieces, on the `background` runtime.
#[cfg_attr(not(feature = "adversary"), expect(unused_variables))]
pub fn serve_pieces(
    network: &Network,
    server: kestrel_repair::Server,
    options: &Options,
    background: Handle,
) {
    #[cfg(feature = "adversary")]
    let adversary = options.adversary.clone();
    let own_network = network.clone();
    network.register(PIECES, move |caller: Caller, _, request| {
        let is_busy = own_network.bulk_wait(caller).is_some();
        let (server, background) = (server.clone(), background.clone());
        let name = caller.validator.ok_or((address_block(caller.ip), caller.instance % SHARES));
        let reply = async move { server.handle(name, request).await };
        #[cfg(feature = "adversary")]
        let reply = adversary.spoil_pieces(reply);
        async move {
            if is_busy {
                return Bytes::new();
            }
            finished(background.spawn(reply)).await
        }
    });
}

/// The network, as a [`kestrel_sync::Syncer`] or a [`kestrel_repair::Repair`] needs it.
pub struct StateLink {
    network: Network,
    service: ServiceId,
    upstream: Upstream,
    is_far: bool,
    #[cfg(feature = "baselines")]
    first_few_only: bool,
}

impl StateLink {
    /// Asks the peers of this network's working set.
    pub fn new(network: Network, upstream: Upstream) -> Self {
        Self {
            network,
            service: STATE,
            upstream,
            is_far: false,
            #[cfg(feature = "baselines")]
            first_few_only: false,
        }
    }

    /// Asks the same peers for dated pieces.
    pub fn for_pieces(network: Network, upstream: Upstream) -> Self {
        Self { service: PIECES, ..Self::new(network, upstream) }
    }

    /// Asks all other known addresses for them.
    pub fn for_far_pieces(network: Network, upstream: Upstream) -> Self {
        Self { is_far: true, ..Self::for_pieces(network, upstream) }
    }

    /// Asks only the three peers with the lowest addresses, as if everybody kept the same seeds.
    #[cfg(feature = "baselines")]
    pub fn first_few_only(self) -> Self {
        Self { first_few_only: true, ..self }
    }
}

impl Transport for StateLink {
    type Peer = Peer;

    fn peers(&self) -> Vec<Contact<Peer>> {
        if self.is_far {
            let (near, all) = (self.network.peers(), self.network.addresses().into_iter());
            return all
                .filter(|peer| near.iter().all(|it| it.peer != *peer))
                .map(Contact::new)
                .collect();
        }
        let is_follower = !self.network.is_validator();
        let contact = |info: PeerInfo| Contact {
            peer: info.peer,
            round_trip: info.rtt,
            spared: is_follower && info.validator,
        };
        if self.service == SHARE {
            let is_partner = |info: &PeerInfo| !is_follower && info.validator;
            return self.network.peers().into_iter().filter(is_partner).map(contact).collect();
        }
        #[cfg(feature = "baselines")]
        if self.first_few_only {
            let mut peers = self.network.peers();
            peers.sort_by_key(|info| (info.peer.as_str().len(), info.peer.clone()));
            return peers.into_iter().take(3).map(contact).collect();
        }
        self.network.peers().into_iter().map(contact).collect()
    }

    fn upstream(&self) -> Option<Peer> {
        self.upstream.source()
    }

    fn flow(&self, peer: &Peer, lane: Lane) -> Flow {
        self.network.flow(peer, lane)
    }

    fn exchange(&self, peer: &Peer) {
        self.network.shun(peer);
    }

    async fn call(
        &self,
        peer: &Peer,
        lane: Lane,
        request: Bytes,
        max_reply: usize,
    ) -> Result<Bytes, Unreachable> {
        self.network
            .call(peer, self.service.max_reply(max_reply), lane, request)
            .await
            .map_err(|_| Unreachable)
    }
}
