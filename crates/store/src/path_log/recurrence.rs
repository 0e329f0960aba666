//! Whether the same keys keep coming, so that the log of paths is much longer than what it adds.

use std::collections::BTreeSet;

use kestrel_trie::Key;

use crate::params::{KEYS_A_SAMPLE, MOST_SAMPLED_KEYS};

/// Goes by a sample of the keys, which their last byte chooses.
#[derive(Default)]
pub(crate) struct Recurrence {
    distinct: BTreeSet<u64>,
    all: usize,
}

impl Recurrence {
    pub fn add<'a>(&mut self, keys: impl Iterator<Item = &'a Key>) {
        if self.distinct.len() > MOST_SAMPLED_KEYS {
            *self = Self::default();
        }
        for key in keys.filter(|key| key.0[31].is_multiple_of(KEYS_A_SAMPLE)) {
            self.distinct.insert(u64::from_le_bytes(key.0.as_chunks().0[1]));
            self.all += 1;
        }
    }

    /// Whether over a quarter have come before.
    pub fn is_high(&self) -> bool {
        3 * self.all > 4 * self.distinct.len()
    }
}
