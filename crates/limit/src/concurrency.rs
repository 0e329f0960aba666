//! A bound on what all callers hold at once, which evicts from whoever holds most. No I/O.
//!
//! A semaphore gives its permits to whoever comes first, so one attacker can take them all and
//! keep them. Here a newcomer takes the place of a heavier caller, and an attacker crowds out only
//! itself.
//!
//! No step looks at all permits. The bound is reached by a node that is behind, and it must not
//! then fall further behind.

#[cfg(test)]
mod tests;

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use parking_lot::Mutex;

/// Who loses when a newcomer would hold as much as the heaviest caller, or more.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Ties {
    /// The newcomer does. For holders that should be left to finish.
    RefuseNewcomer,
    /// The heaviest does, as long as it holds more than the newcomer did before. Of equals, that is
    /// the one that came first. For places that an attacker could otherwise keep by doing nothing.
    EvictOldest,
}

/// A capacity that callers, named by `K`, share. Clones share it too.
///
/// Each permit has a *guard* `G`, which is dropped when the permit is evicted or dropped. That
/// should end whatever the permit stands for: it may close a connection, or free a buffer.
pub struct ConcurrencyLimiter<K: Ord + Copy, G = ()>(Arc<Mutex<Table<K, G>>>);

/// An amount of the capacity, held until this is dropped or evicted.
pub struct Permit<K: Ord + Copy, G = ()> {
    limiter: ConcurrencyLimiter<K, G>,
    id: Id,
}

/// Rises with each permit.
type Id = u64;

struct Table<K, G> {
    capacity: usize,
    ties: Ties,
    weight: fn(&K) -> usize,
    used: usize,
    next_id: Id,
    permits: BTreeMap<Id, Entry<K, G>>,
    callers: BTreeMap<K, Holding>,
    /// Each caller after its load, and after the permit that it would lose. The last loses first.
    by_load: BTreeSet<(usize, Reverse<Id>, K)>,
}

struct Entry<K, G> {
    key: K,
    amount: usize,
    guard: G,
}

#[derive(Default)]
struct Holding {
    amount: usize,
    /// With their amounts. The largest is evicted first, and of equals the newest.
    permits: BTreeSet<(usize, Id)>,
}

impl<K: Ord + Copy, G> ConcurrencyLimiter<K, G> {
    /// One that treats all callers alike.
    pub fn new(capacity: usize, ties: Ties) -> Self {
        Self::weighted(capacity, ties, |_| 1)
    }

    /// One that compares callers by their *load*: what they hold, times their `weight`.
    pub fn weighted(capacity: usize, ties: Ties, weight: fn(&K) -> usize) -> Self {
        let (permits, callers, by_load) = Default::default();
        let table =
            Table { capacity, ties, weight, used: 0, next_id: 0, permits, callers, by_load };
        Self(Arc::new(Mutex::new(table)))
    }

    /// A permit for `amount`, for which heavier callers are evicted if need be. `None` if there is
    /// no room and none is heavier.
    pub fn acquire(&self, key: K, amount: usize, guard: G) -> Option<Permit<K, G>> {
        // Declared first, so that the guards are dropped after the lock and may take it.
        let mut evicted = Vec::new();
        let mut table = self.0.lock();
        if !table.make_room(key, amount, &mut evicted) {
            return None;
        }
        let id = table.next_id;
        table.next_id += 1;
        table.insert(id, Entry { key, amount, guard });
        Some(Permit { limiter: self.clone(), id })
    }

    /// How much a caller holds.
    pub fn held_by(&self, key: K) -> usize {
        self.0.lock().held_by(key)
    }
}

impl<K: Ord + Copy, G> Clone for ConcurrencyLimiter<K, G> {
    fn clone(&self) -> Self {
        Self(self.0.clone())
    }
}

impl<K: Ord + Copy, G> Permit<K, G> {
    /// Whether it has had to make way for another.
    pub fn is_evicted(&self) -> bool {
        !self.limiter.0.lock().permits.contains_key(&self.id)
    }

    /// Frees its amount and drops its guard.
    pub fn evict(&self) {
        let entry = self.limiter.0.lock().remove(self.id);
        drop(entry);
    }

    /// Takes `amount` more, as [`ConcurrencyLimiter::acquire`] would, unless the permit would then be
    /// larger than `most`. Says whether it did.
    pub fn grow(&self, amount: usize, most: usize) -> bool {
        let mut evicted = Vec::new();
        let mut table = self.limiter.0.lock();
        let entry = table.permits.get(&self.id).filter(|entry| entry.amount + amount <= most);
        let Some(&Entry { key, .. }) = entry else { return false };
        let has_room = table.make_room(key, amount, &mut evicted);
        if has_room {
            table.edit(self.id, |entry| entry.amount += amount);
        }
        has_room
    }

    /// Gives back a part of it.
    pub fn shrink(&self, amount: usize) {
        self.limiter.0.lock().edit(self.id, |entry| entry.amount -= amount);
    }

    /// Counts it against another caller from now on, as when its holder has shown who it is.
    pub fn reassign(&self, key: K) {
        self.limiter.0.lock().edit(self.id, |entry| entry.key = key);
    }
}

impl<K: Ord + Copy, G> Drop for Permit<K, G> {
    fn drop(&mut self) {
        self.evict();
    }
}

impl<K: Ord + Copy, G> Table<K, G> {
    /// Whether there is now room for `key` to hold `amount` more.
    fn make_room(&mut self, key: K, amount: usize, evicted: &mut Vec<G>) -> bool {
        let compared = match self.ties {
            Ties::RefuseNewcomer => self.held_by(key) + amount,
            Ties::EvictOldest => self.held_by(key),
        };
        let own_load = compared * (self.weight)(&key);
        while amount <= self.capacity
            && self.used + amount > self.capacity
            && let Some(&(load, Reverse(id), _)) = self.by_load.last()
            && load > own_load
        {
            evicted.extend(self.remove(id).map(|entry| entry.guard));
        }
        self.used + amount <= self.capacity
    }

    fn held_by(&self, key: K) -> usize {
        self.callers.get(&key).map_or(0, |holding| holding.amount)
    }

    /// Does nothing to a permit that was evicted.
    fn edit(&mut self, id: Id, change: impl FnOnce(&mut Entry<K, G>)) {
        if let Some(mut entry) = self.remove(id) {
            change(&mut entry);
            self.insert(id, entry);
        }
    }

    fn insert(&mut self, id: Id, entry: Entry<K, G>) {
        self.used += entry.amount;
        self.update(entry.key, |holding| {
            holding.amount += entry.amount;
            holding.permits.insert((entry.amount, id));
        });
        self.permits.insert(id, entry);
    }

    fn remove(&mut self, id: Id) -> Option<Entry<K, G>> {
        let entry = self.permits.remove(&id)?;
        self.used -= entry.amount;
        self.update(entry.key, |holding| {
            holding.amount -= entry.amount;
            holding.permits.remove(&(entry.amount, id));
        });
        Some(entry)
    }

    /// Changes what a caller holds, and its place in `by_load` with it.
    fn update(&mut self, key: K, change: impl FnOnce(&mut Holding)) {
        let weight = (self.weight)(&key);
        let rank = |holding: &Holding| {
            holding.permits.last().map(|&(_, id)| (holding.amount * weight, Reverse(id), key))
        };
        let mut holding = self.callers.remove(&key).unwrap_or_default();
        if let Some(old) = rank(&holding) {
            self.by_load.remove(&old);
        }
        change(&mut holding);
        if let Some(new) = rank(&holding) {
            self.by_load.insert(new);
            self.callers.insert(key, holding);
        }
    }
}
