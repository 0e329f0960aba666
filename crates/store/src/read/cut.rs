//! Cutting a fragment out of a version: a proof of some keys, or a subtree up to a limit.
//!
//! What is not held, or is damaged, comes out as a stub.

use kestrel_trie::{Builder, Fragment, Hash, NodeId, Position, Side};

use crate::cursor::{Cursors, children};
use crate::error::Result;
use crate::layout::fits_bucket;
use crate::pages::Pages;
use crate::want::{Limit, Want};

/// The fragment at `position` of the trie with this root. `None` if no node is known to be there.
pub(crate) fn cut(
    pages: &Pages,
    mut cursors: Cursors<'_>,
    root: Hash,
    position: Position,
    want: Want<'_>,
) -> Result<Option<Fragment>> {
    let mut reader = Reader { pages, builder: Builder::new(position), taken: 0 };
    let found = reader.seek(&mut cursors, 0, NodeId::root(root), position, want)?;
    Ok(found.then(|| reader.builder.finish()))
}

struct Reader<'a> {
    pages: &'a Pages,
    builder: Builder,
    /// Leaves and holes so far.
    taken: usize,
}

impl Reader<'_> {
    /// Goes down to `target` and pushes what is wanted there. False if no node is known there.
    fn seek(
        &mut self,
        cursors: &mut Cursors<'_>,
        run: usize,
        id: NodeId,
        target: Position,
        want: Want<'_>,
    ) -> Result<bool> {
        if id.position == target {
            return self.node(cursors, run, id, want).map(|()| true);
        }
        if cursors.has_link(run, id.position) {
            let pages = self.pages;
            let visit = |mut cursors: Cursors<'_>| self.seek(&mut cursors, 0, id, target, want);
            return cursors.enter(run, id.position, pages, visit);
        }
        let best = cursors.best(run, &id.hash);
        let Some([left, right]) = best.and_then(|best| children(best.node, id.position)) else {
            return Ok(false);
        };
        let turn = target.first_key().side(id.position.depth());
        let (side, child) = if turn == Side::Left { left } else { right };
        cursors.step(run, side, |cursors, run| self.seek(cursors, run, child, target, want))
    }

    /// Pushes what is wanted of the subtree `id`, from whichever cursors know it.
    fn node(
        &mut self,
        cursors: &mut Cursors<'_>,
        run: usize,
        id: NodeId,
        want: Want<'_>,
    ) -> Result<()> {
        let spent = match want {
            Want::Keys(keys) => keys.is_empty(),
            Want::Limit(Limit::Leaves(most)) => self.taken >= most,
            Want::Limit(Limit::Levels(_)) => false,
        };
        if spent {
            self.builder.push_hash(id.hash);
            return Ok(());
        }
        // Below the root, a link always leads to a branch, which the last level would not show.
        let last_level = matches!(want, Want::Limit(Limit::Levels(0)));
        if cursors.has_link(run, id.position) && (!last_level || id.position == Position::ROOT) {
            let pages = self.pages;
            return cursors.enter(run, id.position, pages, |mut cursors| {
                self.node(&mut cursors, 0, id, want)
            });
        }
        let Some(best) = cursors.best(run, &id.hash) else {
            self.taken += 1;
            self.builder.push_hash(id.hash);
            return Ok(());
        };
        let alone = cursors.0.len() == run + 1 && best.links.is_empty();
        let node = best.node;
        match (want, children(node, id.position)) {
            (Want::Keys(keys), _) if alone || node.is_whole() => {
                self.builder.push_paths(node, id.position.depth(), keys);
            }
            (Want::Limit(Limit::Levels(levels)), _) if alone || last_level => {
                self.builder.push_top(node, levels);
            }
            (_, Some(below)) if !(alone && fits_bucket(node)) => {
                for ((side, child), want) in below.into_iter().zip(want.below(id.position)) {
                    cursors.step(run, side, |cursors, run| self.node(cursors, run, child, want))?;
                }
                self.builder.join_as(node);
            }
            _ => {
                self.taken += node.leaves().len() + node.stub_count();
                self.builder.push(node);
            }
        }
        Ok(())
    }
}
