//! All that the store asks of a file system, so that a simulation can stand in for one.
//!
//! Nothing is assumed of what was not synced: after a power cut any part of it may be there.

mod folder;
#[cfg(feature = "sim")]
mod memory;

use std::io;
use std::sync::Arc;

pub(crate) use folder::Folder;
#[cfg(feature = "sim")]
pub use memory::MemoryDisk;

/// One flat folder.
pub(crate) trait Disk: Send + Sync {
    fn list(&self) -> io::Result<Vec<String>>;
    /// Creates the file if need be.
    fn open(&self, name: &str) -> io::Result<Arc<dyn File>>;
    /// Whoever has the file open can go on reading it.
    fn remove(&self, name: &str) -> io::Result<()>;
    fn rename(&self, from: &str, to: &str) -> io::Result<()>;
    /// Makes creations, renamings and removals durable.
    fn sync(&self) -> io::Result<()>;
}

pub(crate) trait File: Send + Sync {
    fn size(&self) -> io::Result<u64>;
    /// Fills `buffer`. False if the file ends first, or those sectors are lost.
    fn read(&self, offset: u64, buffer: &mut [u8]) -> io::Result<bool>;
    /// Fills `buffer` if that takes no waiting for the disk, and returns whether it did.
    fn read_at_once(&self, offset: u64, buffer: &mut [u8]) -> io::Result<bool> {
        self.read(offset, buffer)
    }
    /// Starts reading these bytes unless they are in memory, and returns whether it had to.
    fn prefetch(&self, _offset: u64, _length: usize) -> bool {
        false
    }
    fn write(&self, offset: u64, bytes: &[u8]) -> io::Result<()>;
    fn truncate(&self, size: u64) -> io::Result<()>;
    fn sync(&self) -> io::Result<()>;
}
