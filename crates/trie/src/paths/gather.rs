//! Putting the paths of some keys together from whatever is at hand.

use std::ops::Range;

use super::follow::{Follower, Step};
use super::part::End;
use super::source::Source;
use super::writer::{Lists, Writer};
use super::{LoosePaths, Paths};
use crate::cores::{shared_out, threads_for};
use crate::leaf::in_key_order;
use crate::pairs::Slot;
use crate::params::KEYS_A_PART;
use crate::{Hash, Key, Leaf};

impl Paths {
    /// The paths of `keys` under `root`, as far as `pieces` reveal them, and in order the keys whose paths
    /// end in a stub. Nothing is hashed.
    ///
    /// Pieces may overlap and come from any versions of the trie. It is quickest if the newest come
    /// first. Thousands of keys are shared between cores.
    pub fn gather(root: Hash, keys: &[Key], pieces: &[impl AsRef<LoosePaths>]) -> (Self, Vec<Key>) {
        let sources = Vec::from_iter(pieces.iter().flat_map(|it| it.as_ref().sources()));
        let keys = &*in_key_order(keys);
        let parts = in_parts(&root, keys, &sources, |mut follower, range| {
            let (mut writer, mut missed) = (Writer::default(), Vec::new());
            for key in &keys[range] {
                if let Some(step) = follower.follow(key) {
                    let (from, begun) = (step.from, writer.copy(&step));
                    match follower.bottom.leaf {
                        Some(leaf) => writer.end(begun, from, leaf, End::Leaf),
                        None => writer.end(begun, from, &Leaf::bare(*key), End::Bare),
                    }
                }
                missed.extend(follower.bottom.is_stub().then_some(key));
            }
            (writer.take(true), missed)
        });
        let missed = parts.iter().flat_map(|(_, missed)| missed).copied().collect();
        (Self { root, records: LoosePaths::of(parts.into_iter().map(|it| it.0)) }, missed)
    }
}

/// What `work` makes of each few hundred of the sorted `keys`, in order. It gets a follower that has
/// just followed the key before those.
pub(super) fn in_parts<'a, T: Send>(
    root: &'a Hash,
    keys: &[impl AsRef<Key> + Sync],
    sources: &[Source<'a>],
    work: impl Fn(Follower<'a>, Range<usize>) -> T + Sync,
) -> Vec<T> {
    let firsts = Vec::from_iter((0..keys.len()).step_by(KEYS_A_PART));
    shared_out(&firsts, threads_for(keys.len()), |&first| {
        let before = first.checked_sub(1).map(|at| keys[at].as_ref());
        let range = first..keys.len().min(first + KEYS_A_PART);
        let mut follower = Follower::within(sources, root, &keys[range.clone()]);
        before.into_iter().for_each(|key| _ = follower.follow(key));
        work(follower, range)
    })
}

impl Lists {
    /// Begins a record with the branches of `step`.
    #[inline]
    pub(super) fn copy(&mut self, step: &Step<'_, '_>) -> (Slot, u32) {
        let begun = self.begin(step.from, step.hash);
        step.stretches.iter().for_each(|(_, pairs)| self.pairs.extend_from_slice(pairs));
        begun
    }
}
