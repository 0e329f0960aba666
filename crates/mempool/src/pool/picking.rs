//! One draft's way through the inbox.
//!
//! A sender's nonces may come through different peers, in any order. So a transfer that does not apply
//! is kept, and is handed out again if the nonce before it is chosen.

use std::{cell::LazyCell, collections::VecDeque, sync::Arc};

use foldhash::{HashMap, HashSet};
use kestrel_ledger::{Address, Transfer, TransferId};

use super::{
    history::{History, Spent},
    inbox::{Inbox, Source},
    outbox::{Cursor, Outbox},
};

pub(crate) struct Picking {
    /// The block's ancestors that are not final yet.
    pending: Arc<Spent>,
    own: Cursor,
    /// All that was handed out, each with its lane until that has been charged for a refusal.
    taken: HashMap<TransferId, Option<Source>>,
    refused: HashMap<(Address, u64), Vec<Transfer>>,
    again: VecDeque<Transfer>,
}

impl Picking {
    pub fn after(pending: impl Into<Arc<Spent>>) -> Self {
        let (own, taken, refused, again) = Default::default();
        Self { pending: pending.into(), own, taken, refused, again }
    }

    /// Makes room for about so many transfers, which would otherwise happen under the pool's lock.
    pub fn expecting(mut self, transfers: usize) -> Self {
        self.taken.reserve(transfers);
        self
    }

    /// The next candidates, `most` at most. The work is in proportion to their number.
    pub(super) fn take(
        &mut self,
        most: usize,
        inbox: &mut Inbox,
        outbox: &mut Outbox,
        history: &History,
    ) -> Vec<Transfer> {
        let is_done = |id: &_, it: &_| self.pending.covers(it) || self.taken.contains_key(id);
        let own = outbox.load(&mut self.own, most.saturating_sub(inbox.own_waiting()), is_done);
        let own = Vec::from_iter(own.into_iter().map(|(_, transfer)| transfer));
        inbox.add(None, (history.round, outbox.queued()), &own, history);

        // Second tries get half, since they may be junk that one valid transfer has brought back.
        let mut taken =
            inbox.take(most - self.again.len().min(most / 2), history, |source, id, it| {
                let is_new = !self.pending.covers(it) && !self.taken.contains_key(id);
                is_new && self.taken.insert(*id, Some(source)).is_none()
            });
        taken.extend(self.again.drain(..self.again.len().min(most - taken.len())));
        taken
    }

    /// The lanes of those `valid` transfers that were not `chosen`. They will not be charged for a refusal.
    pub fn excuse(&mut self, valid: &[Transfer], chosen: &[Transfer]) -> Vec<Source> {
        let chosen = LazyCell::new(|| HashSet::from_iter(chosen.iter().map(Transfer::id)));
        let left = valid.iter().map(Transfer::id).filter(|id| !chosen.contains(id));
        left.filter_map(|id| self.taken.get_mut(&id)?.take()).collect()
    }

    /// Notes that only the `chosen` of these `candidates` applied. Returns the lanes of the others.
    pub fn on_selected(&mut self, candidates: &[Transfer], chosen: &[Transfer]) -> Vec<Source> {
        let (mut rest, mut sources) = (chosen.iter().peekable(), Vec::new());
        for transfer in candidates.iter().filter(|it| rest.next_if_eq(it).is_none()) {
            sources.extend(self.taken.get_mut(&transfer.id()).and_then(Option::take));
            self.refused.entry((transfer.from, transfer.nonce)).or_default().push(*transfer);
        }
        for Transfer { from, nonce, .. } in chosen {
            if self.refused.is_empty() {
                break;
            }
            let later = (nonce.saturating_add(1)..u64::MAX).map(|nonce| (*from, nonce));
            self.again.extend(later.map_while(|next| self.refused.remove(&next)).flatten());
        }
        sources
    }
}

/// Puts each sender's transfers in the order of their nonces, in the places that it has.
pub(crate) fn in_order(mut transfers: Vec<Transfer>) -> Vec<Transfer> {
    let (mut highest, mut places) = (HashMap::default(), HashMap::<_, Vec<usize>>::default());
    highest.reserve(transfers.len());
    for Transfer { from, nonce, .. } in &transfers {
        if highest.insert(from, nonce).is_some_and(|earlier| earlier > nonce) {
            places.entry(*from).or_default();
        }
    }
    if places.is_empty() {
        return transfers;
    }
    for (at, transfer) in transfers.iter().enumerate() {
        places.get_mut(&transfer.from).into_iter().for_each(|places| places.push(at));
    }
    for places in places.into_values() {
        let mut own = Vec::from_iter(places.iter().map(|at| transfers[*at]));
        own.sort_by_key(|transfer| transfer.nonce);
        places.into_iter().zip(own).for_each(|(at, transfer)| transfers[at] = transfer);
    }
    transfers
}
