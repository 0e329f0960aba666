//! Reading every cell in key order, a slice at a time, to check them.

use kestrel_trie::{Fragment, Key, NodeId};

use super::cells::Cells;
use crate::tree::{CellRef, Cursor, Shape, Snapshot};

/// A report lists at most so many cells.
const LISTED: usize = 1000;

/// What [`Store::check`](crate::Store::check) found.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Report {
    /// The cells that were hashed.
    pub cells: u64,
    /// The leaves held under the head.
    pub leaves: u64,
    /// Those of them whose value is as long as a hash.
    pub hashes: u64,
    /// The subtrees that are not held under the head, damaged ones included.
    pub holes: u64,
    /// How many cells are lost, or fail their checksum or hash. Peers can replace them.
    pub damaged_cells: u64,
    /// The first of those.
    pub damaged: Vec<NodeId>,
    /// Files in which the device has lost a part that a restart or a piece needs.
    /// Maintenance replaces them.
    pub damaged_files: Vec<String>,
}

impl Report {
    /// Whether the store holds all that it says it does.
    pub fn is_sound(&self) -> bool {
        self.damaged_cells == 0 && self.damaged_files.is_empty()
    }
}

/// Hashes about so many bytes of cells, stale ones too, from the one that has the key `from`.
/// Returns where to go on, or `None` at the end.
pub(crate) fn audit(
    cells: &Cells,
    snapshot: &Snapshot,
    from: Key,
    bytes: usize,
    report: &mut Report,
) -> Option<Key> {
    let mut slice = Slice::new(from, bytes);
    slice.add(snapshot.root(), true);
    report.cells += slice.cell_refs.len() as u64;
    report.holes += slice.masks;
    cells.verified(&slice.cell_refs, &mut |number, node| {
        let fragment = node.map(|it| it.to_fragment());
        let node = fragment.as_ref().map(Fragment::root);
        let is_current = u64::from(slice.is_current[number]);
        report.leaves += is_current * node.map_or(0, |node| node.leaves().len() as u64);
        let hashes =
            node.iter().flat_map(|it| it.leaves()).filter(|it| it.value.as_bytes().len() == 32);
        report.hashes += is_current * hashes.count() as u64;
        report.holes += is_current * node.map_or(1, |node| node.stub_count() as u64);
        if node.is_none() {
            report.damaged_cells += 1;
            report
                .damaged
                .extend((report.damaged.len() < LISTED).then_some(slice.cell_refs[number].id));
        }
    });
    slice.next
}

struct Slice {
    from: Key,
    bytes_left: usize,
    next: Option<Key>,
    cell_refs: Vec<CellRef>,
    /// For each reference, whether no mask is above it.
    is_current: Vec<bool>,
    masks: u64,
}

impl Slice {
    fn new(from: Key, bytes: usize) -> Self {
        let (next, cell_refs, is_current, masks) = Default::default();
        Self { from, bytes_left: bytes.max(1), next, cell_refs, is_current, masks }
    }

    fn add(&mut self, cursor: Cursor<'_>, is_current: bool) {
        let first = cursor.position.first_key();
        if first < self.from && !cursor.position.covers(&self.from) {
            return;
        }
        if self.bytes_left == 0 {
            self.next = self.next.or(Some(first));
            return;
        }
        cursor.open(|_, shape| match shape {
            Shape::Branch { children, masked } => {
                self.masks += u64::from(masked && is_current && first >= self.from);
                children.into_iter().for_each(|child| self.add(child, is_current && !masked));
            }
            Shape::Cell(cell) => {
                let bytes = cell.base_bytes() + cell.edit_bytes();
                self.bytes_left = self.bytes_left.saturating_sub(bytes);
                self.cell_refs.push(cell.cell_ref());
                self.is_current.push(is_current);
            }
        });
    }
}
