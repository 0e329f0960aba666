//! The locks under which one command at a time pays. Their files are never replaced.

use std::{
    fs::{File, TryLockError},
    io,
    path::Path,
};

use anyhow::{Context, Result, anyhow};
use rustix::io::Errno;

use super::files;

/// The lock within a folder of payments. Whoever can use the folder finds it, by any path, mount or key file.
const FILE: &str = "lock";

/// A command's right to use a folder of payments. The kernel ends it with the process.
pub struct Turn {
    _locks: Vec<File>,
    /// Why the folder's own lock cannot be made. Saved payments can then be read, and nothing can be written.
    refusal: Option<anyhow::Error>,
}

impl Turn {
    /// Locks the key's file, the file `beside` the folder, which is all that `d595354a` takes, and the folder.
    pub fn take(key: Option<&Path>, beside: &Path, folder: &Path) -> Result<Self> {
        let cannot_lock = |path: &Path| format!("cannot lock {}", path.display());
        let key = key.map(|it| lock_key(it).with_context(|| cannot_lock(it))).transpose()?;
        let beside =
            open(beside).ok().map(locked).transpose().with_context(|| cannot_lock(beside))?;
        let mut _locks = Vec::from_iter(key.flatten().into_iter().chain(beside));
        let own = folder.join(FILE);
        let opened = files::make_folder(folder);
        let refusal = match open(&own) {
            Ok(file) => {
                _locks.push(locked(file).with_context(|| cannot_lock(&own))?);
                None
            }
            Err(error) => Some(opened.err().unwrap_or(anyhow!(error).context(cannot_lock(&own)))),
        };
        Ok(Self { _locks, refusal })
    }

    pub fn ensure_may_write(&self) -> Result<()> {
        self.refusal.as_ref().map_or(Ok(()), |why| Err(anyhow!("{why:#}")))
    }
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

/// Makes a lock's file, or opens one that another user has made.
fn open(path: &Path) -> io::Result<File> {
    files::refresh_name(path);
    let made = File::options().create(true).append(true).open(path);
    made.or_else(|error| File::open(path).map_err(|_| error))
}

fn locked(file: File) -> io::Result<File> {
    if let Err(TryLockError::WouldBlock) = file.try_lock() {
        eprintln!("Waiting for another payment with this key.");
    }
    file.lock().map(|()| file)
}
