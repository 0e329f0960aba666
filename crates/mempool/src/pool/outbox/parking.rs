//! What becomes of transfers that are stuck.
//!
//! A valid transfer is final a few blocks after its first turn, and its account is seldom read. For one
//! that is not, the pool asks for the sender's account, and then drops it (its nonce is used), keeps
//! forwarding it (it would apply), or parks it (a nonce is missing, or funds are). What has had no turn
//! is never stuck, so a backlog costs no reading. And none is parked for a missing nonce while its sender's
//! earlier ones are becoming final, since those most likely wait at other nodes.
//!
//! A parked transfer costs only memory, which it gives up to any newcomer. It wakes when a final block
//! changes its sender's account, or when a client sends an earlier nonce. Only a few wake at a time, or a
//! few bytes could bring junk back again and again. Those that apply then wake more.
//!
//! A recheck puts a later rival first once it finds that it applies, and that the earlier ones lack funds.

use std::collections::BTreeMap;

use foldhash::HashSet;
use kestrel_ledger::{Account, Address, Fees, Transfer, TransferId};

use super::{Entry, History, Identified, Outbox};
use crate::{
    Dropped,
    params::{STUCK_BLOCKS, WOKEN_A_TRANSFER},
};

impl Outbox {
    /// The senders of stuck transfers, and all the accounts that [`Outbox::recheck`] needs for them:
    /// about `limit` at most. A sender that stays stuck is named again a few blocks later.
    pub fn due_for_recheck(&mut self, limit: usize, fees: Fees) -> (Vec<Address>, Vec<Address>) {
        let (mut senders, mut wanted) = (HashSet::default(), Vec::new());
        while wanted.len() < limit
            && let Some((_, id, offered)) = self.watched.pop_front_if(|it| it.0 <= self.clock)
        {
            let Some(entry) = self.entries.get(&id).filter(|it| it.offered == Some(offered)) else {
                continue;
            };
            self.watched.push_back((self.clock + STUCK_BLOCKS, id, offered));
            let from = entry.transfer.from;
            if senders.insert(from) {
                // Whether the next recipient has an account decides the cost.
                let list = &self.senders[&from].by_nonce;
                let next = list.iter().take_while(|it| fees.account > 0 && it.0 == list[0].0);
                wanted.extend(next.map(|(_, id)| self.entries[id].transfer.to).chain([from]));
            }
        }
        (senders.into_iter().collect(), wanted)
    }

    /// Judges a sender's transfers by its account as it is now, of which no nonce is used. `exists`
    /// tells whether a recipient has an account, if that is known.
    ///
    /// Only the next transfer is charged for making an account, since a later one's recipient may have
    /// been made by its turn. If it still lacks that fee then, a later recheck parks it.
    pub fn recheck(
        &mut self,
        address: &Address,
        account: Account,
        fees: Fees,
        exists: impl Fn(&Address) -> Option<bool>,
    ) {
        let Some(sender) = self.senders.get(address) else { return };
        let is_moving = self.clock < sender.moves_until;
        let mut lacks_funds = false;
        let list = Vec::from_iter(sender.by_nonce.iter().copied());
        let (Account { mut balance, nonce: mut next }, mut is_early) = (account, false);
        for rivals in list.chunk_by(|a, b| a.0 == b.0) {
            let nonce = rivals[0].0;
            let held =
                Vec::from_iter(rivals.iter().map(|(_, id)| (*id, self.entries[id].transfer)));
            let cost = |it: &Transfer, is_new, funds| {
                fees.cost(it.amount, is_new).filter(|cost| *cost <= funds)
            };
            let is_absent = |it: &Transfer| nonce == account.nonce && exists(&it.to) == Some(false);
            let least = |it: &Transfer, funds| cost(it, is_absent(it), funds);
            self.absent.extend(held.iter().filter(|it| is_absent(&it.1)).map(|it| (it.1.to, it.0)));

            let mut payable = held.iter().enumerate().filter(|_| nonce == next);
            let first = payable.find_map(|(at, it)| Some((at, it, least(&it.1, balance)?)));
            lacks_funds |= nonce == next && first.is_none();
            if nonce > next && is_moving && !lacks_funds {
                break;
            }
            if let Some((at, (id, transfer), least_cost)) = first {
                if at > 0
                    && cost(transfer, exists(&transfer.to) != Some(true), balance).is_some()
                    && held[..at].iter().all(|(_, it)| least(it, account.balance).is_none())
                {
                    self.promote(id, &held[0].0);
                }
                // One that had its turn before an earlier nonce goes behind that.
                let entry = &self.entries[id];
                if entry.is_parked || is_early && self.is_stuck(entry) {
                    self.place(id, Some(entry.client), false);
                }
                is_early |= self.entries[id].offered.is_none();
                balance -= least_cost - if transfer.to == *address { transfer.amount } else { 0 };
                next = next.saturating_add(1);
            }
            for (id, _) in
                held.iter().filter(|it| first.is_none_or(|(_, first, _)| first.0 != it.0))
            {
                let entry = &self.entries[id];
                match self.is_stuck(entry) {
                    true if entry.born + self.config.parked_blocks <= self.clock => {
                        self.discard(*id, Dropped::Expired);
                    }
                    true => self.place(id, None, true),
                    false => {}
                }
            }
        }
    }

    fn is_stuck(&self, entry: &Entry) -> bool {
        entry.offered.is_some_and(|at| at + STUCK_BLOCKS <= self.clock)
    }

    /// Puts an entry before its rivals, of which `first` was the first.
    fn promote(&mut self, id: &TransferId, first: &TransferId) {
        self.entry(first).is_behind_a_rival = true;
        self.entry(id).is_behind_a_rival = false;
        let Transfer { from, nonce, .. } = self.entries[id].transfer;
        let sender = self.senders.entry(from).or_default();
        sender.by_nonce.retain(|(_, held)| held != id);
        sender.by_nonce.insert(sender.start_of(nonce), (nonce, *id));
    }

    /// From which nonce on a client's transfer wakes its sender's entries, and how many.
    ///
    /// A parked rival holds it back, and so gets another try. The sender's next nonce wakes the whole
    /// run that it was missing from. If that run is junk, the transfer is parked with it, and so cannot
    /// wake it a second time.
    pub(super) fn to_wake_with(&self, it: &Transfer, history: &History) -> Option<(u64, usize)> {
        let sender = self.senders.get(&it.from).filter(|sender| sender.parked > 0)?;
        let mut later = sender.by_nonce.range(sender.start_of(it.nonce)..).peekable();
        if later.peek()?.0 == it.nonce {
            return Some((it.nonce, 1));
        }
        let mut last = it.nonce;
        let run = later.take_while(|(held, _)| *held - std::mem::replace(&mut last, *held) <= 1);
        let is_next = history.next_nonce(&it.from) == Some(it.nonce);
        Some((it.nonce.saturating_add(1), if is_next { run.count().max(1) } else { 1 }))
    }

    /// Wakes those that are parked among `most` of a sender's entries from `nonce` on.
    pub(super) fn wake(&mut self, address: &Address, nonce: u64, most: usize) {
        let Some(sender) = self.senders.get(address) else { return };
        let ids = sender.by_nonce.range(sender.start_of(nonce)..).take(most).map(|(_, id)| *id);
        let woken = Vec::from_iter(ids.filter(|id| self.entries[id].is_parked));
        woken.iter().for_each(|id| self.place(id, Some(self.entries[id].client), false));
    }

    /// Wakes what a final block may have unblocked, and gives up what has been parked for too long.
    pub(super) fn wake_after(&mut self, transfers: &[Identified], has_skipped: bool) {
        let mut changed = BTreeMap::<Address, usize>::new();
        if has_skipped {
            // The blocks that were skipped may have changed any account.
            changed.extend(self.senders.keys().map(|address| (*address, self.config.per_sender)));
        }
        for (_, transfer) in transfers.iter().take_while(|_| !self.parked.is_empty()) {
            for address in [transfer.from, transfer.to] {
                if self.senders.get(&address).is_some_and(|sender| sender.parked > 0) {
                    *changed.entry(address).or_default() += WOKEN_A_TRANSFER;
                }
            }
            let made = (transfer.to, TransferId([0; 32]))..=(transfer.to, TransferId([255; 32]));
            for (_, id) in self.absent.extract_if(made, |_| true) {
                changed.entry(self.entries[&id].transfer.from).or_insert(1);
            }
        }
        for (address, most) in changed {
            let ids = self.senders[&address].by_nonce.iter().map(|(_, id)| id);
            let parked = ids.filter(|id| self.entries[*id].is_parked).take(most);
            Vec::from_iter(parked.copied()).iter().for_each(|id| self.place(id, None, false));
        }
        while let Some(&id) = self.parked.values().next()
            && self.entries[&id].since + self.config.parked_blocks <= self.clock
        {
            self.discard(id, Dropped::Expired);
        }
    }
}
