//! The system calls that name, open and describe files.

use std::rc::Rc;

use libc::*;
use rustix::io::{Errno, Result};

use super::{
    PROGRAM, Process,
    captive::Call,
    descriptors::Descriptor,
    files::OpenFile,
    layout::{c_struct, timespec},
};
use crate::disk::{Id, PAGE, Place, ROOT};

/// In pages: a terabyte.
const DISK_SIZE: u64 = 1 << 28;

impl Process {
    pub(super) fn path_call(&self, call: &Call) -> Result<usize> {
        let (number, [first, second, third, fourth, fifth]) = in_newest_form(call);
        let (place, other_place) = (|| self.place(first, second), || self.place(third, fourth));
        let id = || place().and_then(|place| self.disk().find(&place));
        match number {
            SYS_openat => return self.open(place()?, third as i32, fourth as u32),
            SYS_mkdirat => _ = self.create(place()?, S_IFDIR | third as u32)?,
            SYS_unlinkat => {
                let place = place()?;
                self.disk().remove(place, third as i32 & AT_REMOVEDIR != 0)?;
            }
            SYS_renameat2 => {
                let (from, to) = (place()?, other_place()?);
                match fifth as u32 {
                    RENAME_NOREPLACE if self.disk().find(&to).is_ok() => return Err(Errno::EXIST),
                    RENAME_NOREPLACE | 0 => self.disk().rename(from, to)?,
                    _ => return Err(Errno::INVAL),
                }
            }
            SYS_linkat => {
                let (id, place) = (id()?, other_place()?);
                self.disk().link(id, place)?;
            }
            SYS_readlinkat if self.captive.read_text(second)? == "/proc/self/exe" => {
                return self.captive.scatter(&[(third, fourth)], PROGRAM.as_bytes());
            }
            SYS_readlinkat => return id().and(Err(Errno::INVAL)),
            SYS_faccessat | SYS_faccessat2 => _ = id()?,
            SYS_getcwd => return self.captive.scatter(&[(first, second)], b"/\0"),
            SYS_fstat => self.describe(self.file(first)?.id, second, false)?,
            SYS_newfstatat => self.describe(id()?, third, false)?,
            SYS_statx => self.describe(id()?, fifth, true)?,
            SYS_statfs | SYS_fstatfs => self.describe_disk(second)?,
            SYS_name_to_handle_at | SYS_quotactl_fd => return Err(Errno::OPNOTSUPP),
            _ => panic!("the simulator lacks the system call {number}"),
        }
        Ok(0)
    }

    pub(super) fn file(&self, number: usize) -> Result<Rc<OpenFile>> {
        let Descriptor::File(file) = self.descriptor(number)? else { return Err(Errno::INVAL) };
        Ok(file)
    }

    /// Where the path at `address` leads from the folder with that descriptor.
    fn place(&self, folder: usize, address: usize) -> Result<Place> {
        let path = self.captive.read_text(address)?;
        if let Some(Ok(number)) = path.strip_prefix("/proc/self/fd/").map(str::parse) {
            return self.disk().place(self.file(number)?.id, "");
        }
        let from = if folder as i32 == AT_FDCWD { ROOT } else { self.file(folder)?.id };
        self.disk().place(from, &path)
    }

    fn open(&self, place: Place, flags: i32, mode: u32) -> Result<usize> {
        let (has, found) = (|wanted| flags & wanted == wanted, self.disk().find(&place));
        let id = match found {
            _ if has(O_TMPFILE) => return Err(Errno::OPNOTSUPP),
            Ok(_) if has(O_CREAT | O_EXCL) => return Err(Errno::EXIST),
            Err(_) if has(O_CREAT) => self.create(place, S_IFREG | mode)?,
            found => found?,
        };
        let mut disk = self.disk();
        match disk.inode(id).is_folder() {
            true if flags & O_ACCMODE != O_RDONLY => return Err(Errno::ISDIR),
            false if has(O_DIRECTORY) => return Err(Errno::NOTDIR),
            false if has(O_TRUNC) => disk.inode(id).file.resize(0),
            _ => {}
        }
        Ok(self.add_descriptor(Descriptor::File(Rc::new(OpenFile::new(id, flags)))))
    }

    fn create(&self, place: Place, mode: u32) -> Result<Id> {
        const UMASK: u32 = 0o077;
        if self.disk().find(&place).is_err() {
            self.check_room()?;
        }
        self.disk().create(place, mode & !UMASK, self.machine.wall_clock())
    }

    /// Writes a `statx` if `is_extended`, and a `stat` otherwise.
    fn describe(&self, id: Id, address: usize, is_extended: bool) -> Result<()> {
        let mut disk = self.disk();
        let links = (disk.places_of(id).count() as u32).to_le_bytes();
        let inode = disk.inode(id);
        let (mode, modified) = ((inode.mode as u16).to_le_bytes(), timespec(inode.modified));
        let [id, size, blocks] =
            [id, inode.file.length(), inode.file.length().div_ceil(512)].map(usize::to_le_bytes);
        let page = (PAGE as u32).to_le_bytes();
        let description: &[u8] = if is_extended {
            &c_struct!(statx {
                stx_mask: (STATX_BASIC_STATS | STATX_BTIME | STATX_DIOALIGN).to_le_bytes(),
                stx_ino: id,
                stx_nlink: links,
                stx_mode: mode,
                stx_size: size,
                stx_blksize: page,
                stx_blocks: blocks,
                stx_mtime: modified,
                stx_ctime: modified,
                stx_btime: timespec(inode.born),
                stx_dio_mem_align: page,
                stx_dio_offset_align: page,
            })
        } else {
            &c_struct!(stat {
                st_ino: id,
                st_nlink: links,
                st_mode: mode,
                st_size: size,
                st_blksize: page,
                st_blocks: blocks,
                st_mtime: modified,
                st_ctime: modified,
            })
        };
        self.captive.write(address, description)
    }

    fn describe_disk(&self, address: usize) -> Result<()> {
        let free = self.check_room().map_or(0, |()| DISK_SIZE / 2).to_le_bytes();
        let (all, page) = (DISK_SIZE.to_le_bytes(), PAGE.to_le_bytes());
        let description = c_struct!(statfs {
            f_type: EXT4_SUPER_MAGIC.to_le_bytes(),
            f_bsize: page,
            f_frsize: page,
            f_blocks: all,
            f_bfree: free,
            f_bavail: free,
            f_files: all,
            f_ffree: all,
        });
        self.captive.write(address, &description)
    }
}

/// Turns a call that takes bare paths into the one that takes a folder with each.
fn in_newest_form(call: &Call) -> (c_long, [usize; 5]) {
    const HERE: usize = AT_FDCWD as usize;
    let [first, second, third, fourth, fifth, _] = call.arguments;
    let from_here = [HERE, first, second, third, 0];
    match call.number {
        SYS_open => (SYS_openat, from_here),
        SYS_mkdir => (SYS_mkdirat, from_here),
        SYS_access => (SYS_faccessat, from_here),
        SYS_readlink => (SYS_readlinkat, from_here),
        SYS_stat | SYS_lstat => (SYS_newfstatat, from_here),
        SYS_unlink => (SYS_unlinkat, [HERE, first, 0, 0, 0]),
        SYS_rmdir => (SYS_unlinkat, [HERE, first, AT_REMOVEDIR as usize, 0, 0]),
        SYS_link => (SYS_linkat, [HERE, first, HERE, second, 0]),
        SYS_rename => (SYS_renameat2, [HERE, first, HERE, second, 0]),
        SYS_renameat => (SYS_renameat2, [first, second, third, fourth, 0]),
        number => (number, [first, second, third, fourth, fifth]),
    }
}
