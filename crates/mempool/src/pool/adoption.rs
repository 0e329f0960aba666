//! Transfers that this node takes into its outbox for a peer that cannot reach the leaders.
//!
//! Anyone can claim to be such a peer, so it gets less than a client. A transfer is adopted only if it
//! would apply after its sender's others in the outbox. Adopted transfers have a small room, which the
//! peers share equally. And none wakes from being parked here because a peer sends it again, so nodes
//! that hand transfers to each other cannot keep one alive.
//!
//! A sender can still turn what was adopted into junk, by spending its funds through another node. That
//! junk stands ahead of our own clients, so a node that has met much of it makes the room tiny.

use std::collections::HashMap;

use kestrel_ledger::{Account, Address, Transfer, TransferId};

use super::{Identified, Origin, Pool, Subpool};
use crate::{
    params::{ADOPTED, ADOPTED_AFTER_JUNK, ADOPTED_ROOMS, JUNK_PENALTY_BLOCKS},
    select::Accounts,
};

#[derive(Default)]
pub(super) struct Adopted {
    /// What each peer has in the outbox, as of the last final block.
    ids: HashMap<Origin, Vec<TransferId>>,
    /// By the pool's clock.
    penalty_until: u64,
}

impl Pool {
    /// How many more transfers may be adopted from this peer.
    pub fn adoption_room(&self, origin: Origin) -> usize {
        let Adopted { ids, penalty_until } = &self.adopted;
        let room = if self.clock < *penalty_until { ADOPTED_AFTER_JUNK } else { ADOPTED };
        let own = ids.get(&origin).map(Vec::len);
        let share = (room / (ids.len() + usize::from(own.is_none()))).max(1);
        // Peers that came early hold more than a share, until their transfers leave.
        let left = (ADOPTED_ROOMS * room).saturating_sub(self.adopted_count());
        let spare = (self.config.capacity / 2).saturating_sub(self.entries.outbox.len());
        share.saturating_sub(own.unwrap_or(0)).min(left).min(spare)
    }

    /// How many of the outbox's transfers are adopted. Clients are not held back for those.
    pub(super) fn adopted_count(&self) -> usize {
        self.adopted.ids.values().map(Vec::len).sum()
    }

    /// Whether the transfer is neither plainly void nor this node's concern already.
    pub fn may_adopt(&self, (id, transfer): &Identified) -> bool {
        let is_own = matches!(self.entries.subpool_of(id), Some(Subpool::Outbox | Subpool::Parked));
        !is_own && !self.is_void(transfer)
    }

    /// Takes on those of a peer's transfers that would apply, as far as there is room.
    pub fn adopt(&mut self, origin: Origin, mut batch: Vec<Identified>, accounts: &Accounts) {
        batch.sort_by_key(|(_, transfer)| transfer.nonce);
        let (mut room, mut senders) = (self.adoption_room(origin), HashMap::new());
        for it @ (id, transfer) in batch {
            let from = transfer.from;
            let sender = senders.entry(from).or_insert_with(|| self.after_outbox(&from, accounts));
            if room > 0
                && self.may_adopt(&it)
                && let Some(rest) = sender.and_then(|sender| after(sender, &transfer, accounts))
                && self.add_own(None, &[it], accounts).is_ok()
            {
                self.adopted.ids.entry(origin).or_default().push(id);
                (*sender, room) = (Some(rest), room - 1);
            }
        }
    }

    /// A sender's account once its transfers in the outbox have applied, as far as they do.
    fn after_outbox(&self, address: &Address, accounts: &Accounts) -> Option<Account> {
        let mut sender = *accounts.known.get(address)?;
        sender.nonce = self.nonces.get(address).map_or(0, |(next, _)| next).max(sender.nonce);
        for (nonce, id) in self.entries.senders.get(address).iter().flat_map(|it| &it.active) {
            if *nonce == sender.nonce && self.entries.subpool_of(id) == Some(Subpool::Outbox) {
                let transfer = &self.entries.indexed(id).transfer;
                sender = after(sender, transfer, accounts).unwrap_or(sender);
            }
        }
        Some(sender)
    }

    /// Gives the peers back the room of their transfers that have left the outbox.
    pub(super) fn release_adopted(&mut self) {
        let (entries, mut parked) = (&self.entries, 0);
        self.adopted.ids.retain(|_, ids| {
            ids.retain(|id| {
                let subpool = entries.subpool_of(id);
                parked += usize::from(subpool == Some(Subpool::Parked));
                subpool == Some(Subpool::Outbox)
            });
            !ids.is_empty()
        });
        if parked >= ADOPTED_AFTER_JUNK {
            self.adopted.penalty_until = self.clock + JUNK_PENALTY_BLOCKS;
        }
    }
}

/// The sender's account after this transfer, if that applies.
fn after(sender: Account, transfer: &Transfer, accounts: &Accounts) -> Option<Account> {
    let cost = accounts.fees.cost(transfer.amount, accounts.absent.contains(&transfer.to))?;
    let (balance, nonce) = (sender.balance.checked_sub(cost)?, sender.nonce.checked_add(1)?);
    (transfer.nonce == sender.nonce).then_some(Account { balance, nonce })
}
