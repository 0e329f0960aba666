//! The system calls on open files, and the faults of the disk that they meet.

use std::cell::{Cell, RefCell, RefMut};

use libc::*;
use rustix::io::{Errno, Result};

use super::{Process, captive::Call};
use crate::{
    disk::{Disk, Id, PAGE},
    scheduler::{any_below, any_micros, sleep},
};

#[derive(Default)]
pub struct OpenFile {
    pub id: Id,
    pub flags: Cell<i32>,
    position: Cell<usize>,
    /// Of a folder, the last name that was listed.
    listed: RefCell<String>,
}

impl OpenFile {
    pub fn new(id: Id, flags: i32) -> Self {
        Self { id, flags: flags.into(), ..Self::default() }
    }
}

impl Process {
    pub(super) async fn file_call(&self, call: &Call) -> Result<usize> {
        let [number, second, third, fourth, ..] = call.arguments;
        let id = || self.file(number).map(|file| file.id);
        match call.number {
            SYS_fsync | SYS_fdatasync => self.sync(Some(id()?)).await?,
            SYS_syncfs | SYS_sync => self.sync(None).await?,
            SYS_ftruncate => self.disk().inode(id()?).file.resize(second),
            SYS_fallocate => return Err(Errno::OPNOTSUPP),
            SYS_fadvise64 if fourth as i32 == POSIX_FADV_DONTNEED => {
                self.disk().inode(id()?).file.drop_cache();
            }
            // A machine runs one process at a time, so every lock is free.
            SYS_fadvise64 | SYS_sync_file_range | SYS_flock => {}
            SYS_fchmod => {
                let mut disk = self.disk();
                let mode = &mut disk.inode(id()?).mode;
                *mode = *mode & S_IFMT | second as u32;
            }
            SYS_lseek => return self.seek(&*self.file(number)?, second as isize, third as i32),
            SYS_getdents64 => {
                let entries = self.list(&*self.file(number)?, third);
                return self.captive.scatter(&[(second, third)], &entries);
            }
            _ => return self.path_call(call),
        }
        Ok(0)
    }

    pub(super) fn disk(&self) -> RefMut<'_, Disk> {
        self.machine.disk.borrow_mut()
    }

    pub(super) fn check_room(&self) -> Result<()> {
        if self.machine.troubles.is_disk_full.get() { Err(Errno::NOSPC) } else { Ok(()) }
    }

    pub(super) fn read_file(
        &self,
        open: &OpenFile,
        offset: Option<usize>,
        most: usize,
    ) -> Result<Vec<u8>> {
        let (mut disk, flags) = (self.disk(), open.flags.get());
        let inode = disk.inode(open.id);
        if inode.is_folder() {
            return Err(Errno::ISDIR);
        } else if flags & O_ACCMODE == O_WRONLY {
            return Err(Errno::BADF);
        }
        let start = offset.unwrap_or(open.position.get());
        let bytes = inode.file.read(start, most, flags & O_DIRECT != 0)?;
        if !bytes.is_empty() && fails(&self.machine.troubles.failing_reads_percent) {
            return Err(Errno::IO);
        } else if offset.is_none() {
            open.position.set(start + bytes.len());
        }
        Ok(bytes)
    }

    pub(super) fn write_file(
        &self,
        open: &OpenFile,
        offset: Option<usize>,
        bytes: &[u8],
    ) -> Result<()> {
        let (mut disk, flags) = (self.disk(), open.flags.get());
        let inode = disk.inode(open.id);
        let length = inode.file.length();
        let start =
            if flags & O_APPEND != 0 { length } else { offset.unwrap_or(open.position.get()) };
        if flags & O_ACCMODE == O_RDONLY {
            return Err(Errno::BADF);
        } else if start + bytes.len() > length.next_multiple_of(PAGE) {
            self.check_room()?;
        }
        inode.file.write(start, bytes)?;
        inode.modified = self.machine.wall_clock();
        if offset.is_none() {
            open.position.set(start + bytes.len());
        }
        Ok(())
    }

    /// Syncs a file or a folder, or else the whole disk. Nothing lasts before the call's last moment.
    pub(super) async fn sync(&self, id: Option<Id>) -> Result<()> {
        let troubles = &self.machine.troubles;
        self.machine.syncs.update(|count| count + 1);
        self.machine.sync_began.announce();
        sleep(any_micros(200..4000) + troubles.sync_delay.get()).await;
        match id {
            Some(id) if fails(&troubles.failing_syncs_percent) => {
                self.disk().inode(id).file.fail_sync();
                return Err(Errno::IO);
            }
            Some(id) => self.disk().sync(id),
            None => self.disk().sync_all(),
        }
        Ok(())
    }

    fn seek(&self, open: &OpenFile, offset: isize, whence: i32) -> Result<usize> {
        let base = match whence {
            SEEK_SET | SEEK_DATA => 0,
            SEEK_CUR => open.position.get(),
            SEEK_END => self.disk().inode(open.id).file.length(),
            _ => return Err(Errno::INVAL),
        };
        open.position.set(base.checked_add_signed(offset).ok_or(Errno::INVAL)?);
        Ok(open.position.get())
    }

    /// The next entries of a folder that fit in `room` bytes, each as a `dirent64`.
    fn list(&self, folder: &OpenFile, room: usize) -> Vec<u8> {
        let (mut disk, mut listed) = (self.disk(), folder.listed.borrow_mut());
        let unlisted = disk.list(folder.id).filter(|(name, _)| *name > listed.as_str());
        let mut entries = Vec::new();
        for (name, id) in Vec::from_iter(unlisted.map(|(name, id)| (name.to_owned(), id))) {
            let length =
                (std::mem::offset_of!(dirent64, d_name) + name.len() + 1).next_multiple_of(8);
            let end = entries.len() + length;
            if end > room {
                break;
            }
            entries.extend([id, end].map(usize::to_le_bytes).as_flattened());
            entries.extend((length as u16).to_le_bytes());
            entries.push(if disk.inode(id).is_folder() { DT_DIR } else { DT_REG });
            entries.extend(name.as_bytes());
            entries.resize(end, 0);
            *listed = name;
        }
        entries
    }
}

fn fails(percent: &Cell<u8>) -> bool {
    percent.get() > 0 && any_below(100) < percent.get().into()
}
