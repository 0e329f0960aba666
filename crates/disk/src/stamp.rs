//! Files by which a folder can be told from an older copy of itself, since no copy keeps a file's birth time.
//!
//! Nothing is kept in their contents, so neither rot nor a failed read changes what they show.

use std::{
    fs::{self, File, Metadata},
    io::{self, ErrorKind},
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    time::{Duration, UNIX_EPOCH},
};

/// The stamp that [`renew`] makes. Its name never changes, so that no copy of a busy folder misses it.
const RUNNING: &str = "origin-running";
/// Its length is from 1 to this, as its birth time or its generation says. It is a prime, since clocks tick in round numbers.
const LENGTHS: u64 = 4093;
/// The length of a stamp that was retired while it had another name.
const SPOILT: u64 = LENGTHS + 1;

/// A stamp that has left its folder, and lives on as a hard link in some copy.
#[must_use]
pub struct Linked {
    file: File,
    folder: PathBuf,
}

impl Linked {
    /// Makes it show that the copy is out of date. Durable on return.
    pub fn spoil(self) -> io::Result<()> {
        // No power cut may bring it back into the folder.
        File::open(self.folder)?.sync_all()?;
        self.file.set_len(SPOILT)?;
        self.file.sync_all()
    }
}

/// Whether this is a stamp that was [spoilt](Linked::spoil).
pub fn is_spoilt(stamp: &Metadata) -> bool {
    stamp.len() == SPOILT
}

/// When a file was born, if its file system keeps that.
pub fn birth(file: &Metadata) -> Option<Duration> {
    file.created().ok()?.duration_since(UNIX_EPOCH).ok().filter(|time| !time.is_zero())
}

/// What tells a file from all that have had its inode before, if its file system says. `chown` keeps it.
pub fn generation(path: &Path) -> io::Result<Option<u64>> {
    let file = File::open(path)?;
    let inode = file.metadata()?.ino();
    let version = version(&file).filter(|it| *it != 0);
    Ok(version.map(|it| it ^ inode.rotate_left(32)).or_else(|| handle(&file)))
}

/// A hash of the handle by which NFS knows a file, which has the server's generation in it.
/// FUSE can give a new file the handle of an old one, so there it counts for nothing.
#[cfg(target_os = "linux")]
#[expect(unsafe_code, reason = "no library wraps name_to_handle_at")]
fn handle(file: &File) -> Option<u64> {
    use std::{
        ffi::{c_char, c_int},
        os::fd::AsRawFd,
    };
    /// Its length, its type, and up to 128 bytes.
    type Handle = [u32; 34];
    const FUSE: rustix::fs::FsWord = 0x6573_5546;
    const AT_EMPTY_PATH: c_int = 0x1000;
    unsafe extern "C" {
        fn name_to_handle_at(
            file: c_int,
            path: *const c_char,
            handle: &mut Handle,
            mount: &mut c_int,
            flags: c_int,
        ) -> c_int;
    }
    rustix::fs::fstatfs(file).ok().filter(|it| it.f_type != FUSE)?;
    let mut handle: Handle = [0; _];
    handle[0] = 128;
    // SAFETY: the kernel writes no more bytes than the length allows, and keeps no pointer.
    let failed = unsafe {
        name_to_handle_at(file.as_raw_fd(), c"".as_ptr(), &mut handle, &mut 0, AT_EMPTY_PATH)
    };
    let mix = |hash: u64, word: &u32| (hash ^ u64::from(*word)).wrapping_mul(0x0100_0000_01b3);
    (failed == 0).then(|| handle.iter().fold(0, mix))
}

#[cfg(not(target_os = "linux"))]
fn handle(_: &File) -> Option<u64> {
    None
}

#[cfg(target_os = "linux")]
#[expect(unsafe_code, reason = "no library wraps FS_IOC_GETVERSION")]
fn version(file: &File) -> Option<u64> {
    use rustix::ioctl::{Opcode, Updater, ioctl, opcode};
    const GET_VERSION: Opcode = opcode::read::<std::ffi::c_long>(b'v', 1);
    let mut version = 0_u64;
    // SAFETY: for this request the kernel writes at most one `long`, and keeps no pointer.
    unsafe { ioctl(file, Updater::<GET_VERSION, u64>::new(&mut version)) }.ok()?;
    Some(version)
}

#[cfg(not(target_os = "linux"))]
fn version(_: &File) -> Option<u64> {
    None
}

/// Has `remove` take a `stamp` out of its `folder`.
pub fn retire(
    folder: &Path,
    stamp: &Path,
    remove: impl FnOnce() -> io::Result<()>,
) -> io::Result<Option<Linked>> {
    let file = File::options().write(true).open(stamp).ok();
    remove()?;
    let linked = file.filter(|file| !file.metadata().is_ok_and(|it| it.nlink() == 0));
    Ok(linked.map(|file| Linked { file, folder: folder.into() }))
}

/// Puts every earlier copy of `folder` out of date. It syncs nothing, and needs birth times or generations.
///
/// If no stamp can be made, the old one goes all the same.
pub fn renew(folder: &Path) -> io::Result<Option<Linked>> {
    let (stamp, draft) = (folder.join(RUNNING), folder.join(format!("{RUNNING}-draft")));
    let replace = || {
        let _ = fs::remove_file(&draft);
        let file = File::create_new(&draft)?;
        file.set_len(length_of(&draft, &file.metadata()?)?.unwrap_or(0))?;
        fs::rename(&draft, &stamp)
    };
    retire(folder, &stamp, || replace().or_else(|_| fs::remove_file(&stamp)))
}

/// Whether `folder` has another stamp than the last [`renew`] left. An empty one, as a power cut can leave it,
/// shows nothing. Nor does one that `may_have_had_birth` time when it was made, if the kernel shows none now.
pub fn is_outdated(folder: &Path, may_have_had_birth: bool) -> io::Result<bool> {
    let path = folder.join(RUNNING);
    let stamp = match fs::metadata(&path) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(false),
        stamp => stamp?,
    };
    let shows_nothing = stamp.len() == 0 || may_have_had_birth && birth(&stamp).is_none();
    let fits = |length| Some(stamp.len()) == length;
    // The kernel may have begun to show birth times since.
    let fits_generation = || generation(&path).map(|it| fits(it.map(length)));
    Ok(is_spoilt(&stamp)
        || !(shows_nothing || fits(length_of(&path, &stamp)?) || fits_generation()?))
}

/// Whether `folder` is known to have a stamp of [`renew`] that is not outdated.
pub fn is_current(folder: &Path) -> bool {
    folder.join(RUNNING).exists() && matches!(is_outdated(folder, false), Ok(false))
}

fn length_of(path: &Path, stamp: &Metadata) -> io::Result<Option<u64>> {
    match birth(stamp) {
        Some(time) => Ok(Some(length(time.as_nanos()))),
        None => Ok(generation(path)?.map(length)),
    }
}

fn length(identity: impl Into<u128>) -> u64 {
    1 + (identity.into() % u128::from(LENGTHS)) as u64
}
