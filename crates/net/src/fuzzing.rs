//! The private decoders, for `fuzz/`. HTTP/2 itself is left to `h2`.

use http::{HeaderMap, HeaderName, HeaderValue};
use tokio::time::Instant;

use crate::{
    Caller, Lane, Peer,
    book::Source,
    directory::Directory,
    discovery::{self, GREETING},
    pass::Shown,
    quic::parity::{Group, Received},
    wire::Identity,
};

const NETWORK: [u8; 32] = [7; 32];

fn identity(instance: u64) -> Identity {
    Identity::new(
        NETWORK,
        instance,
        std::net::SocketAddr::from(([10, 0, 0, 2], 1)).into(),
        Default::default(),
    )
}

/// Takes `bytes` as a greeting and as a reply to one. Gives the addresses in them, one a line.
pub fn greeting(bytes: &[u8]) -> Option<Vec<u8>> {
    let (directory, peers) = (Directory::new(), discovery::parse(bytes));
    let source = Source::Gossip(peers.first()?.clone());
    directory.note(|book| book.learn(peers.clone(), &source, Instant::now()));
    let caller = Caller { ip: [10, 0, 0, 1].into(), instance: 1, validator: None };
    discovery::answer_greeting(&directory, caller, bytes);
    directory.note(|book| book.plan(Instant::now()));
    Some(peers.iter().map(Peer::as_str).collect::<Vec<_>>().join("\n").into())
}

/// Takes the headers of a call, as lines of `name:value`. Gives those that we would have sent.
pub fn hello(bytes: &[u8]) -> Option<Vec<u8>> {
    let headers = bytes.split(|byte| *byte == b'\n').filter_map(|line| {
        let (name, value) = line.split_at(line.iter().position(|byte| *byte == b':')?);
        Some((HeaderName::from_bytes(name).ok()?, HeaderValue::from_bytes(&value[1..]).ok()?))
    });
    let (identity, headers) = (identity(0), HeaderMap::from_iter(headers));
    let (instance, lane) = identity.admit(&headers).ok()?;
    identity.passes.read().check(&mut Shown::default(), &headers);
    Some(hello_from(instance, lane))
}

/// The headers of a call, in the form that [`hello`] takes.
pub fn hello_from(instance: u64, lane: Lane) -> Vec<u8> {
    let request = identity(instance).request(GREETING, lane);
    let lines = request.headers().iter();
    lines
        .flat_map(|(name, value)| {
            [name.as_str().as_bytes(), b":", value.as_bytes(), b"\n"].concat()
        })
        .collect()
}

/// Whether QUIC would be dialled with this ticket.
pub fn ticket(bytes: &[u8]) -> bool {
    crate::quic::read_ticket(bytes).is_ok()
}

/// Takes datagrams, each after a byte with its length. Says whether a lost one could be rebuilt.
pub fn parity(mut bytes: &[u8]) -> bool {
    let (mut received, mut has_rebuilt) = (Received::default(), false);
    while let Some(&length) = bytes.split_off_first()
        && let Some(datagram) = bytes.split_off(..usize::from(length))
    {
        received.add(datagram);
        has_rebuilt |= received.rebuild().is_some();
    }
    has_rebuilt
}

/// A group without its first datagram, in the form that [`parity`] takes.
pub fn short_group() -> Vec<u8> {
    let (mut group, [lost, kept]) = (Group::default(), [vec![0x40; 30], vec![0x41; 20]]);
    group.add(&lost);
    group.add(&kept);
    let datagrams = [kept].into_iter().chain(group.parity(0.01).expect("it is not empty"));
    datagrams.flat_map(|datagram| [vec![datagram.len() as u8], datagram].concat()).collect()
}
