//! Asks validators whether they hold the whole state, before one of them is removed.
//!
//! The question goes to the state port, the one address of a validator that the chain records and
//! anyone can reach. The answer is the validator's own word: of f + 1 who say yes, one is honest.

use std::{io, net::Ipv4Addr, time::Duration};

use bytes::Bytes;
use futures::{StreamExt, stream};
use kestrel_ledger::{ChainId, MeshKey, Validator, Wire};
use kestrel_net::{Config, Lane, Network, ServiceId};

/// The request is empty. The reply is the node's mesh key, then 1 if it is complete and else 0.
const CENSUS: ServiceId = ServiceId::new("census").max_request(0).max_reply(33);
const PATIENCE: Duration = Duration::from_secs(5);
const AT_ONCE: usize = 128;

/// What a validator says of its state.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Holding {
    /// It holds all of it.
    Complete,
    /// It does not.
    Partial,
    /// It did not answer, or another node answered at its address.
    Unknown,
}

/// Answers for the node named `key`. `is_complete` must not block.
pub(crate) fn serve(
    network: &Network,
    key: MeshKey,
    is_complete: impl Fn() -> bool + Send + Sync + 'static,
) {
    network.register(CENSUS, move |_, _, _| std::future::ready(reply(key, is_complete())));
}

/// Asks each of `validators`, from outside any node. The answers are in the same order.
pub async fn take(
    chain: &ChainId,
    validators: impl IntoIterator<Item = &Validator>,
) -> io::Result<Vec<Holding>> {
    let listen = (Ipv4Addr::LOCALHOST, 0).into();
    let network =
        Network::bind(Config { network_id: chain.0, listen, advertise: None, seeds: Vec::new() })?;
    let answers = stream::iter(validators).map(|validator| ask(&network, validator));
    let answers = answers.buffered(AT_ONCE).collect().await;
    network.close();
    Ok(answers)
}

async fn ask(network: &Network, validator: &Validator) -> Holding {
    let Ok(peer) = validator.state_address.to_string().parse() else { return Holding::Unknown };
    let call = network.call(&peer, CENSUS, Lane::Urgent, Bytes::new());
    match tokio::time::timeout(PATIENCE, call).await {
        Ok(Ok(bytes)) if bytes == reply(validator.mesh_key, true) => Holding::Complete,
        Ok(Ok(bytes)) if bytes == reply(validator.mesh_key, false) => Holding::Partial,
        _ => Holding::Unknown,
    }
}

fn reply(key: MeshKey, complete: bool) -> Bytes {
    [key.to_bytes(), vec![u8::from(complete)]].concat().into()
}
