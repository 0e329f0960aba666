//! A complete subtree as a flat list of its leaves, for a peer that will hash it.
//!
//! An *export* has no branches, so neither end walks a tree for it, and nothing in it depends on the size
//! of either's cells. Each key leaves out the first bytes that it shares with the key before.
//! `docs/sync.md` gives the bytes.

use bytes::{Buf, BufMut};
use kestrel_trie::{Fragment, Fringe, Hash, Key, NodeId, Position, Value};

use super::cells::Cells;
use crate::cell::{Cell, Edit, leaf_at};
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
    let (mut before, mut leaves, mut last) = (start_of(&id.position.first_key().0), 0, None);
    let mut is_sound = true;
    cells.entries(&cell_refs, &mut |number, entries| {
        if leaves < most {
            let cell = cell_refs[number].id.position;
            let added = entries.and_then(|entries| add(cell, entries, &mut before, &mut out));
            (last, is_sound) = (Some(number), is_sound && added.is_some());
            leaves += added.unwrap_or(0);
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

/// Adds the leaves of a cell from its stored `entries`, and returns how many they are. `before` is the
/// start of the last key that was added.
fn add(cell: Position, mut entries: &[u8], before: &mut u64, out: &mut Vec<u8>) -> Option<usize> {
    let (Key(first), known, mut count) = (cell.first_key(), cell.depth() / 8, 0);
    let given = start_of(&first) & !u64::MAX.unbounded_shr(8 * known as u32);
    while let [_, from_key @ ..] = entries {
        let Edit { name, value, .. } = Edit::take(&mut entries, known)?;
        let start = given | start_of(name).unbounded_shr(8 * known as u32);
        let shared = ((start ^ *before).leading_zeros() as usize / 8).min(MOST_SHARED_BYTES);
        out.push(A_SHARED_BYTE * shared as u8 + value.len() as u8);
        if shared < known {
            out.extend_from_slice(&first[shared..known]);
        }
        out.extend_from_slice(&from_key[shared.saturating_sub(known)..name.len() + value.len()]);
        (*before, count) = (start, count + 1);
    }
    Some(count)
}

/// The first eight bytes. A name has fewer only where its cell gives those.
fn start_of(key: &[u8]) -> u64 {
    key.first_chunk().map_or(0, |start| u64::from_be_bytes(*start))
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
