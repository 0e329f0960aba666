//! What can go wrong. Missing or damaged state is not among it: that is an ordinary result.

use std::io;
use std::path::PathBuf;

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
    /// A read keeps failing, with an error that does not say that the bytes are lost.
    #[error(
        "every read of {file} in the state has failed for {seconds} s ({error}): check the disk"
    )]
    Unreadable {
        /// The file's name in the store's folder.
        file: String,
        /// Since the first failure.
        seconds: u64,
        /// The last failure.
        error: io::Error,
    },
    /// Another store has the folder open.
    #[error("{0} is in use by another process")]
    InUse(PathBuf),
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
            _ => Self::Io(error),
        }
    }
}

pub(crate) type Result<T, E = Error> = std::result::Result<T, E>;
