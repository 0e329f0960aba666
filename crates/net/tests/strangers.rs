//! A server, and callers that wish it harm.
#![allow(clippy::unwrap_used)]

use std::{
    future::ready,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use bytes::Bytes;
use commonware_cryptography::{Signer, ed25519::PrivateKey};
use kestrel_net::{Caller, Config, Lane, Network, Peer, ServiceId};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{TcpListener, TcpSocket, TcpStream},
    time::{Instant, sleep, timeout},
};

const WHO: ServiceId = ServiceId::new("who");
const PATIENCE: Duration = Duration::from_secs(60);
/// With empty settings.
const PREFACE: &[u8] = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\0\0\0\x04\0\0\0\0\0";

fn start() -> Network {
    let listen = "127.0.0.1:0".parse().unwrap();
    let config = Config { network_id: [1; 32], listen, advertise: None, seeds: Vec::new() };
    let network = Network::bind(config).unwrap();
    let key = |caller: Caller| caller.validator.map(Vec::from).unwrap_or_default();
    network.register(WHO, move |caller, _, _| ready(Bytes::from(key(caller))));
    network
}

async fn is_known(from: &Network, to: &Peer) -> bool {
    let call = from.call(to, WHO, Lane::Urgent, Bytes::new());
    !timeout(PATIENCE, call).await.unwrap().unwrap().is_empty()
}

async fn connect(to: &Network) -> TcpStream {
    let mut stream = TcpStream::connect(to.address().as_str()).await.unwrap();
    stream.write_all(PREFACE).await.unwrap();
    stream
}

#[tokio::test]
async fn only_a_current_validators_pass_for_this_very_node_counts() {
    let keys = [0, 1, 2].map(PrivateKey::from_seed);
    let nodes = [(); 3].map(|()| start());
    let list = |members: &[usize]| {
        let key = |i: usize| keys[i].public_key()[..].try_into().unwrap();
        members.iter().map(|&i| (key(i), nodes[i].address().clone())).collect()
    };
    let [server, validator, pretender] = &nodes;
    server.set_keys(&keys[0], list(&[0, 1]));
    assert!(!is_known(validator, server.address()).await);
    validator.set_keys(&keys[1], list(&[0, 1]));
    assert!(is_known(validator, server.address()).await);

    pretender.set_keys(&keys[2], list(&[0, 2]));
    assert!(!is_known(pretender, server.address()).await);
    let other_name = server.address().as_str().replace("127.0.0.1", "localhost").parse().unwrap();
    assert!(!is_known(validator, &other_name).await);

    server.set_keys(&keys[0], list(&[0]));
    assert!(!is_known(validator, server.address()).await);
}

#[tokio::test]
async fn a_long_frame_is_not_waited_for() {
    let server = start();
    let mut stream = connect(&server).await;
    stream.write_all(&[1, 0, 0, 0, 0, 0, 0, 0, 1]).await.unwrap();
    let mut answer = Vec::new();
    timeout(PATIENCE, stream.read_to_end(&mut answer)).await.unwrap().unwrap();
    assert!(answer.ends_with(&[0, 0, 0, 6]), "it goes away with FRAME_SIZE_ERROR");
}

#[tokio::test]
async fn a_flood_of_frames_that_are_no_calls_is_left_unread() {
    /// On eight cores, in bytes a second, and twice that for what a read's count rounds off.
    const RATE: f64 = 2.0 * 8.0 * 3000.0 * 2048.0;
    let (server, started) = (start(), Instant::now());
    let unknown_frame = [&[0, 0x40, 0, 0xee, 0, 0, 0, 0, 0][..], &[0; 0x4000]].concat();
    let mut stream = connect(&server).await;
    while started.elapsed() < Duration::from_secs(2) {
        stream.write_all(&unknown_frame).await.unwrap();
    }
    let read = server.traffic().received as f64;
    assert!(read < RATE * (started.elapsed().as_secs_f64() + 1.2), "{read}");
    assert!(!is_known(&start(), server.address()).await, "and calls are still answered");
}

fn frame(kind: u8, flags: u8, stream: u32, payload: &[u8]) -> Vec<u8> {
    let length = (payload.len() as u32).to_be_bytes();
    [&length[1..], &[kind, flags], &stream.to_be_bytes(), payload].concat()
}

/// All that the other end sends until it hangs up.
async fn until_closed(stream: &mut TcpStream) -> Vec<u8> {
    let mut heard = Vec::new();
    let _ = timeout(2 * PATIENCE, stream.read_to_end(&mut heard)).await.expect("it hangs up");
    heard
}

#[tokio::test]
async fn a_caller_that_keeps_changing_its_settings_is_hung_up_on() {
    let server = start();
    let mut stream = connect(&server).await;
    stream.write_all(&frame(4, 0, 0, &[0, 4, 0, 0, 1, 0]).repeat(100)).await.unwrap();
    let (heard, acknowledgement) = (until_closed(&mut stream).await, frame(4, 1, 0, &[]));
    assert!(heard.windows(9).filter(|it| *it == acknowledgement).count() < 10);
}

/// Whole calls to `service` with no body, which all fit in a connection's first 512 bytes: one with
/// this pass, or else sixteen.
fn calls_in_the_first_bytes(service: &str, pass: Option<&str>) -> Vec<u8> {
    let (path, chain) = (format!("/{service}"), "01".repeat(32));
    let mut head = vec![0x83, 0x86];
    for (name, value) in [
        (":path", &path[..]),
        ("kestrel-version", "0.2.0 1 2 2"),
        ("kestrel-network", &chain),
        ("kestrel-instance", "1"),
        ("kestrel-lane", "urgent"),
    ] {
        head.push(0x40);
        [name, value]
            .iter()
            .for_each(|it| head.extend([it.len() as u8].into_iter().chain(it.bytes())));
    }
    if let Some(pass) = pass {
        head.extend([b"\x00\x12kestrel-dated-pass\x7f\x51", pass.as_bytes()].concat());
        return [PREFACE, &frame(1, 5, 1, &head)].concat();
    }
    // The others name the same headers by their places in the table.
    let again = (1..16).map(|at| frame(1, 5, 2 * at + 1, b"\x83\x86\xc2\xc1\xc0\xbf\xbe"));
    [PREFACE.to_vec(), frame(1, 5, 1, &head)].into_iter().chain(again).flatten().collect()
}

#[tokio::test]
async fn no_call_skips_the_rate_limit_by_coming_first_or_among_others() {
    let (server, served) = (start(), Arc::new(AtomicUsize::new(0)));
    let count = served.clone();
    // One call takes an hour of the rate.
    server.register(ServiceId::new("dear").cost_us(u32::MAX), move |_, _, _| {
        count.fetch_add(1, Relaxed);
        ready(Bytes::new())
    });
    let mut opened = Vec::new();
    for _ in 0..5 {
        let socket = TcpSocket::new_v4().unwrap();
        socket.bind(([127, 0, 0, 2], 0).into()).unwrap();
        opened.push(socket.connect(server.address().as_str().parse().unwrap()).await.unwrap());
    }
    // Connections are taken in order, so an answer on the last shows that all are in.
    let mut last = opened.pop().unwrap();
    last.write_all(&PREFACE[..1]).await.unwrap();
    last.read_u8().await.expect("the server's settings");
    let mut validator = opened.pop().unwrap();
    for stream in &mut opened {
        stream.write_all(&calls_in_the_first_bytes("dear", None)).await.unwrap();
    }
    for stream in &mut opened {
        until_closed(stream).await;
    }
    assert_eq!(served.load(Relaxed), 1);

    // A validator can still show its pass, even from the address that is an hour over its share.
    let (own, key) = (PrivateKey::from_seed(0), PrivateKey::from_seed(1));
    server
        .set_keys(&own, vec![(key.public_key()[..].try_into().unwrap(), server.address().clone())]);
    let stamp = (std::time::UNIX_EPOCH.elapsed().unwrap().as_secs() << 28).to_be_bytes();
    let signed = [&[1; 32], server.address().as_str().as_bytes(), &stamp].concat();
    let signature = key.sign(b"kestrel/pass/v2", &signed);
    let pass = hex::encode([&key.public_key()[..], &stamp, &signature[..]].concat());
    validator.write_all(&calls_in_the_first_bytes("dear", Some(&pass))).await.unwrap();
    while served.load(Relaxed) < 2 {
        validator.read_u8().await.expect("the validator is answered");
    }
}

/// A node, and the far end of a connection that it dialled for one call, which was refused.
async fn dialled() -> (Network, TcpStream) {
    let (node, listener) = (start(), TcpListener::bind("127.0.0.1:0").await.unwrap());
    let peer = listener.local_addr().unwrap().into();
    let refuse = async {
        let (mut stream, mut heard) = (listener.accept().await.unwrap().0, Vec::new());
        // Up to the empty body that ends the request.
        while !heard.ends_with(&frame(0, 1, 1, &[])) {
            let Ok(byte) = stream.read_u8().await else { break };
            heard.push(byte);
        }
        let _ = stream.write_all(&[frame(4, 0, 0, &[]), frame(1, 5, 1, &[0x8d])].concat()).await;
        stream
    };
    let (_, stream) = tokio::join!(node.call(&peer, WHO, Lane::Urgent, Bytes::new()), refuse);
    (node, stream)
}

#[tokio::test]
async fn a_dialled_peer_that_sends_what_nobody_asked_for_is_hung_up_on() {
    for length in [0, 16_000] {
        let ((node, mut stream), junk) = (dialled().await, frame(0xee, 0, 0, &vec![0; length]));
        let (junk, most) = (junk.repeat(100_000 / junk.len()), 1 << 20);
        while node.traffic().received < most && stream.write_all(&junk).await.is_ok() {}
        assert!(node.traffic().received < most, "it went on reading");
    }
}

#[tokio::test]
async fn a_dialled_peer_cannot_keep_an_unused_connection_by_never_answering_a_ping() {
    let (_node, mut stream) = dialled().await;
    let trickle = async {
        for byte in frame(0xee, 0, 0, &[0; 4000]) {
            if stream.write_u8(byte).await.is_err() {
                return;
            }
            sleep(Duration::from_millis(100)).await;
        }
    };
    timeout(2 * PATIENCE, trickle).await.expect("the node hangs up after 30 s");
}
