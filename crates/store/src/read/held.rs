//! Which keys a version lacks, without reading the cells of those that it has.

use kestrel_trie::{Fragment, Fringe, Hole, Key, NodeId, Position};

use super::cells::Cells;
use crate::share::Share;
use crate::tree::{CellRef, Cursor, Shape, Snapshot};

/// A hole, and the keys that pass through it.
type Found<'k> = (NodeId, &'k [Key]);

/// The cells with holes that some keys end in, and the keys of each. Only these must be read.
#[derive(Default)]
struct PartialCells<'k> {
    cell_refs: Vec<CellRef>,
    keys: Vec<&'k [Key]>,
}

/// The holes on the paths of sorted `keys`, in order, in the version that is `newer` over `stored`.
pub(crate) fn find(cells: &Cells, stored: &Snapshot, newer: &Fragment, keys: &[Key]) -> Vec<Hole> {
    let (mut old, mut partial) = (Vec::new(), PartialCells::default());
    in_tree(stored.root(), keys, &mut old, &mut partial);
    let PartialCells { cell_refs, keys: their_keys } = partial;
    cells.decoded(&cell_refs, &mut |number, cell| {
        let (id, keys) = (cell_refs[number].id, their_keys[number]);
        match cell {
            Some(cell) => in_cell(cell.fringe(), id.position, keys, &mut old),
            None => old.push((id, keys)),
        }
    });
    old.sort_unstable_by_key(|(_, keys)| keys[0]);

    // A key is missing only if both lack it, and then from where the deeper of them ends.
    let (mut holes, mut old) = (Vec::with_capacity(old.len()), &old[..]);
    newer.root().each_hole(newer.position(), keys, |stub, keys| {
        let last = &keys[keys.len() - 1];
        while old.first().is_some_and(|(_, old)| old[old.len() - 1] < keys[0]) {
            old = &old[1..];
        }
        for (id, its_keys) in old.iter().take_while(|(_, old)| old[0] <= *last) {
            let is_deeper = id.position.depth() > stub.position.depth();
            let (id, keys) = if is_deeper { (*id, *its_keys) } else { (stub, keys) };
            holes.push(Hole { id, keys: keys.to_vec() });
        }
    });
    holes
}

fn in_tree<'k>(
    cursor: Cursor<'_>,
    keys: &'k [Key],
    holes: &mut Vec<Found<'k>>,
    partial: &mut PartialCells<'k>,
) {
    if keys.is_empty() || cursor.missing() == Share::NONE {
        return;
    }
    cursor.open(|cursor, shape| match shape {
        Shape::Branch { masked: true, .. } => holes.push((cursor.id(), keys)),
        Shape::Branch { children: [left, right], .. } => {
            let keys = cursor.position.split(keys);
            in_tree(left, keys.0, holes, partial);
            in_tree(right, keys.1, holes, partial);
        }
        Shape::Cell(cell) => {
            partial.cell_refs.push(CellRef { is_for_key: true, ..cell.cell_ref() });
            partial.keys.push(keys);
        }
    });
}

fn in_cell<'k>(
    fringe: Fringe<'_>,
    position: Position,
    keys: &'k [Key],
    holes: &mut Vec<Found<'k>>,
) {
    if keys.is_empty() || fringe.stubs.is_empty() {
        return;
    }
    if let (Some(hash), _) = fringe.uncover(position) {
        return holes.push((NodeId { position, hash }, keys));
    }
    let ([left, right], at, keys) =
        (fringe.split(position), position.children(), position.split(keys));
    in_cell(left, at.0, keys.0, holes);
    in_cell(right, at.1, keys.1, holes);
}
