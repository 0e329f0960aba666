//! What a folder and a file can do.

use std::io;
use std::os::fd::BorrowedFd;
use std::sync::Arc;

/// The most that a disk loses at once.
pub const SECTOR_BYTES: usize = 4096;

/// One flat folder.
pub trait Disk: Send + Sync {
    /// The names of its files.
    fn list(&self) -> io::Result<Vec<String>>;
    /// Opens a file that exists, to read it or to sync it.
    fn open(&self, name: &str) -> io::Result<Arc<dyn File>>;
    /// The same, and to write to it.
    fn open_to_write(&self, name: &str) -> io::Result<Arc<dyn File>> {
        self.open(name)
    }
    /// Opens a file to read what the device has, once all pending writes have reached it.
    ///
    /// The page cache may have the last good copy, and is left as it is. A file system
    /// without direct reads must drop pages, and this process then keeps those that the device lacks.
    fn open_on_device(&self, name: &str) -> io::Result<Arc<dyn File>> {
        self.open(name)
    }
    /// Makes an empty file, in place of any that has the name. Other links to that one keep it.
    fn create(&self, name: &str) -> io::Result<Arc<dyn File>>;
    /// Whoever has the file open can go on reading it. A file that is not there is no error.
    fn remove(&self, name: &str) -> io::Result<()>;
    /// Gives a file another name.
    fn rename(&self, from: &str, to: &str) -> io::Result<()>;
    /// Makes creations, renamings and removals durable.
    fn sync(&self) -> io::Result<()>;
}

/// One file of a [`Disk`].
pub trait File: Send + Sync {
    /// In bytes.
    fn size(&self) -> io::Result<u64>;
    /// How much to read of a file that is read whole, since damage can add terabytes. It looks at ever longer
    /// starts of the file, until the second half of one has nothing sound. `sound_end` says where the last
    /// sound bytes in such a start end.
    fn size_to_read(&self, sound_end: &dyn Fn(&[u8]) -> usize) -> io::Result<u64> {
        let (size, mut length) = (self.size()?, 32 << 20);
        while length < size {
            let mut bytes = vec![0; length as usize];
            self.read_what_is_left(0, &mut bytes);
            if sound_end(&bytes) <= bytes.len() / 2 {
                break;
            }
            length *= 2;
        }
        Ok(size.min(length))
    }
    /// Fills `buffer`. False if the file ends first.
    fn read(&self, offset: u64, buffer: &mut [u8]) -> io::Result<bool>;
    /// Fills `buffer`. False if any of those bytes are missing for now, whatever the cause.
    fn is_read(&self, offset: u64, buffer: &mut [u8]) -> bool {
        let read = self.read(offset, buffer);
        read.inspect_err(|error| tracing::debug!(%error, offset, "a read failed")).unwrap_or(false)
    }
    /// Fills `buffer`, with zeros for each sector that is missing for now.
    fn read_what_is_left(&self, mut offset: u64, buffer: &mut [u8]) {
        if self.is_read(offset, buffer) {
            return;
        }
        let to_boundary = (offset.next_multiple_of(SECTOR_BYTES as u64) - offset) as usize;
        let (first, rest) = buffer.split_at_mut(to_boundary.min(buffer.len()));
        for part in [first].into_iter().chain(rest.chunks_mut(SECTOR_BYTES)) {
            if !part.is_empty() && !self.is_read(offset, part) {
                part.fill(0);
            }
            offset += part.len() as u64;
        }
    }
    /// Writes all of `bytes`, or fails after any part of them.
    fn write(&self, offset: u64, bytes: &[u8]) -> io::Result<()>;
    /// Cuts it short, or lengthens it with zeros.
    fn truncate(&self, _size: u64) -> io::Result<()> {
        Err(io::ErrorKind::Unsupported.into())
    }
    /// Makes its bytes durable.
    fn sync(&self) -> io::Result<()>;
    /// Given if a read may wait for a device, so that many are worth starting at once.
    fn descriptor(&self) -> Option<BorrowedFd<'_>> {
        None
    }
    /// From now on it is read and written past the operating system's cache, if that can be done. No call may
    /// be under way. If [`Self::alignment`] is then above 1, a write must begin at a multiple of
    /// [`Self::write_unit`], and adds zeros up to the next.
    fn bypass_cache(&self) {}
    /// A read through the descriptor must be a multiple of this in its offset, length and address.
    fn alignment(&self) -> usize {
        1
    }
    /// Less than a sector would have the file system read or zero the rest, one write at a time.
    fn write_unit(&self) -> usize {
        if self.alignment() > 1 { self.alignment().max(SECTOR_BYTES) } else { 1 }
    }
    /// Says that these bytes will soon be read.
    fn prefetch(&self, _offset: u64, _length: u64) {}
}
