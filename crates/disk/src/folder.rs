//! A real folder.

mod rescue;

use std::collections::BTreeSet;
use std::fs::{self, TryLockError};
use std::io;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use parking_lot::Mutex;
use rustix::io::Errno;

use self::rescue::WINDOW;
use crate::aligned::Aligned;
use crate::traits::{Disk, File};

/// A longer write would hold up a vote's, on a disk that takes them in turn.
const DIRECT_WRITE_BYTES: usize = 1 << 20;

/// A [`Disk`] that is a folder of the operating system.
pub struct Folder {
    path: PathBuf,
    handle: fs::File,
    is_in_memory: bool,
}

struct RealFile {
    file: fs::File,
    is_in_memory: bool,
    alignment: AtomicUsize,
    id: OnceLock<rescue::Id>,
}

/// What the device has of a file that cannot be read directly.
struct Reread {
    file: RealFile,
    /// The windows that have been dropped from the cache.
    dropped: Mutex<BTreeSet<u64>>,
}

impl Folder {
    /// Creates it if need be, and locks it. The error is [`io::ErrorKind::WouldBlock`] if it is
    /// locked already.
    pub fn open(path: &Path) -> io::Result<Self> {
        fs::create_dir_all(path)?;
        Self::locked(path, fs::File::try_lock)
    }

    /// Opens one that exists, and keeps only [`Self::open`] out of it.
    pub fn shared(path: &Path) -> io::Result<Self> {
        Self::locked(path, fs::File::try_lock_shared)
    }

    /// Opens one that exists, and keeps nobody out of it.
    pub fn unlocked(path: &Path) -> io::Result<Self> {
        Self::locked(path, |_| Ok(()))
    }

    fn locked(path: &Path, lock: fn(&fs::File) -> Result<(), TryLockError>) -> io::Result<Self> {
        let handle = with_a_descriptor(|| fs::File::open(path))?;
        match lock(&handle) {
            Ok(()) => Ok(Self { path: path.to_owned(), is_in_memory: is_tmpfs(&handle), handle }),
            Err(TryLockError::WouldBlock) => {
                let text = format!("{} is in use by another process", path.display());
                Err(io::Error::new(io::ErrorKind::WouldBlock, text))
            }
            Err(TryLockError::Error(error)) => Err(error),
        }
    }

    fn file(&self, file: fs::File) -> RealFile {
        // Reading ahead of one record would fetch dozens that nobody wants.
        #[cfg(target_os = "linux")]
        let _ = rustix::fs::fadvise(&file, 0, None, rustix::fs::Advice::Random);
        RealFile::new(file, self.is_in_memory)
    }
}

/// Waits up to half a minute while the process or the system has no descriptor left.
pub fn with_a_descriptor<T>(open: impl Fn() -> io::Result<T>) -> io::Result<T> {
    outlast(&[Errno::MFILE, Errno::NFILE], open)
}

/// Waits up to half a minute while the device refuses to make or list files. It is for those whom that would
/// end, and never for a sync, whose second try can succeed although the bytes are lost.
pub fn through_an_outage<T>(call: impl Fn() -> io::Result<T>) -> io::Result<T> {
    outlast(&[Errno::IO], call)
}

fn outlast<T>(errors: &[Errno], call: impl Fn() -> io::Result<T>) -> io::Result<T> {
    let may_pass = |error: &_| Errno::from_io_error(error).is_some_and(|it| errors.contains(&it));
    for _ in 0..600 {
        match call() {
            Err(error) if may_pass(&error) => std::thread::sleep(Duration::from_millis(50)),
            done => return done,
        }
    }
    call()
}

fn is_tmpfs(folder: &fs::File) -> bool {
    const TMPFS_MAGIC: u32 = 0x0102_1994;
    rustix::fs::fstatfs(folder).is_ok_and(|about| about.f_type as u32 == TMPFS_MAGIC)
}

impl Drop for Folder {
    fn drop(&mut self) {
        // Closing is not enough while a child process, between fork and exec, shares the handle.
        let _ = self.handle.unlock();
    }
}

impl Disk for Folder {
    fn list(&self) -> io::Result<Vec<String>> {
        let entries = with_a_descriptor(|| fs::read_dir(&self.path))?;
        entries.map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned())).collect()
    }

    fn open(&self, name: &str) -> io::Result<Arc<dyn File>> {
        Ok(Arc::new(self.file(with_a_descriptor(|| fs::File::open(self.path.join(name)))?)))
    }

    fn open_to_write(&self, name: &str) -> io::Result<Arc<dyn File>> {
        let file = with_a_descriptor(|| {
            fs::File::options().read(true).write(true).open(self.path.join(name))
        })?;
        Ok(Arc::new(self.file(file)))
    }

    fn open_on_device(&self, name: &str) -> io::Result<Arc<dyn File>> {
        let file = self.file(with_a_descriptor(|| fs::File::open(self.path.join(name)))?);
        // A direct read first writes any of its bytes that are only in the cache.
        if !self.is_in_memory && !file.make_direct() {
            file.sync()?;
            return Ok(Arc::new(Reread { file, dropped: Mutex::default() }));
        }
        Ok(Arc::new(file))
    }

    fn create(&self, name: &str) -> io::Result<Arc<dyn File>> {
        self.remove(name)?;
        Ok(Arc::new(self.file(with_a_descriptor(|| fs::File::create_new(self.path.join(name)))?)))
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        match fs::remove_file(self.path.join(name)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
            result => result,
        }
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        fs::rename(self.path.join(from), self.path.join(to))
    }

    fn sync(&self) -> io::Result<()> {
        self.handle.sync_all()
    }
}

impl RealFile {
    fn new(file: fs::File, is_in_memory: bool) -> Self {
        Self { file, is_in_memory, alignment: 1.into(), id: OnceLock::new() }
    }

    fn id(&self) -> io::Result<rescue::Id> {
        if let Some(id) = self.id.get() {
            return Ok(*id);
        }
        let about = self.file.metadata()?;
        Ok(*self.id.get_or_init(|| (about.dev(), about.ino())))
    }

    /// Drops the window at `start` from the cache, and rescues what the device lacks of it.
    fn drop_window(&self, start: u64) -> io::Result<()> {
        rescue::tidy();
        let (id, handle) = (self.id()?, self.file.try_clone()?);
        let mut files = rescue::files_like(id).write();
        let window = start..self.size()?.clamp(start, start + WINDOW);
        let (_, rescued) = files.entry(id).or_insert((handle, Default::default()));
        let uncache = || self.uncache(start, WINDOW.try_into().ok());
        rescued.across(&|at, into| self.read_from_kernel(at, into), window, uncache);
        files.retain(|_, (_, rescued)| !rescued.is_empty());
        Ok(())
    }

    /// Makes a `change` to the file, and then to its rescued sectors.
    fn change(
        &self,
        change: impl FnOnce() -> io::Result<()>,
        follow: impl FnOnce(&mut rescue::Rescued),
    ) -> io::Result<()> {
        let id = self.id()?;
        let files = rescue::files_like(id).read();
        if !files.contains_key(&id) {
            return change();
        }
        drop(files);
        let mut files = rescue::files_like(id).write();
        change()?;
        if let Some((_, rescued)) = files.get_mut(&id) {
            follow(rescued);
        }
        Ok(())
    }

    /// Has later reads go past the cache, and leaves that as it is. False if it cannot be done.
    fn make_direct(&self) -> bool {
        #[cfg(target_os = "linux")]
        {
            use rustix::fs::{AtFlags, OFlags, StatxFlags, fcntl_setfl, statx};

            // A kernel or a file system that does not tell the alignment is left to its cache.
            let about = statx(&self.file, "", AtFlags::EMPTY_PATH, StatxFlags::DIOALIGN);
            let alignment = about.map_or(0, |it| it.stx_dio_offset_align.max(it.stx_dio_mem_align));
            if alignment > 1 && fcntl_setfl(&self.file, OFlags::DIRECT).is_ok() {
                self.alignment.store(alignment as usize, Relaxed);
            }
        }
        self.alignment() > 1
    }

    /// The same file, opened again for direct reads.
    fn direct_twin(&self) -> Option<Self> {
        let file = fs::File::open(format!("/proc/self/fd/{}", self.file.as_raw_fd())).ok()?;
        Some(Self::new(file, false)).filter(Self::make_direct)
    }

    fn uncache(&self, offset: u64, length: Option<std::num::NonZero<u64>>) {
        #[cfg(target_os = "linux")]
        let _ = rustix::fs::fadvise(&self.file, offset, length, rustix::fs::Advice::DontNeed);
    }

    fn read_from_kernel(&self, offset: u64, buffer: &mut [u8]) -> io::Result<bool> {
        self.read_once(offset, buffer).or_else(|error| {
            // The cache may read a large block as one, so that a bad sector fails its neighbours too.
            let direct = (self.alignment() == 1).then(|| self.direct_twin()).flatten();
            direct.ok_or(error)?.read_once(offset, buffer)
        })
    }

    fn read_once(&self, offset: u64, buffer: &mut [u8]) -> io::Result<bool> {
        let read = match self.alignment() {
            1 => self.file.read_exact_at(buffer, offset),
            alignment => self.read_directly(offset, buffer, alignment),
        };
        match read {
            Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => Ok(false),
            read => read.map(|()| true),
        }
    }

    fn read_directly(&self, offset: u64, buffer: &mut [u8], alignment: usize) -> io::Result<()> {
        let mut memory = Vec::new();
        let aligned = Aligned::new(offset, buffer.len(), alignment, &mut memory);
        let mut got = 0;
        // The last sector may be cut short by the end of the file.
        while !aligned.is_covered_by(got) {
            let rest = &mut memory[aligned.sectors.clone()][got..];
            match self.file.read_at(rest, aligned.offset + got as u64) {
                Ok(more)
                    if more > 0 && (more % alignment == 0 || aligned.is_covered_by(got + more)) =>
                {
                    got += more;
                }
                Ok(_) => return Err(io::ErrorKind::UnexpectedEof.into()),
                Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
                Err(error) => return Err(error),
            }
        }
        buffer.copy_from_slice(&memory[aligned.wanted]);
        Ok(())
    }

    fn write_to_kernel(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let unit = self.write_unit();
        if unit == 1 {
            return self.file.write_all_at(bytes, offset);
        }
        let step = DIRECT_WRITE_BYTES.next_multiple_of(unit);
        let mut memory = Vec::<u8>::with_capacity(step.min(bytes.len()) + 2 * unit);
        let start = memory.as_ptr().addr().next_multiple_of(unit) - memory.as_ptr().addr();
        (offset..).step_by(step).zip(bytes.chunks(step)).try_for_each(|(offset, slice)| {
            memory.resize(start, 0);
            memory.extend_from_slice(slice);
            memory.resize(start + slice.len().next_multiple_of(unit), 0);
            self.file.write_all_at(&memory[start..], offset)
        })
    }
}

impl File for RealFile {
    fn size(&self) -> io::Result<u64> {
        Ok(self.file.metadata()?.len())
    }

    fn read(&self, offset: u64, buffer: &mut [u8]) -> io::Result<bool> {
        if let Some(id) = rescue::is_in_use().then(|| self.id().ok()).flatten()
            && let Some((_, rescued)) = rescue::files_like(id).read().get(&id)
        {
            return rescued.read(&|at, into| self.read_from_kernel(at, into), offset, buffer);
        }
        self.read_from_kernel(offset, buffer)
    }

    fn write(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.change(|| self.write_to_kernel(offset, bytes), |it| it.write(offset, bytes))
    }

    fn truncate(&self, size: u64) -> io::Result<()> {
        self.change(|| self.file.set_len(size), |it| it.truncate(size))
    }

    fn sync(&self) -> io::Result<()> {
        self.file.sync_data()
    }

    fn descriptor(&self) -> Option<BorrowedFd<'_>> {
        let is_rescued = |id| rescue::files_like(id).read().contains_key(&id);
        let has_rescued = rescue::is_in_use() && self.id().is_ok_and(is_rescued);
        (!self.is_in_memory && !has_rescued).then(|| self.file.as_fd())
    }

    fn bypass_cache(&self) {
        if self.make_direct() {
            self.uncache(0, None);
        }
    }

    fn alignment(&self) -> usize {
        self.alignment.load(Relaxed)
    }

    #[cfg(target_os = "linux")]
    fn prefetch(&self, offset: u64, length: u64) {
        use rustix::fs::{Advice, fadvise};
        let _ = fadvise(&self.file, offset, length.try_into().ok(), Advice::WillNeed);
    }
}

impl File for Reread {
    fn size(&self) -> io::Result<u64> {
        self.file.size()
    }

    fn read(&self, offset: u64, buffer: &mut [u8]) -> io::Result<bool> {
        let mut dropped = self.dropped.lock();
        for window in offset / WINDOW..(offset + buffer.len() as u64).div_ceil(WINDOW) {
            if !dropped.contains(&window) {
                self.file.drop_window(window * WINDOW)?;
                dropped.insert(window);
            }
        }
        drop(dropped);
        self.file.read_from_kernel(offset, buffer)
    }

    fn write(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.file.write(offset, bytes)
    }

    fn sync(&self) -> io::Result<()> {
        self.file.sync()
    }
}
