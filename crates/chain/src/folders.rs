//! The folders in which a chain keeps its files.

use std::{
    fs,
    io::{self, ErrorKind},
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::SeqCst},
    },
};

use kestrel_disk::{Disk, File, Folder};

/// Where a chain keeps its files. A simulation gives it disks in memory.
#[derive(Clone)]
pub struct Folders {
    /// For the archive and the marks beside it.
    pub archive: Arc<dyn Disk>,
    /// For the blocks that a validator has voted for.
    pub voted: Arc<dyn Disk>,
}

impl Folders {
    /// Those in the real folder `dir`, which is made if need be.
    pub fn at(dir: &Path) -> io::Result<Self> {
        fs::create_dir_all(dir)?;
        let archive =
            Arc::new(Subfolder { is_made_on_demand: false, ..Subfolder::new(dir.into()) });
        Ok(Self { archive, voted: Arc::new(Subfolder::new(dir.join("voted"))) })
    }
}

/// A real folder that is made with its first file. Its first sync makes its own name durable too.
pub(crate) struct Subfolder {
    path: PathBuf,
    is_made_on_demand: bool,
    is_named: AtomicBool,
}

impl Subfolder {
    pub(crate) fn new(path: PathBuf) -> Self {
        Self { path, is_made_on_demand: true, is_named: false.into() }
    }

    fn folder(&self) -> io::Result<Folder> {
        Folder::unlocked(&self.path)
    }
}

impl Disk for Subfolder {
    fn list(&self) -> io::Result<Vec<String>> {
        match self.folder() {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(Vec::new()),
            folder => folder?.list(),
        }
    }

    fn open(&self, name: &str) -> io::Result<Arc<dyn File>> {
        self.folder()?.open(name)
    }

    fn open_to_write(&self, name: &str) -> io::Result<Arc<dyn File>> {
        self.folder()?.open_to_write(name)
    }

    fn open_on_device(&self, name: &str) -> io::Result<Arc<dyn File>> {
        self.folder()?.open_on_device(name)
    }

    fn create(&self, name: &str) -> io::Result<Arc<dyn File>> {
        if self.is_made_on_demand && !self.path.exists() {
            self.is_named.store(false, SeqCst);
            // Not its parents: their disk may be away.
            fs::create_dir(&self.path)
                .or_else(|error| self.path.is_dir().then_some(()).ok_or(error))?;
        }
        self.folder()?.create(name)
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.folder()?.remove(name)
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.folder()?.rename(from, to)
    }

    fn sync(&self) -> io::Result<()> {
        if !self.is_named.load(SeqCst) {
            Folder::unlocked(&self.path.join(".."))?.sync()?;
            self.is_named.store(true, SeqCst);
        }
        self.folder()?.sync()
    }
}

/// Gives the file `name` these contents. A crash leaves either those or the old ones. Only one
/// caller at a time may replace a file.
pub(crate) fn replace(disk: &dyn Disk, name: &str, contents: &[u8]) -> io::Result<()> {
    let draft = format!("{name}.new");
    let file = disk.create(&draft)?;
    file.write(0, contents)?;
    file.sync()?;
    disk.rename(&draft, name)?;
    disk.sync()
}

/// As far as [`File::size_to_read`] says.
pub(crate) fn contents(file: Arc<dyn File>, sound_end: fn(&[u8]) -> usize) -> io::Result<Vec<u8>> {
    let mut bytes = vec![0; file.size_to_read(&sound_end)? as usize];
    file.read(0, &mut bytes)?.then_some(bytes).ok_or(ErrorKind::UnexpectedEof.into())
}
