//! Between paths and fragments. Nothing is hashed either way.

use std::sync::Arc;

use super::part::End;
use super::source::{Found, Source};
use super::writer::{Lists, Writer};
use super::{LoosePaths, Paths};
use crate::pairs::{Pair, Slot};
use crate::{Builder, Fragment, Leaf, Node, NodeId, Position, Side, View};

impl Paths {
    /// All that they reveal.
    pub fn to_fragment(&self) -> Fragment {
        self.fragment(Position::ROOT).expect("there is always a root")
    }

    /// All that they reveal from `position` down. `None` if they have no node there.
    pub fn fragment(&self, position: Position) -> Option<Fragment> {
        let (hash, mut source) = self.node(position)?;
        Some(match source.find(&position.first_key(), position.depth()) {
            Some(_) => next_tree(&mut source, position.depth()),
            None => Fragment::stub(NodeId { position, hash: *hash }),
        })
    }

    /// Their top `levels` of branches, and below those only the subtrees that `is_kept`.
    pub fn cut(&self, levels: usize, is_kept: impl Fn(Position) -> bool) -> Fragment {
        let mut builder = Builder::new(Position::ROOT);
        push_cut(&mut builder, &mut self.source(), NodeId::root(self.root), levels, &is_kept);
        builder.finish()
    }
}

impl LoosePaths {
    /// One for each of their trees.
    pub fn fragments(&self) -> Vec<Fragment> {
        let (mut source, mut all) = (Source::new(&self.parts), Vec::new());
        while let Some(first) = source.peek() {
            all.push(next_tree(&mut source, first.record.from.into()));
        }
        all
    }
}

fn push_cut(
    builder: &mut Builder,
    source: &mut Source<'_>,
    NodeId { position, hash }: NodeId,
    levels: usize,
    is_kept: &impl Fn(Position) -> bool,
) {
    let depth = position.depth();
    let Some(found) = source.find(&position.first_key(), depth) else {
        return builder.push_hash(hash);
    };
    match found.branch(depth) {
        Some(Pair(hashes)) if depth < levels => {
            for (position, hash) in <[_; 2]>::from(position.children()).into_iter().zip(*hashes) {
                push_cut(builder, source, NodeId { position, hash }, levels, is_kept);
            }
            builder.push_branch(hash);
        }
        _ if depth == levels && !is_kept(position) => builder.push_hash(hash),
        _ => {
            source.next();
            push(builder, source, found, depth);
        }
    }
}

/// The subtree at `depth` on the path of the next record.
fn next_tree(source: &mut Source<'_>, depth: usize) -> Fragment {
    let first = source.next().expect("a tree has a record");
    let nodes = 2 * (usize::from(first.record.depth) - depth) + 2;
    let mut builder = Builder::with_capacity(Position::of(&first.record.leaf.key, depth), nodes, 1);
    push(&mut builder, source, first, depth);
    builder.finish()
}

/// Pushes the subtree at `depth` on the path of a record, which the `rest` follow.
fn push(builder: &mut Builder, rest: &mut Source<'_>, found: Found<'_>, depth: usize) {
    let hash = *found.hash(depth);
    let Some(Pair([left, right])) = found.branch(depth) else {
        return match found.record.leaf() {
            Some(leaf) => builder.push_leaf(*leaf, hash),
            None => builder.push_hash(hash),
        };
    };
    let goes_right = found.record.leaf.key.side(depth) == Side::Right;
    builder.push_hash_if(goes_right, *left);
    push(builder, rest, found, depth + 1);
    let is_beside = |it: &Found<'_>| usize::from(it.record.from) > depth && !it.record.is_root;
    match rest.peek().filter(is_beside).and_then(|_| rest.next()) {
        Some(next) => push(builder, rest, next, depth + 1),
        None => builder.push_hash_if(!goes_right, *right),
    }
    builder.push_branch(hash);
}

impl Lists {
    /// Adds the records of the subtree at `position`, whose hash is in the slot `top`.
    fn add_tree(&mut self, mut node: Node<'_>, mut position: Position, top: Slot) {
        let (from, first, mut beside) = (position.depth(), self.pairs.len() as u32, Vec::new());
        while let View::Branch(left, right) = node.view() {
            let (at, slot) = (position.children(), 2 * self.pairs.len() as u32 + 1);
            self.pairs.push(Pair([left.hash(), right.hash()]));
            let is_bare = |side: Node<'_>| matches!(side.view(), View::Stub | View::Empty);
            beside.extend((!is_bare(left) && !is_bare(right)).then_some((right, at.1, slot)));
            (node, position) = if is_bare(left) { (right, at.1) } else { (left, at.0) };
        }
        match node.view() {
            View::Leaf(leaf) => self.end((top, first), from, leaf, End::Leaf),
            _ => self.end((top, first), from, &Leaf::bare(position.first_key()), End::Bare),
        }
        beside.into_iter().rev().for_each(|(node, at, slot)| self.add_tree(node, at, slot));
    }
}

impl From<&Fragment> for LoosePaths {
    fn from(fragment: &Fragment) -> Self {
        if matches!(fragment.root().view(), View::Stub | View::Empty) {
            return Self::default();
        }
        let mut writer = Writer::default();
        let top = writer.own_slot(fragment.hash());
        writer.add_tree(fragment.root(), fragment.position(), top);
        writer.records[0].is_root = true;
        Self::of([writer.take(false)])
    }
}

/// It panics unless the fragment hangs at the root.
impl From<&Fragment> for Paths {
    fn from(fragment: &Fragment) -> Self {
        assert_eq!(fragment.position(), Position::ROOT, "paths begin at the root");
        Self { root: fragment.hash(), records: fragment.into() }
    }
}

impl From<Fragment> for Paths {
    fn from(fragment: Fragment) -> Self {
        Self::from(&fragment)
    }
}

impl From<Arc<Fragment>> for Paths {
    fn from(fragment: Arc<Fragment>) -> Self {
        Self::from(&*fragment)
    }
}
