//! A server, asked directly.

use std::time::Duration;

use bytes::Bytes;
use kestrel_sync::wire::{
    Body, Digest, Fingerprints, Parts, Purpose, Refusal, Reply, Request, Shape, Target,
};
use kestrel_sync::{Server, ServerConfig};
use kestrel_trie::{Fragment, Hash, Key, NodeId, Position};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tokio::time::sleep;

use crate::chain::Chain;
use crate::world::{server_config, simulate};

fn paths(target: Target, keys: &[Key]) -> Request {
    let holes = Fragment::stub(NodeId::root(target.root)).holes(keys);
    Request::paths(Purpose::Witness, target, &holes)
}

async fn ask(server: &Server, caller: u64, request: &Request) -> Body {
    Reply::decode(server.handle(caller, request.encode()).await).unwrap().body
}

#[test]
fn refusals_say_why() {
    simulate(async {
        let chain = Chain::new(3, 5000, 4, 0.0);
        let (genesis, keys) = (Target::of(&chain.store.head().unwrap()), chain.keys());
        (0..10).for_each(|_| drop(chain.grow(10)));
        let small = ServerConfig { bytes_a_second: 100_000, ..server_config() };
        let server = Server::new(chain.store.clone(), small).unwrap();
        let refusal = async |target, keys: &[Key]| match ask(&server, 0, &paths(target, keys)).await
        {
            Body::Refused(refusal) => Some(refusal),
            _ => None,
        };

        assert_eq!(
            refusal(genesis, &keys[..1]).await,
            Some(Refusal::Pruned { oldest: 6, newest: 10 })
        );
        for height in [10, 11, u64::MAX] {
            let unknown = Target { height, root: Hash([1; 32]) };
            assert_eq!(refusal(unknown, &keys[..1]).await, Some(Refusal::NotHeld));
        }
        let head = Target::of(&chain.store.head().unwrap());
        assert_eq!(refusal(head, &keys[..4000]).await, None);
        let Some(Refusal::Busy { retry_after }) = refusal(head, &keys[..1]).await else {
            panic!("served past the budget")
        };
        sleep(retry_after + Duration::from_millis(1)).await;
        assert_eq!(refusal(head, &keys[..1]).await, None);
    });
}

#[test]
fn a_late_server_gives_witnesses_but_no_fill() {
    simulate(async {
        let chain = Chain::new(3, 5000, 4, 0.0);
        let target = Target::of(&chain.store.head().unwrap());
        let chunk =
            Request::Subtree { target, id: NodeId::root(target.root), shape: Shape::Leaves };
        let server = Server::new(chain.store.clone(), server_config()).unwrap();
        server.withhold_fill();
        let witness = ask(&server, 0, &paths(target, &chain.keys()[..10])).await;
        assert!(matches!(witness, Body::Fragments(_)));
        let Body::Refused(Refusal::Busy { retry_after }) = ask(&server, 0, &chunk).await else {
            panic!("it served the fill")
        };
        sleep(retry_after).await;
        assert!(matches!(ask(&server, 0, &chunk).await, Body::Export(_)));
    });
}

#[test]
fn what_a_herd_asks_is_built_once() {
    simulate(async {
        let chain = Chain::new(3, 5000, 4, 0.0);
        let server = Server::new(chain.store.clone(), server_config()).unwrap();
        let request = paths(Target::of(&chain.store.head().unwrap()), &chain.keys()[..100]);
        let first = ask(&server, 0, &request).await;
        for caller in 1..50 {
            assert_eq!(ask(&server, caller, &request).await, first);
        }
        assert_eq!(server.stats().shared, 49);
    });
}

#[test]
fn any_request_gets_a_bounded_reply() {
    simulate(async {
        let (chain, mut rng) = (Chain::new(3, 300, 4, 1.0), ChaCha8Rng::seed_from_u64(3));
        let keys = chain.grow(3000).keys();
        let target = Target::of(&chain.store.head().unwrap());
        let server = Server::new(chain.store.clone(), server_config()).unwrap();
        for round in 0..5000 {
            let key = keys[rng.random_range(0..keys.len())];
            let depth = [0, 8, 256].map(|most| rng.random_range(0..=most))[round % 3];
            let id = NodeId { position: Position::of(&key, depth), hash: target.root };
            let subtree = |shape| Request::Subtree { target, id, shape };
            let request = match rng.random_range(0..6) {
                0 => Request::paths(Purpose::Query, target, &Fragment::stub(id).holes(&keys[..40])),
                1 => Request::Nodes { purpose: Purpose::Query, ids: vec![id; 3] },
                2 => subtree(Shape::Levels(rng.random_range(0..14))),
                3 => subtree(Shape::Changes(Parts(vec![id.position]), Digest::new(0, &[]))),
                4 => subtree(Shape::Compare(Fingerprints::new(0, &[(id.position, id.hash)]))),
                _ => subtree(Shape::Leaves),
            };
            let mut bytes = Vec::from(request.encode());
            for _ in 0..rng.random_range(0..3) {
                let place = rng.random_range(0..bytes.len());
                bytes[place] = rng.random();
            }
            let most = Request::decode(&bytes).unwrap_or(Request::Status).max_reply();
            let reply = server.handle(round, Bytes::from(bytes)).await;
            assert!(reply.len() <= most && Reply::decode(reply).is_ok());
            sleep(Duration::from_millis(10)).await;
        }
    });
}

#[test]
fn a_stranger_that_claims_to_be_urgent_spends_nothing_of_what_witnesses_have() {
    simulate(async {
        let chain = Chain::new(3, 5000, 4, 0.0);
        let small = ServerConfig { bytes_a_second: 100_000, ..server_config() };
        let server = Server::new(chain.store.clone(), small).unwrap();
        let (head, keys) = (Target::of(&chain.store.head().unwrap()), chain.keys());
        server.handle_stranger(Purpose::Query, 0, paths(head, &keys[..4000]).encode()).await;
        assert!(matches!(ask(&server, 1, &paths(head, &keys[..1])).await, Body::Fragments(_)));
    });
}

#[test]
fn paths_under_an_old_version_come_in_several_steps_and_are_the_same() {
    simulate(async {
        let chain = Chain::new(3, 5000, 20, 0.0);
        let genesis = Target::of(&chain.store.head().unwrap());
        let request = paths(genesis, &chain.keys()[..1100]);
        let server = || Server::new(chain.store.clone(), server_config()).unwrap();
        let Body::Fragments(at_the_head) = ask(&server(), 0, &request).await else { panic!() };
        (0..10).for_each(|_| drop(chain.grow(100)));
        assert_eq!(ask(&server(), 0, &request).await.data(), &at_the_head[..]);
    });
}
