//! What a block does to a complete subtree. That is nearly all that a full node ever writes.
//!
//! The subtree has the hash that the block began with, and so the same nodes all the way down. Its cells
//! therefore need not be read: their edits follow from the block's flat paths alone. Only for the other
//! subtrees are those turned into fragments.

use kestrel_trie::{Change, Fragment, NodeId, Position, Update};

use crate::cell::Editor;
use crate::config::Config;
use crate::log::record::{self, Batch, Content};
use crate::params::{MAX_PART_LEVELS, MOST_PREFETCHED_KEYS};
use crate::share::Share;
use crate::slots::{SLOT_DEPTH, Slots};
use crate::tree::{CellAt, Cursor, Reach, Shape, Snapshot};

const _: () = assert!(SLOT_DEPTH >= MAX_PART_LEVELS);

/// Whether the subtree at `cursor` is complete, and is what the `update` began with.
pub(super) fn takes_edits(cursor: Cursor<'_>, update: &Update) -> bool {
    cursor.missing() == Share::NONE
        && update.before().hash_at(cursor.position) == Some(cursor.hash())
}

/// The paths before the `update` and after it, without most of those that `old` [takes as edits](takes_edits),
/// and with only the top branch of each `logged` slot.
pub(super) fn fragments(update: &Update, old: &Snapshot, logged: Slots) -> [Fragment; 2] {
    let is_needed = |position: Position| {
        let is_edited = &mut |it: Cursor<'_>| it.position == position && takes_edits(it, update);
        !logged.any_from(position.ancestor(SLOT_DEPTH))
            && old.root().seek(position, Reach::Stale, is_edited) != Some(true)
    };
    let depth = SLOT_DEPTH + usize::from(!logged.is_empty());
    [update.before(), update.after()].map(|paths| paths.cut(depth, is_needed))
}

pub(super) struct Edits<'a, F> {
    pub config: &'a Config,
    pub update: &'a Update,
    pub records: &'a mut Batch,
    /// Gets each cell that has grown too large, or has too many edits, and must be written anew.
    pub overfull: F,
    pub bytes: &'a mut Vec<u8>,
}

impl<F: FnMut(&CellAt<'_>)> Edits<'_, F> {
    /// Records the edits of a subtree that [takes them](takes_edits).
    pub fn record(&mut self, cursor: Cursor<'_>) {
        let changes = Vec::from_iter(self.update.changes(cursor.position));
        let Some(first) = changes.first() else { return };
        let leaf = Position::of(&first.leaf.key, first.depth);
        // Most cells have the depth of the first.
        let depth = cursor.seek(leaf, Reach::Current, &mut |cell| cell.position.depth());
        changes.iter().for_each(|change| change.prefetch(depth.unwrap_or(0)));
        self.follow(cursor, &changes, false);
    }

    fn follow(&mut self, cursor: Cursor<'_>, changes: &[Change<'_>], mut is_prefetched: bool) {
        if changes.is_empty() {
            return;
        }
        if !is_prefetched && changes.len() <= MOST_PREFETCHED_KEYS {
            is_prefetched = cursor.prefetch(changes);
        }
        cursor.follow(changes, |_, _| ()).open(|cursor, shape| match shape {
            Shape::Cell(cell) => self.edit(&cell, changes),
            Shape::Branch { children: [left, right], .. } => {
                let changes = cursor.position.split(changes);
                self.follow(left, changes.0, is_prefetched);
                self.follow(right, changes.1, is_prefetched);
            }
        });
    }

    fn edit(&mut self, cell: &CellAt<'_>, changes: &[Change<'_>]) {
        let NodeId { position, .. } = cell.id;
        assert!(cell.missing == Share::NONE, "edits that are made without a read fit no holes");
        self.bytes.clear();
        Editor::new(position, self.bytes).update(changes);
        let edits = cell.edit_bytes() + self.bytes.len();
        if !self.config.takes_edits(cell.base_bytes(), edits, position) {
            return (self.overfull)(cell);
        }
        let hash = changes[0].hash_at(position.depth());
        let hash = hash.or_else(|| self.update.after().hash_at(position));
        let hash = hash.expect("a block reveals what it changes");
        let content = Content::Edited(self.bytes);
        self.records.push(position, record::Change::Cell { hash, missing: Share::NONE, content });
    }
}
