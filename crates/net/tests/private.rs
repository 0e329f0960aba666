//! Private nodes, between real sockets.
#![allow(clippy::unwrap_used)]

use std::{
    future::ready,
    sync::{Arc, Mutex},
    time::Duration,
};

use commonware_cryptography::{Signer, ed25519::PrivateKey};
use kestrel_net::{CallError, CallError::NotAdmitted, Config, Lane, Network, Peer, ServiceId};
use tokio::{
    io::copy_bidirectional,
    net::{TcpListener, TcpStream},
    time::timeout,
};
use tokio_util::io::{InspectReader, InspectWriter};

const ECHO: ServiceId = ServiceId::new("echo");
const SECRET: &[u8] = b"the balance of the treasury";

fn key(index: u64) -> [u8; 32] {
    PrivateKey::from_seed(index).public_key()[..].try_into().unwrap()
}

fn config() -> Config {
    let listen = "127.0.0.1:0".parse().unwrap();
    Config { network_id: [1; 32], listen, advertise: None, seeds: Vec::new() }
}

fn node(index: u64, admitted: Option<&[u64]>) -> Network {
    let admitted = admitted.map(|it| it.iter().copied().map(key).collect());
    let network = Network::bind_as(config(), &PrivateKey::from_seed(index), admitted).unwrap();
    network.register(ECHO, |_, _, request| ready(request));
    network
}

async fn call(from: &Network, to: &Peer, id: ServiceId, request: &[u8]) -> Result<(), CallError> {
    let call = from.call(to, id, Lane::Urgent, request.to_vec().into());
    timeout(Duration::from_mins(1), call).await.unwrap().map(|reply| assert!(reply == request))
}

/// Another address of `to`, and all that passes through it.
async fn tap(to: &Network) -> (Peer, Arc<Mutex<Vec<u8>>>) {
    let (listener, to) = (TcpListener::bind("127.0.0.1:0").await.unwrap(), to.address().clone());
    let (address, heard) = (listener.local_addr().unwrap(), Arc::new(Mutex::new(Vec::new())));
    let all = heard.clone();
    tokio::spawn(async move {
        while let Ok((mut near, _)) = listener.accept().await {
            let (reader, writer) = TcpStream::connect(to.as_str()).await.unwrap().into_split();
            let [up, down] = [all.clone(), all.clone()]
                .map(|all| move |bytes: &[u8]| all.lock().unwrap().extend(bytes));
            let mut far =
                tokio::io::join(InspectReader::new(reader, down), InspectWriter::new(writer, up));
            tokio::spawn(async move { copy_bidirectional(&mut near, &mut far).await });
        }
    });
    (address.into(), heard)
}

#[tokio::test]
async fn nothing_can_be_overheard_between_private_nodes() {
    for admitted in [None, Some(&[0, 1][..])] {
        let (server, caller) = (node(0, admitted), node(1, admitted));
        let (address, heard) = tap(&server).await;
        call(&caller, &address, ECHO, SECRET).await.unwrap();
        let is_overheard = heard.lock().unwrap().windows(SECRET.len()).any(|it| it == SECRET);
        assert_eq!(is_overheard, admitted.is_none());
        call(&caller, &address, ECHO, &vec![7; ServiceId::MAX_REQUEST]).await.unwrap();
    }
}

#[tokio::test]
async fn only_listed_keys_and_validators_are_answered_and_only_while_they_are_that() {
    let server = node(0, Some(&[1, 4]));
    let (own, address) = (PrivateKey::from_seed(0), server.address());
    server.set_keys(&own, vec![(key(2), "127.0.0.1:1".parse().unwrap())]);
    let [listed, validator, stranger, standby] = [1, 2, 3, 0].map(|it| node(it, Some(&[0])));
    let (careless, command) = (node(4, None), Network::bind(config()).unwrap());
    let verdicts = async || {
        let mut answered = Vec::new();
        for caller in [&listed, &validator, &stranger, &standby, &careless, &command] {
            let verdict = call(caller, address, ECHO, SECRET).await;
            answered.push(verdict.inspect_err(|error| assert_eq!(*error, NotAdmitted)).is_ok());
        }
        answered
    };
    assert_eq!(verdicts().await, [true, true, false, true, false, false]);
    server.admit([key(3)].into());
    server.set_keys(&own, Vec::new());
    assert_eq!(verdicts().await, [false, false, true, true, false, false]);

    server.open_to_all(ECHO, |request| request == b"open");
    assert_eq!(call(&command, address, ECHO, b"open").await, Ok(()));
    assert_eq!(call(&command, address, ECHO, SECRET).await, Err(NotAdmitted));
}

#[tokio::test]
async fn a_private_node_tells_no_secret_to_a_key_that_it_does_not_know() {
    let (impostor, caller) = (node(0, None), node(1, Some(&[])));
    assert_eq!(call(&caller, impostor.address(), ECHO, SECRET).await, Err(NotAdmitted));
    assert_eq!(call(&caller, impostor.address(), ECHO.tells_nothing(), b"head").await, Ok(()));
    caller.admit([key(0)].into());
    assert_eq!(call(&caller, impostor.address(), ECHO, SECRET).await, Ok(()));
}

#[tokio::test]
async fn a_listed_node_that_is_not_private_is_answered_only_while_it_is_a_validator() {
    let nodes = [node(0, Some(&[1])), node(1, None), node(2, None), node(3, None)];
    let set = Vec::from_iter((0..).map(key).zip(nodes.iter().map(|it| it.address().clone())));
    let [server, open, ..] = &nodes;
    for (index, node) in (0..).zip(&nodes) {
        node.set_keys(&PrivateKey::from_seed(index), set.clone());
        node.set_validators(set.iter().map(|it| it.1.clone()));
    }
    assert_eq!(call(open, server.address(), ECHO, SECRET).await, Ok(()));
    server.set_keys(&PrivateKey::from_seed(0), set[..1].into());
    assert_eq!(call(open, server.address(), ECHO, SECRET).await, Err(NotAdmitted));
}

#[tokio::test]
async fn validators_work_together_while_only_some_are_private() {
    let nodes = [node(0, Some(&[])), node(1, None)];
    let set = Vec::from_iter((0..).map(key).zip(nodes.iter().map(|it| it.address().clone())));
    for (index, node) in (0..).zip(&nodes) {
        node.set_keys(&PrivateKey::from_seed(index), set.clone());
        node.set_validators(set.iter().map(|it| it.1.clone()));
    }
    for (from, to) in [(1, 0), (0, 1)] {
        assert_eq!(call(&nodes[from], nodes[to].address(), ECHO, SECRET).await, Ok(()));
    }
}

#[tokio::test]
async fn what_a_private_node_tells_a_validator_that_is_not_private_reaches_no_stranger() {
    let nodes = [node(0, Some(&[])), node(1, None)];
    let set = Vec::from_iter((0..).map(key).zip(nodes.iter().map(|it| it.address().clone())));
    for (index, node) in (0..).zip(&nodes) {
        node.set_keys(&PrivateKey::from_seed(index), set.clone());
        node.set_validators(set.iter().map(|it| it.1.clone()));
    }
    let is_told = call(&nodes[1], nodes[0].address(), ECHO, SECRET).await.is_ok();
    let tells = call(&node(2, None), nodes[1].address(), ECHO, SECRET).await.is_ok();
    assert!(!(is_told && tells), "a stranger is answered");
}

#[tokio::test]
async fn a_validator_closes_itself_for_more_than_can_lie_and_goes_on_with_the_open_ones() {
    let nodes = [node(0, Some(&[])), node(1, Some(&[])), node(2, None), node(3, None)];
    let set = Vec::from_iter((0..).map(key).zip(nodes.iter().map(|it| it.address().clone())));
    for (index, node) in (0..).zip(&nodes) {
        node.set_keys(&PrivateKey::from_seed(index), set.clone());
    }
    let stranger = node(4, None);
    // Node 3 meets one that is configured, and one that has only closed itself.
    let calls = [(2, 3), (2, 0), (2, 1), (2, 3), (3, 2), (3, 0)];
    for (step, (from, to)) in calls.into_iter().enumerate() {
        // A node greets its validators by itself, so it learns of each only now.
        let met = calls[..=step].iter().filter(|it| it.0 == from).map(|it| it.1).chain([from]);
        nodes[from].set_validators(met.map(|it| set[it].1.clone()));
        assert_eq!(call(&nodes[from], nodes[to].address(), ECHO, SECRET).await, Ok(()));
        let verdict = call(&stranger, nodes[from].address(), ECHO, SECRET).await;
        assert_eq!(verdict.is_ok(), from == 3 || step < 2, "at step {step}");
    }
}

#[tokio::test]
async fn a_private_node_that_reaches_none_of_its_validators_asks_its_callers_what_is_public() {
    let (away, member) = (node(0, Some(&[])), node(1, Some(&[0])));
    away.set_validators(["127.0.0.1:1".parse().unwrap()]);
    member.set_validators([away.address().clone()]);
    let is_found = || away.peers().iter().any(|it| it.connected && it.peer == *member.address());
    let found = async {
        while !is_found() {
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    };
    timeout(Duration::from_mins(2), found).await.unwrap();
    assert_eq!(call(&away, member.address(), ECHO.tells_nothing(), b"head").await, Ok(()));
    assert_eq!(call(&away, member.address(), ECHO, SECRET).await, Err(NotAdmitted));
    assert_eq!(call(&member, away.address(), ECHO, SECRET).await, Err(NotAdmitted));
}
