//! How a leader divides its room and its block among the peers that forward to it.
//!
//! Each peer says how long its backlog is, and gets that part of the whole. Queues that are served
//! in proportion to their lengths have equal waits, so a busy node's clients wait no longer than a
//! quiet one's. But a peer can lie, so nobody gets less than an equal part either. The parts add up
//! to two at most, so lies leave an honest peer half of an equal share of a block. And a peer
//! whose whole backlog fits in an equal share goes first, so that lies cannot make it fall behind.

use std::{cmp::Reverse, collections::BinaryHeap};

use foldhash::HashMap;
use kestrel_ledger::{Address, Transfer};

use super::{Entry, Origin, Pool};

/// How many blocks' worth a leader takes from its peers: two that are not final yet, and its own.
/// To take a whole backlog would make the chain slower the further it was behind.
const BLOCKS_TAKEN: usize = 3;
/// However small blocks have to be, hundreds of peers must each have room for a few transfers.
const LEAST_ROOM: usize = 18_000;

/// For each sender in the blocks that are not final yet, its next nonce after them.
pub(crate) type Pending = HashMap<Address, u64>;

/// Some backlogs, summed up.
struct Backlogs {
    count: usize,
    total: usize,
}

impl Backlogs {
    fn of(backlogs: impl Iterator<Item = usize>) -> Self {
        let (count, total) = backlogs.fold((0, 0), |(count, total), it| (count + 1, total + it));
        Self { count, total }
    }

    /// The part of `whole` that goes to one of them.
    fn part(&self, backlog: usize, whole: usize) -> usize {
        (whole / self.count).max(whole * backlog / self.total.max(1))
    }
}

impl Pool {
    /// How many more transfers a peer may have here, if it says that it has this `backlog`.
    pub fn relay_room(&self, origin: Origin, backlog: usize) -> usize {
        let others = self.shelves.origins.iter().filter(|(other, _)| **other != origin);
        let backlogs = Backlogs::of(others.map(|(_, other)| other.backlog).chain([backlog]));
        let held = self.shelves.origins.get(&origin).map_or(0, |it| it.line.len());
        backlogs.part(backlog, self.room()).saturating_sub(held)
    }

    /// What the peers' parts are parts of.
    fn room(&self) -> usize {
        (BLOCKS_TAKEN * self.block_limit).max(LEAST_ROOM).min(self.config.capacity / 2)
    }

    /// Peers that came early were given larger parts than they have now. If that matters, they lose
    /// their newest entries, which they will offer again for a later turn.
    pub(super) fn trim_relayed(&mut self) {
        if self.shelves.relayed() <= 2 * self.room() {
            return;
        }
        let backlogs = Backlogs::of(self.shelves.origins.values().map(|peer| peer.backlog));
        let excess = self.shelves.origins.values().flat_map(|peer| {
            let excess = peer.line.len().saturating_sub(backlogs.part(peer.backlog, self.room()));
            peer.line.values().rev().take(excess).map(|entry| entry.id)
        });
        for id in excess.collect::<Vec<_>>() {
            self.shelves.take(&id);
        }
    }

    /// Up to `limit` transfers for a child of the `pending` blocks, each sender's in the order of
    /// their nonces. Every beginning of the list is divided as fairly as the whole.
    ///
    /// This is weighted fair queueing. Our own clients count as one more peer.
    pub fn candidates(&self, pending: &Pending, limit: usize) -> Vec<Transfer> {
        const WHOLE: usize = 1 << 20;
        let own = (&self.shelves.outbox, self.shelves.outbox.len());
        let peers = self.shelves.origins.values().map(|peer| (&peer.line, peer.backlog));
        let mut lines: Vec<_> = peers.chain([own]).filter(|(line, _)| !line.is_empty()).collect();
        // The map's order is random, and ties should go to the line that has waited longest.
        lines.sort_by_key(|(line, _)| line.keys().next().copied());
        let backlogs = Backlogs::of(lines.iter().map(|(_, backlog)| *backlog));

        let next_nonce = |sender| pending.get(sender).copied().unwrap_or(0);
        let mut lines: Vec<_> = (lines.into_iter())
            .map(|(line, backlog)| {
                let is_short = backlog.max(line.len()) <= limit / backlogs.count;
                let step = if is_short { 1 } else { WHOLE * WHOLE / backlogs.part(backlog, WHOLE) };
                let entries = line.values().map(Box::as_ref);
                (step, entries.filter(|it| it.transfer.nonce >= next_nonce(&it.transfer.from)))
            })
            .collect();
        let mut turns: BinaryHeap<_> =
            (0..lines.len()).map(|at| Reverse((lines[at].0, at))).collect();
        let (mut chosen, mut cursors) = (Vec::new(), HashMap::default());
        while chosen.len() < limit
            && let Some(Reverse((time, line))) = turns.pop()
        {
            let (step, entries) = &mut lines[line];
            let Some(entry) = entries.next() else { continue };
            turns.push(Reverse((time + *step, line)));
            chosen.push(self.lowest_left(entry, pending, &mut cursors));
        }
        chosen
    }

    /// An entry's turn goes to the lowest nonce that its sender has left, in whichever line that is.
    /// `cursors` says how far each sender's queue has been used.
    fn lowest_left(
        &self,
        entry: &Entry,
        pending: &Pending,
        cursors: &mut HashMap<Address, usize>,
    ) -> Transfer {
        let sender = entry.transfer.from;
        let queue = &self.shelves.senders[&sender].active;
        if queue.len() == 1 {
            return entry.transfer;
        }
        let cursor = cursors.entry(sender).or_insert_with(|| {
            let next = pending.get(&sender).copied().unwrap_or(0);
            queue.partition_point(|(nonce, _)| *nonce < next)
        });
        let (_, id) = &queue[*cursor];
        *cursor += 1;
        if *id == entry.id { entry.transfer } else { self.shelves.indexed(id).transfer }
    }
}
