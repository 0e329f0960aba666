//! Opening a folder of format 4 that was written before there were seals.
//!
//! Its head needs nothing special, since maintenance seals whatever is unsealed. But after a jump such
//! a folder has an *anchor*: an empty file that kept the files of the state before the jump. That may be
//! the last whole state anywhere, so it is sealed before the anchor goes.

use super::{Shared, Store};
use crate::error::{Error, Result};
use crate::files::Name;
use crate::log::Log;
use crate::recover::recover;
use crate::shelf::schedule::{complete_keys, ranges};

const OBSOLETE_ENDINGS: [&str; 4] = [".anchor", ".gap", ".rewrites", ".unreadable"];
/// How the names of other states within the folder began.
const KEPT_STATES: [&str; 7] =
    ["unread-", "rewound-", "replaced-", "later-", "spare-", "put-back-", "putting-back"];

/// Refuses a folder whose state was about to be swapped for another, or might have been.
pub(super) fn refuse_unfinished(listed: &[String]) -> Result<()> {
    let is_unfinished = |name: &&String| {
        name.ends_with(".rewind")
            || name.ends_with(".trial")
            || KEPT_STATES.iter().any(|it| name.starts_with(it))
    };
    listed.iter().find(is_unfinished).map_or(Ok(()), |name| Err(Error::Unfinished(name.clone())))
}

impl Store {
    /// `names` are those of the `listed` files that are still understood.
    pub(super) fn seal_anchors(&self, listed: &[String], names: &[Name]) -> Result<()> {
        let last_frame = |name: &String| {
            u64::from_str_radix(name.strip_suffix(".anchor")?.split_once('-')?.0, 16).ok()
        };
        listed.iter().filter_map(last_frame).try_for_each(|it| self.seal_state_after(it, names))?;
        let is_obsolete = |name: &&String| OBSOLETE_ENDINGS.iter().any(|it| name.ends_with(it));
        listed.iter().filter(is_obsolete).for_each(|name| self.0.files.remove(name, 0));
        Ok(())
    }

    fn seal_state_after(&self, frame: u64, names: &[Name]) -> Result<()> {
        let Shared { config, files, .. } = &*self.0;
        let names = Vec::from_iter(names.iter().copied().filter(|name| match *name {
            Name::Segment(at) | Name::Run { sequence: at, .. } | Name::Synced(at) => at <= frame,
            _ => false,
        }));
        let (writer, _) = recover(files, *config, Log::open(files, &names)?, &names);
        let Some(version) = writer.restorable.back() else { return Ok(()) };
        for (range, _) in ranges(&version.snapshot.top, config, |_| true) {
            let keys = complete_keys(&version.snapshot, range);
            if !keys.is_empty() && !self.seal(version, range, keys)? {
                return Err(Error::DiskAway);
            }
        }
        Ok(())
    }
}
