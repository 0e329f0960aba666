//! A disk on which all hollow nodes share the bulk of each block. Hundreds of archives would fill
//! any machine within a minute.
//!
//! The end of a large write goes to a file that is named by its contents, and leaves a hole in the
//! node's own. Where the holes are is known only in memory, so after a restart they read as damage.

use std::{
    collections::{BTreeMap, HashMap},
    fs,
    io::{self, Write},
    os::unix::fs::FileExt,
    path::PathBuf,
    sync::Arc,
};

use kestrel_disk::{Disk, File, SECTOR_BYTES};
use parking_lot::Mutex;

/// A write's first bytes have the certificate, which differs between nodes.
const OWN_BYTES: usize = 2048;

/// By offset, their lengths and the files that have their bytes.
type Holes = Arc<Mutex<BTreeMap<u64, (u64, PathBuf)>>>;

pub fn shared(own: Arc<dyn Disk>, folder: PathBuf) -> Arc<dyn Disk> {
    Arc::new(SharedDisk { own, folder, holes: Mutex::default() })
}

struct SharedDisk {
    own: Arc<dyn Disk>,
    folder: PathBuf,
    holes: Mutex<HashMap<String, Holes>>,
}

impl SharedDisk {
    fn wrap(&self, name: &str, own: Arc<dyn File>) -> Arc<dyn File> {
        let holes = self.holes.lock().entry(name.into()).or_default().clone();
        Arc::new(SharedFile { own, folder: self.folder.clone(), holes })
    }
}

impl Disk for SharedDisk {
    fn list(&self) -> io::Result<Vec<String>> {
        self.own.list()
    }

    fn open(&self, name: &str) -> io::Result<Arc<dyn File>> {
        Ok(self.wrap(name, self.own.open(name)?))
    }

    fn open_to_write(&self, name: &str) -> io::Result<Arc<dyn File>> {
        Ok(self.wrap(name, self.own.open_to_write(name)?))
    }

    fn create(&self, name: &str) -> io::Result<Arc<dyn File>> {
        self.holes.lock().remove(name);
        Ok(self.wrap(name, self.own.create(name)?))
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.holes.lock().remove(name);
        self.own.remove(name)
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        let mut holes = self.holes.lock();
        let moved = holes.remove(from).unwrap_or_default();
        holes.insert(to.into(), moved);
        self.own.rename(from, to)
    }

    fn sync(&self) -> io::Result<()> {
        self.own.sync()
    }
}

struct SharedFile {
    own: Arc<dyn File>,
    folder: PathBuf,
    holes: Holes,
}

impl File for SharedFile {
    fn size(&self) -> io::Result<u64> {
        self.own.size()
    }

    fn read(&self, offset: u64, buffer: &mut [u8]) -> io::Result<bool> {
        let (is_whole, end) = (self.own.read(offset, buffer)?, offset + buffer.len() as u64);
        let holes = self.holes.lock();
        let met = holes.range(..end).rev().take_while(|(at, (length, _))| *at + length > offset);
        for (at, (length, path)) in met {
            let (from, to) = (offset.max(*at), end.min(at + length));
            let part = &mut buffer[(from - offset) as usize..(to - offset) as usize];
            fs::File::open(path)?.read_exact_at(part, from - at)?;
        }
        Ok(is_whole)
    }

    fn write(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let length = bytes.len().saturating_sub(OWN_BYTES) / SECTOR_BYTES * SECTOR_BYTES;
        let (own, bulk) = bytes.split_at(bytes.len() - length);
        self.own.write(offset, own)?;
        let [.., last] = bulk else { return Ok(()) };
        let path = self.folder.join(format!("{length}-{:08x}", crc32fast::hash(bulk)));
        if !path.exists() {
            let mut draft = tempfile::NamedTempFile::new_in(&self.folder)?;
            draft.write_all(bulk)?;
            draft.persist(&path)?;
        }
        self.holes.lock().insert(offset + own.len() as u64, (length as u64, path));
        self.own.write(offset + bytes.len() as u64 - 1, &[*last])
    }

    fn truncate(&self, size: u64) -> io::Result<()> {
        self.holes.lock().retain(|at, _| *at < size);
        self.own.truncate(size)
    }

    fn sync(&self) -> io::Result<()> {
        self.own.sync()
    }
}
