//! Which keys a version lacks, without reading the pages of those that it has.

use kestrel_trie::{Fragment, Hole, Key, NodeId};

use crate::cache::Held;
use crate::error::Result;
use crate::link::{Link, link_at};
use crate::pages::{Access, Pages, STRIDE};
use crate::root::Root;

/// A subtree, and the keys that pass through it.
type Below<'k, T> = (T, &'k [Key]);

/// The holes on the paths of sorted `keys`, in order, in the version that is `newer` over `stored`.
pub(crate) fn find(
    pages: &Pages,
    stored: &Root,
    newer: &Fragment,
    keys: &[Key],
) -> Result<Vec<Hole>> {
    let mut old = Vec::new();
    match stored.link() {
        _ if keys.is_empty() || stored.is_complete() => {}
        Some(link) => descend(pages, &[((stored.id(), link), keys)], &mut old)?,
        None => old.push((stored.id(), keys)),
    }
    old.sort_unstable_by_key(|(_, keys)| keys[0]);

    // A key is missing only if both lack it, and then from where the deeper of them ends.
    let (mut holes, mut old) = (Vec::with_capacity(old.len()), &old[..]);
    newer.root().each_hole(newer.position(), keys, |stub, keys| {
        let last = &keys[keys.len() - 1];
        while old.first().is_some_and(|(_, old)| old[old.len() - 1] < keys[0]) {
            old = &old[1..];
        }
        for (id, its_keys) in old.iter().take_while(|(_, old)| old[0] <= *last) {
            let is_deeper = id.position.depth() > stub.position.depth();
            let (id, keys) = if is_deeper { (*id, *its_keys) } else { (stub, keys) };
            holes.push(Hole { id, keys: keys.to_vec() });
        }
    });
    Ok(holes)
}

/// Adds the holes below these pages, in no order.
fn descend<'k>(
    pages: &Pages,
    wanted: &[Below<'k, (NodeId, Link)>],
    holes: &mut Vec<Below<'k, NodeId>>,
) -> Result<()> {
    let links: Vec<_> = wanted.iter().map(|(link, _)| *link).collect();
    let mut next = Vec::new();
    for (held, ((id, _), keys)) in pages.get_many(&links, Access::Again)?.iter().zip(wanted) {
        let Some(Held::Page(page)) = held else {
            holes.push((*id, keys));
            continue;
        };
        page.fragment.root().each_hole(id.position, keys, |id, keys| {
            match link_at(&page.links, id.position) {
                Some(link) if link.is_complete() => {}
                Some(link) => next.push(((id, link), keys)),
                None => holes.push((id, keys)),
            }
        });
    }
    next.chunks(STRIDE).try_for_each(|wanted| descend(pages, wanted, holes))
}
