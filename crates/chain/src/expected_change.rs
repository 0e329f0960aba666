//! A change of the set that is on its way, and for which this node grants no leave to stop. No I/O.

use tokio::time::Instant;

use crate::params::{CHANGE_EXPECTED, GATE_SHUT_AT_MOST, GATE_THEN_OPEN};

#[derive(Default)]
pub(crate) struct ExpectedChange(Option<Shown>);

#[derive(Clone, Copy)]
struct Shown {
    serial: u64,
    first: Instant,
    last: Instant,
}

impl ExpectedChange {
    pub(crate) fn show(&mut self, serial: u64, now: Instant) {
        let first = self.0.filter(|it| now - it.last < GATE_THEN_OPEN).map_or(now, |it| it.first);
        self.0 = Some(Shown { serial, first, last: now });
    }

    /// `serial` is that of the set in office, which has passed the change's once that has taken effect.
    pub(crate) fn shuts_the_gate(&self, serial: u64, now: Instant) -> bool {
        self.0.is_some_and(|it| {
            let phase = (now - it.first).as_secs() % (GATE_SHUT_AT_MOST + GATE_THEN_OPEN).as_secs();
            it.serial >= serial
                && now - it.last < CHANGE_EXPECTED
                && phase < GATE_SHUT_AT_MOST.as_secs()
        })
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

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
