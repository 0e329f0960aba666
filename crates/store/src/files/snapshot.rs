//! Copying a closed store.

use std::path::Path;
use std::{fs, io};

use kestrel_disk::{Disk, Folder};

use crate::error::Result;

/// Makes the new folder `to` a copy of the store in `from`, which must not be open.
///
/// Its files are hard links where the file system allows that, so the copy takes no room until the
/// two stores have gone separate ways. Neither ever writes to a file that it found.
pub fn snapshot(from: &Path, to: &Path) -> Result<()> {
    let source = Folder::shared(from)?;
    fs::create_dir(to)?;
    let copy = Folder::open(to)?;
    for name in source.list()? {
        let (old, new) = (from.join(&name), to.join(&name));
        if old.is_dir() {
            continue;
        }
        if fs::hard_link(&old, &new).is_err() {
            // Unlike `fs::copy`, this sets no permissions, which such a file system may refuse too.
            io::copy(&mut fs::File::open(old)?, &mut fs::File::create_new(new)?)?;
        }
        copy.open(&name)?.sync()?;
    }
    Ok(copy.sync()?)
}
