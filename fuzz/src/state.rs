//! Fragments of the trie, and the messages that carry them.

use std::time::Duration;

use bytes::Bytes;
use kestrel_store::{MemoryDisk, Reads};
use kestrel_sync::{
    fuzzing,
    wire::{self, Body, Digest, HeldMap, Purpose, Refusal, Reply, Request, Shape},
};
use kestrel_trie::{Fragment, Hash, Hole, Key, Leaf, NodeId, Position};
use sha2::{Digest as _, Sha256};

use crate::{
    fixture::{self, STATE},
    target::{Target, is_canonical},
};

/// What the keys of a deep fragment begin with.
const PATH: Key = Key([0x5a; 32]);

pub fn targets() -> Vec<Target> {
    let mut all =
        vec![fragments(), requests(), replies(), requests_for_pieces(), replies_with_pieces()];
    all.extend(shared_reads());
    all
}

/// The first byte is the depth at which the fragment hangs.
fn fragments() -> Target {
    let mut twin = PATH;
    twin.0[31] ^= 1;
    let twins = [PATH, twin].map(|key| Leaf { key, ..STATE.leaves()[0] });
    let deep = |depth| Fragment::from_leaves(Position::of(&PATH, depth), &twins).unwrap();
    let seeds = [fixture::proof(), STATE.top(2), deep(230), deep(255)]
        .map(|it| [vec![it.position().depth() as u8], it.encode()].concat());

    Target::new("trie_fragment", seeds.into(), |bytes| {
        let Some((&depth, bytes)) = bytes.split_first() else { return false };
        let id = claimed_id(bytes, Position::of(&PATH, depth.into()));
        let Ok(fragment) = Fragment::verify(bytes, id) else { return false };
        let other = Hash(id.hash.0.map(|byte| byte ^ 1));
        assert!(Fragment::verify(bytes, NodeId { hash: other, ..id }).is_err());
        let keys = [PATH];
        assert_eq!(fragment.prove(id.position, &keys).unwrap().get(&PATH), fragment.get(&PATH));
        assert_eq!(Fragment::stub(id).merge(&[&fragment]).encode(), bytes);
        is_canonical(bytes, Some(fragment.encode()))
    })
}

/// What `bytes` hash to if they are a fragment, by `docs/protocol.md` and with none of its checks.
/// Trusting that lets mutated fragments reach what lies behind the hash.
pub fn claimed_id(bytes: &[u8], position: Position) -> NodeId {
    let tags = || bytes.iter().flat_map(|byte| [6, 4, 2, 0].map(|shift| byte >> shift & 3));
    let mut open = 1;
    let last = tags().position(|tag| {
        open += if tag == 3 { 1 } else { -1 };
        open == 0
    });
    let hash = last.and_then(|last| hash(&mut tags(), &mut &bytes[last / 4 + 1..], position));
    NodeId { position, hash: Hash(hash.unwrap_or_default()) }
}

fn hash(tags: &mut impl Iterator<Item = u8>, body: &mut &[u8], at: Position) -> Option<[u8; 32]> {
    let sha256 = |parts: &[&[u8]]| Some(Sha256::digest(parts.concat()).into());
    match tags.next()? {
        0 => Some([0; 32]),
        1 => {
            let (path, known) = (at.first_key().0, at.depth() / 8);
            let rest = body.split_off(..32 - known)?;
            let length = usize::from(*body.split_off_first()?);
            sha256(&[&[0], &path[..known], rest, body.split_off(..length)?])
        }
        2 => body.split_off(..32)?.try_into().ok(),
        _ if at.depth() == 256 => None,
        _ => {
            let (left, right) = at.children();
            sha256(&[&[1], &hash(tags, body, left)?, &hash(tags, body, right)?])
        }
    }
}

fn requests() -> Target {
    let (id, target) = (STATE.id(), wire::Target { height: 0, root: STATE.hash() });
    let (left, right) = id.position.children();
    let subtree = |shape| Request::Subtree { target, id, shape };
    let seeds = [
        Request::Status,
        Request::paths(Purpose::Witness, target, &STATE.top(2).holes(&fixture::keys())),
        Request::Nodes { purpose: Purpose::Query, ids: STATE.top(1).stubs() },
        subtree(Shape::Levels(3)),
        subtree(Shape::Leaves),
        subtree(Shape::Compare(wire::Fingerprints::new(7, &[(left, id.hash), (right, id.hash)]))),
        subtree(Shape::Changes(wire::Parts(vec![left]), Digest::new(7, &STATE.leaves()[..30]))),
    ];
    let store = fixture::store(MemoryDisk::new());
    Target::new("sync_request", seeds.map(|it| it.encode().into()).into(), move |bytes| {
        let Ok(request) = Request::decode(bytes) else { return false };
        assert!(fuzzing::answer(&store, &request).data().len() <= request.max_reply());
        is_canonical(bytes, Some(request.encode()))
    })
    // An answer is rightly longer than its request.
    .with_slack(wire::MAX_REPLY_BYTES)
}

fn replies() -> Target {
    let (old, new) = STATE.leaves()[..6].split_at(4);
    let head = fixture::store(MemoryDisk::new()).head().unwrap();
    let bodies = [
        Body::Status(HeldMap([0xf0; 32])),
        Body::Fragments(fixture::proof().encode().into()),
        Body::Leaves(wire::encode_leaves(new.iter())),
        Body::Refused(Refusal::Pruned { oldest: 5, newest: 125 }),
        Body::Refused(Refusal::Busy { retry_after: Duration::from_millis(300) }),
        Body::Export(head.export(STATE.id(), 30).unwrap().unwrap().into()),
    ];
    let seeds = bodies.map(|body| Reply {
        complete: true,
        took: Duration::ZERO,
        demand: Default::default(),
        body,
    });
    let keys = fixture::keys();
    Target::new("sync_reply", seeds.map(|it| it.encode().into()).into(), move |bytes| {
        let Ok(reply) = Reply::decode(Bytes::copy_from_slice(bytes)) else { return false };
        let data = reply.body.data();
        is_canonical(data, wire::decode_leaves(data).ok().map(|it| wire::encode_leaves(it.iter())));
        let hole = Hole { id: claimed_id(data, Position::ROOT), keys: keys.clone() };
        for fragment in fuzzing::believed(&reply.body, &hole, old) {
            assert_eq!(fragment.id(), hole.id);
        }
        is_canonical(bytes, Some(reply.encode()))
    })
    // In an export, each stub and each pair of leaves can ask for 250 branches.
    .with_earned(|bytes| match Reply::decode(Bytes::copy_from_slice(bytes)) {
        Ok(Reply { body: Body::Export(data), .. }) => 1024 * data.len(),
        _ => 0,
    })
}

/// Whatever tails a store is handed, it reads the same paths.
fn shared_reads() -> [Target; 2] {
    let (head, mut keys) = (fixture::store(MemoryDisk::new()).head().unwrap(), fixture::keys());
    keys.sort();
    let paths = head.paths(&keys, Reads::All);
    let [request, reply] = fuzzing::shared_read(&paths, 1, &keys);
    let requests = Target::new("share_request", vec![request.to_vec()], |bytes| {
        is_canonical(bytes, fuzzing::shared_request(bytes))
    });
    let replies = Target::new("share_reply", vec![reply.into()], move |bytes| {
        let read = fuzzing::shared_reply(&request, Bytes::copy_from_slice(bytes));
        let Some((tails, reply)) = read else { return false };
        let spliced = head.paths_with(&keys, Reads::All, &tails).0;
        assert_eq!(spliced.to_fragment(), paths.to_fragment());
        is_canonical(bytes, Some(reply))
    });
    [requests, replies]
}

fn requests_for_pieces() -> Target {
    use kestrel_repair::wire::Pieces;
    let seed = Pieces { position: Position::of(&PATH, 9), heights: 3..=8, tip: 9, most_leaves: 64 };
    Target::new("repair_request", vec![seed.encode().into()], |bytes| {
        is_canonical(bytes, Pieces::decode(bytes).map(|it| it.encode()))
    })
}

fn replies_with_pieces() -> Target {
    use kestrel_repair::wire::Reply;
    let seed = Reply(vec![(7, fixture::proof().encode().into())]);
    Target::new("repair_reply", vec![seed.encode().into()], |bytes| {
        is_canonical(bytes, Reply::decode(Bytes::copy_from_slice(bytes)).map(|it| it.encode()))
    })
}
