//! Writing the pages of a new head. Finalizing, importing and jumping are all this one walk.
//!
//! It goes down from the new root for as long as fragments in memory have something to say, and
//! makes each page on the way from all that any cursor knows under the right hash. Beside those
//! paths it links to pages that exist. So knowledge only grows, nothing that is not under the new
//! root is ever written, and a subtree that a jump left unchanged comes back with one link.

use kestrel_trie::{Builder, Fragment, Hash, NodeId, Position};

use super::draft::Draft;
use super::patch::{Change, patch};
use crate::cursor::{Cursor, Cursors, Origin, children};
use crate::error::Result;
use crate::layout::{FANOUT, LEVELS, fits_bucket, slot};
use crate::link::Link;
use crate::page::Page;
use crate::pages::Access;

/// So much of a fragment stays in the processor's cache while its pages are made.
const PREFETCH_NODES: usize = 1024;

/// Adds to `draft` what it takes to store the trie with this root, and returns the link to it.
///
/// `pieces` may hang anywhere, overlap, and come from any version.
pub(crate) fn graft<'a>(
    draft: &mut Draft<'_>,
    root: Hash,
    cursors: Vec<Cursor<'a>>,
    mut pieces: Vec<&'a Fragment>,
) -> Result<Option<Link>> {
    if root == Hash::EMPTY {
        return Ok(None);
    }
    pieces.sort_by_key(|piece| piece.position());
    let mut cursors = Cursors(cursors);
    let below = take_pieces_at(&mut cursors, Position::ROOT, &pieces);
    link_to(draft, &cursors, 0, NodeId::root(root), below)
}

/// Sorted fragments that hang below the walk's position.
type Pieces<'a> = &'a [&'a Fragment];

/// Adds cursors for the pieces that hang at `position`, and returns the rest.
#[inline]
fn take_pieces_at<'a>(
    cursors: &mut Cursors<'a>,
    position: Position,
    mut pieces: Pieces<'a>,
) -> Pieces<'a> {
    while let [piece, rest @ ..] = pieces
        && piece.position() == position
    {
        cursors.0.push(Cursor::of_fragment(piece));
        pieces = rest;
    }
    pieces
}

/// Whether anything here may know more than `best`, which has the right hash.
///
/// A stored trie took in all that the older ones knew when it was written. So of those on disk,
/// only a newer one can have news.
#[inline]
fn has_news(best: &Cursor<'_>, here: &[Cursor<'_>], at: Position, pieces: Pieces<'_>) -> bool {
    let knows_more = |other: &Cursor<'_>| match other.origin {
        Origin::Memory | Origin::Next => other.is_branch(),
        origin => origin < best.origin && (other.is_branch() || other.link(at).is_some()),
    };
    !pieces.is_empty() || here.iter().any(knows_more)
}

/// The link to a page for `id`, found or written. `None` if it is a hole.
fn link_to(
    draft: &mut Draft<'_>,
    cursors: &Cursors<'_>,
    run: usize,
    id: NodeId,
    pieces: Pieces<'_>,
) -> Result<Option<Link>> {
    let here = &cursors.0[run..];
    let stored = here.iter().filter(|cursor| cursor.node.hash() == id.hash);
    let links = stored.filter_map(|cursor| Some((cursor, cursor.link(id.position)?)));
    if let Some((_, complete)) = links.clone().find(|(_, link)| link.is_complete()) {
        // Nothing can add to a subtree that is stored whole.
        return Ok(Some(complete));
    }
    if let Some(change) = plain_change(here, id, pieces) {
        return patch(draft, change).map(Some);
    }
    let (existing, best) =
        (links.min_by_key(|(cursor, _)| cursor.origin), cursors.best(run, &id.hash));
    if best.is_none() && existing.is_none_or(|(at, _)| !has_news(at, here, id.position, pieces)) {
        return Ok(existing.map(|(_, link)| link));
    }
    if let Some(best) = best.filter(|best| best.node.node_count() <= PREFETCH_NODES) {
        best.node.prefetch();
    }
    // The page that the new one supersedes, whatever its hash.
    let old = here.iter().find(|cursor| cursor.origin == Origin::Own).and_then(|own| {
        let link = own.link(id.position)?;
        Some((link, link.key(NodeId { hash: own.node.hash(), ..id })))
    });

    if let Some(best) = best.filter(|best| best.node.is_whole() && fits_bucket(best.node)) {
        old.inspect(|(_, key)| draft.retire(key));
        return Ok(Some(
            draft.put_bucket(&id, |out| best.node.encode_into(id.position.depth(), out)),
        ));
    }
    cursors.enter(run, id.position, draft.pages, |cursors| {
        // Bound anew to shorten its lifetime, so that cursors into `pieces` can join it.
        let mut cursors = cursors;
        let Some(page) = make(draft, &mut cursors, id, pieces)? else { return Ok(None) };
        // Knowledge only grows, so a page with as many nodes and stubs has learnt nothing.
        let same = |own: &Cursor<'_>| {
            own.origin == Origin::Own
                && own.reveals(&id.hash)
                && own.node.node_count() == page.fragment.root().node_count()
                && own.node.stub_count() == page.fragment.root().stub_count()
                && *own.links == *page.links
        };
        Ok(Some(match old {
            Some((link, _)) if cursors.0.iter().any(same) => link,
            _ => {
                old.inspect(|(_, key)| draft.retire(key));
                draft.put(page, Access::Once)
            }
        }))
    })
}

/// The subtree as a block changed it, if nothing else here has anything to add.
fn plain_change<'a>(here: &[Cursor<'a>], id: NodeId, pieces: Pieces<'_>) -> Option<Change<'a>> {
    let next = here.iter().find(|cursor| cursor.origin == Origin::Next && cursor.is_branch())?;
    let own = here.iter().find(|cursor| cursor.origin == Origin::Own);
    let old = own.and_then(|own| Some((own.node.hash(), own.link(id.position)?)));
    let is_spent = |other: &Cursor<'_>| match other.origin {
        Origin::Next => true,
        Origin::Own => !other.is_branch(),
        _ => !other.is_branch() && other.link(id.position).is_none(),
    };
    let is_plain = old.is_some_and(|(_, link)| link.is_complete())
        || (pieces.is_empty() && here.iter().all(is_spent));
    is_plain.then_some(Change { position: id.position, node: next.node, old })
}

/// Puts the page for `id` together. `None` if the only page that knew the node is damaged.
fn make<'a>(
    draft: &mut Draft<'_>,
    cursors: &mut Cursors<'a>,
    id: NodeId,
    pieces: Pieces<'a>,
) -> Result<Option<Page>> {
    let Some(best) = cursors.best(0, &id.hash) else { return Ok(None) };
    let has_pages_below = cursors.0.iter().any(|c| c.is_branch() && !c.links.is_empty());
    if !has_pages_below && fits_bucket(best.node) {
        let nodes = cursors.0.iter().map(|c| c.node).filter(|node| fits_bucket(*node));
        let room =
            nodes.fold((0, 0), |(n, l), node| (n + node.node_count(), l + node.leaves().len()));
        let builder = Builder::with_capacity(id.position, room.0, room.1);
        let bucket = Maker::run(draft, builder, None, cursors, id, pieces)?;
        if fits_bucket(bucket.fragment.root()) {
            return Ok(Some(bucket));
        }
    }
    let builder = Builder::with_capacity(id.position, 2 * FANOUT - 1, 0);
    let bottom = Some(id.position.depth() + LEVELS);
    Maker::run(draft, builder, bottom, cursors, id, pieces).map(Some)
}

/// One page in the making.
struct Maker<'d, 'p> {
    draft: &'d mut Draft<'p>,
    builder: Builder,
    links: [Option<Link>; FANOUT],
    /// The depth at which other pages take over. A bucket has none.
    bottom: Option<usize>,
}

impl<'d, 'p> Maker<'d, 'p> {
    fn run<'a>(
        draft: &'d mut Draft<'p>,
        builder: Builder,
        bottom: Option<usize>,
        cursors: &mut Cursors<'a>,
        id: NodeId,
        pieces: Pieces<'a>,
    ) -> Result<Page> {
        let mut maker = Self { draft, builder, links: [None; FANOUT], bottom };
        maker.node(cursors, 0, id, pieces)?;
        Ok(Page::new(maker.builder.finish(), &maker.links))
    }

    fn node<'a>(
        &mut self,
        cursors: &mut Cursors<'a>,
        run: usize,
        id: NodeId,
        pieces: Pieces<'a>,
    ) -> Result<()> {
        let pieces = take_pieces_at(cursors, id.position, pieces);
        let best = cursors.best(run, &id.hash);
        if self.bottom == Some(id.position.depth()) && best.is_none_or(|best| best.is_branch()) {
            self.links[slot(id.position)] = link_to(self.draft, cursors, run, id, pieces)?;
            self.builder.push_hash(id.hash);
            return Ok(());
        }
        let Some(best) = best else {
            self.builder.push_hash(id.hash);
            return Ok(());
        };
        let settled =
            best.node.is_whole() || !has_news(&best, &cursors.0[run..], id.position, pieces);
        if !best.is_branch() || (settled && self.bottom.is_none()) {
            self.builder.push(best.node);
        } else if let Some(bottom) = self.bottom.filter(|_| settled && !best.links.is_empty()) {
            // This part of an old inner page stands as it is, and its links with it.
            let first = slot(Position::of(&id.position.first_key(), bottom));
            let slots = first..first + (1 << (bottom - id.position.depth()));
            self.links[slots.clone()].copy_from_slice(&best.links[slots]);
            self.builder.push(best.node);
        } else if let Some([left, right]) = children(best.node, id.position) {
            let middle = pieces.partition_point(|piece| piece.position() < right.1.position);
            for ((side, child), pieces) in [(left, &pieces[..middle]), (right, &pieces[middle..])] {
                cursors.step(run, side, |cursors, run| self.node(cursors, run, child, pieces))?;
            }
            self.builder.join_as(best.node);
        }
        Ok(())
    }
}
