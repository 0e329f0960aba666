//! Whether a batch fits in the outbox, and what gives way to it.
//!
//! Parked transfers give way to any. Queued ones would never leave without their sender's next nonce, so
//! a batch that brings it may take the sender beyond its bound. If even that is too little, or the pool is
//! full, the sender's furthest give way. The batch's own never do, since it is answered as accepted.

use foldhash::{HashMap, HashSet};
use kestrel_ledger::{Address, Transfer, TransferId};

use super::{Client, History, Identified, Outbox};
use crate::{Dropped, Full, params::OF_FREE_ROOM, select::Accounts};

/// A batch with a sender's next nonce may bring it to so many times its bound.
const BOUNDS_FOR_THE_NEXT: usize = 2;

/// The senders that a batch takes beyond a bound.
#[derive(Default)]
pub(super) struct Crowding {
    /// Each with the number of queued entries that it may keep.
    queued: Vec<(Address, usize)>,
    parked: Vec<Address>,
    /// All of the batch, if any sender is in `queued`.
    spared: HashSet<TransferId>,
}

impl Outbox {
    /// What must be evicted once the batch is in, unless it does not fit.
    pub(super) fn room_for(
        &self,
        client: Client,
        batch: &[&Identified],
        claimed: &[TransferId],
        accounts: &Accounts,
        history: &History,
    ) -> Result<Crowding, Full> {
        let (free, most) =
            (self.config.capacity.saturating_sub(self.queued()), self.config.per_sender);
        let is_full = batch.len() > free || self.queued_for(client) > OF_FREE_ROOM * free;
        let mut growth = HashMap::<Address, (usize, &Transfer)>::default();
        for (_, transfer) in batch {
            let (count, lowest) = growth.entry(transfer.from).or_insert((0, transfer));
            *count += 1;
            *lowest = std::cmp::min_by_key(*lowest, transfer, |it| it.nonce);
        }
        let mut crowding = Crowding::default();
        for (address, (growth, lowest)) in growth {
            let sender = self.senders.get(&address);
            let (held, parked) = sender.map_or((0, 0), |it| (it.by_nonce.len(), it.parked));
            if is_full || held - parked + growth > most {
                let is_awaited = matches!(client, Client::Api(_))
                    && history.next_nonce(&address) == Some(lowest.nonce)
                    && !accounts.refutes(lowest)
                    && self.first_queued(&address).is_some_and(|first| lowest.nonce < first);
                let full = if is_full { Full::Pool } else { Full::Sender(address) };
                if !is_awaited {
                    return Err(full);
                }
                if crowding.spared.is_empty() {
                    crowding.spared.extend(batch.iter().map(|(id, _)| id).chain(claimed));
                }
                let kept =
                    if is_full { held - parked } else { most.saturating_mul(BOUNDS_FOR_THE_NEXT) };
                let excess = (held - parked + growth).saturating_sub(kept);
                if self.furthest(&address, false, excess, &crowding.spared).len() < excess {
                    return Err(full);
                }
                crowding.queued.push((address, kept));
            }
            crowding.parked.extend((held + growth > most).then_some(address));
        }
        Ok(crowding)
    }

    /// The lowest nonce of a sender that is being forwarded.
    fn first_queued(&self, address: &Address) -> Option<u64> {
        let mut held = self.senders.get(address)?.by_nonce.iter();
        held.find(|(_, id)| !self.entries[id].is_parked).map(|(nonce, _)| *nonce)
    }

    /// Brings those senders within their bounds, and then the whole outbox, by what was parked longest.
    pub(super) fn evict(&mut self, crowding: Crowding) {
        for (address, kept) in crowding.queued {
            let sender = &self.senders[&address];
            let excess = (sender.by_nonce.len() - sender.parked).saturating_sub(kept);
            for id in self.furthest(&address, false, excess, &crowding.spared) {
                self.discard(id, Dropped::Evicted);
            }
        }
        for address in crowding.parked {
            let excess =
                self.senders[&address].by_nonce.len().saturating_sub(self.config.per_sender);
            for id in self.furthest(&address, true, excess, &HashSet::default()) {
                self.discard(id, Dropped::Evicted);
            }
        }
        while self.entries.len() > self.config.capacity
            && let Some(&id) = self.parked.values().next()
        {
            self.discard(id, Dropped::Evicted);
        }
    }

    fn furthest(
        &self,
        address: &Address,
        is_parked: bool,
        most: usize,
        spared: &HashSet<TransferId>,
    ) -> Vec<TransferId> {
        let ids = self.senders[address].by_nonce.iter().rev().map(|(_, id)| *id);
        let ids = ids.filter(|id| self.entries[id].is_parked == is_parked && !spared.contains(id));
        ids.take(most).collect()
    }
}
