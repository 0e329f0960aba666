//! Whether a folder knows all the names that its key has paid. One that was begun after the key's first payment
//! may stand in for a folder that is lost or elsewhere, and only the key's owner can say that it does not.

use std::fs;

use anyhow::{Context, Result};
use kestrel_client::Run;

use super::{Folder, files, index};

/// The file that marks such a folder. Its first payment writes it, so one without a name hides nothing.
const BEGUN_LATE: &str = "begun-late";

impl Folder {
    /// Whether it has never saved a payment, and nobody has vouched for it.
    pub fn is_new(&self) -> Result<bool> {
        Ok(!files::exists(&self.path.join(index::FOLDER))?)
    }

    /// Whether another folder may have a name of a key whose next nonce is this. Only a new folder goes by that.
    pub fn may_lack_names(&self, next_nonce: u64) -> Result<bool> {
        if self.is_new()? { Ok(next_nonce > 0) } else { files::exists(&self.path.join(BEGUN_LATE)) }
    }

    /// Call it before a payment is first saved. One that comes from its file may have been followed by any names,
    /// whatever its nonce.
    pub(super) fn note_first_payment(&self, run: &Run) -> Result<()> {
        if self.is_new()? {
            self.write(BEGUN_LATE, &run.first.transfer.nonce)?;
        }
        Ok(())
    }

    /// Takes the word of the key's owner, of an earlier release's record or of a next nonce of 0 that no other folder has its names.
    pub fn vouch_for_names(&self) -> Result<()> {
        let mark = self.path.join(BEGUN_LATE);
        self.turn.ensure_may_write().context("see --record")?;
        files::make_folder(&self.path.join(index::FOLDER))?;
        if files::exists(&mark)? {
            fs::remove_file(&mark).with_context(|| format!("cannot remove {}", mark.display()))?;
        }
        Ok(())
    }
}
