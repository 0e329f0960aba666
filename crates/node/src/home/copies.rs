//! Syncing what an operator may have copied into a home.
//!
//! The store and the archive believe their own marks of what is synced. `cp` copies those marks, and
//! syncs nothing.

use std::{
    collections::HashSet,
    fs::{self, File},
    os::unix::fs::MetadataExt,
    path::Path,
};

use super::Home;

impl Home {
    /// A job that syncs each file system with a state, blocks or a checkpoint of this home. Run it
    /// before anything is reported as held. A blank node has none of them, and so waits for nothing.
    pub(crate) fn sync_copies(&self) -> impl FnOnce() + Send + use<> {
        let checkpoint = self.config.chain.checkpoint.as_ref().map(|file| self.path.join(file));
        let paths = [self.state_dir(), self.chain_dir()]
            .into_iter()
            .filter(|it| has_contents(it))
            .chain(checkpoint);
        move || {
            let mut devices = HashSet::new();
            for path in paths {
                // One that cannot be opened is missing, or fails its own reader.
                let Ok(file) = File::open(&path) else { continue };
                // The kernel reports a failed write only once, so ending the start would save nothing.
                if file.metadata().map_or(true, |it| devices.insert(it.dev()))
                    && let Err(error) = nix::unistd::syncfs(&file)
                {
                    tracing::warn!(%error, path = %path.display(), "cannot sync; check the disk");
                }
            }
        }
    }
}

/// A new home has only empty marks.
fn has_contents(folder: &Path) -> bool {
    let mut entries = fs::read_dir(folder).into_iter().flatten().flatten();
    entries.any(|entry| entry.metadata().map_or(true, |it| it.len() > 0))
}
