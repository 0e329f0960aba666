//! A piece: complete cells with a height, and with their path to that height's root.

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::{fmt, io};

use kestrel_disk::{Disk, File};
use kestrel_trie::{Fragment, Hash, Position};
use parking_lot::Mutex;

use crate::files::{CellFile, Name, SealName, or_unopened};
use crate::keys::{Keys, below, overlap};
use crate::read::cells::Cells;
use crate::read::extract::assemble_from_root;
use crate::seal::{self, Summary, Table, pages};

/// Some of the state as it was at one height, which can be read without a store.
///
/// Together with the later blocks it gives that part of any later state. The handle does not keep its
/// files: once newer pieces have replaced it, reads give nothing.
#[derive(Clone)]
pub struct Piece(Arc<Inner>);

struct Inner {
    name: SealName,
    disk: Arc<dyn Disk>,
    summary: OnceLock<Summary>,
    /// The keys of its cells, less those that the last check did not find.
    sound: Mutex<Keys>,
    /// There is a sign that `sound` is wrong.
    is_doubted: AtomicBool,
}

/// What a check of a piece has found on the device.
#[derive(Default)]
pub(crate) struct Finding {
    pub sound: Keys,
    /// Otherwise nothing counts as sound, so that the piece is replaced while one copy is left.
    pub has_whole_seal: bool,
    pub lost_cells: Vec<Position>,
    /// The files of those.
    pub rotten_files: BTreeSet<Name>,
}

/// The pieces in a store's folder or a copy of one, newest first. It changes nothing, so that store
/// may be in use.
pub fn pieces_in(disk: Arc<dyn Disk>) -> io::Result<Vec<Piece>> {
    let names = BTreeSet::from_iter(disk.list()?.iter().filter_map(|name| SealName::parse(name)));
    let pieces = names.into_iter().rev().map(|name| Piece::new(disk.clone(), name));
    Ok(pieces.inspect(|piece| _ = piece.read_summary()).collect())
}

impl Piece {
    /// That of the version of which it is a part.
    pub fn height(&self) -> u64 {
        self.0.name.height
    }

    /// All of its cells lie below this. It may have holes.
    pub fn position(&self) -> Position {
        self.0.name.position
    }

    /// The state root that its seal names. `None` until that has been read.
    pub fn root(&self) -> Option<Hash> {
        Some(self.0.summary.get()?.root)
    }

    /// The names of the files that make a copy of it. Its seal is last.
    pub fn files(&self) -> Vec<String> {
        let cells = self.cell_files().unwrap_or_default().iter().map(Name::to_string);
        cells.chain([self.0.name.to_string()]).collect()
    }

    /// Each of its cells that overlaps `within`, in a fragment from the root. The caller compares that
    /// root with the one of its height. Cells that are damaged or cannot be read now are stubs, like
    /// all others. `None` if its seal cannot be read now.
    pub fn read(&self, within: Position) -> Option<Fragment> {
        self.read_cells(|cell, _| overlap(cell, within))
    }

    /// The same for any cells. `is_wanted` gets the position and the size in bytes of each, in order.
    pub fn read_cells(
        &self,
        mut is_wanted: impl FnMut(Position, usize) -> bool,
    ) -> Option<Fragment> {
        let Some(mut table) = self.read_table(&|name| self.0.disk.open(name)) else {
            self.doubt_for(&self.claimed());
            return None;
        };
        table.retain(|cell_ref| is_wanted(cell_ref.id.position, cell_ref.bytes()));
        let cells = Cells::new(0);
        let fragment = assemble_from_root(&cells, table.steps, &table.cell_refs);
        self.doubt_for(&cells.damaged.into_inner().into_iter().map(below).collect());
        Some(fragment)
    }

    /// One of which nothing is known but its name.
    pub(crate) fn new(disk: Arc<dyn Disk>, name: SealName) -> Self {
        let (summary, sound, is_doubted) = Default::default();
        Self(Arc::new(Inner { name, disk, summary, sound, is_doubted }))
    }

    pub(crate) fn name(&self) -> SealName {
        self.0.name
    }

    /// Takes its seal's word for what it has.
    pub(crate) fn believe(&self, summary: Summary) {
        self.set_sound(self.0.summary.get_or_init(|| summary).keys.clone());
    }

    /// The same, if the seal can be read. Returns the size of that file.
    pub(crate) fn read_summary(&self) -> u64 {
        let file = or_unopened(self.0.disk.open(&self.0.name.to_string()));
        seal::read_summary(self.0.name, &*file).into_iter().for_each(|it| self.believe(it));
        file.size().unwrap_or(0)
    }

    /// `None` if its seal has yet to be read.
    pub(crate) fn cell_files(&self) -> Option<&[Name]> {
        Some(&self.0.summary.get()?.files)
    }

    /// The keys of which it may have a copy, since what is missing now may come back.
    pub(crate) fn claimed(&self) -> Keys {
        let all = || Keys::from_iter([below(self.position())]);
        self.0.summary.get().map_or_else(all, |summary| summary.keys.clone())
    }

    pub(crate) fn sound(&self) -> Keys {
        self.0.sound.lock().clone()
    }

    pub(crate) fn set_sound(&self, sound: Keys) {
        *self.0.sound.lock() = sound;
        self.0.is_doubted.store(false, Relaxed);
    }

    pub(crate) fn is_doubted(&self) -> bool {
        self.0.is_doubted.load(Relaxed)
    }

    pub(crate) fn doubt(&self) {
        self.0.is_doubted.store(true, Relaxed);
    }

    /// A copy of these keys, which may be its own, could not be read.
    pub(crate) fn doubt_for(&self, keys: &Keys) {
        if self.0.sound.lock().iter().any(|stretch| keys.overlaps(stretch)) {
            self.doubt();
        }
    }

    /// Reads all of it from the device, by the names of its files, and hashes it up to the root.
    pub(crate) fn check(&self) -> Finding {
        let open = |name: &str| self.0.disk.open_on_device(name);
        let is_whole = || pages::has_both_copies(&*or_unopened(open(&self.0.name.to_string())));
        let Some(mut table) = self.read_table(&open).filter(|_| is_whole()) else {
            return Finding::default();
        };
        let cells = Cells::new(0);
        let mut finding =
            Finding { sound: self.claimed(), has_whole_seal: true, ..Finding::default() };
        cells.verified(&table.cell_refs, &mut |number, node| {
            let cell_ref = &table.cell_refs[number];
            if node.is_none() {
                finding.sound.remove(below(cell_ref.id.position));
                finding.lost_cells.push(cell_ref.id.position);
                finding.rotten_files.extend(cell_ref.base.as_ref().map(|base| base.file.name));
            }
        });
        table.retain(|_| false);
        let root = assemble_from_root(&cells, table.steps, &[]).hash();
        let is_right = self.0.summary.get().is_some_and(|summary| summary.root == root);
        if is_right { finding } else { Finding::default() }
    }

    fn read_table(&self, open: &dyn Fn(&str) -> io::Result<Arc<dyn File>>) -> Option<Table> {
        let cell_file = |name: Name| CellFile::new(name, or_unopened(open(&name.to_string())));
        let file = open(&self.0.name.to_string()).ok()?;
        let (summary, table) = seal::read(self.0.name, &*file, cell_file)?;
        self.0.summary.get_or_init(|| summary);
        Some(table)
    }
}

impl fmt::Debug for Piece {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Piece({} at {})", self.position(), self.height())
    }
}
