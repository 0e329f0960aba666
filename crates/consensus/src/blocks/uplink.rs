//! How many transfers a leader's link can carry in its turn. No I/O.
//!
//! What has been sent cannot be taken back, and every vote waits behind it. So a leader has no more on
//! its way than a *window*, which follows from how soon its relays have confirmed earlier slices. In a
//! large set it leads too seldom for that, so unless a slice has lately been late, it goes by the others' blocks.

use std::{collections::HashSet, time::Instant};

use commonware_consensus::types::Round;
use commonware_cryptography::ed25519::PublicKey;

use crate::params::Timing;

/// In transfers, which any link carries before a view times out.
const LEAST_WINDOW: usize = 512;
const FIRST_WINDOW: usize = 4096;
/// For so many blocks a late slice is remembered.
const WARY_BLOCKS: usize = 32;
/// A window is at most so many times what has been confirmed in one round trip.
const GROWTH: f64 = 8.0;

pub(crate) struct Uplink {
    timing: Timing,
    window: usize,
    wary_for: usize,
    /// The transfers of the last block that another leader got notarized.
    usual: usize,
    /// The latest turn, the transfers that have been confirmed in it, and its other slices.
    round: Round,
    confirmed: usize,
    unconfirmed: Vec<Sent>,
}

struct Sent {
    number: u8,
    transfers: usize,
    at: Instant,
    /// What had been confirmed by then. All that is confirmed since has shared the link with it.
    confirmed: usize,
    awaited: HashSet<PublicKey>,
    /// So many need not confirm it. The quickest third shows that this node's own link has carried it.
    spare: usize,
}

impl Uplink {
    pub fn new(timing: Timing) -> Self {
        Self {
            timing,
            window: FIRST_WINDOW,
            wary_for: 0,
            usual: 0,
            round: Round::zero(),
            confirmed: 0,
            unconfirmed: Vec::new(),
        }
    }

    /// The most transfers that the turn in `round` should have in all by `now`.
    pub fn allows(&mut self, round: Round, now: Instant) -> usize {
        if std::mem::replace(&mut self.round, round) != round {
            self.confirmed = 0;
            if !std::mem::take(&mut self.unconfirmed).is_empty() {
                (self.window, self.wary_for) = (LEAST_WINDOW, WARY_BLOCKS);
            }
        }
        let is_behind = self.unconfirmed.iter().any(|it| now - it.at > self.timing.confirmation());
        if is_behind { 0 } else { self.confirmed + self.window }
    }

    /// The most transfers that it is worth being sent for a turn. They come by the same link. Where blocks
    /// are large, a late slice was more likely a stall, and the window grows again within the turn.
    pub fn limit(&self) -> usize {
        let is_thin = self.wary_for > 0 && self.window.max(self.usual) < FIRST_WINDOW;
        if is_thin { self.window } else { usize::MAX }
    }

    /// Another leader's block of so many `transfers` has been notarized.
    pub fn saw(&mut self, transfers: usize) {
        (self.wary_for, self.usual) = (self.wary_for.saturating_sub(1), transfers);
        if self.wary_for == 0 {
            self.window = self.window.max(FIRST_WINDOW).max(2 * transfers);
        }
    }

    pub fn sent(
        &mut self,
        (round, number): (Round, u8),
        transfers: usize,
        to: Vec<PublicKey>,
        at: Instant,
    ) {
        if round == self.round {
            let spare = to.len() - to.len().div_ceil(3);
            self.unconfirmed.push(Sent {
                number,
                transfers,
                at,
                confirmed: self.confirmed,
                awaited: to.into_iter().collect(),
                spare,
            });
        }
    }

    pub fn confirm(&mut self, (round, number): (Round, u8), peer: &PublicKey, now: Instant) {
        let completes = |it: &mut Sent| {
            (self.round, it.number) == (round, number)
                && it.awaited.remove(peer)
                && it.awaited.len() <= it.spare
        };
        let Some(sent) = self.unconfirmed.extract_if(.., completes).next() else { return };
        self.confirmed += sent.transfers;
        let (took, carried) = (now - sent.at, self.confirmed - sent.confirmed);
        // A slice that only lost a packet does not show that the link is slow.
        if took > 2 * self.timing.confirmation() {
            (self.window, self.wary_for) = (LEAST_WINDOW, WARY_BLOCKS);
        }
        // Only a third of the pieces are known to have left.
        let in_a_block = carried as f64 * self.timing.block.div_duration_f64(3 * took).min(GROWTH);
        self.window = self.window.max(in_a_block as usize);
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use commonware_cryptography::{Signer, ed25519::PrivateKey};
    use kestrel_ledger::engine::round;

    use super::*;

    #[test]
    fn a_turn_gets_what_a_third_of_the_relays_have_shown_the_link_to_carry() {
        let (start, mut link) =
            (Instant::now(), Uplink::new(Timing { block: Duration::from_secs(1) }));
        let at = |ms| start + Duration::from_millis(ms);
        let relays = Vec::from_iter((0..6).map(|seed| PrivateKey::from_seed(seed).public_key()));
        let [first, second, third] = [1, 5, 9].map(|view| round(0, view));
        assert_eq!(link.allows(first, at(0)), FIRST_WINDOW);

        link.sent((first, 0), 2000, relays.clone(), at(0));
        let allowed = [0, 0, 1].map(|relay| {
            link.confirm((first, 0), &relays[relay], at(100));
            link.allows(first, at(100))
        });
        assert_eq!(allowed, [FIRST_WINDOW, FIRST_WINDOW, 2000 + 6666]);

        link.sent((first, 1), 256, relays.clone(), at(100));
        relays.iter().for_each(|relay| link.confirm((first, 1), relay, at(550)));
        assert_eq!((link.allows(second, at(4000)), link.limit()), (6666, usize::MAX));
        link.sent((second, 0), 4000, relays.clone(), at(4000));
        assert_eq!(link.allows(second, at(4400)), 0);
        link.sent((second, 1), 0, relays.clone(), at(4000));
        for number in [0, 1] {
            relays.iter().for_each(|relay| link.confirm((second, number), relay, at(6000)));
        }
        assert_eq!((link.allows(third, at(8000)), link.limit()), (666, 666));

        link.sent((third, 0), 2000, relays, at(8000));
        assert_eq!(link.allows(round(0, 13), at(12_000)), LEAST_WINDOW);

        (1..WARY_BLOCKS).for_each(|_| link.saw(15_000));
        assert_eq!(link.allows(round(0, 95), at(95_000)), LEAST_WINDOW);
        assert_eq!(link.limit(), usize::MAX);
        link.saw(15_000);
        assert_eq!((link.allows(round(0, 99), at(99_000)), link.limit()), (30_000, usize::MAX));
    }
}
