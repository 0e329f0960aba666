//! Some of a disk's files, as a disk of their own that changes nothing on the real one.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use parking_lot::Mutex;

use super::{Disk, File};

/// A store never writes to a file that it found. Those that it makes here stay in memory.
pub(crate) struct View {
    real: Arc<dyn Disk>,
    /// `None` for a file of the real disk.
    files: Mutex<BTreeMap<String, Option<Arc<Scratch>>>>,
}

#[derive(Default)]
pub(super) struct Scratch(Mutex<Vec<u8>>);

impl View {
    pub fn new(real: Arc<dyn Disk>, names: impl Iterator<Item = String>) -> Self {
        Self { real, files: Mutex::new(names.map(|name| (name, None)).collect()) }
    }
}

impl Disk for View {
    fn list(&self) -> io::Result<Vec<String>> {
        Ok(self.files.lock().keys().cloned().collect())
    }

    fn open(&self, name: &str) -> io::Result<Arc<dyn File>> {
        let file = self.files.lock().get(name).cloned().ok_or(io::ErrorKind::NotFound)?;
        file.map_or_else(|| self.real.open(name), |scratch| Ok(scratch))
    }

    fn create(&self, name: &str) -> io::Result<Arc<dyn File>> {
        let scratch = Arc::new(Scratch::default());
        self.files.lock().insert(name.into(), Some(scratch.clone()));
        Ok(scratch)
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.files.lock().remove(name);
        Ok(())
    }

    /// A store renames only what it has made.
    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        let mut files = self.files.lock();
        let scratch = files.get(from).cloned().flatten().ok_or(io::ErrorKind::Unsupported)?;
        files.remove(from);
        files.insert(to.into(), Some(scratch));
        Ok(())
    }

    fn sync(&self) -> io::Result<()> {
        Ok(())
    }
}

impl File for Scratch {
    fn size(&self) -> io::Result<u64> {
        Ok(self.0.lock().len() as u64)
    }

    fn read(&self, offset: u64, buffer: &mut [u8]) -> io::Result<bool> {
        let (bytes, start) = (self.0.lock(), offset as usize);
        Ok(bytes.get(start..start + buffer.len()).map(|it| buffer.copy_from_slice(it)).is_some())
    }

    fn write(&self, offset: u64, new: &[u8]) -> io::Result<()> {
        let (mut bytes, end) = (self.0.lock(), offset as usize + new.len());
        let length = bytes.len().max(end);
        bytes.resize(length, 0);
        bytes[offset as usize..end].copy_from_slice(new);
        Ok(())
    }

    fn sync(&self) -> io::Result<()> {
        Ok(())
    }
}
