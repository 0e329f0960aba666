//! A change of the set that is on its way, and for which this node grants no leave to stop.

use std::time::Duration;

use kestrel_ledger::{BLOCK_TIME, Validator};
use tokio::time::Instant;

/// A node grants no leave for so long after it was shown a change. That outlasts a census that waits for dead validators.
const CHANGE_EXPECTED: Duration = BLOCK_TIME.saturating_mul(15);
/// Anyone who has seen a notice can show it again, so it shuts a gate for only so long in a row.
const GATE_SHUT_AT_MOST: Duration = BLOCK_TIME.saturating_mul(120);
/// The gate is then open for so long. A notice after as long a silence begins anew.
const GATE_THEN_OPEN: Duration = BLOCK_TIME.saturating_mul(60);

/// The latest change that a node was shown.
#[derive(Default)]
pub struct ExpectedChange(Option<Shown>);

#[derive(Clone, Copy)]
struct Shown {
    serial: u64,
    first: Instant,
    last: Instant,
}

impl Shown {
    fn phase(&self, now: Instant) -> Duration {
        let cycle = (GATE_SHUT_AT_MOST + GATE_THEN_OPEN).as_secs();
        Duration::from_secs((now - self.first).as_secs() % cycle)
    }
}

/// What a node makes of a change that it is shown.
#[derive(Clone, Debug, Default)]
pub struct Expectation {
    /// The members that are new once the change has taken effect, as far as it knows.
    pub newcomers: Vec<Validator>,
    /// A change before this one is not final yet, and may bring more.
    pub awaits_earlier: bool,
    /// The change takes this node out of the set.
    pub leaves: bool,
    /// It has been shown the change for so long that it may soon grant leave to stop.
    pub gate_opens: bool,
}

impl ExpectedChange {
    /// Notes that the change with this `serial` is on its way.
    pub fn show(&mut self, serial: u64, now: Instant) {
        let same = self.0.filter(|it| now - it.last < GATE_THEN_OPEN && it.serial >= serial);
        self.0 =
            Some(Shown { last: now, ..same.unwrap_or(Shown { serial, first: now, last: now }) });
    }

    /// Whether the gate would open before a change that is sent `now` is likely to be final, though it is shown on.
    pub fn is_wearing_off(&self, now: Instant) -> bool {
        self.0.is_some_and(|it| it.phase(now) + 2 * CHANGE_EXPECTED >= GATE_SHUT_AT_MOST)
    }

    /// `serial` is that of the set in office, which has passed the change's once that has taken effect.
    pub fn shuts_the_gate(&self, serial: u64, now: Instant) -> bool {
        self.0.is_some_and(|it| {
            it.serial >= serial
                && now - it.last < CHANGE_EXPECTED
                && it.phase(now) < GATE_SHUT_AT_MOST
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_gate_says_half_a_minute_ahead_that_it_opens_and_a_later_change_shuts_it_again() {
        let (began, mut expected) = (Instant::now(), ExpectedChange::default());
        let at = |second| began + Duration::from_secs(second);
        for second in 0..150 {
            expected.show(3, at(second));
            assert_eq!(expected.is_wearing_off(at(second)), second >= 90);
        }
        expected.show(2, at(150));
        assert!(!expected.shuts_the_gate(2, at(150)));
        expected.show(4, at(151));
        assert!(expected.shuts_the_gate(4, at(151)) && !expected.is_wearing_off(at(151)));
    }

    #[test]
    fn a_notice_that_is_shown_again_at_any_pace_lets_the_gate_open_for_longer_than_a_wait() {
        let began = Instant::now();
        for pace in 1..100 {
            let (mut expected, mut open_for, mut longest) = (ExpectedChange::default(), 0, 0);
            for second in 0..200 {
                let now = began + Duration::from_secs(second);
                if second % pace == 0 {
                    expected.show(3, now);
                }
                let is_shut = expected.shuts_the_gate(3, now);
                assert!(is_shut || second >= 100 || second % pace >= 15);
                assert!(!expected.shuts_the_gate(4, now));
                open_for = if is_shut { 0 } else { open_for + 1 };
                longest = longest.max(open_for);
            }
            assert!(longest >= 45, "open for {longest} s at a pace of {pace}");
        }
    }
}
