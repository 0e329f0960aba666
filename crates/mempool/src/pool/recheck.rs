//! What becomes of transfers that are stuck.
//!
//! A valid transfer is final within two or three blocks, and its account is seldom read. For one
//! that is not, the pool asks for the sender's account, and then drops it (its nonce is used),
//! keeps forwarding it (it would apply), or parks it (a nonce is missing, or funds are). A parked
//! transfer costs only memory, which it gives up to any newcomer. It wakes when a final block
//! changes its sender's account, or when a client sends an earlier nonce. Only a few wake at a time, or
//! a few bytes could fill the outbox with junk again and again. Those that apply then wake more.
//! If none of them applies, their recheck wakes the parked one that does.
//!
//! Of our clients' rivals only the first may go into a block, even while it is parked. A recheck
//! puts a later one first once it finds that it applies, and that the earlier ones lack funds.
//!
//! Behind a backlog every transfer seems stuck, and to read them all again and again would take the time
//! that the chain needs to catch up. So a pass ends at a batch in which little is wrong.
//!
//! Behind a backlog a missing nonce is also most likely waiting at another node, and a parked
//! transfer would lose its place in the queue. So while the outbox moves, none is parked for a missing
//! nonce before its turn has passed. Only transfers that apply move it, so junk alone cannot.

use std::collections::HashSet;

use kestrel_ledger::{Account, Address, Fees, Transfer, TransferId};

use super::{Entry, Pool, Subpool, entries::Sender};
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

/// What a recheck has decided about one sender's entries.
#[derive(Default)]
struct Verdicts {
    /// The first of each nonce that may apply, if it is parked.
    woken: Vec<TransferId>,
    /// Those that are sure to apply, behind rivals that are sure not to.
    promoted: Vec<TransferId>,
    blocked: Vec<TransferId>,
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

    /// A recipient of a sender's first forwarded nonce of whom it is not known whether it has an
    /// account. That decides the transfer's cost.
    pub fn next_recipient(&self, address: &Address) -> Option<Address> {
        let active = &self.entries.senders.get(address)?.active;
        let entries = active.iter().map(|(_, id)| self.entries.indexed(id));
        let mut own = entries.filter(|entry| entry.subpool == Subpool::Outbox).peekable();
        let nonce = own.peek()?.transfer.nonce;
        let mut rivals = own.take_while(|entry| entry.transfer.nonce == nonce);
        rivals.find(|entry| entry.recipient_exists.is_none()).map(|entry| entry.transfer.to)
    }

    /// Judges a sender's transfers by its account at a final height. `exists` tells whether a
    /// recipient has an account there, if that was read.
    ///
    /// Only the next transfer is charged for making an account, since a later one's recipient may
    /// have been made by its turn. If it still lacks that fee then, a later recheck parks it.
    pub fn recheck(
        &mut self,
        address: &Address,
        account: Account,
        height: u64,
        fees: Fees,
        exists: impl Fn(&Address) -> Option<bool>,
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
        // A block since then may have made the account.
        let is_paid = |to: &Address| self.paid.get(to).is_some();
        let exists = |entry: &Entry| {
            let to = &entry.transfer.to;
            entry.recipient_exists.or_else(|| Some(exists(to)? || is_paid(to)))
        };
        let Some(sender) = self.entries.senders.get(address) else { return };
        let Verdicts { woken, promoted, blocked } = self.judge(sender, account, fees, exists);
        let next = self.entries.rivals(sender, account.nonce).into_iter();
        let read = next.filter(|it| fees.account > 0 && it.recipient_exists.is_none());
        for (id, exists) in Vec::from_iter(read.filter_map(|it| Some((it.id, exists(it)?)))) {
            if exists || height >= self.paid_since {
                self.entries.set_recipient_exists(&id, Some(exists));
            }
        }
        woken.into_iter().for_each(|id| self.move_to(id, Subpool::Outbox));
        promoted.iter().for_each(|id| self.entries.promote(id));
        self.recheck.removed += blocked.len();
        self.slow_start.on_parked(blocked.len());
        for id in blocked {
            let born = self.entries.indexed(&id).born;
            if born + self.config.parked_blocks <= self.clock {
                self.discard(id, Dropped::Expired);
            } else {
                self.move_to(id, Subpool::Parked);
            }
        }
    }

    /// Goes through the account's next nonce, and then through all that are forwarded or relayed.
    fn judge(
        &self,
        sender: &Sender,
        account: Account,
        fees: Fees,
        exists: impl Fn(&Entry) -> Option<bool>,
    ) -> Verdicts {
        let mut nonces = vec![account.nonce];
        nonces.extend(sender.active.iter().map(|(nonce, _)| *nonce));
        nonces.dedup();
        let (mut verdicts, Account { mut balance, nonce: mut next }) =
            (Verdicts::default(), account);
        for nonce in nonces {
            let is_next = nonce == account.nonce;
            let cost = |it: &Entry, is_new, funds| {
                fees.cost(it.transfer.amount, is_new).filter(|cost| *cost <= funds)
            };
            let least = |it: &Entry, funds| cost(it, is_next && exists(it) == Some(false), funds);
            // A peer's may never become final, so it counts only if none of our own applies.
            let (relayed, own): (Vec<_>, Vec<_>) = (self.entries.rivals(sender, nonce).into_iter())
                .partition(|it| matches!(it.subpool, Subpool::Relayed(_)));
            let mut rivals = own.iter().chain(&relayed).enumerate().filter(|_| nonce == next);
            let first = rivals.find_map(|(at, it)| Some((at, *it, least(it, balance)?)));
            if let Some((at, entry, least_cost)) = first {
                let Transfer { from, to, amount, .. } = entry.transfer;
                verdicts.woken.extend((entry.subpool == Subpool::Parked).then_some(entry.id));
                if (1..own.len()).contains(&at)
                    && cost(entry, exists(entry) != Some(true), balance).is_some()
                    && own[..at].iter().all(|it| least(it, account.balance).is_none())
                {
                    verdicts.promoted.push(entry.id);
                }
                balance -= if to == from { least_cost - amount } else { least_cost };
                next = next.saturating_add(1);
            }
            let blocked = own.iter().filter(|it| {
                it.subpool == Subpool::Outbox
                    && first.is_none_or(|(_, first, _)| first.id != it.id)
                    // A young one behind a gap may only be waiting for one that went to another node.
                    && self.is_stuck(it)
                    && !(nonce > next && self.awaits_its_turn(&it.id))
            });
            verdicts.blocked.extend(blocked.map(|it| it.id));
        }
        verdicts
    }

    /// A final block has changed this account, so what was known of it is void.
    pub(super) fn account_changed(&mut self, address: &Address, most_woken: usize) {
        let Some(sender) = self.entries.senders.get_mut(address) else { return };
        sender.changed_at = self.height;
        self.wake(address, 0, most_woken);
    }

    /// How many parked entries a client's transfer wakes: of its own nonce, and of later ones.
    ///
    /// The sender's next nonce wakes the whole run that it was missing from. If that run is junk,
    /// the transfer is parked with it, and so cannot wake it a second time.
    pub(super) fn to_wake_with(&self, transfer: &Transfer) -> (usize, usize) {
        let Some(sender) = self.entries.senders.get(&transfer.from) else { return (0, 0) };
        let (parked, nonce) = (&sender.parked, transfer.nonce);
        let later = parked.range(parked.partition_point(|(held, _)| *held < nonce)..);
        if later.clone().next().is_some_and(|(held, _)| *held == nonce) {
            return (1, 0);
        }
        let is_next = self.nonces.get(&transfer.from).is_some_and(|(next, _)| next == nonce);
        if !is_next || sender.active.binary_search_by_key(&nonce, |(held, _)| *held).is_ok() {
            return (0, 1);
        }
        let mut last = nonce;
        (0, later.take_while(|(held, _)| *held - std::mem::replace(&mut last, *held) <= 1).count())
    }

    /// Returns to the outbox the first `most` of a sender's parked entries from `nonce` on.
    pub(super) fn wake(&mut self, address: &Address, nonce: u64, most: usize) {
        let Some(sender) = self.entries.senders.get(address) else { return };
        let from = sender.parked.range(sender.parked.partition_point(|(held, _)| *held < nonce)..);
        let woken: Vec<_> = from.take(most).copied().collect();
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
        self.put(id, entry.transfer, subpool, entry.born, entry.client);
    }
}
