//! What becomes of transfers that are stuck.
//!
//! A valid transfer is final within two or three blocks, and its account is seldom read. For one
//! that is not, the pool asks for the sender's account, and then drops it (its nonce is used),
//! keeps forwarding it (it would apply), or parks it (a nonce is missing, or funds are). A parked
//! transfer costs only memory, which it gives up to any newcomer. It wakes when a final block
//! changes its sender's account, or when a client sends an earlier nonce.
//!
//! Behind a backlog every transfer seems stuck, and to read them all again and again would take the time
//! that the chain needs to catch up. So a pass ends at a batch in which little is wrong.
//!
//! Behind a backlog a missing nonce is also most likely waiting at another node, and a parked
//! transfer would lose its place in the queue. So while the outbox moves, none is parked for a missing
//! nonce before its turn has passed. Only transfers that apply move it, so junk alone cannot.

use std::collections::HashSet;

use kestrel_ledger::{Account, Address, Fees, TransferId};

use super::{Entry, Pool, Subpool};
use crate::{
    Dropped,
    params::{MOVING_ONE_IN, SENDERS_A_REMOVAL, STUCK_BLOCKS},
    select::Accounts,
};

/// How far rechecks have come, by positions in the outbox.
#[derive(Default)]
pub(super) struct Progress {
    /// In the current pass over stuck transfers.
    position: u64,
    /// The pool's clock when that pass began.
    began: u64,
    /// The senders in that pass's last batch, and the transfers that it has got rid of.
    batch: usize,
    removed: usize,
    /// How many of the outbox's transfers have become final in this span of [`STUCK_BLOCKS`].
    served: usize,
    /// The first of their positions. The last would say little, since a client that resends through
    /// other nodes leaves copies all along the queue.
    first_served: Option<u64>,
    /// If the outbox moves, the position before which all turns have passed.
    passed: Option<u64>,
}

impl Progress {
    /// The transfer at this position of the outbox has become final.
    pub fn on_served(&mut self, position: u64) {
        self.served += 1;
        self.first_served = self.first_served.into_iter().chain([position]).min();
    }

    /// A final block has left so many transfers `waiting` in the outbox.
    pub fn on_final(&mut self, clock: u64, waiting: usize) {
        if clock.is_multiple_of(STUCK_BLOCKS) {
            let is_moving = std::mem::take(&mut self.served) * MOVING_ONE_IN >= waiting;
            self.passed = self.first_served.take().filter(|_| is_moving);
        }
    }
}

impl Pool {
    /// Up to `limit` senders whose accounts the pool wants to see. Pass those that can be had to
    /// [`Pool::recheck`] before asking again.
    pub fn due_for_recheck(&mut self, limit: usize) -> Vec<Address> {
        let mut senders = HashSet::new();
        let is_fruitless = self.recheck.removed < self.recheck.batch / SENDERS_A_REMOVAL;
        let mut is_over = is_fruitless || !self.is_stuck_after(self.recheck.position);
        if is_over && self.recheck.began + STUCK_BLOCKS <= self.clock {
            (self.recheck.position, is_over) = (0, false);
        }
        if !is_over {
            if self.recheck.position == 0 {
                self.recheck.began = self.clock;
            }
            self.recheck.position = self.gather(self.recheck.position, limit, &mut senders);
            (self.recheck.batch, self.recheck.removed) = (senders.len(), 0);
        }
        senders.into_iter().collect()
    }

    /// Notes the nonces in accounts that were read for a new batch, and returns the accounts that
    /// no final block has paid since. A transfer parked by any other might never be woken.
    pub fn learn(&mut self, mut accounts: Accounts) -> Accounts {
        let Accounts { height, known, .. } = &mut accounts;
        if *height <= self.height {
            for (address, account) in known.iter().filter(|(_, account)| account.nonce > 0) {
                self.use_nonces(address, account.nonce, Dropped::StaleNonce);
            }
        }
        let is_unpaid = |address: &Address| self.paid.get(address).is_none_or(|at| at <= *height);
        known.retain(|address, _| *height >= self.paid_since && is_unpaid(address));
        accounts
    }

    /// Adds the senders of the stuck entries after `position`, and returns the last one's position.
    fn gather(&self, mut position: u64, limit: usize, senders: &mut HashSet<Address>) -> u64 {
        for (next, entry) in self.entries.outbox.range(position + 1..) {
            if !self.is_stuck(entry) || senders.len() == limit {
                break;
            }
            senders.insert(entry.transfer.from);
            position = *next;
        }
        position
    }

    fn is_stuck_after(&self, position: u64) -> bool {
        self.gather(position, 1, &mut HashSet::new()) > position
    }

    fn is_stuck(&self, entry: &Entry) -> bool {
        entry.since + STUCK_BLOCKS <= self.clock
    }

    fn awaits_its_turn(&self, id: &TransferId) -> bool {
        let positions = self.recheck.passed.zip(self.entries.locate(id));
        positions.is_some_and(|(passed, (_, position))| position > passed)
    }

    /// Whom the first of a sender's forwarded transfers pays. Whether that account exists decides
    /// the transfer's cost.
    pub fn next_recipient(&self, address: &Address) -> Option<Address> {
        let active = &self.entries.senders.get(address)?.active;
        let mut entries = active.iter().map(|(_, id)| self.entries.indexed(id));
        entries.find(|entry| entry.subpool == Subpool::Outbox).map(|entry| entry.transfer.to)
    }

    /// Judges a sender's transfers by its account at a final height. `is_absent` tells whether a
    /// recipient is known to have no account there.
    ///
    /// Only the next transfer is charged for making an account, since a later one's recipient may
    /// have been made by its turn. If it still lacks that fee then, a later recheck parks it.
    pub fn recheck(
        &mut self,
        address: &Address,
        account: Account,
        height: u64,
        fees: Fees,
        is_absent: impl Fn(&Address) -> bool,
    ) {
        let Some(sender) = self.entries.senders.get(address) else { return };
        // An older account would miss a payment that we have seen, and that will not wake us again.
        // With a newer one, we would call a transfer stale that we are about to see final.
        if !(sender.changed_at..=self.height).contains(&height) {
            return;
        }
        let held = self.entries.outbox.len();
        self.use_nonces(address, account.nonce, Dropped::StaleNonce);
        self.recheck.removed += held - self.entries.outbox.len();
        let Some(sender) = self.entries.senders.get(address) else { return };
        let Account { mut balance, nonce: mut next } = account;
        let mut blocked = Vec::new();
        for &(nonce, id) in &sender.active {
            let entry = self.entries.indexed(&id);
            let (to, amount) = (entry.transfer.to, entry.transfer.amount);
            let cost = fees.cost(amount, nonce == account.nonce && is_absent(&to));
            if let Some(cost) = cost.filter(|cost| nonce == next && *cost <= balance) {
                balance -= if to == *address { cost - amount } else { cost };
                next = next.saturating_add(1);
            } else if entry.subpool == Subpool::Outbox
                // A young one behind a gap may only be waiting for one that went to another node.
                && self.is_stuck(entry)
                && !(nonce > next && self.awaits_its_turn(&id))
            {
                blocked.push(id);
            }
        }
        self.recheck.removed += blocked.len();
        for id in blocked {
            let born = self.entries.indexed(&id).born;
            if born + self.config.parked_blocks <= self.clock {
                self.discard(id, Dropped::Expired);
            } else {
                self.move_to(id, Subpool::Parked);
            }
        }
    }

    /// A final block has changed this account, so what was known of it is void.
    pub(super) fn account_changed(&mut self, address: &Address) {
        let Some(sender) = self.entries.senders.get_mut(address) else { return };
        sender.changed_at = self.height;
        if let Some(&(first, _)) = sender.parked.front() {
            self.wake(address, self.nonces.get(address).unwrap_or(first));
        }
    }

    /// Returns to the outbox a sender's parked entries from `nonce` on, as far as a full queue
    /// could reach.
    pub(super) fn wake(&mut self, address: &Address, nonce: u64) {
        let Some(sender) = self.entries.senders.get(address) else { return };
        let reach = nonce.saturating_add(self.config.per_sender as u64);
        let from = sender.parked.range(sender.parked.partition_point(|(held, _)| *held < nonce)..);
        let woken: Vec<_> = from.take_while(|(nonce, _)| *nonce <= reach).copied().collect();
        woken.into_iter().for_each(|(_, id)| self.move_to(id, Subpool::Outbox));
    }

    pub(super) fn expire_parked(&mut self) {
        while let Some(entry) = self.entries.parked.values().next()
            && entry.since + self.config.parked_blocks <= self.clock
        {
            self.discard(entry.id, Dropped::Expired);
        }
    }

    fn move_to(&mut self, id: TransferId, subpool: Subpool) {
        let entry = self.entries.indexed(&id);
        self.put(id, entry.transfer, subpool, entry.born);
    }
}
