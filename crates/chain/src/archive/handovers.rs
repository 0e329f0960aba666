//! The handovers on disk. No block after the first change of the set can be verified without them,
//! and one damaged byte spoils their whole file, so there are two copies.

use std::io::{self, ErrorKind};
use std::path::Path;
use std::sync::Arc;

use bytes::Bytes;
use kestrel_disk::{Disk, File, Folder};
use kestrel_ledger::{Handover, Wire};

use super::Archive;
use crate::{folders, framing};

/// The names carry the format's version.
pub(super) const COPIES: [&str; 2] = ["handovers-v1", "handovers-copy-v1"];

impl Archive {
    /// The saved handovers, or none if both copies are damaged.
    pub(crate) fn handovers(&self) -> Vec<Handover> {
        self.readable_handovers().unwrap_or_default()
    }

    /// `None` if a copy is damaged, and the other does not stand in for it.
    pub(super) fn readable_handovers(&self) -> Option<Vec<Handover>> {
        let [first, second] = self.copies_of_handovers();
        let is_damaged = first.is_none() || second.is_none();
        if is_damaged {
            tracing::warn!("a file of handovers is damaged, and will be written again");
        }
        // The first is written first, so it is never the older.
        first.filter(|it| !it.is_empty()).or(second).filter(|it| !(is_damaged && it.is_empty()))
    }

    /// Whether both copies are intact and the same.
    pub(crate) fn handovers_are_sound(&self) -> bool {
        let [first, second] = self.copies_of_handovers();
        first.is_some() && first == second
    }

    /// Whether both copies are intact, and hold just these.
    pub(crate) fn has_handovers_twice(&self, handovers: &[Handover]) -> bool {
        self.copies_of_handovers().iter().all(|copy| copy.as_deref() == Some(handovers))
    }

    /// Replaces the saved handovers, atomically and durably. Only one caller at a time.
    pub(crate) fn save_handovers(&self, handovers: &[Handover]) -> io::Result<()> {
        let list = framing::encode_list(handovers.iter().map(Wire::to_bytes));
        let contents = [&crc32fast::hash(&list).to_be_bytes(), &list[..]].concat();
        COPIES.iter().try_for_each(|name| folders::replace(&*self.drive.disk, name, &contents))
    }

    /// `None` for a copy that is damaged.
    pub(super) fn copies_of_handovers(&self) -> [Option<Vec<Handover>>; 2] {
        COPIES.map(|name| match self.drive.disk.open_on_device(name).and_then(contents) {
            Err(error) if error.kind() == ErrorKind::NotFound => Some(Vec::new()),
            bytes => decode(&self.drive.or_missing(bytes)?.into()),
        })
    }
}

/// The handovers of the archive in `dir`, which may be in use. None if no copy can be read.
pub fn saved_handovers(dir: &Path) -> Vec<Handover> {
    let read = |name| decode(&contents(Folder::unlocked(dir).ok()?.open(name).ok()?).ok()?.into());
    COPIES.into_iter().find_map(read).unwrap_or_default()
}

fn contents(file: Arc<dyn File>) -> io::Result<Vec<u8>> {
    folders::contents(file, |start| {
        // The checksum and the count come first.
        let mut items = framing::Reader::new(Bytes::copy_from_slice(&start[8..]));
        let next_end = || items.value::<Handover>().ok().map(|_| start.len() - items.0.len());
        std::iter::from_fn(next_end).last().unwrap_or(0)
    })
}

fn decode(bytes: &Bytes) -> Option<Vec<Handover>> {
    let (checksum, list) = bytes.split_first_chunk()?;
    (u32::from_be_bytes(*checksum) == crc32fast::hash(list)).then_some(())?;
    let items = framing::decode_list(bytes.slice_ref(list), usize::MAX).ok()?;
    items.iter().map(|item| framing::parse(item).ok()).collect()
}
