//! How far a store has got, for a reader that cannot open it.

use std::path::Path;

use kestrel_disk::{Disk, Folder};

use crate::files::{Name, SealName};
use crate::log::frame::last_header;

/// So much is read of the end of a segment. Each slice repeats its frame's header.
const END_BYTES: u64 = 256 << 10;

/// The highest height that the seals in `folder` and the end of its log show, or 0. What cannot be read
/// shows none. It changes nothing, so that store may be in use.
pub fn height_reached(folder: &Path) -> u64 {
    let Ok(disk) = Folder::unlocked(folder) else { return 0 };
    let mut names = disk.list().unwrap_or_default();
    names.sort();
    let height_at_end = |name: &String| {
        let file = disk.open(name).ok()?;
        let size = file.size().ok()?;
        let mut end = vec![0; size.min(END_BYTES) as usize];
        file.read_what_is_left(size - end.len() as u64, &mut end);
        Some(last_header(&end)?.height)
    };
    let segments = names.iter().filter(|it| matches!(Name::parse(it), Some(Name::Segment(_))));
    let sealed = names.iter().filter_map(|it| SealName::parse(it)).map(|it| it.height);
    sealed.chain(segments.rev().find_map(height_at_end)).max().unwrap_or(0)
}
