//! Tells a restart from a second process with the same key.

use std::{fs, net::SocketAddr, os::unix::fs::MetadataExt, path::Path};

use commonware_cryptography::Crc32;
use kestrel_disk::stamp::birth;

/// A number for a folder and a port on this machine, until it boots again. Only one process at a time can have those,
/// so one that finds a lease given to its own seat knows that the holder has ended.
pub fn seat(home: &Path, listen: SocketAddr) -> u32 {
    let boot = fs::read_to_string("/proc/sys/kernel/random/boot_id").ok();
    let folder = fs::metadata(home).map(|it| (it.dev(), it.ino(), birth(&it))).ok();
    Crc32::checksum(format!("{boot:?} {folder:?} {listen}").as_bytes())
}
