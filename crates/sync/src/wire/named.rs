//! Names by which a proof can be asked for before its keys are known.

use kestrel_trie::{Key, Position};

/// Names a set of keys under one version, such as those of a block. Both ends must choose it alike,
/// and it means nothing to this crate.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Tag(pub [u8; 32]);

/// A sixteenth of the key space. All askers cut it alike, so a server builds each reply once.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Range(u8);

impl Range {
    /// The depth of the subtrees that are the ranges.
    pub const DEPTH: usize = 4;

    /// The range of the keys that begin with these four bits.
    pub fn new(index: u8) -> Option<Self> {
        (index < 1 << Self::DEPTH).then_some(Self(index))
    }

    /// All of them, in order.
    pub fn all() -> impl Iterator<Item = Self> {
        (0..1 << Self::DEPTH).map(Self)
    }

    /// The range in which `key` lies.
    pub fn of(key: &Key) -> Self {
        Self(key.0[0] >> (8 - Self::DEPTH))
    }

    /// Its keys' first four bits.
    pub fn index(self) -> u8 {
        self.0
    }

    /// Those of `sorted` that lie in it.
    pub fn select(self, sorted: &[Key]) -> &[Key] {
        Position::of(&Key([self.0 << (8 - Self::DEPTH); 32]), Self::DEPTH).select(sorted)
    }
}
