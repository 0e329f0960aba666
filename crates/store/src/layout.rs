//! Where a run's cells lie, and what their bytes are, for a [`Disk`](crate::Disk) that computes
//! them instead of keeping them.

use bytes::Buf;
use kestrel_trie::{Fringe, Leaf, Position};

use crate::cell::Editor;
use crate::run::{BRANCH, FOOTER_BYTES};

/// The position of a run that a load wrote, and the position and length in bytes of each of its
/// cells. They are in order, and lie back to back from the start of the file.
pub fn cells(run: &[u8]) -> Option<(Position, Vec<(Position, u16)>)> {
    let mut footer = &run.last_chunk::<FOOTER_BYTES>()?[..];
    let [cells, hashes, tags] = [(); 3].map(|()| footer.get_u32_le() as usize);
    let (tags, extras) = run.get(cells + hashes..)?.split_at_checked(tags)?;
    let depth = usize::from(*extras.first()?);
    let top = Position::from_prefix(extras.get(1..=depth.div_ceil(8))?, depth)?;
    let (mut awaited, mut found) = (vec![top], Vec::new());
    for tag in tags.as_chunks().0 {
        let position = awaited.pop()?;
        match u16::from_le_bytes(*tag) {
            BRANCH => awaited.extend([position.children().1, position.children().0]),
            length => found.push((position, length)),
        }
    }
    let total: usize = found.iter().map(|(_, length)| usize::from(*length)).sum();
    (awaited.is_empty() && total == cells).then_some((top, found))
}

/// Appends the bytes of the cell at `position` that has just these leaves, which are sorted.
pub fn encode_cell(position: Position, leaves: &[Leaf], out: &mut Vec<u8>) {
    Editor::new(position, out).base(Fringe { leaves, stubs: &[] });
}
