//! Callers that ask a server for all that they can get, beside one that is modest.

use bytes::Bytes;
use futures::poll;
use kestrel_sync::wire::{Body, MAX_KEYS, Purpose, Refusal, Reply, Request, Shape, Target};
use kestrel_sync::{Server, ServerConfig, Threads};
use kestrel_trie::{Fragment, Hash, Key, NodeId, Position};
use tokio::time::{Instant, sleep, timeout};

use crate::chain::{Chain, open};
use crate::world::{SECOND, millis, server_config, simulate};

fn paths(chain: &Chain, purpose: Purpose, keys: usize) -> Bytes {
    let target = Target::of(&chain.store.head().unwrap());
    let keys: Vec<_> = (0..keys).map(|_| chain.random_key()).collect();
    Request::paths(purpose, target, &Fragment::stub(NodeId::root(target.root)).holes(&keys))
        .encode()
}

fn is_served(reply: Bytes) -> bool {
    matches!(Reply::decode(reply).unwrap().body, Body::Fragments(_))
}

/// A server on real threads, whose CPU time counts, with a long window of versions. And the
/// dearest request by hash: for nodes that are in none of them.
fn unknown_nodes() -> (Chain, Server, Bytes) {
    let chain = Chain::new(3, 20_000, 120, 0.0);
    (0..120).for_each(|_| drop(chain.grow(20)));
    let config = ServerConfig { threads: Threads::Dedicated, cores: 0.05, ..server_config() };
    let server = Server::new(chain.store.clone(), config).unwrap();
    let id = |index: usize| {
        let key = Key::of(&index.to_le_bytes());
        NodeId { position: Position::of(&key, 40), hash: Hash(key.0) }
    };
    let ids = (0..MAX_KEYS).map(id).collect();
    (chain, server, Request::Nodes { purpose: Purpose::Witness, ids }.encode())
}

#[tokio::test]
async fn one_request_for_unknown_nodes_does_not_shut_others_out() {
    let (chain, server, dearest) = unknown_nodes();
    server.handle("attacker", dearest).await;
    assert!(is_served(server.handle("honest", paths(&chain, Purpose::Witness, 1)).await));
}

#[tokio::test]
async fn a_caller_that_hangs_up_pays_for_what_was_done_and_no_more_is() {
    let (_chain, server, dearest) = unknown_nodes();
    let mut call = Box::pin(server.handle("attacker", dearest));
    let _ = poll!(&mut call);
    // From here on nobody attends to the call. The bill must come all the same.
    let billed = async {
        while server.stats().cpu.is_zero() {
            sleep(millis(5)).await;
        }
    };
    timeout(20 * SECOND, billed).await.expect("the work was not billed");
    drop(call);
    let spent = server.stats().cpu;
    sleep(millis(100)).await;
    assert_eq!(server.stats().cpu, spent);
}

#[tokio::test]
async fn a_stranger_is_stopped_for_its_use_of_the_disk_although_that_takes_little_cpu_time() {
    let chain = Chain::new(3, 100_000, 4, 0.0);
    let server = slow_server(&chain, 5);
    let stranger = async |keys| {
        let request = paths(&chain, Purpose::Query, keys);
        Reply::decode(server.handle_stranger(Purpose::Query, 1, request).await).unwrap().body
    };
    assert!(matches!(stranger(1).await, Body::Fragments(_)));
    assert!(matches!(stranger(MAX_KEYS).await, Body::Refused(Refusal::Busy { .. })));
    assert!(is_served(server.handle(2, paths(&chain, Purpose::Query, 1)).await));
}

/// A server with CPU time to spare, whose disk takes so long for each read.
fn slow_server(chain: &Chain, read_millis: u64) -> Server {
    let disk = chain.first_state();
    let config = ServerConfig { threads: Threads::Dedicated, cores: 100.0, ..server_config() };
    let server = Server::new(open(disk.clone(), 4), config).unwrap();
    disk.set_read_time(millis(read_millis));
    server
}

#[tokio::test]
async fn a_validator_is_stopped_for_its_use_of_the_disk_but_others_are_served() {
    let chain = Chain::new(3, 100_000, 4, 0.0);
    let server = slow_server(&chain, 3);
    let ask = async |caller, keys| {
        is_served(server.handle(caller, paths(&chain, Purpose::Witness, keys)).await)
    };
    assert!(!ask("traitor", MAX_KEYS).await);
    assert!(ask("honest", 1).await);
}

/// A known issue: the server cannot tell that its disk has nothing else to do.
#[tokio::test]
#[should_panic(expected = "the joiner is refused")]
async fn a_slow_disk_that_is_idle_serves_all_queries_of_a_busy_joiner() {
    let chain = Chain::new(3, 100_000, 4, 0.0);
    let server = slow_server(&chain, 3);
    for _ in 0..10 {
        let reply = server.handle("joiner", paths(&chain, Purpose::Query, 2000)).await;
        assert!(is_served(reply), "the joiner is refused");
    }
}

#[tokio::test]
async fn a_search_by_hash_is_stopped_for_its_use_of_the_disk() {
    let chain = Chain::new(3, 100_000, 4, 0.0);
    let id = |key: Key| NodeId { position: Position::of(&key, 14), hash: Hash(key.0) };
    let ids = (0..MAX_KEYS).map(|_| id(chain.random_key())).collect();
    let request = Request::Nodes { purpose: Purpose::Query, ids }.encode();
    let reply = slow_server(&chain, 2).handle_stranger(Purpose::Query, 1, request).await;
    assert!(matches!(Reply::decode(reply).unwrap().body, Body::Refused(Refusal::Busy { .. })));
}

#[test]
fn a_stranger_gets_the_same_paths_as_a_validator() {
    simulate(async {
        let chain = Chain::new(3, 5000, 4, 0.0);
        let server = Server::new(chain.store.clone(), server_config()).unwrap();
        let request = paths(&chain, Purpose::Query, 1000);
        let body = |reply| Reply::decode(reply).unwrap().body;
        let validators = body(server.handle(1, request.clone()).await);
        assert!(matches!(validators, Body::Fragments(_)));
        assert_eq!(body(server.handle_stranger(Purpose::Query, 2, request).await), validators);
    });
}

/// Whether a validator is always served, for each purpose, while so many others flood the server.
fn validator_is_served(flooders: u64, are_validators: bool) -> [bool; 3] {
    simulate(async {
        let chain = Chain::new(3, 5000, 4, 0.0);
        let config = ServerConfig { bytes_a_second: 2_000_000, ..server_config() };
        let server = Server::new(chain.store.clone(), config).unwrap();
        for caller in 1..=flooders {
            let (server, request) = (server.clone(), paths(&chain, Purpose::Witness, 500));
            tokio::spawn(async move {
                loop {
                    match are_validators {
                        true => server.handle(caller, request.clone()).await,
                        false => {
                            server.handle_stranger(Purpose::Query, caller, request.clone()).await
                        }
                    };
                    sleep(millis(10)).await;
                }
            });
        }
        let target = Target::of(&chain.store.head().unwrap());
        let top =
            Request::Subtree { target, id: NodeId::root(target.root), shape: Shape::Levels(4) };
        sleep(5 * SECOND).await;
        let (mut always, end) = ([true; 3], Instant::now() + 5 * SECOND);
        while Instant::now() < end {
            let asked = [
                paths(&chain, Purpose::Witness, 10),
                paths(&chain, Purpose::Query, 1),
                top.encode(),
            ];
            for (always, request) in always.iter_mut().zip(asked) {
                *always &= is_served(server.handle(0u64, request).await);
            }
            sleep(millis(233)).await;
        }
        always
    })
}

#[test]
fn strangers_take_nothing_from_a_validator() {
    assert_eq!(validator_is_served(128, false), [true; 3]);
}

#[test]
fn validators_that_flood_with_witnesses_leave_room_for_the_others() {
    assert_eq!(validator_is_served(1, true), [true; 3]);
    assert_eq!(validator_is_served(20, true), [true; 3]);
}
