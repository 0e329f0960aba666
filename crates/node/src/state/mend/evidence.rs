//! What a store has of the changes in its noted gaps, although its log has lost them.
//!
//! A frame holds more than the accounts that its block changed. With a new account it has the leaf whose
//! place that one takes, and a cell that is divided or written anew has all its leaves. Both can be told
//! from the accounts that the blocks made. An old account may look like a new one by chance, so all this
//! only makes for one more guess. Where no new account shows it, the store's list of rewrites does.

use std::collections::BTreeMap;

use kestrel_store::{Error, Rewrites, Version};
use kestrel_trie::{Key, Position};

use super::gaps::Values;
use super::history::{Step, advanced};
use crate::state::params::MEND_LEAVES;

/// A cell that is so full is written anew within about so many blocks that change it.
const FULL_BLOCKS: usize = 4;

/// The `steps` without those that the `values` show to be in the store. Outside of the sound cells, an
/// account gets an empty step wherever a new one took its place.
pub fn corrected(
    head: &Version,
    mut steps: Vec<Step>,
    values: &Values,
    sound_cell: &dyn Fn(&Key) -> Option<Position>,
) -> Result<Vec<Step>, Error> {
    let unit = |key: &Key| sound_cell(key).unwrap_or(Position::of(key, Position::MAX_DEPTH));
    steps.sort_unstable_by_key(|step| (step.key, step.height));

    // The height at which each new account was made, and that which each unit is known to have reached.
    let (mut made, mut reached) = (BTreeMap::new(), BTreeMap::new());
    for own in steps.chunk_by(|a, b| a.key == b.key) {
        let (key, stored) = (own[0].key, values.0.get(&own[0].key).copied());
        let mut from_nothing = own.iter().scan(None, |value, step| {
            *value = advanced(*value, std::iter::once(step));
            Some((step.height, (*value)?))
        });
        if let Some((height, _)) = from_nothing.find(|(_, value)| Some(*value) == stored) {
            let known = reached.entry(unit(&key)).or_insert(height);
            *known = height.max(*known);
        } else if stored.is_some() {
            continue;
        }
        made.insert(key, own[0].height);
    }

    let Some(region) = head.region(Position::ROOT) else { return Ok(Vec::new()) };
    let unsound = made.keys().filter(|key| sound_cell(key).is_none());
    let unsound = Vec::from_iter(unsound.map(|key| (region.cell_of(key), *key)));
    for new in unsound.chunk_by(|a, b| a.0 == b.0).filter(|new| new.len() <= MEND_LEAVES) {
        let stale = region.leaves(&[new[0].0], MEND_LEAVES)?.unwrap_or_default();
        let old = stale.iter().map(|leaf| leaf.key).filter(|key| !made.contains_key(key));
        let old = Vec::from_iter(old.map(|key| (key, 0)));
        let new = Vec::from_iter(new.iter().map(|(_, key)| (*key, made[key])));
        for (key, height) in &new {
            let before = old.iter().chain(&new).filter(|it| it.1 < *height).map(|it| it.0);
            let other = displaced(key, before.collect()).filter(|it| values.0.contains_key(it));
            steps.extend(other.map(|other| Step::empty(*height, other)));
        }
    }
    steps.retain(|step| reached.get(&unit(&step.key)).is_none_or(|known| step.height > *known));
    steps.sort_unstable_by_key(|step| (step.height, step.key));
    Ok(steps)
}

/// The `steps` without those that a later rewrite of their cell or range has stored. `None` if there are no such.
pub fn not_rewritten(steps: &[Step], rewrites: &Rewrites) -> Option<Vec<Step>> {
    let left =
        Vec::from_iter(steps.iter().filter(|it| it.height > rewrites.height_of(&it.key)).copied());
    (left.len() < steps.len()).then_some(left)
}

/// The `steps` without the displaced leaves of one block, for each of the last blocks that had any. A
/// cell with hardly any room for edits gets only the leaves that have changed. Many steps are not one cell's.
pub fn with_a_full_cell(steps: &[Step]) -> impl Iterator<Item = Vec<Step>> {
    let displaced = steps.iter().filter(|it| it.is_empty() && steps.len() <= MEND_LEAVES);
    let mut heights = Vec::from_iter(displaced.map(|it| it.height));
    heights.dedup();
    heights.into_iter().rev().take(FULL_BLOCKS).map(|height| {
        steps.iter().filter(|it| it.height != height || !it.is_empty()).copied().collect()
    })
}

/// The leaf at which the path of `key` ends among the `others`, if it ends at one.
fn displaced(key: &Key, mut others: Vec<Key>) -> Option<Key> {
    for depth in 0..Position::MAX_DEPTH {
        if others.len() <= 1 {
            break;
        }
        others.retain(|other| other.side(depth) == key.side(depth));
    }
    others.pop()
}
