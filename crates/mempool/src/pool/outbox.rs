//! The transfers that this node answers for, until they are final.
//!
//! Each client's address has a queue, and the queues [take turns](super::shares), weighted by what has
//! lately become final of each. So one client's junk stands ahead of nobody else, and earns no weight.
//!
//! Within a queue, [`order`] decides. A transfer leaves only when it is final, when its nonce is used or its deadline past, or
//! while it [lacks](parking) funds or an earlier nonce. So a flood can have new transfers
//! [refused](room), but cannot push out one that applies. Of [*rivals*](rivals), which have one sender and one first nonce,
//! only the first leaves this node, since no other node would know which that was.

mod adoption;
mod leaving;
mod order;
mod parking;
mod queues;
mod rivals;
mod room;
pub(super) mod steps;

use std::collections::{BTreeMap, BTreeSet, VecDeque, hash_map};

use foldhash::{HashMap, HashSet};
use kestrel_ledger::{Address, Deadline, Transfer, TransferId};

pub(crate) use self::order::{Cursor, Place};
use self::{
    order::{Lack, Rank, Stage},
    queues::{Queue, Queues},
};
use super::{
    batch::{Identified, last_nonce, records, units},
    history::History,
    pace::Pace,
    shares::{Origin, Shares},
};
use crate::{
    Config, Dropped, Fate, Full,
    params::{BLOCKS_IN_FLIGHT, CLAIM_MARGIN, DARING, MERIT_BLOCKS, STUCK_BLOCKS},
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

struct Entry {
    /// Its first record, and the others of a bundle.
    transfer: Transfer,
    rest: Box<[Transfer]>,
    client: Client,
    /// It keeps that while it is early or parked.
    rank: Rank,
    stage: Stage,
    /// Whether it has been anything but due at the end of its queue.
    is_stray: bool,
    /// Its key in [`Queue::risen`], if it is there.
    risen: u64,
    is_behind_a_rival: bool,
    /// Unlike the one in its rank, this never changes.
    first_arrival: u64,
    /// The arrival at which it passed its rivals, or 0.
    passed_at: u64,
    /// Whether it is a cancel that has passed its rivals for good.
    is_ahead: bool,
    /// By the pool's clock: when a client last sent it, and when it came to its stage.
    born: u64,
    since: u64,
    /// When it first had its turn since.
    offered: Option<u64>,
}

impl Entry {
    fn records(&self) -> impl Iterator<Item = &Transfer> {
        [&self.transfer].into_iter().chain(&self.rest)
    }

    fn size(&self) -> usize {
        1 + self.rest.len()
    }

    fn recipients(&self) -> impl Iterator<Item = Address> {
        self.records().filter(|it| !it.is_note()).map(|it| it.to)
    }

    /// Its keys in [`Outbox::deadlines`].
    fn deadlines(&self) -> impl Iterator<Item = (usize, u64)> + use<> {
        let Deadline { last_height, last_second } = Deadline::of(self.records());
        [last_height, last_second].into_iter().enumerate().filter(|(_, it)| *it < u64::MAX)
    }

    fn is_parked(&self) -> bool {
        matches!(self.stage, Stage::Parked(_))
    }
}

#[derive(Default)]
struct Sender {
    /// Its entries by nonce, and rivals in their order of arrival.
    by_nonce: VecDeque<(u64, TransferId)>,
    /// So many of those have no gap before them. They are due, unless they lack funds.
    in_line: usize,
    /// The highest nonce in line that does not follow another.
    leap: u64,
    /// The first nonce that its funds did not cover at the last recheck. None follows that in line.
    overdraft: Option<u64>,
    parked: usize,
    /// The nonce that the chain takes next, after the blocks in flight.
    next: Option<u64>,
    /// Whether that is more than a lower bound, and whether its account is to be read to find out.
    is_read: bool,
    is_doubted: bool,
    pace: Pace,
}

impl Sender {
    /// Where the entries from this nonce on begin.
    fn start_of(&self, nonce: u64) -> usize {
        self.by_nonce.partition_point(|(held, _)| *held < nonce)
    }

    /// Whether its account has anything to tell: its next nonce, or how far the funds go that have ended an overdraft.
    fn needs_reading(&self) -> bool {
        !self.is_read || self.overdraft.is_some() && self.overdraft < self.next
    }

    /// Has its account read soon, unless that is needless by then.
    fn doubt(&mut self, address: Address, clock: u64, doubted: &mut VecDeque<(u64, Address)>) {
        if self.needs_reading() && !std::mem::replace(&mut self.is_doubted, true) {
            doubted.push_back((clock + BLOCKS_IN_FLIGHT as u64, address));
        }
    }

    fn end_of(&self, nonce: u64) -> usize {
        self.by_nonce.partition_point(|(held, _)| *held <= nonce)
    }
}

pub(crate) struct Outbox {
    config: Config,
    entries: hash_map::HashMap<TransferId, Box<Entry>, steps::Hasher>,
    senders: hash_map::HashMap<Address, Sender, steps::Hasher>,
    queues: Queues,
    /// For each [`Lack`], by the time at which they were parked, and their arrival.
    parked: [BTreeMap<(u64, u64), TransferId>; 2],
    /// The records of all entries, and of those.
    size: usize,
    parked_size: [usize; 2],
    /// The bundles by their last height, and by their last second.
    deadlines: [BTreeSet<(u64, TransferId)>; 2],
    /// How many of each client's records are behind a gap, early or parked.
    behind: HashMap<Client, usize>,
    /// The senders with a transfer that is due by a leap.
    leaping: HashSet<Address>,
    /// How far they may, in sixteenths of their pace.
    daring: u64,
    /// The senders whose gaps may not be real, each with the time for its recheck.
    doubted: VecDeque<(u64, Address)>,
    /// The senders with a transfer that has passed a rival.
    passed: HashMap<Address, rivals::Passed>,
    /// The entries whose recipients were found to have no account, by recipient.
    absent: BTreeSet<(Address, TransferId)>,
    /// The entries that have had a turn, each between the time for its next recheck and that of the turn.
    watched: VecDeque<(u64, TransferId, u64)>,
    dropped: Recent<TransferId, Dropped>,
    penalty: adoption::Penalty,
    /// The most records of a unit that the next block may hold.
    longest: usize,
    last_arrival: u64,
    /// How many of its records have become final.
    pub finals: usize,
    clock: u64,
}

impl Outbox {
    pub fn new(config: Config) -> Self {
        Self {
            entries: Default::default(),
            senders: Default::default(),
            queues: Queues::default(),
            parked: Default::default(),
            size: 0,
            parked_size: [0; 2],
            deadlines: Default::default(),
            behind: HashMap::default(),
            leaping: HashSet::default(),
            daring: *DARING.end(),
            doubted: VecDeque::new(),
            passed: HashMap::default(),
            absent: BTreeSet::new(),
            watched: VecDeque::new(),
            dropped: Recent::new(config.remembered / 4),
            penalty: adoption::Penalty::default(),
            longest: kestrel_ledger::Unit::LONGEST,
            last_arrival: 0,
            finals: 0,
            clock: 0,
            config,
        }
    }

    /// How many records are being forwarded.
    pub fn queued(&self) -> usize {
        self.size - self.parked()
    }

    pub fn parked(&self) -> usize {
        self.parked_size.iter().sum()
    }

    fn queued_for(&self, client: Client) -> usize {
        self.queues.get(&client).map_or(0, Queue::len)
    }

    /// How many of those have no gap before them.
    pub fn due(&self) -> usize {
        self.queues.due()
    }

    /// The numbers of arrival of the oldest transfer that is due, and of the newest of all.
    pub fn arrivals(&self) -> (Option<u64>, u64) {
        let oldest =
            self.queues.iter().filter_map(|(_, it)| Some(it.due.first_key_value()?.0.since));
        (oldest.min(), self.last_arrival + 1)
    }

    /// Whether over `most` transfers are due, and over its part of those are this client's.
    pub fn is_over(&self, client: Client, most: usize) -> bool {
        let is_over = |queue: &Queue| queue.due_size > self.queues.shares().part(queue.merit, most);
        self.queued() > most && self.due() > most && self.queues.get(&client).is_some_and(is_over)
    }

    pub fn holds(&self, id: &TransferId) -> bool {
        self.entries.contains_key(id)
    }

    pub fn get(&self, id: &TransferId) -> Option<Vec<Transfer>> {
        self.entries.get(id).map(|it| it.records().copied().collect())
    }

    pub fn fate(&self, id: &TransferId) -> Option<Fate> {
        let held = |it: &Entry| if it.is_parked() { Fate::Parked } else { Fate::Pending };
        self.entries.get(id).map(|it| held(it)).or_else(|| self.dropped.get(id).map(Fate::Dropped))
    }

    /// Whether these very bytes are being forwarded already. If they wait in a much longer queue than
    /// this client's, they move, or whoever learnt of a transfer could hide it behind junk.
    pub fn claim(&mut self, client: Client, unit: &[Identified]) -> bool {
        let id = &unit[0].0;
        let held =
            self.entries.get(id).filter(|it| !it.is_parked() && it.records().eq(records(unit)));
        let Some(entry) = held else { return false };
        if entry.client != client
            && entry.offered.is_none()
            && self.queued_for(entry.client) > self.queued_for(client) + CLAIM_MARGIN
        {
            self.join(id, client);
            self.queue(id);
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
        let batch = self.new_in(batch, history);
        let crowded = self.room_for(client, &batch, accounts, history)?;
        Ok(self.put(client, batch, crowded, accounts, history))
    }

    /// The same for what was accepted before a stop. That had its room, so only the capacity counts.
    pub fn put_back(
        &mut self,
        client: Client,
        batch: &[Identified],
        accounts: &Accounts,
        history: &History,
    ) {
        if self.due() < self.config.capacity {
            self.put(client, self.new_in(batch, history), Vec::new(), accounts, history);
        }
    }

    /// Every record with its client, in the order in which they came.
    pub fn all(&self) -> Vec<(Client, Transfer)> {
        let mut entries = Vec::from_iter(self.entries.values());
        entries.sort_by_key(|it| it.first_arrival);
        entries.iter().flat_map(|it| it.records().map(|record| (it.client, *record))).collect()
    }

    fn put(
        &mut self,
        client: Client,
        batch: Vec<&[Identified]>,
        crowded: Vec<Address>,
        accounts: &Accounts,
        history: &History,
    ) -> usize {
        let funded = batch.iter().filter(|unit| !accounts.refutes(records(unit)));
        let queued = funded.map(|unit| unit.len()).sum();
        self.evict_early(queued);
        for unit in batch {
            let (id, woken) = (&unit[0].0, self.parked_rival_of(&unit[0].1));
            if self.insert(unit, client, history) {
                self.join(id, client);
            }
            if accounts.refutes(records(unit)) {
                self.park(id, Lack::Funds);
            } else {
                if unit[0].1.cancels() {
                    self.put_cancel_ahead(id);
                }
                [*id].into_iter().chain(woken).for_each(|id| self.queue(&id));
            }
        }
        self.evict_parked(crowded);
        queued
    }

    /// Whether [`Outbox::add`] would refuse the batch.
    pub fn check_room(
        &self,
        client: Client,
        batch: &[Identified],
        accounts: &Accounts,
        history: &History,
    ) -> Result<(), Full> {
        self.room_for(client, &self.new_in(batch, history), accounts, history).map(drop)
    }

    fn new_in<'a>(&self, batch: &'a [Identified], history: &History) -> Vec<&'a [Identified]> {
        let is_new = |unit: &&[Identified]| {
            !history.is_void(unit) && self.entries.get(&unit[0].0).is_none_or(|it| it.is_parked())
        };
        units(batch).filter(is_new).collect()
    }

    /// Moves the clock on, for a final block.
    pub fn begin_final(&mut self) {
        self.clock += 1;
        self.penalty.on_final(self.clock);
        self.queues.fade();
    }

    /// Removes what a part of that block has settled.
    pub fn settle(&mut self, transfers: &[Identified]) {
        for (id, transfer) in transfers.iter().filter(|(_, it)| !it.is_note()) {
            self.dropped.remove(id);
            if let Some(sender) = self.senders.get_mut(&transfer.from) {
                (sender.pace, sender.is_read) = (sender.pace.step(self.clock), true);
                self.use_nonces(&transfer.from, transfer.nonce.saturating_add(1), Some(id));
            }
        }
    }

    /// Wakes what the whole block may have unblocked.
    pub fn end_final(&mut self, transfers: &[Identified], has_skipped: bool) {
        self.review_leaps();
        self.review_rivals(transfers, has_skipped);
        self.wake_after(transfers, has_skipped);
        if has_skipped {
            // Another node may have brought them into a block that we did not see.
            self.dropped.retain(|why| {
                !matches!(why, Dropped::Expired | Dropped::Evicted | Dropped::PastDeadline)
            });
        }
    }

    /// Removes a sender's entries with nonces below `next`. `winner` took the last of those, if we saw it.
    pub fn use_nonces(&mut self, address: &Address, next: u64, winner: Option<&TransferId>) {
        let Some(sender) = self.senders.get_mut(address) else { return };
        let is_first_read = winner.is_none() && sender.next.is_none();
        sender.next = sender.next.max(Some(next));
        if sender.overdraft.is_some() {
            sender.doubt(*address, self.clock, &mut self.doubted);
        }
        while let Some(sender) = self.senders.get(address)
            && let Some(&(nonce, id)) = sender.by_nonce.front().filter(|(nonce, _)| *nonce < next)
        {
            match winner {
                Some(winner) if *winner == id => {
                    let Entry { client, rest, .. } = self.remove(&id);
                    self.finals += 1 + rest.len();
                    self.queues.change(client, |queue| {
                        queue.merit += MERIT_BLOCKS * (1 + rest.len());
                        queue.moves_until = self.clock + STUCK_BLOCKS;
                    });
                }
                Some(_) if nonce + 1 == next => self.discard(id, Dropped::Conflict),
                // An earlier nonce may have gone to this very transfer, in a block that we skipped.
                _ => self.discard(id, Dropped::StaleNonce),
            }
        }
        self.line_up(address);
        if let Some(sender) =
            self.senders.get(address).filter(|it| is_first_read && it.in_line == 0)
        {
            self.read_ahead(self.entries[&sender.by_nonce[0].1].client);
        }
    }

    fn entry(&mut self, id: &TransferId) -> &mut Entry {
        self.entries.get_mut(id).expect("the indexes agree")
    }

    /// Makes an entry, and says whether it needs a place in this client's queue. One that is held keeps its
    /// bytes, since the id leaves out the signature, by which two payers know whose payment it is.
    fn insert(&mut self, unit: &[Identified], client: Client, history: &History) -> bool {
        let (id, transfer) = unit[0];
        let (next, pace) = history.outlook(&transfer.from);
        let new = || Sender { pace, ..Sender::default() };
        let sender = self.senders.entry(transfer.from).or_insert_with(new);
        sender.next = sender.next.max(next);
        let slot = match self.entries.entry(id) {
            hash_map::Entry::Occupied(mut held) => {
                held.get_mut().born = self.clock;
                return held.get().client != client;
            }
            hash_map::Entry::Vacant(slot) => slot,
        };
        let at = sender.end_of(transfer.nonce);
        let list = &mut sender.by_nonce;
        // Most senders have one entry, and the list would make room for four.
        list.reserve_exact(usize::from(list.is_empty()));
        list.insert(at, (transfer.nonce, id));
        let is_behind_a_rival = at > 0 && list[at - 1].0 == transfer.nonce;
        if at == 0 && list.len() > 1 {
            sender.doubt(transfer.from, self.clock, &mut self.doubted);
        }
        sender.in_line +=
            usize::from(at < sender.in_line || at == sender.in_line && is_behind_a_rival);
        let entry = slot.insert(Box::new(Entry {
            transfer,
            rest: records(&unit[1..]).copied().collect(),
            client,
            rank: Rank::default(),
            stage: Stage::Unlisted,
            is_stray: false,
            risen: 0,
            is_behind_a_rival,
            first_arrival: self.last_arrival,
            passed_at: 0,
            is_ahead: false,
            born: self.clock,
            since: self.clock,
            offered: None,
        }));
        self.size += entry.size();
        entry.deadlines().for_each(|(kind, at)| _ = self.deadlines[kind].insert((at, id)));
        true
    }
}
