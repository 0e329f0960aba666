//! Transfers that this node takes on for a peer that cannot reach the leaders.
//!
//! Anyone can claim to be such a peer, and its junk would count against this node at the leaders. So a
//! transfer is adopted only if it would apply after its sender's others, and into a small room, which is
//! tiny once adopted transfers have turned into junk. Beyond that a peer earns room by transfers that
//! become final, so that a sentry soon has all that it needs. Nothing that is parked here wakes by being handed over, or two nodes could keep it alive for ever.

use foldhash::HashMap;
use kestrel_ledger::{Account, Address, Transfer, Unit};

use super::{Client, History, Identified, Origin, Outbox, Queue, last_nonce, records, units};
use crate::{
    params::{
        ADOPTED, ADOPTED_A_FINAL, ADOPTED_AFTER_JUNK, ADOPTED_ROOMS, FINAL_TO_A_PARKED,
        JUNK_PENALTY_BLOCKS, MERIT_BLOCKS,
    },
    select::Accounts,
};

/// The adopted transfers that were parked since the last block, and until when the room is tiny.
#[derive(Default)]
pub(super) struct Penalty {
    pub parked: usize,
    until: u64,
}

impl Penalty {
    pub fn on_final(&mut self, clock: u64) {
        if std::mem::take(&mut self.parked) >= ADOPTED_AFTER_JUNK {
            self.until = clock + JUNK_PENALTY_BLOCKS;
        }
    }
}

impl Outbox {
    /// How many more transfers may be adopted from this peer.
    pub fn adoption_room(&self, origin: Origin) -> usize {
        let room = if self.clock < self.penalty.until { ADOPTED_AFTER_JUNK } else { ADOPTED };
        let share = self.share_of(origin, room);
        let spare = (self.config.capacity / 2).saturating_sub(self.queued());
        share.saturating_sub(self.queued_for(Client::Peer(origin))).min(spare)
    }

    /// Whether so many more of this peer's transfers may be taken as a client's are, after a sample.
    pub fn has_earned(&self, origin: Origin, more: usize) -> bool {
        self.queues.get(&Client::Peer(origin)).is_some_and(|queue| {
            // A peer that has earned as much as a stranger gets is believed for that part of its room too.
            let room =
                earned(queue) + if earned(queue) >= ADOPTED { ADOPTED + Unit::LONGEST } else { 0 };
            queue.len() + more <= room && FINAL_TO_A_PARKED * queue.junk <= queue.merit
        })
    }

    /// A peer's part of `room`, and what it has earned beside that.
    fn share_of(&self, origin: Origin, room: usize) -> usize {
        let others = self
            .queues
            .of_peers()
            .filter(|(client, queue)| **client != Client::Peer(origin) && queue.len() > 0);
        let unearned = others.map(|(_, it)| it.len().saturating_sub(earned(it)));
        let (peers, held) = unearned.fold((1, 0), |(n, held), it| (n + 1, held + it));
        // Peers that came early hold more than a share, until their transfers leave.
        let part = (room / peers).max(1).min((ADOPTED_ROOMS * room).saturating_sub(held));
        part + self.queues.get(&Client::Peer(origin)).map_or(0, earned)
    }

    /// Takes on those of a peer's transfers that would apply, as far as there is room. Returns how many.
    pub fn adopt(
        &mut self,
        origin: Origin,
        batch: Vec<Identified>,
        accounts: &Accounts,
        history: &History,
    ) -> usize {
        let mut sorted = Vec::from_iter(units(&batch));
        sorted.sort_by_key(|unit| unit[0].1.nonce);
        let (mut senders, mut batch) = (HashMap::default(), Vec::new());
        let room = self.adoption_room(origin);
        for unit in sorted {
            let (id, Transfer { from, .. }) = &unit[0];
            let sender = senders.entry(*from);
            let sender = sender.or_insert_with(|| self.after_queued(from, accounts, history));
            let held = sender.filter(|_| !self.holds(id) && batch.len() < room);
            if let Some(rest) = held.and_then(|held| after(held, records(unit), accounts)) {
                *sender = Some(rest);
                batch.extend_from_slice(unit);
            }
        }
        self.add(Client::Peer(origin), &batch, accounts, history).unwrap_or(0)
    }

    /// A sender's account once its queued transfers have applied, as far as they do.
    fn after_queued(&self, from: &Address, read: &Accounts, history: &History) -> Option<Account> {
        let mut sender = *read.known.get(from)?;
        sender.nonce = history.next_nonce(from).unwrap_or(0).max(sender.nonce);
        let ids = self.senders.get(from).into_iter().flat_map(|it| &it.by_nonce);
        let queued = ids.map(|(_, id)| &self.entries[id]).filter(|entry| !entry.is_parked());
        Some(queued.fold(sender, |sender, it| after(sender, it.records(), read).unwrap_or(sender)))
    }
}

fn earned(queue: &Queue) -> usize {
    queue.merit * ADOPTED_A_FINAL / MERIT_BLOCKS
}

/// The sender's account after this unit, if that applies.
fn after<'a>(
    sender: Account,
    unit: impl Iterator<Item = &'a Transfer>,
    accounts: &Accounts,
) -> Option<Account> {
    let unit = Vec::from_iter(unit.copied());
    let [needed, spent] = accounts.fees.needs(&unit, |to| accounts.absent.contains(to))?;
    let (balance, nonce) = (sender.balance.checked_sub(spent)?, last_nonce(&unit).checked_add(1)?);
    let applies = unit[0].nonce == sender.nonce && needed <= sender.balance;
    applies.then_some(Account { balance, nonce })
}
