//! Which connections may stay, when there is room for only so many. No I/O.
//!
//! At the bound, the address with most of them gives way. No step looks at all connections: the
//! bound is reached by a node that is behind, and it must not then fall further behind.

use std::{
    collections::{BTreeMap, BTreeSet, HashMap},
    net::IpAddr,
};

/// Names a connection: its address, and a number that rises with each.
pub(super) type Seat = (IpAddr, u64);

pub(super) struct Seats<T> {
    free: usize,
    taken: HashMap<IpAddr, BTreeMap<u64, T>>,
    /// Each address in `taken`, after how many it has.
    ranks: BTreeSet<(usize, IpAddr)>,
}

impl<T> Seats<T> {
    pub fn new(count: usize) -> Self {
        Self { free: count, taken: HashMap::new(), ranks: BTreeSet::new() }
    }

    pub fn is_full(&self) -> bool {
        self.free == 0
    }

    /// Removes the newest of the address that has most, if that is more than `newcomer` would have.
    pub fn displace_for(&mut self, newcomer: IpAddr) -> Option<T> {
        let held = self.taken.get(&newcomer).map_or(0, BTreeMap::len);
        let &(_, heaviest) = self.ranks.last().filter(|(most, _)| *most > held + 1)?;
        let newest = *self.taken.get(&heaviest)?.last_key_value()?.0;
        self.leave((heaviest, newest))
    }

    /// It must not be full.
    pub fn take(&mut self, (address, number): Seat, holder: T) {
        self.free -= 1;
        self.change(address, |held| held.insert(number, holder));
    }

    /// Does nothing for one that was displaced.
    pub fn leave(&mut self, (address, number): Seat) -> Option<T> {
        let holder = self.change(address, |held| held.remove(&number))?;
        self.free += 1;
        Some(holder)
    }

    fn change<R>(&mut self, address: IpAddr, edit: impl FnOnce(&mut BTreeMap<u64, T>) -> R) -> R {
        let mut held = self.taken.remove(&address).unwrap_or_default();
        self.ranks.remove(&(held.len(), address));
        let result = edit(&mut held);
        if !held.is_empty() {
            self.ranks.insert((held.len(), address));
            self.taken.insert(address, held);
        }
        result
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn ip(last: u8) -> IpAddr {
        IpAddr::from([10, 0, 0, last])
    }

    fn full() -> Seats<u64> {
        let mut seats = Seats::new(5);
        (0..).zip([1, 2, 2, 2, 3]).for_each(|(at, last)| seats.take((ip(last), at), at));
        seats
    }

    #[test]
    fn a_flood_of_connections_crowds_out_only_its_own_address() {
        assert_eq!(full().displace_for(ip(4)), Some(3));
        assert_eq!(full().displace_for(ip(1)), Some(3));
        assert_eq!(full().displace_for(ip(2)), None);
    }

    #[test]
    fn a_seat_is_given_back_only_once() {
        let mut seats = full();
        seats.displace_for(ip(4));
        seats.take((ip(4), 5), 5);
        assert_eq!(seats.leave((ip(2), 3)), None);
        assert!(seats.is_full());
        assert_eq!(seats.leave((ip(2), 1)), Some(1));
        assert!(!seats.is_full());
    }
}
