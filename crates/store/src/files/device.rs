//! Writing a file that the device is seen to have, and finding out whether the device is away.
//!
//! No piece depends on the latter. It only keeps an outage from turning the whole head into holes,
//! which would take minutes to fill again.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use kestrel_disk::File;

use super::{Files, Name, or_unopened};
use crate::config::Config;
use crate::error::Result;
use crate::params::{DRAFTS_A_FILE, SCRUB_SLICE_BYTES};

/// What shows that the device has a new file.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Trust {
    /// Its sync has succeeded. That will do for a load, which replaces nothing.
    Sync,
    /// The device also gives it back.
    ReadBack,
}

impl Files {
    /// Writes and syncs the file `draft`, and then durably gives it the `name`. So a file that has its
    /// name is whole. `None` if it did not read back, and then it is gone.
    pub fn write_whole(
        &self,
        draft: Name,
        name: &str,
        bytes: &[u8],
        trust: Trust,
        config: &Config,
    ) -> Result<Option<Arc<dyn File>>> {
        let draft = draft.to_string();
        let write = || -> Result<_> {
            // One that is still open keeps its sectors, so that the next does not get the same bad one.
            let mut refused = Vec::new();
            while refused.len() < DRAFTS_A_FILE {
                let handle = kestrel_disk::through_an_outage(|| self.disk.create(&draft))?;
                if self.bytes() > config.page_cache_bytes {
                    handle.bypass_cache();
                }
                self.write(&*handle, 0, bytes)?;
                if !bytes.len().is_multiple_of(handle.write_unit()) {
                    handle.truncate(bytes.len() as u64)?;
                }
                handle.sync()?;
                if trust == Trust::Sync || self.reads_back(&draft, bytes) {
                    kestrel_disk::through_an_outage(|| self.disk.rename(&draft, name))?;
                    self.disk.sync()?;
                    return Ok(Some(handle));
                }
                refused.push(handle);
            }
            self.set_away(true);
            Ok(None)
        };
        let written = write();
        if !matches!(written, Ok(Some(_))) {
            self.remove(draft);
        }
        written
    }

    /// Whether the device failed to give back the last thing that it was tested with.
    pub fn was_away(&self) -> bool {
        self.is_away.load(Relaxed)
    }

    /// Tests it now, with a few new bytes. A disk that does not even take those is given the benefit
    /// of the doubt, since it will take no hole either.
    pub fn is_away(&self) -> bool {
        let name = Name::Scratch(self.next_number()).to_string();
        let written = self.disk.create(&name).and_then(|file| file.write(0, name.as_bytes()));
        let is_away = written.is_ok() && !self.reads_back(&name, name.as_bytes());
        self.remove(name);
        self.set_away(is_away);
        is_away
    }

    fn set_away(&self, is_away: bool) {
        match (self.is_away.swap(is_away, Relaxed), is_away) {
            (false, true) => tracing::warn!("the disk does not give back what it writes; check it"),
            (true, false) => tracing::info!("the disk gives back what it writes again"),
            _ => {}
        }
    }

    fn reads_back(&self, name: &str, bytes: &[u8]) -> bool {
        let (file, mut buffer) = (or_unopened(self.disk.open_on_device(name)), Vec::new());
        let mut slices = (0..).step_by(SCRUB_SLICE_BYTES).zip(bytes.chunks(SCRUB_SLICE_BYTES));
        slices.all(|(offset, slice)| {
            buffer.resize(slice.len(), 0);
            file.is_read(offset, &mut buffer) && buffer == slice
        })
    }
}
