//! What becomes of transfers that linger.
//!
//! A valid transfer is final within two or three blocks, and its account is never read. For one
//! that is not, the pool asks for the sender's account, and then drops it (its nonce is used),
//! keeps forwarding it (it would apply), or parks it (a nonce is missing, or funds are). A parked
//! transfer costs only memory, which it gives up to any newcomer. It wakes when a final block
//! changes its sender's account, or when a client sends an earlier nonce.
//!
//! Behind a backlog every transfer lingers, and to read them all again and again would take the time
//! that the chain needs to catch up. So a pass ends at a batch in which little is wrong.
//!
//! Unfunded keys cost nothing, so a flood of them could fill every leader's share before any of it
//! lingers. At the signs of one the pool turns *wary*: it reviews each transfer as it arrives, and
//! passes on only what has been through that. A node that cannot get the accounts passes it on
//! all the same.

use std::collections::HashSet;

use kestrel_ledger::{Account, Address, MAX_TRANSFERS, TransferId};

use super::{Pool, Shelf};
use crate::Dropped;

/// Blocks after which a transfer lingers.
pub(super) const LINGER_BLOCKS: u64 = 4;

/// Blocks for which the pool stays wary after the last sign of a flood.
const WARY_BLOCKS: u64 = 16;

/// The most transfers that wait for a wary pool's review: a fraction of a second's work.
pub(super) const UNREVIEWED: usize = 4096;

/// A pass goes on while it gets rid of at least one transfer for so many senders.
const WORTHWHILE: usize = 16;

/// How far reviews have come, by places in the outbox.
#[derive(Default)]
pub(super) struct Progress {
    /// In the current pass over lingering transfers.
    place: u64,
    /// The pool's clock when that pass began.
    began: u64,
    /// The senders in that pass's last batch, and the transfers that it has got rid of.
    batch: usize,
    removed: usize,
    /// The furthest whose account has been asked for.
    asked: u64,
    /// The furthest whose review has ended, with or without its account.
    reviewed: u64,
    pub(super) parked_since_block: usize,
    wary_until: u64,
}

impl Pool {
    /// Up to `limit` senders whose accounts the pool wants to see. Pass those that can be had to
    /// [`Pool::review`] before asking again.
    pub fn due_for_review(&mut self, limit: usize) -> Vec<Address> {
        self.review.reviewed = self.review.asked;
        let mut senders = HashSet::new();
        let is_fruitless = self.review.removed < self.review.batch / WORTHWHILE;
        let mut is_over = is_fruitless || !self.lingers_after(self.review.place);
        if is_over && self.review.began + LINGER_BLOCKS <= self.clock {
            (self.review.place, is_over) = (0, false);
        }
        if self.is_wary() {
            self.review.asked = self.gather(self.review.asked, 0, limit, &mut senders);
        }
        if !is_over {
            if self.review.place == 0 {
                self.review.began = self.clock;
            }
            let new = senders.len();
            self.review.place = self.gather(self.review.place, LINGER_BLOCKS, limit, &mut senders);
            (self.review.batch, self.review.removed) = (senders.len() - new, 0);
        }
        self.review.asked = self.review.asked.max(self.review.place);
        senders.into_iter().collect()
    }

    /// Whether each transfer is reviewed before it is forwarded or proposed.
    pub fn is_wary(&self) -> bool {
        self.clock < self.review.wary_until
    }

    /// Whether transfers arrive faster than a wary pool can review them. Taking more would only
    /// make all of them late.
    pub fn is_swamped(&self) -> bool {
        let mut unreviewed = self.shelves.outbox.range(self.review.asked + 1..);
        self.is_wary() && unreviewed.nth(UNREVIEWED).is_some()
    }

    /// The place in the outbox up to which transfers may be passed on.
    pub(super) fn cleared_up_to(&self) -> u64 {
        if self.is_wary() { self.review.reviewed } else { u64::MAX }
    }

    /// A flood shows as more than a block's worth waiting, or as many transfers parked at once.
    pub(super) fn watch_for_flood(&mut self) {
        let crowd = MAX_TRANSFERS.min(self.config.capacity / 2);
        if self.shelves.outbox.len() > crowd || self.review.parked_since_block > crowd / 10 {
            self.review.wary_until = self.clock + WARY_BLOCKS;
        }
    }

    /// Adds the senders of the entries after `place` that are `age` blocks old, and returns the
    /// last one's place.
    fn gather(
        &self,
        mut place: u64,
        age: u64,
        limit: usize,
        senders: &mut HashSet<Address>,
    ) -> u64 {
        for (next, id) in self.shelves.outbox.range(place + 1..) {
            let entry = self.shelves.indexed(id);
            if entry.since + age > self.clock || senders.len() == limit {
                break;
            }
            senders.insert(entry.transfer.from);
            place = *next;
        }
        place
    }

    fn lingers_after(&self, place: u64) -> bool {
        self.gather(place, LINGER_BLOCKS, 1, &mut HashSet::new()) > place
    }

    /// Judges a sender's transfers by its account at a final height.
    pub fn review(&mut self, address: &Address, account: Account, height: u64) {
        let Some(sender) = self.shelves.senders.get(address) else { return };
        // An older account would miss a payment that we have seen, and that will not wake us again.
        // With a newer one, we would call a transfer stale that we are about to see final.
        if !(sender.changed_at..=self.height).contains(&height) {
            return;
        }
        let held = self.shelves.outbox.len();
        self.use_nonces(address, account.nonce, Dropped::StaleNonce);
        self.review.removed += held - self.shelves.outbox.len();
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
        self.review.parked_since_block += blocked.len();
        self.review.removed += blocked.len();
        for id in blocked {
            let born = self.shelves.indexed(&id).born;
            if born + self.config.parked_blocks <= self.clock {
                self.discard(id, Dropped::Expired);
            } else {
                self.move_to(id, Shelf::Parked);
            }
        }
    }

    /// A young transfer behind a gap may only be waiting for one that went to another node. A wary
    /// pool gives it no time if the sender is `stuck`: none of its transfers here applies.
    fn is_overdue(&self, id: &TransferId, stuck: bool) -> bool {
        (self.is_wary() && stuck) || self.shelves.indexed(id).since + LINGER_BLOCKS <= self.clock
    }

    /// A final block has changed this account, so what was known of it is void.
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
