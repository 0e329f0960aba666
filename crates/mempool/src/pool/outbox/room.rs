//! Whether a batch fits in the outbox, and what gives way to it.
//!
//! Parked transfers give way to any, and queued ones to none. Those would never leave without their sender's
//! next nonce, so a batch that brings it may go beyond each bound by one sender's. Alone, it always fits:
//! a sender has only one.

use foldhash::HashMap;
use kestrel_ledger::{Address, Transfer};

use super::{Client, History, Identified, Outbox};
use crate::{Dropped, Full, params::OF_FREE_ROOM, select::Accounts};

impl Outbox {
    /// The senders that the batch takes beyond their bound, unless it does not fit.
    pub(super) fn room_for(
        &self,
        client: Client,
        batch: &[&Identified],
        accounts: &Accounts,
        history: &History,
    ) -> Result<Vec<Address>, Full> {
        let mut growth = HashMap::<Address, (usize, &Transfer)>::default();
        for (_, transfer) in batch {
            let (count, lowest) = growth.entry(transfer.from).or_insert((0, transfer));
            *count += 1;
            *lowest = std::cmp::min_by_key(*lowest, transfer, |it| it.nonce);
        }
        let (most, mut crowded) = (self.config.per_sender, Vec::new());
        for (address, (growth, lowest)) in growth {
            let sender = self.senders.get(&address);
            let (held, parked) = sender.map_or((0, 0), |it| (it.by_nonce.len(), it.parked));
            let fits = |extra: usize| {
                let free = self.config.capacity.saturating_add(extra).saturating_sub(self.queued());
                if batch.len() > free || self.queued_for(client) > free.saturating_mul(OF_FREE_ROOM)
                {
                    Err(Full::Pool)
                } else if held - parked + growth > most.saturating_add(extra) {
                    Err(Full::Sender(address))
                } else {
                    Ok(())
                }
            };
            if let Err(full) = fits(0) {
                let is_awaited = matches!(client, Client::Api(_))
                    && history.next_nonce(&address) == Some(lowest.nonce)
                    && !accounts.refutes(lowest)
                    && self.first_queued(&address).is_some_and(|first| lowest.nonce < first);
                if !is_awaited {
                    return Err(full);
                } else if batch.len() > 1 {
                    fits(most)?;
                }
            }
            crowded.extend((held + growth > most).then_some(address));
        }
        Ok(crowded)
    }

    /// The lowest nonce of a sender that is being forwarded.
    fn first_queued(&self, address: &Address) -> Option<u64> {
        let mut held = self.senders.get(address)?.by_nonce.iter();
        held.find(|(_, id)| !self.entries[id].is_parked).map(|(nonce, _)| *nonce)
    }

    /// Brings those senders within their bounds, and then the whole outbox, by what was parked longest.
    pub(super) fn evict(&mut self, crowded: Vec<Address>) {
        for address in crowded {
            let held = &self.senders[&address].by_nonce;
            let parked =
                held.iter().rev().map(|(_, id)| *id).filter(|id| self.entries[id].is_parked);
            for id in Vec::from_iter(parked.take(held.len().saturating_sub(self.config.per_sender)))
            {
                self.discard(id, Dropped::Evicted);
            }
        }
        while self.entries.len() > self.config.capacity
            && let Some(&id) = self.parked.values().next()
        {
            self.discard(id, Dropped::Evicted);
        }
    }
}
