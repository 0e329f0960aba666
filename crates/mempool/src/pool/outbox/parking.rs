//! What becomes of transfers that are stuck.
//!
//! A valid transfer is final a few blocks after its first turn, and its account is seldom read. For one
//! that is not, the pool asks for the sender's account, and then drops it (its nonce is used), keeps
//! forwarding it (it would apply), or parks it (a nonce is missing, or funds are, or no block has room for it). What has had no turn
//! is not stuck, so a backlog costs one read at most, of each sender that seems to have a gap, or that stands
//! behind one whose gap only a read has shown. And none is parked for a missing nonce while its sender's earlier ones are becoming final, since those most likely wait at other nodes.
//!
//! A parked transfer costs only memory, which it gives up to any newcomer. One that lacks a nonce goes on
//! when it is [due](super::order). One that lacks funds wakes when a final block changes its sender's account. Only
//! a few wake at a time, or a few bytes could bring junk back again and again. Those that apply then wake more.

use std::collections::BTreeMap;

use foldhash::HashSet;
use kestrel_ledger::{Account, Address, Fees, Transfer, TransferId, Unit};

use super::{Client, Entry, Identified, Lack, Outbox, Rank, Stage, last_nonce, records};
use crate::{
    Dropped,
    params::{READ_AHEAD, RECHECK_BATCH, STUCK_BLOCKS, WOKEN_A_TRANSFER},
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
                let recipients = next.flat_map(|(_, id)| self.entries[id].recipients());
                wanted.extend(recipients.take(RECHECK_BATCH).chain([from]));
            }
        }
        while wanted.len() < limit
            && let Some((_, from)) = self.doubted.pop_front_if(|it| it.0 <= self.clock)
        {
            let Some(sender) = self.senders.get_mut(&from).filter(|it| it.is_doubted) else {
                continue;
            };
            sender.is_doubted = sender.needs_reading()
                && (sender.next.is_none()
                    || sender.overdraft.is_some()
                    || sender.in_line < sender.by_nonce.len());
            if sender.is_doubted {
                self.doubted.push_back((self.clock + STUCK_BLOCKS, from));
                wanted.extend(senders.insert(from).then_some(from));
            }
        }
        (senders.into_iter().collect(), wanted)
    }

    /// Has the next few unknown senders in a queue read before their turn, since one like them had a gap.
    /// Each that has one too takes that further, so the search runs as far as such gaps do.
    pub(super) fn read_ahead(&mut self, client: Client) {
        self.queues.change(client, |queue| {
            for (rank, id) in queue.due.range(queue.searched_to..).take(READ_AHEAD) {
                queue.searched_to = Rank { arrival: rank.arrival + 1, ..*rank };
                let from = self.entries[id].transfer.from;
                let sender = self.senders.entry(from).or_default();
                if sender.next.is_none() && !std::mem::replace(&mut sender.is_doubted, true) {
                    self.doubted.push_front((self.clock, from));
                }
            }
        });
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
        self.on_funds(address, |_| account.balance);
        let Some(sender) = self.senders.get_mut(address) else { return };
        (sender.next, sender.is_read) = (Some(account.nonce), true);
        let (is_moving, mut overdraft) = (sender.pace.at(self.clock) > 0, None);
        let list = Vec::from_iter(sender.by_nonce.iter().copied());
        self.line_up_anew(address);
        let (Account { mut balance, nonce: mut next }, mut expired) = (account, Vec::new());
        for rivals in list.chunk_by(|a, b| a.0 == b.0) {
            let nonce = rivals[0].0;
            let unit = |id: &_| Vec::from_iter(self.entries[id].records().copied());
            let held = Vec::from_iter(rivals.iter().map(|(_, id)| (*id, unit(id))));
            let is_absent = |to: &Address| nonce == account.nonce && exists(to) == Some(false);
            let longest = self.longest;
            let least = |unit: &[Transfer], funds| {
                fees.needs(unit, is_absent).filter(|it| it[0] <= funds && unit.len() <= longest)
            };
            for (id, unit) in &held {
                let absent = unit.iter().filter(|it| !it.is_note() && is_absent(&it.to));
                self.absent.extend(absent.map(|it| (it.to, *id)));
            }

            let mut payable = held.iter().enumerate().filter(|_| nonce == next);
            let first = payable.find_map(|(at, it)| Some((at, it, least(&it.1, balance)?)));
            overdraft = overdraft.or((nonce == next && first.is_none()).then_some(nonce));
            let lacks_funds = overdraft.is_some();
            if nonce > next && is_moving && !lacks_funds {
                break;
            }
            if let Some((at, (id, unit), [_, spent])) = first {
                if at > 0
                    && fees
                        .needs(unit, |to| exists(to) != Some(true))
                        .is_some_and(|it| it[0] <= balance)
                    && held[..at].iter().all(|(_, it)| least(it, account.balance).is_none())
                {
                    let costs =
                        held[..at].iter().filter_map(|(_, it)| Some(least(it, u64::MAX)?[0]));
                    self.pass_rivals(id, account.balance, costs.min().unwrap_or(u64::MAX));
                }
                if self.entries[id].is_parked() {
                    self.queue(id);
                }
                (balance, next) = (balance - spent, last_nonce(unit).saturating_add(1));
            }
            let lack = if nonce > next && !lacks_funds { Lack::Nonce } else { Lack::Funds };
            for (id, _) in
                held.iter().filter(|it| first.is_none_or(|(_, first, _)| first.0 != it.0))
            {
                let entry = &self.entries[id];
                match self.is_stuck(entry) {
                    true if entry.born + self.config.parked_blocks <= self.clock => {
                        expired.push(*id);
                    }
                    true => self.park(id, lack),
                    false => {}
                }
            }
        }
        self.discard_all(expired, Dropped::Expired);
        if let Some(sender) = self.senders.get_mut(address)
            && std::mem::replace(&mut sender.overdraft, overdraft) != overdraft
        {
            self.line_up_anew(address);
        }
    }

    /// Notes how many records the rules allow in a block. A bundle that has more is treated as if it lacked funds.
    pub fn limit_blocks(&mut self, records: usize) {
        let longest = records.min(Unit::LONGEST);
        if std::mem::replace(&mut self.longest, longest) < longest {
            for address in Vec::from_iter(self.senders.keys().copied()) {
                self.restore_rivals(&address);
                self.wake_first_of(&address);
            }
        }
    }

    fn is_stuck(&self, entry: &Entry) -> bool {
        entry.offered.is_some_and(|at| at + STUCK_BLOCKS <= self.clock)
    }

    /// The parked rival that would hold a client's transfer back, and so gets another try.
    pub(super) fn parked_rival_of(&self, it: &Transfer) -> Option<TransferId> {
        let sender = self.senders.get(&it.from).filter(|sender| sender.parked > 0)?;
        let (nonce, id) = sender.by_nonce.get(sender.start_of(it.nonce))?;
        (*nonce == it.nonce && self.entries[id].is_parked()).then_some(*id)
    }

    /// Gives a sender's first entry another try, if it is parked for funds or behind a rival.
    pub(super) fn wake_first_of(&mut self, address: &Address) {
        let first = self.senders.get(address).map(|it| it.by_nonce[0].1);
        if let Some(id) = first.filter(|id| self.entries[id].stage == Stage::Parked(Lack::Funds)) {
            self.queue(&id);
        }
    }

    /// Wakes what a final block may have unblocked, and gives up what has been parked for too long.
    pub(super) fn wake_after(&mut self, transfers: &[Identified], has_skipped: bool) {
        let mut changed = BTreeMap::<Address, usize>::new();
        if has_skipped {
            // The blocks that were skipped may have changed any account.
            let parked = self.senders.iter().filter(|(_, it)| it.parked > 0);
            changed.extend(parked.map(|(address, _)| (*address, self.config.per_sender)));
            self.senders.values_mut().for_each(|it| (it.is_read, it.is_doubted) = (false, true));
            self.doubted = self.senders.keys().map(|address| (self.clock, *address)).collect();
        }
        let may_wake = self.parked[Lack::Funds as usize].len() + self.passed.len() > 0;
        for transfer in records(transfers).take_while(|_| may_wake).filter(|it| !it.is_note()) {
            for address in [transfer.from, transfer.to] {
                if self.senders.get(&address).is_some_and(|sender| sender.parked > 0) {
                    *changed.entry(address).or_default() += WOKEN_A_TRANSFER;
                }
            }
            let made = (transfer.to, TransferId([0; 32]))..=(transfer.to, TransferId([255; 32]));
            for (_, id) in Vec::from_iter(self.absent.extract_if(made, |_| true)) {
                let from = self.entries[&id].transfer.from;
                self.restore_rivals(&from);
                changed.entry(from).or_insert(1);
            }
        }
        for (address, most) in changed {
            let ids = self.senders[&address].by_nonce.iter().map(|(_, id)| id);
            let wakes = |id: &&TransferId| match self.entries[*id].stage {
                Stage::Parked(lack) => lack == Lack::Funds || has_skipped,
                _ => false,
            };
            Vec::from_iter(ids.filter(wakes).take(most).copied())
                .iter()
                .for_each(|id| self.queue(id));
        }
        let is_old =
            |((since, _), _): &(&(u64, u64), _)| since + self.config.parked_blocks <= self.clock;
        let expired = self.parked.iter().flat_map(|list| list.iter().take_while(is_old));
        self.discard_all(expired.map(|(_, id)| *id).collect(), Dropped::Expired);
    }
}
