//! Whether the tip is current. Time is an argument, and only its monotonic spans are used.
//!
//! A certificate proves that a block is final, not that it is the newest. The only evidence of that
//! is a poll: enough validators, asked with a fresh nonce, knew of nothing final above some height.
//! It counts once the tip has reached that height, and for [`LEASE`] from the moment of asking.
//! Nothing on disk, no timestamp and no reading of the wall clock is evidence.

use std::time::{Duration, Instant};

/// How long a poll counts. Two more are due within that time, so one may fail unnoticed.
pub const LEASE: Duration = Duration::from_millis(3500);
/// For how long after its `finalize` a validator still attests to a tip below that block. Without any,
/// a poll would fail whenever it met a block whose certificate is on its way.
pub const VOTE_GRACE: Duration = Duration::from_secs(1);
/// A verified header this far above the tip overrules any evidence.
const MAX_LAG: u64 = 3;
/// How long after a lease has ended the state may still be at its height, while a later lease runs.
const STATE_LAG: Duration = Duration::from_secs(1);

// The promise `fresh`: no answer is from a height that had been overtaken for 5.5 s.
const _: () = assert!(VOTE_GRACE.as_millis() + LEASE.as_millis() + STATE_LAG.as_millis() <= 5500);

/// The tip, and the evidence that it is the newest final block.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Freshness {
    tip: u64,
    /// The heights that were attested and reached, each with the end of its lease, in that order.
    leases: Vec<(u64, Instant)>,
    /// Evidence for heights that the tip has yet to reach, with the end of each lease.
    pending: Vec<(u64, Instant)>,
    /// The highest verified header.
    known: u64,
}

impl Freshness {
    /// At a start, with the tip that is on disk.
    pub fn new(tip: u64) -> Self {
        Self { tip, known: tip, ..Self::default() }
    }

    /// Whether a lease is running, and no far newer header is known.
    pub fn is_current(&self, now: Instant) -> bool {
        self.was_current_within(Duration::ZERO, now)
    }

    /// Whether it is current, or its lease ran out less than `grace` ago.
    pub fn was_current_within(&self, grace: Duration, now: Instant) -> bool {
        self.until().is_some_and(|until| now < until + grace) && self.known <= self.tip + MAX_LAG
    }

    /// The height of the highest verified header.
    pub fn known(&self) -> u64 {
        self.known
    }

    /// The lowest height that a recent poll has attested. An older state is not current, however
    /// near the tip, since the blocks in between may be of any age.
    pub fn floor(&self, now: Instant) -> u64 {
        let recent = self.leases.iter().filter(|(_, until)| now < *until + STATE_LAG);
        recent.map(|(height, _)| *height).min().unwrap_or(self.tip)
    }

    /// A header at this height has been verified. Its block may not be here.
    pub fn saw_header(&mut self, height: u64) {
        self.known = self.known.max(height);
    }

    /// The tip has moved.
    pub fn advanced(&mut self, height: u64, now: Instant) {
        self.tip = height;
        self.saw_header(height);
        self.grant(now);
    }

    /// Enough validators, asked at `asked`, knew of nothing above `height`.
    pub fn attested(&mut self, height: u64, asked: Instant, now: Instant) {
        self.pending.push((height, asked + LEASE));
        self.grant(now);
    }

    /// Takes the evidence that has not run out, for the heights that the tip has reached.
    fn grant(&mut self, now: Instant) {
        self.pending.retain(|(_, until)| now < *until);
        let reached = self.pending.extract_if(.., |(height, _)| *height <= self.tip);
        let newest = reached.max_by_key(|(_, until)| *until);
        if let Some(lease) = newest.filter(|(_, until)| Some(*until) > self.until()) {
            self.leases.retain(|(_, until)| now < *until + STATE_LAG);
            self.leases.push(lease);
        }
    }

    fn until(&self) -> Option<Instant> {
        self.leases.last().map(|(_, until)| *until)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    #[test]
    fn neither_the_disk_nor_a_new_block_is_evidence() {
        let (mut freshness, now) = (Freshness::new(5), Instant::now());
        assert!(!freshness.is_current(now));
        freshness.advanced(6, now);
        assert!(!freshness.is_current(now));
    }

    #[test]
    fn evidence_waits_for_the_tip_to_reach_its_height() {
        let (mut freshness, now) = (Freshness::new(5), Instant::now());
        freshness.attested(6, now, now);
        assert!(!freshness.is_current(now));
        freshness.advanced(6, now);
        assert!(freshness.is_current(now));
        assert!(!freshness.is_current(now + LEASE));
        assert!(freshness.was_current_within(SECOND, now + LEASE));
    }

    #[test]
    fn a_tip_that_is_always_one_poll_behind_is_current() {
        let (mut freshness, now) = (Freshness::new(5), Instant::now());
        freshness.attested(6, now, now);
        freshness.attested(7, now + SECOND, now + SECOND);
        freshness.advanced(6, now + SECOND);
        assert!(freshness.is_current(now + SECOND));
    }

    #[test]
    fn evidence_that_ran_out_while_it_waited_never_counts() {
        let (mut freshness, now) = (Freshness::new(5), Instant::now());
        freshness.attested(6, now, now);
        freshness.advanced(6, now + LEASE);
        assert_eq!(freshness.until(), None);
    }

    #[test]
    fn the_floor_is_where_the_node_came_back_in_touch() {
        let (mut freshness, start) = (Freshness::new(8), Instant::now());
        for (height, seconds, floor) in [(14, 0, 14), (15, 1, 14), (30, 20, 30)] {
            let now = start + seconds * SECOND;
            freshness.attested(height, now, now);
            freshness.advanced(height, now);
            assert_eq!(freshness.floor(now), floor);
        }
    }

    #[test]
    fn the_floor_rises_with_time_though_the_chain_has_halted() {
        let (mut freshness, start) = (Freshness::new(8), Instant::now());
        for (height, seconds, floor) in [(8, 0, 8), (9, 2, 8), (9, 4, 8), (9, 6, 9)] {
            let now = start + seconds * SECOND;
            freshness.advanced(height, now);
            freshness.attested(height, now, now);
            assert_eq!(freshness.floor(now), floor);
        }
    }

    #[test]
    fn proof_of_a_far_newer_head_overrules_liars() {
        let (mut freshness, now) = (Freshness::new(5), Instant::now());
        freshness.attested(5, now, now);
        freshness.saw_header(5 + MAX_LAG);
        assert!(freshness.is_current(now));
        freshness.saw_header(6 + MAX_LAG);
        assert!(!freshness.is_current(now));
    }
}
