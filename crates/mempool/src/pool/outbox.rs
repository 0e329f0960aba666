//! The transfers that this node answers for, until they are final.
//!
//! Each client's address has a queue, and the queues [take turns](super::shares), weighted by what has
//! lately become final of each. So one client's junk stands ahead of nobody else, and earns no weight.
//!
//! A transfer leaves only when it is final, when its nonce is used, while it is [parked](parking), that
//! is, proven not to apply. So a flood can have new
//! transfers refused, but cannot push out a valid one. Of *rivals*, which have one sender and one nonce,
//! only the first leaves this node, since no other node would know which that was.

mod adoption;
mod parking;
mod room;

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque, hash_map},
    ops::RangeFrom,
};

use foldhash::HashMap;
use kestrel_ledger::{Address, Transfer, TransferId};

use super::{
    history::{History, Identified},
    shares::{Clock, Origin, Shares, in_turn},
};
use crate::{
    Config, Dropped, Fate, Full,
    params::{CLAIM_MARGIN, MERIT_BLOCKS, STUCK_BLOCKS},
    recent::Recent,
    select::Accounts,
};

/// Whose queue a transfer waits in.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) enum Client {
    Api(Origin),
    /// A node that cannot reach the leaders, and whose transfers this one has *adopted*.
    Peer(Origin),
}

/// A queue, and a *position* in it. Positions only grow. Those of one *half* of all senders are even.
pub(crate) type Place = (Client, u64);

/// How far one reader has come.
#[derive(Default)]
pub(crate) struct Cursor {
    /// In each queue: the last position for either half, and the queue's [`Clock`].
    queues: HashMap<Client, ([u64; 2], usize)>,
    /// The half that it leaves for later.
    pub defers: Option<usize>,
}

impl Cursor {
    /// Goes back to just before a place, if it has passed that.
    pub fn rewind(&mut self, (client, position): Place) {
        if let Some((lasts, _)) = self.queues.get_mut(&client) {
            let last = &mut lasts[position as usize % 2];
            *last = (position - 1).min(*last);
        }
    }

    fn halves(&self) -> impl Iterator<Item = usize> {
        (0..2).filter(|half| Some(*half) != self.defers)
    }

    /// The positions of a queue that it has yet to look at.
    fn rest(&self, client: &Client) -> RangeFrom<u64> {
        let (lasts, _) = self.queues.get(client).copied().unwrap_or_default();
        self.halves().map(|half| lasts[half]).min().unwrap_or(0) + 1..
    }
}

/// All nodes agree on it, so one sender's nonces and a transfer's copies go to the same leader.
fn half_of(sender: &Address) -> u64 {
    sender.0.iter().map(|byte| u64::from(*byte)).sum::<u64>() % 2
}

struct Entry {
    transfer: Transfer,
    client: Client,
    /// In its client's queue. It keeps that while it is parked.
    position: u64,
    is_parked: bool,
    is_behind_a_rival: bool,
    /// By the pool's clock: when a client last sent it, and when it was last parked, woken or moved.
    born: u64,
    since: u64,
    /// When it first had its turn since.
    offered: Option<u64>,
}

#[derive(Default)]
struct Queue {
    ids: BTreeMap<u64, TransferId>,
    /// Grows with each of its transfers that becomes final, and fades.
    merit: usize,
}

#[derive(Default)]
struct Sender {
    /// Its entries by nonce, and rivals in their order of arrival.
    by_nonce: VecDeque<(u64, TransferId)>,
    parked: usize,
    /// By the pool's clock, until when it counts as moving because one of its transfers became final.
    moves_until: u64,
}

impl Sender {
    /// Where the entries from this nonce on begin.
    fn start_of(&self, nonce: u64) -> usize {
        self.by_nonce.partition_point(|(held, _)| *held < nonce)
    }
}

pub(crate) struct Outbox {
    config: Config,
    entries: HashMap<TransferId, Box<Entry>>,
    senders: HashMap<Address, Sender>,
    queues: BTreeMap<Client, Queue>,
    /// By the time at which they were parked, and their positions.
    parked: BTreeMap<(u64, u64), TransferId>,
    /// The entries whose recipients were found to have no account, by recipient.
    absent: BTreeSet<(Address, TransferId)>,
    /// The entries that have had a turn, each between the time for its next recheck and that of the turn.
    watched: VecDeque<(u64, TransferId, u64)>,
    dropped: Recent<TransferId, Dropped>,
    penalty: adoption::Penalty,
    last_position: u64,
    clock: u64,
}

impl Outbox {
    pub fn new(config: Config) -> Self {
        Self {
            entries: HashMap::default(),
            senders: HashMap::default(),
            queues: BTreeMap::new(),
            parked: BTreeMap::new(),
            absent: BTreeSet::new(),
            watched: VecDeque::new(),
            dropped: Recent::new(config.remembered / 4),
            penalty: adoption::Penalty::default(),
            last_position: 0,
            clock: 0,
            config,
        }
    }

    /// How many transfers are being forwarded.
    pub fn queued(&self) -> usize {
        self.entries.len() - self.parked.len()
    }

    pub fn parked(&self) -> usize {
        self.parked.len()
    }

    fn queued_for(&self, client: Client) -> usize {
        self.queues.get(&client).map_or(0, |queue| queue.ids.len())
    }

    fn shares(&self) -> Shares {
        Shares::of(self.queues.values().filter(|it| !it.ids.is_empty()).map(|it| it.merit))
    }

    /// Whether over `most` transfers wait, and over its part of those are this client's.
    pub fn is_over(&self, client: Client, most: usize) -> bool {
        let is_over = |queue: &Queue| queue.ids.len() > self.shares().part(queue.merit, most);
        self.queued() > most && self.queues.get(&client).is_some_and(is_over)
    }

    pub fn holds(&self, id: &TransferId) -> bool {
        self.entries.contains_key(id)
    }

    pub fn fate(&self, id: &TransferId) -> Option<Fate> {
        let held = |it: &Entry| if it.is_parked { Fate::Parked } else { Fate::Pending };
        self.entries.get(id).map(|it| held(it)).or_else(|| self.dropped.get(id).map(Fate::Dropped))
    }

    /// Whether these very bytes are being forwarded already. If they wait in a much longer queue than
    /// this client's, they move, or whoever learnt of a transfer could hide it behind junk.
    pub fn claim(&mut self, client: Client, (id, transfer): &Identified) -> bool {
        let held = self.entries.get(id).filter(|it| !it.is_parked && it.transfer == *transfer);
        let Some(entry) = held else { return false };
        if entry.client != client
            && entry.offered.is_none()
            && self.queued_for(entry.client) > self.queued_for(client) + CLAIM_MARGIN
        {
            self.place(id, Some(client), false);
        }
        true
    }

    /// Takes on a batch of distinct transfers with good signatures: all of it, or nothing. Those that
    /// `accounts` refute are parked. Returns how many are being forwarded that were not before.
    pub fn add(
        &mut self,
        client: Client,
        batch: &[Identified],
        accounts: &Accounts,
        history: &History,
    ) -> Result<usize, Full> {
        let is_new = |(id, transfer): &&Identified| {
            !history.is_void(transfer) && self.entries.get(id).is_none_or(|held| held.is_parked)
        };
        let batch = Vec::from_iter(batch.iter().filter(is_new));
        let crowded = self.room_for(client, &batch, accounts, history)?;
        let mut queued = 0;
        for (id, transfer) in batch {
            let is_parked = accounts.refutes(transfer);
            if !is_parked {
                queued += 1;
            }
            let woken = self.to_wake_with(transfer, history).filter(|_| !is_parked);
            self.insert(*id, *transfer, client);
            self.place(id, Some(client), is_parked);
            if let Some((nonce, most)) = woken {
                self.wake(&transfer.from, nonce, most);
            }
        }
        self.evict(crowded);
        Ok(queued)
    }

    /// Up to `most` transfers beyond `cursor`, each with its place, leaving out those to `skip`.
    pub fn load(
        &mut self,
        cursor: &mut Cursor,
        most: usize,
        skip: impl Fn(&TransferId, &Transfer) -> bool,
    ) -> Vec<(Place, Identified)> {
        let (shares, mut clocks, mut readers) = (self.shares(), Vec::new(), Vec::new());
        for (client, queue) in self.queues.iter().filter(|(_, it)| !it.ids.is_empty()) {
            let (lasts, time) = cursor.queues.get(client).copied().unwrap_or_default();
            clocks.push(Clock { time, step: shares.step(queue.merit) });
            readers.push((*client, lasts, queue.ids.range(cursor.rest(client))));
        }
        let load = in_turn(&mut clocks, most, |at| {
            let (client, lasts, rest) = &mut readers[at];
            rest.find_map(|(position, id)| {
                let half = *position as usize % 2;
                let is_due = cursor.defers != Some(half) && lasts[half] < *position;
                cursor.halves().for_each(|half| lasts[half] = lasts[half].max(*position));
                let entry = is_due.then(|| self.entries.get_mut(id))??;
                if entry.offered.is_none() {
                    entry.offered = Some(self.clock);
                    self.watched.push_back((self.clock + STUCK_BLOCKS, *id, self.clock));
                }
                let goes = !entry.is_behind_a_rival && !skip(id, &entry.transfer);
                goes.then_some(((*client, *position), (*id, entry.transfer)))
            })
        });
        let ends = readers.into_iter().zip(clocks);
        cursor.queues = ends.map(|((client, lasts, _), it)| (client, (lasts, it.time))).collect();
        load
    }

    /// Whether any queue goes on beyond `cursor`.
    pub fn has_more(&self, cursor: &Cursor) -> bool {
        self.queues.iter().any(|(client, it)| it.ids.range(cursor.rest(client)).next().is_some())
    }

    /// Removes what a final block settled, and wakes what it may have unblocked.
    pub fn on_final(&mut self, transfers: &[Identified], has_skipped: bool) {
        self.clock += 1;
        self.penalty.on_final(self.clock);
        self.queues.retain(|_, queue| {
            queue.merit -= queue.merit.div_ceil(MERIT_BLOCKS);
            queue.merit > 0 || !queue.ids.is_empty()
        });
        for (id, transfer) in transfers {
            self.dropped.remove(id);
            if let Some(sender) = self.senders.get_mut(&transfer.from) {
                sender.moves_until = self.clock + STUCK_BLOCKS;
                self.use_nonces(&transfer.from, transfer.nonce.saturating_add(1), Some(id));
            }
        }
        self.wake_after(transfers, has_skipped);
        if has_skipped {
            // Another node may have brought them into a block that we did not see.
            self.dropped.retain(|why| !matches!(why, Dropped::Expired | Dropped::Evicted));
        }
    }

    /// Removes a sender's entries with nonces below `next`. `winner` took the last of those, if we saw it.
    pub fn use_nonces(&mut self, address: &Address, next: u64, winner: Option<&TransferId>) {
        while let Some(sender) = self.senders.get(address)
            && let Some(&(nonce, id)) = sender.by_nonce.front().filter(|(nonce, _)| *nonce < next)
        {
            match winner {
                Some(winner) if *winner == id => {
                    let client = self.remove(&id);
                    self.queues.entry(client).or_default().merit += MERIT_BLOCKS;
                }
                Some(_) if nonce + 1 == next => self.discard(id, Dropped::Conflict),
                // An earlier nonce may have gone to this very transfer, in a block that we skipped.
                _ => self.discard(id, Dropped::StaleNonce),
            }
        }
    }

    fn discard(&mut self, id: TransferId, why: Dropped) {
        self.remove(&id);
        self.dropped.insert(id, why);
    }

    fn entry(&mut self, id: &TransferId) -> &mut Entry {
        self.entries.get_mut(id).expect("the indexes agree")
    }

    /// Makes an entry that has no place yet. One that is held keeps its bytes, since the id leaves out
    /// the signature, by which two payers know whose payment it is.
    fn insert(&mut self, id: TransferId, transfer: Transfer, client: Client) {
        let slot = match self.entries.entry(id) {
            hash_map::Entry::Occupied(held) => return held.into_mut().born = self.clock,
            hash_map::Entry::Vacant(slot) => slot,
        };
        let list = &mut self.senders.entry(transfer.from).or_default().by_nonce;
        let at = list.partition_point(|(held, _)| *held <= transfer.nonce);
        // Most senders have one entry, and the list would make room for four.
        list.reserve_exact(usize::from(list.is_empty()));
        list.insert(at, (transfer.nonce, id));
        slot.insert(Box::new(Entry {
            transfer,
            client,
            position: 0,
            is_parked: false,
            is_behind_a_rival: at > 0 && list[at - 1].0 == transfer.nonce,
            born: self.clock,
            since: self.clock,
            offered: None,
        }));
    }

    /// Parks or queues an entry. It keeps its position, unless it goes to the end of a `client`'s queue.
    fn place(&mut self, id: &TransferId, client: Option<Client>, is_parked: bool) {
        self.unlist(id);
        self.last_position += 2;
        let (position, clock) = (self.last_position, self.clock);
        let entry = self.entry(id);
        (entry.is_parked, entry.since, entry.offered) = (is_parked, clock, None);
        if let Some(client) = client {
            (entry.client, entry.position) = (client, position + half_of(&entry.transfer.from));
        }
        let (client, position, from) = (entry.client, entry.position, entry.transfer.from);
        if is_parked {
            self.penalty.parked += usize::from(matches!(client, Client::Peer(_)));
            self.parked.insert((clock, position), *id);
            self.senders.entry(from).or_default().parked += 1;
        } else {
            self.queues.entry(client).or_default().ids.insert(position, *id);
        }
    }

    /// Takes an entry from its position, if it has one.
    fn unlist(&mut self, id: &TransferId) {
        let entry = &self.entries[id];
        if entry.is_parked {
            self.parked.remove(&(entry.since, entry.position));
            self.senders.entry(entry.transfer.from).or_default().parked -= 1;
        } else if let Some(queue) =
            self.queues.get_mut(&entry.client).filter(|_| entry.position > 0)
        {
            queue.ids.remove(&entry.position);
        }
    }

    /// Returns the client that had sent it.
    fn remove(&mut self, id: &TransferId) -> Client {
        self.unlist(id);
        let Entry { transfer, client, is_behind_a_rival, .. } =
            *self.entries.remove(id).expect("the indexes agree");
        self.absent.remove(&(transfer.to, *id));
        let sender = self.senders.get_mut(&transfer.from).expect("every entry has a sender");
        let at = (sender.start_of(transfer.nonce)..).find(|at| sender.by_nonce[*at].1 == *id);
        let at = at.expect("the indexes agree");
        sender.by_nonce.remove(at);
        if sender.by_nonce.is_empty() {
            self.senders.remove(&transfer.from);
        } else if let Some(&(nonce, heir)) = sender.by_nonce.get(at)
            && nonce == transfer.nonce
        {
            self.entry(&heir).is_behind_a_rival = is_behind_a_rival;
        }
        client
    }
}
