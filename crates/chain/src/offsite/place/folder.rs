//! The calls to a folder. Each blocks on its disk.

use std::{
    fs::{self, Permissions},
    io::{self, ErrorKind},
    ops::Range,
    os::unix::fs::{MetadataExt, PermissionsExt, fchown},
    path::Path,
};

use bytes::Bytes;
use kestrel_disk::{Disk, Folder};

use crate::offsite::pack;

/// Nothing is absent from a folder that is itself away.
fn or_absent<T>(root: &Path, opened: io::Result<T>) -> io::Result<Option<T>> {
    match opened {
        Err(error) if error.kind() == ErrorKind::NotFound => fs::metadata(root).map(|_| None),
        opened => opened.map(Some),
    }
}

/// Syncs the names that lead to an object, which another node may have just written.
fn sync_names(root: &Path, name: &str) -> io::Result<()> {
    Path::new(name).ancestors().skip(1).try_for_each(|it| Folder::unlocked(&root.join(it))?.sync())
}

/// A whole object counts as a copy, so it is read past the page cache, and made durable.
pub(super) fn read(
    root: &Path,
    name: &str,
    part: Option<Range<usize>>,
) -> io::Result<Option<(Bytes, usize)>> {
    let (folder, file) = name.rsplit_once('/').ok_or(ErrorKind::InvalidInput)?;
    let (is_whole, path) = (part.is_none(), root.join(folder));
    let part = part.unwrap_or(0..pack::MAX_SIZE);
    let open = |it: Folder| if is_whole { it.open_on_device(file) } else { it.open(file) };
    let Some(file) = or_absent(root, Folder::unlocked(&path).and_then(open))? else {
        return Ok(None);
    };
    let size = file.size()? as usize;
    let mut bytes = vec![0; part.end.min(size).saturating_sub(part.start)];
    if !bytes.is_empty() {
        file.read(part.start as u64, &mut bytes)?.then_some(()).ok_or(ErrorKind::UnexpectedEof)?;
        // A link would make one file pass for two copies.
        if is_whole && fs::metadata(root.join(name))?.dev() != fs::metadata(root)?.dev() {
            return Err(io::Error::other("it is on another file system than its folder"));
        }
        if is_whole {
            file.sync().and_then(|()| sync_names(root, name))?;
        }
    }
    Ok(Some((bytes.into(), size)))
}

pub(super) fn write(root: &Path, name: &str, object: &[u8]) -> io::Result<()> {
    let (folder, file) = name.rsplit_once('/').ok_or(ErrorKind::InvalidInput)?;
    let (mut path, model) = (root.to_owned(), fs::metadata(root)?);
    for part in folder.split('/') {
        path.push(part);
        fs::create_dir(&path).or_else(|error| path.is_dir().then_some(()).ok_or(error))?;
        let _ = share(&path, &model);
    }
    let (folder, draft) =
        (Folder::unlocked(&path)?, format!("{file}.{:016x}.draft", rand::random::<u64>()));
    let written = folder.create(&draft).and_then(|it| {
        let _ = share(&path.join(&draft), &model);
        it.write(0, object).and_then(|()| it.sync())
    });
    written
        .and_then(|()| folder.rename(&draft, file))
        .inspect_err(|_| drop(folder.remove(&draft)))?;
    sync_names(root, name)
}

/// Opens `path` to whoever may replace anything in the archive's own folder, the `model`, whatever this process's
/// umask is. Nodes that share an archive may run as different users. It fails on another user's file, and on a file
/// system without modes.
fn share(path: &Path, model: &fs::Metadata) -> io::Result<()> {
    const STICKY: u32 = 0o1000;
    const INHERITS_GROUP: u32 = 0o2000;
    let found = fs::symlink_metadata(path)?;
    let (mut mode, rights) = (found.mode(), if found.is_dir() { 0o7 } else { 0o4 });
    if found.is_symlink() {
        return Ok(());
    }
    if model.mode() & (STICKY | 0o002) == 0o002 {
        mode |= rights << 3 | rights;
    } else if model.mode() & 0o020 != 0 && model.mode() & 0o002 == 0 {
        if found.gid() != model.gid() {
            fs::File::open(path).and_then(|it| fchown(it, None, Some(model.gid())))?;
        }
        mode |= rights << 3 | if found.is_dir() { model.mode() & INHERITS_GROUP } else { 0 };
    }
    if mode == found.mode() {
        Ok(())
    } else {
        fs::set_permissions(path, Permissions::from_mode(mode))
    }
}

pub(super) fn list(root: &Path, folder: &str) -> io::Result<Vec<String>> {
    let folder = or_absent(root, Folder::unlocked(&root.join(folder)))?;
    folder.map_or(Ok(Vec::new()), |it| it.list())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn what_is_written_is_open_to_those_who_may_write_the_archive_and_to_no_others() {
        for (archive, folder, file) in [
            (0o2770, 0o2770, 0o640),
            (0o770, 0o770, 0o640),
            (0o777, 0o777, 0o644),
            (0o755, 0o700, 0o600),
            (0o1777, 0o700, 0o600),
        ] {
            let root = tempfile::tempdir().unwrap();
            let set = |name: &str, mode| {
                fs::set_permissions(root.path().join(name), Permissions::from_mode(mode)).unwrap()
            };
            let mode = |name: &str| fs::metadata(root.path().join(name)).unwrap().mode() & 0o7777;
            // As under the umask of the unit.
            write(root.path(), "chain/old", &[]).unwrap();
            for (name, mode) in [("chain", 0o700), ("chain/old", 0o600), ("", archive)] {
                set(name, mode);
            }

            write(root.path(), "chain/new", &[1]).unwrap();
            share(&root.path().join("chain/old"), &root.path().metadata().unwrap()).unwrap();
            assert_eq!([mode("chain"), mode("chain/old")], [folder, file], "{archive:o}");
            assert_eq!(mode("chain/new") & file, file);
        }
    }
}
