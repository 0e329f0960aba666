//! The locks under which one command at a time pays. Their files are never replaced.

use std::{
    fs::{File, TryLockError},
    io::{self, ErrorKind},
    path::Path,
};

use anyhow::{Context, Result};
use rustix::io::Errno;

/// Locks the key's file, and then that of its folder of payments.
pub fn take_turn(key: Option<&Path>, of_folder: &Path) -> Result<Vec<File>> {
    let cannot_lock = |path: &Path| format!("cannot lock {}", path.display());
    let first = key.map(|it| lock_key(it).with_context(|| cannot_lock(it))).transpose()?;
    let second = lock_folder(of_folder).with_context(|| cannot_lock(of_folder))?;
    Ok(first.flatten().into_iter().chain(second).collect())
}

fn lock_key(key: &Path) -> io::Result<Option<File>> {
    match locked(File::open(key)?) {
        // NFS locks only a file that is open for writing. A key that cannot be is left to the folder's lock.
        Err(error) if Errno::from_io_error(&error) == Some(Errno::BADF) => {
            File::options().append(true).open(key).ok().map(locked).transpose()
        }
        lock => lock.map(Some),
    }
}

fn lock_folder(path: &Path) -> io::Result<Option<File>> {
    let is_read_only =
        |kind| matches!(kind, ErrorKind::PermissionDenied | ErrorKind::ReadOnlyFilesystem);
    match File::options().create(true).append(true).open(path) {
        Err(_) if path.exists() => locked(File::open(path)?).map(Some),
        // Nor can the folder be made, so no new payment is sent.
        Err(error) if is_read_only(error.kind()) => Ok(None),
        opened => locked(opened?).map(Some),
    }
}

fn locked(file: File) -> io::Result<File> {
    if let Err(TryLockError::WouldBlock) = file.try_lock() {
        eprintln!("Waiting for another payment with this key.");
    }
    file.lock().map(|()| file)
}
