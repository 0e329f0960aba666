//! A file that was replaced over a read error. It is still read, since that error may have passed.

use std::{
    fs::{self, File},
    io::ErrorKind,
    path::{Path, PathBuf},
    time::{Duration, Instant},
};

use bytes::Bytes;

use super::segment::{HEIGHTS, Segment, Slot};

/// A disk can take seconds to fail a read, so a table is read at most this often.
const READ_AGAIN: Duration = Duration::from_secs(10);

pub(super) struct Replaced {
    pub(super) number: u64,
    path: PathBuf,
    /// With the time at which it was read.
    table: Option<(Vec<Option<Slot>>, Instant)>,
}

impl Replaced {
    pub(super) fn new(number: u64, path: PathBuf) -> Self {
        Self { number, path, table: None }
    }

    pub(super) fn delete(self) {
        delete_old(&self.path);
    }

    /// Blocks on the disk.
    pub(super) fn record(&mut self, height: u64) -> Option<Bytes> {
        if height / HEIGHTS != self.number {
            return None;
        }
        let segment = Segment(File::open(&self.path).ok()?);
        if self.table.as_ref().is_none_or(|(_, read)| read.elapsed() > READ_AGAIN) {
            self.table = Some((segment.table().ok()?, Instant::now()));
        }
        let slot = self.table.as_ref()?.0[(height % HEIGHTS) as usize]?;
        segment.record(height, slot).ok()?
    }
}

/// A failure must fail neither the write of a block nor a start, so it is left to the next start.
pub(super) fn delete_old(path: &Path) {
    if let Err(error) = fs::remove_file(path)
        && error.kind() != ErrorKind::NotFound
    {
        tracing::warn!(file = %path.display(), %error, "cannot delete a file of old blocks");
    }
}
