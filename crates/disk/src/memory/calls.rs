//! What each call of a [`MemoryDisk`] does, given the faults that are set.

use std::io;
use std::sync::Arc;

use parking_lot::MutexGuard;
use rand::RngExt;
use rustix::io::Errno;

use super::content::sectors;
use super::{Device, MemoryDisk, Shared};
use crate::traits::{Disk, File};

struct MemoryFile {
    disk: MemoryDisk,
    content: Shared,
    is_on_device: bool,
}

impl MemoryDisk {
    fn change(&self) -> io::Result<MutexGuard<'_, Device>> {
        let mut device = self.device.lock();
        match &mut device.changes_left {
            Some(0) => return Err(io::Error::other("the simulated disk has stopped")),
            Some(left) => *left -= 1,
            None => {}
        }
        Ok(device)
    }

    /// A change that ends any file at `path`.
    fn removal(&self, path: &str) -> io::Result<MutexGuard<'_, Device>> {
        let mut device = self.change()?;
        if let Some(hook) = device.on_remove.clone().filter(|_| device.files.contains_key(path)) {
            MutexGuard::unlocked(&mut device, || hook(path));
        }
        Ok(device)
    }

    /// The name of the file at `path`, if it lies in this folder.
    fn name<'a>(&self, path: &'a str) -> Option<&'a str> {
        path.strip_prefix(&self.folder).filter(|name| !name.contains('/'))
    }

    fn file(&self, name: &str, is_on_device: bool) -> io::Result<Arc<dyn File>> {
        let content = self.device.lock().files.get(&self.path(name)).cloned();
        let content = content.ok_or(io::ErrorKind::NotFound)?;
        if content.lock().is_unopenable {
            return Err(Errno::IO.into());
        }
        Ok(Arc::new(MemoryFile { disk: self.clone(), content, is_on_device }))
    }
}

impl Disk for MemoryDisk {
    fn list(&self) -> io::Result<Vec<String>> {
        let device = self.device.lock();
        Ok(device.files.keys().filter_map(|path| self.name(path)).map(String::from).collect())
    }

    fn open(&self, name: &str) -> io::Result<Arc<dyn File>> {
        self.file(name, false)
    }

    fn open_on_device(&self, name: &str) -> io::Result<Arc<dyn File>> {
        self.file(name, true)
    }

    fn create(&self, name: &str) -> io::Result<Arc<dyn File>> {
        let (path, content) = (self.path(name), Shared::default());
        self.removal(&path)?.files.insert(path, content.clone());
        Ok(Arc::new(MemoryFile { disk: self.clone(), content, is_on_device: false }))
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        let path = self.path(name);
        self.removal(&path)?.files.remove(&path);
        Ok(())
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        let mut device = self.removal(&self.path(to))?;
        let content = device.files.remove(&self.path(from)).ok_or(io::ErrorKind::NotFound)?;
        device.files.insert(self.path(to), content);
        Ok(())
    }

    fn sync(&self) -> io::Result<()> {
        let Device { files, synced_files, .. } = &mut *self.change()?;
        synced_files.retain(|path, _| self.name(path).is_none());
        let own = files.iter().filter(|(path, _)| self.name(path).is_some());
        synced_files.extend(own.map(|(path, content)| (path.clone(), content.clone())));
        Ok(())
    }
}

impl File for MemoryFile {
    fn size(&self) -> io::Result<u64> {
        Ok(self.content.lock().bytes.len() as u64)
    }

    fn read(&self, offset: u64, buffer: &mut [u8]) -> io::Result<bool> {
        let mut device = self.disk.device.lock();
        let fails = device.read_errors.as_mut().is_some_and(|(share, rng)| rng.random_bool(*share))
            || (device.fails_device_reads && self.is_on_device);
        let read_time = device.read_time;
        drop(device);
        std::thread::sleep(read_time);

        let (content, start) = (self.content.lock(), offset as usize);
        let wanted = start..start + buffer.len();
        if fails || content.bad_sectors.range(sectors(wanted.clone())).next().is_some() {
            return Err(Errno::IO.into());
        }
        let Some(bytes) = content.bytes.get(wanted) else { return Ok(false) };
        buffer.copy_from_slice(bytes);
        if self.is_on_device {
            content.undo_stranded(start, buffer);
        }
        Ok(true)
    }

    fn write(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let device = self.disk.change()?;
        let free = device.capacity.map(|most| most.saturating_sub(device.used_bytes()) as usize);
        let mut content = self.content.lock();
        if content.refuses_writes {
            return Err(io::Error::other("the simulated file takes no more"));
        }
        let (start, wanted) = (offset as usize, offset as usize + bytes.len());
        let end = free.map_or(wanted, |free| wanted.min(content.bytes.len() + free));
        if end > start {
            content.write(start, &bytes[..end - start]);
        }
        if end == wanted { Ok(()) } else { Err(io::ErrorKind::StorageFull.into()) }
    }

    fn truncate(&self, size: u64) -> io::Result<()> {
        let _device = self.disk.change()?;
        self.content.lock().bytes.resize(size as usize, 0);
        Ok(())
    }

    fn sync(&self) -> io::Result<()> {
        let (mut device, mut content) = (self.disk.change()?, self.content.lock());
        let left = device.stranding_sync.take();
        device.stranding_sync = left.and_then(|left| left.checked_sub(1));
        if left == Some(0) {
            content.fail_sync();
            return Err(io::Error::other("the simulated sync has failed"));
        }
        content.synced = content.written();
        Ok(())
    }
}
