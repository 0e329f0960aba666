//! Which keys a version lacks, without reading the pages of those that it has.

use kestrel_trie::{Hole, Key, NodeId};

use crate::cursor::{Cursor, Cursors, children};
use crate::error::Result;
use crate::pages::{Access, Pages};

/// Appends the holes below `id` on the paths of sorted keys that all pass through it.
pub(crate) fn find(
    pages: &Pages,
    (cursors, run): (&mut Cursors<'_>, usize),
    id: NodeId,
    keys: &[Key],
    holes: &mut Vec<Hole>,
) -> Result<()> {
    let has_all = |cursor: &Cursor<'_>| {
        let complete = || cursor.link(id.position).is_some_and(|link| link.is_complete());
        cursor.node.hash() == id.hash && (cursor.node.is_whole() || complete())
    };
    if keys.is_empty() || cursors.0[run..].iter().any(has_all) {
        return Ok(());
    }
    if cursors.has_link(run, id.position) {
        let visit = |mut cursors: Cursors<'_>| find(pages, (&mut cursors, 0), id, keys, holes);
        return cursors.enter(run, id.position, (pages, Access::Again), visit);
    }
    let best = cursors.best(run, &id.hash);
    let Some(below) = best.and_then(|best| children(best.node, id.position)) else {
        holes.push(Hole { id, keys: keys.to_vec() });
        return Ok(());
    };
    for ((side, child), keys) in below.into_iter().zip(<[_; 2]>::from(id.position.split(keys))) {
        cursors.step(run, side, |cursors, run| find(pages, (cursors, run), child, keys, holes))?;
    }
    Ok(())
}
