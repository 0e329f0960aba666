//! Setting many keys: their paths are copied, given the new leaves, and hashed level by level.

use super::follow::Follower;
use super::gather::in_parts;
use super::part::{End, Part};
use super::source::Found;
use super::writer::{Lists, Writer};
use super::{LoosePaths, Paths};
use crate::leaf::in_key_order;
use crate::pairs::{Pair, Slot, hash_in, set_hash};
use crate::{Fragment, Hash, Holes, Key, Leaf, Position};

/// Some paths, and what some changes made of them.
///
/// Only [`Update::new`] makes one, so `after` was computed from `before`. It reveals all that `before` did
/// and still holds.
#[derive(Clone, Debug)]
pub struct Update {
    before: Paths,
    /// Those of the changes, and of any leaves that they moved down. That is mostly all.
    changed: Paths,
    after: Paths,
}

/// A leaf that an update added or gave another value.
#[derive(Clone, Copy)]
pub struct Change<'a> {
    /// As it is now.
    pub leaf: &'a Leaf,
    /// Where it is now.
    pub depth: usize,
    /// Whether its key was absent.
    pub is_new: bool,
    found: Found<'a>,
}

impl Change<'_> {
    /// Asks memory for [`Self::hash_at`] about that depth.
    #[inline]
    pub fn prefetch(&self, depth: usize) {
        self.found.prefetch(depth.saturating_sub(1), 1);
    }

    /// The new hash at `depth` on its path, unless that node is also on the path of an earlier leaf.
    #[inline]
    pub fn hash_at(&self, depth: usize) -> Option<Hash> {
        (self.found.record.from.into()..=self.depth)
            .contains(&depth)
            .then(|| *self.found.hash(depth))
    }
}

impl AsRef<Key> for Change<'_> {
    #[inline]
    fn as_ref(&self) -> &Key {
        &self.leaf.key
    }
}

impl Fragment {
    /// [`Update::new`] on the paths that it reveals.
    pub fn update(&self, changes: &[Leaf]) -> Result<Update, Holes> {
        Update::new(self, changes)
    }
}

impl Paths {
    /// [`Update::new`].
    pub fn update(&self, changes: &[Leaf]) -> Result<Update, Holes> {
        Update::new(self, changes)
    }
}

impl Update {
    /// Sets each of `changes`, adding the keys that are absent. Of equal keys the last wins.
    ///
    /// If stubs hide any of the keys, all those stubs are returned. Thousands of changes are shared
    /// between cores.
    pub fn new(before: impl Into<Paths>, changes: &[Leaf]) -> Result<Self, Holes> {
        let (before, changes) = (before.into(), &*in_key_order(changes));
        let parts = in_parts(&before.root, changes, &[before.source()], |follower, range| {
            changed(follower, &changes[range.start..], range.len())
        });
        let Some((mut parts, taken)) = Option::<(Vec<Part>, Vec<usize>)>::from_iter(parts) else {
            return Err(Holes(before.holes(&Vec::from_iter(changes.iter().map(|it| it.key)))));
        };
        let root = hash_across(&mut parts).unwrap_or(before.root);
        let changed = Paths { root, records: LoosePaths::of(parts) };
        let nodes = |it: Found<'_>| it.record.branches() + it.record.leaf().iter().len();
        if taken.into_iter().sum::<usize>() == before.source().map(nodes).sum() {
            return Ok(Self { before, after: changed.clone(), changed });
        }
        let keys =
            Vec::from_iter(changed.source().chain(before.source()).map(|it| it.record.leaf.key));
        Ok(Self { after: Paths::gather(root, &keys, &[&changed, &before]).0, before, changed })
    }

    /// What it started from.
    pub fn before(&self) -> &Paths {
        &self.before
    }

    /// What it led to.
    pub fn after(&self) -> &Paths {
        &self.after
    }

    /// The memory that it holds.
    pub fn heap_bytes(&self) -> usize {
        self.before.heap_bytes() + self.after.heap_bytes()
    }

    /// The leaves below `position` that differ from before, in order.
    pub fn changes(&self, position: Position) -> impl Iterator<Item = Change<'_>> {
        let mut source = self.changed.source();
        source.seek(&position.first_key(), position.depth());
        let below = source.take_while(move |it| position.covers(&it.record.leaf.key));
        below.filter(|it| it.record.end != End::Leaf).map(|found @ Found { record, .. }| Change {
            found,
            leaf: &record.leaf,
            depth: record.depth.into(),
            is_new: record.end == End::Added,
        })
    }
}

/// The new paths of the first `count` of the `changes`. Those whose old paths end at one node stay
/// together, in the part of the first. Also returns how many old branches and leaves it took. `None` if a stub is
/// in the way.
fn changed(mut follower: Follower<'_>, changes: &[Leaf], count: usize) -> Option<(Part, usize)> {
    let (mut writer, mut taken) = (Writer::default(), 0);
    for (at, change) in changes[..count].iter().enumerate() {
        let Some(step) = follower.follow(&change.key) else { continue };
        let (from, begun, bottom) = (step.from, writer.copy(&step), follower.bottom);
        taken += bottom.depth - from + bottom.leaf.iter().len();
        let is_along = |other: &&Leaf| other.key.shared_bits(&change.key) >= bottom.depth;
        let along = &changes[at..=at + changes[at + 1..].iter().take_while(is_along).count()];
        match bottom.leaf {
            None if bottom.is_stub() => return None,
            Some(old) if along.len() == 1 && old.key == change.key => {
                writer.end(begun, from, change, end_of(change, Some(old)));
            }
            old => writer.grow((begun, from), bottom.depth, along, old),
        }
    }
    writer.hash();
    Some((writer.take(true), taken))
}

fn end_of(leaf: &Leaf, old: Option<&Leaf>) -> End {
    match old.filter(|old| old.key == leaf.key) {
        Some(old) if old.value == leaf.value => End::Leaf,
        Some(_) => End::Changed,
        None => End::Added,
    }
}

impl Lists {
    /// Goes on from the `depth` that the `open` record has reached, with the subtree of these leaves.
    fn grow(&mut self, open: ((Slot, u32), usize), depth: usize, new: &[Leaf], old: Option<&Leaf>) {
        let place = old.and_then(|old| new.binary_search_by_key(&old.key, |it| it.key).err());
        let (first, last) = new.split_at(place.unwrap_or(0));
        let mut leaves = first.iter().chain(old.filter(|_| place.is_some())).chain(last).peekable();
        let ((mut begun, mut from), mut reached) = (open, depth);
        while let Some(leaf) = leaves.next() {
            let apart = leaves.peek().map(|next| leaf.key.shared_bits(&next.key) + 1);
            let more = apart.unwrap_or(0).saturating_sub(reached);
            self.pairs.resize(self.pairs.len() + more, Pair::EMPTY);
            self.end(begun, from, leaf, end_of(leaf, old));
            if let Some(apart) = apart {
                (begun, from, reached) = (self.begin(apart, &Hash::EMPTY), apart, apart);
            }
        }
    }
}

/// Each part was hashed as if those after it had changed nothing. This hashes again the few branches that
/// lead into later parts, and returns the root.
fn hash_across(parts: &mut [Part]) -> Option<Hash> {
    // Right children that their parents have yet to be told of, with their depths. The deepest is last.
    let mut awaited = Vec::<(u16, Hash)>::new();
    for Part { records, pairs, .. } in parts.iter_mut().rev() {
        for record in records.iter().rev() {
            let lowest = awaited.last().map_or(0, |(depth, _)| *depth);
            for depth in (record.from..lowest).rev() {
                let [left, right] = &mut pairs[record.pair(depth.into())].0;
                *right = awaited.pop_if(|it| it.0 == depth + 1).map_or(*right, |it| it.1);
                let hash = Hash::of_branch(left, right);
                set_hash(pairs, record.slot(depth.into()), hash);
            }
            if lowest > record.from || record.lacks_parent() {
                awaited.push((record.from, *hash_in(pairs, record.top)));
            }
        }
    }
    awaited.pop().map(|(_, root)| root)
}
