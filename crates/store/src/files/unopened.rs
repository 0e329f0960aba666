//! A file that cannot be opened, as one of which nothing can be read.

use std::io;
use std::sync::Arc;

use kestrel_disk::File;

struct Unopened(io::ErrorKind);

pub(crate) fn or_unopened(opened: io::Result<Arc<dyn File>>) -> Arc<dyn File> {
    opened.unwrap_or_else(|error| Arc::new(Unopened(error.kind())))
}

impl File for Unopened {
    fn size(&self) -> io::Result<u64> {
        Err(self.0.into())
    }

    fn read(&self, _offset: u64, _buffer: &mut [u8]) -> io::Result<bool> {
        Err(self.0.into())
    }

    fn write(&self, _offset: u64, _bytes: &[u8]) -> io::Result<()> {
        Err(self.0.into())
    }

    /// Nothing was written through it.
    fn sync(&self) -> io::Result<()> {
        Ok(())
    }
}
