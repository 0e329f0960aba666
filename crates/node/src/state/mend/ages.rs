//! Working out a small hole whose stale accounts are of different ages.
//!
//! Between two jumps a store learns the accounts that the blocks name, and not their neighbours. So each
//! account that the blocks changed may be from before any of those changes. Its nonce rules out most
//! ages of a sender, and the combinations of the rest are tried.

use std::collections::BTreeMap;

use kestrel_ledger::Account;
use kestrel_trie::{Fragment, Key, Leaf, NodeId};

use super::effects::Effects;

/// A hole with more possible values than this has far too many combinations.
const MOST_VALUES: usize = 256;

pub struct Ages {
    /// What each changed account may be now.
    values: BTreeMap<Key, Vec<Account>>,
    /// How many more leaves it may hash.
    allowance: usize,
}

impl Ages {
    pub fn new(allowance: usize) -> Self {
        Self { values: BTreeMap::new(), allowance }
    }

    pub fn is_spent(&self) -> bool {
        self.allowance == 0
    }

    /// It must be called after each block that changes the `effects` below the hole `id`.
    pub fn guess(&mut self, id: NodeId, stale: &[Leaf], effects: &Effects) -> Option<Fragment> {
        for (key, effect) in effects.below(id.position) {
            let at = stale.binary_search_by_key(key, |leaf| leaf.key).ok();
            let old = at.and_then(|at| Account::from_value(&stale[at].value).ok());
            let values = self.values.entry(*key).or_insert_with(|| Vec::from_iter(old));
            let new = effect.on(old.unwrap_or_default(), effect.made, effects.fees);
            values.extend(new.filter(|new| !values.contains(new)));
            values.retain(|value| effect.nonce.is_none_or(|nonce| value.nonce == nonce));
        }
        if self.values.values().map(Vec::len).sum::<usize>() > MOST_VALUES {
            *self = Self::new(0);
            return None;
        }
        let guesses = self.values.values().map(Vec::len).fold(1, usize::saturating_mul);
        let may_try = |_: &usize| {
            self.allowance = self.allowance.saturating_sub(stale.len() + self.values.len());
            self.allowance > 0
        };
        (0..guesses).take_while(may_try).find_map(|mut guess| {
            let mut leaves = stale.to_vec();
            for (key, values) in &self.values {
                leaves.push(Leaf { key: *key, value: values[guess % values.len()].to_value() });
                guess /= values.len();
            }
            Fragment::from_leaves(id.position, &leaves).ok().filter(|subtree| subtree.id() == id)
        })
    }
}
