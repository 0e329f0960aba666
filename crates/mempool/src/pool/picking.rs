//! One draft's way through the inbox.
//!
//! A sender's nonces may come through different peers, in any order. So a transfer that does not apply
//! is kept, and is handed out again if the nonce before it is chosen.

use std::{cell::LazyCell, sync::Arc};

use foldhash::{HashMap, HashSet};
use kestrel_ledger::{Address, Transfer, TransferId, Unit};

use super::{
    batch::last_nonce,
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
    again: Vec<Transfer>,
}

impl Picking {
    pub fn after(pending: impl Into<Arc<Spent>>) -> Self {
        let (own, taken, refused, again) = Default::default();
        Self { pending: pending.into(), own, taken, refused, again }
    }

    /// With the `share` of an outbox that has a backlog, it takes last what the next leader is being sent. Its parent has this `height`.
    pub(super) fn sharing(mut self, share: Option<usize>, height: u64) -> Self {
        (self.own.share, self.own.puts_last) = (share, share.map(|_| 1 - height as usize % 2));
        self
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
        let own = Vec::from_iter(own.into_iter().map(|(_, record)| record));
        inbox.add(None, (history.round, outbox.queued()), &own, history);

        // Second tries get half, since they may be junk that one valid transfer has brought back.
        let mut taken = inbox.take(
            most - Unit::within(&self.again, most / 2).len(),
            history,
            |source, id, it| {
                let is_new = !self.pending.covers(it) && !self.taken.contains_key(id);
                is_new && self.taken.insert(*id, Some(source)).is_none()
            },
        );
        let again = Unit::within(&self.again, most - taken.len()).len();
        taken.extend(self.again.drain(..again));
        taken
    }

    /// The lanes of those `valid` transfers that were not `chosen`. They will not be charged for a refusal.
    pub fn excuse(&mut self, valid: &[Transfer], chosen: &[Transfer]) -> Vec<Source> {
        let chosen = LazyCell::new(|| HashSet::from_iter(chosen.iter().map(Transfer::id)));
        let left = valid.iter().map(Transfer::id).filter(|id| !chosen.contains(id));
        left.filter_map(|id| self.taken.get_mut(&id)?.take()).collect()
    }

    /// Notes that only the `chosen` of these `candidates` applied. Returns the lane of each other record.
    pub fn on_selected(&mut self, candidates: &[Transfer], chosen: &[Transfer]) -> Vec<Source> {
        let mut sources = Vec::new();
        for unit in left_out(candidates, chosen) {
            let source = self.taken.get_mut(&unit.id()).and_then(Option::take);
            sources.extend(unit.records().iter().filter_map(|_| source));
            self.refused.entry((unit.sender(), unit.nonce())).or_default().extend(unit.records());
        }
        for unit in Unit::all(chosen) {
            if self.refused.is_empty() {
                break;
            }
            let mut last = last_nonce(unit.records());
            while let Some(next) = self.refused.remove(&(unit.sender(), last.saturating_add(1))) {
                last = Unit::all(&next).next().map_or(last, |it| last_nonce(it.records()));
                self.again.extend(next);
            }
        }
        sources
    }
}

/// The units of `candidates` that are not among the `chosen`, which are in the same order.
pub(crate) fn left_out<'a>(
    candidates: &'a [Transfer],
    mut chosen: &'a [Transfer],
) -> impl Iterator<Item = Unit<'a>> {
    Unit::all(candidates)
        .filter(move |unit| chosen.strip_prefix(unit.records()).map(|rest| chosen = rest).is_none())
}

/// Puts each sender's units in the order of their nonces, in the places that it has. Of rivals, which came from
/// different nodes, a cancel goes first.
pub(crate) fn in_order(transfers: Vec<Transfer>) -> Vec<Transfer> {
    let (mut highest, mut places) = (HashMap::default(), HashMap::<_, Vec<usize>>::default());
    highest.reserve(transfers.len());
    for Transfer { from, nonce, .. } in transfers.iter().filter(|it| !it.is_note()) {
        if highest.insert(from, nonce).is_some_and(|earlier| earlier >= nonce) {
            places.entry(*from).or_default();
        }
    }
    if places.is_empty() {
        return transfers;
    }
    let mut units = Vec::from_iter(Unit::all(&transfers));
    for (at, unit) in units.iter().enumerate() {
        places.get_mut(&unit.sender()).into_iter().for_each(|places| places.push(at));
    }
    for places in places.into_values() {
        let mut own = Vec::from_iter(places.iter().map(|at| units[*at]));
        own.sort_by_key(|unit| (unit.nonce(), !unit.is_cancel()));
        places.into_iter().zip(own).for_each(|(at, unit)| units[at] = unit);
    }
    units.into_iter().flat_map(Unit::records).copied().collect()
}
