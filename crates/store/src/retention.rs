//! How many old versions fit their part of the memory. No I/O.
//!
//! A version holds what later frames and merges have replaced in the tree. That depends on the traffic, so a number
//! of versions alone bounds nothing. See `journal/state/memory-of-old-versions.md`.

use std::collections::VecDeque;

use crate::config::Config;

/// The old value of a cell, and about one of a branch.
pub(crate) const BYTES_A_RECORD: u64 = 144;

#[derive(Default)]
pub(crate) struct Retention {
    /// All that has been replaced, in bytes.
    replaced: u64,
    /// The same when each old version ceased to be the head, oldest first.
    until: VecDeque<u64>,
    /// Whether any version has been given up.
    is_cut: bool,
}

impl Retention {
    /// The head becomes an old version.
    pub fn begin_version(&mut self) {
        self.until.push_back(self.replaced);
    }

    /// Notes memory that only old versions need from now on, and gives up those that no longer fit.
    pub fn replace(&mut self, bytes: u64, config: &Config) {
        self.replaced += bytes;
        while self.until.len() > config.restored_versions()
            && (self.until.len() > config.retain
                || self.replaced - self.until[0] > config.history_bytes())
        {
            self.is_cut = self.until.pop_front().is_some();
        }
    }

    /// How many are to be kept. A restart may have brought back some that were never counted.
    pub fn versions(&self, config: &Config) -> usize {
        if self.is_cut { self.until.len() } else { config.retain }
    }
}
