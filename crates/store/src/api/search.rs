//! Finding a node by its position and hash, in whichever version has it.

use kestrel_trie::{Fragment, NodeId};

use super::Store;
use crate::error::Result;
use crate::selection::Limit;
use crate::share::Share;
use crate::tree::{Cursor, Reach};
use crate::version::Version;

/// Looks at one version in each step, newest first, and gives that version if it holds the node.
///
/// A step computes at most 127 hashes in memory. If the node would be inside a cell, it also reads
/// that cell, unless an earlier step has seen the same value of it.
pub struct Search {
    id: NodeId,
    versions: std::vec::IntoIter<Version>,
    read_cells: Vec<(NodeId, Share)>,
}

impl Store {
    /// For a caller that must be able to pause or give up between versions.
    pub fn search(&self, id: NodeId) -> Search {
        let versions: Vec<Version> = self.0.catalog.read().versions().cloned().collect();
        Search { id, versions: versions.into_iter(), read_cells: Vec::new() }
    }

    /// What is held from a node down, within `limit`, under whichever version has that node.
    pub fn node(&self, id: NodeId, limit: Limit) -> Result<Option<Fragment>> {
        let version = self.search(id).find_map(Result::transpose).transpose()?;
        version.map_or(Ok(None), |version| version.subtree(id.position, limit))
    }
}

impl Search {
    fn is_in(&mut self, version: &Version) -> Result<bool> {
        let id = self.id;
        if let Some(stored) = version.snapshot() {
            let nearest = &mut |cursor: Cursor<'_>| match cursor.position == id.position {
                true => (cursor.id(), Share::NONE),
                false => (cursor.id(), cursor.missing()),
            };
            match stored.root().seek(id.position, Reach::Current, nearest) {
                Some((found, _)) if found == id => {}
                Some(cell)
                    if cell.0.position != id.position && !self.read_cells.contains(&cell) =>
                {
                    self.read_cells.push(cell);
                }
                _ => return Ok(false),
            }
        }
        let top = version.subtree(id.position, Limit::Levels(1))?;
        Ok(top.is_some_and(|top| top.id() == id && !top.root().is_stub()))
    }
}

impl Iterator for Search {
    type Item = Result<Option<Version>>;

    fn next(&mut self) -> Option<Self::Item> {
        let version = self.versions.next()?;
        Some(self.is_in(&version).map(|is_in| is_in.then_some(version)))
    }
}
