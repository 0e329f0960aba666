//! A first state too large for any disk at hand, computed from a seed. For tests of size only.
//!
//! A store with a [`Filler`] keeps the paths that blocks touched, as a joiner does. Each of its
//! holes is a subtree that nothing has touched since height 0, so the filler can compute it, and
//! the store passes for complete. What is computed is merged in by hash, like any other piece.

mod file;
#[cfg(test)]
mod tests;

use std::io;

use kestrel_trie::{Builder, Fragment, Hash, Position};

pub use self::file::{Filler, Recipe};
use crate::want::{Limit, Want};

impl Filler {
    /// `held` is what the store has of `want` at `position`. Returns it with its holes revealed.
    pub(crate) fn complete(
        &self,
        held: Option<Fragment>,
        position: Position,
        want: Want<'_>,
    ) -> io::Result<Option<Fragment>> {
        let mut maker = Maker { filler: self, cell: None, taken: 0 };
        let Some(held) = held else { return maker.piece(position, want) };
        let mut pieces = Vec::new();
        match want {
            Want::Keys(keys) => {
                for hole in held.holes(keys) {
                    pieces.extend(maker.piece(hole.id.position, Want::Keys(&hole.keys))?);
                }
            }
            Want::Limit(limit) => {
                for stub in held.stubs() {
                    let passed = stub.position.depth() - position.depth();
                    let limit = match limit {
                        Limit::Levels(levels) => Limit::Levels(levels.saturating_sub(passed)),
                        Limit::Leaves(_) => limit,
                    };
                    pieces.extend(maker.piece(stub.position, Want::Limit(limit))?);
                }
            }
        }
        Ok(Some(held.merge(&pieces)))
    }
}

/// Cuts pieces out of the first state, from left to right.
struct Maker<'a> {
    filler: &'a Filler,
    /// The last one computed. A touched cell has several holes.
    cell: Option<Fragment>,
    /// Leaves so far.
    taken: usize,
}

impl Maker<'_> {
    /// `None` if there is no node at `position`.
    fn piece(&mut self, position: Position, want: Want<'_>) -> io::Result<Option<Fragment>> {
        let mut builder = Builder::new(position);
        if position.depth() < self.filler.cell_depth() {
            self.push(&mut builder, position, &self.filler.hashes(position)?, want)?;
        } else if !self.push_from_cell(&mut builder, position, want) {
            return Ok(None);
        }
        Ok(Some(builder.finish()))
    }

    /// `row` is the hashes of all the nodes below `position` at some one depth.
    fn push(
        &mut self,
        builder: &mut Builder,
        position: Position,
        row: &[Hash],
        want: Want<'_>,
    ) -> io::Result<()> {
        if self.is_spent(want) {
            builder.push_hash(file::top(row));
        } else if position.depth() == self.filler.cell_depth() {
            self.push_from_cell(builder, position, want);
        } else if row.len() == 1 {
            self.push(builder, position, &self.filler.hashes(position)?, want)?;
        } else {
            let ((left, right), [left_want, right_want]) =
                (position.children(), want.below(position));
            let (left_row, right_row) = row.split_at(row.len() / 2);
            self.push(builder, left, left_row, left_want)?;
            self.push(builder, right, right_row, right_want)?;
            builder.join();
        }
        Ok(())
    }

    fn push_from_cell(&mut self, builder: &mut Builder, at: Position, want: Want<'_>) -> bool {
        if self.is_spent(want) && matches!(want, Want::Limit(Limit::Leaves(_))) {
            return false;
        }
        let position = at.ancestor(self.filler.cell_depth());
        self.cell.take_if(|cell| cell.position() != position);
        let cell = self.cell.get_or_insert_with(|| self.filler.cell(position));
        let Some(node) = cell.node(at) else { return false };
        match want {
            Want::Keys(keys) => builder.push_paths(node, at.depth(), keys),
            Want::Limit(Limit::Levels(levels)) => builder.push_top(node, levels),
            Want::Limit(Limit::Leaves(_)) => builder.push(node),
        }
        self.taken += node.leaves().len();
        true
    }

    fn is_spent(&self, want: Want<'_>) -> bool {
        match want {
            Want::Keys(keys) => keys.is_empty(),
            Want::Limit(Limit::Levels(levels)) => levels == 0,
            Want::Limit(Limit::Leaves(most)) => self.taken >= most,
        }
    }
}
