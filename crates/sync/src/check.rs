//! Turns a peer's bytes into verified nodes, or into a verdict on the peer.
//!
//! Nothing else in this crate makes nodes of a reply.

use std::collections::BTreeSet;

use kestrel_store::verify_export_by;
use kestrel_trie::{Fragment, Fringe, Hole, Leaf, LoosePaths, NodeId, PathsVerifier, Position};

use crate::wire::{self, Body, Extent, MAX_LEAVES, MAX_LEVELS, NOT_HELD, Refusal, end_of};

/// Two nodes for each level that a path can have.
const MAX_NODES_A_KEY: usize = 513;
/// Random keys make 3 nodes a leaf, and keys made to share 64 bits about 50.
const MAX_NODES_A_LEAF: usize = 64;
const MAX_NODES_A_CHUNK: usize = MAX_NODES_A_LEAF * MAX_LEAVES;
const MAX_NODES_A_PAGE: usize = 2 << MAX_LEVELS;

/// Why a call brought nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Failure {
    Unreachable,
    TimedOut,
    Refused(Refusal),
    /// The reply does not decode or does not verify.
    Lie,
    /// Changes do not rebuild the subtree, for a lie, a gap in the peer's state or a digest's false hit.
    Mismatch,
}

/// What a reply to a lookup brought.
#[derive(Debug)]
pub(crate) struct Found {
    pub paths: LoosePaths,
    /// What is still missing for the keys that were asked.
    pub rest: Vec<Hole>,
    /// Whether the server left out something that the request covered.
    pub short: bool,
}

/// Checks the reply to a request for `holes`, which named so many bits of each key, or none if it
/// was by hash.
pub(crate) fn paths(
    body: Body,
    holes: &[Hole],
    extent: Extent,
    bits: Option<usize>,
) -> Result<Found, Failure> {
    let bytes = match body {
        Body::Fragments(bytes) => bytes,
        other => return Err(unexpected(other)),
    };
    let mut bytes = &bytes[..];
    let mut verifier = PathsVerifier::default();
    for hole in holes {
        if let Some(after) = bytes.strip_prefix(&[NOT_HELD]) {
            bytes = after;
            continue;
        }
        let limit = bits.map_or(MAX_NODES_A_PAGE, |_| MAX_NODES_A_KEY * hole.keys.len());
        // No more than a chunk: for all the keys of a request, that is still 128 levels each.
        let limit = limit.min(MAX_NODES_A_CHUNK);
        verifier.read(&mut bytes, hole.id, limit).map_err(|_| Failure::Lie)?;
    }
    let paths = verifier.finish().ok().filter(|_| bytes.is_empty()).ok_or(Failure::Lie)?;
    let mut rest = paths.holes_below(holes);
    rest.retain_mut(|left| {
        left.keys.retain(|key| extent == Extent::Whole || end_of(key) > left.id.position.depth());
        !left.keys.is_empty()
    });
    let asked = BTreeSet::from_iter(holes.iter().filter(|_| !rest.is_empty()).map(|it| it.id));
    let short = (rest.iter())
        .any(|left| left.id.position.depth() <= bits.unwrap_or(0) || asked.contains(&left.id));
    rest.sort_by_key(|hole| hole.id.position);
    Ok(Found { paths, rest, short })
}

/// What an asker holds of a subtree whose changes it asks for.
#[derive(Clone)]
pub(crate) struct Old {
    /// The parts that are said not to have changed, in order.
    pub same: Vec<NodeId>,
    /// The leaves of the other parts.
    pub leaves: Vec<Leaf>,
}

/// Reads the reply to a comparison of so many parts: for each, whether it is said to differ. `None`
/// if the server cannot compare, and has the subtree or some of it.
pub(crate) fn differences(body: Body, parts: usize) -> Result<Option<Vec<bool>>, Failure> {
    match body {
        Body::Differences(bits) if bits.is_empty() => Ok(None),
        Body::Differences(bits) => {
            wire::decode_differences(&bits, parts).map(Some).map_err(|_| Failure::Lie)
        }
        other => Err(unexpected(other)),
    }
}

/// Checks the reply to a request for the subtree `id`, or for its changes since `old`.
///
/// Changes may rebuild a subtree with another hash. The store takes only its parts that are right.
pub(crate) fn subtree(
    hash: impl FnOnce(Position, Fringe<'_>) -> Option<Fragment>,
    body: Body,
    id: NodeId,
    old: Option<Old>,
) -> Result<Fragment, Failure> {
    match (body, old) {
        (Body::Fragments(bytes), _) => {
            let mut bytes = &bytes[..];
            let fragment = Fragment::verify_next(&mut bytes, id, MAX_NODES_A_CHUNK);
            fragment.ok().filter(|_| bytes.is_empty()).ok_or(Failure::Lie)
        }
        (Body::Export(bytes), _) => {
            verify_export_by(hash, &bytes, id, [MAX_LEAVES, MAX_NODES_A_CHUNK / 2])
                .ok_or(Failure::Lie)
        }
        (Body::Leaves(bytes), Some(Old { same, leaves: old })) => {
            // Nothing is ever deleted, so the parts are the old leaves with the new laid over.
            let mut leaves = wire::decode_leaves(&bytes).map_err(|_| Failure::Lie)?;
            leaves.extend(old);
            leaves.sort_by_key(|leaf| leaf.key);
            leaves.dedup_by_key(|leaf| leaf.key);
            let fringe = Fringe { leaves: &leaves, stubs: &same };
            // Two made-up keys can ask for 500 nodes. Real ones like them come with the whole subtree.
            if 2 * fringe.branches_among_leaves(id.position) > MAX_NODES_A_LEAF * leaves.len() {
                return Err(Failure::Mismatch);
            }
            hash(id.position, fringe).ok_or(Failure::Lie)
        }
        (other, _) => Err(unexpected(other)),
    }
}

fn unexpected(body: Body) -> Failure {
    match body {
        Body::Refused(refusal) => Failure::Refused(refusal),
        _ => Failure::Lie,
    }
}

#[cfg(test)]
mod tests {
    use kestrel_trie::{Key, Value};

    use super::*;

    #[test]
    fn only_the_right_changes_rebuild_the_trusted_subtree() {
        let leaf = |key, value| Leaf { key: Key::of(&[key]), value: Value::new(&[value]).unwrap() };
        let trusted = Fragment::from_leaves(Position::ROOT, &[leaf(0, 1), leaf(1, 2)]).unwrap();
        let mend = |changed: &[Leaf]| {
            let old = Old { same: Vec::new(), leaves: vec![leaf(0, 1), leaf(1, 1)] };
            subtree(
                Fragment::from_fringe,
                Body::Leaves(wire::encode_leaves(changed.iter())),
                trusted.id(),
                Some(old),
            )
        };
        assert_eq!(mend(&[leaf(1, 2)]), Ok(trusted.clone()));
        assert_ne!(mend(&[leaf(1, 3)]).unwrap().id(), trusted.id());
        assert_ne!(mend(&[]).unwrap().id(), trusted.id());
    }

    #[test]
    fn a_top_may_be_longer_than_was_asked_for_but_not_shorter() {
        let leaf = |key: u8| Leaf { key: Key::of(&[key]), value: Value::new(&[1]).unwrap() };
        let all =
            Fragment::from_leaves(Position::ROOT, &Vec::from_iter((0..=255).map(leaf))).unwrap();
        let hole = Hole { id: all.id(), keys: vec![wire::top_of(&leaf(7).key, 4)] };
        let is_short = |reply: Fragment| {
            let (body, holes) = (Body::Fragments(reply.encode().into()), [hole.clone()]);
            let found = paths(body, &holes, Extent::Tops, Some(72)).unwrap();
            assert_eq!(found.short, !found.rest.is_empty());
            found.short
        };
        let whole = all.prove(Position::ROOT, &[leaf(7).key]).unwrap();
        assert_eq!([whole.top(3), whole.top(4), whole].map(is_short), [true, false, false]);
    }

    #[test]
    fn leaves_that_would_make_a_huge_subtree_are_not_built() {
        let leaf = |key| Leaf { key, value: Value::new(&[1]).unwrap() };
        let old: Vec<_> = (0..100u8).map(|index| leaf(Key::of(&[index]))).collect();
        let with_twins = |count: usize| {
            let mut twins = old[..count].to_vec();
            twins.iter_mut().for_each(|twin| twin.key.0[31] ^= 1);
            let all = Fragment::from_leaves(Position::ROOT, &[&old[..], &twins].concat()).unwrap();
            let old = Old { same: Vec::new(), leaves: old.clone() };
            subtree(
                Fragment::from_fringe,
                Body::Leaves(wire::encode_leaves(twins.iter())),
                all.id(),
                Some(old),
            )
            .err()
        };
        assert_eq!(with_twins(3), None);
        assert_eq!(with_twins(100), Some(Failure::Mismatch));
    }
}
