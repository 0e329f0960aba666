//! Which range of the head is to be sealed next.
//!
//! A complete range is sealed as soon as any of its keys lacks a recent enough piece. One with holes
//! waits until the imports have stopped, or a fill would seal it again with every chunk.

use kestrel_trie::Position;

use super::Shelf;
use crate::config::Config;
use crate::keys::{Keys, below, share, without};
use crate::params::{
    BLOCKS_A_PIECE, LEAST_SEALED_PART, MIN_PIECE_LIFE_BLOCKS, TURNS_WITHOUT_IMPORTS,
};
use crate::share::Share;
use crate::tree::top::{Kind, Top};
use crate::tree::{Cursor, Reach, Shape, Snapshot};

#[derive(Default)]
pub(crate) struct SealSchedule {
    /// The owner wants a piece of every key at this height or above.
    pub wanted_height: u64,
    /// The head's height at the last turn.
    height: u64,
    /// How many imports there had been then, and for how many turns that has been so.
    imports: (u64, u32),
    /// The range with holes that was looked at last.
    last_partial: Option<Position>,
    /// How many seals in a row did not read back, and how many turns the next one must still wait.
    failures: u32,
    turns_to_wait: u64,
}

impl SealSchedule {
    /// Begins a turn, and returns the keys whose pieces are too old, if they have any. Each new block
    /// earns one turn for pieces that have merely aged, so that an idle chain can drop its blocks too.
    pub fn begin_turn(&mut self, height: u64, imports: u64, shelf: &Shelf) -> Keys {
        let quiet = if imports == self.imports.0 { self.imports.1.saturating_add(1) } else { 0 };
        self.imports = (imports, quiet);
        let life = (BLOCKS_A_PIECE * shelf.len() as u64).max(MIN_PIECE_LIFE_BLOCKS);
        let is_new_block = std::mem::replace(&mut self.height, height) != height;
        let by_age = if is_new_block { height.saturating_sub(life) } else { 0 };
        shelf.lacking_from(self.wanted_height.min(height).max(by_age))
    }

    /// A seal that cannot be read may stay on the disk, so each further one doubles the wait for the next.
    pub fn note_attempt(&mut self, has_read_back: bool) {
        self.turns_to_wait = if has_read_back { 0 } else { 2u64.saturating_pow(self.failures) - 1 };
        self.failures = if has_read_back { 0 } else { self.failures + 1 };
    }

    /// A range in which some of the `due` keys may be held.
    pub fn choose(&mut self, top: &Top, due: &Keys, config: &Config) -> Option<Position> {
        if self.turns_to_wait > 0 {
            self.turns_to_wait -= 1;
            return None;
        }
        let is_due = |position| due.overlaps(&below(position));
        let ranges = ranges(top, config, is_due);
        if let Some((complete, _)) = ranges.iter().find(|(_, missing)| *missing == Share::NONE) {
            return Some(*complete);
        }
        if self.imports.1 < TURNS_WITHOUT_IMPORTS {
            return None;
        }
        let (seen, next) =
            ranges.split_at(ranges.partition_point(|it| Some(it.0) <= self.last_partial));
        self.last_partial = next.iter().chain(seen).map(|it| it.0).find(|range| is_due(*range));
        self.last_partial
    }
}

/// The subtrees of about a run's size of which anything is held, with how much of each is missing. A
/// complete subtree is left out unless it `is_wanted`.
pub(crate) fn ranges(
    top: &Top,
    config: &Config,
    is_wanted: impl Fn(Position) -> bool,
) -> Vec<(Position, Share)> {
    let (mut awaited, mut ranges) = (vec![(top, Position::ROOT)], Vec::new());
    while let Some((top, position)) = awaited.pop() {
        match &top.kind {
            _ if top.missing == Share::ALL
                || (top.missing == Share::NONE && !is_wanted(position)) => {}
            Kind::Branch { children: [left, right], .. }
                if top.sizes.bases + top.sizes.overlay > config.run_bytes() =>
            {
                let at = position.children();
                awaited.extend([(&**right, at.1), (&**left, at.0)]);
            }
            _ => ranges.push((position, top.missing)),
        }
    }
    ranges
}

/// The keys of the complete cells in a `range` that are not stale.
pub(crate) fn complete_keys(snapshot: &Snapshot, range: Position) -> Keys {
    fn add(cursor: Cursor<'_>, keys: &mut Keys) {
        if cursor.missing() == Share::NONE {
            return keys.insert(below(cursor.position));
        }
        cursor.open(|_, shape| {
            if let Shape::Branch { children, masked: false } = shape {
                children.into_iter().for_each(|child| add(child, keys));
            }
        });
    }
    let mut keys = Keys::new();
    snapshot.root().seek(range, Reach::Current, &mut |cursor| add(cursor, &mut keys));
    keys
}

/// Whether a new piece with these `keys` of a `range` is worth its file, for the sake of those that are
/// `due`. A few scattered cells are not, unless an older piece is waiting to be replaced.
pub(crate) fn is_worth_sealing(keys: &Keys, due: &Keys, range: Position, shelf: &Shelf) -> bool {
    let (all, gained) = (Keys::from_iter([below(range)]), without(keys, &without(keys, due)));
    let is_much = *keys == all || share(&gained) >= LEAST_SEALED_PART * share(&all);
    !gained.is_empty() && (is_much || shelf.has_any(&gained))
}
