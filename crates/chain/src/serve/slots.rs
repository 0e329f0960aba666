//! Which few callers are sent every new block. No I/O: time is an argument.

use std::collections::HashMap;

use kestrel_net::Caller;
use tokio::time::Instant;

use crate::{
    params::{BLOCKS_A_MOVE, SLOT_LEASE, SLOTS_FOR_A_CROWD},
    wire::Slot,
};

/// One validator's part of the [`SLOTS_FOR_A_CROWD`]. A slot alone doubles its upload, so in a large set they take turns.
pub(crate) fn slots_for_a_crowd(index: usize, validators: usize, height: u64) -> usize {
    let moves = if validators > SLOTS_FOR_A_CROWD { height / BLOCKS_A_MOVE } else { 0 };
    let place = (index + (moves % validators as u64) as usize) % validators;
    SLOTS_FOR_A_CROWD.saturating_sub(place).div_ceil(validators)
}

/// The few callers that are sent every new block. A slot lapses unless its holder keeps asking.
#[derive(Default)]
pub(crate) struct Slots {
    leases: HashMap<Caller, Lease>,
}

struct Lease {
    until: Instant,
    /// The highest block that it was sent.
    sent: u64,
}

impl Slots {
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
        lease.until = now + SLOT_LEASE;
        Slot::Granted
    }

    /// Whether the caller's slot pays for the block at `height`, as it does once.
    pub(crate) fn covers(&mut self, caller: Caller, height: u64) -> bool {
        let due = self.leases.get_mut(&caller).filter(|lease| lease.sent < height);
        due.map(|lease| lease.sent = height).is_some()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::params::LONG_POLL;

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
        let (mut slots, now) = (Slots::default(), Instant::now());
        assert_eq!(slots.claim(caller(1), 2, now), Slot::Granted);
        assert_eq!(slots.claim(caller(2), 2, now), Slot::Granted);
        assert_eq!(slots.claim(caller(3), 2, now + LONG_POLL), Slot::Full);
        assert_eq!(slots.claim(caller(1), 2, now + LONG_POLL), Slot::Granted);
        assert_eq!(slots.claim(caller(3), 2, now + 2 * LONG_POLL), Slot::Granted);
        assert_eq!(slots.claim(caller(2), 2, now + 2 * LONG_POLL), Slot::Full);
        let covered = [(1, 7), (1, 7), (1, 8), (2, 8)].map(|(c, h)| slots.covers(caller(c), h));
        assert_eq!(covered, [true, false, true, false]);
        let kept = [1, 3].map(|holder| slots.claim(caller(holder), 1, now + 2 * LONG_POLL));
        assert_eq!(kept, [Slot::Full, Slot::Granted]);
    }
}
