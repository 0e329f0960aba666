//! Building the paths of many keys in *parts*, one for each small range of keys.
//!
//! The parts are built on all cores, and their nodes are never copied together: only the few branches
//! above them are added. A part is also small enough for the allocator to have the memory of an earlier
//! one at hand. One array of tens of megabytes would often be fresh memory, which the kernel must clear.

use prefetch_index::prefetch_index;

use crate::cores::{shared_out, threads_for};
use crate::node::{Slot, Slots};
use crate::params::KEYS_A_PART;
use crate::{Fragment, Hash, Key, Position};

/// Where a part hangs, its keys, and what it is built from.
type Part<'k, K, S> = (Position, &'k [K], S);

impl Fragment {
    /// The fragment at `position` that `build` makes from `source` for the sorted `keys`.
    ///
    /// Where a range has many keys and `divide` gives the sources of the two sides of a branch there,
    /// each side is built by itself.
    pub(crate) fn in_parts<K: AsRef<Key> + Sync, S: Sync>(
        position: Position,
        keys: &[K],
        source: S,
        divide: impl Fn(Position, &S) -> Option<[S; 2]>,
        build: impl Fn(Position, &[K], &S) -> Self + Sync,
    ) -> Self {
        let build = |(at, keys, source): &Part<'_, K, S>| {
            (0..keys.len()).for_each(|index| prefetch_index(keys, index));
            // A copy has no room to spare, and leaves the builder's memory in the cache for the next part.
            build(*at, keys, source).clone()
        };
        if keys.len() <= KEYS_A_PART {
            return build(&(position, keys, source));
        }
        let (mut awaited, mut parts) = (vec![(position, keys, source)], Vec::new());
        while let Some((position, keys, source)) = awaited.pop() {
            match (keys.len() > KEYS_A_PART).then(|| divide(position, &source)).flatten() {
                Some([left, right]) => {
                    let (at, keys) = (position.children(), position.split(keys));
                    awaited.extend([(at.1, keys.1, right), (at.0, keys.0, left)]);
                }
                None => parts.push((position, keys, source)),
            }
        }
        let parts = shared_out(&parts, threads_for(keys.len()), build);
        let leaves = Vec::from_iter(parts.iter().map(Self::leaves)).concat();
        let slots = joined(position, &mut parts.into_iter().peekable());
        Self { position, slots, leaves }
    }
}

/// The subtree at `position` that the next `parts` make up.
fn joined(
    position: Position,
    parts: &mut std::iter::Peekable<impl Iterator<Item = Fragment>>,
) -> Slots {
    if let Some(part) = parts.next_if(|part| part.position == position) {
        return part.slots;
    }
    let sides = <[_; 2]>::from(position.children()).map(|side| joined(side, parts));
    let [left, right] = sides.each_ref().map(Slots::top);
    let branch = Slot::branch(Hash::of_branch(&left.hash, &right.hash), left, right);
    Slots { own: vec![branch], sides: Some(sides.into()) }
}
