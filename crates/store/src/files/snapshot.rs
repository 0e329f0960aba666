//! Copying a closed store.

use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::Path;
use std::{fs, io};

use kestrel_disk::{Disk, Folder};

use crate::error::Result;

/// Makes the new folder `to` a copy of the store in `from`, which must not be open.
///
/// Its files are hard links where the file system allows that, so the copy takes no room until the
/// two stores have gone separate ways. Neither ever writes to a file that it found.
pub fn snapshot(from: &Path, to: &Path) -> Result<()> {
    snapshot_files(from, to, |_| true)
}

/// [`snapshot`] for a folder that has other files too. It takes only those that are `wanted`.
pub fn snapshot_files(from: &Path, to: &Path, wanted: impl Fn(&Path) -> bool) -> Result<()> {
    let source = Folder::shared(from)?;
    fs::create_dir(to)?;
    let copy = Folder::open(to)?;
    for name in source.list()? {
        let (old, new) = (from.join(&name), to.join(&name));
        if !wanted(&old) || old.is_dir() {
            continue;
        }
        if fs::hard_link(&old, &new).is_err() {
            // `fs::copy` changes the permissions afterwards, which such a file system may refuse too.
            let (mut options, mode) = (fs::File::options(), old.metadata()?.mode());
            let mut new = options.write(true).create_new(true).mode(mode).open(new)?;
            io::copy(&mut fs::File::open(old)?, &mut new)?;
        }
        copy.open(&name)?.sync()?;
    }
    Ok(copy.sync()?)
}
