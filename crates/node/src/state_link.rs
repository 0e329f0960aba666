//! Carries the state layer's requests over the node's network.

use bytes::Bytes;
use kestrel_net::{Caller, Network, Peer, PeerInfo, ServiceId, address_block};
use kestrel_sync::wire::{MAX_REPLY_BYTES, MAX_REQUEST_BYTES, Purpose};
use kestrel_sync::{Contact, Lane, Server, Transport, Unreachable};

const STATE: ServiceId =
    ServiceId::new("state").max_request(MAX_REQUEST_BYTES).max_reply(MAX_REPLY_BYTES);

/// A caller can make up any number of instances, so one address gets at most so many fair shares.
const SHARES: u64 = 8;

/// Answers other nodes' requests for state from now on.
pub fn serve(network: &Network, server: Server) {
    let this = network.clone();
    network.register(STATE, move |caller: Caller, _, request| {
        let (server, is_validator) = (server.clone(), this.is_validator());
        let stranger = (address_block(caller.ip), caller.instance % SHARES);
        async move {
            match caller.validator {
                Some(key) => server.handle(key, request).await,
                // What a validator keeps for witnesses is for those that a vote waits for.
                None if is_validator => server.handle_as(Purpose::Query, stranger, request).await,
                None => server.handle(stranger, request).await,
            }
        }
    });
}

/// The network, as a [`kestrel_sync::Syncer`] needs it.
pub struct StateLink(Network);

impl StateLink {
    /// Asks the peers of this network's working set.
    pub fn new(network: Network) -> Self {
        Self(network)
    }
}

impl Transport for StateLink {
    type Peer = Peer;

    fn peers(&self) -> Vec<Contact<Peer>> {
        let contact = |info: PeerInfo| Contact { round_trip: info.rtt, ..Contact::new(info.peer) };
        self.0.peers().into_iter().map(contact).collect()
    }

    fn exchange(&self, peer: &Peer) {
        self.0.shun(peer);
    }

    async fn call(
        &self,
        peer: &Peer,
        lane: Lane,
        request: Bytes,
        max_reply: usize,
    ) -> Result<Bytes, Unreachable> {
        let lane = match lane {
            Lane::Urgent => kestrel_net::Lane::Urgent,
            Lane::Bulk => kestrel_net::Lane::Bulk,
        };
        self.0.call(peer, STATE.max_reply(max_reply), lane, request).await.map_err(|_| Unreachable)
    }
}
