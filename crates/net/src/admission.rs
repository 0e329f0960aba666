//! Bounds on inbound connections and on the bytes buffered for them. No I/O.
//!
//! A connection over its own limit is refused more. When a limit shared by all is passed, the
//! address that uses most of it loses a connection. So a hostile address can only crowd itself
//! out, and hundreds of honest nodes behind one address need no setting.

use std::{
    collections::{BTreeMap, HashMap},
    net::IpAddr,
};

use crate::ServiceId;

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

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct ConnectionId(u64);

struct Connection<G> {
    ip: IpAddr,
    bytes: usize,
    _guard: G,
}

/// The table of inbound connections. Evicting one drops its guard `G`, which is to close it.
pub(crate) struct Admission<G> {
    limits: Limits,
    connections: BTreeMap<ConnectionId, Connection<G>>,
    next_id: u64,
    bytes: usize,
}

impl<G> Admission<G> {
    pub(crate) fn new(limits: Limits) -> Self {
        Self { limits, connections: BTreeMap::new(), next_id: 0, bytes: 0 }
    }

    pub(crate) fn open(&mut self, ip: IpAddr, guard: G) -> ConnectionId {
        let id = ConnectionId(self.next_id);
        self.next_id += 1;
        self.connections.insert(id, Connection { ip, bytes: 0, _guard: guard });
        if self.connections.len() > self.limits.connections {
            self.evict_heaviest(|_| 1);
        }
        id
    }

    pub(crate) fn close(&mut self, id: ConnectionId) {
        if let Some(connection) = self.connections.remove(&id) {
            self.bytes -= connection.bytes;
        }
    }

    /// Whether the connection may hold `bytes` more.
    pub(crate) fn charge(&mut self, id: ConnectionId, bytes: usize) -> bool {
        let Some(connection) = self.connections.get_mut(&id) else { return false };
        if connection.bytes + bytes > self.limits.bytes_each {
            return false;
        }
        connection.bytes += bytes;
        self.bytes += bytes;
        while self.bytes > self.limits.bytes_total {
            self.evict_heaviest(|connection| connection.bytes);
        }
        self.connections.contains_key(&id)
    }

    pub(crate) fn release(&mut self, id: ConnectionId, bytes: usize) {
        if let Some(connection) = self.connections.get_mut(&id) {
            connection.bytes -= bytes;
            self.bytes -= bytes;
        }
    }

    /// Closes the heaviest connection of the heaviest address; of equals, the newest.
    fn evict_heaviest(&mut self, weight: impl Fn(&Connection<G>) -> usize) {
        let mut by_ip = HashMap::<IpAddr, usize>::new();
        for connection in self.connections.values() {
            *by_ip.entry(connection.ip).or_default() += weight(connection);
        }
        let heaviest = self.connections.iter().max_by_key(|(_, c)| (by_ip[&c.ip], weight(c)));
        if let Some((&id, _)) = heaviest {
            self.close(id);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LIMITS: Limits = Limits { connections: 4, bytes_each: 100, bytes_total: 250 };

    fn ip(last: u8) -> IpAddr {
        IpAddr::from([10, 0, 0, last])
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
