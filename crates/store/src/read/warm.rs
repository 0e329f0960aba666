//! Reading many paths from a disk that the operating system has not cached.
//!
//! A walk waits for one page after another, which for a block takes seconds. This goes down a level
//! at a time instead, asks for all of that level's pages together, and leaves them in the cache.

use kestrel_trie::Key;

use crate::error::Result;
use crate::log::PageKey;
use crate::pages::{Access, Pages};
use crate::root::Root;

/// So many paths are tried first. If all are in memory, the second walk is not worth its CPU.
const SAMPLE: usize = 32;

/// Caches the pages on the paths of sorted `keys`, if those seem to be on the disk alone.
pub(crate) fn warm<T: AsRef<Key>>(pages: &Pages, root: &Root, keys: &[T]) -> Result<()> {
    if keys.len() < 2 {
        return Ok(());
    }
    let step = keys.len().div_ceil(SAMPLE);
    let sample: Vec<Key> = keys.iter().step_by(step).map(|key| *key.as_ref()).collect();
    if load(pages, root, &sample)? && step > 1 {
        load(pages, root, keys)?;
    }
    Ok(())
}

/// Returns whether the disk had to be read.
fn load<T: AsRef<Key>>(pages: &Pages, root: &Root, keys: &[T]) -> Result<bool> {
    let mut level = Vec::from_iter(root.link().map(|link| (link.key(root.id()), keys)));
    let mut cold = false;
    while !level.is_empty() {
        let wanted = level.iter().map(|(key, _)| *key);
        let uncached: Vec<PageKey> = wanted.filter(|key| pages.cached(key).is_none()).collect();
        cold |= pages.log.prefetch(&uncached)?;
        let mut next = Vec::new();
        for (key, keys) in level {
            for (id, link) in pages.get(&key, Access::Again)?.iter().flat_map(|p| p.children()) {
                let keys = id.position.select(keys);
                next.extend((!keys.is_empty()).then_some((link.key(id), keys)));
            }
        }
        level = next;
    }
    Ok(cold)
}
