//! Asking paths about keys and positions.

use super::follow::{Bottom, Follower};
use super::source::{Found, Source};
use super::{LoosePaths, Paths};
use crate::leaf::in_key_order;
use crate::pairs::side_of;
use crate::{Hash, Hole, Key, Leaf, Lookup, NodeId, Position};

impl Paths {
    /// What they say of one key.
    pub fn get(&self, key: &Key) -> Lookup {
        self.get_many(std::slice::from_ref(key))[0]
    }

    /// What [`Self::get`] gives for each key, in one pass if they are sorted.
    pub fn get_many(&self, keys: &[Key]) -> Vec<Lookup> {
        if !keys.is_sorted() {
            return keys.iter().map(|key| self.get(key)).collect();
        }
        let (mut leaves, mut follower) = (self.source(), self.follower());
        let get = |key: &Key| {
            // Most have a leaf, which is found without a look at any branch.
            leaves.seek(key, 64);
            let leaf = leaves.peek().and_then(|it| it.record.leaf()).filter(|it| it.key == *key);
            if let Some(leaf) = leaf {
                return Lookup::Present(leaf.value);
            }
            follower.follow(key);
            match follower.bottom.leaf.filter(|leaf| leaf.key == *key) {
                Some(leaf) => Lookup::Present(leaf.value),
                None if follower.bottom.is_stub() => Lookup::Missing,
                None => Lookup::Absent,
            }
        };
        keys.iter().map(get).collect()
    }

    /// All the stubs that hide any of `keys`, in order.
    pub fn holes(&self, keys: &[Key]) -> Vec<Hole> {
        let mut holes = Vec::new();
        self.follower().add_holes(&in_key_order(keys), &mut holes);
        holes
    }

    /// The leaves that they reveal, in key order.
    pub fn leaves(&self) -> impl Iterator<Item = &Leaf> {
        self.source().filter_map(|it| it.record.leaf())
    }

    /// The hash of the node at `position`, if they have one there, be it a stub.
    pub fn hash_at(&self, position: Position) -> Option<Hash> {
        self.node(position).map(|(hash, _)| *hash)
    }

    /// The hashes of the children of the node `id`, if they reveal that it is a branch.
    pub fn children_of(&self, id: NodeId) -> Option<[Hash; 2]> {
        let (key, depth) = (id.position.first_key(), id.position.depth());
        let found = self.source().find(&key, depth).filter(|it| *it.hash(depth) == id.hash)?;
        Some(found.branch(depth)?.0)
    }

    /// The hash at `position`, and the records from there on.
    pub(super) fn node(&self, position: Position) -> Option<(&Hash, Source<'_>)> {
        let (key, mut source) = (position.first_key(), self.source());
        let Some(above) = position.depth().checked_sub(1) else {
            return Some((&self.root, source));
        };
        let pair = source.find(&key, above).and_then(|it: Found<'_>| it.branch(above))?;
        source.seek(&key, above + 1);
        Some((&pair.0[side_of(&key, above)], source))
    }

    pub(super) fn source(&self) -> Source<'_> {
        Source::new(&self.records.parts)
    }

    fn follower(&self) -> Follower<'_> {
        Follower::new([self.source()], 0, &self.root)
    }
}

impl LoosePaths {
    /// What they leave of some `holes`: the stubs at which the keys of each end, if they are followed from it.
    pub fn holes_below(&self, holes: &[Hole]) -> Vec<Hole> {
        let start = || Follower::new(self.sources(), 0, &Hash::EMPTY);
        let (mut follower, mut left, mut last) = (start(), Vec::new(), None::<Position>);
        for Hole { id: NodeId { position, hash }, keys } in holes {
            if last.replace(*position).is_some_and(|last| !last.is_before(position)) {
                follower = start();
            }
            follower.restart(position.depth(), hash);
            follower.add_holes(position.select(&in_key_order(keys)), &mut left);
        }
        left
    }
}

impl Follower<'_> {
    fn add_holes(&mut self, keys: &[Key], holes: &mut Vec<Hole>) {
        for key in keys {
            let is_new = self.follow(key).is_some();
            let Bottom { depth, hash, .. } = self.bottom;
            match holes.last_mut() {
                _ if !self.bottom.is_stub() => {}
                Some(hole) if !is_new => hole.keys.push(*key),
                _ => {
                    let id = NodeId { position: Position::of(key, depth), hash: *hash };
                    holes.push(Hole { id, keys: vec![*key] });
                }
            }
        }
    }
}
