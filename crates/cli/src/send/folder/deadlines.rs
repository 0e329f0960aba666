//! The deadlines of named payments that are not signed yet. Without them, each try that finds no funds or no chain
//! would start the clock again, and a loop of tries would pay at any time.

use std::fs;

use anyhow::Result;

use super::{Folder, Place, files};

/// Where such a deadline is kept.
pub struct Unsigned(String);

impl Unsigned {
    /// `terms` tell payments apart that use one path of `--once` in turn.
    pub fn of(name: &str, terms: &[u8]) -> Self {
        Self(Place::of(name, terms).0 + ".until")
    }
}

impl Folder {
    /// That of the first try, in Unix milliseconds.
    pub fn deadline(&self, of: &Unsigned) -> Result<Option<u64>> {
        files::read(&self.path.join(&of.0))
    }

    pub fn set_deadline(&self, of: &Unsigned, until: u64) -> Result<()> {
        self.write(&of.0, &until)
    }

    /// Once the payment is saved. If that fails, the file only takes room.
    pub fn forget_deadline(&self, of: &Unsigned) {
        let _ = fs::remove_file(self.path.join(&of.0));
    }
}
