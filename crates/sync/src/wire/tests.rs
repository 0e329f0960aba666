use std::time::Duration;

use bytes::Bytes;
use kestrel_trie::{Hole, Key, Leaf, NodeId, Position, Value};
use proptest::prelude::*;

use super::*;

const TARGET: Target = Target { height: 0x0102, root: Hash([0xaa; 32]) };

fn leaves(range: std::ops::Range<u32>, value: u8) -> Vec<Leaf> {
    let value = Value::new(&[value]).unwrap();
    range.map(|index| Leaf { key: Key::of(&index.to_be_bytes()), value }).collect()
}

fn id(depth: usize) -> NodeId {
    NodeId { position: Position::of(&Key([0xf1; 32]), depth), hash: Hash([0xbb; 32]) }
}

fn requests() -> Vec<Request> {
    let hole = |depth| Hole { id: id(depth), keys: vec![Key([0xf1; 32])] };
    let subtree = |shape| Request::Subtree { target: TARGET, id: id(12), shape };
    let parts = [id(24).position, id(24).position.next().unwrap()];
    vec![
        Request::Status,
        Request::paths(Purpose::Witness, TARGET, &[hole(0), hole(9)]),
        Request::paths(Purpose::Query, TARGET, &[hole(254), hole(255), hole(256)]),
        Request::Nodes { purpose: Purpose::Query, ids: vec![id(0), id(256)] },
        subtree(Shape::Levels(12)),
        subtree(Shape::Leaves),
        subtree(Shape::Compare(Fingerprints::new(7, &parts.map(|part| (part, TARGET.root))))),
        subtree(Shape::Changes(Parts(parts.into()), Digest::new(7, &leaves(0..20, 0)))),
    ]
}

fn replies() -> Vec<Reply> {
    let bodies = [
        Body::Status(HeldMap::new((0..256).map(|part| part % 3 == 0))),
        Body::Fragments(Bytes::from_static(&[1, 2, 3])),
        Body::Leaves(encode_leaves(leaves(0..3, 0).iter())),
        Body::Refused(Refusal::Pruned { oldest: 5, newest: 125 }),
        Body::Refused(Refusal::Busy { retry_after: Duration::from_millis(300) }),
        Body::Refused(Refusal::NotHeld),
        Body::Refused(Refusal::NotUnderstood),
        Body::Differences(Bytes::from_static(&[0x80])),
        Body::Export(Bytes::from_static(&[4, 0, 0])),
    ];
    let (took, demand) = (Duration::from_millis(9), Demand { rate: 7, shared: true });
    bodies.map(|body| Reply { complete: true, took, demand, body }).into()
}

#[test]
fn messages_come_back_as_they_went() {
    for request in requests() {
        assert_eq!(Request::decode(&request.encode()), Ok(request));
    }
    for reply in replies() {
        assert_eq!(Reply::decode(reply.encode()), Ok(reply));
    }
}

#[test]
fn the_bytes_are_those_of_the_document() {
    let (request, key) = (requests()[1].encode(), [0xf1; 8]);
    let head = [1, 1, 0, 0, 0, 0, 0, 0, 0, 1, 2];
    assert_eq!(request, [&head[..], &[0xaa; 32], &[8, 0], &key, &[9], &key].concat());
    assert_eq!(replies()[4].encode(), [1, 3, 0, 9, 0, 7, 4, 1, 44][..]);
}

#[test]
fn another_version_is_a_clear_error() {
    assert_eq!(Request::decode(&[2, 0]), Err(WireError::Version(2)));
}

#[test]
fn a_request_names_a_bounded_number_of_keys() {
    let hole = |keys| [Hole { id: id(50), keys: vec![Key([0xf1; 32]); keys] }];
    let encoded = |keys| Request::paths(Purpose::Query, TARGET, &hole(keys)).encode();
    assert!(Request::decode(&encoded(MAX_KEYS)).is_ok());
    assert!(Request::decode(&encoded(MAX_KEYS + 1)).is_err());
    let ids = Request::Nodes { purpose: Purpose::Query, ids: vec![id(256); MAX_KEYS] };
    assert!(ids.encode().len() <= MAX_REQUEST_BYTES);
}

#[test]
fn a_digest_is_short_and_seldom_takes_a_new_leaf_for_an_old_one() {
    let (old, mut bytes) = (leaves(0..5000, 0), Vec::new());
    let digest = Digest::new(1, &old);
    digest.encode_into(&mut bytes);
    assert!(bytes.len() < 5000 * 24 / 10);
    assert!(old.iter().all(|leaf| digest.contains(leaf)));
    assert!(leaves(0..100_000, 1).iter().filter(|leaf| digest.contains(leaf)).count() < 12);
}

proptest! {
    #[test]
    fn damaged_messages_are_refused_or_mean_just_what_they_say(
        pick in any::<prop::sample::Index>(),
        edits in prop::collection::vec(any::<(prop::sample::Index, u8)>(), 1..4),
        cut in 0..4_usize,
    ) {
        let damage = |bytes: Bytes| {
            let mut bytes = Vec::from(bytes);
            edits.iter().for_each(|(index, byte)| *index.get_mut(&mut bytes) = *byte);
            bytes.truncate(bytes.len().saturating_sub(cut));
            Bytes::from(bytes)
        };
        let bytes = damage(pick.get(&requests()).encode());
        if let Ok(request) = Request::decode(&bytes) {
            prop_assert_eq!(request.encode(), bytes);
        }
        let bytes = damage(pick.get(&replies()).encode());
        if let Ok(reply) = Reply::decode(bytes.clone()) {
            let _ = decode_leaves(reply.body.data());
            prop_assert_eq!(reply.encode(), bytes);
        }
    }
}
