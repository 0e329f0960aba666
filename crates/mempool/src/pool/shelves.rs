//! The pool's entries, and the indexes that must agree with them.
//!
//! Every entry is on exactly one shelf, in the order in which it was put there, and in its
//! sender's queue, in the order of nonces. Only `put` and `take` change any of it.

use std::collections::{BTreeMap, BTreeSet, HashMap, hash_map};

use kestrel_ledger::{Address, Transfer, TransferId};

/// Tells one forwarding peer from another. Anything finer, a peer could make up at will.
pub(crate) type Origin = std::net::IpAddr;

/// Where an entry is kept, which says what the node owes it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) enum Shelf {
    /// From our own client, and forwarded until it is final.
    Outbox,
    /// From our own client, and known not to apply as things stand.
    Parked,
    /// From a peer, for our turn to lead. That peer does the retrying.
    Relayed(Origin),
}

pub(super) struct Entry {
    pub transfer: Transfer,
    pub shelf: Shelf,
    /// The pool's clock when it was put on this shelf, or when a peer last sent it.
    pub since: u64,
    /// The pool's clock when a client last sent it.
    pub born: u64,
}

/// One sender's entries, by nonce.
pub(super) type Queue = BTreeSet<(u64, TransferId)>;

#[derive(Default)]
pub(super) struct Sender {
    /// Its entries in the outbox, and those relayed.
    pub active: Queue,
    pub parked: Queue,
    /// How many of `active` are relayed.
    pub relayed: usize,
    /// Its account as of an earlier height than this may be out of date.
    pub changed_at: u64,
}

#[derive(Default)]
pub(super) struct Shelves {
    /// Each with its *place*, a number that only grows, by which its shelf is ordered.
    entries: HashMap<TransferId, (u64, Entry)>,
    pub senders: HashMap<Address, Sender>,
    pub outbox: BTreeMap<u64, TransferId>,
    pub parked: BTreeMap<u64, TransferId>,
    pub relayed: BTreeMap<u64, TransferId>,
    /// The places of the relayed entries that came from each peer.
    pub origins: HashMap<Origin, BTreeSet<u64>>,
    last_place: u64,
}

impl Shelves {
    pub fn get(&self, id: &TransferId) -> Option<&Entry> {
        self.entries.get(id).map(|(_, entry)| entry)
    }

    /// The entry of an id that was just read from an index.
    pub fn indexed(&self, id: &TransferId) -> &Entry {
        &self.entries[id].1
    }

    /// The newest entry of the peer that has the most.
    pub fn last_of_largest_origin(&self) -> Option<TransferId> {
        let largest = self.origins.values().max_by_key(|places| places.len())?;
        Some(self.relayed[largest.last()?])
    }

    /// Gives a held entry more time, and leaves it in its place.
    pub fn renew(&mut self, id: &TransferId, since: u64) {
        self.entries.entry(*id).and_modify(|(_, entry)| entry.since = since);
    }

    /// Puts an entry on its shelf, in place of any with the same id. It goes to the end, unless it
    /// was in line already as a peer's.
    pub fn put(&mut self, id: TransferId, entry: Entry, height: u64) {
        self.last_place += 1;
        let place = match (self.entries.get(&id), entry.shelf) {
            (Some((place, Entry { shelf: Shelf::Relayed(_), .. })), Shelf::Outbox) => *place,
            _ => self.last_place,
        };
        self.take(&id);
        let sender = self.senders.entry(entry.transfer.from);
        let sender = sender.or_insert_with(|| Sender { changed_at: height, ..Sender::default() });
        let (queue, shelf) = match entry.shelf {
            Shelf::Outbox => (&mut sender.active, &mut self.outbox),
            Shelf::Parked => (&mut sender.parked, &mut self.parked),
            Shelf::Relayed(origin) => {
                sender.relayed += 1;
                self.origins.entry(origin).or_default().insert(place);
                (&mut sender.active, &mut self.relayed)
            }
        };
        queue.insert((entry.transfer.nonce, id));
        shelf.insert(place, id);
        self.entries.insert(id, (place, entry));
    }

    pub fn take(&mut self, id: &TransferId) -> Option<Entry> {
        let (place, entry) = self.entries.remove(id)?;
        let hash_map::Entry::Occupied(mut slot) = self.senders.entry(entry.transfer.from) else {
            unreachable!("every entry has a sender")
        };
        let sender = slot.get_mut();
        let (queue, shelf) = match entry.shelf {
            Shelf::Outbox => (&mut sender.active, &mut self.outbox),
            Shelf::Parked => (&mut sender.parked, &mut self.parked),
            Shelf::Relayed(origin) => {
                sender.relayed -= 1;
                let held = self.origins.get_mut(&origin).expect("every origin is counted");
                held.remove(&place);
                if held.is_empty() {
                    self.origins.remove(&origin);
                }
                (&mut sender.active, &mut self.relayed)
            }
        };
        queue.remove(&(entry.transfer.nonce, *id));
        shelf.remove(&place);
        if sender.active.is_empty() && sender.parked.is_empty() {
            slot.remove();
        }
        Some(entry)
    }
}

impl Sender {
    /// How many of its entries came from our own clients.
    pub fn own(&self) -> usize {
        self.active.len() - self.relayed + self.parked.len()
    }
}
