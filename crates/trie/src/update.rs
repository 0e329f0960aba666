//! Computing new nodes: a subtree from its leaves, or many changes from the touched paths alone.

use std::sync::Arc;

use crate::cores::{levels_for, share};
use crate::leaf::{in_key_order, split};
use crate::waves::{Wave, Waves};
use crate::{Fragment, Holes, Leaf, Node, Position, View, threads_for};

/// A fragment, and what some changes made of it.
///
/// Only an [update](Fragment::update) makes one, so `after` was computed from `before`. It reveals all that
/// `before` did and still holds.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Update {
    before: Arc<Fragment>,
    after: Arc<Fragment>,
}

/// A leaf was given for a subtree that its key does not pass through.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("a leaf's key is not below {0}")]
pub struct OutsidePosition(pub Position);

impl Fragment {
    /// The whole subtree at `position` that holds just these leaves. Of equal keys the last wins.
    pub fn from_leaves(position: Position, leaves: &[Leaf]) -> Result<Self, OutsidePosition> {
        let leaves = in_key_order(leaves);
        if position.select(&leaves).len() != leaves.len() {
            return Err(OutsidePosition(position));
        }
        // Random keys make 2.9 nodes a leaf, empty ones included.
        let mut waves = Waves::new(position, 3 * leaves.len() + 1, leaves.len());
        waves.push_leaves(&leaves, position.depth());
        Ok(waves.finish().finish())
    }

    /// Sets each of `changes`, adding the keys that are absent. Of equal keys the last wins.
    ///
    /// If stubs hide any of the keys, nothing is changed and all those stubs are returned. Many
    /// thousands of changes are hashed on several cores.
    ///
    /// # Panics
    /// If a key is outside the fragment's position.
    pub fn update(self, changes: &[Leaf]) -> Result<Update, Holes> {
        Update::new(self.into(), changes)
    }
}

/// A subtree, and the changes to it.
#[derive(Clone, Copy)]
struct Part<'a> {
    node: Node<'a>,
    position: Position,
    changes: &'a [Leaf],
}

impl Part<'_> {
    /// With room for the new leaves, since to grow would be to copy everything.
    fn waves(self) -> Waves {
        let Self { node, position, changes } = self;
        Waves::new(
            position,
            node.node_count() + 3 * changes.len(),
            node.leaves().len() + changes.len(),
        )
    }

    fn updated(&self) -> Option<Fragment> {
        let mut waves = self.waves();
        apply(&mut waves, self.node, self.position.depth(), self.changes)?;
        Some(waves.finish().finish())
    }

    /// Its two sides, unless it is a part for one thread: no branch, or at `last_depth`.
    fn sides(self, last_depth: usize) -> Option<[Self; 2]> {
        let View::Branch(left, right) = self.node.view() else { return None };
        let (at, changes) = (self.position.children(), self.position.split(self.changes));
        (self.position.depth() < last_depth).then_some([
            Self { node: left, position: at.0, changes: changes.0 },
            Self { node: right, position: at.1, changes: changes.1 },
        ])
    }
}

fn on_all_cores(whole: Part<'_>) -> Option<Fragment> {
    fn list<'a>(part: Part<'a>, last_depth: usize, parts: &mut Vec<Part<'a>>) {
        match part.sides(last_depth) {
            Some(sides) => sides.into_iter().for_each(|side| list(side, last_depth, parts)),
            None => parts.push(part),
        }
    }
    fn join(
        waves: &mut Waves,
        part: Part<'_>,
        last_depth: usize,
        done: &mut impl Iterator<Item = Option<Fragment>>,
    ) -> Option<Wave> {
        let Some(sides) = part.sides(last_depth) else {
            return Some(waves.push(done.next()??.root()));
        };
        let [left, right] = sides.map(|side| join(waves, side, last_depth, done));
        Some(waves.join(left?, right?))
    }
    let threads = threads_for(whole.changes.len());
    if threads == 1 {
        return whole.updated();
    }
    let (last_depth, mut parts) = (whole.position.depth() + levels_for(threads), Vec::new());
    list(whole, last_depth, &mut parts);
    let (mut waves, done) = (whole.waves(), share(&parts, threads, Part::updated));
    join(&mut waves, whole, last_depth, &mut done.into_iter())?;
    Some(waves.finish().finish())
}

/// Gives up at the first stub in the way.
fn apply(waves: &mut Waves, node: Node<'_>, depth: usize, changes: &[Leaf]) -> Option<Wave> {
    Some(match node.view() {
        _ if changes.is_empty() => waves.push(node),
        View::Branch(left, right) => {
            if changes.len() > 1 {
                node.look_ahead();
            }
            let (left_changes, right_changes) = split(changes, depth);
            let left = apply(waves, left, depth + 1, left_changes)?;
            let right = apply(waves, right, depth + 1, right_changes)?;
            waves.join(left, right)
        }
        View::Leaf(old) => match changes.binary_search_by_key(&old.key, |leaf| leaf.key) {
            Ok(_) => waves.push_leaves(changes, depth),
            Err(at) => {
                waves.push_leaves(&[&changes[..at], &[*old], &changes[at..]].concat(), depth)
            }
        },
        View::Empty => waves.push_leaves(changes, depth),
        View::Stub => return None,
    })
}

impl Update {
    /// [`Fragment::update`] of a fragment that others hold too.
    pub fn new(before: Arc<Fragment>, changes: &[Leaf]) -> Result<Self, Holes> {
        let changes = in_key_order(changes);
        let inside = before.position.select(&changes).len();
        assert_eq!(inside, changes.len(), "a change is outside the fragment");
        match on_all_cores(Part {
            node: before.root(),
            position: before.position,
            changes: &changes,
        }) {
            Some(after) => Ok(Self { before, after: after.into() }),
            None => Err(Holes(before.holes_of(&changes))),
        }
    }

    /// The state that it started from.
    pub fn before(&self) -> &Fragment {
        &self.before
    }

    /// The state that it led to.
    pub fn after(&self) -> &Fragment {
        &self.after
    }

    /// `before` and `after`, for whoever keeps them without a copy.
    pub fn shared(&self) -> (Arc<Fragment>, Arc<Fragment>) {
        (self.before.clone(), self.after.clone())
    }

    /// `before` and `after`.
    pub fn into_parts(self) -> (Fragment, Fragment) {
        (Arc::unwrap_or_clone(self.before), Arc::unwrap_or_clone(self.after))
    }
}
