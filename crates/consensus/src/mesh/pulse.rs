//! When to ask whether a peer is still there, and when to hang up on it. No I/O.
//!
//! Any message is a sign of life, so only a quiet connection is ever asked. The more connections a
//! node has, the longer each may be quiet, which keeps down the cost of asking. Peers need not agree
//! on that time.

use std::time::{Duration, Instant};

const QUIET_PER_PEER: Duration = Duration::from_millis(25);
const LEAST_QUIET: Duration = Duration::from_secs(2);
pub(super) const MOST_QUIET: Duration = Duration::from_secs(8);
/// The side with the higher key waits this much longer, so that one question serves both.
const DEFERENCE: Duration = Duration::from_millis(750);
/// Anyone can cast doubt on a connection, so that counts only after it has been quiet for this long.
const QUIET_IN_DOUBT: Duration = Duration::from_millis(250);
pub(super) const ANSWER_TIMEOUT: Duration = Duration::from_secs(3);

/// What is known of one connection.
#[derive(Debug)]
pub(super) struct Pulse {
    defers: bool,
    heard: Instant,
    in_doubt: bool,
    asked: Option<Instant>,
}

#[derive(Debug, PartialEq, Eq)]
pub(super) enum Action {
    Ask,
    HangUp,
}

impl Pulse {
    pub fn new(defers: bool, now: Instant) -> Self {
        Self { defers, heard: now, in_doubt: false, asked: None }
    }

    pub fn heard(&mut self, now: Instant) {
        *self = Self::new(self.defers, now);
    }

    /// Someone is connecting in this peer's name, so it may have restarted without a goodbye.
    pub fn doubt(&mut self) {
        self.in_doubt = true;
    }

    pub fn poll(&mut self, connections: usize, now: Instant) -> Option<Action> {
        if let Some(asked) = self.asked {
            return (now - asked >= ANSWER_TIMEOUT).then_some(Action::HangUp);
        }
        let usual = (QUIET_PER_PEER * connections as u32).clamp(LEAST_QUIET, MOST_QUIET);
        let allowed = match self.in_doubt {
            true => QUIET_IN_DOUBT,
            false => usual + DEFERENCE * u32::from(self.defers),
        };
        self.asked = (now - self.heard >= allowed).then_some(now);
        self.asked.map(|_| Action::Ask)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_quiet_peer_is_asked_and_only_a_silent_one_is_dropped() {
        let start = Instant::now();
        let at = |seconds| start + Duration::from_secs(seconds);
        let mut pulse = Pulse::new(false, start);
        pulse.heard(at(1));
        assert_eq!(pulse.poll(6, at(2)), None);
        assert_eq!(pulse.poll(6, at(3)), Some(Action::Ask));
        pulse.heard(at(4));
        // However long this node itself has been held up, the peer gets its time to answer.
        assert_eq!(pulse.poll(6, at(60)), Some(Action::Ask));
        assert_eq!(pulse.poll(6, at(62)), None);
        assert_eq!(pulse.poll(6, at(63)), Some(Action::HangUp));
    }

    #[test]
    fn in_a_large_set_a_peer_is_asked_early_only_if_it_seems_to_have_restarted() {
        let start = Instant::now();
        let (mut pulse, later) = (Pulse::new(true, start), start + Duration::from_secs(4));
        assert_eq!(pulse.poll(299, later), None);
        pulse.doubt();
        assert_eq!(pulse.poll(299, later), Some(Action::Ask));
    }
}
