//! Making small files, and the names of files, survive a power cut. These block on the disk.
//!
//! Syncing a file saves its bytes but not its name, which belongs to the folder.

mod device;

use std::{
    fs::File,
    io::{self, Read},
    path::Path,
};

pub use device::{check_device, is_lost};
use kestrel_disk::{Folder, with_a_descriptor};

/// Only damage makes a small file longer.
pub(crate) const SMALL_BYTES: u64 = 16 << 20;

/// The contents of a small file whose reader can tell damage. One that opens but cannot be read, as
/// over a bad sector, comes back empty, and so counts as damaged like any other.
pub fn read(file: &Path) -> io::Result<Vec<u8>> {
    let read = || -> io::Result<_> {
        let mut contents = Vec::new();
        Ok(File::open(file)?.take(SMALL_BYTES).read_to_end(&mut contents).map(|_| contents))
    };
    if let Ok(contents) = read()? {
        return Ok(contents);
    }
    file.parent().into_iter().try_for_each(check_device)?;
    Ok(read()?.unwrap_or_else(|error| {
        tracing::warn!(%error, file = %file.display(), "cannot read a file; check the disk");
        Vec::new()
    }))
}

/// Makes the creations, renamings and removals of files in `folder` durable.
pub fn sync_folder(folder: &Path) -> io::Result<()> {
    with_a_descriptor(|| File::open(folder))?.sync_all()
}

/// Gives the file `name` in `folder` these contents, all or nothing. Durable on return.
pub fn replace(folder: &Path, name: &str, contents: &[u8]) -> io::Result<()> {
    crate::folders::replace(&Folder::unlocked(folder)?, name, contents)
}
