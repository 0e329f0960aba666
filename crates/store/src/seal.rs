//! A seal: the file that makes some complete cells a [piece](crate::Piece), wherever they lie.
//!
//! | Part | Holds |
//! |---|---|
//! | head | the version of this layout, and where each of the next two parts ends |
//! | summary | the root, the size of the cells, the names of their files, and the keys that they cover |
//! | table | each node from the root down, in pre-order: a branch, a bare hash, or a cell |
//!
//! A cell has its hash, the place of its base, and its edits. So reading it takes neither the log nor
//! a run's outline. An opening reads only the summary. All of it is kept twice, in [`pages`].

pub(crate) mod pages;

use std::collections::BTreeSet;
use std::sync::Arc;

use bytes::{Buf, BufMut};
use kestrel_disk::File;
use kestrel_trie::{Hash, Key, NodeId, Position};

use crate::files::{CellFile, Name, SealName};
use crate::keys::{Edge, Keys, below};
use crate::read::extract::Step;
use crate::run::take_hash;
use crate::share::Share;
use crate::tree::{Base, CellRef, Cursor, Shape, Snapshot};

const VERSION: u8 = 1;
const HEAD_BYTES: usize = 9;

const BRANCH: u8 = 0;
const HASH: u8 = 1;
const CELL: u8 = 4;
/// Added to that, unless the cell has no base or its base follows the last one in the same file.
const PLACED: u8 = 1;
/// Added to it if the cell has edits.
const EDITED: u8 = 2;

/// What a seal says of its piece as a whole.
pub(crate) struct Summary {
    pub root: Hash,
    pub cell_bytes: u64,
    /// Sorted.
    pub files: Vec<Name>,
    pub keys: Keys,
}

/// The nodes from the root down to some cells, in pre-order.
#[derive(Default)]
pub(crate) struct Table {
    pub steps: Vec<Step>,
    pub cell_refs: Vec<CellRef>,
}

/// The content of the seal of these `keys`, which must be those of complete cells of the snapshot.
pub(crate) fn encode(snapshot: &Snapshot, keys: Keys) -> (Summary, Vec<u8>) {
    let mut table = Table::default();
    table.add(snapshot.root(), Some(&keys));
    let bases = table.cell_refs.iter().filter_map(|cell_ref| cell_ref.base.as_ref());
    let summary = Summary {
        root: snapshot.top.hash,
        cell_bytes: table.cell_refs.iter().map(|cell_ref| cell_ref.bytes() as u64).sum(),
        files: Vec::from_iter(BTreeSet::from_iter(bases.map(|base| base.file.name))),
        keys,
    };
    let mut content = vec![VERSION; HEAD_BYTES];
    summary.encode(&mut content);
    let middle = content.len();
    table.encode(&summary.files, &mut content);
    let ends = [middle, content.len()].map(|end| (end as u32).to_le_bytes());
    content[1..HEAD_BYTES].copy_from_slice(ends.as_flattened());
    (summary, content)
}

/// `None` if it is missing for now.
pub(crate) fn read_summary(name: SealName, file: &dyn File) -> Option<Summary> {
    let [middle, _] = read_ends(name, file)?;
    Summary::decode(pages::read(name, file, middle)?.get(HEAD_BYTES..)?)
}

/// The same with the table. `open` gives each file that it names.
pub(crate) fn read(
    name: SealName,
    file: &dyn File,
    open: impl Fn(Name) -> Arc<CellFile>,
) -> Option<(Summary, Table)> {
    let [middle, end] = read_ends(name, file)?;
    let content = pages::read(name, file, end)?;
    let summary = Summary::decode(content.get(HEAD_BYTES..middle)?)?;
    let files = Vec::from_iter(summary.files.iter().copied().map(open));
    Some((summary, Table::decode(&content[middle..], &files)?))
}

fn read_ends(name: SealName, file: &dyn File) -> Option<[usize; 2]> {
    let mut head = &pages::read(name, file, HEAD_BYTES)?[..];
    (head.get_u8() == VERSION).then(|| [(); 2].map(|()| head.get_u32_le() as usize))
}

impl Summary {
    fn encode(&self, out: &mut Vec<u8>) {
        out.put_slice(&self.root.0);
        out.put_u64_le(self.cell_bytes);
        out.put_u32_le(self.files.len() as u32);
        for name in self.files.iter().map(Name::to_string) {
            out.put_u8(name.len() as u8);
            out.put_slice(name.as_bytes());
        }
        // The edges of the stretches in turn. The end of all keys is left out.
        for edge in self.keys.iter().flat_map(|stretch| [stretch.start, stretch.end]) {
            if let Edge::Before(key) = edge {
                out.put_slice(&key.0);
            }
        }
    }

    fn decode(mut bytes: &[u8]) -> Option<Self> {
        let (root, cell_bytes) = (take_hash(&mut bytes)?, bytes.try_get_u64_le().ok()?);
        let (mut files, mut keys) = (Vec::new(), Keys::new());
        for _ in 0..bytes.try_get_u32_le().ok()? {
            let length = bytes.try_get_u8().ok()?;
            files.push(Name::parse(str::from_utf8(bytes.split_off(..length.into())?).ok()?)?);
        }
        let mut edges = bytes.as_chunks().0.iter().map(|key| Edge::Before(Key(*key)));
        while let Some(start) = edges.next() {
            keys.insert(
                Some(start..edges.next().unwrap_or(Edge::End)).filter(|it| !it.is_empty())?,
            );
        }
        Some(Self { root, cell_bytes, files, keys })
    }
}

impl Table {
    /// Adds the cells below `cursor` that have these keys, or all of them.
    fn add(&mut self, cursor: Cursor<'_>, mut keys: Option<&Keys>) {
        if let Some(wanted) = keys {
            let stretch = below(cursor.position);
            if !wanted.overlaps(&stretch) {
                return self.steps.push(Step::Hash(cursor.hash()));
            }
            keys = wanted.gaps(&stretch).next().map(|_| wanted);
        }
        cursor.open(|_, shape| match shape {
            Shape::Branch { children, .. } => {
                self.steps.push(Step::Branch);
                children.into_iter().for_each(|child| self.add(child, keys));
            }
            Shape::Cell(cell) => {
                self.steps.push(Step::WHOLE_CELL);
                self.cell_refs.push(cell.cell_ref());
            }
        });
    }

    /// Leaves only the hash of each cell that is not wanted.
    pub fn retain(&mut self, mut is_wanted: impl FnMut(&CellRef) -> bool) {
        let mut steps = self.steps.iter_mut().filter(|step| matches!(step, Step::Cell(_)));
        self.cell_refs.retain(|cell_ref| {
            let (step, stays) = (steps.next().expect("each cell has a step"), is_wanted(cell_ref));
            if !stays {
                *step = Step::Hash(cell_ref.id.hash);
            }
            stays
        });
    }

    fn encode(&self, files: &[Name], out: &mut Vec<u8>) {
        let (mut cell_refs, mut next) = (self.cell_refs.iter(), (0, 0));
        for step in &self.steps {
            match step {
                Step::Branch => out.put_u8(BRANCH),
                Step::Hash(hash) => {
                    out.put_u8(HASH);
                    out.put_slice(&hash.0);
                }
                Step::Cell(_) => {
                    let cell_ref = cell_refs.next().expect("each step has its cell");
                    encode_cell(cell_ref, files, &mut next, out);
                }
            }
        }
    }

    fn decode(mut bytes: &[u8], files: &[Arc<CellFile>]) -> Option<Self> {
        let (mut table, mut awaited, mut next) = (Self::default(), vec![Position::ROOT], (0, 0));
        while let Some(position) = awaited.pop() {
            table.steps.push(match bytes.try_get_u8().ok()? {
                BRANCH if position.depth() < u8::MAX.into() => {
                    awaited.extend([position.children().1, position.children().0]);
                    Step::Branch
                }
                HASH => Step::Hash(take_hash(&mut bytes)?),
                tag if tag & !(PLACED | EDITED) == CELL => {
                    table.cell_refs.push(decode_cell(&mut bytes, tag, position, files, &mut next)?);
                    Step::WHOLE_CELL
                }
                _ => return None,
            });
        }
        bytes.is_empty().then_some(table)
    }
}

/// The number of a file in the summary, and an offset in that file.
type Place = (u32, u32);

/// `next` is where the last base ended.
fn encode_cell(cell_ref: &CellRef, files: &[Name], next: &mut Place, out: &mut Vec<u8>) {
    let CellRef { id, base, edits, .. } = cell_ref;
    let (place, length) = base.as_ref().map_or((*next, 0), |base| {
        ((files.partition_point(|it| *it < base.file.name) as u32, base.offset), base.length)
    });
    out.put_u8(CELL | (PLACED * u8::from(place != *next)) | (EDITED * u8::from(!edits.is_empty())));
    out.put_slice(&id.hash.0);
    out.put_u16_le(length);
    if place != *next {
        out.put_u32_le(place.0);
        out.put_u32_le(place.1);
    }
    if !edits.is_empty() {
        out.put_u16_le(edits.len() as u16);
        out.put_slice(edits);
    }
    *next = (place.0, place.1 + u32::from(length));
}

fn decode_cell(
    bytes: &mut &[u8],
    tag: u8,
    position: Position,
    files: &[Arc<CellFile>],
    next: &mut Place,
) -> Option<CellRef> {
    let (hash, length) = (take_hash(bytes)?, bytes.try_get_u16_le().ok()?);
    if tag & PLACED != 0 {
        *next = (bytes.try_get_u32_le().ok()?, bytes.try_get_u32_le().ok()?);
    }
    let edit_bytes = if tag & EDITED != 0 { bytes.try_get_u16_le().ok()? } else { 0 };
    let edits = bytes.split_off(..edit_bytes.into())?.to_vec();
    let base = match length {
        0 => None,
        _ => Some(Base { file: files.get(next.0 as usize)?.clone(), offset: next.1, length }),
    };
    next.1 = next.1.checked_add(length.into())?;
    let id = NodeId { position, hash };
    Some(CellRef { id, missing: Share::NONE, base, edits, is_for_key: false, is_path_kept: false })
}
