//! The order in which the outbox is served. Nothing else gives a transfer a place, or takes one away.
//!
//! A transfer is *due* if its sender's nonces lead up to it: from the one that the chain takes next,
//! through those that wait in the same queue. Any other is *early*. Those that are due go first, in the
//! order of arrival, and one that fills a short gap takes the place of the nonce that waits for it. Early ones
//! get only the credit that is left, so gaps cannot crowd out a block. Once a sender is known to lack the funds for
//! a nonce, that counts as a gap for the later ones.
//!
//! The nonces in a gap may be waiting at other nodes. So a sender whose transfers keep becoming final may
//! *leap*: further nonces are due, in proportion to that pace, and fewer while such guesses fail. And all of a
//! sender's transfers are due while its next nonce is unknown. If they have a gap, that is soon read.

use std::ops::RangeFrom;

use foldhash::{HashMap, HashSet};
use kestrel_ledger::{Address, Transfer, TransferId};

use super::{Client, Entry, Identified, Outbox, Sender, last_nonce};
use crate::{
    params::{
        BLOCKS_IN_FLIGHT, DARING, FAILED_LEAPS, LEAP_BLOCKS, LONGEST_GAP, MAX_BATCH, MERIT_BLOCKS,
        STUCK_BLOCKS,
    },
    pool::{
        Spent,
        shares::{Clock, in_turn},
    },
};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Stage {
    /// In no list, for a moment.
    Unlisted,
    Due,
    Early,
    Parked(Lack),
}

/// Why a transfer is parked. The first kind gives way first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Lack {
    /// Or a rival has its nonce.
    Funds,
    Nonce,
}

/// Where a transfer stands among those that are due in its queue.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Rank {
    /// The arrival of the oldest that waits for it, or its own.
    pub since: u64,
    pub nonce: u64,
    /// Grows with each transfer that is queued. Those of one *half* of all senders are even.
    pub arrival: u64,
}

impl Rank {
    fn by_arrival(self) -> Self {
        Self { since: self.arrival, ..self }
    }

    fn half(self) -> usize {
        self.arrival as usize % 2
    }
}

/// All nodes agree on it, so one sender's nonces and a transfer's copies go to the same leader.
fn half_of(sender: &Address) -> u64 {
    sender.0.iter().map(|byte| u64::from(*byte)).sum::<u64>() % 2
}

/// Where a reader has found a transfer.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Place(Client, Rank);

/// How far one reader has come.
#[derive(Default)]
pub(crate) struct Cursor {
    queues: HashMap<Client, Progress>,
    /// The arrivals of the strays that it has had, since it may meet those again.
    strays: HashSet<u64>,
    /// The half that it leaves for later.
    pub defers: Option<usize>,
    /// The half that it reads last in each queue, since the next leader is being sent that.
    pub puts_last: Option<usize>,
    /// Its leader's share of a block, behind a backlog. It passes over neither half for more than a few of those,
    /// or one half would draw ever further ahead.
    pub share: Option<usize>,
}

/// In one queue: how far in each of its lists, and the queue's [`Clock`].
#[derive(Clone, Copy, Default)]
struct Progress {
    due: Halves,
    early: Halves,
    risen: u64,
    time: usize,
}

/// The next rank in a list, for either half.
#[derive(Clone, Copy, Default)]
struct Halves([Rank; 2]);

impl Halves {
    fn rest(self, defers: Option<usize>) -> RangeFrom<Rank> {
        defers.map_or(self.0[0].min(self.0[1]), |half| self.0[1 - half])..
    }

    fn has_passed(self, rank: Rank) -> bool {
        rank < self.0[rank.half()]
    }

    /// Moves beyond a rank, and says whether that is one to read.
    fn pass(&mut self, rank: Rank, defers: Option<usize>) -> bool {
        let is_new = defers != Some(rank.half()) && !self.has_passed(rank);
        for half in (0..2).filter(|half| defers != Some(*half)) {
            self.0[half] = self.0[half].max(Rank { arrival: rank.arrival + 1, ..rank });
        }
        is_new
    }

    fn rewind(&mut self, rank: Rank) {
        self.0[rank.half()] = self.0[rank.half()].min(rank);
    }
}

impl Cursor {
    /// Goes back to a place, if it has passed that.
    pub fn rewind(&mut self, Place(client, rank): Place) {
        if let Some(progress) = self.queues.get_mut(&client) {
            progress.due.rewind(rank);
            if self.strays.remove(&rank.arrival) {
                progress.early.rewind(rank.by_arrival());
            }
        }
    }
}

impl Sender {
    /// Whether this nonce is due if the one before it is.
    pub(super) fn is_within_funds(&self, nonce: u64) -> bool {
        self.overdraft.is_none_or(|first| nonce <= first)
    }

    /// The entry before this place, if that makes the `entry` here due.
    fn followed_by<'a>(
        &self,
        at: usize,
        entry: &Entry,
        look_up: impl FnOnce(&TransferId) -> &'a Entry,
    ) -> Option<&'a Entry> {
        let (last, nonce) = (look_up(&self.by_nonce[at.checked_sub(1)?].1), entry.transfer.nonce);
        let follows = last.client == entry.client
            && nonce > last.transfer.nonce
            && nonce - 1 <= last_nonce(last.records())
            && self.is_within_funds(nonce);
        (follows || entry.is_behind_a_rival).then_some(last)
    }

    /// The highest nonce that is due although the one before it is not here.
    pub(super) fn reach(&self, clock: u64, daring: u64) -> Option<u64> {
        Some(self.next?.saturating_add(self.pace.at(clock) * daring / 256))
    }
}

impl Outbox {
    /// The units beyond `cursor` until they have `most` records, each with its place, leaving out those to `skip`.
    pub fn load(
        &mut self,
        cursor: &mut Cursor,
        most: usize,
        skip: impl Fn(&TransferId, &Transfer) -> bool,
    ) -> Vec<(Place, Identified)> {
        let (shares, mut clocks, mut readers) = (self.queues.shares(), Vec::new(), Vec::new());
        let Cursor { queues, strays: had, defers, puts_last, share } = cursor;
        for (client, queue) in self.queues.iter().filter(|(_, it)| it.len() > 0) {
            let new = Progress { risen: self.last_arrival + 1, ..Progress::default() };
            let at = queues.get(client).copied().unwrap_or(new);
            clocks.push(Clock { time: at.time, step: shares.step(queue.merit) });
            let last = *puts_last;
            let share = share.filter(|_| defers.or(last).is_some());
            let near = share.map(|it| BLOCKS_IN_FLIGHT * shares.part(queue.merit, it));
            let horizon = near.and_then(|it| queue.due.keys().nth(it));
            let due = (queue.due.range(at.due.rest(defers.or(last))), last, horizon, &queue.due);
            let lists = (due, queue.early.range(at.early.rest(*defers)));
            readers.push((*client, at, queue.risen.range(at.risen..), lists));
        }
        let mut offer = |client, id: &TransferId, load: &mut Vec<_>| {
            let entry = self.entries.get_mut(id)?;
            if entry.offered.is_none() {
                entry.offered = Some(self.clock);
                self.watched.push_back((self.clock + STUCK_BLOCKS, *id, self.clock));
            }
            let goes = !entry.is_behind_a_rival
                && !skip(id, &entry.transfer)
                && (!entry.is_stray || had.insert(entry.rank.arrival));
            let place = Place(client, entry.rank);
            goes.then(|| load.extend(entry.records().map(|it| (place, (*id, *it)))))
        };
        let mut load = in_turn(&mut clocks, most, |reader, load| {
            let (client, at, risen, ((due, last, horizon, all), _)) = &mut readers[reader];
            let risen = risen.find_map(|(time, (rank, id))| {
                at.risen = time + 1;
                at.due.has_passed(*rank).then(|| offer(*client, id, load))?
            });
            let mut has_one = risen.is_some();
            while !has_one {
                let mut near = due.take_while(|(rank, _)| horizon.is_none_or(|it| *rank < it));
                has_one = near.any(|(rank, id)| {
                    at.due.pass(*rank, defers.or(*last)) && offer(*client, id, load).is_some()
                });
                if has_one || last.take().is_none() {
                    break;
                }
                (*due, *horizon) = (all.range(at.due.rest(*defers)), None);
            }
        });
        load.extend(in_turn(&mut clocks, most.saturating_sub(load.len()), |reader, load| {
            let (client, at, _, (_, early)) = &mut readers[reader];
            early.find_map(|(rank, id)| {
                at.early.pass(*rank, *defers).then(|| offer(*client, id, load))?
            });
        }));
        let ends = readers.into_iter().zip(clocks);
        *queues =
            ends.map(|((client, at, ..), it)| (client, Progress { time: it.time, ..at })).collect();
        load
    }

    /// Whether so much more is due than becomes final that a leader could not be sent its part within its turn.
    pub fn has_backlog(&self) -> bool {
        let a_block = self.queues.merit() / MERIT_BLOCKS.pow(2);
        self.due() > MAX_BATCH.max(BLOCKS_IN_FLIGHT * a_block)
    }

    /// Whether any queue goes on beyond `cursor`.
    pub fn has_more(&self, cursor: &Cursor) -> bool {
        self.queues.iter().any(|(client, queue)| {
            let at = cursor.queues.get(client).copied().unwrap_or_default();
            queue.due.range(at.due.rest(cursor.defers)).next().is_some()
                || queue.early.range(at.early.rest(cursor.defers)).next().is_some()
                || queue.risen.range(at.risen..).next().is_some()
        })
    }

    /// Makes those due that follow the nonces of a block in flight.
    pub fn on_proposed(&mut self, spent: &Spent) {
        if self.behind.is_empty() {
            return;
        }
        for (address, next) in spent.next_nonces() {
            if let Some(sender) = self.senders.get_mut(address) {
                sender.next = sender.next.max(Some(*next));
                self.line_up(address);
            }
        }
    }

    /// Brings a sender's entries in line with its next nonce. The work is in proportion to what changes.
    pub(super) fn line_up(&mut self, address: &Address) {
        let Some(sender) = self.senders.get(address) else { return };
        if sender.reach(self.clock, self.daring).is_some_and(|reach| reach < sender.leap) {
            self.line_up_anew(address);
        } else if sender.in_line < sender.by_nonce.len() {
            self.lengthen_line(address);
        }
    }

    /// The same once entries have left before these places. It begins anew only if that has cut the line.
    pub(super) fn line_up_across(&mut self, address: &Address, seams: &[usize]) {
        let Some(sender) = self.senders.get(address) else { return };
        let is_cut = |at: usize| {
            let (nonce, id) = &sender.by_nonce[at];
            let followed = sender.followed_by(at, &self.entries[id], |id| &self.entries[id]);
            followed.is_none() && *nonce > sender.leap
        };
        match seams.iter().copied().take_while(|at| *at < sender.in_line).any(is_cut) {
            true => self.line_up_anew(address),
            false => self.line_up(address),
        }
    }

    /// The same, from its lowest nonce on.
    pub(super) fn line_up_anew(&mut self, address: &Address) {
        let Some(sender) = self.senders.get_mut(address) else { return };
        let before = std::mem::take(&mut sender.in_line);
        sender.leap = 0;
        self.lengthen_line(address);
        for at in self.senders[address].in_line..before {
            let id = self.senders[address].by_nonce[at].1;
            if self.entries[&id].stage == Stage::Due {
                // It has had its turn all the same.
                let offered = self.entries[&id].offered;
                self.list(&id, Stage::Early);
                self.entry(&id).offered = offered;
            }
        }
    }

    fn lengthen_line(&mut self, address: &Address) {
        while let Some(sender) = self.senders.get_mut(address)
            && let Some(&(nonce, id)) = sender.by_nonce.get(sender.in_line)
        {
            let entry = &self.entries[&id];
            let since = sender.followed_by(sender.in_line, entry, |id| &self.entries[id]);
            let since = since.map(|last| last.rank.since);
            if since.is_none() {
                if sender.reach(self.clock, self.daring).is_some_and(|reach| reach < nonce) {
                    return;
                }
                sender.leap = nonce;
                if sender.next.is_some_and(|next| next < nonce) {
                    self.leaping.insert(*address);
                } else if sender.in_line > 0 {
                    sender.doubt(*address, self.clock, &mut self.doubted);
                }
            }
            sender.in_line += 1;
            if !matches!(entry.stage, Stage::Due | Stage::Parked(Lack::Funds)) {
                self.unlist_for(&id, Stage::Due);
                let rank = &mut self.entry(&id).rank;
                rank.since = rank.since.max(since.unwrap_or(0));
                self.list(&id, Stage::Due);
            }
        }
    }

    /// Shortens all leaps while they fail, and takes back those of senders that have slowed down.
    pub(super) fn review_leaps(&mut self) {
        let mut failed = 0;
        for address in std::mem::take(&mut self.leaping) {
            let Some(sender) = self.senders.get(&address) else { continue };
            let in_line = sender.by_nonce.range(..sender.in_line);
            let has_failed = |turn| turn + LEAP_BLOCKS <= self.clock;
            failed += in_line
                .take_while(|it| self.entries[&it.1].offered.is_some_and(has_failed))
                .count();
            self.line_up(&address);
            if self.senders[&address].next < Some(self.senders[&address].leap) {
                self.leaping.insert(address);
            }
        }
        let goes_well = failed * FAILED_LEAPS * MERIT_BLOCKS.pow(2) <= self.queues.merit();
        let daring = if goes_well { self.daring + 1 } else { self.daring * 3 / 4 };
        self.daring = daring.clamp(*DARING.start(), *DARING.end());
    }

    /// Gives a new entry its place in a client's queue, or moves one there from another's.
    pub(super) fn join(&mut self, id: &TransferId, client: Client) {
        self.unlist(id);
        let Transfer { from, nonce, .. } = self.entries[id].transfer;
        let (arrival, sender) = (self.next_arrival(&from), &self.senders[&from]);
        let later = sender.by_nonce.get(sender.end_of(nonce)).map(|(_, id)| &*self.entries[id]);
        let waits = |it: &&Entry| it.client == client && it.transfer.nonce - nonce <= LONGEST_GAP;
        let since = later.filter(waits).map_or(arrival, |it| it.rank.since);
        let entry = self.entry(id);
        (entry.client, entry.rank) = (client, Rank { since, nonce, arrival });
        entry.is_stray = since < arrival;
    }

    /// Forwards an entry that is new, has moved or was parked.
    pub(super) fn queue(&mut self, id: &TransferId) {
        let Transfer { from, nonce, .. } = self.entries[id].transfer;
        self.line_up(&from);
        if !matches!(self.entries[id].stage, Stage::Due | Stage::Early) {
            let sender = &self.senders[&from];
            let is_due = sender.start_of(nonce) < sender.in_line;
            self.list(id, if is_due { Stage::Due } else { Stage::Early });
        }
    }

    /// Stops forwarding an entry. It keeps its place.
    pub(super) fn park(&mut self, id: &TransferId, lack: Lack) {
        self.list(id, Stage::Parked(lack));
    }

    fn next_arrival(&mut self, sender: &Address) -> u64 {
        self.last_arrival += 2;
        self.last_arrival + half_of(sender)
    }

    /// One that readers may have passed by its rank is a stray, and one that wakes is new to them all.
    fn unlist_for(&mut self, id: &TransferId, stage: Stage) {
        let (before, from) = (self.unlist(id), self.entries[id].transfer.from);
        let arrival = matches!(before, Stage::Parked(_)).then(|| self.next_arrival(&from));
        let entry = self.entry(id);
        entry.is_stray |= before != Stage::Unlisted || stage == Stage::Early;
        entry.rank.arrival = arrival.unwrap_or(entry.rank.arrival);
    }

    fn list(&mut self, id: &TransferId, stage: Stage) {
        self.unlist_for(id, stage);
        let clock = self.clock;
        let entry = self.entry(id);
        (entry.stage, entry.since, entry.offered) = (stage, clock, None);
        let size = entry.size();
        let Entry { client, rank, is_stray, transfer: Transfer { from, .. }, .. } = *entry;
        if matches!(stage, Stage::Early | Stage::Parked(Lack::Nonce)) {
            *self.behind.entry(client).or_default() += size;
        }
        if let Stage::Parked(lack) = stage {
            if let Client::Peer(_) = client {
                self.penalty.parked += size;
                self.queues.change(client, |queue| queue.junk += MERIT_BLOCKS * size);
            }
            self.parked_size[lack as usize] += size;
            self.parked[lack as usize].insert((clock, rank.arrival), *id);
            return self.senders.entry(from).or_default().parked += 1;
        }
        if stage == Stage::Early {
            self.queues.change(client, |queue| {
                queue.early_size += size;
                queue.early.insert(rank.by_arrival(), *id);
            });
            return self.senders.entry(from).or_default().doubt(from, clock, &mut self.doubted);
        }
        let risen = is_stray.then(|| {
            self.last_arrival += 2;
            self.entry(id).risen = self.last_arrival;
            self.last_arrival
        });
        self.queues.change(client, |queue| {
            queue.due_size += size;
            queue.due.insert(rank, *id);
            queue.risen.extend(risen.map(|time| (time, (rank, *id))));
        });
    }

    /// Takes an entry out of its lists, and returns the stage at which it was.
    pub(super) fn unlist(&mut self, id: &TransferId) -> Stage {
        let entry = self.entry(id);
        let stage = std::mem::replace(&mut entry.stage, Stage::Unlisted);
        let size = entry.size();
        let Entry { client, rank, risen, since, transfer: Transfer { from, .. }, .. } = *entry;
        if matches!(stage, Stage::Early | Stage::Parked(Lack::Nonce)) {
            let behind = self.behind.entry(client).or_default();
            *behind -= size;
            if *behind == 0 {
                self.behind.remove(&client);
            }
        }
        if let Stage::Parked(lack) = stage {
            self.parked_size[lack as usize] -= size;
            self.parked[lack as usize].remove(&(since, rank.arrival));
            self.senders.entry(from).or_default().parked -= 1;
        } else if stage == Stage::Due {
            self.queues.change(client, |queue| {
                queue.due_size -= size;
                queue.due.remove(&rank);
                queue.risen.remove(&risen);
            });
        } else if stage == Stage::Early {
            self.queues.change(client, |queue| {
                queue.early_size -= size;
                queue.early.remove(&rank.by_arrival());
            });
        }
        stage
    }
}
