//! A store's own pieces: which keys they cover, and which of them newer ones have replaced. No I/O.

pub(crate) mod schedule;

use std::collections::BTreeMap;
use std::sync::Arc;

use kestrel_trie::Position;
use rangemap::RangeMap;

use crate::files::{CellFile, SealName};
use crate::keys::{Edge, Keys, below, overlap, share, without};
use crate::piece::Piece;

/// What a store's [pieces](Piece) come to.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Sealed {
    /// The height of the oldest, whether it can be read or not. The owner must keep all later blocks.
    pub oldest: Option<u64>,
    /// That of the newest. It is above the head's if the end of the log was lost.
    pub newest: Option<u64>,
    /// The part of all keys that have a copy which is not known to be damaged, from 0 to 1.
    pub share: f64,
    /// The same with the copies that are damaged or cannot be read now, since those may yet be of use.
    pub claimed: f64,
    /// If every key has such a copy: each has one at this height or above.
    pub whole_from: Option<u64>,
}

pub(crate) struct Shelved {
    pub piece: Piece,
    /// Keeps on the disk the files in which its cells are, or may be.
    pub files: Vec<Arc<CellFile>>,
    pub seal_bytes: u64,
}

#[derive(Default)]
pub(crate) struct Shelf {
    pieces: BTreeMap<SealName, Shelved>,
    /// The owner's word. `None` if it keeps no blocks.
    synced_blocks: Option<u64>,
    /// Files that may have the only copy of keys without a piece.
    unexplained: Vec<Arc<CellFile>>,
    // The rest follows from those.
    /// The height of the newest sound copy of each key.
    heights: RangeMap<Edge, u64>,
    /// The pieces that newer ones with synced blocks seem to cover.
    replaceable: BTreeMap<SealName, Piece>,
    pub sealed: Sealed,
    pub seal_bytes: u64,
}

impl Shelf {
    pub fn len(&self) -> usize {
        self.pieces.len()
    }

    pub fn has(&self, piece: &Piece) -> bool {
        self.pieces.contains_key(&piece.name())
    }

    /// Those that overlap `within`, newest first.
    pub fn pieces(&self, within: Position) -> impl Iterator<Item = &Piece> {
        let pieces = self.pieces.values().rev().map(|shelved| &shelved.piece);
        pieces.filter(move |piece| overlap(piece.position(), within))
    }

    /// Takes them in place of any with the same names.
    pub fn extend(&mut self, pieces: impl IntoIterator<Item = Shelved>) {
        self.pieces.extend(pieces.into_iter().map(|shelved| (shelved.piece.name(), shelved)));
        self.refresh(Position::ROOT);
    }

    pub fn add(&mut self, shelved: Shelved) {
        let name = shelved.piece.name();
        self.pieces.insert(name, shelved);
        self.refresh(name.position);
    }

    /// For an opening that has lost track of some cells, which a later one may find in these files.
    pub fn keep_until_whole(&mut self, files: Vec<Arc<CellFile>>) {
        self.unexplained = files;
        self.sum_up();
    }

    pub fn set_synced_blocks(&mut self, height: u64) {
        let old = self.synced_blocks.replace(height).unwrap_or(u64::MAX);
        let is_between = |name: &&SealName| (name.height <= old) != (name.height <= height);
        match Vec::from_iter(self.pieces.keys().filter(is_between).copied())[..] {
            [] => {}
            [only] => self.refresh(only.position),
            _ => self.refresh(Position::ROOT),
        }
    }

    /// The keys that have no sound copy at `height` or above.
    pub fn lacking_from(&self, height: u64) -> Keys {
        let all = below(Position::ROOT);
        let older = self.heights.iter().filter(|it| *it.1 < height).map(|it| it.0.clone());
        self.heights.gaps(&all).chain(older).collect()
    }

    /// Whether any of these keys has a sound copy.
    pub fn has_any(&self, keys: &Keys) -> bool {
        keys.iter().any(|stretch| self.heights.overlaps(stretch))
    }

    /// Some pieces that would replace an older one, if they are as sound as they seem.
    pub fn replacements(&self) -> Vec<Piece> {
        let Some(old) = self.replaceable.values().next() else { return Vec::new() };
        let mut left = old.claimed();
        let newer = self.pieces(old.position()).take_while(|new| new.name() > old.name());
        let is_needed = |new: &&Piece| {
            let rest = without(&left, &new.sound());
            std::mem::replace(&mut left, rest) != left
        };
        newer.filter(|new| self.has_synced_block(new)).filter(is_needed).cloned().collect()
    }

    /// The one rule by which a piece goes: all that it may have is in newer pieces whose blocks are
    /// synced, and which have just been `checked` on the device. The caller deletes the seals.
    pub fn take_replaced(&mut self, checked: &[Piece]) -> Vec<Shelved> {
        let checked = Vec::from_iter(checked.iter().filter(|new| self.has_synced_block(new)));
        let is_replaced = |name: &SealName, old: &mut Shelved| {
            let newer = checked.iter().filter(|new| new.name() > *name);
            let mut newer = newer.filter(|new| overlap(new.position(), name.position)).peekable();
            newer.peek().is_some()
                && newer
                    .fold(old.piece.claimed(), |left, new| without(&left, &new.sound()))
                    .is_empty()
        };
        let replaced = Vec::from_iter(self.pieces.extract_if(.., is_replaced).map(|it| it.1));
        // Newer pieces have all that these had, so no key's height changes.
        self.replaceable.retain(|name, _| self.pieces.contains_key(name));
        self.sum_up();
        replaced
    }

    /// Call it whenever a piece at `position` has turned out more or less sound.
    pub fn refresh(&mut self, position: Position) {
        // Positions nest, so no piece reaches out of the largest.
        let region = self.pieces(position).map(Piece::position).fold(position, Position::min);
        self.heights.remove(below(region));
        self.replaceable.retain(|name, _| !region.contains(&name.position));
        let mut replaced = Keys::new();
        for piece in &Vec::from_iter(self.pieces(region).cloned()) {
            if without(&piece.claimed(), &replaced).is_empty() {
                self.replaceable.insert(piece.name(), piece.clone());
            }
            for stretch in piece.sound() {
                let gaps = Vec::from_iter(self.heights.gaps(&stretch));
                self.heights.extend(gaps.into_iter().map(|gap| (gap, piece.height())));
                replaced.extend(self.has_synced_block(piece).then_some(stretch));
            }
        }
        self.sum_up();
    }

    fn sum_up(&mut self) {
        let lacking = self.lacking_from(0);
        let mut unclaimed = lacking.clone();
        for shelved in self.pieces.values().filter(|_| !lacking.is_empty()) {
            shelved.piece.claimed().into_iter().for_each(|stretch| unclaimed.remove(stretch));
        }
        self.sealed = Sealed {
            oldest: self.pieces.first_key_value().map(|(name, _)| name.height),
            newest: self.pieces.last_key_value().map(|(name, _)| name.height),
            share: 1.0 - share(&lacking),
            claimed: 1.0 - share(&unclaimed),
            whole_from: self.heights.iter().map(|it| *it.1).min().filter(|_| lacking.is_empty()),
        };
        self.unexplained.retain(|_| !lacking.is_empty());
        self.seal_bytes = self.pieces.values().map(|shelved| shelved.seal_bytes).sum();
    }

    fn has_synced_block(&self, piece: &Piece) -> bool {
        self.synced_blocks.is_none_or(|synced| piece.height() <= synced)
    }
}
