//! Calls between real sockets.
#![allow(clippy::unwrap_used)]

use std::{
    future::{pending, ready},
    net::SocketAddr,
    time::Duration,
};

use bytes::Bytes;
use kestrel_net::{CallError, Caller, Config, Lane, Network, Peer, ServiceId};
use tokio::{
    io::AsyncWriteExt,
    net::{TcpListener, TcpStream},
    sync::mpsc,
    time::timeout,
};

const ECHO: ServiceId = ServiceId::new("echo");
const OTHER: ServiceId = ServiceId::new("other");
const PATIENCE: Duration = Duration::from_secs(60);

fn config() -> Config {
    let listen = "127.0.0.1:0".parse().unwrap();
    Config { network_id: [1; 32], listen, advertise: None, seeds: Vec::new() }
}

fn start(config: Config) -> Network {
    let network = Network::bind(config).unwrap();
    network.register(ECHO, |_, _, request| ready(request));
    network
}

async fn call(from: &Network, to: &Peer, id: ServiceId, size: usize) -> Result<usize, CallError> {
    let call = from.call(to, id, Lane::Urgent, vec![7; size].into());
    timeout(PATIENCE, call).await.unwrap().map(|reply| reply.len())
}

async fn until_connected(network: &Network, to: &Peer, wanted: bool) {
    let mut changes = network.peer_changes();
    while network.peers().iter().any(|info| info.peer == *to && info.connected) != wanted {
        timeout(PATIENCE, changes.changed()).await.unwrap().unwrap();
    }
}

#[tokio::test]
async fn messages_of_every_size_arrive_and_are_counted() {
    let (a, b) = (start(config()), start(config()));
    for size in [0, 1, 70_000, ServiceId::MAX_REQUEST] {
        assert_eq!(call(&a, b.address(), ECHO, size).await, Ok(size));
    }
    b.register(OTHER, |_, _, _| ready(Bytes::from(vec![1; ServiceId::MAX_REPLY])));
    for _ in 0..3 {
        assert_eq!(call(&a, b.address(), OTHER, 0).await, Ok(ServiceId::MAX_REPLY));
    }
    assert!(a.traffic().received > 3 * ServiceId::MAX_REPLY as u64);
    assert!(b.traffic().received > ServiceId::MAX_REQUEST as u64);
}

#[tokio::test]
async fn more_calls_than_streams_wait_their_turn() {
    let (a, b) = (start(config()), start(config()));
    let calls = (0..1000).map(|size| call(&a, b.address(), ECHO, size));
    let replies = futures::future::join_all(calls).await;
    assert!(replies.into_iter().eq((0..1000).map(Ok)));
}

#[tokio::test]
async fn refusals_are_typed() {
    let (a, b) = (start(config()), start(config()));
    assert_eq!(call(&a, b.address(), OTHER, 1).await, Err(CallError::NoService));
    assert_eq!(call(&a, b.address(), ECHO.max_reply(9), 10).await, Err(CallError::TooLarge));
    b.register(OTHER.max_request(9), |_, _, request| ready(request));
    assert_eq!(call(&a, b.address(), OTHER, 1 << 20).await, Err(CallError::TooLarge));

    let foreign = start(Config { network_id: [2; 32], ..config() });
    assert_eq!(call(&a, foreign.address(), ECHO, 1).await, Err(CallError::WrongNetwork));

    let alias = a.address().as_str().replace("127.0.0.1", "localhost").parse().unwrap();
    assert_eq!(call(&a, &alias, ECHO, 1).await, Err(CallError::Myself));
    assert_eq!(call(&b, &alias, ECHO, 1).await, Ok(1));
}

#[tokio::test]
async fn a_caller_is_the_same_on_both_lanes_and_differs_from_its_neighbour() {
    let (a, b, server) = (start(config()), start(config()), start(config()));
    server.register(OTHER, |caller: Caller, _, _| ready(Bytes::from(format!("{caller:?}"))));
    let ask = async |from: &Network, lane| {
        from.call(server.address(), OTHER, lane, Bytes::new()).await.unwrap()
    };
    assert_eq!(ask(&a, Lane::Urgent).await, ask(&a, Lane::Bulk).await);
    assert_ne!(ask(&a, Lane::Urgent).await, ask(&b, Lane::Urgent).await);
}

#[tokio::test]
async fn dropping_a_call_drops_its_handler_and_keeps_the_connection() {
    let (a, b) = (start(config()), start(config()));
    let (started, mut handlers) = mpsc::unbounded_channel();
    b.register(OTHER, move |_, _, _| {
        let (alive, dropped) = mpsc::channel::<()>(1);
        started.send(dropped).unwrap();
        async move {
            let _alive = alive;
            pending().await
        }
    });
    for _ in 0..2000 {
        let mut dropped = tokio::select! {
            outcome = call(&a, b.address(), OTHER, 1) => panic!("{outcome:?}"),
            dropped = handlers.recv() => dropped.unwrap(),
        };
        assert_eq!(timeout(PATIENCE, dropped.recv()).await, Ok(None));
    }
}

#[tokio::test]
async fn a_silent_peer_fails_the_call() {
    let frozen = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let outcome = call(&start(config()), &frozen.local_addr().unwrap().into(), ECHO, 1).await;
    assert_eq!(outcome, Err(CallError::Disconnected));
}

#[tokio::test]
async fn garbage_does_not_harm_a_server() {
    let (a, b) = (start(config()), start(config()));
    for prefix in [&b""[..], b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"] {
        let mut stream = TcpStream::connect(b.address().as_str()).await.unwrap();
        let _ = stream.write_all(&[prefix, &[0xff; 100_000]].concat()).await;
    }
    assert_eq!(call(&a, b.address(), ECHO, 1).await, Ok(1));
}

#[tokio::test]
async fn a_restarted_seed_is_found_again() {
    let seed = start(config());
    let address = seed.address().clone();
    let node = start(Config { seeds: vec![address.clone()], ..config() });
    until_connected(&node, &address, true).await;
    seed.close();
    until_connected(&node, &address, false).await;
    let _seed = start(Config { listen: address.as_str().parse().unwrap(), ..config() });
    until_connected(&node, &address, true).await;
    assert_eq!(call(&node, &address, ECHO, 1).await, Ok(1));
}

#[tokio::test]
async fn nodes_with_one_seed_find_each_other() {
    let seed = start(config());
    let seeds = vec![seed.address().clone()];
    let nodes = [(); 5].map(|()| start(Config { seeds: seeds.clone(), ..config() }));
    for node in &nodes {
        for other in nodes.iter().filter(|other| other.address() != node.address()) {
            until_connected(node, other.address(), true).await;
        }
        assert!(node.peers().iter().all(|info| info.peer != *node.address()));
    }
}

#[tokio::test]
async fn a_node_with_two_names_counts_once() {
    let (node, other) = (start(config()), start(config()));
    node.add_peers([other.address().clone()]);
    until_connected(&node, other.address(), true).await;
    let name: Peer = other.address().as_str().replace("127.0.0.1", "localhost").parse().unwrap();
    node.set_validators([name.clone()]);
    until_connected(&node, &name, true).await;
    assert_eq!(node.peers().len(), 1);
}

#[tokio::test]
async fn a_node_that_listens_everywhere_is_called_by_both_families_and_names_its_callers_plainly() {
    let (a, b) = (start(config()), start(Config { listen: "[::]:0".parse().unwrap(), ..config() }));
    b.register(OTHER, |caller: Caller, _, _| ready(Bytes::from(caller.ip.to_string())));
    let port = b.address().as_str().parse::<SocketAddr>().unwrap().port();
    let has_address = |ip: &&str| std::net::TcpListener::bind((*ip, 0)).is_ok();
    for ip in ["127.0.0.1", "::1"].into_iter().filter(has_address) {
        let to = Peer::from(SocketAddr::new(ip.parse().unwrap(), port));
        assert_eq!(a.call(&to, OTHER, Lane::Urgent, Bytes::new()).await, Ok(ip.into()));
    }
}

#[tokio::test]
async fn a_standby_calls_the_primary_whose_address_it_advertises() {
    let primary = start(config());
    let address = primary.address();
    let standby = start(Config { advertise: Some(address.clone()), ..config() });
    primary.set_validators([address.clone()]);
    standby.set_validators([address.clone()]);
    until_connected(&standby, address, true).await;
    assert_eq!(call(&standby, address, ECHO, 1).await, Ok(1));
    assert_eq!(call(&primary, address, ECHO, 1).await, Err(CallError::Myself));
}

#[tokio::test]
async fn a_busy_connection_to_the_wrong_node_is_not_kept() {
    let (a, right) = (start(config()), start(config()));
    let wrong = start(Config { network_id: [2; 32], ..config() });
    let balancer = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = Peer::from(balancer.local_addr().unwrap());
    let [mut to, later] = [&wrong, &right].map(|it| it.address().to_string());
    tokio::spawn(async move {
        while let Ok((mut from, _)) = balancer.accept().await {
            let to = std::mem::replace(&mut to, later.clone());
            let mut to = TcpStream::connect(to).await.unwrap();
            tokio::spawn(async move { tokio::io::copy_bidirectional(&mut from, &mut to).await });
        }
    });
    assert_eq!(call(&a, &address, ECHO, 1).await, Err(CallError::WrongNetwork));
    let reaches = async {
        while call(&a, &address, ECHO, 1).await.is_err() {
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    };
    timeout(PATIENCE, reaches).await.unwrap();
}

#[tokio::test]
async fn calls_follow_a_validators_proxy_that_keeps_its_old_connections_and_none_is_cut() {
    const NAME: ServiceId = ServiceId::new("name");
    let (caller, nodes) = (start(config()), [start(config()), start(config())]);
    let released = std::sync::Arc::new(tokio::sync::Notify::new());
    for (node, name) in nodes.iter().zip(["old", "new"]) {
        let released = released.clone();
        node.register(NAME, move |_, _, request: Bytes| {
            let released = released.clone();
            async move {
                if request == "slowly" {
                    released.notified().await;
                }
                Bytes::from(name)
            }
        });
    }
    let proxy = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = Peer::from(proxy.local_addr().unwrap());
    let (move_to, target) = tokio::sync::watch::channel(nodes[0].address().to_string());
    tokio::spawn(async move {
        while let Ok((mut from, _)) = proxy.accept().await {
            let to = target.borrow().clone();
            let mut to = TcpStream::connect(to).await.unwrap();
            tokio::spawn(async move { tokio::io::copy_bidirectional(&mut from, &mut to).await });
        }
    });
    caller.set_validators([address.clone()]);
    let ask = async |how: &'static str| {
        caller.call(&address, NAME, Lane::Urgent, how.into()).await.unwrap()
    };
    assert_eq!(ask("").await, "old");
    move_to.send(nodes[1].address().to_string()).unwrap();
    let follows = async {
        while ask("").await == "old" {
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
        released.notify_one();
    };
    let both = timeout(Duration::from_secs(60), async { tokio::join!(ask("slowly"), follows) });
    assert_eq!(both.await.expect("the calls still go to the old node").0, "old");
}
