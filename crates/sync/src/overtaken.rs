//! The queries whose paths a [skip](crate::changes) may have overtaken. Told the time; does no I/O.
//!
//! A skip keeps what is stored. Paths that are still on their way there hang from a hole of the old head, and fit
//! nowhere once the block has changed anything below that hole. A query cannot wait for a skip, so those keys are
//! looked up again at the new head. What the store has taken costs no peer anything.

use std::collections::VecDeque;
use std::time::Instant;

use kestrel_trie::Key;

use crate::params::queries::{STORED_WITHIN, TRIES_TO_KEEP};

/// Keys for which paths have come from peers.
pub(crate) struct Queried {
    pub keys: Vec<Key>,
    /// That of the version under which they came.
    pub height: u64,
    /// How often they have been looked up again.
    pub tries: u32,
}

#[derive(Default)]
pub(crate) struct Overtaken(VecDeque<(Instant, Queried)>);

impl Overtaken {
    pub fn watch(&mut self, now: Instant, queried: Queried) {
        if queried.tries < TRIES_TO_KEEP {
            self.0.push_back((now, queried));
        }
    }

    /// Forgets the queries whose paths have been written, and returns the keys of those from before the last skip,
    /// with the fewest tries among them. A busy node's queue of imports never `is_empty`, so there time tells.
    pub fn take(
        &mut self,
        now: Instant,
        is_empty: bool,
        skipped_to: u64,
    ) -> Option<(Vec<Key>, u32)> {
        let written = self.0.partition_point(|(at, _)| is_empty || *at + STORED_WITHIN <= now);
        let overtaken =
            self.0.drain(..written).map(|(_, it)| it).filter(|it| it.height < skipped_to);
        overtaken.map(|it| (it.keys, it.tries)).reduce(|(mut all, fewest), (keys, tries)| {
            all.extend(keys);
            (all, fewest.min(tries))
        })
    }
}
