//! All that a node asks of a file system, so that a simulation can stand in for one.
//!
//! A [`Disk`] is one flat folder of [`File`]s. [`Folder`] is the real one, and `MemoryDisk`, behind
//! the feature `sim`, fails in every way that the real one can.
//!
//! - **What cannot be read is missing for now.** A bad sector, a device that is away and a shortage
//!   of memory give errors that nothing tells apart, so this crate does not try. A caller treats
//!   them all like a wrong checksum ([`File::is_read`]), deletes nothing for it, and tries again.
//! - **Nothing is assumed of what was not synced.** After a power cut any part of it may be there.
//! - **The page cache can hide what the device has.** It keeps the bytes of a failed sync, and those
//!   that have rotted since. [`Disk::open_on_device`] reads past it.

mod aligned;
mod folder;
mod impatient;
#[cfg(feature = "sim")]
mod memory;
mod parallel;
pub mod stamp;
mod traits;
mod volatile;

pub use folder::{Folder, through_an_outage, with_a_descriptor};
pub use impatient::Impatient;
#[cfg(feature = "sim")]
pub use memory::MemoryDisk;
pub use parallel::{Read, read_many};
pub use traits::{Disk, File, SECTOR_BYTES};
pub use volatile::Volatile;
