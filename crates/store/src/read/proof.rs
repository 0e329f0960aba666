//! The proof of many keys, which every vote waits for.
//!
//! The proof is put together depth first, but its pages are fetched breadth first, a stride at a
//! time. So the trips to memory and to the disk overlap, and buckets are hashed side by side.
//! What is not held, or is damaged, comes out as a stub.

use std::collections::VecDeque;
use std::rc::Rc;
use std::sync::Arc;

use kestrel_trie::{Builder, Forest, Fragment, Key, MAX_NODES, Node, NodeId, Position, Side};
use kestrel_trie::{Verifier, View, side_by_side, threads_for};

use crate::cache::Held;
use crate::cursor::{Cursor, Origin};
use crate::error::Result;
use crate::layout::{LEVELS, slot_of};
use crate::link::{Link, link_at};
use crate::page::Page;
use crate::pages::{Access, Pages, STRIDE};
use crate::root::Root;

/// About what a key adds to a large proof.
const NODES_A_KEY: usize = 28;

/// The least proof of sorted `keys` in the version that is `newer` over `stored`.
pub(crate) fn prove(
    pages: &Pages,
    stored: &Root,
    newer: Node<'_>,
    keys: &[Key],
) -> Result<Fragment> {
    let threads = threads_for(keys.len());
    if threads == 1 {
        return walk(pages, stored, newer, keys);
    }
    let runs = keys.chunks(keys.len().div_ceil(threads));
    let parts = side_by_side(runs, |keys| walk(pages, stored, newer, keys));
    let parts = parts.into_iter().collect::<Result<Vec<_>>>()?;
    Ok(parts[0].merge(&parts[1..]))
}

fn walk(pages: &Pages, stored: &Root, newer: Node<'_>, keys: &[Key]) -> Result<Fragment> {
    let builder = Builder::with_capacity(Position::ROOT, NODES_A_KEY * keys.len(), keys.len());
    let wanted = stored.link().map(|link| ((stored.id(), link), keys)).into_iter().collect();
    let mut walk = Walk { pages, builder, levels: vec![Level { wanted, ready: VecDeque::new() }] };
    walk.both(newer, Some(stored.cursor(Origin::Own)), 0, keys)?;
    Ok(walk.builder.finish())
}

struct Walk<'a> {
    pages: &'a Pages,
    builder: Builder,
    levels: Vec<Level<'a>>,
}

/// The pages at one depth that the walk has yet to enter, from left to right.
#[derive(Default)]
struct Level<'a> {
    ready: VecDeque<(&'a Key, Ready)>,
    wanted: VecDeque<((NodeId, Link), &'a [Key])>,
}

enum Ready {
    Page(Arc<Page>),
    Bucket(Rc<Forest>, usize),
    Lost,
}

impl Ready {
    fn cursor(&self) -> Option<Cursor<'_>> {
        match self {
            Self::Page(page) => Some(Cursor::of_page(page, Origin::Own)),
            Self::Bucket(forest, number) => {
                Some(Cursor { node: forest.node(*number)?, links: &[], origin: Origin::Own })
            }
            Self::Lost => None,
        }
    }
}

impl<'a> Walk<'a> {
    /// Follows `newer` for as long as it reveals anything, with the stored trie beside it.
    fn both(
        &mut self,
        newer: Node<'_>,
        stored: Option<Cursor<'_>>,
        depth: usize,
        keys: &'a [Key],
    ) -> Result<()> {
        match (newer.view(), stored) {
            _ if keys.is_empty() => self.builder.push_hash(newer.hash()),
            (View::Stub, Some(stored)) if stored.node.hash() == newer.hash() => {
                self.stored(stored, depth, keys)?;
            }
            (View::Branch(..), Some(stored)) if has_link(stored, depth, keys) => {
                let page = self.enter(depth, keys)?;
                self.both(newer, page.cursor(), depth, keys)?;
            }
            (View::Branch(left, right), Some(stored)) => {
                let (left_keys, right_keys) = Key::split(keys, depth);
                self.both(left, stored.child(Side::Left), depth + 1, left_keys)?;
                self.both(right, stored.child(Side::Right), depth + 1, right_keys)?;
                self.builder.join_as(newer);
            }
            _ => self.builder.push_paths(newer, depth, keys),
        }
        Ok(())
    }

    /// Follows the stored trie alone, below a stub of the newer one.
    fn stored(&mut self, at: Cursor<'_>, depth: usize, keys: &'a [Key]) -> Result<()> {
        match at.node.view() {
            _ if keys.is_empty() || at.links.is_empty() => {
                self.builder.push_paths(at.node, depth, keys);
            }
            View::Branch(left, right) => {
                let (left_keys, right_keys) = Key::split(keys, depth);
                for (node, keys) in [(left, left_keys), (right, right_keys)] {
                    if keys.is_empty() {
                        self.builder.push_hash(node.hash());
                    } else {
                        self.stored(Cursor { node, ..at }, depth + 1, keys)?;
                    }
                }
                self.builder.join_as(at.node);
            }
            View::Stub if has_link(at, depth, keys) => match self.enter(depth, keys)?.cursor() {
                Some(page) if !page.node.is_stub() => self.stored(page, depth, keys)?,
                _ => self.builder.push(at.node),
            },
            _ => self.builder.push(at.node),
        }
        Ok(())
    }

    /// The page at `depth` that these keys pass through. A page is known by the first key that
    /// wanted it, and those that the walk had no need to enter are passed over.
    fn enter(&mut self, depth: usize, keys: &[Key]) -> Result<Ready> {
        let level = depth / LEVELS;
        loop {
            match self.levels[level].ready.pop_front() {
                Some((first, page)) if *first == keys[0] => return Ok(page),
                Some(_) => {}
                None if self.levels[level].wanted.is_empty() => return Ok(Ready::Lost),
                None => self.fetch(level)?,
            }
        }
    }

    /// Makes the next stride of a level ready, and lists what is wanted below it.
    fn fetch(&mut self, level: usize) -> Result<()> {
        self.levels.resize_with(self.levels.len().max(level + 2), Level::default);
        let [this, below, ..] = &mut self.levels[level..] else { unreachable!("it was just made") };
        let stride = this.wanted.len().min(STRIDE);
        let (links, keys): (Vec<_>, Vec<_>) = this.wanted.drain(..stride).unzip();
        let found = self.pages.get_many(&links, Access::Again)?;

        let bytes = found.iter().flatten().filter_map(Held::bucket).map(<[u8]>::len).sum();
        let mut verifier = Verifier::with_capacity(bytes);
        let mut read = |held: &Option<Held>, id| {
            let mut bytes = held.as_ref()?.bucket()?;
            verifier.read(&mut bytes, id, MAX_NODES).ok().filter(|_| bytes.is_empty())
        };
        let numbers: Vec<_> =
            found.iter().zip(&links).map(|(held, (id, _))| read(held, *id)).collect();
        let forest = Rc::new(verifier.finish());

        for (index, held) in found.into_iter().enumerate() {
            let ((id, link), keys) = (links[index], keys[index]);
            let ready = match (held, numbers[index].filter(|number| forest.node(*number).is_some()))
            {
                (Some(Held::Page(page)), _) => {
                    if !page.is_bucket() {
                        page.fragment.root().each_hole(id.position, keys, |id, keys| {
                            let link = link_at(&page.links, id.position);
                            below.wanted.extend(link.map(|link| ((id, link), keys)));
                        });
                    }
                    Ready::Page(page)
                }
                (Some(Held::Bucket(_)), Some(number)) => Ready::Bucket(forest.clone(), number),
                (Some(Held::Bucket(_)), None) => {
                    self.pages.report(&link.key(id)).unwrap_or(Ready::Lost)
                }
                (None, _) => Ready::Lost,
            };
            this.ready.push_back((&keys[0], ready));
        }
        Ok(())
    }
}

#[inline]
fn has_link(at: Cursor<'_>, depth: usize, keys: &[Key]) -> bool {
    let link = || at.links.get(slot_of(&keys[0], depth)).is_some_and(Option::is_some);
    at.node.is_stub() && depth.is_multiple_of(LEVELS) && link()
}
