//! What lies behind the decoders, for `fuzz/`.

use std::time::Instant;

use bytes::Bytes;
use kestrel_store::Store;
use kestrel_trie::{Fragment, Hole, Key, Leaf, LoosePaths, Paths};

use crate::check;
use crate::local::Local;
use crate::serve::answer::Draft;
use crate::tails;
use crate::wire::{Body, Extent, Refusal, Request};

/// What a server answers from the head of its store.
pub fn answer(store: &Store, request: &Request) -> Body {
    let mut draft = Draft::new(request.clone(), store.head().ok_or(Refusal::NotHeld));
    let local = Local::new(store.clone(), 0);
    loop {
        if let Some(body) = draft.step(Instant::now(), &local).expect("a sound store answers") {
            return body;
        }
    }
}

/// All that an asker would believe of `body`, whichever way it had asked for `hole`.
pub fn believed(body: &Body, hole: &Hole, old: &[Leaf]) -> Vec<Fragment> {
    let holes = std::slice::from_ref(hole);
    let found = [Some(64), None].map(|bits| check::paths(body.clone(), holes, Extent::Whole, bits));
    let pieces = found.into_iter().flatten().flat_map(|found| found.paths.fragments());
    let old = check::Old { same: Vec::new(), leaves: old.to_vec() };
    let subtree = check::subtree(Fragment::from_fringe, body.clone(), hole.id, Some(old));
    pieces.chain(subtree.ok().filter(|it| it.id() == hole.id)).collect()
}

/// A request for shared reads, as it is understood.
pub fn shared_request(bytes: &[u8]) -> Option<Bytes> {
    Some(tails::Request::decode(bytes)?.encode())
}

/// The request for the tails of the sorted `keys`, and the reply from these `paths`.
pub fn shared_read(paths: &Paths, depth: usize, keys: &[Key]) -> [Bytes; 2] {
    let request = tails::Request::new(depth, keys);
    let tails =
        request.encode_tails(&Vec::from_iter(request.keys.iter().map(|it| (*it, Some(paths)))));
    let (offer, took) = Default::default();
    [request.encode(), tails::Reply { offer, took, tails }.encode()]
}

/// The tails in a `reply` to that `request`, and the reply as it is understood.
pub fn shared_reply(request: &[u8], reply: Bytes) -> Option<(LoosePaths, Bytes)> {
    let reply = tails::Reply::decode(reply)?;
    Some((tails::Request::decode(request)?.decode_tails(&reply.tails)?, reply.encode()))
}
