//! Dividing the paths of a change between the cells and the [log of paths](crate::path_log). No I/O.
//!
//! Of a closed slot the cells get the top branch alone, with the hashes of its sides. That branch then
//! is in the tree, where a mask can hide what folding writes below it.

use kestrel_trie::{Builder, Fragment, Hash, Node, NodeId, Position, Update, View};

use crate::draft::Target;
use crate::params::LEAST_LOGGED_PATHS;
use crate::path_log::PathLog;
use crate::path_log::record::{Entry, Head, encode_id};
use crate::slots::{SLOT_DEPTH, SLOTS, Slots, each_top, slots_at, top_of};

/// What a change has in each slot.
pub(crate) struct BySlot<'a> {
    update: Option<&'a Update>,
    slots: Vec<InSlot<'a>>,
}

#[derive(Clone, Default)]
struct InSlot<'a> {
    /// The hash of the slot's top after the block, if that is a branch on the block's paths.
    after: Option<Hash>,
    /// The highest nodes of the other pieces, each with all that it reveals below.
    nodes: Vec<(Position, Node<'a>)>,
    /// About how many paths those have together.
    paths: usize,
}

impl<'a> BySlot<'a> {
    pub fn new(Target { pieces, update, .. }: Target<'a>) -> Self {
        let mut slots = vec![InSlot::default(); SLOTS];
        if let Some(after) = update.map(Update::after) {
            for (slot, InSlot { after: hash, .. }) in (0..=u8::MAX).zip(&mut slots) {
                let is_branch =
                    |&hash: &Hash| after.children_of(NodeId { position: top_of(slot), hash });
                *hash = after.hash_at(top_of(slot)).filter(|it| is_branch(it).is_some());
            }
            after.leaves().for_each(|leaf| slots[usize::from(leaf.key.0[0])].paths += 1);
        }
        for piece in pieces {
            each_top(piece, &mut |position, node| {
                if position.depth() >= SLOT_DEPTH {
                    let slot = &mut slots[usize::from(*slots_at(position).start())];
                    slot.nodes.push((position, node));
                    slot.paths += node.leaves().len().max(1);
                }
            });
        }
        Self { update, slots }
    }

    fn get(&self, slot: u8) -> &InSlot<'a> {
        &self.slots[usize::from(slot)]
    }

    /// The slots in which it has anything.
    pub fn touched(&self) -> Slots {
        let has_any = |it: &InSlot<'_>| it.after.is_some() || !it.nodes.is_empty();
        (0..=u8::MAX).filter(|slot| has_any(self.get(*slot))).collect()
    }

    /// The slots whose paths are to be logged, and whether that is so only because they are `closed`
    /// already. Others join them if they are not `kept`, and have many paths between them.
    pub fn to_log(&self, closed: Slots, kept: impl Fn(u8) -> bool) -> (Slots, bool) {
        let paths = |slots: Slots| slots.iter().map(|it| self.get(it).paths).sum::<usize>();
        let is_large = |slots| paths(slots) >= LEAST_LOGGED_PATHS;
        let is_top =
            |(at, node): &(Position, Node<'_>)| at.depth() == SLOT_DEPTH && !node.is_whole();
        let can_close =
            |slot| self.get(slot).after.is_some() || self.get(slot).nodes.iter().any(is_top);
        let (touched, is_closed) = (self.touched(), |slot: &u8| closed.contains(*slot));
        if is_large(touched) {
            let all = touched.iter().filter(|it| is_closed(it) || can_close(*it) && !kept(*it));
            let all = all.collect();
            if is_large(all) {
                return (all, false);
            }
        }
        (touched.iter().filter(is_closed).collect(), true)
    }

    /// The slices of the `logged` slots, which go into `out` after room for their head. `top` is that of
    /// the new head.
    pub fn encode(
        &self,
        logged: Slots,
        top: &Fragment,
        log: &PathLog,
        out: &mut Vec<u8>,
    ) -> Vec<Entry> {
        out.clear();
        out.resize(Head::bytes_for(logged.iter().count()), 0);
        let slice = |slot: u8| {
            let (start, position, last) = (out.len(), top_of(slot), log.newest_hash(slot));
            let InSlot { after, nodes, .. } = self.get(slot);
            if let Some((update, hash)) = self.update.zip(*after) {
                encode_id(NodeId { position, hash }, out);
                update.after().encode_all_below(position, out);
            }
            for &(position, node) in nodes {
                encode_id(NodeId { position, hash: node.hash() }, out);
                node.encode_into(position.depth(), out);
            }
            // Paths that the head does not name yet may be named by a later slice.
            let hash =
                after.or(top.node(position).map(|it| it.hash())).or(last).unwrap_or(Hash::EMPTY);
            let before = self.update.and_then(|update| update.before().hash_at(position));
            let follows = before.or(Some(hash)) == last;
            Entry { slot, follows, length: (out.len() - start) as u32, hash }
        };
        logged.iter().map(slice).collect()
    }
}

/// The head with this `root` down to the slots, as far as the `pieces` reveal it.
pub(crate) fn top_from<'a>(root: Hash, pieces: impl Iterator<Item = &'a Fragment>) -> Fragment {
    let top = |it: &Fragment| Some(it.top(SLOT_DEPTH.checked_sub(it.position().depth())?));
    Fragment::stub(NodeId::root(root)).merge(&Vec::from_iter(pieces.filter_map(top)))
}

/// What the cells get of `fragment`. `None` if all of it lies below the top of a `logged` slot.
pub(crate) fn cut(fragment: &Fragment, logged: Slots) -> Option<Fragment> {
    fn push(builder: &mut Builder, position: Position, node: Node<'_>, logged: &Slots) {
        match node.view() {
            _ if !logged.any_from(position) => builder.push(node),
            View::Branch(left, right) if position.depth() < SLOT_DEPTH => {
                let at = position.children();
                push(builder, at.0, left, logged);
                push(builder, at.1, right, logged);
                builder.join_as(node);
            }
            _ => builder.push_top(node, 1),
        }
    }
    let position = fragment.position();
    if position.depth() > SLOT_DEPTH && logged.contains(*slots_at(position).start()) {
        return None;
    }
    let mut builder = Builder::new(position);
    push(&mut builder, position, fragment.root(), &logged);
    Some(builder.finish())
}
