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

use super::{Home, origin};

impl Home {
    /// A job that syncs each file system with a state, blocks or a checkpoint of this home. Run it
    /// before anything is reported as held. That waits for other programs' writes too, so it leaves out what
    /// was there at the last start, and a blank node has nothing to sync.
    pub(crate) fn sync_copies(&self) -> impl FnOnce() + Send + use<> {
        let checkpoint = self.config.chain.checkpoint.as_ref().map(|file| self.path.join(file));
        let (state, chain) = (self.state_dir(), self.chain_dir());
        // A copy has its own file of that name, or has just been given one.
        let state_name = state.join(format!("{}.chain", self.genesis.chain_id()));
        let is_new = |file: &Path| !origin::was_there_at_last_start(file, &chain);
        let mut paths =
            Vec::from_iter((is_new(&state_name) && has_contents(&state)).then_some(state));
        paths.extend((is_new(&chain) && has_contents(&chain)).then(|| chain.clone()));
        paths.extend(checkpoint.filter(|file| is_new(file)));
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
