//! Going through a whole trie from its sorted leaves, in memory that does not grow with their number.

use crate::{Fragment, Hash, Key, Leaf, Position};

/// This key is not greater than the one before it.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("leaf {0:?} is repeated or out of order")]
pub struct Unsorted(pub Key);

/// The root of the trie that holds `leaves`.
pub fn root(leaves: impl IntoIterator<Item = Leaf>) -> Result<Hash, Unsorted> {
    let subtree = |position, leaves: Vec<Leaf>| {
        Fragment::from_leaves(position, &leaves).expect("they were cut there").hash()
    };
    fold(leaves, 1024, subtree, |left, right| Hash::of_branch(&left, &right))
}

/// Cuts the trie that holds `leaves` into the largest subtrees of at most `max_leaves` leaves, and
/// gives each to `subtree`, from left to right. `branch` joins the results up to the root.
pub fn fold<T>(
    leaves: impl IntoIterator<Item = Leaf>,
    max_leaves: usize,
    mut subtree: impl FnMut(Position, Vec<Leaf>) -> T,
    branch: impl Fn(T, T) -> T,
) -> Result<T, Unsorted> {
    assert!(max_leaves > 0, "a lone leaf has no branch");
    let mut stream = Stream { leaves: leaves.into_iter().fuse(), ahead: Vec::new(), max_leaves };
    stream.fold(Position::ROOT, &mut subtree, &branch)
}

struct Stream<I> {
    leaves: I,
    /// Those that were read and are in no subtree yet.
    ahead: Vec<Leaf>,
    max_leaves: usize,
}

impl<I: Iterator<Item = Leaf>> Stream<I> {
    fn fold<T>(
        &mut self,
        position: Position,
        subtree: &mut impl FnMut(Position, Vec<Leaf>) -> T,
        branch: &impl Fn(T, T) -> T,
    ) -> Result<T, Unsorted> {
        // One leaf more than fits is read, so one is always left to compare the next with.
        while self.ahead.len() <= self.max_leaves
            && let Some(leaf) = self.leaves.next()
        {
            if self.ahead.last().is_some_and(|last| last.key >= leaf.key) {
                return Err(Unsorted(leaf.key));
            }
            self.ahead.push(leaf);
        }
        let count = self.ahead.partition_point(|leaf| position.covers(&leaf.key));
        if count > self.max_leaves {
            let (left, right) = position.children();
            let left = self.fold(left, subtree, branch)?;
            return Ok(branch(left, self.fold(right, subtree, branch)?));
        }
        let rest = self.ahead.split_off(count);
        Ok(subtree(position, std::mem::replace(&mut self.ahead, rest)))
    }
}
