//! Bounds on inbound connections and on the bytes buffered for them. No I/O.
//!
//! A connection over its own limit is refused more. When a limit shared by all is passed, the
//! origin that uses most of it loses a connection. So a hostile address can only crowd itself
//! out, and hundreds of honest nodes behind one address need no setting.

use std::{
    cmp::Reverse,
    collections::{BTreeSet, HashMap},
};

use crate::{ServiceId, origin::Origin};

/// A validator may use this many times what a stranger does before it is the heavier.
const FAVOUR: usize = 16;

#[derive(Clone, Copy)]
pub(crate) struct Limits {
    pub(crate) connections: usize,
    pub(crate) bytes_each: usize,
    pub(crate) bytes_total: usize,
}

impl Default for Limits {
    fn default() -> Self {
        Self {
            connections: 4096,
            bytes_each: ServiceId::MAX_REPLY + 4 * ServiceId::MAX_REQUEST,
            bytes_total: 256 << 20,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct ConnectionId(u64);

struct Connection<G> {
    origin: Origin,
    bytes: usize,
    _guard: G,
}

/// What one origin has.
#[derive(Default)]
struct Holding {
    connections: BTreeSet<ConnectionId>,
    bytes: usize,
}

/// The table of inbound connections. Evicting one drops its guard `G`, which is to close it.
pub(crate) struct Admission<G> {
    limits: Limits,
    connections: HashMap<ConnectionId, Connection<G>>,
    holdings: HashMap<Origin, Holding>,
    next_id: u64,
    bytes: usize,
}

impl<G> Admission<G> {
    pub(crate) fn new(limits: Limits) -> Self {
        Self { limits, connections: HashMap::new(), holdings: HashMap::new(), next_id: 0, bytes: 0 }
    }

    pub(crate) fn open(&mut self, origin: Origin, guard: G) -> ConnectionId {
        let id = ConnectionId(self.next_id);
        self.next_id += 1;
        self.insert(id, Connection { origin, bytes: 0, _guard: guard });
        if self.connections.len() > self.limits.connections {
            let heaviest = self.heaviest(|holding| holding.connections.len());
            if let Some(&newest) = heaviest.and_then(BTreeSet::last) {
                self.close(newest);
            }
        }
        id
    }

    /// Counts a connection against another origin from now on.
    pub(crate) fn assign(&mut self, id: ConnectionId, origin: Origin) {
        if let Some(connection) = self.remove(id) {
            self.insert(id, Connection { origin, ..connection });
        }
    }

    pub(crate) fn close(&mut self, id: ConnectionId) {
        self.remove(id);
    }

    /// Whether the connection may hold `bytes` more.
    pub(crate) fn charge(&mut self, id: ConnectionId, bytes: usize) -> bool {
        if self.connections.get(&id).is_none_or(|c| c.bytes + bytes > self.limits.bytes_each) {
            return false;
        }
        self.count(id, |held| *held += bytes);
        while self.bytes > self.limits.bytes_total
            && let Some(ids) = self.heaviest(|holding| holding.bytes)
            && let Some(&fullest) = ids.iter().max_by_key(|id| self.connections[id].bytes)
        {
            self.close(fullest);
        }
        self.connections.contains_key(&id)
    }

    pub(crate) fn release(&mut self, id: ConnectionId, bytes: usize) {
        self.count(id, |held| *held -= bytes);
    }

    fn count(&mut self, id: ConnectionId, change: impl Fn(&mut usize)) {
        if let Some(connection) = self.connections.get_mut(&id) {
            change(&mut connection.bytes);
            change(&mut self.holdings.entry(connection.origin).or_default().bytes);
            change(&mut self.bytes);
        }
    }

    fn insert(&mut self, id: ConnectionId, connection: Connection<G>) {
        let holding = self.holdings.entry(connection.origin).or_default();
        holding.connections.insert(id);
        holding.bytes += connection.bytes;
        self.bytes += connection.bytes;
        self.connections.insert(id, connection);
    }

    fn remove(&mut self, id: ConnectionId) -> Option<Connection<G>> {
        let connection = self.connections.remove(&id)?;
        let holding = self.holdings.get_mut(&connection.origin)?;
        holding.connections.remove(&id);
        holding.bytes -= connection.bytes;
        self.bytes -= connection.bytes;
        if holding.connections.is_empty() {
            self.holdings.remove(&connection.origin);
        }
        Some(connection)
    }

    /// The connections of the heaviest origin. Of equals that is the one that came first, so that
    /// a newcomer has the time to show its pass.
    fn heaviest(&self, weight: impl Fn(&Holding) -> usize) -> Option<&BTreeSet<ConnectionId>> {
        let heaviest = self.holdings.iter().max_by_key(|(origin, holding)| {
            let factor = if matches!(origin, Origin::Stranger(_)) { FAVOUR } else { 1 };
            (weight(holding) * factor, Reverse(holding.connections.last()))
        });
        heaviest.map(|(_, holding)| &holding.connections)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LIMITS: Limits = Limits { connections: 4, bytes_each: 100, bytes_total: 250 };

    fn ip(last: u8) -> Origin {
        Origin::Stranger([10, 0, 0, last].into())
    }

    #[test]
    fn a_flood_from_many_addresses_keeps_no_validator_out() {
        let mut table = Admission::new(LIMITS);
        (0..10).for_each(|last| _ = table.open(ip(last), ()));
        let both_lanes = [100, 100].map(|last| {
            let id = table.open(ip(last), ());
            table.open(ip(200), ());
            table.assign(id, Origin::Validator([1; 32]));
            id
        });
        (10..100).for_each(|last| _ = table.open(ip(last), ()));
        assert!(both_lanes.iter().all(|&id| table.charge(id, 1)));
    }

    #[test]
    fn a_flood_of_connections_crowds_out_only_its_own_address() {
        let mut table = Admission::new(LIMITS);
        let early = table.open(ip(1), ());
        for _ in 0..100 {
            table.open(ip(2), ());
        }
        let late = table.open(ip(3), ());
        assert_eq!(table.connections.len(), 4);
        assert!(table.charge(early, 1) && table.charge(late, 1));
    }

    #[test]
    fn a_connection_is_refused_more_than_its_share() {
        let mut table = Admission::new(LIMITS);
        let id = table.open(ip(1), ());
        assert!(table.charge(id, 100));
        assert!(!table.charge(id, 1));
        table.release(id, 50);
        assert!(table.charge(id, 50));
    }

    #[test]
    fn hoarded_bytes_are_taken_from_the_hoarder() {
        let mut table = Admission::new(LIMITS);
        let hoard = [(); 3].map(|()| table.open(ip(2), ()));
        assert!(hoard.iter().all(|&id| table.charge(id, 80)));
        let honest = table.open(ip(1), ());
        assert!(table.charge(honest, 90));
        assert_eq!(table.bytes, 250);
        hoard.iter().for_each(|&id| table.release(id, 80));
        assert_eq!(table.bytes, 90);
    }
}
