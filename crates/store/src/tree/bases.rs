//! The files in which the cells of one range have their bases.
//!
//! A cell with holes is written again whenever it gains a path, and at last is replaced by the fill.
//! So a joiner's heaps of such cells soon hold nothing of use. Counting the cells in each file lets
//! them be deleted then, where otherwise they would stay until the range is merged.

use std::num::NonZeroU16;
use std::sync::Arc;

use super::node::Address;
use crate::files::CellFile;

/// An [`Address`] names a file by its place here.
#[derive(Default)]
pub(super) struct Bases(Vec<Option<Source>>);

struct Source {
    file: Arc<CellFile>,
    /// How many of the head's cells are in it.
    cells: u32,
    /// If none is, the frame in which that was first seen.
    left: Option<u64>,
}

impl Bases {
    pub fn files(&self) -> impl Iterator<Item = &Arc<CellFile>> {
        self.0.iter().flatten().map(|source| &source.file)
    }

    /// That of a cell of any version that is kept, if the cell has a base.
    pub fn file(&self, address: Address) -> Option<&Arc<CellFile>> {
        let source = || self.0[place(address)].as_ref().expect("a version keeps its files");
        (address.length > 0).then(|| &source().file)
    }

    /// The head gains a cell of so many bytes at this offset of `file`.
    pub fn add(&mut self, file: &Arc<CellFile>, offset: u32, length: u16) -> Address {
        let is_it = |it: &Option<Source>| it.as_ref().is_some_and(|it| Arc::ptr_eq(&it.file, file));
        let known = self.0.iter().rposition(is_it);
        let at = known.or_else(|| self.0.iter().position(Option::is_none)).unwrap_or(self.0.len());
        self.0.extend((at == self.0.len()).then_some(None));
        let source =
            self.0[at].get_or_insert_with(|| Source { file: file.clone(), cells: 0, left: None });
        (source.cells, source.left) = (source.cells + u32::from(length > 0), None);
        let file = u16::try_from(at + 1).ok().and_then(NonZeroU16::new);
        Address { file: file.expect("a merge comes before 65,535 files"), length, offset, edits: 0 }
    }

    /// The head loses a cell.
    pub fn remove(&mut self, address: Address) {
        if address.length > 0 {
            self.0[place(address)].iter_mut().for_each(|source| source.cells -= 1);
        }
    }

    /// Call it after the frame `sequence`. It lets go of the files that only versions before the
    /// frame `floor` have cells in.
    pub fn release(&mut self, sequence: u64, floor: u64) {
        for place in &mut self.0 {
            let left = place.as_mut().filter(|source| source.cells == 0);
            let Some(left) = left.map(|it| *it.left.get_or_insert(sequence)) else { continue };
            if let Some(source) = place.take_if(|_| left <= floor) {
                source.file.keep_for(left);
            }
        }
    }
}

fn place(address: Address) -> usize {
    usize::from(address.file.get() - 1)
}
