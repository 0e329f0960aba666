//! What becomes of transfers that linger.
//!
//! A valid transfer is final within two or three blocks, and its account is never read. For one
//! that is not, the pool asks for the sender's account, and then drops it (its nonce is used),
//! keeps forwarding it (it would apply), or parks it (a nonce is missing, or funds are). A parked
//! transfer costs only memory, which it gives up to any newcomer. It wakes when a final block
//! changes its sender's account, or when a client sends an earlier nonce.

use std::collections::HashSet;

use kestrel_ledger::{Account, Address, TransferId};

use super::{Pool, Shelf};
use crate::Dropped;

/// Blocks after which a transfer lingers.
pub(super) const LINGER_BLOCKS: u64 = 4;

/// How far the current pass over the outbox has come.
#[derive(Default)]
pub(super) struct Cursor {
    place: u64,
    /// The pool's clock when the pass began.
    began: u64,
}

impl Pool {
    /// Up to `limit` senders whose accounts the pool wants to see, through [`Pool::review`].
    ///
    /// A pool that is filling up does not wait for transfers to linger.
    pub fn lingering(&mut self, limit: usize) -> Vec<Address> {
        let crowded = self.shelves.outbox.len() > self.config.capacity / 2;
        let patience = if crowded { 0 } else { LINGER_BLOCKS };
        let mut senders = HashSet::new();
        for (place, id) in self.shelves.outbox.range(self.review.place + 1..) {
            let entry = self.shelves.indexed(id);
            if entry.since + patience > self.clock || senders.len() == limit {
                break;
            }
            senders.insert(entry.transfer.from);
            self.review.place = *place;
        }
        if senders.len() < limit && self.review.began + LINGER_BLOCKS <= self.clock {
            self.review = Cursor { place: 0, began: self.clock };
        }
        senders.into_iter().collect()
    }

    /// Judges a sender's transfers by its account at a final height.
    pub fn review(&mut self, address: &Address, account: Account, height: u64) {
        let Some(sender) = self.shelves.senders.get(address) else { return };
        // An older account would miss a payment that we have seen, and that will not wake us again.
        // With a newer one, we would call a transfer stale that we are about to see final.
        if !(sender.changed_at..=self.height).contains(&height) {
            return;
        }
        self.use_nonces(address, account.nonce, Dropped::StaleNonce);
        let Some(sender) = self.shelves.senders.get(address) else { return };
        let Account { mut balance, nonce: mut next } = account;
        let mut blocked = Vec::new();
        for &(nonce, id) in &sender.active {
            let entry = self.shelves.indexed(&id);
            if nonce == next && entry.transfer.amount <= balance {
                balance -= if entry.transfer.to == *address { 0 } else { entry.transfer.amount };
                next = next.saturating_add(1);
            } else if entry.shelf == Shelf::Outbox && self.is_overdue(&id, next == account.nonce) {
                blocked.push(id);
            }
        }
        for id in blocked {
            let born = self.shelves.indexed(&id).born;
            if born + self.config.parked_blocks <= self.clock {
                self.discard(id, Dropped::Expired);
            } else {
                self.move_to(id, Shelf::Parked);
            }
        }
    }

    /// A young transfer behind a gap may only be waiting for one that went to another node.
    fn is_overdue(&self, id: &TransferId, stuck: bool) -> bool {
        let crowded = self.shelves.outbox.len() > self.config.capacity / 4;
        (crowded && stuck) || self.shelves.indexed(id).since + LINGER_BLOCKS <= self.clock
    }

    pub(super) fn account_changed(&mut self, address: &Address) {
        let Some(sender) = self.shelves.senders.get_mut(address) else { return };
        sender.changed_at = self.height;
        if let Some(&(first, _)) = sender.parked.first() {
            self.wake(address, self.nonces.get(address).unwrap_or(first));
        }
    }

    /// Returns to the outbox a sender's parked entries from `nonce` on, as far as a full queue
    /// could reach.
    pub(super) fn wake(&mut self, address: &Address, nonce: u64) {
        let Some(sender) = self.shelves.senders.get(address) else { return };
        let reach = nonce.saturating_add(self.config.per_sender as u64);
        let from = sender.parked.range((nonce, TransferId([0; 32]))..);
        let woken: Vec<_> = from.take_while(|(nonce, _)| *nonce <= reach).copied().collect();
        woken.into_iter().for_each(|(_, id)| self.move_to(id, Shelf::Outbox));
    }

    pub(super) fn expire_parked(&mut self) {
        while let Some((_, &id)) = self.shelves.parked.first_key_value()
            && self.shelves.indexed(&id).since + self.config.parked_blocks <= self.clock
        {
            self.discard(id, Dropped::Expired);
        }
    }

    fn move_to(&mut self, id: TransferId, shelf: Shelf) {
        let entry = self.shelves.indexed(&id);
        self.put(id, entry.transfer, shelf, entry.born);
    }
}
