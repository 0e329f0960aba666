//! Compares with the validators those settings of genesis that the chain id does not cover.
//!
//! Validators that differ in them never meet on the mesh, and any node that does may charge other fees.
//! Only a quorum's signed word ends a node, so liars cannot, even with the help of a founder's mistake.

use std::{collections::BTreeMap, fmt, time::Duration};

use bytes::Bytes;
use futures::future::join_all;
use kestrel_chain::Chain;
use kestrel_ledger::{Genesis, NodeKey, Signature, Validator};
use kestrel_net::{Lane, Network, Peer, ServiceId};
use serde::{Deserialize, Serialize};
use tokio::time::sleep;

use crate::{Error, params::BLOCK_TIME};

/// The request is a nonce. The reply is the [`Settings`] and a signature, in JSON.
const FOUNDING: ServiceId = ServiceId::new("founding").max_request(32).max_reply(512).cost_us(50);
const TIMEOUT: Duration = Duration::from_secs(3);
/// The pause between two comparisons doubles up to this.
const LONGEST_PAUSE: Duration = Duration::from_mins(1);

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct Settings {
    protocol: u32,
    block_limit: usize,
}

impl Settings {
    fn of(genesis: &Genesis) -> Self {
        Self {
            protocol: genesis.protocol(),
            block_limit: genesis.validators().block_limit(genesis),
        }
    }

    /// What is signed. No note between twins begins so.
    fn note(self, nonce: &[u8]) -> Vec<u8> {
        [format!("founding {} {} ", self.protocol, self.block_limit).as_bytes(), nonce].concat()
    }
}

impl fmt::Display for Settings {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "protocol {} and block_limit {}", self.protocol, self.block_limit)
    }
}

/// Answers for this node, and returns once a quorum is known to have other settings.
pub(crate) async fn compare(network: &Network, chain: &Chain, key: NodeKey) -> Error {
    let (own, chain_id) = (Settings::of(chain.genesis()), *chain.genesis().chain_id());
    network.register(FOUNDING, move |_, _, nonce: Bytes| {
        let reply = (own, key.sign_note(&chain_id, &own.note(&nonce)));
        std::future::ready(serde_json::to_vec(&reply).expect("it has a JSON form").into())
    });
    let mut pause = BLOCK_TIME;
    loop {
        sleep(pause).await;
        pause = LONGEST_PAUSE.min(2 * pause);
        let (set, nonce) = (chain.validators(), rand::random::<[u8; 32]>());
        // All validators are called only if a peer that is connected anyway gives a reason.
        let near = network.peers().into_iter().filter(|it| it.connected);
        let heard = join_all(near.map(|it| ask(network, it.peer, &nonce))).await;
        if heard.iter().flatten().all(|(theirs, _)| *theirs == own) {
            continue;
        }
        let differs = async |member: &Validator| {
            let address = member.state_address.to_string();
            let (theirs, signature) = ask(network, address.parse().ok()?, &nonce).await?;
            let holds =
                member.mesh_key.has_signed_note(&chain_id, &theirs.note(&nonce), &signature);
            (holds && theirs != own).then_some((theirs, address))
        };
        let mut camps = BTreeMap::<_, Vec<_>>::new();
        for (theirs, address) in join_all(set.iter().map(differs)).await.into_iter().flatten() {
            camps.entry(theirs).or_default().push(address);
        }
        for (theirs, addresses) in camps {
            let (count, first) = (addresses.len(), &addresses[0]);
            let difference = format!(
                "this node's genesis.json has {own}, and that of {count} of {} validators, such as {first}, has {theirs}",
                set.len()
            );
            if count >= set.quorum() {
                return Error::OtherGenesis { difference };
            }
            tracing::error!("{difference}: only those with the same file can vote together");
        }
    }
}

async fn ask(network: &Network, peer: Peer, nonce: &[u8]) -> Option<(Settings, Signature)> {
    let request = Bytes::copy_from_slice(nonce);
    let reply = network.call_within(&peer, FOUNDING, Lane::Urgent, request, TIMEOUT).await;
    serde_json::from_slice(&reply.ok()?).ok()
}
