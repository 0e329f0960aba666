//! Building a whole trie from sorted leaves, in memory that does not grow with their number.

use std::num::NonZeroUsize;

use crate::waves::{Wave, Waves};
use crate::{Fragment, Hash, Key, Leaf, Position, Side};

/// How the trie is cut into the pieces that [`build`] hands out. The root does not depend on it.
#[derive(Clone, Copy, Debug)]
pub struct Packing {
    /// Pieces hang at multiples of this depth, and span this many levels.
    pub levels: NonZeroUsize,
    /// But a subtree there with at most this many leaves is one whole piece, however deep.
    pub bucket: NonZeroUsize,
}

/// Why a build stopped.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum BuildError<E> {
    /// This key is not greater than the one before it.
    #[error("leaf {0:?} is repeated or out of order")]
    Unsorted(Key),
    /// The receiver of the pieces failed.
    #[error(transparent)]
    Emit(E),
}

/// Returns the root of the trie that holds `leaves`, and gives `emit` all of it in pieces.
///
/// A piece comes after the pieces that its stubs name, so the root's comes last. A lone leaf is
/// part of its parent's piece.
pub fn build<E>(
    leaves: impl IntoIterator<Item = Leaf>,
    packing: Packing,
    emit: impl FnMut(Fragment) -> Result<(), E>,
) -> Result<Hash, BuildError<E>> {
    let leaves = leaves.into_iter().fuse();
    Stream { leaves, ahead: Vec::new(), taken: 0, packing, emit }.piece(Position::ROOT)
}

struct Stream<I, F> {
    leaves: I,
    /// From `taken` on: leaves that were read and are in no piece yet.
    ahead: Vec<Leaf>,
    taken: usize,
    packing: Packing,
    emit: F,
}

impl<I: Iterator<Item = Leaf>, E, F: FnMut(Fragment) -> Result<(), E>> Stream<I, F> {
    fn piece(&mut self, position: Position) -> Result<Hash, BuildError<E>> {
        let mut waves = Waves::new(position, 0, 0);
        if self.take_whole(&mut waves, position, self.packing.bucket.get())?.is_none() {
            self.branch(&mut waves, position)?;
        }
        let piece = waves.finish().finish();
        let hash = piece.hash();
        (self.emit)(piece).map_err(BuildError::Emit)?;
        Ok(hash)
    }

    fn branch(&mut self, waves: &mut Waves, position: Position) -> Result<Wave, BuildError<E>> {
        let mut push = |child: Position| match self.take_whole(waves, child, 1)? {
            Some(wave) => Ok(wave),
            None if child.depth() % self.packing.levels == 0 => {
                Ok(waves.push_hash(self.piece(child)?))
            }
            None => self.branch(waves, child),
        };
        let (left, right) = (push(position.child(Side::Left))?, push(position.child(Side::Right))?);
        Ok(waves.join(left, right))
    }

    /// Pushes the subtree at `position`, unless it has more than `most` leaves.
    fn take_whole(
        &mut self,
        waves: &mut Waves,
        position: Position,
        most: usize,
    ) -> Result<Option<Wave>, BuildError<E>> {
        self.read_ahead(most + 1)?;
        let ahead = &self.ahead[self.taken..];
        if ahead.get(most).is_some_and(|leaf| position.covers(&leaf.key)) {
            return Ok(None);
        }
        let count = ahead.iter().take_while(|leaf| position.covers(&leaf.key)).count();
        let wave = waves.push_leaves(&ahead[..count], position.depth());
        self.taken += count;
        Ok(Some(wave))
    }

    fn read_ahead(&mut self, wanted: usize) -> Result<(), BuildError<E>> {
        if self.ahead.len() - self.taken >= wanted {
            return Ok(());
        }
        let mut previous = self.ahead.last().map(|leaf| leaf.key);
        self.ahead.drain(..std::mem::take(&mut self.taken));
        for leaf in self.leaves.by_ref().take(16 * wanted) {
            if previous.replace(leaf.key) >= Some(leaf.key) {
                return Err(BuildError::Unsorted(leaf.key));
            }
            self.ahead.push(leaf);
        }
        Ok(())
    }
}
