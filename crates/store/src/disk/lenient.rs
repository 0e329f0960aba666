//! A disk on which whatever cannot be read looks like rot.
//!
//! A store that is in use must not take an error for damage, since it would give those bytes up. One that is
//! only [viewed](crate::Store::view_of) gives nothing up, so one bad file need not hide all the others.

use std::io;
use std::os::fd::BorrowedFd;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use super::view::Scratch;
use super::{Disk, File};
use crate::params::{ERRORS_OF_A_VIEWED_FILE, SECTOR_BYTES};

/// It is only read.
pub(crate) struct Lenient<D>(pub D);

struct LenientFile {
    name: String,
    real: Arc<dyn File>,
    bytes: u64,
    errors: AtomicUsize,
}

impl<D: Disk> Disk for Lenient<D> {
    fn list(&self) -> io::Result<Vec<String>> {
        self.0.list()
    }

    fn open(&self, name: &str) -> io::Result<Arc<dyn File>> {
        match self.0.open(name).and_then(|real| Ok((real.size()?, real))) {
            Ok((bytes, real)) => {
                Ok(Arc::new(LenientFile { name: name.into(), real, bytes, errors: 0.into() }))
            }
            Err(error) => {
                tracing::warn!(file = name, %error, "cannot open a file of a kept state");
                Ok(Arc::new(Scratch::default()))
            }
        }
    }

    fn create(&self, _name: &str) -> io::Result<Arc<dyn File>> {
        Err(io::ErrorKind::Unsupported.into())
    }

    fn remove(&self, _name: &str) -> io::Result<()> {
        Err(io::ErrorKind::Unsupported.into())
    }

    fn rename(&self, _from: &str, _to: &str) -> io::Result<()> {
        Err(io::ErrorKind::Unsupported.into())
    }

    fn sync(&self) -> io::Result<()> {
        Ok(())
    }
}

impl LenientFile {
    fn is_given_up(&self) -> bool {
        self.errors.load(Relaxed) >= ERRORS_OF_A_VIEWED_FILE
    }

    fn is_read(&self, read: impl FnOnce() -> io::Result<bool>) -> bool {
        let failed = |error| {
            if self.errors.fetch_add(1, Relaxed) == 0 {
                tracing::warn!(file = self.name, %error, "cannot read a file of a kept state");
            }
            false
        };
        !self.is_given_up() && read().unwrap_or_else(failed)
    }
}

impl File for LenientFile {
    fn size(&self) -> io::Result<u64> {
        Ok(self.bytes)
    }

    fn read(&self, offset: u64, buffer: &mut [u8]) -> io::Result<bool> {
        Ok(self.is_read(|| self.real.read(offset, buffer)))
    }

    /// A single sector that fails gives zeros, since a segment of which none is read would end the opening.
    fn read_unsynced(&self, offset: u64, buffer: &mut [u8]) -> io::Result<bool> {
        let is_read = self.is_read(|| self.real.read_unsynced(offset, buffer));
        if !is_read {
            buffer.fill(0);
        }
        Ok(is_read || buffer.len() <= SECTOR_BYTES)
    }

    fn write(&self, _offset: u64, _bytes: &[u8]) -> io::Result<()> {
        Err(io::ErrorKind::Unsupported.into())
    }

    fn sync(&self) -> io::Result<()> {
        Ok(())
    }

    fn descriptor(&self) -> Option<BorrowedFd<'_>> {
        self.real.descriptor().filter(|_| !self.is_given_up())
    }

    fn bypass_cache(&self) {
        self.real.bypass_cache();
    }

    fn alignment(&self) -> usize {
        self.real.alignment()
    }

    fn prefetch(&self, offset: u64, length: u64) {
        self.real.prefetch(offset, length);
    }
}
