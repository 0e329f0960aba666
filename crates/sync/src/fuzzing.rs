//! What lies behind the decoders, for `fuzz/`.

use std::time::Instant;

use kestrel_store::Store;
use kestrel_trie::{Fragment, Hole, Leaf};

use crate::check;
use crate::local::Local;
use crate::serve::answer::Draft;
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
