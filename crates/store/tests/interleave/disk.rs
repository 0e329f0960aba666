//! A disk in memory that calls a hook before each change, and can have unreadable sectors.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::io;
use std::rc::Rc;
use std::sync::{Arc, Mutex};

use kestrel_store::{Disk, File, MemoryDisk};

/// Gets the kind of a call and the name of its file. An error becomes that of the call.
pub type Hook = Rc<dyn Fn(&str, &str) -> io::Result<()>>;
thread_local!(pub static HOOK: RefCell<Option<Hook>> = const { RefCell::new(None) });
fn hook(op: &str, name: &str) -> io::Result<()> {
    HOOK.with(|h| h.borrow().clone()).map_or(Ok(()), |h| h(op, name))
}

/// The sectors that cannot be read, by file and number.
pub type BadSectors = Arc<Mutex<BTreeSet<(String, u64)>>>;

#[derive(Clone)]
pub struct HookedDisk(pub MemoryDisk, pub BadSectors);
struct HookedFile(Arc<dyn File>, String, BadSectors);
impl Disk for HookedDisk {
    fn list(&self) -> io::Result<Vec<String>> {
        self.0.list()
    }

    fn open(&self, n: &str) -> io::Result<Arc<dyn File>> {
        Ok(Arc::new(HookedFile(self.0.open(n)?, n.into(), self.1.clone())))
    }

    fn create(&self, n: &str) -> io::Result<Arc<dyn File>> {
        hook("create", n)?;
        self.1.lock().unwrap().retain(|b| b.0 != n);
        Ok(Arc::new(HookedFile(self.0.create(n)?, n.into(), self.1.clone())))
    }

    fn remove(&self, n: &str) -> io::Result<()> {
        hook("remove", n)?;
        self.0.remove(n)
    }

    fn rename(&self, a: &str, b: &str) -> io::Result<()> {
        hook("rename", a)?;
        self.0.rename(a, b)
    }

    fn sync(&self) -> io::Result<()> {
        hook("dirsync", "")?;
        self.0.sync()
    }
}

impl File for HookedFile {
    fn size(&self) -> io::Result<u64> {
        self.0.size()
    }

    fn read(&self, o: u64, b: &mut [u8]) -> io::Result<bool> {
        if !b.is_empty()
            && self
                .2
                .lock()
                .unwrap()
                .range((self.1.clone(), o / 512)..=(self.1.clone(), (o + b.len() as u64 - 1) / 512))
                .next()
                .is_some()
        {
            return Ok(false);
        }
        self.0.read(o, b)
    }

    fn write(&self, o: u64, b: &[u8]) -> io::Result<()> {
        if let Err(e) = hook("write", &self.1) {
            self.0.write(o, &b[..b.len() * 2 / 3])?;
            return Err(e);
        }
        self.0.write(o, b)
    }

    fn sync(&self) -> io::Result<()> {
        hook("sync", &self.1)?;
        self.0.sync()
    }
}
