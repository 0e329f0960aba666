//! The pool's entries, and the indexes that must agree with them.
//!
//! Every entry is in exactly one subpool's queue, in the order in which it was put there, and in its
//! sender's list, in the order of nonces. Only `put` and `take` change any of it.
//!
//! A peer's queue may also have *copies* of transfers that another queue had first. They are in no
//! index. Without them, whoever learns of a transfer could hide it behind junk in a queue of its own.

use std::collections::{BTreeMap, VecDeque, hash_map};

use foldhash::HashMap;
use kestrel_ledger::{Address, Transfer, TransferId};

/// Tells one forwarding peer from another. Anything finer, a peer could make up at will.
pub(crate) type Origin = std::net::IpAddr;

/// Where an entry is kept, which says what the node owes it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Subpool {
    /// From our own client, and forwarded until it is final.
    Outbox,
    /// From our own client, and known not to apply as things stand.
    Parked,
    /// From a peer, for our turn to lead. That peer does the retrying.
    Relayed(Origin),
}

pub(super) struct Entry {
    pub id: TransferId,
    pub transfer: Transfer,
    pub subpool: Subpool,
    /// The pool's clock when it was put in this subpool, or when a peer last sent it.
    pub since: u64,
    /// The pool's clock when a client last sent it.
    pub born: u64,
    pub is_copy: bool,
}

/// A subpool's entries by their *position*, a number that only grows. To walk one takes no lookups.
pub(super) type Queue = BTreeMap<u64, Box<Entry>>;

/// What one peer has forwarded.
#[derive(Default)]
pub(super) struct Relayed {
    pub queue: Queue,
    /// How many transfers it last said were waiting in its outbox.
    pub backlog: usize,
}

/// One sender's entries, sorted by nonce. Nearly all come at the back and leave at the front.
pub(super) type ByNonce = VecDeque<(u64, TransferId)>;

#[derive(Default)]
pub(super) struct Sender {
    /// Its entries in the outbox, and those relayed.
    pub active: ByNonce,
    pub parked: ByNonce,
    /// How many of `active` are relayed.
    pub relayed: usize,
    /// Its account as of an earlier height than this may be out of date.
    pub changed_at: u64,
}

#[derive(Default)]
pub(super) struct Entries {
    positions: HashMap<TransferId, (Subpool, u64)>,
    pub senders: HashMap<Address, Sender>,
    pub outbox: Queue,
    pub parked: Queue,
    /// The peers that have entries here.
    pub origins: HashMap<Origin, Relayed>,
    last_position: u64,
}

impl Entries {
    pub fn subpool_of(&self, id: &TransferId) -> Option<Subpool> {
        self.positions.get(id).map(|(subpool, _)| *subpool)
    }

    pub fn locate(&self, id: &TransferId) -> Option<(Subpool, u64)> {
        self.positions.get(id).copied()
    }

    pub fn get(&self, id: &TransferId) -> Option<&Entry> {
        let (subpool, position) = self.positions.get(id)?;
        let queue = match subpool {
            Subpool::Outbox => &self.outbox,
            Subpool::Parked => &self.parked,
            Subpool::Relayed(origin) => &self.origins[origin].queue,
        };
        Some(&queue[position])
    }

    /// The entry of an id that was just read from an index.
    pub fn indexed(&self, id: &TransferId) -> &Entry {
        self.get(id).expect("the indexes agree")
    }

    /// How many entries came from peers.
    pub fn relayed(&self) -> usize {
        self.origins.values().map(|peer| peer.queue.len()).sum()
    }

    /// The entries that came from peers.
    pub fn all_relayed(&self) -> impl Iterator<Item = (u64, &Entry)> {
        self.origins
            .values()
            .flat_map(|peer| &peer.queue)
            .map(|(position, entry)| (*position, &**entry))
    }

    /// How many different transfers are in the outbox or came from peers.
    pub fn queued(&self) -> usize {
        self.positions.len() - self.parked.len()
    }

    pub fn has_copies(&self) -> bool {
        self.outbox.len() + self.parked.len() + self.relayed() > self.positions.len()
    }

    /// Gives a held entry more time, and leaves it in its position.
    pub fn renew(&mut self, id: &TransferId, since: u64) {
        if let Some(&(subpool, position)) = self.positions.get(id) {
            self.queue(subpool).entry(position).and_modify(|entry| entry.since = since);
        }
    }

    /// Puts an entry in its subpool, in place of any with the same id. It goes to the end, unless it
    /// was queued already as a peer's.
    pub fn put(&mut self, entry: Entry, height: u64) {
        self.last_position += 1;
        if entry.is_copy {
            let position = self.last_position;
            self.queue(entry.subpool).insert(position, Box::new(entry));
            return;
        }
        let position = match (self.positions.get(&entry.id), entry.subpool) {
            (Some((Subpool::Relayed(_), position)), Subpool::Outbox) => *position,
            _ => self.last_position,
        };
        self.take(&entry.id);
        let sender = self.senders.entry(entry.transfer.from);
        let sender = sender.or_insert_with(|| Sender { changed_at: height, ..Sender::default() });
        sender.relayed += usize::from(matches!(entry.subpool, Subpool::Relayed(_)));
        let (by_nonce, key) = (sender.by_nonce(entry.subpool), (entry.transfer.nonce, entry.id));
        // Most senders have one entry, and the list would make room for four.
        by_nonce.reserve_exact(usize::from(by_nonce.is_empty()));
        by_nonce.insert(by_nonce.partition_point(|held| *held < key), key);
        self.positions.insert(entry.id, (entry.subpool, position));
        self.queue(entry.subpool).insert(position, Box::new(entry));
    }

    pub fn take(&mut self, id: &TransferId) -> Option<Box<Entry>> {
        let (subpool, position) = *self.positions.get(id)?;
        Some(self.take_at(subpool, position))
    }

    /// Takes an entry or a copy from where it was just seen.
    pub fn take_at(&mut self, subpool: Subpool, position: u64) -> Box<Entry> {
        let queue = self.queue(subpool);
        let entry = queue.remove(&position).expect("the indexes agree");
        if let (Subpool::Relayed(origin), true) = (subpool, queue.is_empty()) {
            self.origins.remove(&origin);
        }
        if entry.is_copy {
            return entry;
        }
        self.positions.remove(&entry.id);
        let hash_map::Entry::Occupied(mut slot) = self.senders.entry(entry.transfer.from) else {
            unreachable!("every entry has a sender")
        };
        let sender = slot.get_mut();
        sender.relayed -= usize::from(matches!(subpool, Subpool::Relayed(_)));
        let by_nonce = sender.by_nonce(subpool);
        by_nonce.remove(by_nonce.partition_point(|held| *held < (entry.transfer.nonce, entry.id)));
        if sender.active.is_empty() && sender.parked.is_empty() {
            slot.remove();
        }
        entry
    }

    fn queue(&mut self, subpool: Subpool) -> &mut Queue {
        match subpool {
            Subpool::Outbox => &mut self.outbox,
            Subpool::Parked => &mut self.parked,
            Subpool::Relayed(origin) => &mut self.origins.entry(origin).or_default().queue,
        }
    }
}

impl Sender {
    /// How many of its entries came from our own clients.
    pub fn own(&self) -> usize {
        self.active.len() - self.relayed + self.parked.len()
    }

    fn by_nonce(&mut self, subpool: Subpool) -> &mut ByNonce {
        if subpool == Subpool::Parked { &mut self.parked } else { &mut self.active }
    }
}
