//! The transfers of *sparse* clients, which have only a few waiting here.
//!
//! The outbox is one queue, so another client's junk can stand ahead of them. Behind a long outbox they
//! are therefore also forwarded out of turn. They keep their places in it, and nothing else changes.

use std::collections::{BTreeMap, HashMap};

use kestrel_ledger::Transfer;

use super::{Identified, Origin, Pool};
use crate::params::{LONG_OUTBOX, MOST_BUSY, MOST_SPARSE, SPARSE_A_CLIENT, SPARSE_BLOCKS};

#[derive(Default)]
pub(super) struct Sparse {
    /// Their positions in the outbox, each with its client.
    positions: BTreeMap<u64, Origin>,
    /// The other clients, each until the front of the outbox has passed this position.
    busy: HashMap<Origin, u64>,
}

impl Pool {
    /// Notes who sent these transfers, which have just entered the outbox.
    pub fn note_client(&mut self, client: Origin, new: &[Identified]) {
        let Sparse { positions, busy } = &mut self.sparse;
        let mut places = new.iter().filter_map(|(id, _)| Some(self.entries.locate(id)?.1));
        let has_few = || {
            positions.values().filter(|it| **it == client).count() + new.len() <= SPARSE_A_CLIENT
        };
        if !busy.contains_key(&client) && has_few() {
            let room = MOST_SPARSE.saturating_sub(positions.len());
            positions.extend(places.take(room).map(|position| (position, client)));
        } else if let Some(last) = places.next_back()
            && (busy.len() < MOST_BUSY || busy.contains_key(&client))
        {
            let until = busy.entry(client).or_default();
            *until = last.max(*until);
        }
    }

    /// The first transfer after this position that may go out of turn. Only a sender's earliest may,
    /// so that none passes a rival or a lower nonce.
    pub fn sparse_after(&self, position: u64) -> Option<(u64, &Transfer)> {
        if self.entries.outbox.len() <= LONG_OUTBOX {
            return None;
        }
        self.sparse.positions.range(position + 1..).find_map(|(position, _)| {
            let entry = self.entries.outbox.get(position)?;
            let (_, earliest) = self.entries.senders.get(&entry.transfer.from)?.active.front()?;
            (*earliest == entry.id && !self.entries.is_behind_a_rival(entry))
                .then_some((*position, &entry.transfer))
        })
    }

    /// Forgets what has left the outbox, and what has had its chances.
    pub(super) fn expire_sparse(&mut self) {
        let (Sparse { positions, busy }, outbox) = (&mut self.sparse, &self.entries.outbox);
        positions.retain(|position, _| {
            outbox.get(position).is_some_and(|entry| self.clock < entry.since + SPARSE_BLOCKS)
        });
        let front = outbox.keys().next().copied().unwrap_or(u64::MAX);
        busy.retain(|_, until| front <= *until);
    }
}
