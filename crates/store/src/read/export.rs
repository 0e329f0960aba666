//! A complete subtree as its stored bytes, for a peer that will hash it.
//!
//! An *export* is a list of parts that lie side by side, from the subtree's first key on. Each is its
//! depth (1 byte), a length (2, big-endian), and so many bytes of a [cell](crate::cell)'s edits. The
//! sender checks each cell's checksum, and decodes next to none. The receiver cuts cells of its own.

use bytes::{Buf, BufMut};
use kestrel_trie::{Fragment, Fringe, Hash, NodeId, Position};

use super::cells::{Cells, decode};
use crate::cell::{Cell, Editor, checked_body};
use crate::params::{BASE_BYTES_A_SENT_EDIT, MAX_ENTRY_BYTES};
use crate::share::Share;
use crate::tree::{CellRef, Cursor, Reach, Shape, Snapshot};

/// Only keys that were made to be alike have deeper cells. This also bounds the stubs of an export.
const DEEPEST_PART: usize = 64;
/// A leaf in such a cell, without a value.
const LEAST_LEAF_BYTES: usize = 33 - DEEPEST_PART / 8;

/// The subtree `id`, from the left until at least `most` leaves are in, and then stubs. `None` if there
/// is no such node above or at the cells, or it has a hole, a damaged cell or one that is too deep.
pub(crate) fn export(
    cells: &Cells,
    snapshot: &Snapshot,
    id: NodeId,
    most: usize,
) -> Option<Vec<u8>> {
    let (mut cell_refs, mut left_over) = (Vec::new(), most);
    snapshot.root().seek(id.position, Reach::Current, &mut |cursor| {
        let is_it = cursor.id() == id && cursor.missing() == Share::NONE;
        is_it.then(|| list_cells(cursor, &mut left_over, &mut cell_refs))?
    })??;

    let bytes: usize = cell_refs.iter().map(CellRef::bytes).sum();
    let must_count = bytes / LEAST_LEAF_BYTES >= most;
    let (mut out, mut cell) = (Vec::with_capacity(bytes), Cell::default());
    let (mut leaves, mut next, mut is_sound) = (0, Some(id.position), true);
    cells.stored(&cell_refs, &mut |number, base| {
        if leaves >= most {
            return true;
        }
        let cell_ref @ CellRef { id: NodeId { position, .. }, edits, .. } = &cell_refs[number];
        let is_added = base.and_then(|base| {
            if must_count || base.len() <= BASE_BYTES_A_SENT_EDIT * edits.len() {
                decode(cell_ref, base, &mut cell)?;
                leaves += cell.leaves.len();
                put_fringe(&mut out, *position, cell.fringe());
            } else {
                let body = checked_body(base)?;
                put_part(&mut out, *position, |out| {
                    out.extend_from_slice(body);
                    out.extend_from_slice(edits);
                });
            }
            Some(())
        });
        (next, is_sound) = (position.next(), is_sound && is_added.is_some());
        is_added.is_some()
    });
    while let Some(position) = next.filter(|next| id.position.contains(next)) {
        let stub = snapshot.root().seek(position, Reach::Current, &mut |cursor| cursor.id())?;
        let stubs = Vec::from_iter((stub.hash != Hash::EMPTY).then_some(stub));
        put_fringe(&mut out, position, Fringe { leaves: &[], stubs: &stubs });
        next = position.next();
    }
    is_sound.then_some(out)
}

/// Adds the cells from `cursor` down, until they surely have the leaves that are `left_over`.
fn list_cells(cursor: Cursor<'_>, left_over: &mut usize, found: &mut Vec<CellRef>) -> Option<()> {
    if *left_over == 0 {
        return Some(());
    }
    cursor.open(|cursor, shape| match shape {
        Shape::Branch { .. } if cursor.position.depth() >= DEEPEST_PART => None,
        Shape::Branch { children, .. } => {
            children.into_iter().try_for_each(|child| list_cells(child, left_over, found))
        }
        Shape::Cell(cell) => {
            *left_over = left_over.saturating_sub(cell.base_bytes() / MAX_ENTRY_BYTES);
            found.push(cell.cell_ref());
            (cursor.position.depth() <= DEEPEST_PART).then_some(())
        }
    })
}

fn put_fringe(out: &mut Vec<u8>, position: Position, fringe: Fringe<'_>) {
    put_part(out, position, |out| Editor::new(position, out).all(fringe));
}

fn put_part(out: &mut Vec<u8>, position: Position, put_edits: impl FnOnce(&mut Vec<u8>)) {
    out.put_slice(&[position.depth() as u8, 0, 0]);
    let start = out.len();
    put_edits(out);
    let length = u16::try_from(out.len() - start).expect("a cell is divided before 32 KB");
    out[start - 2..start].copy_from_slice(&length.to_be_bytes());
}

/// Reads what [`Version::export`](crate::Version::export) gave a stranger, and hashes it. `None` unless
/// it is the subtree `trusted`, with at most so many leaves and so many branches among those.
pub fn verify_export(
    mut bytes: &[u8],
    trusted: NodeId,
    most_leaves: usize,
    most_branches: usize,
) -> Option<Fragment> {
    let (mut all, mut part, mut next) = (Cell::default(), Cell::default(), Some(trusted.position));
    all.leaves.reserve(most_leaves.min(bytes.len() / 32));
    while !bytes.is_empty() {
        let depth = Some(usize::from(bytes.get_u8())).filter(|depth| *depth <= DEEPEST_PART)?;
        let (position, length) = (Position::of(&next?.first_key(), depth), bytes.try_get_u16());
        part.decode(position, &[], bytes.split_off(..length.ok()?.into())?)?;
        all.extend(part.fringe());
        (all.leaves.len() <= most_leaves && all.stubs.len() <= DEEPEST_PART).then_some(())?;
        next = position.next();
    }
    (all.fringe().branches_among_leaves(trusted.position) <= most_branches).then_some(())?;
    Fragment::from_fringe(trusted.position, all.fringe()).filter(|it| it.id() == trusted)
}
