//! Who counts as a validator, and what a faulty one can take.
#![allow(clippy::unwrap_used)]

use std::{future::ready, time::SystemTime};

use bytes::Bytes;
use commonware_cryptography::{Signer, ed25519::PrivateKey};
use h2::client::SendRequest;
use http::{Request, Response};
use kestrel_net::{CallError, Caller, Config, Lane, Network, Peer, ServiceId};
use tokio::net::{TcpListener, TcpSocket};

const WHO: ServiceId = ServiceId::new("who");
const CHAIN: [u8; 32] = [1; 32];

type Pass = (&'static str, String);

fn key(seed: u64) -> PrivateKey {
    PrivateKey::from_seed(seed)
}

fn start() -> Network {
    let listen = "127.0.0.1:0".parse().unwrap();
    let config = Config { network_id: CHAIN, listen, advertise: None, seeds: Vec::new() };
    let network = Network::bind(config).unwrap();
    let answer = |caller: Caller| Bytes::from(vec![caller.validator.is_some().into()]);
    network.register(WHO, move |caller, _, _| ready(answer(caller)));
    network
}

/// Makes `node` validator 0, beside validator 1 at the `other` address.
fn list(node: &Network, other: &Peer) {
    let entry = |seed, at: &Peer| (key(seed).public_key()[..].try_into().unwrap(), at.clone());
    node.set_keys(&key(0), vec![entry(0, node.address()), entry(1, other)]);
}

fn sign(seed: u64, namespace: &[u8], to: &Peer, stamp: &[u8]) -> String {
    let signature = key(seed).sign(namespace, &[&CHAIN, to.as_str().as_bytes(), stamp].concat());
    hex::encode([&key(seed).public_key()[..], stamp, &signature[..]].concat())
}

fn dated(seed: u64, to: &Peer, minutes_ago: u64) -> Pass {
    let seconds = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs() - 60 * minutes_ago;
    let stamp = seconds << 28 | rand::random_range(0..1 << 28);
    ("kestrel-dated-pass", sign(seed, b"kestrel/pass/v2", to, &stamp.to_be_bytes()))
}

async fn connect(to: &Network) -> SendRequest<Bytes> {
    let socket = TcpSocket::new_v4().unwrap();
    // With loopback's own segments no ticket is given.
    socket2::SockRef::from(&socket).set_tcp_mss(1400).unwrap();
    let stream = socket.connect(to.address().as_str().parse().unwrap()).await.unwrap();
    let (sender, connection) = h2::client::handshake(stream).await.unwrap();
    tokio::spawn(connection);
    sender
}

async fn call(on: &SendRequest<Bytes>, (header, pass): &Pass) -> Option<Response<h2::RecvStream>> {
    let head = Request::post("http://kestrel/who")
        .header("kestrel-version", "0.2.0 1 2 2")
        .header("kestrel-network", hex::encode(CHAIN))
        .header("kestrel-instance", "1")
        .header("kestrel-lane", "urgent")
        .header(*header, pass);
    let mut sender = on.clone().ready().await.ok()?;
    sender.send_request(head.body(()).unwrap(), true).ok()?.0.await.ok()
}

async fn counts(on: &SendRequest<Bytes>, pass: &Pass) -> bool {
    let Some(reply) = call(on, pass).await else { return false };
    reply.into_body().data().await.unwrap().unwrap()[..] == [1]
}

#[tokio::test]
async fn a_pass_counts_only_on_the_first_connection_that_shows_it_and_only_while_it_is_recent() {
    let (server, validator) = (start(), start());
    list(&server, validator.address());
    let (pass, own) = (dated(1, server.address(), 50), connect(&server).await);
    assert!(counts(&own, &pass).await);
    list(&server, validator.address());
    let copier = connect(&server).await;
    assert!(!counts(&copier, &pass).await);
    assert!(!counts(&copier, &dated(1, server.address(), 70)).await);
    // A call with the renewed pass may overtake one with the last.
    assert!(counts(&own, &dated(1, server.address(), 0)).await && counts(&own, &pass).await);
}

#[tokio::test]
async fn a_server_that_answers_as_441817a2_does_is_refused_and_so_is_its_pass() {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let (node, old) = (start(), Peer::from(listener.local_addr().unwrap()));
    tokio::spawn(async move {
        let mut calls = h2::server::handshake(listener.accept().await.unwrap().0).await.unwrap();
        while let Some(Ok((_, mut respond))) = calls.accept().await {
            respond.send_response(Response::new(()), true).unwrap();
        }
    });
    list(&node, &old);
    assert_eq!(node.call(&old, WHO, Lane::Urgent, Bytes::new()).await, Err(CallError::OldBuild));
    let undated = ("kestrel-pass", sign(1, b"kestrel/pass/v1", node.address(), &[]));
    assert!(!counts(&connect(&node).await, &undated).await);
}

/// A validator's connection, and the one by QUIC that its ticket makes, if it gets one.
#[cfg(target_os = "linux")]
async fn move_to_quic(
    seed: u64,
    server: &Network,
) -> Option<(SendRequest<Bytes>, quinn::Connection)> {
    let tcp = connect(server).await;
    let reply = call(&tcp, &dated(seed, server.address(), 0)).await.unwrap();
    let ticket = hex::decode(reply.headers().get("kestrel-ticket")?).unwrap();
    let (id, mut roots) =
        (quinn::ConnectionId::new(&ticket[..16]), quinn::rustls::RootCertStore::empty());
    roots.add(ticket[16..].into()).unwrap();
    let mut config = quinn::ClientConfig::with_root_certificates(roots.into()).unwrap();
    let mut transport = quinn::TransportConfig::default();
    transport.send_window(u64::MAX);
    config
        .transport_config(transport.into())
        .initial_dst_cid_provider(std::sync::Arc::new(move || id));
    let endpoint = quinn::Endpoint::client(([127, 0, 0, 1], 0).into()).unwrap();
    let address = server.address().as_str().parse().unwrap();
    Some((tcp, endpoint.connect_with(config, address, "kestrel").unwrap().await.unwrap()))
}

/// How many bytes so many validators may send that nobody reads, on all the connections that get a ticket.
#[cfg(target_os = "linux")]
async fn unread_from(validators: u64) -> usize {
    let (server, others) = (start(), start());
    let entry = |seed| (key(seed).public_key()[..].try_into().unwrap(), others.address().clone());
    server.set_keys(&key(0), (1..=validators).map(entry).collect());
    let (mut held, mut room, bytes) = (Vec::new(), 0, Bytes::from(vec![0xff; 32 << 20]));
    for seed in 1..=validators {
        while let Some((tcp, quic)) = move_to_quic(seed, &server).await {
            // It claims to follow more bytes of TCP than will ever come. One write takes all the room.
            let mut stream = quic.open_uni().await.unwrap();
            room += stream.write_chunks(&mut [bytes.clone()]).await.unwrap().bytes;
            held.push(tcp);
        }
    }
    assert_eq!(held.len() as u64, 16 * validators);
    room
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn one_validator_may_send_only_eighteen_megabytes_that_nobody_reads() {
    let unread = unread_from(1).await;
    assert!(unread <= 18 << 20, "{unread}");
}

#[cfg(target_os = "linux")]
#[tokio::test]
#[should_panic(expected = "more than all of the port's buffers")]
async fn many_validators_together_may_send_only_256_megabytes_that_nobody_reads() {
    assert!(unread_from(15).await <= 256 << 20, "more than all of the port's buffers");
}
