//! A disk as one process sees it. The tasks that outlive a killed process can change nothing.

use std::io;
use std::sync::{Arc, Weak};

use kestrel_store::{Disk, File, MemoryDisk};

pub struct Switched<T> {
    pub inner: T,
    pub life: Weak<()>,
}

impl<T> Switched<T> {
    fn live(&self) -> io::Result<&T> {
        self.life.upgrade().map(|_| &self.inner).ok_or(io::Error::other("the process has ended"))
    }

    fn file(&self, inner: io::Result<Arc<dyn File>>) -> io::Result<Arc<dyn File>> {
        Ok(Arc::new(Switched { inner: inner?, life: self.life.clone() }))
    }
}

impl Disk for Switched<MemoryDisk> {
    fn list(&self) -> io::Result<Vec<String>> {
        self.live()?.list()
    }

    fn open(&self, name: &str) -> io::Result<Arc<dyn File>> {
        self.file(self.live()?.open(name))
    }

    fn open_on_device(&self, name: &str) -> io::Result<Arc<dyn File>> {
        self.file(self.live()?.open_on_device(name))
    }

    fn create(&self, name: &str) -> io::Result<Arc<dyn File>> {
        self.file(self.live()?.create(name))
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.live()?.remove(name)
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.live()?.rename(from, to)
    }

    fn sync(&self) -> io::Result<()> {
        self.live()?.sync()
    }
}

impl File for Switched<Arc<dyn File>> {
    fn size(&self) -> io::Result<u64> {
        self.live()?.size()
    }

    fn read(&self, offset: u64, buffer: &mut [u8]) -> io::Result<bool> {
        self.live()?.read(offset, buffer)
    }

    fn write(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.live()?.write(offset, bytes)
    }

    fn truncate(&self, size: u64) -> io::Result<()> {
        self.live()?.truncate(size)
    }

    fn sync(&self) -> io::Result<()> {
        self.live()?.sync()
    }
}
