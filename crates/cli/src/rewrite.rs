//! The lock under which one command at a time reads a file and replaces it.

use std::{
    fs::{File, TryLockError},
    io,
    os::unix::fs::MetadataExt,
    path::Path,
};

use anyhow::{Context, Result};

/// Locks the file itself, so that all who can reach it share the lock. That ends when it is replaced.
pub fn lock(path: &Path) -> Result<File> {
    let identity = |file: &File| file.metadata().map(|it| (it.dev(), it.ino()));
    let lock = || loop {
        // NFS locks only a file that is open for writing.
        let file = File::options().append(true).open(path).or_else(|_| File::open(path))?;
        if let Err(TryLockError::WouldBlock) = file.try_lock() {
            eprintln!("Waiting for another command with {}.", path.display());
        }
        file.lock()?;
        if identity(&file)? == identity(&File::open(path)?)? {
            return io::Result::Ok(file);
        }
    };
    lock().with_context(|| format!("cannot lock {}", path.display()))
}
