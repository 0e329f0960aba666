//! How much a node does for others, and whom it stays away from. No I/O: time is an argument.

use std::{collections::HashMap, time::Duration};

use kestrel_net::{Caller, Peer};
use tokio::time::Instant;

use crate::wire::Slot;

/// A validator set this small may be asked whole by every node.
pub(crate) const SMALL_SET: usize = 32;

/// How long a request for a new header may wait for one.
pub(crate) const LONG_POLL: Duration = Duration::from_secs(4);

/// The slots of all validators together, for a crowd. Each also costs them the block's witness.
const SLOTS_FOR_A_CROWD: usize = 24;
/// One slot moves on to another validator with every so many blocks.
const BLOCKS_A_MOVE: u64 = 2;

/// One validator's part of those. A slot alone doubles its upload, so in a large set they take turns.
pub(crate) fn slots_for_a_crowd(index: usize, validators: usize, height: u64) -> usize {
    let moves = if validators > SLOTS_FOR_A_CROWD { height / BLOCKS_A_MOVE } else { 0 };
    let place = (index + (moves % validators as u64) as usize) % validators;
    SLOTS_FOR_A_CROWD.saturating_sub(place).div_ceil(validators)
}

/// The few callers that are sent every new block. A slot lapses unless its holder keeps asking.
#[derive(Default)]
pub(crate) struct Relay {
    leases: HashMap<Caller, Lease>,
}

struct Lease {
    until: Instant,
    /// The highest block that it was sent.
    sent: u64,
}

impl Relay {
    pub(crate) fn peek(&mut self, caller: Caller, slots: usize, now: Instant) -> Slot {
        self.leases.retain(|_, lease| lease.until > now);
        // A validator has fewer once a crowd comes.
        if self.leases.len() > slots {
            self.leases.remove(&caller);
        }
        let free = self.leases.contains_key(&caller) || self.leases.len() < slots;
        if free { Slot::Free } else { Slot::Full }
    }

    pub(crate) fn claim(&mut self, caller: Caller, slots: usize, now: Instant) -> Slot {
        if self.peek(caller, slots, now) == Slot::Full {
            return Slot::Full;
        }
        let lease = self.leases.entry(caller).or_insert(Lease { until: now, sent: 0 });
        lease.until = now + LONG_POLL + Duration::from_secs(1);
        Slot::Granted
    }

    /// Whether the caller's slot pays for the block at `height`, as it does once.
    pub(crate) fn covers(&mut self, caller: Caller, height: u64) -> bool {
        let due = self.leases.get_mut(&caller).filter(|lease| lease.sent < height);
        due.map(|lease| lease.sent = height).is_some()
    }
}

/// Peers that lately lied, stalled or had nothing to offer.
#[derive(Default)]
pub(crate) struct Avoided {
    until: HashMap<Peer, Instant>,
}

impl Avoided {
    pub(crate) fn add(&mut self, peer: &Peer, time: Duration, now: Instant) {
        self.until.retain(|_, until| *until > now);
        let until = self.until.entry(peer.clone()).or_insert(now);
        *until = (now + time).max(*until);
    }

    pub(crate) fn contains(&self, peer: &Peer, now: Instant) -> bool {
        self.until.get(peer).is_some_and(|until| *until > now)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_crowd_gets_as_many_slots_from_any_set_and_large_ones_take_turns() {
        for (validators, height) in [(4, 0), (20, 7), (33, 100), (300, u64::MAX)] {
            let each = (0..validators).map(|index| slots_for_a_crowd(index, validators, height));
            assert_eq!(each.sum::<usize>(), SLOTS_FOR_A_CROWD);
        }
        assert_eq!((0..600).map(|height| slots_for_a_crowd(7, 300, height)).sum::<usize>(), 48);
    }

    #[test]
    fn slots_are_kept_by_use_and_lapse_without_it() {
        let caller = |instance| Caller { ip: [127, 0, 0, 1].into(), instance, validator: None };
        let (mut relay, now) = (Relay::default(), Instant::now());
        assert_eq!(relay.claim(caller(1), 2, now), Slot::Granted);
        assert_eq!(relay.claim(caller(2), 2, now), Slot::Granted);
        assert_eq!(relay.claim(caller(3), 2, now + LONG_POLL), Slot::Full);
        assert_eq!(relay.claim(caller(1), 2, now + LONG_POLL), Slot::Granted);
        assert_eq!(relay.claim(caller(3), 2, now + 2 * LONG_POLL), Slot::Granted);
        assert_eq!(relay.claim(caller(2), 2, now + 2 * LONG_POLL), Slot::Full);
        let covered = [(1, 7), (1, 7), (1, 8), (2, 8)].map(|(c, h)| relay.covers(caller(c), h));
        assert_eq!(covered, [true, false, true, false]);
        let kept = [1, 3].map(|holder| relay.claim(caller(holder), 1, now + 2 * LONG_POLL));
        assert_eq!(kept, [Slot::Full, Slot::Granted]);
    }
}
