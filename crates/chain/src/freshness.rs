//! Whether the tip is current. No I/O: time is an argument.
//!
//! A certificate proves that a block is final, not that it is the newest. Evidence of that says
//! "at this moment nothing above height H was final". It counts once the tip has reached H, and for
//! [`LEASE`] from that moment. Nothing on disk is evidence. There are two kinds:
//!
//! - a block just received whose timestamp is about now, which costs nothing and needs one honest
//!   peer, but also a live chain and a good clock;
//! - signed answers to a fresh nonce from f + 1 validators, which need neither.

use std::time::Duration;

use tokio::time::Instant;

/// Three blocks, and the time that one takes to become final.
pub(crate) const LEASE: Duration = Duration::from_millis(3500);
/// A verified header this far above the tip overrules any evidence.
const MAX_LAG: u64 = 3;

/// A set this small is asked whole, and at the first doubt. In a larger one a poll means many new
/// connections, so a recent block is given every chance to make it needless.
pub(crate) const SMALL_SET: usize = 32;
/// A poll starts this long before the evidence runs out, when a block is already overdue.
const LEAD: Duration = Duration::from_millis(900);
/// In a large set it waits up to this long after, if the evidence was a block. Otherwise one late
/// block has everybody dial a third of the validators, which makes the next one later.
const HESITATION: Duration = Duration::from_secs(3);

#[derive(Clone, Copy, Default)]
pub(crate) struct Freshness {
    tip: u64,
    until: Option<Instant>,
    /// When the last evidence from a poll runs out.
    attested_until: Option<Instant>,
    /// Evidence for a height that the tip has yet to reach.
    pending: Option<(u64, Instant)>,
    /// The highest verified header.
    known: u64,
    floor: u64,
}

impl Freshness {
    pub(crate) fn new(tip: u64) -> Self {
        Self { tip, known: tip, ..Self::default() }
    }

    pub(crate) fn is_current(&self, now: Instant) -> bool {
        self.until.is_some_and(|until| now < until) && self.known <= self.tip + MAX_LAG
    }

    /// Whether it is current, or in a large set has not yet asked whether it still is.
    pub(crate) fn is_in_touch(&self, is_large: bool, now: Instant) -> bool {
        let grace = if is_large { HESITATION + LEAD } else { Duration::ZERO };
        self.until.is_some_and(|until| now < until + grace) && self.known <= self.tip + MAX_LAG
    }

    /// When to ask the validators, unless that is at once. `draw` is from 0 to 1.
    pub(crate) fn poll_due(&self, is_large: bool, draw: f64) -> Option<Instant> {
        let until = self.until?;
        let hesitates = is_large && self.attested_until < Some(until);
        Some(if hesitates { until + HESITATION.mul_f64(0.2 + 0.8 * draw) } else { until - LEAD })
    }

    /// When the evidence runs out, or ran out. `None` if there never was any.
    pub(crate) fn until(&self) -> Option<Instant> {
        self.until
    }

    /// The tip at the moment when evidence last came after there had been none.
    pub(crate) fn floor(&self) -> u64 {
        self.floor
    }

    /// A header at this height has been verified. Its block may not be here.
    pub(crate) fn saw_header(&mut self, height: u64) {
        self.known = self.known.max(height);
    }

    /// The tip has moved to a block of this `age`, if its timestamp is plausibly recent.
    pub(crate) fn advanced(&mut self, height: u64, age: Option<Duration>, now: Instant) {
        self.tip = height;
        self.saw_header(height);
        if let Some((height, until)) = self.pending.take() {
            self.grant(height, until, now);
        }
        if let Some(age) = age {
            self.grant(self.known, now + LEASE - age, now);
        }
    }

    /// Enough validators, asked at `asked`, knew of nothing above `height`.
    pub(crate) fn attested(&mut self, height: u64, asked: Instant, now: Instant) {
        self.attested_until = Some(asked + LEASE);
        self.grant(height, asked + LEASE, now);
    }

    /// Takes evidence that nothing above `height` is final, which counts `until` then.
    fn grant(&mut self, height: u64, until: Instant, now: Instant) {
        if height <= self.tip {
            if !self.is_current(now) {
                self.floor = self.tip;
            }
            self.until = self.until.max(Some(until));
        } else {
            self.pending = Some((height, until));
        }
    }
}

/// How old a block is by our clock, if that is within the lease. One from far in the future shows
/// a wrong clock, and so says nothing.
pub(crate) fn recent_age(timestamp_ms: u64, clock_ms: u64) -> Option<Duration> {
    (Duration::from_millis(timestamp_ms.abs_diff(clock_ms)) < LEASE)
        .then(|| Duration::from_millis(clock_ms.saturating_sub(timestamp_ms)))
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    #[test]
    fn a_recent_block_counts_for_the_rest_of_its_lease() {
        let (mut freshness, now) = (Freshness::new(5), Instant::now());
        assert!(!freshness.is_current(now), "the disk is no evidence");
        freshness.advanced(6, recent_age(10_000, 11_000), now);
        assert!(freshness.is_current(now + 2 * SECOND));
        assert!(!freshness.is_current(now + 3 * SECOND));
    }

    #[test]
    fn in_a_large_set_a_late_block_starts_no_poll_and_a_halt_does() {
        let (mut freshness, now) = (Freshness::new(5), Instant::now());
        freshness.advanced(6, Some(Duration::ZERO), now);
        assert!(freshness.poll_due(false, 0.0) < Some(now + LEASE));
        assert!(freshness.poll_due(true, 0.0) > Some(now + 4 * SECOND));
        let last = freshness.poll_due(true, 1.0).unwrap();
        assert!(!freshness.is_current(last) && freshness.is_in_touch(true, last));

        freshness.attested(6, last, last);
        assert!(freshness.is_current(freshness.poll_due(true, 1.0).unwrap()));
    }

    #[test]
    fn a_block_from_long_ago_or_far_ahead_is_no_evidence() {
        assert_eq!(recent_age(10_000, 20_000), None);
        assert_eq!(recent_age(20_000, 10_000), None);
        assert_eq!(recent_age(10_500, 10_000), Some(Duration::ZERO));
    }

    #[test]
    fn evidence_waits_for_the_tip_to_reach_its_height() {
        let (mut freshness, now) = (Freshness::new(5), Instant::now());
        freshness.attested(6, now, now);
        assert!(!freshness.is_current(now));
        freshness.advanced(6, None, now);
        assert!(freshness.is_current(now));
        assert!(!freshness.is_current(now + LEASE));
    }

    #[test]
    fn the_floor_is_where_the_node_came_back_in_touch() {
        let (mut freshness, now) = (Freshness::new(8), Instant::now());
        freshness.attested(14, now, now);
        freshness.advanced(14, None, now);
        assert_eq!(freshness.floor(), 14);
        freshness.advanced(15, Some(Duration::ZERO), now + SECOND);
        assert_eq!(freshness.floor(), 14);
        freshness.advanced(30, Some(Duration::ZERO), now + 20 * SECOND);
        assert_eq!(freshness.floor(), 30);
    }

    #[test]
    fn a_recent_block_is_not_enough_while_a_newer_one_is_known() {
        let (mut freshness, now) = (Freshness::new(0), Instant::now());
        freshness.saw_header(8);
        freshness.advanced(6, Some(3 * SECOND), now);
        assert!(!freshness.is_current(now));
    }

    #[test]
    fn proof_of_a_far_newer_head_overrules_liars() {
        let (mut freshness, now) = (Freshness::new(5), Instant::now());
        freshness.attested(5, now, now);
        freshness.saw_header(100);
        assert!(!freshness.is_current(now));
    }
}
