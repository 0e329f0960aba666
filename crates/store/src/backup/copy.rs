//! Copies one file from a disk that may have bad sectors.

use std::fs::File;
use std::io::{self, Seek, SeekFrom};
use std::os::unix::fs::FileExt;
use std::path::Path;

use kestrel_disk::SECTOR_BYTES;

/// Adds to `to` what `from` has beyond its end, since a heap may have grown after an earlier piece needed
/// it. Sectors that cannot be read become zeros. Returns the error of the source, and fails only with
/// one of the target.
pub(super) fn copy_rest(from: &Path, to: &Path) -> io::Result<Option<io::Error>> {
    let (mut from, size) = match File::open(from).and_then(|it| Ok((it.metadata()?.len(), it))) {
        Ok((size, file)) => (file, size),
        Err(error) => return Ok(Some(error)),
    };
    let mut to = File::options().write(true).create(true).truncate(false).open(to)?;
    let (mut offset, mut unread) = (to.seek(SeekFrom::End(0))?, None);
    // The kernel's copy does not say which side has failed.
    if from.seek(SeekFrom::Start(offset)).and_then(|_| io::copy(&mut from, &mut to)).is_err() {
        while offset < size {
            let end = (offset + 1).next_multiple_of(SECTOR_BYTES as u64).min(size);
            let sector = &mut [0; SECTOR_BYTES][..(end - offset) as usize];
            unread = from.read_exact_at(sector, offset).err().or(unread);
            to.write_all_at(sector, offset)?;
            offset = end;
        }
    }
    // At once, or the node's own syncs would wait behind all that is copied.
    to.sync_data().map(|()| unread)
}
