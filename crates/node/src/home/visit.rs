//! Lets a command look at the state of a build that knew no seals, and may yet run on it again.
//!
//! That build deletes the files that a seal needs, which then pass for lost.

use std::{
    fs,
    path::{Path, PathBuf},
};

use kestrel_chain::durable::sync_folder;

use super::{DATA_DIR, Home, data, names::list, state_dir};

/// When dropped, deletes the seals that such a state has gained. Close the store first.
pub struct Visit<'a> {
    home: &'a Home,
    /// An opening turns this into seals, which are then all that keeps the state from before a jump.
    had_anchor: bool,
}

impl Home {
    /// `None` if the state needs no such care.
    pub fn visit_state(&self) -> Option<Visit<'_>> {
        let had_anchor = !ending_in(&self.state_dir(), "anchor")?.is_empty();
        predates_seals(self.path()).then(|| Visit { home: self, had_anchor })
    }
}

/// Whether the state in `home` is still as a build that knew no seals has written it.
pub fn predates_seals(home: &Path) -> bool {
    data::has_oldest_format(&home.join(DATA_DIR))
        && ending_in(&state_dir(home), "seal").is_some_and(|seals| seals.is_empty())
}

impl Drop for Visit<'_> {
    fn drop(&mut self) {
        let (data, state) = (&self.home.data, self.home.state_dir());
        let seals = ending_in(&state, "seal").unwrap_or_default();
        if !self.had_anchor {
            seals.iter().for_each(|seal| drop(fs::remove_file(seal)));
        } else if !seals.is_empty() && data::raise_format(data).is_ok() {
            let _ = sync_folder(data);
        }
    }
}

fn ending_in(folder: &Path, ending: &str) -> Option<Vec<PathBuf>> {
    let mut files = list(folder).ok()?;
    files.retain(|it| it.extension().is_some_and(|it| it == ending));
    Some(files)
}
