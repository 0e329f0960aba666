//! A server, and callers that wish it harm.
#![allow(clippy::unwrap_used)]

use std::{future::ready, time::Duration};

use bytes::Bytes;
use commonware_cryptography::{Signer, ed25519::PrivateKey};
use kestrel_net::{Caller, Config, Lane, Network, Peer, ServiceId};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
    time::{Instant, timeout},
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
