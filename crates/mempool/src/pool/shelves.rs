//! The pool's entries, and the indexes that must agree with them.
//!
//! Every entry is on exactly one shelf, in the order in which it was put there, and in its
//! sender's queue, in the order of nonces. Only `put` and `take` change any of it.
//!
//! A peer's line may also have *copies* of transfers that another line had first. They are in no
//! index. Without them, whoever learns of a transfer could hide it behind junk in a line of its own.

use std::collections::{BTreeMap, VecDeque, hash_map};

use foldhash::HashMap;
use kestrel_ledger::{Address, Transfer, TransferId};

/// Tells one forwarding peer from another. Anything finer, a peer could make up at will.
pub(crate) type Origin = std::net::IpAddr;

/// Where an entry is kept, which says what the node owes it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Shelf {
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
    pub shelf: Shelf,
    /// The pool's clock when it was put on this shelf, or when a peer last sent it.
    pub since: u64,
    /// The pool's clock when a client last sent it.
    pub born: u64,
    pub is_copy: bool,
}

/// A shelf's entries by their *place*, a number that only grows. To walk one takes no lookups.
pub(super) type Line = BTreeMap<u64, Box<Entry>>;

/// What one peer has forwarded.
#[derive(Default)]
pub(super) struct Relayed {
    pub line: Line,
    /// How many transfers it last said were waiting in its outbox.
    pub backlog: usize,
}

/// One sender's entries, sorted by nonce. Nearly all come at the back and leave at the front.
pub(super) type Queue = VecDeque<(u64, TransferId)>;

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
    places: HashMap<TransferId, (Shelf, u64)>,
    pub senders: HashMap<Address, Sender>,
    pub outbox: Line,
    pub parked: Line,
    /// The peers that have entries here.
    pub origins: HashMap<Origin, Relayed>,
    last_place: u64,
}

impl Shelves {
    pub fn shelf_of(&self, id: &TransferId) -> Option<Shelf> {
        self.places.get(id).map(|(shelf, _)| *shelf)
    }

    pub fn locate(&self, id: &TransferId) -> Option<(Shelf, u64)> {
        self.places.get(id).copied()
    }

    pub fn get(&self, id: &TransferId) -> Option<&Entry> {
        let (shelf, place) = self.places.get(id)?;
        let line = match shelf {
            Shelf::Outbox => &self.outbox,
            Shelf::Parked => &self.parked,
            Shelf::Relayed(origin) => &self.origins[origin].line,
        };
        Some(&line[place])
    }

    /// The entry of an id that was just read from an index.
    pub fn indexed(&self, id: &TransferId) -> &Entry {
        self.get(id).expect("the indexes agree")
    }

    /// How many entries came from peers.
    pub fn relayed(&self) -> usize {
        self.origins.values().map(|peer| peer.line.len()).sum()
    }

    /// The entries that came from peers.
    pub fn all_relayed(&self) -> impl Iterator<Item = (u64, &Entry)> {
        self.origins.values().flat_map(|peer| &peer.line).map(|(place, entry)| (*place, &**entry))
    }

    /// How many different transfers are in the outbox or came from peers.
    pub fn in_line(&self) -> usize {
        self.places.len() - self.parked.len()
    }

    pub fn has_copies(&self) -> bool {
        self.outbox.len() + self.parked.len() + self.relayed() > self.places.len()
    }

    /// Gives a held entry more time, and leaves it in its place.
    pub fn renew(&mut self, id: &TransferId, since: u64) {
        if let Some(&(shelf, place)) = self.places.get(id) {
            self.line(shelf).entry(place).and_modify(|entry| entry.since = since);
        }
    }

    /// Puts an entry on its shelf, in place of any with the same id. It goes to the end, unless it
    /// was in line already as a peer's.
    pub fn put(&mut self, entry: Entry, height: u64) {
        self.last_place += 1;
        if entry.is_copy {
            let place = self.last_place;
            self.line(entry.shelf).insert(place, Box::new(entry));
            return;
        }
        let place = match (self.places.get(&entry.id), entry.shelf) {
            (Some((Shelf::Relayed(_), place)), Shelf::Outbox) => *place,
            _ => self.last_place,
        };
        self.take(&entry.id);
        let sender = self.senders.entry(entry.transfer.from);
        let sender = sender.or_insert_with(|| Sender { changed_at: height, ..Sender::default() });
        sender.relayed += usize::from(matches!(entry.shelf, Shelf::Relayed(_)));
        let (queue, key) = (sender.queue(entry.shelf), (entry.transfer.nonce, entry.id));
        // Most senders have one entry, and the queue would make room for four.
        queue.reserve_exact(usize::from(queue.is_empty()));
        queue.insert(queue.partition_point(|held| *held < key), key);
        self.places.insert(entry.id, (entry.shelf, place));
        self.line(entry.shelf).insert(place, Box::new(entry));
    }

    pub fn take(&mut self, id: &TransferId) -> Option<Box<Entry>> {
        let (shelf, place) = *self.places.get(id)?;
        Some(self.take_at(shelf, place))
    }

    /// Takes an entry or a copy from where it was just seen.
    pub fn take_at(&mut self, shelf: Shelf, place: u64) -> Box<Entry> {
        let line = self.line(shelf);
        let entry = line.remove(&place).expect("the indexes agree");
        if let (Shelf::Relayed(origin), true) = (shelf, line.is_empty()) {
            self.origins.remove(&origin);
        }
        if entry.is_copy {
            return entry;
        }
        self.places.remove(&entry.id);
        let hash_map::Entry::Occupied(mut slot) = self.senders.entry(entry.transfer.from) else {
            unreachable!("every entry has a sender")
        };
        let sender = slot.get_mut();
        sender.relayed -= usize::from(matches!(shelf, Shelf::Relayed(_)));
        let queue = sender.queue(shelf);
        queue.remove(queue.partition_point(|held| *held < (entry.transfer.nonce, entry.id)));
        if sender.active.is_empty() && sender.parked.is_empty() {
            slot.remove();
        }
        entry
    }

    fn line(&mut self, shelf: Shelf) -> &mut Line {
        match shelf {
            Shelf::Outbox => &mut self.outbox,
            Shelf::Parked => &mut self.parked,
            Shelf::Relayed(origin) => &mut self.origins.entry(origin).or_default().line,
        }
    }
}

impl Sender {
    /// How many of its entries came from our own clients.
    pub fn own(&self) -> usize {
        self.active.len() - self.relayed + self.parked.len()
    }

    fn queue(&mut self, shelf: Shelf) -> &mut Queue {
        if shelf == Shelf::Parked { &mut self.parked } else { &mut self.active }
    }
}
