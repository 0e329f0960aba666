//! Opening a folder of format 4 that was written before there were seals.
//!
//! Its head needs nothing special, since maintenance seals whatever is unsealed. But after a jump such
//! a folder has an *anchor*: an empty file that kept the files of the state before the jump. That may be
//! the last whole state anywhere, so it is sealed before the anchor goes.

use std::io;

use super::{Shared, Store};
use crate::error::{Error, Result};
use crate::files::{Name, Trust};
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

/// The last frame and the height of the state that an anchor of this `name` keeps.
pub(super) fn parse_anchor(name: &str) -> Option<(u64, u64)> {
    let mut fields = name.strip_suffix(".anchor")?.split('-');
    let mut next = || u64::from_str_radix(fields.next()?, 16).ok();
    next().zip(next())
}

impl Store {
    /// `names` are those of the `listed` files that are still understood.
    pub(super) fn seal_anchors(&self, listed: &[String], names: &[Name], log: &Log) -> Result<()> {
        for name in listed {
            let Some((frame, _)) = parse_anchor(name) else { continue };
            // A power cut can keep an anchor, and take its last frames.
            self.seal_anchor(name, frame.min(log.synced), names)?;
        }
        let is_obsolete = |name: &&String| {
            let is_numbered = name.bytes().take(8).all(|it| it.is_ascii_hexdigit());
            is_numbered && OBSOLETE_ENDINGS.iter().any(|it| name.ends_with(it))
        };
        Ok(listed.iter().filter(is_obsolete).try_for_each(|name| self.0.files.disk.remove(name))?)
    }

    fn seal_anchor(&self, anchor: &str, frame: u64, names: &[Name]) -> Result<()> {
        let Shared { config, files, .. } = &*self.0;
        let older = names.iter().copied().filter(|name| match *name {
            Name::Segment(at) | Name::Run { sequence: at, .. } => at <= frame,
            _ => false,
        });
        let names = Vec::from_iter(older.chain([Name::Synced(frame)]));
        let (writer, _) = recover(files, *config, Log::open(files, &names)?, &names);
        let version = &writer.trusted_head().ok_or_else(|| {
            io::Error::other(format!(
                "{anchor} keeps the state from before a jump, and a part of that cannot be read: \
                 check the disk, or delete that file if another node holds the whole state"
            ))
        })?;
        for (range, _) in ranges(&version.snapshot.top, config, |_| true) {
            let keys = complete_keys(&version.snapshot, range);
            if !keys.is_empty() && !self.seal(version, range, keys, Trust::Sync)? {
                return Err(Error::DiskAway);
            }
        }
        Ok(())
    }
}
