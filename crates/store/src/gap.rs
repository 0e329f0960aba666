//! Where the log has lost changes of blocks.
//!
//! The store cannot make up for them, but an owner that has the blocks can, if it knows which they are.
//! Only a recovery sees that, and the next one may begin later in the log. So each gap is kept as the name of an
//! empty file until the head is complete. It is a hint, and nothing that the store does depends on it.

use std::fmt;

use kestrel_trie::{Key, Position};

/// A place among the changes of all blocks, which the log has by block and then by key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Place {
    height: u64,
    /// The first eight bytes of a key.
    prefix: u64,
}

impl Place {
    /// Before all changes.
    pub const FIRST: Self = Self { height: 0, prefix: 0 };
    /// After all changes.
    pub const LAST: Self = Self { height: u64::MAX, prefix: u64::MAX };

    /// That of the change which the block of this `height` made to `key`.
    pub fn of(height: u64, key: &Key) -> Self {
        let [prefix, ..] = key.0.as_chunks().0 else { unreachable!("a key has 32 bytes") };
        Self { height, prefix: u64::from_be_bytes(*prefix) }
    }

    /// That of its block.
    pub fn height(self) -> u64 {
        self.height
    }

    pub(crate) fn start_of_block(height: u64) -> Self {
        Self { height, prefix: 0 }
    }

    /// The first after the changes that a block made below `position`.
    pub(crate) fn after(height: u64, position: Position) -> Self {
        let next = position.next().map(|next| Self::of(height, &next.first_key()));
        next.unwrap_or(Self::start_of_block(height.saturating_add(1)))
    }
}

/// A stretch of changes that the log has lost. A range that had been merged since has them all the same.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Gap {
    /// The first that is lost, or an earlier place if the log is lost from its beginning.
    pub start: Place,
    /// The first that is not.
    pub end: Place,
    /// The frame in which it ends.
    pub(crate) sequence: u64,
}

impl Gap {
    pub(crate) fn parse(text: &str) -> Option<Self> {
        let mut numbers = text.split('-').map(|number| u64::from_str_radix(number, 16).ok());
        let sequence = numbers.next()??;
        let mut place = || Some(Place { height: numbers.next()??, prefix: numbers.next()?? });
        Some(Self { start: place()?, end: place()?, sequence })
    }
}

impl fmt::Display for Gap {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:016x}", self.sequence)?;
        [self.start, self.end]
            .iter()
            .try_for_each(|it| write!(f, "-{:x}-{:x}", it.height, it.prefix))
    }
}
