//! What can go wrong. Missing, damaged or unreadable state is not among it: that is an ordinary result.

use std::io;

use kestrel_trie::{Hash, Key};

/// A failed call has changed nothing.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The call can be made again once there is room.
    #[error("the disk that holds the state is full: free some space")]
    DiskFull,
    /// The operating system refused.
    #[error("cannot read or write the state: {0}")]
    Io(io::Error),
    /// Something is missing, and the disk does not even give back what it has just taken.
    #[error("the disk that holds the state does not give back what it writes: check the disk")]
    DiskAway,
    /// Another store has the folder open.
    #[error("{0}")]
    InUse(io::Error),
    /// A release without seals left this file or folder, in the middle of a repair.
    #[error(
        "{0} in the state's folder shows that an older release was repairing it: run that release \
         until the node is complete and {0} is gone, and upgrade then"
    )]
    Unfinished(String),
    /// The folder was written by a release with another layout.
    #[error("the state is in format {found}, and this build reads format {expected}")]
    Format {
        /// The folder's format.
        found: u32,
        /// This build's.
        expected: u32,
    },
    /// After a failed sync nobody knows what is on the disk, until recovery reads it.
    #[error("an earlier sync of the state failed: restart to recover")]
    Poisoned,
    /// A bulk load needs a store without a head.
    #[error("the store holds a state already")]
    NotEmpty,
    /// A bulk load needs ascending keys.
    #[error("leaf {0:?} is repeated or out of order")]
    Unsorted(Key),
    /// The leaves of a bulk load are not the state that was expected.
    #[error("the leaves do not have the root {0}")]
    WrongRoot(Hash),
    /// An update was staged on a version that it did not start from.
    #[error("the update did not start from root {0}")]
    WrongParent(Hash),
    /// Only a staged child of the head can become final.
    #[error("the version at height {0} is not a staged child of the head")]
    NotChildOfHead(u64),
}

impl From<io::Error> for Error {
    fn from(error: io::Error) -> Self {
        match error.kind() {
            io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded => Self::DiskFull,
            io::ErrorKind::WouldBlock if error.raw_os_error().is_none() => Self::InUse(error),
            _ => Self::Io(error),
        }
    }
}

pub(crate) type Result<T, E = Error> = std::result::Result<T, E>;
