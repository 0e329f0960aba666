//! The newest copy that has been seen of each key below a position. No I/O.

use kestrel_trie::{Fragment, Hash, Key, Leaf, Node, Position, View};

/// All the leaves that were below a position at some height.
pub(crate) struct Patch<'a> {
    pub position: Position,
    pub height: u64,
    pub leaves: &'a [Leaf],
}

/// Patches that do not overlap. They need not be nodes of any one trie.
pub(crate) struct Cover {
    pub position: Position,
    top: Part,
}

enum Part {
    /// With the newest height at which its hash was seen, and that hash.
    Unknown(Option<(u64, Hash)>),
    Known {
        height: u64,
        leaves: Vec<Leaf>,
    },
    Split(Box<[Part; 2]>),
}

/// The keys that both have, if any.
pub(crate) fn overlap(one: Position, other: Position) -> Option<Position> {
    (one.contains(&other) || other.contains(&one)).then(|| one.max(other))
}

impl Cover {
    pub fn new(position: Position) -> Self {
        Self { position, top: Part::Unknown(None) }
    }

    /// Takes each whole subtree of `fragment`, which is true of `height`, unless as new a copy is here.
    /// It must hang from this position or from above. Says whether it took anything.
    pub fn take(&mut self, height: u64, fragment: &Fragment) -> bool {
        let (mut node, path) = (fragment.root(), self.position.first_key());
        for depth in fragment.position().depth()..self.position.depth() {
            // A path that ends in a leaf, or in nothing, speaks for all keys below that.
            let Some(child) = node.child(path.side(depth)) else { break };
            node = child;
        }
        self.top.take(self.position, height, node)
    }

    pub fn leaves(&self) -> usize {
        let mut count = 0;
        self.top.each_known(&mut |leaves| count += leaves.len());
        count
    }

    /// Its two halves, if it has a copy of all but a few subtrees.
    pub fn halves(self, most_gaps: usize) -> Result<[Self; 2], Self> {
        let (at, has_few_gaps) = (self.position.children(), self.top.gaps() <= most_gaps);
        match self.top {
            Part::Split(halves) if has_few_gaps => {
                let [left, right] = *halves;
                Ok([Self { position: at.0, top: left }, Self { position: at.1, top: right }])
            }
            _ => Err(self),
        }
    }

    pub fn has_no_copy(&self) -> bool {
        matches!(self.top, Part::Unknown(_))
    }

    /// If it has no copy at all: a height, and the hash that its position had then.
    pub fn old_hash(&self) -> Option<(u64, Hash)> {
        if let Part::Unknown(seen) = self.top { seen } else { None }
    }

    /// How many levels further down subtrees have fewer than `most` leaves, to judge by the densest one here.
    pub fn levels_to_chunks(&self, most: usize) -> usize {
        if self.leaves() < most {
            return 0;
        }
        let mut keys = Vec::new();
        self.top.each_known(&mut |leaves| keys.extend(leaves.iter().map(|leaf| leaf.key)));
        let (mut keys, mut levels) = (&keys[..], 0);
        while keys.len() > most / 4 * 3 {
            let (left, right) = Key::split(keys, self.position.depth() + levels);
            (keys, levels) = (if left.len() < right.len() { right } else { left }, levels + 1);
        }
        levels
    }

    /// In order, what there is of the keys `within`, or else the first position without a copy.
    pub fn patches(&self, within: Position) -> Result<Vec<Patch<'_>>, Position> {
        let mut patches = Vec::new();
        self.top.list(self.position, within, &mut patches).map(|()| patches)
    }

    /// The heights of the patches in any of `wanted`, ascending and each once.
    pub fn heights(&self, wanted: &[Position]) -> Result<Vec<u64>, Position> {
        let mut heights = Vec::new();
        for within in wanted {
            heights.extend(self.patches(*within)?.iter().map(|patch| patch.height));
        }
        heights.sort_unstable();
        heights.dedup();
        Ok(heights)
    }
}

impl Part {
    fn take(&mut self, position: Position, height: u64, node: Node<'_>) -> bool {
        if matches!(self, Self::Known { height: known, .. } if *known >= height) {
            return false;
        }
        if node.is_whole() && !matches!(self, Self::Split(_)) {
            *self = Self::Known { height, leaves: position.select(node.leaves()).to_vec() };
            return true;
        }
        let nodes = match node.view() {
            View::Stub => {
                if let Self::Unknown(seen) = self
                    && seen.is_none_or(|(seen, _)| seen < height)
                {
                    *seen = Some((height, node.hash()));
                }
                return false;
            }
            View::Branch(left, right) => (left, right),
            View::Empty | View::Leaf(_) => (node, node),
        };
        let ([left, right], at) = (self.split(position), position.children());
        left.take(at.0, height, nodes.0) | right.take(at.1, height, nodes.1)
    }

    fn split(&mut self, position: Position) -> &mut [Self; 2] {
        let halves = match self {
            Self::Split(halves) => return halves,
            Self::Unknown(_) => [Self::Unknown(None), Self::Unknown(None)],
            Self::Known { height, leaves } => <[_; 2]>::from(position.split(leaves))
                .map(|leaves| Self::Known { height: *height, leaves: leaves.to_vec() }),
        };
        *self = Self::Split(Box::new(halves));
        self.split(position)
    }

    fn gaps(&self) -> usize {
        match self {
            Self::Unknown(_) => 1,
            Self::Known { .. } => 0,
            Self::Split(halves) => halves.iter().map(Self::gaps).sum(),
        }
    }

    fn each_known(&self, visit: &mut impl FnMut(&[Leaf])) {
        match self {
            Self::Unknown(_) => {}
            Self::Known { leaves, .. } => visit(leaves),
            Self::Split(halves) => halves.iter().for_each(|half| half.each_known(visit)),
        }
    }

    fn list<'a>(
        &'a self,
        at: Position,
        within: Position,
        patches: &mut Vec<Patch<'a>>,
    ) -> Result<(), Position> {
        let Some(position) = overlap(at, within) else { return Ok(()) };
        match self {
            Self::Unknown(_) => return Err(position),
            Self::Known { height, leaves } => {
                patches.push(Patch { position, height: *height, leaves: position.select(leaves) });
            }
            Self::Split(halves) => {
                halves[0].list(at.children().0, within, patches)?;
                halves[1].list(at.children().1, within, patches)?;
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use kestrel_trie::Value;

    use super::*;

    fn trie(firsts: &[u8], value: u8) -> Fragment {
        let leaf =
            |first: &u8| Leaf { key: Key([*first; 32]), value: Value::new(&[value]).unwrap() };
        Fragment::from_leaves(Position::ROOT, &Vec::from_iter(firsts.iter().map(leaf))).unwrap()
    }

    #[test]
    fn each_key_gets_its_newest_copy_in_whichever_order_they_come() {
        let old = trie(&[0x00, 0x40, 0x80, 0xc0], 1);
        let new = trie(&[0x00, 0x20, 0x40, 0x80, 0xc0], 2);
        let new = new.prove(Position::ROOT, &[Key([0; 32]), Key([0x20; 32])]).unwrap();
        for order in [[(1, &old), (2, &new)], [(2, &new), (1, &old)]] {
            let mut cover = Cover::new(Position::ROOT);
            order.iter().for_each(|(height, fragment)| _ = cover.take(*height, fragment));
            let patches = cover.patches(Position::ROOT).unwrap();
            let leaves = patches.iter().flat_map(|patch| patch.leaves);
            assert_eq!(Vec::from_iter(leaves.map(|it| it.value.as_bytes()[0])), [2, 2, 1, 1, 1]);
        }
    }

    #[test]
    fn a_leaf_high_in_an_old_trie_shows_that_a_deep_position_beside_it_was_empty() {
        let mut cover = Cover::new(Position::of(&Key([0x11; 32]), 30));
        assert_eq!(cover.heights(&[Position::ROOT]), Err(cover.position));
        cover.take(4, &trie(&[0x00, 0x80], 1));
        assert_eq!((cover.heights(&[Position::ROOT]), cover.leaves()), (Ok(vec![4]), 0));
    }
}
