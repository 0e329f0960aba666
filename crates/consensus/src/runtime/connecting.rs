//! The dials that have had no answer yet. The transport says where each goes, but not to whom.

use std::{
    collections::HashMap,
    net::{IpAddr, SocketAddr},
};

use commonware_p2p::Ingress;
use parking_lot::Mutex;
use tokio_util::sync::{CancellationToken, DropGuard};

#[derive(Default)]
pub(crate) struct Connecting {
    /// Each token is cancelled when its dial ends.
    dials: Mutex<Vec<(SocketAddr, CancellationToken)>>,
    /// What each validator's name last led to.
    pub names: Mutex<HashMap<String, Vec<IpAddr>>>,
}

impl Connecting {
    /// Keep the result for as long as the dial lasts.
    pub fn begin(&self, address: SocketAddr) -> DropGuard {
        let (mut dials, ended) = (self.dials.lock(), CancellationToken::new());
        dials.retain(|(_, ended)| !ended.is_cancelled());
        dials.push((address, ended.clone()));
        ended.drop_guard()
    }

    /// The end of the dial that is under way to `peer`, if there is one.
    pub fn to(&self, peer: &Ingress) -> Option<CancellationToken> {
        let (ips, port) = match peer {
            Ingress::Socket(address) => (vec![address.ip()], address.port()),
            Ingress::Dns { host, port } => (self.names.lock().get(host.as_str())?.clone(), *port),
        };
        let dials = self.dials.lock();
        let to_peer = dials.iter().filter(|(to, _)| to.port() == port && ips.contains(&to.ip()));
        to_peer.map(|(_, ended)| ended).find(|ended| !ended.is_cancelled()).cloned()
    }
}
