//! A complete subtree as a flat list of its leaves, for a peer that will hash it.
//!
//! An *export* has no branches, so neither end walks a tree for it, and nothing in it depends on the size
//! of either's cells. Each key leaves out the first bytes that it shares with the key before.
//! `docs/sync.md` gives the bytes.

use bytes::{Buf, BufMut};
use kestrel_trie::{Fragment, Fringe, Hash, Key, NodeId, Position, Value};

use super::cells::Cells;
use crate::cell::{Cell, Editor, leaf_at};
use crate::params::MAX_ENTRY_BYTES;
use crate::run::take_hash;
use crate::share::Share;
use crate::tree::{CellRef, Cursor, Reach, Shape, Snapshot};

/// A leaf's first byte is this for each byte of its key that is left out, plus the length of its value.
const A_SHARED_BYTE: u8 = Value::MAX_LEN as u8 + 1;
const MOST_SHARED_BYTES: usize = 6;
const STUB: u8 = 255;

/// The subtree `id`, from the left until at least `most` leaves are in, and then stubs. `None` if there
/// is no such node above or at the cells, or it has a hole or a damaged cell.
pub(crate) fn export(
    cells: &Cells,
    snapshot: &Snapshot,
    id: NodeId,
    most: usize,
) -> Option<Vec<u8>> {
    let (mut cell_refs, mut left_over) = (Vec::new(), most);
    snapshot.root().seek(id.position, Reach::Current, &mut |cursor| {
        let is_it = cursor.id() == id && cursor.missing() == Share::NONE;
        is_it.then(|| list_cells(cursor, &mut left_over, &mut cell_refs))
    })??;

    let mut out = Vec::with_capacity(cell_refs.iter().map(CellRef::bytes).sum());
    let (mut before, mut leaves, mut last, mut is_sound) = (id.position.first_key(), 0, None, true);
    cells.decoded(&cell_refs, &mut |number, cell| {
        if leaves < most {
            (last, is_sound) = (Some(number), is_sound && cell.is_some());
            for leaf in cell.into_iter().flat_map(|cell| &cell.leaves) {
                let shared = (before.shared_bits(&leaf.key) / 8).min(MOST_SHARED_BYTES);
                Editor { known: shared, out: &mut out }.leaf(A_SHARED_BYTE * shared as u8, leaf);
                (before, leaves) = (leaf.key, leaves + 1);
            }
        }
    });
    let rest = std::iter::successors(cell_refs[last?].id.position.next(), Position::next);
    for position in rest.take_while(|it| id.position.contains(it)) {
        let hash = snapshot.root().seek(position, Reach::Current, &mut |cursor| cursor.hash())?;
        if hash != Hash::EMPTY {
            out.put_slice(&[STUB, position.depth() as u8]);
            out.put_slice(position.prefix());
            out.put_slice(&hash.0);
        }
    }
    is_sound.then_some(out)
}

/// Adds the cells from `cursor` down, until they surely have the leaves that are `left_over`.
fn list_cells(cursor: Cursor<'_>, left_over: &mut usize, found: &mut Vec<CellRef>) {
    if *left_over > 0 {
        cursor.open(|_, shape| match shape {
            Shape::Branch { children, .. } => {
                children.into_iter().for_each(|child| list_cells(child, left_over, found));
            }
            Shape::Cell(cell) => {
                *left_over = left_over.saturating_sub(cell.base_bytes() / MAX_ENTRY_BYTES);
                found.push(cell.cell_ref());
            }
        });
    }
}

/// Reads what [`Version::export`](crate::Version::export) gave a stranger, and hashes it. `None` unless
/// it is the subtree `trusted`, with at most so many leaves and so many branches among those.
pub fn verify_export(
    bytes: &[u8],
    trusted: NodeId,
    most_leaves: usize,
    most_branches: usize,
) -> Option<Fragment> {
    verify_export_by(Fragment::from_fringe, bytes, trusted, [most_leaves, most_branches])
}

/// The same with another way to `hash`, such as [`Store::hash_chunk`](crate::Store::hash_chunk).
pub fn verify_export_by(
    hash: impl FnOnce(Position, Fringe<'_>) -> Option<Fragment>,
    bytes: &[u8],
    trusted: NodeId,
    [most_leaves, most_branches]: [usize; 2],
) -> Option<Fragment> {
    let all = decode(bytes, trusted.position.first_key(), most_leaves)?;
    (all.fringe().branches_among_leaves(trusted.position) <= most_branches).then_some(())?;
    hash(trusted.position, all.fringe()).filter(|it| it.id() == trusted)
}

fn decode(mut bytes: &[u8], mut before: Key, most_leaves: usize) -> Option<Cell> {
    let (mut all, mut padded) = (Cell::default(), [0; 64]);
    all.leaves.reserve(most_leaves.min(bytes.len() / 32));
    while let Some(&kind) = bytes.split_off_first() {
        if kind == STUB && all.stubs.len() < Position::MAX_DEPTH {
            let depth = usize::from(bytes.try_get_u8().ok()?);
            let position = Position::from_prefix(bytes.split_off(..depth.div_ceil(8))?, depth)?;
            all.stubs.push(NodeId { position, hash: take_hash(&mut bytes)? });
            continue;
        }
        let (shared, length) = (usize::from(kind / A_SHARED_BYTE), kind % A_SHARED_BYTE);
        (shared <= MOST_SHARED_BYTES && all.leaves.len() < most_leaves).then_some(())?;
        let next = bytes.first_chunk().unwrap_or_else(|| {
            padded[..bytes.len()].copy_from_slice(bytes);
            &padded
        });
        let leaf = leaf_at(next, &before, shared, length)?;
        (before, bytes) = (leaf.key, bytes.get(32 - shared + usize::from(length)..)?);
        all.leaves.push(leaf);
    }
    Some(all)
}
