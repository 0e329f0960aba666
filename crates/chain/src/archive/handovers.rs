//! The handovers on disk. No block after the first change of the set can be verified without them,
//! and one damaged byte spoils their whole file, so there are two copies.

use std::{
    fs::File,
    io::{self, ErrorKind},
};

use bytes::Bytes;
use kestrel_ledger::{Handover, Wire};

use super::Archive;
use crate::{disk, durable, framing};

/// The names carry the format's version.
pub(super) const COPIES: [&str; 2] = ["handovers-v1", "handovers-copy-v1"];

impl Archive {
    /// The saved handovers, or none if both copies are damaged.
    pub(crate) fn handovers(&self) -> io::Result<Vec<Handover>> {
        let [first, second] = self.copies_of_handovers()?;
        if first.is_none() || second.is_none() {
            tracing::warn!("a file of handovers is damaged, and will be written again");
        }
        // The first is written first, so it is never the older.
        Ok(first.filter(|it| !it.is_empty()).or(second).unwrap_or_default())
    }

    /// Whether both copies are intact and the same.
    pub(crate) fn handovers_are_sound(&self) -> io::Result<bool> {
        let [first, second] = self.copies_of_handovers()?;
        Ok(first.is_some() && first == second)
    }

    /// Replaces the saved handovers, atomically and durably. Only one caller at a time.
    pub(crate) fn save_handovers(&self, handovers: &[Handover]) -> io::Result<()> {
        let list = framing::encode_list(handovers.iter().map(Wire::to_bytes));
        let contents = [&crc32fast::hash(&list).to_be_bytes(), &list[..]].concat();
        COPIES.iter().try_for_each(|name| durable::replace(&self.dir, name, &contents))
    }

    /// `None` for a copy that is damaged.
    pub(super) fn copies_of_handovers(&self) -> io::Result<[Option<Vec<Handover>>; 2]> {
        let [first, second] = COPIES.map(|name| match self.read_whole(name) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(Some(Vec::new())),
            Err(error) if disk::is_lost(&error) => Ok(None),
            bytes => bytes.map(|bytes| decode(&bytes)),
        });
        Ok([first?, second?])
    }

    fn read_whole(&self, name: &str) -> io::Result<Bytes> {
        let file = File::open(self.dir.join(name))?;
        let mut bytes = vec![0; file.metadata()?.len() as usize];
        disk::uncache(&file, 0, bytes.len() as u64);
        disk::read_at(&file, &mut bytes, 0).map(|()| bytes.into())
    }
}

fn decode(bytes: &Bytes) -> Option<Vec<Handover>> {
    let (checksum, list) = bytes.split_first_chunk()?;
    (u32::from_be_bytes(*checksum) == crc32fast::hash(list)).then_some(())?;
    let items = framing::decode_list(bytes.slice_ref(list), usize::MAX).ok()?;
    items.iter().map(|item| framing::parse(item).ok()).collect()
}
