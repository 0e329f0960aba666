//! Comparing a subtree with another store's copy of it, so that only the cells that differ are read.
//!
//! The hashes of cells are in memory, also those of stale cells from before a jump. So one store can
//! list them, the other can look up its own hashes at those positions, and neither reads a cell.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use kestrel_trie::{Hash, Leaf, NodeId, Position};

use super::cells::Cells;
use crate::error::Result;
use crate::share::Share;
use crate::tree::{Place, Reach, Shape, Snapshot, Ticket};

/// No call reads more, whatever positions it is given.
const MOST_BYTES: usize = 1 << 20;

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
    pub fn to_be_mended(self) -> Self {
        Self { keeps_cells: true, ..self }
    }

    /// The share of it that is held, which is 1 only if all is. `None` if it has another hash or
    /// nothing is held, or checksums cannot be relied on for its leaves.
    pub fn held(&self, hash: Hash) -> Option<f64> {
        let id = NodeId { position: self.position, hash };
        let missing = &mut |place: Place<'_>| (place.id() == id).then(|| place.missing());
        let missing = self.snapshot.root().seek(self.position, Reach::Current, missing)??;
        let is_trusted = *self.snapshot.sequence >= self.cells.trusted_from.load(Relaxed);
        (is_trusted && missing != Share::ALL).then(|| missing.held())
    }

    /// Divides it into its cells, or into subtrees where those lie more than `levels` down. Each
    /// comes with its hash if all of it is stored, whether stale or not. It reads no disk.
    pub fn parts(&self, levels: usize) -> Vec<(Position, Option<Hash>)> {
        fn add(place: Place<'_>, bottom: usize, parts: &mut Vec<(Position, Option<Hash>)>) {
            place.open(|place, shape| match shape {
                Shape::Branch { children, .. } if place.position.depth() < bottom => {
                    children.into_iter().for_each(|child| add(child, bottom, parts));
                }
                _ => {
                    let hash = (place.missing() == Share::NONE).then(|| place.hash());
                    parts.push((place.position, hash));
                }
            });
        }
        let (mut parts, bottom) = (Vec::new(), self.position.depth() + levels);
        self.snapshot.root().seek(self.position, Reach::Stale, &mut |place| match place.position
            == self.position
        {
            true => add(place, bottom, &mut parts),
            false => parts.push((self.position, None)),
        });
        parts
    }

    /// The hash of each part. Only a part that lies inside a cell takes a read, and is `None` if
    /// there are too many of those, or if a hole of the cell covers it.
    pub fn hashes(&self, parts: &[Position]) -> Result<Vec<Option<Hash>>> {
        let (mut hashes, mut reads) = (vec![None; parts.len()], Reads::default());
        locate(self.snapshot.root(), parts, 0, &mut |place, inside, first| {
            if inside == [place.position] {
                hashes[first] = Some(place.hash());
            } else {
                reads.add(place, inside, first);
            }
        });
        self.cells.verified(&reads.tickets, &mut |number, cell| {
            let ((inside, first), top) = (reads.parts[number], reads.tickets[number].id.position);
            for (part, hash) in inside.iter().zip(&mut hashes[first..]) {
                let mut sides = (top.depth()..part.depth()).map(|at| part.first_key().side(at));
                let node = cell.and_then(|cell| sides.try_fold(cell, |it, side| it.child(side)));
                *hash = node.map(|node| node.hash());
            }
        })?;
        Ok(hashes)
    }

    /// The newest value stored of each key in these parts, in order. `None` if there are more than
    /// `most`. A damaged cell is left out, and only checksums vouch for the others.
    pub fn leaves(&self, parts: &[Position], most: usize) -> Result<Option<Vec<Leaf>>> {
        let (mut reads, mut leaves) = (Reads::default(), Vec::new());
        locate(self.snapshot.root(), parts, 0, &mut |place, inside, first| {
            reads.add(place, inside, first);
        });
        if reads.bytes > MOST_BYTES {
            return Ok(None);
        }
        reads.tickets.iter_mut().for_each(|ticket| ticket.is_for_key = self.keeps_cells);
        self.cells.decoded(&reads.tickets, &mut |number, cell| {
            for part in reads.parts[number].0 {
                leaves.extend_from_slice(part.select(cell.map_or(&[], |cell| &cell.leaves)));
            }
        })?;
        Ok((leaves.len() <= most).then_some(leaves))
    }
}

/// Calls `visit` with each place that is one of `parts` or is a cell around some, with those parts,
/// and with the index of the first. That of `parts[0]` is `first`.
fn locate<'p>(
    place: Place<'_>,
    parts: &'p [Position],
    first: usize,
    visit: &mut dyn FnMut(Place<'_>, &'p [Position], usize),
) {
    match parts {
        [] => {}
        [part, ..] if *part == place.position => visit(place, parts, first),
        _ => place.open(|place, shape| match shape {
            Shape::Cell(_) => visit(place, parts, first),
            Shape::Branch { children: [left, right], .. } => {
                let middle = parts.partition_point(|part| *part < right.position);
                locate(left, &parts[..middle], first, visit);
                locate(right, &parts[middle..], first + middle, visit);
            }
        }),
    }
}

/// The cells to read, until they come to over [`MOST_BYTES`].
#[derive(Default)]
struct Reads<'p> {
    tickets: Vec<Ticket>,
    /// For each ticket, the parts that it is read for, and the index of the first.
    parts: Vec<(&'p [Position], usize)>,
    bytes: usize,
}

impl<'p> Reads<'p> {
    /// Adds every cell from `place` down.
    fn add(&mut self, place: Place<'_>, parts: &'p [Position], first: usize) {
        if self.bytes > MOST_BYTES {
            return;
        }
        place.open(|_, shape| match shape {
            Shape::Branch { children, .. } => {
                children.into_iter().for_each(|child| self.add(child, parts, first));
            }
            Shape::Cell(cell) => {
                self.bytes += cell.base_bytes() + cell.edit_bytes();
                self.tickets.push(cell.ticket());
                self.parts.push((parts, first));
            }
        });
    }
}
