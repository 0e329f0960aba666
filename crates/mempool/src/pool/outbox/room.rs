//! Whether a batch fits in the outbox, and what gives way to it.
//!
//! Parked transfers give way to any, and those that are [due](super::order) to none. A quarter of the room is
//! kept for those: the less of it is left, the more of a batch must be due. To refuse loses nothing, so early
//! transfers that were accepted give way only where that has not been enough.
//!
//! A sender's transfers would never leave without its next nonce, so a batch that brings it may go
//! beyond the sender's bound by as much again. Alone, it always fits: a sender has only one.

use foldhash::HashMap;
use kestrel_ledger::{Address, Transfer, TransferId};

use super::{Client, History, Identified, Outbox, last_nonce, records};
use crate::{
    Dropped, Full,
    params::{KEPT_FOR_DUE, OF_FREE_ROOM},
    select::Accounts,
};

impl Outbox {
    /// The senders that the batch takes beyond their bound, unless it does not fit.
    pub(super) fn room_for(
        &self,
        client: Client,
        batch: &[&[Identified]],
        accounts: &Accounts,
        history: &History,
    ) -> Result<Vec<Address>, Full> {
        let is_awaited = |unit: &[Identified]| {
            let it = &unit[0].1;
            matches!(client, Client::Api(_))
                && history.next_nonce(&it.from) == Some(it.nonce)
                && !accounts.refutes(records(unit))
                && self.has_only_later_queued(it)
        };
        let is_sole_next = || matches!(batch, [only] if is_awaited(only));
        if !self.has_room(client, batch, accounts, history) && !is_sole_next() {
            return Err(Full::Pool);
        }
        let mut growth = HashMap::<Address, (usize, &[Identified])>::default();
        for &unit in batch {
            let (count, lowest) = growth.entry(unit[0].1.from).or_insert((0, unit));
            *count += 1;
            *lowest = std::cmp::min_by_key(*lowest, unit, |it| it[0].1.nonce);
        }
        let (most, mut crowded) = (self.config.per_sender, Vec::new());
        for (address, (growth, lowest)) in growth {
            let sender = self.senders.get(&address);
            let (held, parked) = sender.map_or((0, 0), |it| (it.by_nonce.len(), it.parked));
            let excess = (held - parked + growth).saturating_sub(most);
            if excess > 0 && !is_sole_next() && (excess > most || !is_awaited(lowest)) {
                return Err(Full::Sender(address));
            }
            crowded.extend((held + growth > most).then_some(address));
        }
        Ok(crowded)
    }

    /// Whether a client has so little room left that a batch of this size may be refused.
    pub fn is_tight(&self, client: Client, batch: usize) -> bool {
        let free = self.config.capacity.saturating_sub(self.size - self.parked_size[0]);
        free < batch.max(self.config.capacity / KEPT_FOR_DUE)
            || self.queued_for(client) > free.saturating_mul(OF_FREE_ROOM)
    }

    fn has_room(
        &self,
        client: Client,
        batch: &[&[Identified]],
        accounts: &Accounts,
        history: &History,
    ) -> bool {
        let size: usize = batch.iter().map(|unit| unit.len()).sum();
        if batch.is_empty() || !self.is_tight(client, size) {
            return true;
        }
        let (capacity, queue) = (self.config.capacity, self.queues.get(&client));
        let (kept, free) = (capacity / KEPT_FOR_DUE, capacity.saturating_sub(self.queued()));
        let fits =
            |held: usize, free: usize| size <= free && held <= free.saturating_mul(OF_FREE_ROOM);
        let funded = batch.iter().copied().filter(|unit| !accounts.refutes(records(unit)));
        let [due, early] = self.count_due_and_early(client, funded.collect(), history);
        // A client may have no batch that is all due, if it shuffles its transfers.
        let is_stalled = queue.is_none_or(|it| it.moves_until <= self.clock);
        if due == size || due > 0 && is_stalled {
            return fits(
                queue.map_or(0, |it| it.due_size),
                free.max(kept.saturating_sub(self.due())),
            );
        }
        // Or another client's junk would keep out all that is early.
        let behind = self.behind.get(&client).copied().unwrap_or(0);
        let has_few = behind * self.behind.len() * KEPT_FOR_DUE < capacity;
        fits(self.queued_for(client), free)
            && (has_few || early * kept <= size * free.saturating_sub(self.parked_size[1]))
    }

    /// How many records of these would be due, and how many early.
    fn count_due_and_early(
        &self,
        client: Client,
        mut units: Vec<&[Identified]>,
        history: &History,
    ) -> [usize; 2] {
        units.sort_unstable_by_key(|it| (it[0].1.from, it[0].1.nonce));
        let mut counts = [0; 2];
        for own in units.chunk_by(|a, b| a[0].1.from == b[0].1.from) {
            let Transfer { from, nonce, .. } = &own[0][0].1;
            let sender = self.senders.get(from);
            let known = sender.and_then(|it| it.reach(self.clock, self.daring));
            let overdraft = sender.and_then(|it| it.overdraft).unwrap_or(u64::MAX);
            let after = |nonce: u64| nonce.saturating_add(1).min(overdraft);
            let lowest = sender.map_or(*nonce, |it| it.by_nonce[0].0);
            let mut reach = known.max(history.outlook(from).0).unwrap_or(lowest);
            if let Some(last) = sender.and_then(|it| it.by_nonce.get(it.in_line.checked_sub(1)?))
                && self.entries[&last.1].client == client
            {
                reach = reach.max(after(last_nonce(self.entries[&last.1].records())));
            }
            for unit in own {
                let is_due = unit[0].1.nonce <= reach;
                counts[usize::from(!is_due)] += unit.len();
                if is_due {
                    reach = reach.max(after(last_nonce(records(unit))));
                }
            }
        }
        counts
    }

    /// Whether transfers of its sender are being forwarded, and all of those have higher nonces.
    fn has_only_later_queued(&self, it: &Transfer) -> bool {
        self.senders.get(&it.from).is_some_and(|sender| {
            let up_to = sender.end_of(it.nonce);
            (up_to..sender.by_nonce.len()).contains(&sender.parked)
                && sender.by_nonce.range(..up_to).all(|(_, id)| self.entries[id].is_parked())
        })
    }

    /// Makes room to queue so many. The clients with the most early transfers lose their newest.
    pub(super) fn evict_early(&mut self, newcomers: usize) {
        while let excess @ 1.. = (self.queued() + newcomers).saturating_sub(self.config.capacity)
            && let Some(queue) = self.queues.with_most_early()
        {
            let mut freed = 0;
            let is_needed = |id: &&_| {
                freed += self.entries[*id].size();
                freed < excess + self.entries[*id].size()
            };
            let newest = queue.early.values().rev().take_while(is_needed);
            self.discard_all(newest.copied().collect(), Dropped::Evicted);
        }
    }

    /// Brings those senders within their bounds, and then the whole outbox, by what is parked.
    pub(super) fn evict_parked(&mut self, crowded: Vec<Address>) {
        for address in crowded {
            let Some(sender) = self.senders.get(&address) else { continue };
            let held = &sender.by_nonce;
            let parked =
                held.iter().rev().map(|(_, id)| *id).filter(|id| self.entries[id].is_parked());
            let excess = held.len().saturating_sub(self.config.per_sender).min(sender.parked);
            self.discard_all(parked.take(excess).collect(), Dropped::Evicted);
        }
        let mut size = self.size;
        let is_needed = |id: &&TransferId| {
            let left = size - self.entries[*id].size();
            std::mem::replace(&mut size, left) > self.config.capacity
        };
        let oldest = self.parked.iter().flat_map(|it| it.values()).take_while(is_needed);
        self.discard_all(oldest.copied().collect(), Dropped::Evicted);
    }
}
