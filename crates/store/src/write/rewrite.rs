//! Writing pages again with their nodes unchanged: to free the start of the log, and to cut the
//! links to damaged pages. Each returns the new link to the subtree, or `None` if it is lost.

use kestrel_trie::NodeId;

use super::draft::Draft;
use crate::cache::Held;
use crate::error::Result;
use crate::layout::slot;
use crate::link::Link;
use crate::log::{PageKey, Stamp};
use crate::page::Page;
use crate::pages::Access;

/// A subtree this small is moved whole and in key order, so that a scan finds it in one piece.
const UNIT_BYTES: u64 = 256 << 10;
/// What one call moves, give or take a unit. A finalization may have to wait for it.
const SLICE_BYTES: usize = 1 << 20;

/// Moves a slice of the subtree to the end of the log, oldest first, from before `horizon`.
pub(crate) fn relocate(
    draft: &mut Draft<'_>,
    id: NodeId,
    link: Link,
    horizon: Stamp,
) -> Result<Option<Link>> {
    Ok(relocate_all(draft, &[(id, link)], horizon)?[0])
}

fn relocate_all(
    draft: &mut Draft<'_>,
    subtrees: &[(NodeId, Link)],
    horizon: Stamp,
) -> Result<Vec<Option<Link>>> {
    let found = draft.pages.get_many(subtrees, Access::Once)?;
    let relocate = |(held, (id, link)): (_, &(NodeId, Link))| match held {
        // Its checksum held, and whoever uses the copy will hash it.
        Some(Held::Bucket(bytes)) => {
            Ok(Some(draft.put_bucket(id, |out| out.extend_from_slice(&bytes))))
        }
        Some(Held::Page(page)) => relocate_page(draft, &page, *link, horizon).map(Some),
        None => Ok(None),
    };
    found.into_iter().zip(subtrees).map(relocate).collect()
}

fn relocate_page(draft: &mut Draft<'_>, page: &Page, link: Link, horizon: Stamp) -> Result<Link> {
    let (mut children, mut links) = (page.children(), page.links.to_vec());
    if link.bytes <= UNIT_BYTES {
        for ((child, _), link) in children.iter().zip(relocate_all(draft, &children, horizon)?) {
            links[slot(child.position)] = link;
        }
    } else {
        children.retain(|(_, link)| link.oldest < horizon);
        children.sort_by_key(|(_, link)| link.oldest);
        for (child, link) in children {
            if draft.size() < SLICE_BYTES {
                links[slot(child.position)] = relocate(draft, child, link, horizon)?;
            }
        }
    }
    draft.retire(&link.key(page.fragment.id()));
    Ok(draft.put(Page::new(page.fragment.clone(), &links), Access::Again))
}

/// Leaves no link to any of `damaged`. One of which the cache has a good copy is written again.
pub(crate) fn mend(
    draft: &mut Draft<'_>,
    id: NodeId,
    link: Link,
    damaged: &[PageKey],
) -> Result<Option<Link>> {
    let key = link.key(id);
    let below = |bad: &&PageKey| id.position.contains(&bad.id.position) && bad.stamp <= link.stamp;
    let damaged: Vec<PageKey> = damaged.iter().filter(below).copied().collect();
    if damaged.is_empty() {
        return Ok(Some(link));
    }
    let Some(page) = draft.pages.get(&key, Access::Once)? else { return Ok(None) };
    let mut links = page.links.to_vec();
    for (child, link) in page.children() {
        links[slot(child.position)] = mend(draft, child, link, &damaged)?;
    }
    if *links == *page.links && !damaged.contains(&key) {
        return Ok(Some(link));
    }
    Ok(Some(draft.put(Page::new(page.fragment.clone(), &links), Access::Once)))
}
