//! A proof in the making, in parts, so that a large one is read and put together on several cores.

use std::sync::Arc;

use kestrel_store::{Error, Version};
use kestrel_trie::{Fragment, Hole, Key};

/// Fewer keys are not worth a thread of their own.
const KEYS_A_PART: usize = 1000;

/// Sorted, distinct keys in at most `most` runs, and at least one.
pub(crate) fn runs(mut keys: Vec<Key>, most: usize) -> Vec<Arc<[Key]>> {
    keys.sort_unstable();
    keys.dedup();
    if keys.len() < 2 * KEYS_A_PART {
        return vec![keys.into()];
    }
    let parts = (keys.len() / KEYS_A_PART).min(most);
    keys.chunks(keys.len().div_ceil(parts)).map(Arc::from).collect()
}

/// What is known of the paths of one run of keys, from the root.
pub(crate) struct Part {
    keys: Arc<[Key]>,
    fragment: Fragment,
    pub holes: Vec<Hole>,
}

impl Part {
    pub fn read(version: &Version, keys: Arc<[Key]>) -> Result<Self, Error> {
        Ok(Self::new(version.prove(&keys)?, keys))
    }

    pub fn merge(self, pieces: &[Fragment]) -> Self {
        let Self { keys, fragment, .. } = self;
        let own = pieces.iter().filter(|piece| !piece.position().select(&keys).is_empty());
        let fragment = fragment.merge(&own.collect::<Vec<_>>());
        Self::new(fragment, keys)
    }

    fn new(fragment: Fragment, keys: Arc<[Key]>) -> Self {
        Self { holes: fragment.holes(&keys), fragment, keys }
    }
}

/// The proof of all the parts' keys. Neighbours share one path, so this is little more than a copy.
pub(crate) fn join(parts: Vec<Part>) -> Fragment {
    let mut fragments: Vec<_> = parts.into_iter().map(|part| part.fragment).collect();
    let last = fragments.pop().expect("there is at least one run of keys");
    if fragments.is_empty() { last } else { last.merge(&fragments) }
}
