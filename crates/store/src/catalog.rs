//! Which versions can be found by their height or their root.

use std::collections::VecDeque;

use crate::params::{LARGE_WITNESS_BYTES, MAX_STAGED_VERSIONS, VERSIONS_WITH_WITNESSES};
use crate::version::Version;

#[derive(Default)]
pub(crate) struct Catalog {
    /// Final versions at consecutive heights. The head is last.
    pub kept: VecDeque<Version>,
    /// Oldest first.
    pub staged: Vec<Version>,
}

impl Catalog {
    pub fn head(&self) -> Option<&Version> {
        self.kept.back()
    }

    /// Newest first, staged ones last: a final version with the same root has more to give.
    pub fn versions(&self) -> impl Iterator<Item = &Version> {
        self.kept.iter().rev().chain(self.staged.iter().rev())
    }

    pub fn stage(&mut self, version: Version) {
        if self.staged.len() == MAX_STAGED_VERSIONS {
            self.staged.remove(0);
        }
        self.staged.push(version);
    }

    /// Makes another version the head. Returns those that leave, to be dropped outside any lock.
    pub fn advance(&mut self, head: Version, retain: usize) -> Vec<Version> {
        let follows =
            self.head().and_then(|old| old.height().checked_add(1)) == Some(head.height());
        let keep = if follows { retain.min(self.kept.len()) } else { 0 };
        let mut gone: Vec<_> = self.kept.drain(..self.kept.len() - keep).collect();
        gone.extend(self.staged.extract_if(.., |staged| !staged.descends_from(&head)));
        if head.holds_little() {
            self.kept.back().iter().for_each(|parent| parent.forget_witnesses(LARGE_WITNESS_BYTES));
        }
        self.kept.push_back(head);
        if let Some(old) = self.kept.iter().nth_back(VERSIONS_WITH_WITNESSES + 1) {
            old.forget_witnesses(0);
        }
        gone
    }

    /// Puts a version from before a restart in front, if it is the parent of the oldest.
    pub fn prepend(&mut self, older: Version, retain: usize) {
        let fits = self.kept.front().map(Version::height) == older.height().checked_add(1);
        if fits && self.kept.len() <= retain {
            self.kept.push_front(older);
        }
    }
}
