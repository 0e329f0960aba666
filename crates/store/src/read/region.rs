//! Comparing a subtree with another store's copy of it, so that only the cells that differ are read.
//!
//! The hashes of cells are in memory, also those of stale cells from before a jump. So one store can
//! list them, the other can look up its own hashes at those positions, and neither reads a cell.

use std::sync::Arc;

use kestrel_trie::{Hash, Leaf, NodeId, Position};

use super::cells::Cells;
use crate::error::Result;
use crate::params::MAX_REGION_BYTES;
use crate::share::Share;
use crate::tree::{CellRef, Cursor, Reach, Shape, Snapshot};

/// A subtree of a stored version, with the stale state below its holes.
///
/// Its methods take *parts*: positions inside it, in order, of which none contains another.
pub struct Region {
    pub(crate) cells: Arc<Cells>,
    pub(crate) snapshot: Snapshot,
    pub(crate) position: Position,
    pub(crate) keeps_cells: bool,
}

impl Region {
    /// The same, for a caller that will import changes to the cells that it reads. Those then stay
    /// in the cache, as the cells of a key do.
    #[must_use]
    pub fn for_repair(self) -> Self {
        Self { keeps_cells: true, ..self }
    }

    /// The share of it that is held, which is 1 only if all is. `None` if it has another hash or
    /// nothing is held.
    pub fn held(&self, hash: Hash) -> Option<f64> {
        let id = NodeId { position: self.position, hash };
        let missing = &mut |cursor: Cursor<'_>| (cursor.id() == id).then(|| cursor.missing());
        let missing = self.snapshot.root().seek(self.position, Reach::Current, missing)??;
        (missing != Share::ALL).then(|| missing.held())
    }

    /// An estimate of the share of it that is stored, whether stale or not, from eight of its cells.
    pub fn stored(&self) -> f64 {
        stored_share(&self.snapshot, self.position)
    }

    /// Divides it into its cells, or into subtrees where those lie more than `levels` down. Each
    /// comes with its hash if all of it is stored, whether stale or not. It reads no disk.
    pub fn parts(&self, levels: usize) -> Vec<(Position, Option<Hash>)> {
        fn add(cursor: Cursor<'_>, bottom: usize, parts: &mut Vec<(Position, Option<Hash>)>) {
            cursor.open(|cursor, shape| match shape {
                Shape::Branch { children, .. } if cursor.position.depth() < bottom => {
                    children.into_iter().for_each(|child| add(child, bottom, parts));
                }
                _ => {
                    let hash = (cursor.missing() == Share::NONE).then(|| cursor.hash());
                    parts.push((cursor.position, hash));
                }
            });
        }
        let (mut parts, bottom) = (Vec::new(), self.position.depth() + levels);
        self.snapshot.root().seek(self.position, Reach::Stale, &mut |cursor| match cursor.position
            == self.position
        {
            true => add(cursor, bottom, &mut parts),
            false => parts.push((self.position, None)),
        });
        parts
    }

    /// The hash of each part. Only a part that lies inside a cell takes a read, and is `None` if
    /// there are too many of those, or if a hole of the cell covers it.
    pub fn hashes(&self, parts: &[Position]) -> Result<Vec<Option<Hash>>> {
        let (mut hashes, mut reads) = (vec![None; parts.len()], Reads::default());
        locate(self.snapshot.root(), parts, 0, &mut |cursor, inside, first| {
            if inside == [cursor.position] {
                hashes[first] = Some(cursor.hash());
            } else {
                reads.add(cursor, inside, first);
            }
        });
        self.cells.verified(&reads.cell_refs, &mut |number, cell| {
            let ((inside, first), cell) = (reads.parts[number], cell.map(|it| it.to_fragment()));
            for (part, hash) in inside.iter().zip(&mut hashes[first..]) {
                *hash = cell.as_ref().and_then(|cell| cell.node(*part)).map(|node| node.hash());
            }
        });
        Ok(hashes)
    }

    /// The newest value stored of each key in these parts, in order. `None` if there are more than
    /// `most`. A damaged cell is left out, and only checksums vouch for the others.
    pub fn leaves(&self, parts: &[Position], most: usize) -> Result<Option<Vec<Leaf>>> {
        let (mut reads, mut leaves) = (Reads::default(), Vec::new());
        locate(self.snapshot.root(), parts, 0, &mut |cursor, inside, first| {
            reads.add(cursor, inside, first);
        });
        if reads.bytes > MAX_REGION_BYTES {
            return Ok(None);
        }
        reads.cell_refs.iter_mut().for_each(|cell_ref| cell_ref.is_for_key = self.keeps_cells);
        self.cells.decoded(&reads.cell_refs, &mut |number, cell| {
            for part in reads.parts[number].0 {
                leaves.extend_from_slice(part.select(cell.map_or(&[], |cell| &cell.leaves)));
            }
        });
        Ok((leaves.len() <= most).then_some(leaves))
    }
}

/// [`Region::stored`].
pub(crate) fn stored_share(snapshot: &Snapshot, position: Position) -> f64 {
    let mut samples = vec![position];
    for _ in 0..3.min(Position::MAX_DEPTH - position.depth()) {
        samples = samples.iter().flat_map(|part| <[_; 2]>::from(part.children())).collect();
    }
    let held = samples.iter().filter_map(|part| {
        let deepest = Position::of(&part.first_key(), Position::MAX_DEPTH);
        snapshot.root().seek(deepest, Reach::Stale, &mut |cell| cell.missing().held())
    });
    held.sum::<f64>() / samples.len() as f64
}

/// Calls `visit` with each node that is one of `parts` or is a cell around some, with those parts,
/// and with the index of the first. That of `parts[0]` is `first`.
fn locate<'p>(
    cursor: Cursor<'_>,
    parts: &'p [Position],
    first: usize,
    visit: &mut dyn FnMut(Cursor<'_>, &'p [Position], usize),
) {
    match parts {
        [] => {}
        [part, ..] if *part == cursor.position => visit(cursor, parts, first),
        _ => cursor.open(|cursor, shape| match shape {
            Shape::Cell(_) => visit(cursor, parts, first),
            Shape::Branch { children: [left, right], .. } => {
                let middle = parts.partition_point(|part| *part < right.position);
                locate(left, &parts[..middle], first, visit);
                locate(right, &parts[middle..], first + middle, visit);
            }
        }),
    }
}

/// The cells to read, until they come to over [`MAX_REGION_BYTES`].
#[derive(Default)]
struct Reads<'p> {
    cell_refs: Vec<CellRef>,
    /// For each reference, the parts that it is read for, and the index of the first.
    parts: Vec<(&'p [Position], usize)>,
    bytes: usize,
}

impl<'p> Reads<'p> {
    /// Adds every cell from `cursor` down.
    fn add(&mut self, cursor: Cursor<'_>, parts: &'p [Position], first: usize) {
        if self.bytes > MAX_REGION_BYTES {
            return;
        }
        cursor.open(|_, shape| match shape {
            Shape::Branch { children, .. } => {
                children.into_iter().for_each(|child| self.add(child, parts, first));
            }
            Shape::Cell(cell) => {
                self.bytes += cell.base_bytes() + cell.edit_bytes();
                self.cell_refs.push(cell.cell_ref());
                self.parts.push((parts, first));
            }
        });
    }
}
