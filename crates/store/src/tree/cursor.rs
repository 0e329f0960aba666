//! Walking the tree in memory as it was after some frame.
//!
//! A walk holds a range's lock while it is inside, and never reads the disk there. For each cell
//! that it wants it takes a [`CellRef`], which stays good whatever is written or merged meanwhile.

use std::collections::VecDeque;
use std::sync::Arc;

use kestrel_trie::{Hash, Key, NodeId, Position, Side};

use super::history::{Later, is_kept};
use super::index::{self, Address, Index};
use super::top::{self, Top};
use crate::files::CellFile;
use crate::params::MOST_PREFETCHED_KEYS;
use crate::share::Share;

/// The stored trie after one frame. While a clone lives, all of it stays readable.
#[derive(Clone)]
pub(crate) struct Snapshot {
    /// Shared, so that the writer can tell which sequence numbers are still in use.
    pub sequence: Arc<u64>,
    pub top: Arc<Top>,
}

impl Snapshot {
    pub fn root(&self) -> Cursor<'_> {
        Cursor { position: Position::ROOT, at: At::Top(&self.top, *self.sequence) }
    }
}

/// A cursor at one branch or cell.
#[derive(Clone, Copy)]
pub(crate) struct Cursor<'a> {
    pub position: Position,
    at: At<'a>,
}

#[derive(Clone, Copy)]
enum At<'a> {
    Top(&'a Top, u64),
    Range(InRange<'a>),
}

/// A node of a range, as it was before some frames.
#[derive(Clone, Copy)]
struct InRange<'a> {
    index: &'a Index,
    at: u32,
    level: u16,
    /// Its oldest kept value from those frames, or else the present one. That has the right kind
    /// and mask, but a branch on a level that is not kept may have a later hash.
    node: &'a index::Node,
    /// Empty once it is known that they changed nothing below.
    later: Later,
}

pub(crate) enum Shape<'a> {
    Branch { children: [Cursor<'a>; 2], masked: bool },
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
pub(crate) struct CellRef {
    pub id: NodeId,
    pub missing: Share,
    pub base: Option<Base>,
    pub edits: Vec<u8>,
    /// The cell is wanted for a key and not for a scan, so it may well be wanted again soon.
    pub is_for_key: bool,
    /// But whoever wants it keeps that key's path.
    pub is_path_kept: bool,
}

impl CellRef {
    /// The size of its base and its edits.
    pub fn bytes(&self) -> usize {
        self.base.as_ref().map_or(0, |base| usize::from(base.length)) + self.edits.len()
    }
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

    pub fn cell_ref(&self) -> CellRef {
        let (base, length) = (self.index.base(self.address), self.address.length);
        let base = base.map(|(file, offset)| Base { file: file.clone(), offset, length });
        CellRef {
            id: self.id,
            missing: self.missing,
            base,
            edits: self.index.edits(self.address),
            is_for_key: false,
            is_path_kept: false,
        }
    }
}

impl<'a> Cursor<'a> {
    #[inline]
    pub fn hash(self) -> Hash {
        match self.at {
            At::Top(top, _) => top.hash,
            At::Range(at) if at.is_exact() => at.node.hash,
            At::Range(at) => at.computed_hash(),
        }
    }

    #[inline]
    pub fn missing(self) -> Share {
        match self.at {
            At::Top(top, _) => top.missing,
            At::Range(at) if at.is_exact() => at.node.missing,
            At::Range(at) => at.computed_missing(),
        }
    }

    pub fn id(self) -> NodeId {
        NodeId { position: self.position, hash: self.hash() }
    }

    /// Calls `visit` with what is here. Only the cursor that it is given may be opened within it.
    #[inline]
    pub fn open<T>(self, visit: impl FnOnce(Cursor<'_>, Shape<'_>) -> T) -> T {
        match self.at {
            At::Top(Top { kind: top::Kind::Branch { children, masked }, .. }, sequence) => {
                let (left, right) = self.position.children();
                let cursor = |position, top| Cursor { position, at: At::Top(top, sequence) };
                let children = [cursor(left, &children[0]), cursor(right, &children[1])];
                visit(self, Shape::Branch { children, masked: *masked })
            }
            At::Top(Top { kind: top::Kind::Range(range), .. }, sequence) => {
                let index = range.read();
                let top = InRange::top(&index, sequence);
                visit(
                    Cursor { position: self.position, at: At::Range(top) },
                    top.shape(self.position),
                )
            }
            At::Range(at) => visit(self, at.shape(self.position)),
        }
    }

    /// Goes some way down the path that the sorted `keys` share, much faster than [`Self::open`] would.
    /// It passes no mask. `turn` gets the side that is taken at each branch, and the hash of the other.
    #[inline]
    pub fn follow(self, keys: &[impl AsRef<Key>], mut turn: impl FnMut(Side, &Hash)) -> Self {
        let Some((first, last)) = keys.first().zip(keys.last()) else { return self };
        let (key, mut at, mut depth) = (first.as_ref(), self.at, self.position.depth());
        let shared = key.shared_bits(last.as_ref());
        while depth < shared {
            let side = key.side(depth);
            let taken = usize::from(side == Side::Right);
            match &mut at {
                At::Top(top, _) => {
                    let top::Kind::Branch { children, masked: false } = &top.kind else { break };
                    turn(side, &children[1 - taken].hash);
                    *top = &children[taken];
                }
                At::Range(InRange { index, at, level, node, later }) if later.is_empty() => {
                    let index::Kind::Branch(index::Branch { children, masked: false, .. }) =
                        node.kind
                    else {
                        break;
                    };
                    turn(side, &index.nodes[children as usize + 1 - taken].hash);
                    (*at, *level) = (children + taken as u32, *level + 1);
                    *node = &index.nodes[*at as usize];
                }
                At::Range(_) => break,
            }
            depth += 1;
        }
        Self { position: Position::of(key, depth), at }
    }

    /// Brings the paths of sorted `keys` into the processor's cache, in all ranges side by side. False
    /// if they are too many for it.
    pub fn prefetch(self, keys: &[impl AsRef<Key>]) -> bool {
        let At::Top(top, _) = self.at else { return true };
        if keys.len() > MOST_PREFETCHED_KEYS && matches!(top.kind, top::Kind::Branch { .. }) {
            return false;
        }
        let mut tops = VecDeque::from([(top, self.position.depth(), keys)]);
        let mut ranges = Vec::new();
        while let Some((top, depth, keys)) = tops.pop_front() {
            match &top.kind {
                // It never waits for one lock while it holds others.
                top::Kind::Range(range) => {
                    ranges.extend(range.try_read().map(|it| (it, depth, keys)))
                }
                top::Kind::Branch { children, .. } => {
                    let left = keys.partition_point(|key| key.as_ref().side(depth) == Side::Left);
                    let sides = children.iter().zip([&keys[..left], &keys[left..]]);
                    let sides = sides.filter(|it| !it.1.is_empty());
                    tops.extend(sides.map(|(top, keys)| (&**top, depth + 1, keys)));
                }
            }
        }
        let paths = (ranges.iter()).flat_map(|(index, depth, keys)| {
            keys.iter().map(|key| (&**index, *depth, key.as_ref()))
        });
        Index::prefetch(paths, |key, depth| key.side(depth) == Side::Right);
        true
    }

    /// Calls `visit` with the cursor at `target`, or else with the cell that contains it. `None` if
    /// a hole is in the way.
    pub fn seek<T>(
        self,
        target: Position,
        reach: Reach,
        visit: &mut dyn FnMut(Cursor<'_>) -> T,
    ) -> Option<T> {
        if self.position == target {
            return Some(visit(self));
        }
        self.open(|cursor, shape| match shape {
            Shape::Cell(_) => Some(visit(cursor)),
            Shape::Branch { masked: true, .. } if reach == Reach::Current => None,
            Shape::Branch { children, .. } => {
                let side = target.first_key().side(cursor.position.depth());
                children[usize::from(side == Side::Right)].seek(target, reach, visit)
            }
        })
    }
}

impl<'a> InRange<'a> {
    fn top(index: &'a Index, sequence: u64) -> Self {
        let (later, node) =
            index.history.after(sequence).unwrap_or((Later::default(), &index.nodes[0]));
        Self { index, at: 0, level: 0, node, later }
    }

    /// Whether `node` also has the right hash and missing share.
    #[inline]
    fn is_exact(&self) -> bool {
        self.later.is_empty()
            || is_kept(self.level.into())
            || !matches!(self.node.kind, index::Kind::Branch(index::Branch { masked: false, .. }))
    }

    fn computed_hash(self) -> Hash {
        let hash = |it: Self| if it.is_exact() { it.node.hash } else { it.computed_hash() };
        let [left, right] = self.children().map(hash);
        Hash::of_branch(&left, &right)
    }

    fn computed_missing(self) -> Share {
        let missing =
            |it: Self| if it.is_exact() { it.node.missing } else { it.computed_missing() };
        let [left, right] = self.children().map(missing);
        Share::mean(left, right)
    }

    #[inline]
    fn shape(self, position: Position) -> Shape<'a> {
        let index::Node { hash, missing, kind } = *self.node;
        match kind {
            index::Kind::Branch(index::Branch { masked, .. }) => {
                let ([left, right], positions) = (self.children(), position.children());
                let cursor = |position, at| Cursor { position, at: At::Range(at) };
                let children = [cursor(positions.0, left), cursor(positions.1, right)];
                Shape::Branch { children, masked }
            }
            index::Kind::Cell(address) => {
                let id = NodeId { position, hash };
                Shape::Cell(CellAt { id, missing, index: self.index, address })
            }
        }
    }

    #[inline]
    fn children(self) -> [Self; 2] {
        let Self { index, later, .. } = self;
        let index::Kind::Branch(index::Branch { children, trail, .. }) =
            index.nodes[self.at as usize].kind
        else {
            unreachable!("a branch stays a branch for as long as its index lives");
        };
        let kept = if later.is_empty() { [None; 2] } else { index.history.children(trail, later) };
        std::array::from_fn(|side| {
            let at = children + side as u32;
            let present = &index.nodes[at as usize];
            let may_have_changed = !later.is_empty()
                && matches!(present.kind, index::Kind::Branch(index::Branch { trail, .. })
                    if index.history.may_have_changed(trail, later));
            let later = if may_have_changed { later } else { Later::default() };
            Self { index, at, level: self.level + 1, node: kept[side].unwrap_or(present), later }
        })
    }
}

#[cfg(test)]
mod tests {
    use kestrel_trie::{Leaf, Value};

    use super::*;
    use crate::{Config, MemoryDisk, Store};

    /// How many hashes [`Cursor::hash`] computes here.
    fn hashes_for(node: InRange<'_>) -> usize {
        if node.is_exact() { 0 } else { 1 + node.children().map(hashes_for).iter().sum::<usize>() }
    }

    fn most_hashes_from(cursor: Cursor<'_>) -> usize {
        let here = if let At::Range(node) = cursor.at { hashes_for(node) } else { 0 };
        cursor.open(|_, shape| match shape {
            Shape::Branch { children, .. } => {
                children.map(most_hashes_from).into_iter().fold(here, usize::max)
            }
            Shape::Cell(_) => here,
        })
    }

    #[test]
    fn no_node_of_an_old_version_costs_over_127_hashes_although_every_cell_has_changed() {
        let leaves = |value: u8| {
            let leaf = |n: u32| Leaf {
                key: Key::of(&n.to_le_bytes()),
                value: Value::new(&[value]).unwrap(),
            };
            let mut leaves = Vec::from_iter((0..30_000).map(leaf));
            leaves.sort_by_key(|leaf| leaf.key);
            leaves
        };
        let store = Store::open_on(MemoryDisk::new(), Config::default()).unwrap();
        let old = store.load(leaves(0)).unwrap();
        let keys = Vec::from_iter(leaves(1).iter().map(|leaf| leaf.key));
        let update = old.prove(&keys).unwrap().update(&leaves(1)).unwrap();
        store.finalize(&store.stage(&old, update).unwrap()).unwrap();

        let most = most_hashes_from(old.snapshot().unwrap().root());
        assert!((1..=127).contains(&most), "{most}");
    }
}
