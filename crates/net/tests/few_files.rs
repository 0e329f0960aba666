//! A node that may open few files. That limit is the whole process's, so no other test is in this file.
#![allow(clippy::unwrap_used)]

use std::{
    future::ready,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use bytes::Bytes;
use kestrel_net::{Config, Lane, Network, Peer, ServiceId};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::{
    io::copy_bidirectional,
    net::{TcpListener, TcpStream},
    time::{sleep, timeout},
};

const ECHO: ServiceId = ServiceId::new("echo");
const FILES: u64 = 512;

fn start() -> Network {
    let listen = "127.0.0.1:0".parse().unwrap();
    let config = Config { network_id: [1; 32], listen, advertise: None, seeds: Vec::new() };
    Network::bind(config).unwrap()
}

/// Another name for `server`, which notes when a connection to it has ended.
async fn alias(server: Peer, has_ended: Arc<AtomicBool>) -> Peer {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let name = listener.local_addr().unwrap().into();
    tokio::spawn(async move {
        let mut near = listener.accept().await.unwrap().0;
        let mut far = TcpStream::connect(server.as_str()).await.unwrap();
        let _ = copy_bidirectional(&mut near, &mut far).await;
        has_ended.store(true, Relaxed);
    });
    name
}

#[tokio::test]
async fn when_files_are_short_a_connection_to_a_stranger_is_closed_before_it_is_idle() {
    setrlimit(Resource::Nofile, Rlimit { current: Some(FILES), ..getrlimit(Resource::Nofile) })
        .unwrap();
    let (node, server, has_ended) = (start(), start(), Arc::<AtomicBool>::default());
    server.register(ECHO, |_, _, request| ready(request));
    let mut peers = Vec::new();
    for _ in 0..FILES / 8 + 4 {
        peers.push(alias(server.address().clone(), has_ended.clone()).await);
    }
    let keep_using = async {
        while !has_ended.load(Relaxed) {
            for peer in &peers {
                let _ = node.call(peer, ECHO, Lane::Bulk, Bytes::new()).await;
            }
            sleep(Duration::from_secs(1)).await;
        }
    };
    timeout(Duration::from_secs(90), keep_using).await.expect("one is closed at its next ping");
}
