//! Telling a state that was copied into a home from the one that the node last ran on.

use std::{fs, path::Path};

use kestrel_gates::StateOrigin;

use super::{Home, origin::was_there_at_last_start};

impl Home {
    /// Call it before the data is stamped anew.
    pub(crate) fn state_origin(&self) -> StateOrigin {
        // A copy has its own file of that name, or has just been given one.
        let name = self.state_dir().join(format!("{}.chain", self.genesis.chain_id()));
        if was_there_at_last_start(&name, &self.chain_dir()) {
            StateOrigin::Kept
        } else if has_contents(&self.state_dir()) {
            StateOrigin::Copied
        } else {
            StateOrigin::Empty
        }
    }
}

/// A new home has only empty marks.
pub(super) fn has_contents(folder: &Path) -> bool {
    let mut entries = fs::read_dir(folder).into_iter().flatten().flatten();
    entries.any(|entry| entry.metadata().map_or(true, |it| it.len() > 0))
}
