//! The nodes that an operator names as keepers, and the servers that they run on.

use std::{collections::HashMap, time::Duration};

use kestrel_gates::copies::Set;
use kestrel_ledger::MeshKey;
use kestrel_net::Peer;
use parking_lot::Mutex;
use tokio::{net::lookup_host, time::timeout};

use super::site::Site;

/// One that keeps every block for good.
#[derive(Clone)]
pub(crate) struct Keeper {
    pub(crate) key: MeshKey,
    pub(crate) site: Site,
    pub(crate) blocks: Set,
}

/// Where each keeper's name has last led.
#[derive(Default)]
pub(crate) struct Sites(Mutex<HashMap<Peer, Site>>);

impl Sites {
    /// While the resolver fails, its last answer stands.
    pub(crate) async fn look_up(&self, peer: &Peer, patience: Duration) {
        if let Ok(Ok(addresses)) = timeout(patience, lookup_host(peer.as_str())).await {
            let site = Site::of_server(&Vec::from_iter(addresses));
            self.0.lock().insert(peer.clone(), site);
        }
    }

    pub(crate) fn of(&self, peer: &Peer) -> Option<Site> {
        self.0.lock().get(peer).cloned()
    }

    /// Whether `peer` is one of the `named`, and the first of them on its server.
    pub(crate) fn is_first(&self, peer: &Peer, named: &[Peer]) -> bool {
        let sites = self.0.lock();
        let Some(site) = sites.get(peer) else { return false };
        named.iter().find(|it| sites.get(*it).is_some_and(|it| it.overlaps(site))) == Some(peer)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn one_keeper_stands_for_each_server() {
        // On this machine, the same port is the same server at any of its addresses.
        let named: [Peer; 4] = ["127.0.0.1:1", "127.0.0.2:1", "127.0.0.1:2", "127.0.0.1:3"]
            .map(|it| it.parse().unwrap());
        let sites = Sites::default();
        for peer in &named[..3] {
            sites.look_up(peer, Duration::from_secs(60)).await;
        }
        let counted = named.each_ref().map(|it| sites.is_first(it, &named));
        assert_eq!(counted, [true, false, true, false]);
    }
}
