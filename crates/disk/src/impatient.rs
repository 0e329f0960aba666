//! Reads a folder that may stop answering, as that of a file server does.
//!
//! The kernel lets such a call wait for ever. So each is made on another thread, and its caller gives up
//! after a while. Until that call has returned, every further one fails at once.

use std::io::{self, ErrorKind};
use std::path::PathBuf;
use std::sync::{Arc, OnceLock, Weak, mpsc};
use std::time::Duration;

use parking_lot::Mutex;
use rayon::{ThreadPool, ThreadPoolBuilder};

use crate::folder::Folder;
use crate::traits::{Disk, File};

const PATIENCE: Duration = Duration::from_secs(3);
const THREADS: usize = 4;
/// Each part of a long read has the whole patience, so a slow link is not taken for a dead one.
const PART_BYTES: usize = 128 << 10;

/// A real folder that is only read, and whose calls fail with [`ErrorKind::TimedOut`] after 3 s.
pub struct Impatient {
    path: PathBuf,
    calls: Arc<Calls>,
}

struct ImpatientFile {
    /// `None` only while it is dropped.
    file: Option<Arc<dyn File>>,
    calls: Arc<Calls>,
}

#[derive(Default)]
struct Calls {
    threads: OnceLock<ThreadPool>,
    /// Those that were given up. Each is alive until it returns.
    overdue: Mutex<Vec<Weak<()>>>,
}

impl Impatient {
    /// It does not touch the disk.
    pub fn new(path: PathBuf) -> Self {
        Self { path, calls: Arc::default() }
    }

    /// A folder in this one, which shares its threads.
    pub fn join(&self, name: &str) -> Self {
        Self { path: self.path.join(name), calls: self.calls.clone() }
    }
}

impl Calls {
    fn make<T: Send + 'static>(
        &self,
        call: impl FnOnce() -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        let late = || io::Error::new(ErrorKind::TimedOut, "the folder does not answer");
        if self.are_stuck() {
            return Err(late());
        }
        let ((sender, outcome), life) = (mpsc::channel(), Arc::new(()));
        let watched = Arc::downgrade(&life);
        self.threads()?.spawn_fifo(move || drop((sender.send(call()), life)));
        outcome.recv_timeout(PATIENCE).unwrap_or_else(|_| {
            self.overdue.lock().push(watched);
            Err(late())
        })
    }

    fn are_stuck(&self) -> bool {
        let mut overdue = self.overdue.lock();
        overdue.retain(|call| call.strong_count() > 0);
        !overdue.is_empty()
    }

    fn threads(&self) -> io::Result<&ThreadPool> {
        if let Some(threads) = self.threads.get() {
            return Ok(threads);
        }
        let builder =
            ThreadPoolBuilder::new().num_threads(THREADS).thread_name(|_| "folder".into());
        let threads = builder.build().map_err(io::Error::other)?;
        Ok(self.threads.get_or_init(|| threads))
    }
}

fn read_only<T>() -> io::Result<T> {
    Err(ErrorKind::ReadOnlyFilesystem.into())
}

impl Disk for Impatient {
    fn list(&self) -> io::Result<Vec<String>> {
        let path = self.path.clone();
        self.calls.make(move || Folder::unlocked(&path)?.list())
    }

    fn open(&self, name: &str) -> io::Result<Arc<dyn File>> {
        let (path, name, calls) = (self.path.clone(), name.to_owned(), self.calls.clone());
        let open = move || {
            let file = Some(Folder::unlocked(&path)?.open(&name)?);
            Ok(ImpatientFile { file, calls })
        };
        Ok(Arc::new(self.calls.make(open)?))
    }

    fn create(&self, _: &str) -> io::Result<Arc<dyn File>> {
        read_only()
    }

    fn remove(&self, _: &str) -> io::Result<()> {
        read_only()
    }

    fn rename(&self, _: &str, _: &str) -> io::Result<()> {
        read_only()
    }

    fn sync(&self) -> io::Result<()> {
        read_only()
    }
}

impl ImpatientFile {
    fn call<T: Send + 'static>(
        &self,
        call: impl FnOnce(&dyn File) -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        let file = self.file.clone().expect("it has not been dropped");
        self.calls.make(move || call(&*file))
    }
}

impl File for ImpatientFile {
    fn size(&self) -> io::Result<u64> {
        self.call(|file| file.size())
    }

    fn read(&self, mut offset: u64, buffer: &mut [u8]) -> io::Result<bool> {
        for part in buffer.chunks_mut(PART_BYTES) {
            let mut bytes = vec![0; part.len()];
            match self.call(move |file| Ok(file.read(offset, &mut bytes)?.then_some(bytes)))? {
                Some(bytes) => part.copy_from_slice(&bytes),
                None => return Ok(false),
            }
            offset += part.len() as u64;
        }
        Ok(true)
    }

    fn write(&self, _: u64, _: &[u8]) -> io::Result<()> {
        read_only()
    }

    fn sync(&self) -> io::Result<()> {
        read_only()
    }
}

impl Drop for ImpatientFile {
    /// Closing a file can hang too.
    fn drop(&mut self) {
        if let Some((threads, file)) = self.calls.threads.get().zip(self.file.take()) {
            threads.spawn_fifo(move || drop(file));
        }
    }
}
