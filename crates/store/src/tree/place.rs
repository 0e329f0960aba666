//! Walking the tree in memory as it was after some frame.
//!
//! A walk holds a range's lock while it is inside, and never reads the disk there. For each cell
//! that it wants it takes a [`Ticket`], which stays good whatever is written or merged meanwhile.

use std::sync::Arc;

use kestrel_trie::{Hash, Key, NodeId, Position, Side};

use super::index::{self, Address, Index, Undo};
use super::top::{self, Top};
use crate::files::CellFile;
use crate::share::Share;

/// The stored trie after one frame. While a clone lives, all of it stays readable.
#[derive(Clone)]
pub(crate) struct Snapshot {
    /// Shared, so that the writer can tell which sequence numbers are still in use.
    pub sequence: Arc<u64>,
    pub top: Arc<Top>,
}

impl Snapshot {
    pub fn root(&self) -> Place<'_> {
        Place { position: Position::ROOT, at: At::Top(&self.top, *self.sequence) }
    }
}

/// A cursor at one branch or cell.
#[derive(Clone, Copy)]
pub(crate) struct Place<'a> {
    pub position: Position,
    at: At<'a>,
}

#[derive(Clone, Copy)]
enum At<'a> {
    Top(&'a Top, u64),
    /// With what later frames replaced here and below, by position and then oldest first.
    Index(&'a Index, u32, &'a [&'a Undo]),
}

pub(crate) enum Shape<'a> {
    Branch { children: [Place<'a>; 2], masked: bool },
    Cell(CellAt<'a>),
}

/// Whether a walk stops at a hole, or goes on into the stale state below it.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Reach {
    Current,
    Stale,
}

/// A cell that has not been read.
pub(crate) struct CellAt<'a> {
    pub id: NodeId,
    pub missing: Share,
    index: &'a Index,
    address: Address,
}

/// All that it takes to read one cell and check it.
pub(crate) struct Ticket {
    pub id: NodeId,
    pub missing: Share,
    pub base: Option<Base>,
    pub edits: Vec<u8>,
}

#[derive(Clone)]
pub(crate) struct Base {
    pub file: Arc<CellFile>,
    pub offset: u32,
    pub length: u16,
}

impl CellAt<'_> {
    pub fn base_bytes(&self) -> usize {
        self.address.length.into()
    }

    pub fn edit_bytes(&self) -> usize {
        self.index.edit_bytes(self.address)
    }

    pub fn ticket(&self) -> Ticket {
        let (base, length) = (self.index.base(self.address), self.address.length);
        let base = base.map(|(file, offset)| Base { file: file.clone(), offset, length });
        Ticket { id: self.id, missing: self.missing, base, edits: self.index.edits(self.address) }
    }
}

impl<'a> Place<'a> {
    #[inline]
    pub fn hash(self) -> Hash {
        match self.at {
            At::Top(top, _) => top.hash,
            At::Index(index, at, []) => index.nodes[at as usize].hash,
            At::Index(index, at, undone) => match self.then(index, at, undone) {
                (_, Some([left, right])) => Hash::of_branch(&left.hash(), &right.hash()),
                (node, None) => node.hash,
            },
        }
    }

    #[inline]
    pub fn missing(self) -> Share {
        match self.at {
            At::Top(top, _) => top.missing,
            At::Index(index, at, []) => index.nodes[at as usize].missing,
            At::Index(index, at, undone) => match self.then(index, at, undone) {
                (_, Some([left, right])) => Share::mean(left.missing(), right.missing()),
                (node, None) => node.missing,
            },
        }
    }

    pub fn id(self) -> NodeId {
        NodeId { position: self.position, hash: self.hash() }
    }

    /// Calls `visit` with what is here. Only the place that it is given may be opened within it.
    #[inline]
    pub fn open<T>(self, visit: impl FnOnce(Place<'_>, Shape<'_>) -> T) -> T {
        match self.at {
            At::Top(Top { kind: top::Kind::Branch { children, masked }, .. }, sequence) => {
                let (left, right) = self.position.children();
                let place = |position, top| Place { position, at: At::Top(top, sequence) };
                let children = [place(left, &children[0]), place(right, &children[1])];
                visit(self, Shape::Branch { children, masked: *masked })
            }
            At::Top(Top { kind: top::Kind::Range(range), .. }, sequence) => {
                let index = range.read();
                let later = index.undo.iter().rev().take_while(|undo| undo.sequence > sequence);
                let mut undone: Vec<&Undo> = later.collect();
                undone.reverse();
                undone.sort_by_key(|undo| undo.position);
                let place = Place { position: self.position, at: At::Index(&index, 0, &undone) };
                visit(place, place.shape(&index, 0, &undone))
            }
            At::Index(index, at, undone) => visit(self, self.shape(index, at, undone)),
        }
    }

    /// Says that the paths of these keys are about to be walked. It matters at the top of a range.
    #[inline]
    pub fn prefetch(self, keys: &[impl AsRef<Key>]) {
        if let At::Top(Top { kind: top::Kind::Range(range), .. }, _) = self.at {
            let turns_right = |key: &&Key, depth| key.side(depth) == Side::Right;
            range.read().prefetch(
                self.position.depth(),
                keys.iter().map(AsRef::as_ref),
                turns_right,
            );
        }
    }

    /// Calls `visit` with the place at `target`, or else with the cell that contains it. `None` if
    /// a hole is in the way.
    pub fn seek<T>(
        self,
        target: Position,
        reach: Reach,
        visit: &mut dyn FnMut(Place<'_>) -> T,
    ) -> Option<T> {
        if self.position == target {
            return Some(visit(self));
        }
        self.open(|place, shape| match shape {
            Shape::Cell(_) => Some(visit(place)),
            Shape::Branch { masked: true, .. } if reach == Reach::Current => None,
            Shape::Branch { children, .. } => {
                let side = target.first_key().side(place.position.depth());
                children[usize::from(side == Side::Right)].seek(target, reach, visit)
            }
        })
    }

    #[inline]
    fn shape(self, index: &'a Index, at: u32, undone: &'a [&'a Undo]) -> Shape<'a> {
        let (node, below) = self.rewind(index, at, undone);
        match node.kind {
            index::Kind::Branch { children, masked } => {
                Shape::Branch { children: self.children(index, children, below), masked }
            }
            index::Kind::Cell(address) => {
                let id = NodeId { position: self.position, hash: node.hash };
                Shape::Cell(CellAt { id, missing: node.missing, index, address })
            }
        }
    }

    /// The node as it was, and its children if its hash must be computed from theirs.
    fn then(
        self,
        index: &'a Index,
        at: u32,
        undone: &'a [&'a Undo],
    ) -> (&'a index::Node, Option<[Self; 2]>) {
        let (node, below) = self.rewind(index, at, undone);
        match node.kind {
            index::Kind::Branch { children, masked: false } if !below.is_empty() => {
                (node, Some(self.children(index, children, below)))
            }
            _ => (node, None),
        }
    }

    /// The oldest value that was replaced here, or else the present one, and what is undone below.
    #[inline]
    fn rewind(
        self,
        index: &'a Index,
        at: u32,
        undone: &'a [&'a Undo],
    ) -> (&'a index::Node, &'a [&'a Undo]) {
        let count = undone.iter().take_while(|undo| undo.position == self.position).count();
        let (here, below) = undone.split_at(count);
        (here.first().map_or(&index.nodes[at as usize], |undo| &undo.node), below)
    }

    #[inline]
    fn children(self, index: &'a Index, first: u32, undone: &'a [&'a Undo]) -> [Self; 2] {
        let (left, right) = self.position.children();
        let (before, after) = undone.split_at(undone.partition_point(|undo| undo.position < right));
        [
            Self { position: left, at: At::Index(index, first, before) },
            Self { position: right, at: At::Index(index, first + 1, after) },
        ]
    }
}
