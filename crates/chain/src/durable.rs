//! Making small files, and the names of files, survive a power cut. These block on the disk.
//!
//! Syncing a file saves its bytes but not its name, which belongs to the folder.

use std::{
    fs::{self, File},
    io::{self, Write},
    path::Path,
};

/// Makes the creations, renamings and removals of files in `folder` durable.
pub fn sync_folder(folder: &Path) -> io::Result<()> {
    File::open(folder)?.sync_all()
}

/// Gives the file `name` these contents. A crash leaves either those or the old ones. Only one
/// caller at a time may replace a file.
pub(crate) fn replace(folder: &Path, name: &str, contents: &[u8]) -> io::Result<()> {
    let draft = folder.join(name).with_extension("new");
    let mut file = File::create(&draft)?;
    file.write_all(contents)?;
    file.sync_data()?;
    fs::rename(draft, folder.join(name))?;
    sync_folder(folder)
}
